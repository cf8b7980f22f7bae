package repmesh.lab.sim.check;

import static repmesh.lab.sim.check.Invariant.ONLY_A_QUORUM_BLOCKS;
import static repmesh.lab.sim.check.Invariant.ONLY_EXPIRY_OR_A_QUORUM_LIFTS;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import repmesh.core.log.entry.Prefix;
import repmesh.core.status.Condition;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.Watcher;
import repmesh.lab.sim.world.World;

/** Promise 3: a block has a reason to begin and a reason to end, and lasts in between. */
final class HoldCheck implements Watcher {
  private final World world;
  private final Reference reference;
  private final RosterHistory rosters;
  private final Reach reach;
  private final DueLifts lifts;

  /** For each block, the nodes that show it or did when they went down, and since when. */
  private final Map<Prefix, Map<SimulatedMachine, Long>> showing = new HashMap<>();

  /** For each block, the nodes that have dropped it, and when. An old disk can bring it back. */
  private final Map<Prefix, Map<SimulatedMachine, Long>> dropped = new HashMap<>();

  /** When each node was last seen to have caught up. */
  private final Map<SimulatedMachine, Long> freshMillis = new HashMap<>();

  /** The nodes that have shown a block for long enough to have it on their disks. */
  private final Map<Prefix, Set<SimulatedMachine>> holders = new HashMap<>();

  /** Blocks that every honest seat has held. */
  private final Set<Prefix> established = new HashSet<>();

  private final Map<SimulatedMachine, Set<Prefix>> misled = new HashMap<>();
  private final Set<SimulatedMachine> outgrown = new HashSet<>();
  private final Map<SimulatedMachine, Long> upToDateMillis = new HashMap<>();
  private final Map<SimulatedMachine, Long> diskFailedMillis = new HashMap<>();
  private List<SimulatedMachine> honestSeats = List.of();
  private List<SimulatedMachine> honestMembers = List.of();

  HoldCheck(World world, Reference reference, DueLifts lifts, RosterHistory rosters, Reach reach) {
    this.world = world;
    this.reference = reference;
    this.rosters = rosters;
    this.reach = reach;
    this.lifts = lifts;
  }

  @Override
  public void conditionChanged(SimulatedMachine machine, Condition condition) {
    if (condition == Condition.FRESH) {
      freshMillis.put(machine, world.nowMillis());
    }
  }

  @Override
  public void blocked(SimulatedMachine machine, Prefix prefix) {
    checkReason(machine, prefix);
    if (machine.isHonest() && !isMisled(machine, prefix)) {
      of(showing, prefix).put(machine, world.nowMillis());
    }
  }

  @Override
  public void foundAQuorum(SimulatedMachine machine, Prefix prefix) {
    checkLocalReason(machine, prefix);
  }

  /** By promise 4, a node that has been cut off decides locally, by the weights that it has. */
  void checkLocalReason(SimulatedMachine machine, Prefix prefix) {
    if (machine.isHonest()
        && !machine.saysFresh()
        && !isUpToDate(machine)
        && !isStarting(machine)
        && !reference.mayBlock(machine, prefix, 0)) {
      reference.weighAs(machine, true);
    }
    checkReason(machine, prefix);
  }

  /** The node begins to enforce a block that its own sensor does not account for. */
  private void checkReason(SimulatedMachine machine, Prefix prefix) {
    if (misled.containsKey(machine) && isOnTheWordOfLiars(machine, prefix)) {
      misled(machine, prefix);
    }
    if (!machine.isHonest() || isMisled(machine, prefix)) {
      return;
    }
    rosters.decidesNow(machine);
    if (!mayBeFromItsDisk(machine, prefix)
        && evenAsWeighedBy(
            machine, () -> !reference.mayBlock(machine, prefix, rostersSince(machine, prefix)))) {
      throw ONLY_A_QUORUM_BLOCKS.broken(
          "%s blocks %s with %d seats".formatted(machine, prefix, rosters.at(machine).count()));
    }
    if (isUpToDate(machine)
        && lifts.bind(machine)
        && evenAsWeighedBy(machine, () -> lifts.has(prefix))) {
      throw ONLY_A_QUORUM_BLOCKS.broken(machine + " blocks " + prefix + " against newer clears");
    }
  }

  @Override
  public void unblocked(SimulatedMachine machine, Prefix prefix) {
    leftToAQuorum(machine, prefix);
    quorumEnded(machine, prefix);
  }

