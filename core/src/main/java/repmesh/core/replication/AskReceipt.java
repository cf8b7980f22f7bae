package repmesh.core.replication;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.log.Head;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/**
 * An author asks a seat to sync its mark once gossip has brought that page.
 *
 * @param keeps whether the seat is to keep a copy too
 */
public record AskReceipt(Head page, boolean keeps) implements Message {
  public static AskReceipt read(ByteReader in) {
    return new AskReceipt(Head.read(in), in.flag());
  }

  @Override
  public MessageType type() {
    return MessageType.ASK_RECEIPT;
  }

  @Override
  public void write(ByteWriter out) {
    page.write(out);
    out.flag(keeps);
  }
}
