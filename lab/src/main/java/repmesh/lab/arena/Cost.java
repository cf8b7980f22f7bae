package repmesh.lab.arena;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.HdrHistogram.Histogram;
import repmesh.core.decision.DecisionEngine;
import repmesh.core.log.Kind;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.table.Salt;
import repmesh.core.trust.Trust;
import repmesh.core.trust.Weights;
import repmesh.lab.arena.play.Cast;
import repmesh.lab.arena.play.Draw;
import repmesh.lab.arena.play.Pages;
import repmesh.lab.arena.play.Prefixes;
import repmesh.lab.arena.play.Told;
import repmesh.lab.arena.play.Viewer;

/**
 * Times the real trust at 1,000 confirmations a second, reading from a real pool. Time is
 * simulated, so that the tables are full; the processor time and memory are real.
 */
final class Cost {
  private static final int CONFIRMATIONS_PER_SECOND = 1_000;
  private static final int WARM_SECONDS = 12 * 60;
  private static final int TIMED_SECONDS = 3 * 60;
  private static final int CHECKPOINT_SECONDS = 5;
  private static final int CANARY_SECONDS = 20;
  private static final int CANARIES = TIMED_SECONDS / CANARY_SECONDS;
  private static final int SNAPSHOTS = 100;
  private static final double ERROR_RATE = 0.03;

  /** Each second so many prefixes are accused, each by a share of the seats, and then confirmed. */
  private record Load(int prefixes, double accusers) {}

  private record Figures(double cores, double p999Millis, double mostMillis, double ageSeconds) {}

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final SplittableRandom random = new SplittableRandom(1);
  private final Prefixes prefixes = new Prefixes();
  private final Histogram callNanos = new Histogram(3);
  private final Cast cast;
  private final Draw<Integer> seats;
  private final DecisionEngine pool;
  private long nowMillis = Viewer.START_MILLIS;
  private long spentNanos;

  private Cost(Arena arena) {
    cast = Cast.scattered(arena.nodes(), CANARIES, 1);
    seats = new Draw<>(cast.honest(), random);
    pool = new DecisionEngine(Rules.DEFAULT, cast.roster(), 0, random, (_, _, _) -> {});
  }

  static Table run(Arena arena) {
    var table =
        new Table(
            "The cost of credibility at 1,000 confirmations a second",
            "prefixes a second",
            "accusers of each",
            "confirmers of each",
            "cores",
            "MiB",
            "call p99.9 ms",
            "longest call ms",
            "oldest weights s",
            "checkpoint KiB",
            "adopt ms");
    for (Load load : List.of(new Load(1, 0.9), new Load(20, 0.35), new Load(1_000, 0.01))) {
      new Cost(arena).measure(load, table);
    }
    return table;
  }

  private void measure(Load load, Table table) {
    var held = new ArrayList<>(List.of(new Trust(cast.directory(0), pool, new Salt(0))));
    Figures figures = play(load, held.getFirst());
    int checkpointBytes = held.getFirst().checkpoint().length;
    double adoptMillis = adoptMillis(held.getFirst());
    long bytes = heapBytes();
    held.clear();
    bytes -= heapBytes();

    table.add(
        load.prefixes(),
        accusers(load),
        CONFIRMATIONS_PER_SECOND / load.prefixes(),
        figures.cores(),
        bytes / (double) (1 << 20),
        figures.p999Millis(),
        figures.mostMillis(),
        figures.ageSeconds(),
        checkpointBytes >> 10,
        adoptMillis);
  }

