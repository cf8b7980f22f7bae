package repmesh.core.replication.read;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.log.Head;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/**
 * The answer to an {@link AskMark}.
 *
 * @param savedThrough the mark would not be before this page after a power cut
 * @param remembers false if its seat may have given its word on any other line, under this key or
 *     an earlier one
 * @param term its mark has all that was acknowledged before this term of the roster
 * @param hasNewDisk whether its data folder began under its present key
 * @param coversFormerKey the key before it in its seat gave no receipt beyond the mark, or off its
 *     line
 */
public record MarkReport(
    long id,
    Head mark,
    Head finalHead,
    long savedThrough,
    boolean remembers,
    boolean hasSought,
    long term,
    boolean hasNewDisk,
    boolean coversFormerKey)
    implements Message {
  /** Stands for the term in a report that states none. */
  private static final long ANY_TERM = Long.MAX_VALUE;

  public MarkReport(
      long id, Head mark, Head finalHead, long savedThrough, boolean remembers, boolean hasSought) {
    this(id, mark, finalHead, savedThrough, remembers, hasSought, ANY_TERM, false, false);
  }

  public static MarkReport read(ByteReader in) {
    long id = in.fixed64();
    Head mark = Head.read(in);
    Head finalHead = Head.read(in);
    long savedThrough = in.number();
    boolean remembers = in.flag();
    boolean hasSought = in.flag();
    return in.remaining() == 0
        ? new MarkReport(id, mark, finalHead, savedThrough, remembers, hasSought)
        : new MarkReport(
            id,
            mark,
            finalHead,
            savedThrough,
            remembers,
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
    out.number(savedThrough);
    out.flag(remembers);
    out.flag(hasSought);
    if (term != ANY_TERM) {
      out.number(term);
      out.flag(hasNewDisk);

      out.flag(coversFormerKey);
    }
  }
}
