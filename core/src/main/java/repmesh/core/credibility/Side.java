package repmesh.core.credibility;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import repmesh.core.evidence.Stance;

/** One stance on a prefix: its verdicts, each a stamp and a seat, and when a quorum agreed. */
final class Side {
  private static final int SEAT_BITS = Character.SIZE + 1;

  private final LongArrayList verdicts = new LongArrayList();
  final long borneOutMillis;

  /** The last answer, and the places in the sorted verdicts between which it lies. */
  private final BitSet seats = new BitSet();

  private int from = -1;
  private int to;

  /** The places of the last answer that was passed on as allegations. */
  private int allegedFrom;

  private int allegedTo;

  private @Nullable Side blamable;

  Side(long borneOutMillis) {
    this.borneOutMillis = borneOutMillis;
  }

  void add(int seat, long stampMillis) {
    verdicts.add(stampMillis << SEAT_BITS | seat);
  }

  int size() {
    return verdicts.size();
  }

  /** Without the claims that were right, or their repeats. */
  Side blamable(Stance stance, ScoredClaims scored) {
    if (blamable == null) {
      blamable = new Side(borneOutMillis);
      blamable.verdicts.addAll(verdicts);
      blamable.verdicts.removeIf(
          (long it) -> scored.isRight((char) it, stance, Slots.of(it >> SEAT_BITS)));
    }
    return blamable;
  }

  /** A batch asks in the order of its stamps, so mostly for the same verdicts or a few more. */
  BitSet seatsBetween(long afterMillis, long upToMillis) {
    if (from < 0) {
      Arrays.sort(verdicts.elements(), 0, verdicts.size());
    }
    int first = firstAfter(afterMillis);
    int end = Math.max(first, firstAfter(upToMillis));
    if (first != from || end < to) {
      seats.clear();
      from = first;
      to = first;
    }
    while (to < end) {
      seats.set((char) verdicts.getLong(to++));
    }
    return (BitSet) seats.clone();
  }

  /** The verdicts of the last answer as errors, less those that the call before gave. */
  long[] newErrors(Stance stance, int firstOpen) {
    int first = from >= allegedFrom ? Math.clamp(allegedTo, from, to) : from;
    allegedFrom = from;
    allegedTo = to;
    return Arrays.stream(verdicts.elements(), first, to)
        .map(
            it -> Score.of((char) it, stance, Math.max(firstOpen, Slots.of(it >> SEAT_BITS)), true))
        .toArray();
  }

  /** No seat has so high a number, so the search always ends between two verdicts. */
  private int firstAfter(long millis) {
    return ~Arrays.binarySearch(
        verdicts.elements(), 0, verdicts.size(), millis << SEAT_BITS | 1 << Character.SIZE);
  }
}
