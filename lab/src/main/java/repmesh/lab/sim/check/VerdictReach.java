package repmesh.lab.sim.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Stream;
import repmesh.core.replication.Outcome;
import repmesh.lab.reference.Promises;
import repmesh.lab.sim.client.ClientRequest;
import repmesh.lab.sim.client.Clients;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.World;

/**
 * From when a majority can be held to an acknowledged request. As a rule that is at once, since any
 * majority has a node that stored it. There are four exceptions, each until the cut heals:
 *
 * <ul>
 *   <li>Above 16 seats, a minority island with a node in most cells can acknowledge. So can one
 *       that is a majority of the only roster that has reached it.
 *   <li>The nodes that took it across a cut have lost their disks.
 *   <li>The seats have changed, and those that stored it are a minority that is out of reach.
 *   <li>Liars make its side of a cut a majority, and the other side a wide one. The first must
 *       acknowledge and the second must be fresh, as each would if the other were down.
 * </ul>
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
  private record Stored(
      List<SimulatedMachine> seats,
      List<SimulatedMachine> reached,
      boolean onAnIsland,
      Map<SimulatedMachine, Long> informed) {}

  /**
   * A request that only liars let its author store, from a side of a cut.
   *
   * @param side the honest seats there, which are no majority
   */
  private record Bridged(List<SimulatedMachine> side, long untilMillis) {}

  private final World world;
  private final RosterHistory rosters;
  private final Reach reach;
  private final Map<ClientRequest, Stored> spreading = new HashMap<>();
  private final Map<ClientRequest, Long> delayedUntilMillis = new HashMap<>();
  private final Map<ClientRequest, Bridged> bridged = new HashMap<>();

  /** The looks at which an honest node was fresh or whole. */
  private final NavigableSet<Long> wholeMillis = new TreeSet<>();

  VerdictReach(World world, RosterHistory rosters, Reach reach) {
    this.world = world;
    this.rosters = rosters;
    this.reach = reach;
  }

  long sinceMillis(ClientRequest request) {
    return delayedUntilMillis.getOrDefault(request, request.acknowledgedMillis());
  }

  boolean wasBridged(ClientRequest request) {
    return bridged.containsKey(request);
  }

  /**
   * Whether liars could still keep it from the seat at that time, while the heartbeats that they
   * relayed let watermarks move on. A quorum that no honest seat has in reach holds back no
   * watermark.
   */
  boolean wasKeptFrom(SimulatedMachine seat, ClientRequest request, long millis) {
    Bridged cut = bridged.get(request);
    Long ranMillis = wholeMillis.ceiling(request.acknowledgedMillis() + BlockCheck.PROMISED_MILLIS);
    return cut != null
        && !cut.side.contains(seat)
        && millis < cut.untilMillis
        && ranMillis != null
        && ranMillis < cut.untilMillis;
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
        List<SimulatedMachine> seats = world.seats();
        boolean onAnIsland =
            (isOnAnIsland(author, seats)
                    && (world.witnessesOf(author).size() < seats.size()
                        || isWithMostOfItsOwnSeats(author)))
                || isBridgedToAWideSide(author, seats);
        List<SimulatedMachine> reached =
            seats.stream()
                .filter(it -> it.isHonest() && it.isRunning() && world.network().joins(author, it))
                .toList();
        spreading.put(request, new Stored(seats, reached, onAnIsland, new HashMap<>()));
        if (onAnIsland) {
          delayedUntilMillis.put(request, NOT_YET);
        } else if (isBridged(author, seats)) {
          bridged.put(request, new Bridged(sideOf(author, seats), NOT_YET));
        }
      }
    };
  }

  void measure() {
    List<SimulatedMachine> seats = world.seats();
    long now = world.nowMillis();
    if (world.honestMembers().stream()
        .anyMatch(it -> it.keepsUp() || (it.isRunning() && it.core().hasWholeEvidence()))) {
      wholeMillis.add(now);
    }
    bridged.replaceAll((request, cut) ->
        cut.untilMillis == NOT_YET && 2 * sideOf(request.machine(), seats).size() > seats.size()
            ? new Bridged(cut.side, now)
            : cut);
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
    // While its author is cut off from some, a change of seats can yet make those the majority.
    spreading
        .keySet()
        .removeIf(request ->
            sinceMillis(request) < now - BlockCheck.PROMISED_MILLIS
                && !hasBeenCutOffFromSome(request, seats));
  }

  private boolean isOutOfReach(ClientRequest request, Stored stored, List<SimulatedMachine> seats) {
    // A cut that gives way to another in the same instant has let nothing through.
    if (stored.onAnIsland
        && sinceMillis(request) >= world.nowMillis()
        && (isOnAnIsland(request.machine(), seats)
            || isBridgedToAWideSide(request.machine(), seats))) {
      return true;
    }
    Stream<SimulatedMachine> holders =
        Stream.concat(
            stored.reached.stream()
                .filter(it -> it.disk().lostMillis() < request.acknowledgedMillis()),
            stored.informed.entrySet().stream()
                .filter(it -> it.getKey().isHonest() && it.getKey().startedMillis() < it.getValue())
                .map(Map.Entry::getKey));
    return (seats.stream().anyMatch(it -> it.disk().lostMillis() >= request.postedMillis())
            || !stored.seats.equals(seats))
        && holders.noneMatch(it -> it.isRunning() && !isOnAnIsland(it, seats));
  }

  private boolean hasBeenCutOffFromSome(ClientRequest request, List<SimulatedMachine> seats) {
    Stored stored = Objects.requireNonNull(spreading.get(request));
    return seats.stream()
        .filter(it -> !stored.reached.contains(it) && !stored.informed.containsKey(it))
        .anyMatch(it -> !world.network().joins(request.machine(), it));
  }

  /** For an author on an island of the newest roster, so it has yet to learn of that one. */
  private boolean isWithMostOfItsOwnSeats(SimulatedMachine author) {
    List<SimulatedMachine> own =
        rosters.at(author).seats().stream().mapToObj(world::machine).toList();
    return !isOnAnIsland(author, own) || own.size() > author.core().directory().cells().count();
  }

  private boolean isBridged(SimulatedMachine author, List<SimulatedMachine> seats) {
    return !isOnAnIsland(author, seats) && 2 * sideOf(author, seats).size() <= seats.size();
  }

  private List<SimulatedMachine> sideOf(SimulatedMachine author, List<SimulatedMachine> seats) {
    return seats.stream().filter(it -> it.isHonest() && world.network().joins(author, it)).toList();
  }

  private boolean isBridgedToAWideSide(SimulatedMachine author, List<SimulatedMachine> seats) {
    int wide = seats.size() + Promises.mostLiars(seats.size());
    return !isOnAnIsland(author, seats)
        && seats.stream()
            .anyMatch(it -> !world.network().joins(author, it) && 2 * joined(it, seats) > wide);
  }

  private boolean isOnAnIsland(SimulatedMachine machine, List<SimulatedMachine> seats) {
    return 2 * joined(machine, seats) <= seats.size();
  }

  private long joined(SimulatedMachine machine, List<SimulatedMachine> seats) {
    return seats.stream().filter(seat -> world.network().joins(machine, seat)).count();
  }
}
