package repmesh.core.replication.read;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;

/**
 * The part of the mesh's time that this node has seen pass by its own uptime. The rest are gaps:
 * all before its first start, each time that it was down, and each jump of the date.
 */
final class CountedTime {
  private static final int MAX_GAPS = 32;

  private record Gap(long endMillis, long lengthMillis) {}

  private final List<Gap> gaps = new ArrayList<>();
  private long lastMillis;

  /** At the last reading of this run. The first one counts nothing. */
  private long lastUptimeMillis = Long.MAX_VALUE;

  long lastMillis() {
    return lastMillis;
  }

  /** Comes before the first reading, and takes that span as counted. */
  void assume(long fromMillis, long lengthMillis) {
    gaps.add(new Gap(fromMillis, fromMillis));
    lastMillis = fromMillis + lengthMillis;
  }

  void count(long nowMillis, long uptimeMillis) {
    long gapMillis = nowMillis - lastMillis - Math.max(0, uptimeMillis - lastUptimeMillis);
    lastMillis = nowMillis;
    lastUptimeMillis = uptimeMillis;
    if (gapMillis > 0) {
      gaps.add(new Gap(nowMillis, gapMillis));
    }
    if (gaps.size() > MAX_GAPS) {
      // The shortest joins the next. A gap that is moved later only makes more entries seem young.
      Gap shortest =
          Collections.min(gaps.subList(0, MAX_GAPS), Comparator.comparingLong(Gap::lengthMillis));
      int place = gaps.indexOf(shortest);
      gaps.remove(place);
      Gap next = gaps.get(place);
      gaps.set(place, new Gap(next.endMillis, next.lengthMillis + shortest.lengthMillis));
    }
  }

  /** The latest time since which this node has counted so much, or 0. */
  long agedBy(long ageMillis) {
    long millis = Math.max(0, lastMillis - ageMillis);
    for (Gap gap : gaps.reversed()) {
      millis -= millis < gap.endMillis ? Math.min(millis, gap.lengthMillis) : 0;
    }
    return millis;
  }

  void read(ByteReader in) {
    lastMillis = in.number();
    gaps.addAll(in.list(MAX_GAPS, gap -> new Gap(gap.number(), gap.number())));
  }

  void write(ByteWriter out) {
    out.number(lastMillis);
    out.list(
        gaps,
        (gap, to) -> {
          to.number(gap.endMillis);
          to.number(gap.lengthMillis);
        });
  }
}
