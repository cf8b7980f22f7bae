package repmesh.lab.sim.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import repmesh.lab.sim.world.Machine;
import repmesh.lab.sim.world.World;

/**
 * Who is connected and who is cut off, from the truth about the network. Liars help neither way: a
 * node is connected by honest seats alone, and cut off only if even liars make no majority for it.
 */
final class Reach {
  private final World world;
  private final Map<Machine, Long> connectedSince = new HashMap<>();
  private final Map<Machine, Long> cutOffSince = new HashMap<>();

  Reach(World world) {
    this.world = world;
  }

  /** For how long the node has run, and reached a majority of honest seats that can write. */
  long connectedMillis(Machine machine) {
    return world.nowMillis() - connectedSince.getOrDefault(machine, world.nowMillis());
  }

  long cutOffMillis(Machine machine) {
    return world.nowMillis() - cutOffSince.getOrDefault(machine, world.nowMillis());
  }

  void measure() {
    List<Machine> seats = world.seats();
    List<Machine> writers = seats.stream().filter(Reach::writes).toList();
    for (Machine machine : world.honestMembers()) {
      boolean runs = machine.isRunning();
      int half = seats.size() / 2;
      mark(connectedSince, machine, runs && reached(machine, writers) > half);
      mark(cutOffSince, machine, machine.isUp() && (!runs || reached(machine, seats) <= half));
    }
  }

  private static boolean writes(Machine seat) {
    return seat.isHonest()
        && seat.isRunning()
        && seat.disk().failure() == null
        && seat.node().status().writable();
  }

  private int reached(Machine from, List<Machine> others) {
    int reached = 0;
    for (Machine other : others) {
      reached += other.isRunning() && world.network().joins(from, other) ? 1 : 0;
    }
    return reached;
  }

  private void mark(Map<Machine, Long> since, Machine machine, boolean holds) {
    if (holds) {
      since.putIfAbsent(machine, world.nowMillis());
    } else {
      since.remove(machine);
    }
  }
}
