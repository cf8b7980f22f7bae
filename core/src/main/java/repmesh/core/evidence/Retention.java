package repmesh.core.evidence;

import static repmesh.core.host.Timing.NEVER;

import it.unimi.dsi.fastutil.ints.Int2LongAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.IntConsumer;
import repmesh.core.log.EvidenceBudget;
import repmesh.core.roster.Reporter;

/**
 * Which verdicts still count. A reporter that writes more than its share of the {@link
 * EvidenceBudget} in the time that the share is for loses its oldest minutes. That depends on its
 * pages alone, so all nodes keep the same. Within its allowance it loses none, however long the
 * horizon stands still, unless memory is short: that is noted, and made up for.
 */
final class Retention {
  private static final long MINUTE_MILLIS = 60_000;

  private static final class Log {
    final int reporter;

    /** Verdicts, by the time at which their minute ends. */
    final MinuteCounts minutes = new MinuteCounts();

    long verdicts;
    long floorMillis;
    long newestMillis;

    /** The floor that it got for want of memory, while it was within its share. */
    long shedUntilMillis;

    Log(int reporter) {
      this.reporter = reporter;
    }
  }

  private final Int2ObjectMap<Log> logs = new Int2ObjectOpenHashMap<>();

  /** By key: when the last minute began that it lost to a flood of its own. */
  private final Int2LongMap floods = new Int2LongAVLTreeMap();

  private final long keptMillis;
  private long mostOfSeat;
  private long mostOfGuest;
  private long horizonMillis = NEVER + 1;
  private long commonFloorMillis = NEVER;
  private long highestFloorMillis = NEVER;
  private long shedUntilMillis = NEVER;
  private long overdrafts;

  // In verdicts. Those that are dropped or expired take memory until a pass has freed it.
  private long held;
  private long dropped;
  private long expired;

  /** A share holds what the quota gives in {@code keptMillis}. */
  Retention(long keptMillis) {
    this.keptMillis = keptMillis;
  }

  void shareOut(long ofSeat, long ofGuest) {
    mostOfSeat = ofSeat;
    mostOfGuest = ofGuest;
    logs.values().forEach(this::holdToShare);
  }

  long horizonMillis() {
    return horizonMillis;
  }

  /** From this time on it {@link #keeps} every reporter's verdicts. */
  long highestFloorMillis() {
    return highestFloorMillis;
  }

  /** For a verdict that is not behind the horizon. */
  boolean keeps(int reporter, long stampMillis) {
    return stampMillis >= highestFloorMillis || stampMillis >= floorMillis(reporter);
  }

  /** Of a row of the {@link PageTable}. */
  boolean counts(long row) {
    long stampMillis = PageTable.stampMillisIn(row);
    return stampMillis >= horizonMillis
        && ((row & PageTable.RESTORED) != 0 || keeps(PageTable.reporterIn(row), stampMillis));
  }

  void add(int reporter, long stampMillis, int verdicts) {
    if (verdicts == 0 || !keeps(reporter, stampMillis)) {
      return;
    }
    Log log = logs.computeIfAbsent(reporter, Log::new);
    log.minutes.add((stampMillis / MINUTE_MILLIS + 1) * MINUTE_MILLIS, verdicts);
    log.verdicts += verdicts;
    log.newestMillis = Math.max(log.newestMillis, stampMillis);
    held += verdicts;
    holdToShare(log);
  }

  /** How often a seat has lost a minute for going beyond its share. */
  long overdrafts() {
    return overdrafts;
  }

  void forEachFlooderSince(long millis, IntConsumer taker) {
    floods.forEach((int key, long fromMillis) -> {
      if (fromMillis >= millis) {
        taker.accept(key);
      }
    });
  }

  /** Tells whether the horizon has moved. */
  boolean expire(long nextHorizonMillis) {
    if (nextHorizonMillis <= horizonMillis) {
      return false;
    }
    horizonMillis = nextHorizonMillis;
    for (Log log : logs.values()) {
      while (!log.minutes.isEmpty() && log.minutes.firstMillis() <= horizonMillis) {
        expired += forgetOldest(log);
      }
    }
    return true;
  }

