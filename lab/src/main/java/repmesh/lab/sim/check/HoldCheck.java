package repmesh.lab.sim.check;

import static repmesh.lab.sim.check.Invariant.ONLY_A_QUORUM_BLOCKS;
import static repmesh.lab.sim.check.Invariant.ONLY_EXPIRY_OR_A_QUORUM_LIFTS;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import repmesh.core.log.Prefix;
import repmesh.lab.sim.world.Machine;
import repmesh.lab.sim.world.Watcher;
import repmesh.lab.sim.world.World;

/** Promise 3: a block has a reason to begin and a reason to end, and lasts in between. */
final class HoldCheck implements Watcher {
  private final World world;
  private final Reference reference;
  private final RosterHistory rosters;

  /**
   * Blocks that an honest node has rightly made. They may spread, whatever the roster is by then.
   */
  private final Set<Prefix> made = new HashSet<>();

  /** The nodes that have shown a block for long enough to have it on their disks. */
  private final Map<Prefix, Set<Machine>> holders = new HashMap<>();

  /** Blocks that every honest seat has held. */
  private final Set<Prefix> established = new HashSet<>();

  private final Map<Machine, Long> diskFailedMillis = new HashMap<>();
  private List<Machine> honestSeats = List.of();

  HoldCheck(World world, Reference reference, RosterHistory rosters) {
    this.world = world;
    this.reference = reference;
    this.rosters = rosters;
  }

  /** In the instant of a change, a node may follow peers that still go by the roster before it. */
  @Override
  public void blocked(Machine machine, Prefix prefix) {
    if (machine.isHonest() && made.add(prefix)) {
      rosters.decidesNow(machine);
      if (!reference.mayBlock(prefix, world.nowMillis() - BlockCheck.PROMISED_MILLIS)) {
        throw ONLY_A_QUORUM_BLOCKS.broken(
            "%s blocks %s with %d seats".formatted(machine, prefix, rosters.at(machine).count()));
      }
    }
  }

  /**
   * A block that never reached most may be withdrawn: if the roster changed while it spread, or by
   * a node that showed it from its own disk before it could ask its peers.
   */
  @Override
  public void unblocked(Machine machine, Prefix prefix) {
    if (!machine.isHonest()) {
      return;
    }
    rosters.decidesNow(machine);
    boolean mayWithdraw =
        !established.contains(prefix)
            && 2
                    * holders.getOrDefault(prefix, Set.of()).stream()
                        .filter(honestSeats::contains)
                        .count()
                <= world.seats().size()
            && (!machine.saysFresh() || reference.spansARosterChange(prefix));
    if (!mayWithdraw && !reference.mayHaveEnded(prefix)) {
      throw ONLY_EXPIRY_OR_A_QUORUM_LIFTS.broken(machine + " no longer blocks " + prefix);
    }
  }

  void measure() {
    honestSeats = world.seats().stream().filter(Machine::isHonest).toList();
    for (Machine machine : world.honestMembers()) {
      if (machine.disk().failure() != null) {
        diskFailedMillis.put(machine, world.nowMillis());
      }
    }
  }

  /** The node has shown the block for the last 10 s. */
  void holds(Machine machine, Prefix prefix) {
    Set<Machine> all = holders.computeIfAbsent(prefix, _ -> new HashSet<>());
    if (!all.contains(machine)
        && diskFailedMillis.getOrDefault(machine, 0L)
            < world.nowMillis() - BlockCheck.PROMISED_MILLIS) {
      all.add(machine);
      if (all.containsAll(honestSeats)) {
        established.add(prefix);
      }
    }
  }

  /** Whether every honest seat has held the block, and nothing can have ended it. */
  boolean mustStay(Prefix prefix) {
    return established.contains(prefix)
        && holders.getOrDefault(prefix, Set.of()).containsAll(honestSeats)
        && !reference.mayHaveEnded(prefix);
  }
}
