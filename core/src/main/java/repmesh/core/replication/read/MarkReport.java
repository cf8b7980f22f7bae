package repmesh.core.replication.read;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.log.Head;
import repmesh.core.log.PageHeader;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/**
 * The answer to an {@link AskMark}.
 *
 * @param lastReceipt the highest page for which the node has given a receipt, perhaps past a gap
 * @param nextReceipt it has given none for a page of its line between the mark and this one
 * @param term its mark has all that was acknowledged before this term of the roster
 * @param hasNewDisk whether its data folder began under its present key
 * @param coversFormerKey the key before it in its seat gave no receipt beyond the mark, or off its
 *     line
 */
public record MarkReport(
    long id,
    Head mark,
    Head finalHead,
    long lastReceipt,
    long nextReceipt,
    boolean hasSought,
    long term,
    boolean hasNewDisk,
    boolean coversFormerKey)
    implements Message {
  /** Stands for the term in a report that states none. */
  private static final long ANY_TERM = Long.MAX_VALUE;

  public MarkReport(
      long id, Head mark, Head finalHead, long lastReceipt, long nextReceipt, boolean hasSought) {
    this(id, mark, finalHead, lastReceipt, nextReceipt, hasSought, ANY_TERM, false, false);
  }

  /**
   * If not, its seat may have given its word on any other line, under this key or an earlier one.
   */
  boolean remembers() {
    return lastReceipt < PageHeader.LIMIT - 1;
  }

  public static MarkReport read(ByteReader in) {
    long id = in.fixed64();
    Head mark = Head.read(in);
    Head finalHead = Head.read(in);
    long lastReceipt = in.number();
    long nextReceipt = in.number();
    boolean hasSought = in.flag();
    return in.remaining() == 0
        ? new MarkReport(id, mark, finalHead, lastReceipt, nextReceipt, hasSought)
        : new MarkReport(
            id,
            mark,
            finalHead,
            lastReceipt,
            nextReceipt,
            hasSought,
            in.number(),
            in.flag(),
            in.flag());
  }

  @Override
  public MessageType type() {
    return MessageType.MARK;
  }

  @Override
  public void write(ByteWriter out) {
    out.fixed64(id);
    mark.write(out);
    finalHead.write(out);
    out.number(lastReceipt);
    out.number(nextReceipt);
    out.flag(hasSought);
    if (term != ANY_TERM) {
      out.number(term);
      out.flag(hasNewDisk);

      out.flag(coversFormerKey);
    }
  }
}
