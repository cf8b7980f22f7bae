package repmesh.core.evidence;

import java.util.Arrays;
import repmesh.core.log.Entry;
import repmesh.core.quorum.Rules;
import repmesh.core.quorum.Scales;

/**
 * The seats that push so many tabs out that the overflow would soon bound nothing. A seat counts
 * once, so it is cheaper to assume that such a seat has accused every prefix, and give its verdicts
 * no new tabs.
 */
final class Flooders {
  private final Scales scales;
  private final long keepMillis;
  private final long mostEvictions;
  private int[] evictions = {};
  private long[] assumedUntilMillis = {};
  private long periodEndMillis;
  private int assumed;

  Flooders(Scales scales, Rules rules, Layout layout) {
    this.scales = scales;
    this.keepMillis = rules.memoryMillis() + Mark.AHEAD_MILLIS;
    // At this rate a seat adds as much to the average cell as it could to one prefix.
    this.mostEvictions = (long) layout.drawers() * layout.overflowCells() / 4;
  }

  /** A mark of the seat has cost another prefix its tab. */
  void evicted(int seat, long nowMillis) {
    if (seat >= evictions.length || ++evictions[seat] <= mostEvictions) {
      return;
    }
    boolean isAssumed = assumedUntilMillis[seat] != 0;
    if (isAssumed || assumed < scales.seats().liarsAtMost()) {
      assumed += isAssumed ? 0 : 1;
      assumedUntilMillis[seat] = nowMillis + 2 * keepMillis;
    }
  }

  /** Whether the seat will still be assumed when a mark of the present is forgotten. */
  boolean covers(int seat, long nowMillis) {
    return assumed > 0
        && seat < assumedUntilMillis.length
        && nowMillis + keepMillis <= assumedUntilMillis[seat];
  }

  /** What they may have added to any prefix, in hundredths. */
  int bound() {
    return assumed * Entry.CERTAIN;
  }

  void tick(long nowMillis) {
    if (nowMillis < periodEndMillis) {
      return;
    }
    periodEndMillis = nowMillis + keepMillis / 4;
    evictions = new int[scales.seats().limit()];
    assumedUntilMillis = Arrays.copyOf(assumedUntilMillis, evictions.length);
    for (int seat = 0; seat < evictions.length; seat++) {
      if (assumedUntilMillis[seat] != 0 && assumedUntilMillis[seat] <= nowMillis) {
        assumedUntilMillis[seat] = 0;
        assumed--;
      }
    }
  }
}