  /** The age of the weights is the time until a silent seat that is suddenly caught shows it. */
  private Figures play(Load load, Trust trust) {
    pool.reweigh(trust.weights(), nowMillis);
    long mostAgeMillis = 0;
    long caughtMillis = 0;
    int canary = -1;
    for (int second = -WARM_SECONDS; second < TIMED_SECONDS; second++) {
      if (second == 0) {
        spentNanos = 0;
        callNanos.reset();
      }
      if (second >= 0 && second % CANARY_SECONDS == 0) {
        canary = cast.liars().get(second / CANARY_SECONDS);
        caughtMillis = nowMillis;
        catchOut(canary).forEach(page -> count(page, trust));
      }
      List<Told> confirmations = accuseAndConfirm(load);
      int ticks = (int) (1_000 / Viewer.TICK_MILLIS);
      for (int tick = 0; tick < ticks; tick++) {
        confirmations
            .subList(tick * confirmations.size() / ticks, (tick + 1) * confirmations.size() / ticks)
            .forEach(page -> count(page, trust));
        if (canary >= 0 && trust.weights().of(canary) > Weights.FULL / 2) {
          mostAgeMillis = Math.max(mostAgeMillis, nowMillis + Viewer.TICK_MILLIS - caughtMillis);
        }
        nowMillis += Viewer.TICK_MILLIS;
        pool.tick(nowMillis);
        time(() -> trust.tick(nowMillis));
      }
      if (second % CHECKPOINT_SECONDS == 0) {
        time(trust::checkpoint);
      }
    }
    return new Figures(
        spentNanos / 1e9 / TIMED_SECONDS,
        callNanos.getValueAtPercentile(99.9) / 1e6,
        callNanos.getMaxValue() / 1e6,
        mostAgeMillis / 1e3);
  }

  /** A node does this once each time that it catches up. */
  private double adoptMillis(Trust trust) {
    trust.adopt(List.of(), 0, nowMillis);
    List<byte[]> snapshots = Collections.nCopies(SNAPSHOTS, trust.snapshot());
    long before = spentNanos;
    time(() -> trust.adopt(snapshots, SNAPSHOTS / 2 - 1, nowMillis));
    return (spentNanos - before) / 1e6;
  }

  /** Gives the pool a second's verdicts, and returns the confirmations of them. */
  private List<Told> accuseAndConfirm(Load load) {
    var verdicts = new Pages();
    var confirmations = new Pages();
    for (Prefix prefix : prefixes.take(load.prefixes())) {
      seats.take(accusers(load)).forEach(seat -> verdicts.add(seat, Kind.ATTACK, List.of(prefix)));
      Kind outcome = random.nextDouble() < ERROR_RATE ? Kind.CONFIRM_BENIGN : Kind.CONFIRM_ATTACK;
      for (int seat : seats.take(CONFIRMATIONS_PER_SECOND / load.prefixes())) {
        confirmations.add(seat, outcome, List.of(prefix));
      }
    }
    for (Told page : verdicts.seal(nowMillis, nowMillis)) {
      pool.count(page.seat(), page.stampMillis(), page.news(), nowMillis);
    }
    return confirmations.seal(nowMillis, nowMillis);
  }

  /** Each lie has one confirmer, so the news must take the slower way, through opinions. */
  private List<Told> catchOut(int canary) {
    List<Integer> confirmers = seats.take(cast.seats() * 3 / 10);
    List<Prefix> lies = prefixes.take(confirmers.size());
    var pages = new ArrayList<>(List.of(Told.of(canary, nowMillis, Kind.ATTACK, lies)));
    for (int i = 0; i < lies.size(); i++) {
      pages.add(Told.of(confirmers.get(i), nowMillis, Kind.CONFIRM_BENIGN, List.of(lies.get(i))));
    }
    return pages;
  }

  private void count(Told page, Trust trust) {
    pool.count(page.seat(), page.stampMillis(), page.news(), nowMillis);
    time(() -> trust.count(page.seat(), page.stampMillis(), page.news(), nowMillis));
  }

  private int accusers(Load load) {
    return (int) Math.ceil(load.accusers() * cast.seats());
  }

  private void time(Runnable call) {
    long before = threads.getCurrentThreadCpuTime();
    call.run();
    long nanos = threads.getCurrentThreadCpuTime() - before;
    spentNanos += nanos;
    callNanos.recordValue(nanos);
  }

  private static long heapBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
