package repmesh.core.wire;

import repmesh.core.bytes.ByteWriter;

/** What one node sends to another. Each is a record beside the rule that uses it. */
public interface Message {
  MessageType type();

  /** A later version may append fields: a reader skips what follows those that it knows. */
  void write(ByteWriter out);

  default byte[] toFrame() {
    var out = new ByteWriter();
    out.u8(type().tag());
    write(out);
    return out.toBytes();
  }
}
