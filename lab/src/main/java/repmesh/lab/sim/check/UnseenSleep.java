package repmesh.lab.sim.check;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.World;

/**
 * The time in which every honest seat that was up was suspended unawares. No node can tell that
 * from a step of the clocks, so an earlier block may last so much longer, if it is marked.
 */
final class UnseenSleep {
  private final World world;

  /** The length of each stretch, by its end. */
  private final NavigableMap<Long, Long> stretches = new TreeMap<>();

  private boolean allSleep;
  private long measuredMillis;

  UnseenSleep(World world) {
    this.world = world;
  }

  void measure() {
    if (allSleep) {
      stretches.merge(world.nowMillis(), world.nowMillis() - measuredMillis, Long::sum);
    }
    List<SimulatedMachine> up =
        world.seats().stream().filter(seat -> seat.isHonest() && seat.isUp()).toList();
    allSleep = !up.isEmpty() && up.stream().allMatch(SimulatedMachine::isSuspended);
    measuredMillis = world.nowMillis();
  }

  long millisSince(long fromMillis) {
    return stretches.tailMap(fromMillis).values().stream().mapToLong(Long::longValue).sum();
  }
}
