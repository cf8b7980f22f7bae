package repmesh.core.replication;

import java.util.List;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.log.Head;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/**
 * What a seat has synced of a page. Only its author counts these, so the link is proof enough.
 *
 * @param term it counts in no other
 */
public record Receipt(Head page, Synced synced, long term) implements Message {
  static final List<Synced> SORTS = List.of(Synced.values());

  /** One that is yet to be given, or pledges nothing. */
  Receipt(Head page, Synced synced) {
    this(page, synced, 0);
  }

  /** The ordinal is sent. */
  public enum Synced {
    COPY_AND_MARK,
    /** The mark has reached the page, so this covers all pages before it too. */
    MARK,
    /** Gossip has not brought the mark to the page, so only a copy can get a receipt. */
    NOTHING,
    /** The mark is not known to be at the page. Nothing is pledged. */
    COPY,
    /** The page is the seat's final head. */
    FINAL;

    boolean hasCopy() {
      return this == COPY_AND_MARK || this == COPY;
    }

    boolean hasMark() {
      return this == COPY_AND_MARK || this == MARK || this == FINAL;
    }
  }

  public static Receipt read(ByteReader in) {
    return new Receipt(Head.read(in), in.oneOf(SORTS), in.number());
  }

  @Override
  public MessageType type() {
    return MessageType.RECEIPT;
  }

  @Override
  public void write(ByteWriter out) {
    page.write(out);
    out.number(synced.ordinal());
    out.number(term);
  }
}
