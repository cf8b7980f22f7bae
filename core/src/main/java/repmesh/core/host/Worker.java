package repmesh.core.host;

/**
 * Runs tasks one at a time, in order, at some moment before {@link #finish} returns. The core
 * touches nothing of theirs meanwhile, so it cannot tell whether another thread ran them.
 */
public interface Worker {
  Worker AT_ONCE = Runnable::run;

  void submit(Runnable task);

  /** The tasks so far are long, and the caller has other work meanwhile. */
  default void begin() {}

  default void finish() {}
}
