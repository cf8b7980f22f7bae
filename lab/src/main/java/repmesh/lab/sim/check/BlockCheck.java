package repmesh.lab.sim.check;

import static java.util.function.Predicate.not;
import static repmesh.lab.sim.check.Invariant.A_FRESH_NODE_HOLDS_WHAT_IT_MISSED;
import static repmesh.lab.sim.check.Invariant.A_QUORUM_BLOCKS_WITHIN_TEN_SECONDS;
import static repmesh.lab.sim.check.Invariant.BLOCKS_END;
import static repmesh.lab.sim.check.Invariant.CERTIFIED_IS_NEVER_LOST;
import static repmesh.lab.sim.check.Invariant.CONNECTED_NODES_AGREE;
import static repmesh.lab.sim.check.Invariant.FRESH_MEANS_CURRENT;
import static repmesh.lab.sim.check.Invariant.ONLY_A_QUORUM_BLOCKS;
import static repmesh.lab.sim.check.Invariant.ONLY_EXPIRY_OR_A_QUORUM_LIFTS;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import repmesh.core.decision.state.Block;
import repmesh.core.log.entry.Prefix;
import repmesh.core.status.Condition;
import repmesh.lab.reference.Promises;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.Watcher;
import repmesh.lab.sim.world.World;

/** Promises 2 and 3: each node's blocks, against the reference and against each other's. */
final class BlockCheck implements Watcher {
  static final int PROMISED_MILLIS = Promises.DEADLINE_MILLIS;

  private static final int LISTS_REMEMBERED = 16;

  private final World world;
  private final Reference reference;
  private final Reach reach;
  private final DueLifts lifts;
  private final HoldCheck holds;
  private final ShownCertificates certified;
  private final Map<SimulatedMachine, ShownSince> shown = new HashMap<>();

  /** Most nodes list the same blocks, look after look, and then share one set. */
  private final Map<List<Prefix>, Set<Prefix>> listed = new HashMap<>();

  /** The nodes that kept up at the last look, and when each had started. */
  private final Map<SimulatedMachine, Long> keepingUp = new HashMap<>();

  BlockCheck(World world, Reference reference, DueLifts lifts, Reach reach, HoldCheck holds) {
    this.holds = holds;
    certified = new ShownCertificates(world, reference, holds);
    this.world = world;
    this.reference = reference;
    this.reach = reach;
    this.lifts = lifts;
  }

  @Override
  public void conditionChanged(SimulatedMachine machine, Condition condition) {
    if (machine.isHonest() && condition == Condition.FRESH) {
      world.timeline().after(0, () -> checkCaughtUp(machine, true));
    }
  }

  ShownCertificates certified() {
    return certified;
  }

