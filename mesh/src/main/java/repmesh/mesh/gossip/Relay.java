package repmesh.mesh.gossip;

import java.util.List;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.mesh.wire.Message;
import repmesh.mesh.wire.MessageType;

/** From an author to its witnesses, or from a witness to its cell. An empty one only dials. */
record Relay(List<Item> items) implements Message {
  static final int MAX_ITEMS = 1_024;
  static final Relay EMPTY = new Relay(List.of());

  static Relay read(ByteReader in) {
    return new Relay(in.list(MAX_ITEMS, Item::read));
  }

  @Override
  public MessageType type() {
    return MessageType.RELAY;
  }

  @Override
  public void write(ByteWriter out) {
    out.list(items, Item::write);
  }
}
