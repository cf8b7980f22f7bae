package repmesh.core.pool;

import static repmesh.core.evidence.Stance.NEVER;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import repmesh.core.evidence.Dossier;
import repmesh.core.evidence.Dossier.Range;
import repmesh.core.evidence.Mark;
import repmesh.core.evidence.Stance;
import repmesh.core.quorum.Scales;

/**
 * What the notices of one stance on one prefix come to. Each field is the time of a quorum. Only
 * the seats that count are heard: others' logs need not reach every node.
 *
 * @param called the latest that anyone has told of. A forker may have told this node alone, so its
 *     word is left out.
 * @param seconded the latest that anyone has seconded
 * @param vouched the latest that more seats have seconded than can be liars
 * @param carried the latest that more honest seats have seconded than there can be liars
 * @param own the latest that this node has seconded in its log
 */
record Hearing(long called, long seconded, long vouched, long carried, long own) {
  static Hearing of(Dossier dossier, Stance stance, Scales scales, int ownSeat, long nowMillis) {
    long called = NEVER;
    long seconded = NEVER;
    long own = NEVER;
    var seconds = new LongArrayList();
    Range range = dossier.notices(stance);
    for (int i = range.from(); i < range.to(); i++) {
      int seat = dossier.seat(i);
      if (!scales.seats().has(seat)) {
        continue;
      }
      long millis = dossier.millis(i, nowMillis);
      if (!scales.hasForked(seat)) {
        called = Math.max(called, millis);
      }
      if (dossier.grade(i) == Mark.SECOND) {
        seconded = Math.max(seconded, millis);
        own = seat == ownSeat ? millis : own;
        seconds.add(millis);
      }
    }
    int liars = scales.seats().liarsAtMost();
    return new Hearing(
        called, seconded, highestBut(liars, seconds), highestBut(2 * liars, seconds), own);
  }

  /** The highest of the times once {@code skipped} higher ones are set aside. Sorts them. */
  static long highestBut(int skipped, LongArrayList times) {
    if (times.size() <= skipped) {
      return NEVER;
    }
    times.unstableSort(null);
    return times.getLong(times.size() - 1 - skipped);
  }
}