  void check() {
    var connected = new LinkedHashMap<SimulatedMachine, Set<Prefix>>();
    for (SimulatedMachine machine : world.honestMembers()) {
      if (reach.connectedMillis(machine) > 0 && machine.core().condition() != Condition.SYNCING) {
        connected.put(machine, blocksOf(machine));
      }
    }
    shown.keySet().retainAll(connected.keySet());
    connected.forEach((machine, blocks) -> shownBy(machine).look(blocks, world.nowMillis()));
    checkThoseThatKeepUpAgain();
    holds.measure();
    var fresh = new LinkedHashMap<SimulatedMachine, Set<Prefix>>();
    for (SimulatedMachine machine : world.honestMembers()) {
      if (machine.isRunning() && machine.core().condition() == Condition.FRESH) {
        fresh.put(
            machine, connected.containsKey(machine) ? connected.get(machine) : blocksOf(machine));
      }
    }
    var views = new LinkedHashMap<>(connected);
    views.putAll(fresh);
    List<Prefix> lacking = lackingInAny(shared(views));
    List<Prefix> lifted = lifted();
    Set<Prefix> cleared = lifts.waiting();
    List<Prefix> due = due(lacking.stream().filter(not(Set.copyOf(lifted)::contains)).toList());
    List<Prefix> staying = staying(lacking);
    connected.forEach((machine, blocks) -> {
      holds.lists(machine, blocks);
      if (reach.connectedMillis(machine) >= PROMISED_MILLIS) {
        checkHolds(machine, blocks, due, A_QUORUM_BLOCKS_WITHIN_TEN_SECONDS);
        checkHolds(machine, blocks, staying, ONLY_EXPIRY_OR_A_QUORUM_LIFTS);
        if (lifts.bind(machine)) {
          checkLifted(machine, blocks, lifted, ONLY_A_QUORUM_BLOCKS);
        }
      }
    });
    List<Prefix> shownBlocks = certified.owedBlocks(lacking);
    List<Prefix> shownLifts = certified.owedLifts();
    fresh.forEach((machine, blocks) -> {
      checkHolds(machine, blocks, due, FRESH_MEANS_CURRENT);
      checkHolds(machine, blocks, staying, FRESH_MEANS_CURRENT);
      checkLifted(machine, blocks, lifted, FRESH_MEANS_CURRENT);
      checkMarked(machine, blocks, cleared);
      checkHolds(machine, blocks, shownBlocks, CERTIFIED_IS_NEVER_LOST);
      List<Prefix> unmarked =
          shownLifts.stream()
              .filter(prefix -> blocks.contains(prefix) && !machine.core().isInDoubt(prefix))
              .toList();
      checkLifted(machine, blocks, unmarked, CERTIFIED_IS_NEVER_LOST);
    });
    Set<Set<Prefix>> distinct = shared(connected);
    for (Prefix prefix : reference.prefixes()) {
      if (!isSettled(prefix, distinct)) {
        checkAgreed(prefix, connected);
      }
    }
  }

  /** Whether {@link #checkAgreed} would find nothing, and learn nothing. */
  private boolean isSettled(Prefix prefix, Collection<Set<Prefix>> views) {
    int blocking = 0;
    for (Set<Prefix> blocks : views) {
      blocking += blocks.contains(prefix) ? 1 : 0;
    }
    return blocking == 0
        || (blocking == views.size() && holds.allHaveHeld(prefix) && !reference.hasRunOut(prefix));
  }

  private static Set<Set<Prefix>> shared(Map<SimulatedMachine, Set<Prefix>> views) {
    Set<Set<Prefix>> distinct = Collections.newSetFromMap(new IdentityHashMap<>());
    distinct.addAll(views.values());
    return distinct;
  }

  private ShownSince shownBy(SimulatedMachine machine) {
    return shown.computeIfAbsent(machine, _ -> new ShownSince(world.nowMillis()));
  }

  /** In a bare majority a node says stale where it would turn fresh, and owes as much. */
  private void checkThoseThatKeepUpAgain() {
    for (SimulatedMachine machine : world.honestMembers()) {
      if (!machine.keepsUp()
          && (!holds.isUpToDate(machine) || machine.core().condition() == Condition.SYNCING)) {
        keepingUp.remove(machine);
      } else if (!Objects.equals(
              keepingUp.put(machine, machine.startedMillis()), machine.startedMillis())
          && machine.core().condition() != Condition.FRESH
          && reach.connectedMillis(machine) > 0) {
        checkCaughtUp(machine, lifts.bind(machine));
      }
    }
  }

  private void checkCaughtUp(SimulatedMachine machine, boolean owesLifts) {
    if (!machine.isRunning() || world.isRetired(machine)) {
      return;
    }
    Set<Prefix> blocks = blocksOf(machine);
    List<Prefix> lacking = lackingInAny(List.of(blocks));
    checkHolds(machine, blocks, due(lacking), A_FRESH_NODE_HOLDS_WHAT_IT_MISSED);
    checkHolds(machine, blocks, staying(lacking), ONLY_EXPIRY_OR_A_QUORUM_LIFTS);
    if (owesLifts) {
      checkLifted(machine, blocks, lifted(), A_FRESH_NODE_HOLDS_WHAT_IT_MISSED);
    }
    holds.caughtUp(machine, blocks);
  }

