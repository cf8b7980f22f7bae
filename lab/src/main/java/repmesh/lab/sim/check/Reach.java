package repmesh.lab.sim.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import repmesh.lab.sim.world.Machine;
import repmesh.lab.sim.world.Network;
import repmesh.lab.sim.world.World;

/**
 * Who is connected and who is cut off, from the truth about the network. Liars help neither way: a
 * node is connected by honest seats alone, and cut off only if even liars make no majority for it.
 */
final class Reach {
  private final World world;
  private final CustodyCheck custody;
  private final Map<Machine, Long> connectedSince = new HashMap<>();
  private final Map<Machine, Map<Machine, Silence>> silences = new HashMap<>();

  /**
   * Since when a node has had no answer to a question, and the last look at which it could ask one.
   */
  private record Silence(long sinceMillis, long askedMillis, boolean canAsk) {}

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
    Map<Machine, Silence> bySeat = silences.getOrDefault(machine, Map.of());
    long[] lengths =
        world.seats().stream()
            .map(bySeat::get)
            .mapToLong(silence -> silence == null ? 0 : world.nowMillis() - silence.sinceMillis)
            .sorted()
            .toArray();
    return lengths[lengths.length / 2];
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
      Map<Machine, Silence> bySeat = silences.computeIfAbsent(machine, _ -> new HashMap<>());
      for (Machine seat : seats) {
        if (!machine.isUp() || reaches(machine, seat)) {
          bySeat.remove(seat);
        } else {
          bySeat.put(seat, prolong(bySeat.get(seat), machine, seat));
        }
      }
    }
  }

  /**
   * When a cut one way gives way to a cut the other way, questions that got out during the first
   * are answered during the second, if the link has lasted.
   */
  private Silence prolong(@Nullable Silence silence, Machine machine, Machine seat) {
    long now = world.nowMillis();
    boolean canAsk = world.network().carries(machine, seat);
    if (silence == null) {
      return new Silence(now, now, canAsk);
    }
    long askedMillis = silence.canAsk ? now : silence.askedMillis;
    boolean isAnswered =
        !canAsk
            && world.network().carries(seat, machine)
            && now - silence.sinceMillis <= Network.SILENCE_MILLIS;
    return new Silence(isAnswered ? askedMillis : silence.sinceMillis, askedMillis, canAsk);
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
