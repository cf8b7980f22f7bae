package repmesh.lab.reference;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.traffic.Event;
import repmesh.lab.traffic.Label;

/**
 * Events on their way into the reference, in order. They are packed, so that hundreds of millions
 * can wait, give the collector no work, and then be read without a cache miss for each.
 */
final class Additions {
  private static final int CHUNK = 4_096;
  private static final Kind[] KINDS = Kind.values();
  private static final Category[] CATEGORIES = Category.values();

  /** Set in the first long of a possible event that is also certain from when it was due. */
  private static final long ALSO_CERTAIN = 1L << 62;

  private static final long CERTAIN = 1L << 61;

  /** {@code millis} is its latest stamp if it is possible, or else the time that it counts from. */
  record Addition(Event event, boolean isCertain, long millis) {}

  /** For each event its fields, its two times, and its address, which few need two longs for. */
  private final List<long[]> chunks = new ArrayList<>();

  private final List<Label> labels = new ArrayList<>();
  private long[] chunk = new long[0];
  private int size;
  private @Nullable Event lastPossible;
  private int lastPlace;

  @SuppressWarnings("ReferenceEquality") // An equal one only takes more room.
  void add(Event event, boolean isCertain, long millis) {
    if (isCertain && event == lastPossible && millis == event.atMillis()) {
      chunks.get(lastPlace / CHUNK)[lastPlace % CHUNK] |= ALSO_CERTAIN;
      lastPossible = null;
      return;
    }
    lastPossible = isCertain ? null : event;
    lastPlace = size;
    Entry entry = event.entry();
    Prefix prefix = entry.prefix();
    append(
        event.sensor()
            | (long) entry.confidence() << 20
            | (long) entry.kind().ordinal() << 27
            | (long) entry.category().ordinal() << 29
            | (long) prefix.length() << 32
            | (prefix.v6() ? 1L : 0) << 40
            | (long) numberOf(event.label()) << 41
            | (isCertain ? CERTAIN : 0));
    append((long) Math.toIntExact(event.atMillis()) << 32 | Math.toIntExact(millis));
    append(prefix.high());
    if (prefix.length() > Long.SIZE) {
      append(prefix.low());
    }
  }

  /** Gives those of all in the order of the times that they count from. */
  static void replay(List<Additions> all, Consumer<Addition> taker) {
    var places = new int[all.size()];
    var ranks = new long[all.size()];
    Arrays.setAll(ranks, each -> all.get(each).rankAt(0));
    for (int first = indexOfLeast(ranks);
        ranks[first] != Long.MAX_VALUE;
        first = indexOfLeast(ranks)) {
      places[first] = all.get(first).give(places[first], taker);
      ranks[first] = all.get(first).rankAt(places[first]);
    }
  }

  private static int indexOfLeast(long[] ranks) {
    int least = 0;
    for (int each = 1; each < ranks.length; each++) {
      least = ranks[each] < ranks[least] ? each : least;
    }
    return least;
  }

  /** Within a millisecond, what was postponed comes first. */
  private long rankAt(int at) {
    if (at == size) {
      return Long.MAX_VALUE;
    }
    long times = get(at + 1);
    return (get(at) & CERTAIN) != 0 ? 2L * (int) times : 2 * (times >>> 32) + 1;
  }

  /** Returns the place of the next. */
  private int give(int at, Consumer<Addition> taker) {
    long fields = get(at);
    long times = get(at + 1);
    int length = bits(fields, 32, 8);
    boolean isLong = length > Long.SIZE;
    var prefix =
        new Prefix(bits(fields, 40, 1) == 1, get(at + 2), isLong ? get(at + 3) : 0, length);
    var entry =
        new Entry(
            KINDS[bits(fields, 27, 2)],
            prefix,
            CATEGORIES[bits(fields, 29, 3)],
            bits(fields, 20, 7));
    var event =
        new Event(times >>> 32, bits(fields, 0, 20), entry, labels.get(bits(fields, 41, 20)));
    taker.accept(new Addition(event, (fields & CERTAIN) != 0, (int) times));
    if ((fields & ALSO_CERTAIN) != 0) {
      taker.accept(new Addition(event, true, event.atMillis()));
    }
    return at + (isLong ? 4 : 3);
  }

  private void append(long value) {
    if (size % CHUNK == 0) {
      chunk = new long[CHUNK];
      chunks.add(chunk);
    }
    chunk[size++ % CHUNK] = value;
  }

  private long get(int at) {
    return chunks.get(at / CHUNK)[at % CHUNK];
  }

  @SuppressWarnings("ReferenceEquality") // Generated events share their labels.
  private int numberOf(Label label) {
    for (int number = 0; number < labels.size(); number++) {
      if (labels.get(number) == label) {
        return number;
      }
    }
    if (!labels.contains(label)) {
      labels.add(label);
    }
    return labels.indexOf(label);
  }

  private static int bits(long packed, int from, int count) {
    return (int) (packed >>> from) & (1 << count) - 1;
  }
}
