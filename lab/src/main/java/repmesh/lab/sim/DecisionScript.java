package repmesh.lab.sim;

import static repmesh.lab.sim.check.Invariant.A_FRESH_NODE_HOLDS_WHAT_IT_MISSED;
import static repmesh.lab.sim.check.Invariant.ONLY_A_QUORUM_BLOCKS;
import static repmesh.lab.sim.check.Invariant.ONLY_EXPIRY_OR_A_QUORUM_LIFTS;
import static repmesh.lab.sim.check.Invariant.RECOVERY_IS_IN_TIME;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.status.Condition;
import repmesh.lab.adversary.Pact;
import repmesh.lab.adversary.Trick;
import repmesh.lab.reference.Promises;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.SimulatedNetwork.Way;
import repmesh.lab.sim.world.World;

/**
 * The steps of each {@link Scenario} that is aimed at one rule of deciding. Each knows the right
 * answer, so it can demand more than the referee, which must allow for any weights and cuts.
 */
final class DecisionScript {
  private static final int PROMISED_MILLIS = Promises.DEADLINE_MILLIS;

  // Quorums, in points of support.
  private static final double BARE = 21.5;
  private static final double WIDE = 50;

  private final SeedRun run;
  private final World world;
  private final int founders;
  private final SimulatedMachine victim;

  /** All seats but the victim and the liars. */
  private final List<SimulatedMachine> rest;

  private final List<SimulatedMachine> liars = new ArrayList<>();
  private int prefixes;

  DecisionScript(SeedRun run) {
    this.run = run;
    world = run.world();
    founders = world.seats().size();
    rest = new ArrayList<>(world.seats());
    Collections.shuffle(rest, run.random());
    victim = rest.removeLast();
  }

  /** Makes as many liars as there can be, before the first start. */
  DecisionScript withLiars(Trick trick) {
    while (5 * (liars.size() + 1) < founders) {
      liars.add(rest.removeLast());
    }
    var pact = new Pact(victim.number(), World.EPOCH_MILLIS + PROMISED_MILLIS, 0, 0);
    liars.forEach(liar -> liar.corrupt(List.of(trick), pact));
    return this;
  }

  /** The victim misses a lift and the attack after it. Liars second the lift as it returns. */
  void missALiftAndItsReversal() {
    run.stories().stop();
    Prefix prefix = newPrefix();
    tell(Kind.ATTACK, prefix, WIDE);
    await(victim + " blocks", () -> blocks(victim, prefix));
    for (int round = 0; round < 3; round++) {
      Runnable heal = cut(List.of(victim));
      world.timeline().runFor(PROMISED_MILLIS);
      tell(Kind.CLEAR, prefix, WIDE);
      world.timeline().runFor(PROMISED_MILLIS / 2);
      tell(Kind.ATTACK, prefix, WIDE);
      world.timeline().runFor(PROMISED_MILLIS / 2);
      heal.run();
      run.referee().worldChanged();
      if (everHolds(() -> !blocks(victim, prefix), PROMISED_MILLIS)) {
        throw ONLY_EXPIRY_OR_A_QUORUM_LIFTS.broken(
            victim + " lifts " + prefix + " on clears that had been overtaken");
      }
    }
  }

  /** The victim is cut off with the liars, who tell it that nothing is new. */
  void hearOnlyLiars() {
    run.stories().stop();
    world.timeline().runFor(PROMISED_MILLIS);
    Runnable heal = cut(Stream.concat(liars.stream(), Stream.of(victim)).toList());
    Prefix prefix = run.stories().attack(rest);
    await("the rest block", () -> rest.stream().anyMatch(it -> blocks(it, prefix)));
    world.timeline().runFor(PROMISED_MILLIS);
    if (everHolds(() -> victim.core().condition() == Condition.FRESH, PROMISED_MILLIS)) {
      throw A_FRESH_NODE_HOLDS_WHAT_IT_MISSED.broken(victim + " is fresh without " + prefix);
    }
    heal.run();
  }

