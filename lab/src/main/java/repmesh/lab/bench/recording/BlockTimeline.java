package repmesh.lab.bench.recording;

import java.util.function.Predicate;

/**
 * How many of a view's nodes showed a prefix as blocked, over time. At first none do.
 *
 * @param steps in order, each made by {@link #step}
 */
public record BlockTimeline(long[] steps) {
  public static final long NEVER = Long.MAX_VALUE;
  public static final BlockTimeline EMPTY = new BlockTimeline(new long[0]);

  /** How many show the block. */
  public enum Showing {
    NONE,
    SOME,
    ALL
  }

  private static final Showing[] SHOWINGS = Showing.values();

  public static long step(long atMillis, Showing showing) {
    return Math.max(0, atMillis) * SHOWINGS.length + showing.ordinal();
  }

  public Showing at(long millis) {
    Showing showing = Showing.NONE;
    for (int i = 0; i < steps.length && millisOf(i) <= millis; i++) {
      showing = showingOf(i);
    }
    return showing;
  }

  /** The first time, from the given one on, at which the test holds, or {@link #NEVER}. */
  public long first(long fromMillis, Predicate<Showing> test) {
    if (test.test(at(fromMillis))) {
      return fromMillis;
    }
    for (int i = 0; i < steps.length; i++) {
      if (millisOf(i) > fromMillis && test.test(showingOf(i))) {
        return millisOf(i);
      }
    }
    return NEVER;
  }

  public long millisOf(int i) {
    return steps[i] / SHOWINGS.length;
  }

  public Showing showingOf(int i) {
    return SHOWINGS[(int) (steps[i] % SHOWINGS.length)];
  }
}