  /**
   * Memory is short. Reporters without weight lose their minutes first, and then the oldest go.
   * Those that end after {@code deadMillis} stay if the others come to {@code enough} verdicts, and
   * else are taken first from seats that have more than {@code equalPart}.
   */
  void shed(long deadMillis, Weights weights, long enough, long equalPart) {
    var queue =
        new PriorityQueue<Log>(
            Comparator.comparing(
                    (Log log) -> lossMillis(log, weights) > deadMillis && log.verdicts <= equalPart)
                .thenComparingLong(log -> lossMillis(log, weights)));
    logs.values().stream().filter(log -> !log.minutes.isEmpty()).forEach(queue::add);
    while (!queue.isEmpty() && !isPurgeDue()) {
      Log log = queue.remove();
      if (lossMillis(log, weights) > deadMillis && dropped + expired >= enough) {
        return;
      }
      shedOldest(log);
      if (!log.minutes.isEmpty()) {
        queue.add(log);
      }
    }
  }

  /** Of the verdicts that take memory, the part that {@link #shed} would miss. */
  double liveFraction(long deadMillis, Weights weights) {
    long live =
        logs.values().stream()
            .filter(log -> weights.of(log.reporter) > 0)
            .mapToLong(log -> log.minutes.countAfter(deadMillis))
            .sum();
    return (double) live / Math.max(1, held + dropped + expired);
  }

  /** The live verdicts of the seats, but for the f that have most. Liars cannot raise that. */
  long liveOfAllButLiars(long deadMillis, Weights weights) {
    return logs.values().stream()
        .filter(log -> weights.of(log.reporter) > 0)
        .mapToLong(log -> -log.minutes.countAfter(deadMillis))
        .sorted()
        .skip(weights.roster().liarsAtMost())
        .map(Math::abs)
        .sum();
  }

  /** There are too many pages to number. Nothing up to that time counts any more. */
  void shedUpTo(long millis) {
    commonFloorMillis = Math.max(commonFloorMillis, (millis / MINUTE_MILLIS + 1) * MINUTE_MILLIS);
    highestFloorMillis = Math.max(highestFloorMillis, commonFloorMillis);
    for (Log log : logs.values()) {
      while (!log.minutes.isEmpty() && log.minutes.firstMillis() <= commonFloorMillis) {
        shedOldest(log);
      }
    }
  }

  /** No reporter with weight has lost a verdict from then on for want of memory. */
  long lostUntilMillis(Weights weights) {
    return shedUntilMillis <= horizonMillis
        ? commonFloorMillis
        : logs.values().stream()
            .filter(log -> weights.of(log.reporter) > 0)
            .mapToLong(log -> log.shedUntilMillis)
            .reduce(commonFloorMillis, Math::max);
  }

  /** Whether enough has been dropped to pay for a round of seals. */
  boolean isPurgeDue() {
    return dropped > held / 4;
  }

  /** Tells whether any were dropped since the last. */
  boolean purgeBegins() {
    boolean hasDropped = dropped > 0;
    dropped = 0;
    return hasDropped;
  }

  /** The verdicts behind the horizon whose memory no pass has freed yet. */
  long expired() {
    return expired;
  }

  void trimmed(long verdicts) {
    expired -= verdicts;
  }

  private static long lossMillis(Log log, Weights weights) {
    return weights.of(log.reporter) == 0 ? NEVER : log.minutes.firstMillis();
  }

  private void holdToShare(Log log) {
    boolean isGuest = Reporter.isGuest(log.reporter);
    while (isGuest
        ? log.verdicts > mostOfGuest
        : log.verdicts > mostOfSeat && log.minutes.mostWithin(keptMillis) > mostOfSeat) {
      dropOldest(log);
      overdrafts += isGuest ? 0 : 1;
      // The minutes before a flood go with it, but are no part of it.
      long fromMillis = log.floorMillis - MINUTE_MILLIS;
      if (!isGuest && log.newestMillis - fromMillis <= EvidenceBudget.LEAST_KEPT_MILLIS) {
        floods.put(log.reporter, fromMillis);
      }
    }
  }

  private long floorMillis(int reporter) {
    Log log = logs.get(reporter);
    return Math.max(commonFloorMillis, log == null ? NEVER : log.floorMillis);
  }

  private void shedOldest(Log log) {
    dropOldest(log);
    log.shedUntilMillis = log.floorMillis;
    shedUntilMillis = Math.max(shedUntilMillis, log.floorMillis);
  }

  private void dropOldest(Log log) {
    log.floorMillis = log.minutes.firstMillis();
    highestFloorMillis = Math.max(highestFloorMillis, log.floorMillis);
    dropped += forgetOldest(log);
  }

  private long forgetOldest(Log log) {
    long oldest = log.minutes.removeFirst();
    log.verdicts -= oldest;
    held -= oldest;
    return oldest;
  }
}
