package repmesh.lab.sim.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import repmesh.lab.reference.Promises;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.World;

/**
 * The suspensions that no node can tell from a step of the clocks: those during which too few
 * honest seats stayed awake and in reach with the mesh's time to hand it on. An earlier block may
 * last so much longer, if it is marked.
 */
final class UnseenSleep {
  private final World world;

  /** The end of each stretch, by its start. They do not overlap. */
  private final NavigableMap<Long, Long> stretches = new TreeMap<>();

  private final Map<SimulatedMachine, Long> asleepSince = new HashMap<>();

  /** When the last process of each seat that was ever fresh had started. It knows the time. */
  private final Map<SimulatedMachine, Long> keepers = new HashMap<>();

  private long lastUnkeptMillis = -1;

  UnseenSleep(World world) {
    this.world = world;
  }

  void measure() {
    long nowMillis = world.nowMillis();
    asleepSince.values().stream()
        .filter(sinceMillis -> sinceMillis <= lastUnkeptMillis)
        .min(Long::compare)
        .ifPresent(sinceMillis -> add(sinceMillis, nowMillis));
    List<SimulatedMachine> up =
        world.seats().stream().filter(seat -> seat.isHonest() && seat.isUp()).toList();
    asleepSince.keySet().removeIf(seat -> !seat.isSuspended());
    for (SimulatedMachine seat : up) {
      if (seat.isSuspended()) {
        asleepSince.putIfAbsent(seat, nowMillis);
      } else if (seat.saysFresh()) {
        keepers.put(seat, seat.startedMillis());
      }
    }
    if (asleepSince.isEmpty()) {
      return;
    }
    long awake = up.stream().filter(this::canTellTheTime).count();
    if (awake <= Promises.mostLiars(world.seats().size())) {
      lastUnkeptMillis = nowMillis;
    }
  }

  /** The length of the stretches that had not ended by then. */
  long millisSince(long fromMillis) {
    return stretches.entrySet().stream()
        .filter(stretch -> stretch.getValue() >= fromMillis)
        .mapToLong(stretch -> stretch.getValue() - stretch.getKey())
        .sum();
  }

  private boolean canTellTheTime(SimulatedMachine seat) {
    List<SimulatedMachine> seats = world.seats();
    return seat.isRunning()
        && keepers.getOrDefault(seat, -1L) == seat.startedMillis()
        && 2 * seats.stream().filter(it -> world.network().joins(seat, it)).count() > seats.size();
  }

  /** No stretch ends later than this one. */
  private void add(long fromMillis, long toMillis) {
    Map.Entry<Long, Long> before = stretches.floorEntry(fromMillis);
    long startMillis =
        before != null && before.getValue() > fromMillis ? before.getKey() : fromMillis;
    stretches.tailMap(startMillis, true).clear();
    stretches.put(startMillis, toMillis);
  }
}
