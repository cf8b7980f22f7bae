package repmesh.lab.rig;

import java.util.BitSet;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import repmesh.core.host.Clock;
import repmesh.core.log.entry.Entry;

/** One thread that plays the trace to the authors of some logs. */
final class TracePlayer implements AutoCloseable {
  /** The same batching as the benchmark's own requests. */
  private static final long TICK_MILLIS = 5;

  /** Writes the logs of some seats. */
  interface Authors {
    void start();

    /** Adds to the request that the next {@link #poll} takes. */
    void offer(int seat, Entry entry);

    void poll(long uptimeMillis, boolean floods);

    /** Which of the entries offered, counted from 0, met a dead seat or a spent allowance. */
    BitSet refused(int seat);
  }

  private final Clock clock;
  private final TracePrefetch feed;
  private final Authors authors;
  private final RigHealth pulse;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().name("rig-authors").factory());
  private final LateTicks late = new LateTicks();
  private volatile long fromMillis = Long.MAX_VALUE;
  private volatile long untilMillis;

  TracePlayer(Clock clock, TracePrefetch feed, Authors authors, RigHealth pulse) {
    this.clock = clock;
    this.feed = feed;
    this.authors = authors;
    this.pulse = pulse;
  }

  /** The heartbeats begin. */
  void start() {
    authors.start();
    var _ =
        thread.scheduleAtFixedRate(
            () -> pulse.guard(this::tick), 0, TICK_MILLIS, TimeUnit.MILLISECONDS);
  }

  boolean isPrimed() {
    return feed.isPrimed();
  }

  /** The trace takes this span of uptime. */
  void play(long fromMillis, long untilMillis) {
    this.untilMillis = untilMillis;
    this.fromMillis = fromMillis;
  }

  /** Once closed. */
  LateTicks late() {
    return late;
  }

  @Override
  public void close() {
    feed.close();
    thread.close();
  }

  private void tick() {
    long now = clock.uptimeMillis();
    boolean playing = now >= fromMillis;
    long lateMillis =
        playing ? feed.takeUntil(now - fromMillis, (entry, seat) -> authors.offer(seat, entry)) : 0;
    if (playing) {
      late.note(now - fromMillis - lateMillis, now - fromMillis);
    }
    authors.poll(now, playing && now < untilMillis);
    pulse.scribesLate.recordValue(lateMillis + clock.uptimeMillis() - now);
  }
}
