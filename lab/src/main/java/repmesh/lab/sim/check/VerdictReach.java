package repmesh.lab.sim.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import repmesh.core.replication.Outcome;
import repmesh.lab.sim.client.ClientRequest;
import repmesh.lab.sim.client.Clients;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.World;

/**
 * From when a majority can be held to an acknowledged request. As a rule that is at once, since any
 * majority has an honest node that stored it. If the nodes that took it across a cut have lost
 * their disks, it is once the cut heals.
 */
final class VerdictReach implements Clients.Listener {
  private static final long NOT_YET = Long.MAX_VALUE;

  /** After a heal, the others can have their links back so much sooner than the holder. */
  private static final int REDIAL_MILLIS = 3_000;

  /**
   * The world as it was when a request was acknowledged.
   *
   * @param informed the seats that have been held to it since, and when they last were
   */
  private record Stored(List<SimulatedMachine> reached, Map<SimulatedMachine, Long> informed) {}

  private final World world;
  private final Reach reach;
  private final Map<ClientRequest, Stored> spreading = new HashMap<>();
  private final Map<ClientRequest, Long> delayedUntilMillis = new HashMap<>();

  VerdictReach(World world, Reach reach) {
    this.world = world;
    this.reach = reach;
  }

  long sinceMillis(ClientRequest request) {
    return delayedUntilMillis.getOrDefault(request, request.acknowledgedMillis());
  }

  /**
   * For a whole life no majority had it or its author in reach for as long as a block may take, and
   * the mesh has run on since without them.
   */
  boolean stayedOutOfReach(ClientRequest request) {
    return stayedOutOfReach(request.machine(), request.postedMillis(), sinceMillis(request));
  }

  /** The same for what a node has had since then, and a majority from {@code spreadMillis} on. */
  boolean stayedOutOfReach(SimulatedMachine holder, long sinceMillis, long spreadMillis) {
    long dueMillis = Math.min(reach.firstConnectedMillis(holder, sinceMillis), spreadMillis);
    return reach.hadRunMillis(sinceMillis, world.rules().lifeMillis()) - REDIAL_MILLIS
        < Math.min(dueMillis, world.nowMillis());
  }

  @Override
  public Clients.Answer reached(ClientRequest request) {
    SimulatedMachine author = request.machine();
    return outcome -> {
      if (outcome instanceof Outcome.Acknowledged
          && request.acknowledgedMillis() == world.nowMillis()) {
        List<SimulatedMachine> reached =
            world.seats().stream()
                .filter(it -> it.isHonest() && it.isRunning() && world.network().joins(author, it))
                .toList();
        spreading.put(request, new Stored(reached, new HashMap<>()));
      }
    };
  }

  void measure() {
    List<SimulatedMachine> seats = world.seats();
    long now = world.nowMillis();
    spreading.forEach((request, stored) -> {
      if (isOutOfReach(request, stored, seats)) {
        delayedUntilMillis.put(request, NOT_YET);
      } else {
        delayedUntilMillis.replace(request, NOT_YET, now);
      }
      if (sinceMillis(request) < now - BlockCheck.PROMISED_MILLIS) {
        seats.stream()
            .filter(seat -> reach.connectedMillis(seat) >= BlockCheck.PROMISED_MILLIS)
            .filter(SimulatedMachine::keepsUp)
            .forEach(seat -> stored.informed.put(seat, now));
      }
    });
    // While its author is cut off from some, the loss of a disk can yet take it out of reach.
    spreading
        .keySet()
        .removeIf(request ->
            sinceMillis(request) < now - BlockCheck.PROMISED_MILLIS
                && !hasBeenCutOffFromSome(request, seats));
  }

  private boolean isOutOfReach(ClientRequest request, Stored stored, List<SimulatedMachine> seats) {
    Stream<SimulatedMachine> holders =
        Stream.concat(
            stored.reached.stream()
                .filter(it -> it.disk().lostMillis() < request.acknowledgedMillis()),
            stored.informed.entrySet().stream()
                .filter(it -> it.getKey().isHonest() && it.getKey().startedMillis() < it.getValue())
                .map(Map.Entry::getKey));
    return seats.stream().anyMatch(it -> it.disk().lostMillis() >= request.postedMillis())
        && holders.noneMatch(it -> it.isRunning() && !isOnAnIsland(it, seats));
  }

  private boolean hasBeenCutOffFromSome(ClientRequest request, List<SimulatedMachine> seats) {
    Stored stored = Objects.requireNonNull(spreading.get(request));
    return seats.stream()
        .filter(it -> !stored.reached.contains(it) && !stored.informed.containsKey(it))
        .anyMatch(it -> !world.network().joins(request.machine(), it));
  }

  private boolean isOnAnIsland(SimulatedMachine machine, List<SimulatedMachine> seats) {
    return 2 * joined(machine, seats) <= seats.size();
  }

  private long joined(SimulatedMachine machine, List<SimulatedMachine> seats) {
    return seats.stream().filter(seat -> world.network().joins(machine, seat)).count();
  }
}
