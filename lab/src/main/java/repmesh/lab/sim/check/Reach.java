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
  private final CustodyCheck custody;
  private final Map<Machine, Long> connectedSince = new HashMap<>();
  private final Map<Machine, Map<Machine, Long>> silentSince = new HashMap<>();

  Reach(World world, CustodyCheck custody) {
    this.world = world;
    this.custody = custody;
  }

  /** For how long the node has run, and reached a majority of honest seats that can write. */
  long connectedMillis(Machine machine) {
    return world.nowMillis() - connectedSince.getOrDefault(machine, world.nowMillis());
  }

  /** The longest time up to now in which the node has reached no more than half the seats. */
  long cutOffMillis(Machine machine) {
    Map<Machine, Long> since = silentSince.getOrDefault(machine, Map.of());
    long[] silences =
        world.seats().stream()
            .mapToLong(seat -> world.nowMillis() - since.getOrDefault(seat, world.nowMillis()))
            .sorted()
            .toArray();
    return silences[silences.length / 2];
  }

  void measure() {
    List<Machine> seats = world.seats();
    List<Machine> writers = seats.stream().filter(this::writes).toList();
    for (Machine machine : world.honestMembers()) {
      if (writers.stream().filter(seat -> reaches(machine, seat)).count() * 2 > seats.size()) {
        connectedSince.putIfAbsent(machine, world.nowMillis());
      } else {
        connectedSince.remove(machine);
      }
      // Each silence is timed from the first look that found it, so none is overstated.
      Map<Machine, Long> since = silentSince.computeIfAbsent(machine, _ -> new HashMap<>());
      for (Machine seat : seats) {
        if (!machine.isUp() || reaches(machine, seat)) {
          since.remove(seat);
        } else {
          since.putIfAbsent(seat, world.nowMillis());
        }
      }
    }
  }

  private boolean writes(Machine seat) {
    return seat.isHonest()
        && seat.isRunning()
        && seat.disk().failure() == null
        && seat.node().status().writable()
        && custody.holdsItsTail(seat);
  }

  private boolean reaches(Machine from, Machine to) {
    return from.isRunning() && to.isRunning() && world.network().joins(from, to);
  }
}
