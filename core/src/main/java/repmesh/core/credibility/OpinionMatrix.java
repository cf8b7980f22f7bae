package repmesh.core.credibility;

import java.util.Arrays;
import java.util.BitSet;
import repmesh.core.evidence.Weights;

/**
 * Every confirmer's {@link Opinion} of every subject, and for each subject their sum without the
 * harshest that liars could have given. The sums are kept current as opinions change.
 */
final class OpinionMatrix {
  /** A subject is a seat, or this: the fleet as a whole. */
  static final int FLEET = -1;

  /** A confirmer's say is rounded down to so many steps, so that it seldom changes. */
  private static final int STEPS = 16;

  private static final int LEVELS = Opinion.MOST_FINDS + 1;
  private static final int PER_ERROR = Debt.RIGHTS_PER_ERROR;
  private static final char[] NO_OPINIONS = {};
  private static final int OPINIONS_PER_CACHE_LINE = 32;

  /** Some of the seats of which a confirmer has that opinion. */
  private static final class Alike {
    final BitSet seats = new BitSet();
    char opinion;
  }

  private char[][] byConfirmer = {};
  private Alike[] alike = {};
  private int[] steps = {};
  private int[] sums = {};

  @SuppressWarnings("UnusedVariable") // Or the loads are compiled away.
  private int touched;

  /** For each subject, the say of the confirmers that hold so many finds against it, rounded up. */
  private int[] sayByLevel = {};

  /** The trim follows the roster at once, so every say must too. */
  void weigh(Seats seats) {
    int before = byConfirmer.length;
    if (seats.rows() > before) {
      byConfirmer = Arrays.copyOf(byConfirmer, seats.rows());
      Arrays.fill(byConfirmer, before, seats.rows(), NO_OPINIONS);
      alike = new Alike[seats.rows()];
      Arrays.setAll(alike, _ -> new Alike());
      steps = Arrays.copyOf(steps, seats.rows());
      sums = Arrays.copyOf(sums, columnOf(seats.rows()));
      sayByLevel = Arrays.copyOf(sayByLevel, sums.length * LEVELS);
    }
    for (int confirmer = 0; confirmer < seats.rows(); confirmer++) {
      int change = seats.say(confirmer) * STEPS / Weights.FULL - steps[confirmer];
      steps[confirmer] += change;
      for (int column = 0; change != 0 && column < byConfirmer[confirmer].length; column++) {
        count(column, byConfirmer[confirmer][column], change);
      }
    }
  }

  char get(int confirmer, int subject) {
    char[] opinions = byConfirmer[confirmer];
    return columnOf(subject) < opinions.length ? opinions[columnOf(subject)] : Opinion.NONE;
  }

  /** Loads all of a confirmer's opinions, so that the misses overlap. */
  void prefetch(int confirmer) {
    char[] opinions = byConfirmer[confirmer];
    int sum = 0;
    for (int column = 0; column < opinions.length; column += OPINIONS_PER_CACHE_LINE) {
      sum += opinions[column];
    }
    touched = sum;
  }

  /**
   * Seats of which the confirmer surely has that opinion, so that nobody need look. The caller adds
   * those that it finds.
   */
  BitSet knownToBe(int confirmer, char opinion) {
    Alike known = alike[confirmer];
    if (known.opinion != opinion) {
      known.opinion = opinion;
      known.seats.clear();
    }
    return known.seats;
  }

  /** Only a seat that confirms something is given room for opinions. */
  void set(int confirmer, int subject, char opinion) {
    int column = columnOf(subject);
    if (column >= byConfirmer[confirmer].length) {
      byConfirmer[confirmer] = Arrays.copyOf(byConfirmer[confirmer], sums.length);
    }
    char[] opinions = byConfirmer[confirmer];
    if (Opinion.weight(opinions[column]) != Opinion.weight(opinion)) {
      count(column, opinions[column], -steps[confirmer]);
      count(column, opinion, steps[confirmer]);
    }
    if (subject != FLEET && opinions[column] == alike[confirmer].opinion) {
      alike[confirmer].seats.clear(subject);
    }
    opinions[column] = opinion;
  }

  /** Drops a confirmer's lapsed opinions, and returns how many it looked at. */
  int sweep(int confirmer, int minute) {
    alike[confirmer].seats.clear();
    char[] opinions = byConfirmer[confirmer];
    for (int column = 0; column < opinions.length; column++) {
      if (opinions[column] != Opinion.NONE && Opinion.hasLapsed(opinions[column], minute)) {
        count(column, opinions[column], -steps[confirmer]);
        opinions[column] = Opinion.NONE;
      }
    }
    return opinions.length;
  }

  /** The finds held against a subject, whichever confirmers lie. Each is a {@link Debt#ERROR}. */
  long trimmedFinds(int subject, int liarsAtMost) {
    long sum = sums[columnOf(subject)];
    int toTrim = liarsAtMost * STEPS;
    for (int level = LEVELS - 1; level > 0 && sum > 0; level--) {
      int trimmed = Math.min(toTrim, sayByLevel[columnOf(subject) * LEVELS + level]);
      toTrim -= trimmed;
      sum -= (long) trimmed * level * PER_ERROR;
    }
    return Math.max(0, sum) * Debt.ERROR / (STEPS * PER_ERROR);
  }

  private void count(int column, char opinion, int say) {
    int weight = Opinion.weight(opinion);
    sums[column] += weight * say;
    if (weight > 0) {
      sayByLevel[column * LEVELS + Math.ceilDiv(weight, PER_ERROR)] += say;
    }
  }

  private static int columnOf(int subject) {
    return subject - FLEET;
  }
}
