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
 * @param remembers false if its seat may have given its word on any other line
 * @param term the one in force there. The answer counts in no other
 * @param mayPledge if not, the log may go on under another term, so the answer shows no end
 */
public record MarkReport(
    long id,
    Head mark,
    Head finalHead,
    long savedThrough,
    boolean remembers,
    boolean hasSought,
    long term,
    boolean mayPledge)
    implements Message {
  public static MarkReport read(ByteReader in) {
    return new MarkReport(
        in.fixed64(),
        Head.read(in),
        Head.read(in),
        in.number(),
        in.flag(),
        in.flag(),
        in.number(),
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
    out.number(term);
    out.flag(mayPledge);
  }
}
