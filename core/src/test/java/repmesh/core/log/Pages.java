package repmesh.core.log;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Seats;

/** Logs for tests. */
public final class Pages {
  /** About what a scattered IPv6 address takes in news. */
  public static final int LONG_ITEM_BYTES = 16;

  private Pages() {}

  /** The body of every page here. */
  public static byte[] body() {
    var entry = new Entry(Kind.ATTACK, Prefix.parse("198.51.100.0/24"), Category.SCAN, 80);
    return ByteWriter.encode(new Body(List.of(entry), List.of())::write);
  }

  /** Sealed pages of one entry, 100 ms apart, each with about so many bytes of news. */
  public static List<Page> of(
      Roster roster, int author, int count, long fromMillis, int newsBytes) {
    return after(roster, Header.origin(author), count, fromMillis, newsBytes);
  }

  /** The same, to continue a log. */
  public static List<Page> after(
      Roster roster, Header head, int count, long fromMillis, int newsBytes) {
    int author = head.reporter();
    var pages = new ArrayList<Page>();
    News told = longItems(Math.ceilDiv(newsBytes, LONG_ITEM_BYTES));
    byte[] news = ByteWriter.encode(told::write);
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
              allowance.paidUntil(last.paidUntilMillis(), stamp, Math.max(1, told.size())),
              allowance.quota().usedUntil(last, stamp, told),
              last.nextSeq(),
              1,
              last.number() == 0 ? Hash.NONE : last.hash(),
              EntryTree.hashOf(body),
              Hash.of(news));
      byte[] seal = SealedHeader.sign(last, roster.meshId(), Seats.signer(author)).seal();
      pages.add(new Page(last, news, body, seal));
    }
    return pages;
  }

  private static News longItems(int count) {
    var random = new SplittableRandom(count);
    Supplier<Prefix> next = () -> new Prefix(true, random.nextLong(), random.nextLong(), 128);
    return new News(
        Stream.generate(() -> new News.Item(Kind.ATTACK, next.get(), 80)).limit(count).toList(),
        List.of());
  }
}
