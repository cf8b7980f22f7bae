package repmesh.core.replication.read;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/** Its sender knows that its key is retired, and has acknowledged no page beyond that one. */
record Farewell(long lastPage) implements Message {
  static Farewell read(ByteReader in) {
    return new Farewell(in.number());
  }

  @Override
  public MessageType type() {
    return MessageType.FAREWELL;
  }

  @Override
  public void write(ByteWriter out) {
    out.number(lastPage);
  }
}
