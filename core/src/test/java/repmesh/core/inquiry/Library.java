package repmesh.core.inquiry;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.host.Shelf;
import repmesh.core.log.Body;
import repmesh.core.log.Category;
import repmesh.core.log.Entry;
import repmesh.core.log.EntryTree;
import repmesh.core.log.Header;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Page;
import repmesh.core.log.Prefix;
import repmesh.core.log.SealedHeader;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Seats;
import repmesh.core.wire.Message.Position;

/** Every log of a mesh, with a page each two seconds up to now. Pages are made when read. */
final class Library implements Shelf {
  static final long START_MILLIS = 1_800_000_000_000L;
  static final long GAP_MILLIS = 2_000;

  private record Content(byte[] body, byte[] news, Hash bodyHash, Hash newsHash, int entries) {
    static Content of(List<Entry> entries, List<News.Item> items) {
      byte[] body = ByteWriter.encode(new Body(entries, List.of())::write);
      byte[] news = ByteWriter.encode(new News(items, List.of())::write);
      return new Content(body, news, EntryTree.hashOf(body), Hash.of(news), entries.size());
    }
  }

  private final Roster roster;
  private final LongSupplier nowMillis;
  private final List<Entry> noise;
  private final Content usual;
  private final Map<Position, Content> written = new HashMap<>();
  long readBytes;

  /** Each page holds so many verdicts on prefixes that no test asks about. */
  Library(Roster roster, int noisePerPage, LongSupplier nowMillis) {
    this.roster = roster;
    this.nowMillis = nowMillis;
    var random = new SplittableRandom(1);
    this.noise =
        Stream.generate(() -> Prefix.v4(random.nextInt(1 << 21) << 8, 24))
            .map(prefix -> new Entry(Kind.ATTACK, prefix, Category.OTHER, 80))
            .limit(noisePerPage)
            .toList();
    this.usual = Content.of(noise, noise.stream().map(News.Item::of).toList());
  }

  /** Puts entries and news, which need not agree, in the log's last page. */
  void write(int reporter, List<Entry> entries, List<News.Item> items) {
    var allEntries = new ArrayList<>(entries);
    var allItems = new ArrayList<>(items);
    allEntries.addAll(noise);
    noise.forEach(entry -> allItems.add(News.Item.of(entry)));
    written.put(new Position(reporter, highest(reporter)), Content.of(allEntries, allItems));
  }

  Header head(int reporter) {
    return page(reporter, highest(reporter)).header();
  }

  Page page(int reporter, long number) {
    Content content = written.getOrDefault(new Position(reporter, number), usual);
    long stamp = START_MILLIS + (number - 1) * GAP_MILLIS;
    var header =
        new Header(
            reporter,
            number,
            number == 1 ? 0 : stamp - GAP_MILLIS,
            stamp,
            stamp,
            stamp,
            1,
            content.entries,
            Hash.NONE,
            content.bodyHash,
            content.newsHash);
    byte[] seal = SealedHeader.sign(header, roster.meshId(), Seats.signer(reporter)).seal();
    return new Page(header, content.news, content.body, seal);
  }

  @Override
  public byte @Nullable [] get(int reporter, long number) {
    if (number > highest(reporter)) {
      return null;
    }
    byte[] bytes = ByteWriter.encode(page(reporter, number)::write);
    readBytes += bytes.length;
    return bytes;
  }

  @Override
  public long highest(int reporter) {
    return (nowMillis.getAsLong() - START_MILLIS) / GAP_MILLIS + 1;
  }

  @Override
  public long ceiling(int reporter, long from) {
    return from > highest(reporter) ? 0 : Math.max(1, from);
  }

  @Override
  public long firstMissing(int reporter, long from) {
    return Math.max(from, highest(reporter) + 1);
  }

  @Override
  public void put(int reporter, long number, byte[] page) {
    throw new UnsupportedOperationException("a search writes nothing");
  }
}
