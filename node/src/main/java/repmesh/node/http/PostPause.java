package repmesh.node.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import repmesh.node.net.CpuWait;

/**
 * How long a pipelining client's next posts gather in its socket. Each wake-up starts with cold
 * caches, and costs more than a small post. No other node hears of a post before its page, so the
 * pause is longer while that is far off, and ends just before it.
 */
final class PostPause {
  static final long USUAL_NANOS = MILLISECONDS.toNanos(25);

  /** The node's own decisions wait too. */
  static final long LONGEST_NANOS = MILLISECONDS.toNanos(100);

  /** What it takes to read the posts and hand them to the core. */
  static final long LEAD_NANOS = MILLISECONDS.toNanos(8);

  private final CpuWait cpuWait;
  private volatile long pageNanos;

  PostPause(CpuWait cpuWait, long nowNanos) {
    this.cpuWait = cpuWait;
    pageNanos = nowNanos;
  }

  /** On any thread. */
  void expectPageAt(long nanos) {
    pageNanos = nanos;
  }

  long nanos(long nowNanos) {
    long restNanos = cpuWait.restNanos(nowNanos);
    long leftNanos = pageNanos - LEAD_NANOS - restNanos / 4 - nowNanos;
    return leftNanos < LEAD_NANOS
        ? USUAL_NANOS + restNanos
        : Math.min(leftNanos, LONGEST_NANOS + restNanos);
  }
}
