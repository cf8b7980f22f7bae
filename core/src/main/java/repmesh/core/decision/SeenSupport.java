package repmesh.core.decision;

import static repmesh.core.evidence.Stance.NEVER;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.evidence.PrefixEvidence;
import repmesh.core.evidence.Stance;
import repmesh.core.quorum.Scales;
import repmesh.core.quorum.Seats;

/**
 * What this node's own tally has seen of a block or a lift: how many more seats might have counted
 * with the verdicts still at the threshold, and when that quorum would be dated.
 *
 * <p>A node may learn late that more seats did count. By then the verdicts may be out of reach, or
 * their keys forked or retired, so that nobody can count them again.
 */
final class SeenSupport {
  static final SeenSupport NONE = new SeenSupport(new long[0]);

  /** Between two steps, a quorum takes the earlier time. */
  private static final int MOST_STEPS = 4;

  private static final int SPARE_BITS = 16;
  private static final int MOST_SPARE = (1 << SPARE_BITS) - 1;

  /** Each is a time and a number of seats to spare. The times fall as the numbers rise. */
  private final long[] steps;

  private SeenSupport(long[] steps) {
    this.steps = steps;
  }

  /** With the verdicts of that stance after that time, on the current weights. */
  SeenSupport with(Stance stance, PrefixEvidence evidence, Scales scales, long afterMillis) {
    Seats seats = scales.seats();
    var all = new LongArrayList(steps);
    evidence.forEachPeak(
        stance,
        scales.current(),
        afterMillis,
        (millis, tally) -> {
          if (tally >= seats.threshold()) {
            long spare = (tally - seats.threshold()) * seats.count() / seats.threshold();
            all.add(step(millis, Math.min(spare, MOST_SPARE)));
          }
        });
    all.unstableSort(null);
    var kept = new LongArrayList();
    for (int i = all.size() - 1; i >= 0 && millisOf(all.getLong(i)) > afterMillis; i--) {
      if (kept.isEmpty() || spareOf(all.getLong(i)) > spareOf(kept.topLong())) {
        kept.add(all.getLong(i));
        thin(kept);
      }
    }
    return new SeenSupport(kept.toLongArray());
  }

  /** What is left if so many more seats counted than the node knew. */
  SeenSupport among(int moreSeats) {
    return new SeenSupport(
        Arrays.stream(steps)
            .filter(step -> spareOf(step) >= moreSeats)
            .map(step -> step - moreSeats)
            .toArray());
  }

  /** A time at which the verdicts were a quorum for certain, or {@code NEVER}. */
  long quorumMillis() {
    return isEmpty() ? NEVER : millisOf(steps[0]);
  }

  boolean isEmpty() {
    return steps.length == 0;
  }

  void write(ByteWriter out) {
    out.number(steps.length);
    for (int i = 0; i < steps.length; i++) {
      out.number(i == 0 ? millisOf(steps[0]) : millisOf(steps[i - 1]) - millisOf(steps[i]));
      out.number(spareOf(steps[i]));
    }
  }

  static SeenSupport read(ByteReader in) {
    long[] steps = new long[in.upTo(MOST_STEPS)];
    for (int i = 0; i < steps.length; i++) {
      long millis = i == 0 ? in.number() : millisOf(steps[i - 1]) - in.number();
      steps[i] = step(millis, in.upTo(MOST_SPARE));
    }
    return new SeenSupport(steps);
  }

  /** Keeps the newest and the strongest, and drops the step whose neighbours are closest. */
  private static void thin(LongArrayList kept) {
    if (kept.size() > MOST_STEPS) {
      int least = 1;
      for (int i = 2; i < kept.size() - 1; i++) {
        least = gapWithout(kept, i) < gapWithout(kept, least) ? i : least;
      }
      kept.removeLong(least);
    }
  }

  private static long gapWithout(LongArrayList kept, int index) {
    return millisOf(kept.getLong(index - 1)) - millisOf(kept.getLong(index + 1));
  }

  private static long step(long millis, long spare) {
    return millis << SPARE_BITS | spare;
  }

  private static long millisOf(long step) {
    return step >> SPARE_BITS;
  }

  private static long spareOf(long step) {
    return step & MOST_SPARE;
  }
}
