package repmesh.core.gossip;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import repmesh.core.host.Every;
import repmesh.core.host.Self;
import repmesh.core.log.Relayed;
import repmesh.core.roster.Reporter;
import repmesh.core.wire.Message.Follow;

/**
 * Through whom this node follows each log: the first linked member in its cell's line, which is
 * whom the author sends to as well.
 *
 * <p>A member that is late with a log is passed over for that log. The whole cell does the same,
 * and the next in line follows at the author, so a lying witness costs one more copy between sites
 * and not one for each member. When the author itself is late to its witness, that witness also
 * follows through whoever had the page.
 */
final class Sources {
  private static final long PASS_OVER_MILLIS = 600_000;
  private static final long DETOUR_MILLIS = 60_000;

  /** If so many were late with one log, the fault is the author's or this node's. */
  private static final int MOST_PASSED_OVER = 4;

  /** Any node is late now and then, and a change of source adds a hop. */
  private static final int LATE_IN_A_ROW = 3;

  private final Self self;
  private final Int2IntMap current = new Int2IntOpenHashMap();
  private final Int2ObjectMap<Grievance> grievances = new Int2ObjectOpenHashMap<>();
  private final Int2IntMap lateInARow = new Int2IntOpenHashMap();
  private final Int2ObjectMap<Overtaken> overtaken = new Int2ObjectLinkedOpenHashMap<>();
  private final IntSet unsettled = new IntLinkedOpenHashSet();
  private final IntSet paused = new IntOpenHashSet();
  private final Every dial = new Every(1_000);
  private final Every renew = new Every(10_000);
  private boolean changed = true;

  /** A page that was pulled from {@code peer}, and that its source still has a moment to bring. */
  private record Overtaken(byte[] seal, int peer, long dueMillis) {}

  /** What has gone wrong with following one log. */
  private static final class Grievance {
    final IntSet passedOver = new IntOpenHashSet();
    int detour = -1;
    long sinceMillis;

    boolean isOver(long uptimeMillis) {
      return uptimeMillis - sinceMillis > (detour >= 0 ? DETOUR_MILLIS : PASS_OVER_MILLIS);
    }
  }

  Sources(Self self) {
    this.self = self;
    current.defaultReturnValue(-1);
  }

  /** The cell or the set of logs may be different now. */
  void reconsider() {
    changed = true;
  }

  void linkUp(int peer) {
    changed |= cellmates().contains(peer);
  }

  void linkDown(int peer) {
    changed |= current.values().removeIf((int source) -> source == peer);
  }

  /** A log that is paused is followed through nobody. */
  void setPaused(int log, boolean isPaused) {
    if (isPaused ? paused.add(log) : paused.remove(log)) {
      unsettled.add(log);
    }
  }

  boolean isSource(int peer, int log) {
    return current.get(log) == peer;
  }

  IntStream logsFrom(int peer) {
    return current.keySet().intStream().filter(log -> isSource(peer, log));
  }

  /** A new page of the log came unasked. */
  void wasPrompt(int log) {
    if (!lateInARow.isEmpty()) {
      lateInARow.remove(log);
    }
  }

  /**
   * A new page was pulled before it came unasked. That alone proves nothing: a liar can claim a
   * page before it exists, and answer the pull a moment ahead of the source.
   */
  void pulled(Relayed page, int peer) {
    overtaken.putIfAbsent(
        page.reporter(),
        new Overtaken(page.seal(), peer, self.uptimeMillis() + Swaps.graceMillis(self)));
  }

  /** A page that this node has already came unasked. */
  void cameAgain(Relayed page, int peer) {
    int log = page.reporter();
    Overtaken awaited = overtaken.get(log);
    if (awaited != null
        && (peer == current.get(log) || peer == self.number())
        && Arrays.equals(page.seal(), awaited.seal())) {
      overtaken.remove(log);
      wasPrompt(log);
    }
  }

  private void wasLate(int log, int peer) {
    int source = current.get(log);
    if (source == peer
        || paused.contains(log)
        || peer == self.number()
        || Reporter.isGuest(peer)
        || lateInARow.mergeInt(log, 1, Integer::sum) < LATE_IN_A_ROW) {
      return;
    }
    lateInARow.remove(log);
    Grievance grievance = grievances.computeIfAbsent(log, _ -> new Grievance());

    grievance.sinceMillis = self.uptimeMillis();
    if (source < 0 || grievance.detour >= 0) {
      grievance.detour = peer;
      self.count("detours");
    } else if (source != log && grievance.passedOver.size() < MOST_PASSED_OVER) {
      grievance.passedOver.add(source);
      self.count("sources_passed_over");
    } else {
      grievances.remove(log);
    }
    unsettled.add(log);
  }

  void tick() {
    long now = self.uptimeMillis();
    for (int log : overtaken.keySet().toIntArray()) {
      if (now >= overtaken.get(log).dueMillis()) {
        wasLate(log, overtaken.remove(log).peer());
      }
    }
    if (dial.isDue(now)) {
      cellmates()
          .intStream()
          .filter(member -> !self.isLinked(member))
          .forEach(member -> self.send(member, new Follow(List.of(), true)));
    }
    // A source that did not know a log yet, or had no room, has dropped the request.
    boolean repeat = renew.isDue(now);
    if (changed || repeat) {
      grievances.values().removeIf(grievance -> grievance.isOver(now));
      assign(self.directory().reporters().stream(), repeat);
      unsettled.clear();
    }
    changed = false;
    settle();
  }

  /** Tells sources now of the logs that have been paused or moved. */
  void settle() {
    if (!unsettled.isEmpty()) {
      assign(unsettled.intStream().mapToObj(self.directory()::get), false);
      unsettled.clear();
    }
  }

  private void assign(Stream<Reporter> reporters, boolean repeat) {
    var start = new TreeMap<Integer, List<Integer>>();
    var stop = new TreeMap<Integer, List<Integer>>();
    IntSet linked = new IntOpenHashSet(cellmates().intStream().filter(self::isLinked).toArray());
    reporters.forEach(reporter -> {
      int log = reporter.number();
      int source =
          log == self.number() || reporter.retired() || paused.contains(log)
              ? -1
              : choose(log, linked);
      int before = current.put(log, source);
      if (before != source && before >= 0) {
        stop.computeIfAbsent(before, _ -> new ArrayList<>()).add(log);
      }
      if ((before != source || repeat) && source >= 0) {
        start.computeIfAbsent(source, _ -> new ArrayList<>()).add(log);
      }
    });
    start.forEach((peer, logs) -> self.send(peer, new Follow(logs, true)));
    stop.forEach((peer, logs) -> self.send(peer, new Follow(logs, false)));
  }

  /** The source, or -1 if the author sends here unasked. */
  private int choose(int log, IntSet linked) {
    Grievance grievance = grievances.get(log);
    if (grievance != null && grievance.detour >= 0 && self.isLinked(grievance.detour)) {
      return grievance.detour;
    }
    IntSet passedOver = grievance == null ? IntSet.of() : grievance.passedOver;
    int first =
        self.directory()
            .cells()
            .firstInLine(
                self.cell(),
                log,
                member -> linked.contains(member) && !passedOver.contains(member));
    if (first != self.number()) {
      return first;
    }
    return passedOver.isEmpty() ? -1 : log;
  }

  private IntList cellmates() {
    return self.directory().cells().members(self.cell());
  }
}
