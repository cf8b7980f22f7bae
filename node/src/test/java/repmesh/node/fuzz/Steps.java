package repmesh.node.fuzz;

/** Counts the work of code that a {@link CountingLoader} has loaded. Not for two threads. */
public final class Steps {
  private static long taken;
  private static long limit = Long.MAX_VALUE;

  /** Ends a trial that has already cost too much, which could otherwise go on for minutes. */
  public static final class OverLimit extends Error {
    private static final long serialVersionUID = 1;
  }

  private Steps() {}

  public static void start(long most) {
    taken = 0;
    limit = most;
  }

  public static long taken() {
    return taken;
  }

  public static void step() {
    if (++taken > limit) {
      limit = Long.MAX_VALUE;
      throw new OverLimit();
    }
  }

  /**
   * Stands in for {@link System#arraycopy}, which moves about two elements in the time of a step.
   */
  public static void arraycopy(Object from, int start, Object to, int at, int length) {
    taken += length / 2;
    System.arraycopy(from, start, to, at, length);
  }
}
