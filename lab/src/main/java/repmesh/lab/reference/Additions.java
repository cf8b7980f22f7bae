package repmesh.lab.reference;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.traffic.Event;
import repmesh.lab.traffic.Label;

/**
 * Events on their way into the reference, in order. They are packed, so that millions can wait and
 * then be read without a cache miss for each.
 */
final class Additions {
  private static final int LONGS = 4;
  private static final Kind[] KINDS = Kind.values();
  private static final Category[] CATEGORIES = Category.values();

  /** Set in the last long of a possible event that is also certain from when it was due. */
  private static final long ALSO_CERTAIN = 1L << 62;

  private static final long CERTAIN = 1L << 61;

  /** {@code millis} is its latest stamp if it is possible, or else the time that it counts from. */
  record Addition(Event event, boolean isCertain, long millis) {}

  private final LongArrayList packed = new LongArrayList();
  private final List<Label> labels = new ArrayList<>();

  void add(Event event, boolean isCertain, long millis) {
    Entry entry = event.entry();
    Prefix prefix = entry.prefix();
    long times = (long) Math.toIntExact(event.atMillis()) << 32 | Math.toIntExact(millis);
    long rest =
        event.sensor()
            | (long) entry.confidence() << 20
            | (long) entry.kind().ordinal() << 27
            | (long) entry.category().ordinal() << 29
            | (long) prefix.length() << 32
            | (prefix.v6() ? 1L : 0) << 40
            | (long) numberOf(event.label()) << 41;
    int last = packed.size() - LONGS;
    long[] longs = packed.elements();
    if (isCertain
        && millis == event.atMillis()
        && last >= 0
        && longs[last] == prefix.high()
        && longs[last + 1] == prefix.low()
        && longs[last + 2] >>> 32 == millis
        && longs[last + 3] == rest) {
      longs[last + 3] |= ALSO_CERTAIN;
    } else {
      packed.add(prefix.high());
      packed.add(prefix.low());
      packed.add(times);
      packed.add(isCertain ? rest | CERTAIN : rest);
    }
  }

  /** Leaves it empty. */
  void drain(Consumer<Addition> taker) {
    long[] longs = packed.elements();
    for (int at = 0; at < packed.size(); at += LONGS) {
      long rest = longs[at + 3];
      var prefix = new Prefix(bits(rest, 40, 1) == 1, longs[at], longs[at + 1], bits(rest, 32, 8));
      var entry =
          new Entry(
              KINDS[bits(rest, 27, 2)], prefix, CATEGORIES[bits(rest, 29, 3)], bits(rest, 20, 7));
      var event =
          new Event(longs[at + 2] >>> 32, bits(rest, 0, 20), entry, labels.get(bits(rest, 41, 20)));
      taker.accept(new Addition(event, (rest & CERTAIN) != 0, (int) longs[at + 2]));
      if ((rest & ALSO_CERTAIN) != 0) {
        taker.accept(new Addition(event, true, event.atMillis()));
      }
    }
    packed.clear();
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
