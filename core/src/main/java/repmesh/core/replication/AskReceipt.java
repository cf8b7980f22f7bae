package repmesh.core.replication;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.log.Head;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/**
 * An author asks a seat to sync its mark once gossip has brought that page.
 *
 * @param stands whether it asks the same for each page up to {@link #lastPage}
 */
public record AskReceipt(Head page, boolean stands) implements Message {
  /** A seat that is no longer needed gives at most so many more receipts. */
  private static final int STANDING_PAGES = 32;

  public long lastPage() {
    return page.number() + (stands ? STANDING_PAGES : 0);
  }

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
    out.flag(stands);
  }
}
