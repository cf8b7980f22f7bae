package repmesh.core.trust;

import java.util.Arrays;

/**
 * Every confirmer's {@link Opinion} of every seat, and for each seat their sum without the harshest
 * that liars could have given. The sums are kept current as opinions change.
 */
final class Graph {
  /** A confirmer's say is rounded down to so many steps, so that it seldom changes. */
  private static final int STEPS = 16;

  private static final int LEVELS = Opinion.MOST_FINDS + 1;
  private static final int PER_ERROR = Debt.RIGHTS_PER_ERROR;
  private static final char[] NO_OPINIONS = {};

  private char[][] byConfirmer = {};
  private Spotless[] spotless = {};
  private int[] steps = {};
  private int[] sums = {};

  /** For each seat, the say of the confirmers that hold so many finds against it, rounded up. */
  private int[] sayByLevel = {};

  /**
   * The seats of which a confirmer is known to hold the best opinion there is, as of some minute.
   */
  private record Spotless(char best, long[] seats) {}

  void resize(int rows) {
    spotless = new Spotless[rows];
    int before = byConfirmer.length;
    byConfirmer = Arrays.copyOf(byConfirmer, rows);
    Arrays.fill(byConfirmer, before, rows, NO_OPINIONS);
    steps = Arrays.copyOf(steps, rows);
    sums = Arrays.copyOf(sums, rows);
    sayByLevel = Arrays.copyOf(sayByLevel, rows * LEVELS);
  }

  int rows() {
    return byConfirmer.length;
  }

  /** By seat, to read. Only a seat that confirms something is given room for opinions. */
  char[] opinionsOf(int confirmer) {
    if (byConfirmer[confirmer].length < rows()) {
      byConfirmer[confirmer] = Arrays.copyOf(byConfirmer[confirmer], rows());
    }
    return byConfirmer[confirmer];
  }

  /**
   * Credits each of a {@link Roll}'s seats with a right claim, and returns how many opinions that
   * changed. Most of the millions are as good as they can be, and are not even fetched.
   */
  int credit(int confirmer, long[] seats, int mostFinds, int minute) {
    char best = Opinion.best(mostFinds, minute);
    if (spotless[confirmer] == null || spotless[confirmer].best != best) {
      spotless[confirmer] = new Spotless(best, new long[Roll.wordsFor(rows())]);
    }
    long[] known = spotless[confirmer].seats;
    char[] opinions = opinionsOf(confirmer);
    int say = steps[confirmer];
    int changed = 0;
    for (int word = 0; word < seats.length; word++) {
      for (long left = seats[word] & ~known[word]; left != 0; left &= left - 1) {
        int seat = word * Long.SIZE + Long.numberOfTrailingZeros(left);
        char before = opinions[seat];
        if (before != best && seat != confirmer) {
          opinions[seat] = Opinion.afterRight(before, mostFinds, minute);
          enter(seat, before, -say);
          enter(seat, opinions[seat], say);
          changed++;
        }
        known[word] |= opinions[seat] == best ? 1L << seat : 0;
      }
    }
    return changed;
  }

  /** Changes one of the {@link #opinionsOf} a confirmer. */
  void set(int confirmer, int seat, char opinion) {
    char[] opinions = byConfirmer[confirmer];
    if (Opinion.weight(opinions[seat]) != Opinion.weight(opinion)) {
      enter(seat, opinions[seat], -steps[confirmer]);
      enter(seat, opinion, steps[confirmer]);
    }
    if (spotless[confirmer] != null && opinions[seat] == spotless[confirmer].best) {
      spotless[confirmer].seats[seat / Long.SIZE] &= ~(1L << seat);
    }
    opinions[seat] = opinion;
  }

  /** Gives a confirmer's opinions a new say. Returns how many were looked at. */
  int reweigh(int confirmer, int say) {
    int change = say * STEPS / Weights.FULL - steps[confirmer];
    if (change == 0) {
      return 0;
    }
    steps[confirmer] += change;
    char[] opinions = byConfirmer[confirmer];
    for (int seat = 0; seat < opinions.length; seat++) {
      enter(seat, opinions[seat], change);
    }
    return opinions.length;
  }

  /** Drops a confirmer's lapsed opinions. */
  void sweep(int confirmer, int minute) {
    char[] opinions = byConfirmer[confirmer];
    for (int seat = 0; seat < opinions.length; seat++) {
      if (opinions[seat] != 0 && Opinion.hasLapsed(opinions[seat], minute)) {
        set(confirmer, seat, (char) 0);
      }
    }
  }

  /** Drops every opinion of one seat. */
  void forget(int seat) {
    for (int confirmer = 0; confirmer < rows(); confirmer++) {
      if (seat < byConfirmer[confirmer].length) {
        set(confirmer, seat, (char) 0);
      }
    }
  }

  /** Drops every opinion. */
  void clear() {
    Arrays.fill(byConfirmer, NO_OPINIONS);
    Arrays.fill(spotless, null);
    Arrays.fill(sums, 0);
    Arrays.fill(sayByLevel, 0);
  }

  /**
   * The finds held against a seat, whichever confirmers are liars. Each is a {@link Debt#ERROR}.
   */
  long trimmedFinds(int seat, int liarsAtMost) {
    long sum = sums[seat];
    int toTrim = liarsAtMost * STEPS;
    for (int level = LEVELS - 1; level > 0 && sum > 0; level--) {
      int trimmed = Math.min(toTrim, sayByLevel[seat * LEVELS + level]);
      toTrim -= trimmed;
      sum -= (long) trimmed * level * PER_ERROR;
    }
    return Math.max(0, sum) * Debt.ERROR / (STEPS * PER_ERROR);
  }

  private void enter(int seat, char opinion, int say) {
    int weight = Opinion.weight(opinion);
    sums[seat] += weight * say;
    if (weight > 0) {
      sayByLevel[seat * LEVELS + Math.ceilDiv(weight, PER_ERROR)] += say;
    }
  }
}