  /** The victim misses a seat's fall, and verdicts that only its old weight makes a quorum. */
  void missAFall() {
    run.stories().stop();
    SimulatedMachine blunderer = rest.getFirst();
    Runnable heal = cut(List.of(victim));
    world.timeline().runFor(PROMISED_MILLIS);
    List<Prefix> innocents = Stream.generate(this::newPrefix).limit(100).toList();
    run.clients()
        .post(blunderer, innocents.stream().map(it -> verdict(Kind.ATTACK, it, 50)).toList());
    world.timeline().runFor(3_000);
    List<Entry> corrections = innocents.stream().map(it -> Entry.confirmation(it, false)).toList();
    rest.subList(1, rest.size()).forEach(it -> run.clients().post(it, corrections));
    world.timeline().runFor(run.random().nextInt(6_000, 30_000));
    Prefix prefix = newPrefix();
    tell(Kind.ATTACK, prefix, BARE);
    world.timeline().runFor(2_000);
    heal.run();
    run.referee().worldChanged();
    // In a large mesh one seat is too little to keep the others from a quorum.
    if (everHolds(() -> blocks(victim, prefix), PROMISED_MILLIS)
        && rest.stream().noneMatch(it -> blocks(it, prefix))) {
      throw ONLY_A_QUORUM_BLOCKS.broken(victim + " blocks " + prefix + " on its old weights");
    }
  }

  /** No node has lifted, so the lane cannot help, and the wait is long over when they are back. */
  void losePowerWhileALiftWaits() {
    run.stories().stop();
    Prefix prefix = newPrefix();
    tell(Kind.ATTACK, prefix, WIDE);
    world.timeline().runFor(PROMISED_MILLIS);
    tell(Kind.CLEAR, prefix, WIDE);
    world.timeline().runFor(2_000);
    run.inject("lose all power", () -> world.members().forEach(SimulatedMachine::losePower));
    world.timeline().runFor(PROMISED_MILLIS);
    run.inject("start all", () -> world.members().forEach(SimulatedMachine::start));
  }

  /** Bare quorums keep coming as new seats begin to count, so that a few nodes find one more. */
  void findQuorumsAsSeatsJoin() {
    run.stories().stop();
    long countMillis = world.nowMillis() + 2 * PROMISED_MILLIS;
    List<Integer> sites =
        rest.stream().limit(Math.ceilDiv(founders, 2)).map(SimulatedMachine::site).toList();
    List<SimulatedMachine> added = world.addSeats(sites, countMillis);
    run.inject("add " + added, () -> victim.ask(node -> node.enrol(world.roster(), _ -> {})));
    added.forEach(SimulatedMachine::start);
    world.timeline().runFor(countMillis - world.nowMillis() - 600);
    for (int i = 0; i < 60; i++) {
      tell(Kind.ATTACK, newPrefix(), BARE);
      world.timeline().runFor(10);
    }
    world.timeline().runFor(2 * PROMISED_MILLIS);
  }

  /**
   * Liars just short of a quorum would be one of the smaller roster, if the retired still weighed.
   */
  void retireLiarsInTurn() {
    run.stories().stop();
    world.timeline().runFor(2 * PROMISED_MILLIS);
    for (SimulatedMachine liar : liars) {
      world.retire(liar);
      run.inject("retire " + liar, () -> victim.ask(node -> node.enrol(world.roster(), _ -> {})));
      world.timeline().runFor(PROMISED_MILLIS);
    }
  }

  /** Looks every millisecond, since the next answer may put a wrong state right. */
  private boolean everHolds(BooleanSupplier condition, int millis) {
    for (int left = millis; left > 0 && !condition.getAsBoolean(); left--) {
      world.timeline().runFor(1);
    }
    return condition.getAsBoolean();
  }

  private void await(String what, BooleanSupplier done) {
    if (!world.timeline().runUntil(done, PROMISED_MILLIS)) {
      throw RECOVERY_IS_IN_TIME.broken("it takes over 10 s until " + what);
    }
  }

  /** The first of the rest post until their confidences add up to so many points of support. */
  private void tell(Kind kind, Prefix prefix, double points) {
    run.stories().tellNow(rest, kind, prefix, (int) Math.ceil(points * founders));
  }

  private Runnable cut(List<SimulatedMachine> island) {
    Runnable heal = world.network().cut(island, Way.BOTH);
    run.inject("cut " + island, () -> {});
    return heal;
  }

  private Prefix newPrefix() {
    return Prefix.v4((101 << 24) + (prefixes++ << 8), 24);
  }

  private static Entry verdict(Kind kind, Prefix prefix, int confidence) {
    return new Entry(kind, prefix, Category.SCAN, confidence);
  }

  private static boolean blocks(SimulatedMachine machine, Prefix prefix) {
    return machine.core().blocks().stream().anyMatch(block -> block.prefix().equals(prefix));
  }
}
