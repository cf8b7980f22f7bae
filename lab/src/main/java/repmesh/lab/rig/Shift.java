package repmesh.lab.rig;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import repmesh.core.log.Excerpt;
import repmesh.core.log.Notice;
import repmesh.core.log.Page;
import repmesh.core.log.Prefix;
import repmesh.core.telling.Pace;
import repmesh.core.wire.Message.AllAccused;
import repmesh.lab.pace.SimulatedCell;

/** One thread that plays the trace to the scribes of some cells. */
final class Shift implements AutoCloseable {
  /** The same batching as the benchmark's own requests. */
  private static final long TICK_MILLIS = 5;

  private final Cast cast;
  private final Int2ObjectMap<Scribe> scribes = new Int2ObjectLinkedOpenHashMap<>();
  private final List<SimulatedCell> cells;
  private final Feed feed;
  private final Custody custody;
  private final Pulse pulse;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().name("rig-shift").factory());

  /** The thread's own queue would put these behind every tick that it has fallen behind with. */
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

  private volatile long fromMillis = Long.MAX_VALUE;
  private volatile long untilMillis;

  Shift(
      Cast cast,
      List<Scribe> scribes,
      List<SimulatedCell> cells,
      Feed feed,
      Custody custody,
      Pulse pulse) {
    this.cast = cast;
    scribes.forEach(scribe -> this.scribes.put(scribe.seat, scribe));
    this.cells = cells;
    this.feed = feed;
    this.custody = custody;
    this.pulse = pulse;
  }

  /** The heartbeats begin. */
  void start() {
    long spreadMillis = Pace.of(cast.seats()).heartbeatMillis();
    scribes.values().forEach(scribe -> scribe.startAt(cast.clock.uptimeMillis(), spreadMillis));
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

  void wanted(Prefix prefix) {
    tasks.add(() -> {
      long now = cast.clock.uptimeMillis();
      scribes.values().forEach(scribe -> scribe.wanted(prefix, now));
    });
  }

  /** The real node, whose cell is here, has announced these. */
  void heardFromNode(SimulatedCell cell, IntList fingerprints) {
    tasks.add(() -> cell.hear(cast.node, fingerprints));
  }

  void allAccused(int seat, Consumer<AllAccused> done) {
    tasks.add(() -> done.accept(scribes.get(seat).allAccused()));
  }

  void carry(int seat, Excerpt excerpt) {
    tasks.add(() -> scribes.get(seat).carry(excerpt));
  }

  void contested(Prefix prefix) {
    tasks.add(() ->
        scribes.values().stream()
            .filter(scribe -> cast.isHonest(scribe.seat))
            .forEach(scribe -> scribe.contested(prefix)));
  }

  void noticed(List<Notice> notices) {
    tasks.add(() ->
        scribes.values().stream()
            .filter(scribe -> cast.isHonest(scribe.seat))
            .forEach(scribe -> notices.forEach(scribe::notice)));
  }

  @Override
  public void close() {
    feed.close();
    thread.close();
  }

  private void tick() {
    long now = cast.clock.uptimeMillis();
    cells.forEach(cell -> cell.advanceTo(now));
    for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
      task.run();
    }
    boolean playing = now >= fromMillis;
    long lateMillis =
        playing
            ? feed.takeUntil(
                now - fromMillis, event -> scribes.get(event.sensor()).offer(event.entry()))
            : 0;
    long stamp = cast.clock.wallMillis();
    for (Scribe scribe : scribes.values()) {
      Page page = scribe.poll(now, stamp, playing && now < untilMillis);
      if (page != null) {
        custody.drafted(page, scribe.custodyMillis);
      }
    }
    pulse.scribesLate.recordValue(lateMillis + cast.clock.uptimeMillis() - now);
  }
}
