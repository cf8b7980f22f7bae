package repmesh.core.outcome;

import java.util.List;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/** Asks a seat for the pages of some finds or, if none is wanted, for more of its list. */
record AskFinds(long id, long afterPosition, List<Find> wanted) implements Message {
  static final int MOST_WANTED = 64;

  static AskFinds read(ByteReader in) {
    return new AskFinds(in.fixed64(), in.number(), in.list(MOST_WANTED, Find::read));
  }

  @Override
  public MessageType type() {
    return MessageType.ASK_FINDS;
  }

  @Override
  public void write(ByteWriter out) {
    out.fixed64(id);
    out.number(afterPosition);
    out.list(wanted, Find::write);
  }
}
