package repmesh.core.outcome;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.credibility.LateOutcome;
import repmesh.core.log.Page;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/**
 * Answers {@link AskFinds}.
 *
 * @param pages for the first of the wanted finds, in order. One is empty if the page is gone, or is
 *     there already
 * @param end null unless the rows are the last of the list
 */
record Finds(long id, List<Optional<Page>> pages, List<Row> rows, @Nullable ListEnd end)
    implements Message {
  /** An answer takes no further row beyond so many finds. */
  static final int LISTED = 1_024;

  private static final int MOST_BYTES = 1 << 20;

  /** The {@linkplain Find#code finds} of one outcome. */
  record Row(long position, LateOutcome outcome, List<Long> codes) {
    static Row read(ByteReader in) {
      return new Row(
          in.number(), LateOutcome.read(in), in.list(Find.MOST_PER_OUTCOME, Find::readCode));
    }

    void write(ByteWriter out) {
      out.number(position);
      outcome.write(out);
      out.list(codes, (code, to) -> to.number(code));
    }
  }

  static Finds read(ByteReader in) {
    ByteReader.require(in.remaining() <= MOST_BYTES, "the answer is too long");
    return new Finds(
        in.fixed64(),
        in.list(AskFinds.MOST_WANTED, it -> Optional.ofNullable(it.optional(Page::read))),
        in.list(LISTED, Row::read),
        in.optional(ListEnd::read));
  }

  @Override
  public MessageType type() {
    return MessageType.FINDS;
  }

  @Override
  public void write(ByteWriter out) {
    out.fixed64(id);
    out.list(pages, (page, to) -> to.optional(page.orElse(null), Page::write));
    out.list(rows, Row::write);
    out.optional(end, ListEnd::write);
  }
}