  private void checkLifted(
      SimulatedMachine machine, Set<Prefix> blocks, List<Prefix> due, Invariant name) {
    for (Prefix prefix : due) {
      if (blocks.contains(prefix)) {
        throw name.broken(machine + " has not lifted " + machine.core().decide(prefix));
      }
    }
  }

  /** A lift may wait for silent seats, but the block's answers must then say stale or partial. */
  private void checkMarked(SimulatedMachine machine, Set<Prefix> blocks, Set<Prefix> cleared) {
    for (Prefix prefix : cleared) {
      if (blocks.contains(prefix)
          && !machine.core().isInDoubt(prefix)
          && !machine.core().isPartial()) {
        throw FRESH_MEANS_CURRENT.broken(
            machine + " has neither lifted nor marked " + machine.core().decide(prefix));
      }
    }
  }

  private void checkHolds(
      SimulatedMachine machine, Set<Prefix> blocks, List<Prefix> due, Invariant name) {
    for (Prefix prefix : due) {
      if (!blocks.contains(prefix)) {
        throw name.broken(machine + " shows " + machine.core().decide(prefix));
      }
    }
  }

  private void checkAgreed(Prefix prefix, Map<SimulatedMachine, Set<Prefix>> connected) {
    SimulatedMachine blocker = null;
    SimulatedMachine other = null;
    for (var view : connected.entrySet()) {
      SimulatedMachine machine = view.getKey();
      boolean blocks = view.getValue().contains(prefix);
      if (world.nowMillis() - shownBy(machine).sinceMillis(prefix) >= PROMISED_MILLIS) {
        blocker = blocks ? machine : blocker;
        other = blocks ? other : machine;
        if (blocks && !machine.core().awaitsCertificate(prefix)) {
          holds.holds(machine, prefix);
        }
        if (blocks && reference.hasRunOut(machine, prefix)) {
          throw BLOCKS_END.broken(machine + " still blocks " + prefix);
        }
      }
    }
    if (blocker != null && other != null) {
      throw CONNECTED_NODES_AGREE.broken(
          "for 10 s %s has shown %s, and %s %s"
              .formatted(
                  blocker, blocker.core().decide(prefix), other, other.core().decide(prefix)));
    }
  }

  /** The reference is slow, so it is not asked whether a block is due that all show. */
  private List<Prefix> lackingInAny(Collection<Set<Prefix>> views) {
    var lacking = new ArrayList<Prefix>();
    for (Prefix prefix : reference.prefixes()) {
      for (Set<Prefix> blocks : views) {
        if (!blocks.contains(prefix)) {
          lacking.add(prefix);
          break;
        }
      }
    }
    return lacking;
  }

  private List<Prefix> due(List<Prefix> among) {
    long acknowledgedMillis = world.nowMillis() - PROMISED_MILLIS;
    return among.stream()
        .filter(prefix -> reference.mustBlock(prefix, acknowledgedMillis))
        .toList();
  }

  private List<Prefix> lifted() {
    return reference.prefixes().stream().filter(lifts::has).toList();
  }

  private List<Prefix> staying(List<Prefix> among) {
    return among.stream().filter(holds::mustStay).toList();
  }

  static Stream<Prefix> certifiedAt(SimulatedMachine machine) {
    return machine.core().blocks().stream().map(Block::prefix);
  }

  static Stream<Prefix> uncertifiedAt(SimulatedMachine machine) {
    return machine.core().localBlocks().stream()
        .map(Block::prefix)
        .filter(machine.core()::awaitsCertificate);
  }

  /** A fresh node owes the certificate of each block, and a stale one may have to do without. */
  private Set<Prefix> blocksOf(SimulatedMachine machine) {
    if (listed.size() > LISTS_REMEMBERED) {
      listed.clear();
    }
    Stream<Prefix> quorums =
        machine.core().condition() == Condition.FRESH ? Stream.empty() : uncertifiedAt(machine);
    return listed.computeIfAbsent(
        Stream.concat(certifiedAt(machine), quorums).toList(), all -> new HashSet<>(all));
  }
}
