package repmesh.lab.sim.check;

import static repmesh.lab.sim.check.Invariant.A_FRESH_NODE_HOLDS_WHAT_IT_MISSED;
import static repmesh.lab.sim.check.Invariant.A_QUORUM_BLOCKS_WITHIN_TEN_SECONDS;
import static repmesh.lab.sim.check.Invariant.BLOCKS_END;
import static repmesh.lab.sim.check.Invariant.CONNECTED_NODES_AGREE;
import static repmesh.lab.sim.check.Invariant.ONLY_A_QUORUM_BLOCKS;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import repmesh.core.log.Prefix;
import repmesh.core.pool.Block;
import repmesh.core.sync.Condition;
import repmesh.lab.sim.world.Machine;
import repmesh.lab.sim.world.Watcher;
import repmesh.lab.sim.world.World;

/** Promises 2 and 3: each node's blocks, against the reference and against each other's. */
final class BlockCheck implements Watcher {
  private static final int PROMISED_MILLIS = 10_000;

  /** What a connected node has said of a prefix, without a break. */
  private record Stance(boolean blocks, long sinceMillis) {}

  private final World world;
  private final Reference reference;
  private final Reach reach;
  private final Map<Machine, Map<Prefix, Stance>> stances = new HashMap<>();

  BlockCheck(World world, Reference reference, Reach reach) {
    this.world = world;
    this.reference = reference;
    this.reach = reach;
  }

  @Override
  public void blocked(Machine machine, Prefix prefix) {
    if (machine.isHonest() && !reference.mayBlock(prefix)) {
      throw ONLY_A_QUORUM_BLOCKS.broken(machine + " blocks " + prefix);
    }
  }

  @Override
  public void conditionChanged(Machine machine, Condition condition) {
    if (machine.isHonest() && condition == Condition.FRESH) {
      world.timeline().after(0, () -> checkCaughtUp(machine));
    }
  }

  void check() {
    var connected = new LinkedHashMap<Machine, Set<Prefix>>();
    for (Machine machine : world.honestMembers()) {
      if (reach.connectedMillis(machine) > 0 && machine.node().condition() != Condition.SYNCING) {
        connected.put(machine, blocksOf(machine));
      }
    }
    stances.keySet().retainAll(connected.keySet());
    List<Prefix> due = due();
    connected.forEach((machine, blocks) -> {
      if (reach.connectedMillis(machine) >= PROMISED_MILLIS) {
        checkHolds(machine, blocks, due, A_QUORUM_BLOCKS_WITHIN_TEN_SECONDS);
      }
    });
    reference.prefixes().forEach(prefix -> checkAgreed(prefix, connected));
  }

  private void checkCaughtUp(Machine machine) {
    if (!machine.isRunning()) {
      return;
    }
    Set<Prefix> blocks = blocksOf(machine);
    checkHolds(machine, blocks, due(), A_FRESH_NODE_HOLDS_WHAT_IT_MISSED);
    for (Prefix prefix : reference.prefixes()) {
      if (blocks.contains(prefix)
          && reference.mustLift(prefix, world.nowMillis() - PROMISED_MILLIS)) {
        throw A_FRESH_NODE_HOLDS_WHAT_IT_MISSED.broken(
            machine + " has not lifted " + machine.node().decide(prefix));
      }
    }
  }

  private void checkHolds(Machine machine, Set<Prefix> blocks, List<Prefix> due, Invariant name) {
    for (Prefix prefix : due) {
      if (!blocks.contains(prefix)) {
        throw name.broken(machine + " shows " + machine.node().decide(prefix));
      }
    }
  }

  private void checkAgreed(Prefix prefix, Map<Machine, Set<Prefix>> connected) {
    Machine blocker = null;
    Machine other = null;
    for (var view : connected.entrySet()) {
      Machine machine = view.getKey();
      boolean blocks = view.getValue().contains(prefix);
      Map<Prefix, Stance> own = stances.computeIfAbsent(machine, _ -> new HashMap<>());
      Stance stance = own.get(prefix);
      if (stance == null || stance.blocks != blocks) {
        own.put(prefix, new Stance(blocks, world.nowMillis()));
      } else if (world.nowMillis() - stance.sinceMillis >= PROMISED_MILLIS) {
        blocker = blocks ? machine : blocker;
        other = blocks ? other : machine;
      }
    }
    if (blocker != null && reference.hasRunOut(prefix)) {
      throw BLOCKS_END.broken(blocker + " still blocks " + prefix);
    }
    if (blocker != null && other != null) {
      throw CONNECTED_NODES_AGREE.broken(
          "for 10 s %s has shown %s, and %s %s"
              .formatted(
                  blocker, blocker.node().decide(prefix), other, other.node().decide(prefix)));
    }
  }

  private List<Prefix> due() {
    long acknowledgedMillis = world.nowMillis() - PROMISED_MILLIS;
    return reference.prefixes().stream()
        .filter(prefix -> reference.mustBlock(prefix, acknowledgedMillis))
        .toList();
  }

  private static Set<Prefix> blocksOf(Machine machine) {
    return machine.node().blocks().stream().map(Block::prefix).collect(Collectors.toSet());
  }
}
