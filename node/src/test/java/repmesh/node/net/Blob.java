package repmesh.node.net;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.time.Probe;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/** A message of any size. Links read only its type. */
record Blob(MessageType type, byte[] content) implements Message {
  Blob(byte[] content) {
    this(MessageType.STORE, content);
  }

  /** A probe, which has {@code equals}, or else a blob. */
  static Message decode(byte[] frame) {
    MessageType type = MessageType.of(frame);
    if (type == null) {
      throw new IllegalArgumentException("no test sends this message");
    }
    var in = new ByteReader(frame);
    in.skip(1);
    return type == MessageType.PROBE ? Probe.read(in) : new Blob(type, in.raw(in.remaining()));
  }

  @Override
  public void write(ByteWriter out) {
    out.raw(content);
  }
}
