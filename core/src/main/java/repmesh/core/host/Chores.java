package repmesh.core.host;

import java.util.List;

/**
 * The periodic work that can wait. A node that keeps up does a whole round at once. One that is
 * short of CPU does a slice at a time, and serves the decision lane between two slices.
 */
public final class Chores {
  /** Never none, or a mesh that stays short of CPU would never get its evidence back. */
  static final int MOST_TICKS_SKIPPED = 4;

  private final Clock clock;
  private final long sliceMillis;
  private final List<Runnable> all;
  private int next;
  private int ticksSkipped;

  public Chores(Clock clock, long sliceMillis, List<Runnable> all) {
    this.clock = clock;
    this.sliceMillis = sliceMillis;
    this.all = all;
    this.next = all.size();
  }

  /** Begins a round. One that is under way goes on instead, so that its last chores get a turn. */
  public void tick(boolean isStarved) {
    next %= all.size();
    ticksSkipped = isStarved && ticksSkipped < MOST_TICKS_SKIPPED ? ticksSkipped + 1 : 0;
  }

  /** Whether all that can wait is to, until the next tick. */
  public boolean areSkipped() {
    return ticksSkipped > 0;
  }

  /** Goes on for one slice, and tells whether the round is over. */
  public boolean finishRound() {
    long untilMillis = clock.uptimeMillis() + sliceMillis;
    while (next < all.size()) {
      all.get(next++).run();
      if (clock.uptimeMillis() >= untilMillis) {
        break;
      }
    }
    return next == all.size();
  }
}
