package repmesh.mesh.replication;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.mesh.log.Head;
import repmesh.mesh.wire.Message;
import repmesh.mesh.wire.MessageType;

/** A holder has synced the page. Only its author counts these, so the link is proof enough. */
public record Receipt(Head page) implements Message {
  static Receipt read(ByteReader in) {
    return new Receipt(Head.read(in));
  }

  @Override
  public MessageType type() {
    return MessageType.RECEIPT;
  }

  @Override
  public void write(ByteWriter out) {
    page.write(out);
  }
}
