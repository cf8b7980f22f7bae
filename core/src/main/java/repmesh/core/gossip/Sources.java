package repmesh.core.gossip;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import repmesh.core.host.Every;
import repmesh.core.host.Self;
import repmesh.core.roster.Reporter;
import repmesh.core.wire.Message.Follow;

/**
 * Through whom this node follows each log: the first linked member in its cell's line, which is
 * whom the author sends to as well, or for a while, a peer that had a page when that one did not.
 */
final class Sources {
  private static final long DETOUR_MILLIS = 60_000;

  private final Self self;
  private final Int2IntMap current = new Int2IntOpenHashMap();
  private final Int2ObjectMap<Detour> detours = new Int2ObjectOpenHashMap<>();
  private final Every dial = new Every(1_000);
  private final Every renew = new Every(10_000);
  private boolean changed = true;

  private record Detour(int peer, long untilMillis) {}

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

  void detour(int log, int peer) {
    if (current.get(log) != peer && peer != self.number() && !Reporter.isGuest(peer)) {
      detours.put(log, new Detour(peer, self.uptimeMillis() + DETOUR_MILLIS));
      self.count("detours");
      changed = true;
    }
  }

  void tick() {
    long now = self.uptimeMillis();
    if (dial.isDue(now)) {
      cellmates()
          .intStream()
          .filter(member -> !self.isLinked(member))
          .forEach(member -> self.send(member, new Follow(List.of(), true)));
      changed |= detours.values().removeIf(detour -> now >= detour.untilMillis());
    }
    // A source that did not know a log yet, or had no room, has dropped the request.
    boolean all = renew.isDue(now);
    if (changed || all) {
      changed = false;
      assign(all);
    }
  }

  private void assign(boolean repeatAll) {
    var start = new TreeMap<Integer, List<Integer>>();
    var stop = new TreeMap<Integer, List<Integer>>();
    IntSet linked = new IntOpenHashSet(cellmates().intStream().filter(self::isLinked).toArray());
    int cell = self.cell();
    for (Reporter reporter : self.directory().reporters()) {
      int log = reporter.number();
      int source = log == self.number() || reporter.retired() ? -1 : choose(log, cell, linked);
      int before = current.put(log, source);
      if (before != source && before >= 0) {
        stop.computeIfAbsent(before, _ -> new ArrayList<>()).add(log);
      }
      if ((before != source || repeatAll) && source >= 0) {
        start.computeIfAbsent(source, _ -> new ArrayList<>()).add(log);
      }
    }
    start.forEach((peer, logs) -> self.send(peer, new Follow(logs, true)));
    stop.forEach((peer, logs) -> self.send(peer, new Follow(logs, false)));
  }

  /** The source, or -1 if the pages come straight from the author. */
  private int choose(int log, int cell, IntSet linked) {
    Detour detour = detours.get(log);
    if (detour != null && self.isLinked(detour.peer())) {
      return detour.peer();
    }
    int first = self.directory().cells().firstInLine(cell, log, linked::contains);
    return first == self.number() ? -1 : first;
  }

  private IntList cellmates() {
    return self.directory().cells().members(self.cell());
  }
}
