package repmesh.core.credibility;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import repmesh.core.evidence.Stance;
import repmesh.core.roster.Reporter;

/**
 * The scores that one prefix has given. They follow from the set of all that was found, so judging
 * it again, or in another order, passes on only the difference.
 *
 * <p>A claim is a seat's word on one side. It is scored once in {@link Minutes#JUDGED} minutes, by
 * its earliest verdict, and a seat that takes both sides is scored on both.
 */
final class ScoredClaims {
  static final int UNSHARED = -1;

  /** Receives the scores that are new, or with a sign of -1 one that is taken back. */
  interface Scorer {
    /**
     * Takes a {@link Score}.
     *
     * @param lag if more seats made this mistake than can be liars, how many slots earlier the
     *     first did. Otherwise {@link #UNSHARED}
     */
    void add(long score, int lag, int sign);
  }

  private static final long[] NO_SCORES = {};
  private static final byte[] NO_LAGS = {};

  /** Sorted. */
  private long[] scores = NO_SCORES;

  private byte[] lags = NO_LAGS;

  int size() {
    return scores.length;
  }

  /** Tells whether the scores have changed. */
  boolean merge(long[] found, Seats seats, int firstOpen, Scorer scorer) {
    long[] next = withoutRepeats(found, firstOpen - 2 * Slots.JUDGED);
    if (Arrays.equals(next, scores)) {
      return false;
    }
    byte[] nextLags = lagsOf(next, seats);
    passOn(scores, lags, next, nextLags, -1, scorer);
    passOn(next, nextLags, scores, lags, 1, scorer);
    scores = next;
    lags = nextLags;
    return true;
  }

  /** Whether a verdict of that slot is, or repeats, a claim that has been scored. */
  boolean has(int seat, Stance stance, int slot) {
    int found = Arrays.binarySearch(scores, Score.right(seat, stance, slot + 1));
    int last = (found >= 0 ? found : ~found) - 1;
    return last >= 0 && repeats(Score.right(seat, stance, slot), scores[last]);
  }

  /** The errors of seats from that slot on. A shared one has its bits inverted. */
  long[] errorsSince(int slot) {
    return IntStream.range(0, scores.length)
        .filter(i -> Score.isWrong(scores[i]) && Score.slot(scores[i]) >= slot)
        .filter(i -> !Reporter.isGuest(Score.seat(scores[i])))
        .mapToLong(i -> lags[i] == UNSHARED ? scores[i] : ~scores[i])
        .toArray();
  }

  boolean isAnyWrongSince(int slot) {
    return Arrays.stream(scores).anyMatch(it -> Score.isWrong(it) && Score.slot(it) >= slot);
  }

  boolean isAnySince(int slot) {
    return Arrays.stream(scores).anyMatch(it -> Score.slot(it) >= slot);
  }

  private long[] withoutRepeats(long[] found, int firstKept) {
    long[] all = Arrays.copyOf(scores, scores.length + found.length);
    System.arraycopy(found, 0, all, scores.length, found.length);
    Arrays.sort(all);
    int kept = 0;
    for (long score : all) {
      if (Score.slot(score) >= firstKept && (kept == 0 || !repeats(score, all[kept - 1]))) {
        all[kept++] = score;
      }
    }
    return Arrays.copyOf(all, kept);
  }

  private static boolean repeats(long score, long earlier) {
    return Score.claim(score) == Score.claim(earlier)
        && Score.slot(score) - Score.slot(earlier) < Slots.JUDGED;
  }

  private static byte[] lagsOf(long[] scores, Seats seats) {
    byte[] lags = new byte[scores.length];
    Arrays.fill(lags, (byte) UNSHARED);
    for (Stance stance : Stance.values()) {
      var wrong = new IntArrayList();
      for (int i = 0; i < scores.length; i++) {
        if (Score.isWrong(scores[i]) && Score.takes(scores[i], stance)) {
          wrong.add(i);
        }
      }
      wrong.sort((int a, int b) -> Integer.compare(Score.slot(scores[a]), Score.slot(scores[b])));
      for (int from = 0, to = 0; from < wrong.size(); from = to) {
        int first = Score.slot(scores[wrong.getInt(from)]);
        var sharers = new BitSet();
        while (to < wrong.size() && Score.slot(scores[wrong.getInt(to)]) - first < Slots.JUDGED) {
          sharers.set(Score.seat(scores[wrong.getInt(to++)]));
        }
        if (seats.areTooManyToBeLiars(sharers)) {
          wrong
              .subList(from, to)
              .forEach((int i) -> lags[i] = (byte) (Score.slot(scores[i]) - first));
        }
      }
    }
    return lags;
  }

  /** Those of the first that the others lack. */
  private static void passOn(
      long[] scores, byte[] lags, long[] others, byte[] otherLags, int sign, Scorer scorer) {
    for (int i = 0, other = 0; i < scores.length; i++) {
      while (other < others.length && others[other] < scores[i]) {
        other++;
      }
      if (other == others.length || others[other] != scores[i] || otherLags[other] != lags[i]) {
        scorer.add(scores[i], lags[i], sign);
      }
    }
  }
}
