package repmesh.core.credibility;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import repmesh.core.evidence.Stance;

/**
 * The scores that one prefix has given, so that judging it again adds only what is new. A claim is
 * a seat's word on one side. It is scored once in {@link Minutes#JUDGED} minutes, however often it
 * is repeated, and a seat that takes both sides is scored on both.
 */
final class ScoredClaims {
  private static final long NONE = -1;

  /** Receives the claims that are new, or with -1 one that is taken back. */
  interface Scorer {
    void add(int seat, int minute, boolean isWrong, int claims);
  }

  /** Sorted, and one for each claim. */
  private long[] scores = {};

  static long score(int seat, Stance stance, int minute, boolean isWrong) {
    return (2L * seat + stance.ordinal()) << Integer.SIZE | (long) minute << 1 | (isWrong ? 1 : 0);
  }

  /** Passes on the {@link #score}s that are new. Of a claim's repeats, the earliest counts. */
  void merge(long[] found, Scorer scorer) {
    Arrays.sort(found);
    var next = new LongArrayList(Math.max(scores.length, found.length));
    int old = 0;
    for (int i = 0; i < found.length; ) {
      int claim = claim(found[i]);
      while (old < scores.length && claim(scores[old]) < claim) {
        next.add(scores[old++]);
      }
      long score = old < scores.length && claim(scores[old]) == claim ? scores[old++] : NONE;
      for (; i < found.length && claim(found[i]) == claim; i++) {
        score = after(score, found[i], scorer);
      }
      next.add(score);
    }
    next.addElements(next.size(), scores, old, scores.length - old);
    scores = next.toLongArray();
  }

  boolean isAnyWrongSince(int minute) {
    return Arrays.stream(scores).anyMatch(score -> isWrong(score) && minute(score) >= minute);
  }

  /** A quorum that arrives late may yet bear out a claim that was scored wrong. */
  private static long after(long score, long found, Scorer scorer) {
    int seat = claim(found) / 2;
    if (score != NONE) {
      int since = minute(found) - minute(score);
      if (since == 0 && isWrong(score) && !isWrong(found)) {
        scorer.add(seat, minute(found), true, -1);
      } else if (since < Minutes.JUDGED) {
        return score;
      }
    }
    scorer.add(seat, minute(found), isWrong(found), 1);
    return found;
  }

  private static int claim(long score) {
    return (int) (score >>> Integer.SIZE);
  }

  private static int minute(long score) {
    return (int) score >>> 1;
  }

  private static boolean isWrong(long score) {
    return (score & 1) != 0;
  }
}
