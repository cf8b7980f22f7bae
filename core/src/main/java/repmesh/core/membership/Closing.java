package repmesh.core.membership;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.log.Head;
import repmesh.core.log.PageHeader;
import repmesh.core.roster.Reporter;

/**
 * A closing checkpoint: all that a term has confirmed, as the next one takes it over.
 *
 * @param turnMillis when it was proposed. Of two for one term, the later has the claims of both
 * @param rows in the order of their logs
 * @param claims the newest certified claims, as the package that certifies encodes them
 * @param policy the digest of a policy that has every acknowledged change
 */
public record Closing(long turnMillis, List<Row> rows, byte[] claims, Hash policy) {
  /**
   * Where one log stands.
   *
   * @param beyond later pages that seats have pledged, and that not all could check. Nothing but
   *     these is endorsed until the log's line has passed through all of them. An unknown page only
   *     keeps the log from having a known end
   * @param closedBy if not empty, the key has forked or is gone, and nothing that the row lacks is
   *     pledged again. These are the seats whose marks can still prove a later page. Never changed
   */
  public record Row(int log, Head head, List<Head> beyond, BitSet closedBy) {
    public static final int MAX_BEYOND = 256;

    public Row(int log, Head head) {
      this(log, head, List.of(), new BitSet());
    }

    /** Whether that stands for the pages that only a log's author may know. */
    public static boolean isUnknown(Head page) {
      return page.number() > 0 && page.hash().equals(Hash.NONE);
    }

    public boolean isClosed() {
      return !closedBy.isEmpty();
    }

    /** Whether seats that a forced roster has given up may have acknowledged later pages. */
    public boolean awaitsAuthor() {
      return beyond.stream().anyMatch(Row::isUnknown);
    }

    public Row awaitingAuthor() {
      return new Row(
          log, head, Stream.concat(beyond.stream(), Stream.of(unknownPage())).toList(), closedBy);
    }

    public Head unknownPage() {
      return new Head(Math.min(last().number() + 1, PageHeader.LIMIT - 1), Hash.NONE);
    }

    /** The known pages beyond the head. */
    public List<Head> listed() {
      return beyond.stream().filter(it -> !isUnknown(it)).toList();
    }

    /** The head, and those that are listed. */
    public Stream<Head> heads() {
      return Stream.concat(Stream.of(head), listed().stream());
    }

    public Head last() {
      return heads().max(Comparator.comparingLong(Head::number)).orElseThrow();
    }

    static Row read(ByteReader in) {
      return new Row(
          Reporter.readNumber(in),
          Head.read(in),
          in.list(MAX_BEYOND, Head::read),
          BitSet.valueOf(in.raw(in.upTo(Reporter.FIRST_GUEST / Byte.SIZE))));
    }

    void write(ByteWriter out) {
      out.number(log);
      head.write(out);
      out.list(beyond, Head::write);
      out.bytes(closedBy.toByteArray());
    }
  }

  public Hash hash() {
    return Hash.of(ByteWriter.encode(this::write));
  }

  public static Closing read(ByteReader in) {
    var closing =
        new Closing(in.number(), in.list(Reporter.LIMIT, Row::read), in.bytes(), Hash.read(in));
    for (int i = 1; i < closing.rows.size(); i++) {
      ByteReader.require(
          closing.rows.get(i - 1).log < closing.rows.get(i).log, "logs are listed in order");
    }
    return closing;
  }

  public void write(ByteWriter out) {
    out.number(turnMillis);
    out.list(rows, Row::write);
    out.bytes(claims);
    policy.write(out);
  }
}
