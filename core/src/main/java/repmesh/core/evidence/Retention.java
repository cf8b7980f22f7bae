package repmesh.core.evidence;

import static repmesh.core.host.Timing.NEVER;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.Predicate;
import repmesh.core.log.Allowance;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

/**
 * Which verdicts still count. The horizon can stand still for days, so each reporter is also held
 * to a number of verdicts, and loses its oldest minutes beyond that.
 */
final class Retention {
  private static final long MINUTE_MILLIS = 60_000;

  /** Older minutes are counted, and dropped, together. */
  private static final int MOST_MINUTES = 128;

  private static final class Usage {
    long verdicts;
    long bytes;

    void add(long moreVerdicts, long moreBytes) {
      verdicts += moreVerdicts;
      bytes += moreBytes;
    }
  }

  private static final class Log {
    final int reporter;

    /** By the time at which the minute ends. */
    final NavigableMap<Long, Usage> minutes = new TreeMap<>();

    final Usage total = new Usage();
    long floorMillis;

    /** The last of the minutes, to which nearly every page adds, and its end. */
    Usage newest = new Usage();

    long newestEndMillis = NEVER;

    Log(int reporter) {
      this.reporter = reporter;
    }
  }

  private final Int2ObjectMap<Log> logs = new Int2ObjectOpenHashMap<>();
  private final long memoryMillis;
  private long mostOfSeat;
  private long mostOfGuest;
  private long horizonMillis = NEVER;
  private long highestFloorMillis = NEVER;
  private long heldBytes;
  private long droppedBytes;

  Retention(long memoryMillis) {
    this.memoryMillis = memoryMillis;
  }

  /** A bound never shrinks, since what was written under a larger allowance still counts. */
  void allow(Roster roster) {
    mostOfSeat = Math.max(mostOfSeat, Allowance.toWrite(roster, 0).mostEntriesIn(2 * memoryMillis));
    mostOfGuest =
        Math.max(
            mostOfGuest,
            Allowance.toWrite(roster, Reporter.FIRST_GUEST).mostEntriesIn(2 * memoryMillis));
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

  void add(int reporter, long stampMillis, int verdicts, long bytes) {
    Log log = logs.computeIfAbsent(reporter, Log::new);
    long endMillis = (stampMillis / MINUTE_MILLIS + 1) * MINUTE_MILLIS;
    Usage minute =
        endMillis == log.newestEndMillis
            ? log.newest
            : log.minutes.computeIfAbsent(endMillis, _ -> new Usage());
    if (endMillis > log.newestEndMillis) {
      log.newestEndMillis = endMillis;
      log.newest = minute;
    }
    minute.add(verdicts, bytes);
    log.total.add(verdicts, bytes);
    heldBytes += bytes;
    if (log.minutes.size() > MOST_MINUTES) {
      Usage oldest = log.minutes.pollFirstEntry().getValue();
      log.minutes.firstEntry().getValue().add(oldest.verdicts, oldest.bytes);
    }
    while (log.total.verdicts > (Reporter.isGuest(reporter) ? mostOfGuest : mostOfSeat)) {
      dropOldest(log);
    }
  }

  /** Tells whether the horizon has moved. */
  boolean expire(long nextHorizonMillis) {
    if (nextHorizonMillis <= horizonMillis) {
      return false;
    }
    horizonMillis = nextHorizonMillis;
    for (Log log : logs.values()) {
      while (!log.minutes.isEmpty() && log.minutes.firstKey() <= horizonMillis) {
        forgetOldest(log);
      }
    }
    return true;
  }

  /**
   * Memory is short: those who take most of it lose their oldest minutes. Minutes that ended by
   * {@code deadMillis}, and reporters without weight, go first, and others only if that frees next
   * to nothing.
   */
  void shed(long deadMillis, Weights weights) {
    shed(log -> log.minutes.firstKey() <= deadMillis || weights.of(log.reporter) == 0);
    if (droppedBytes < heldBytes / 12) {
      shed(_ -> true);
    }
  }

  private void shed(Predicate<Log> mayLose) {
    var largest = new PriorityQueue<Log>(Comparator.comparingLong(log -> -log.total.bytes));
    largest.addAll(logs.values());
    while (!largest.isEmpty() && !isPurgeDue()) {
      Log log = largest.remove();
      if (!log.minutes.isEmpty() && mayLose.test(log)) {
        dropOldest(log);
        largest.add(log);
      }
    }
  }

  /** Whether a reporter with weight has lost a verdict that may be so new. */
  boolean hasDroppedSince(long millis, Weights weights) {
    return highestFloorMillis > millis
        && logs.values().stream()
            .anyMatch(log -> log.floorMillis > millis && weights.of(log.reporter) > 0);
  }

  /** Whether enough has been dropped to pay for reading every chain. */
  boolean isPurgeDue() {
    return droppedBytes > heldBytes / 4;
  }

  void purgeBegins() {
    droppedBytes = 0;
  }

  private long floorMillis(int reporter) {
    Log log = logs.get(reporter);
    return log == null ? NEVER : log.floorMillis;
  }

  private void dropOldest(Log log) {
    log.floorMillis = log.minutes.firstKey();
    highestFloorMillis = Math.max(highestFloorMillis, log.floorMillis);
    droppedBytes += forgetOldest(log);
  }

  private long forgetOldest(Log log) {
    Usage oldest = log.minutes.pollFirstEntry().getValue();
    log.total.add(-oldest.verdicts, -oldest.bytes);
    heldBytes -= oldest.bytes;
    return oldest.bytes;
  }
}