  @Override
  public void leftToAQuorum(SimulatedMachine machine, Prefix prefix) {
    if (!machine.isHonest() || isMisled(machine, prefix)) {
      return;
    }
    rosters.decidesNow(machine);
    if (!mayWithdraw(machine, prefix) && !reference.mayHaveEnded(prefix)) {
      throw ONLY_EXPIRY_OR_A_QUORUM_LIFTS.broken(machine + " no longer says block of " + prefix);
    }
    noteDropped(machine, prefix);
  }

  /** Without a certificate it may go with a liar's weight, but not if honest seats make it due. */
  @Override
  public void quorumEnded(SimulatedMachine machine, Prefix prefix) {
    if (!machine.isHonest() || isMisled(machine, prefix)) {
      return;
    }
    rosters.decidesNow(machine);
    if (reference.mustBlock(prefix, lastUpToDateMillis(machine) - BlockCheck.PROMISED_MILLIS)) {
      throw ONLY_EXPIRY_OR_A_QUORUM_LIFTS.broken(machine + " no longer blocks " + prefix);
    }
  }

  /**
   * Takes all the blocks of a node that has just turned fresh, which its disk no longer excuses.
   */
  void caughtUp(SimulatedMachine machine, Set<Prefix> blocks) {
    for (Prefix prefix : blocks) {
      if (!reference.mayBlock(machine, prefix, 0)) {
        throw ONLY_A_QUORUM_BLOCKS.broken(
            "%s turns fresh with a block of %s, among %d seats"
                .formatted(machine, prefix, rosters.at(machine).count()));
      }
    }
    showing.forEach((prefix, machines) -> {
      if (machines.containsKey(machine) && !blocks.contains(prefix)) {
        noteDropped(machine, prefix);
      }
    });
  }

  /** A block that a node lists is checked even if the node has told nobody of it. */
  void lists(SimulatedMachine machine, Set<Prefix> blocks) {
    for (Prefix prefix : blocks) {
      if (!of(showing, prefix).containsKey(machine) && !machine.core().awaitsCertificate(prefix)) {
        blocked(machine, prefix);
      }
    }
  }

  void misled(SimulatedMachine machine, Prefix prefix) {
    misled.computeIfAbsent(machine, _ -> new HashSet<>()).add(prefix);
  }

  void atTheMercyOfLiars(SimulatedMachine machine) {
    outgrown.add(machine);
  }

  void measure() {
    honestSeats = world.seats().stream().filter(SimulatedMachine::isHonest).toList();
    honestMembers = world.honestMembers();
    for (SimulatedMachine machine : honestMembers) {
      if (machine.keepsUp() || isUpToDate(machine)) {
        freshMillis.put(machine, world.nowMillis());
      }
      if (isUpToDate(machine)) {
        upToDateMillis.put(machine, world.nowMillis());
      }
      if (machine.keepsUp() && misled.containsKey(machine)) {
        misled.get(machine).removeIf(prefix -> !isOnTheWordOfLiars(machine, prefix));
      }
      if (machine.disk().failure() != null) {
        diskFailedMillis.put(machine, world.nowMillis());
      }
    }
  }

  /** When its disk last lost anything, or failed to take it. */
  long lastLossMillis(SimulatedMachine machine) {
    return Math.max(machine.disk().lostMillis(), diskFailedMillis.getOrDefault(machine, -1L));
  }

  /** Whether it has shown the block, and neither dropped it nor lost anything of its disk since. */
  boolean hasOnItsDisk(SimulatedMachine machine, Prefix prefix) {
    return of(showing, prefix).getOrDefault(machine, Long.MIN_VALUE) > lastLossMillis(machine);
  }

  /** The node has shown the block for the last 10 s. */
  void holds(SimulatedMachine machine, Prefix prefix) {
    Set<SimulatedMachine> all = holders.computeIfAbsent(prefix, _ -> new HashSet<>());
    if (!all.contains(machine)
        && diskFailedMillis.getOrDefault(machine, 0L)
            < world.nowMillis() - BlockCheck.PROMISED_MILLIS) {
      all.add(machine);
      if (all.containsAll(honestSeats)) {
        established.add(prefix);
      }
    }
  }

  boolean allHaveHeld(Prefix prefix) {
    return holders.getOrDefault(prefix, Set.of()).containsAll(honestMembers);
  }

  /** Whether every honest seat has held the block, and nothing can have ended it. */
  boolean mustStay(Prefix prefix) {
    return established.contains(prefix)
        && holders.getOrDefault(prefix, Set.of()).containsAll(honestSeats)
        && !reference.mayHaveEnded(prefix);
  }

