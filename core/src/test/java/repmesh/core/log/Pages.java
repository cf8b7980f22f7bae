package repmesh.core.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Seats;

/** Logs for tests. */
public final class Pages {
  private Pages() {}

  /** The body of every page here. */
  public static byte[] body() {
    var entry = new Entry(Kind.ATTACK, Prefix.parse("198.51.100.0/24"), Category.SCAN, 80);
    return ByteWriter.encode(new Body(List.of(entry), List.of())::write);
  }

  /** Sealed pages of one entry, 100 ms apart, each with so many bytes of junk after its news. */
  public static List<Page> of(
      Roster roster, int author, int count, long fromMillis, int junkBytes) {
    return after(roster, Header.origin(author), count, fromMillis, junkBytes);
  }

  /** The same, to continue a log. */
  public static List<Page> after(
      Roster roster, Header head, int count, long fromMillis, int junkBytes) {
    int author = head.reporter();
    var pages = new ArrayList<Page>();
    byte[] none = ByteWriter.encode(News.NONE::write);
    byte[] news = Arrays.copyOf(none, none.length + junkBytes);
    byte[] body = body();
    Allowance allowance = Allowance.toWrite(roster, author);
    Header last = head;
    for (long stamp = fromMillis; pages.size() < count; stamp += 100) {
      last =
          new Header(
              author,
              last.number() + 1,
              last.stampMillis(),
              stamp,
              allowance.paidUntil(last.paidUntilMillis(), stamp, 1),
              last.nextSeq(),
              1,
              last.number() == 0 ? Hash.NONE : last.hash(),
              Hash.of(body),
              Hash.of(news));
      byte[] seal = SealedHeader.sign(last, roster.meshId(), Seats.signer(author)).seal();
      pages.add(new Page(last, news, body, seal));
    }
    return pages;
  }
}