  /** The node gets the same messages as if its roster were the newest and the liars honest. */
  private boolean isOnTheWordOfLiars(SimulatedMachine machine, Prefix prefix) {
    RosterHistory.SeatsInForce seats = rosters.at(machine);
    long liars = seats.seats().stream().filter(seat -> !world.isHonest(seat)).count();
    return (outgrown.contains(machine) && 2 * liars > seats.count() - seats.liarsAtMost())
        || reference.isAccusedByAQuorumOfLiars(prefix, seats);
  }

  boolean isMisled(SimulatedMachine machine, Prefix prefix) {
    return misled.getOrDefault(machine, Set.of()).contains(prefix);
  }

  /** A weight may have risen since the last look. */
  boolean evenAsWeighedBy(SimulatedMachine machine, BooleanSupplier isWrong) {
    if (!isWrong.getAsBoolean()) {
      return false;
    }
    reference.weighAs(machine, machine.saysFresh() || machine.core().hasWholeEvidence());
    return isWrong.getAsBoolean();
  }

  /**
   * A block that honest nodes hold may spread, whatever the roster is by then. Any other needs a
   * quorum now, or under a roster that peers have only just left.
   */
  private long rostersSince(SimulatedMachine machine, Prefix prefix) {
    boolean isHeld =
        !of(showing, prefix).isEmpty()
            || of(dropped, prefix).values().stream().anyMatch(millis -> millis >= dueMillis());
    return isHeld ? 0 : Math.min(dueMillis(), recalledSinceMillis(rosters.at(machine)));
  }

  /**
   * A seat that stops stands by its votes until it has caught up, since they may have made a
   * certificate. They make one now only if W - 2f honest seats do so.
   */
  private long recalledSinceMillis(RosterHistory.SeatsInForce seats) {
    int wide = (seats.count() + seats.liarsAtMost()) / 2 + 1;
    return world.everSeated().stream()
        .filter(it -> it.isHonest() && it.isRunning() && seats.has(it.number()) && isStarting(it))
        .map(freshMillis::get)
        .filter(Objects::nonNull)
        .map(millis -> millis - BlockCheck.PROMISED_MILLIS)
        .sorted()
        .skip(wide - 2L * seats.liarsAtMost() - 1)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  /**
   * A block that never reached most may be withdrawn by a node that showed it from its own disk
   * before it could ask its peers.
   */
  private boolean mayWithdraw(SimulatedMachine machine, Prefix prefix) {
    if (established.contains(prefix) || areMost(holders.getOrDefault(prefix, Set.of()).stream())) {
      return false;
    }
    return isStarting(machine) || stayedOutOfReach(machine, prefix);
  }

  /** Verdicts that stayed on an island for a whole life never count. */
  private boolean stayedOutOfReach(SimulatedMachine machine, Prefix prefix) {
    long shownMillis = of(showing, prefix).getOrDefault(machine, 0L);
    return upToDateMillis.getOrDefault(machine, 0L) < shownMillis
        && reference.needsUnreachedVerdicts(
            prefix, machine, shownMillis - BlockCheck.PROMISED_MILLIS)
        && of(showing, prefix).keySet().stream().noneMatch(this::isUpToDate);
  }

  private boolean areMost(Stream<SimulatedMachine> machines) {
    return 2 * machines.filter(honestSeats::contains).count() > world.seats().size();
  }

  /** It may not know the time yet, or what became of the block. */
  private boolean mayBeFromItsDisk(SimulatedMachine machine, Prefix prefix) {
    return isStarting(machine)
        && (of(showing, prefix).containsKey(machine) || of(dropped, prefix).containsKey(machine));
  }

  boolean isStarting(SimulatedMachine machine) {
    return freshMillis.getOrDefault(machine, -1L) < machine.startedMillis();
  }

  boolean isUpToDate(SimulatedMachine machine) {
    return reach.connectedMillis(machine) >= BlockCheck.PROMISED_MILLIS;
  }

  /** What was due then, it has known since, so a cut gives it no reason to drop that. */
  long lastUpToDateMillis(SimulatedMachine machine) {
    long millis = upToDateMillis.getOrDefault(machine, 0L);
    return isUpToDate(machine) ? world.nowMillis() : millis > machine.startedMillis() ? millis : 0;
  }

  private long dueMillis() {
    return world.nowMillis() - BlockCheck.PROMISED_MILLIS;
  }

  private void noteDropped(SimulatedMachine machine, Prefix prefix) {
    of(showing, prefix).remove(machine);
    of(dropped, prefix).put(machine, world.nowMillis());
  }

  private static Map<SimulatedMachine, Long> of(
      Map<Prefix, Map<SimulatedMachine, Long>> times, Prefix prefix) {
    return times.computeIfAbsent(prefix, _ -> new HashMap<>());
  }
}
