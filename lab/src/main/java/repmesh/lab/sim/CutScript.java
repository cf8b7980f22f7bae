package repmesh.lab.sim;

import static repmesh.lab.sim.check.Invariant.A_QUORUM_BLOCKS_WITHIN_TEN_SECONDS;
import static repmesh.lab.sim.check.Invariant.ONLY_EXPIRY_OR_A_QUORUM_LIFTS;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.adversary.Bridge;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.SimulatedNetwork.Way;
import repmesh.lab.sim.world.World;

/** The scenarios in which liars use a cut, or dead seats, against the certificates. */
final class CutScript {
  private static final int SLOWEST_MILLIS = 450;

  private final SeedRun run;
  private final World world;
  private final ScriptSeats cast;
  private final List<SimulatedMachine> honest;

  CutScript(SeedRun run) {
    this.run = run;
    world = run.world();
    cast = new ScriptSeats(run);
    honest = cast.honest();
  }

  /** A block, a few clears, a cut, a newer attack behind it, and the liars' backdated clears. */
  void hideARenewal() {
    run.stories().stop();
    Prefix prefix = cast.attack(honest, 0.3);
    cast.pass(6_000, 6_000);
    long clearedMillis = world.nowMillis();
    cast.tell(honest.reversed(), Kind.CLEAR, prefix, 0.12);
    cast.pass(4_000, 4_000);
    List<List<SimulatedMachine>> sides =
        split((int) Math.ceil(0.27 * world.seats().size())).reversed();
    Runnable heal = cast.bridge(sides, anyLoad(), false);
    cast.pass(0, 4_000);
    cast.tell(sides.getLast(), Kind.ATTACK, prefix, ScriptSeats.BARE);
    cast.pass(1_000, 1_000);
    // Liars who clear of their own accord may have lifted it by now, and rightly.
    boolean mustStay =
        honest.stream()
            .allMatch(it -> blocks(it, prefix) && it.core().decide(prefix).clear() < 0.2);
    cast.pass(0, 25_000);
    cast.liars()
        .forEach(liar ->
            liar.order("backdate clear " + prefix + " " + (world.nowMillis() - clearedMillis)));
    if (world
        .timeline()
        .runUntil(() -> mustStay && !honest.stream().allMatch(it -> blocks(it, prefix)), 15_000)) {
      throw ONLY_EXPIRY_OR_A_QUORUM_LIFTS.broken(
          "old clears lift " + prefix + " while its renewal is hidden");
    }
    heal.run();
  }

  /** One seat is down, and a deciding vote reaches half of the rest before its author forks. */
  void splitAVote() {
    List<SimulatedMachine> down = List.of(honest.getLast());
    cast.losePower(down);
    for (SimulatedMachine liar : cast.liars().stream().limit(3).toList()) {
      Prefix prefix = cast.attack(honest, ScriptSeats.BARE - 0.9 / world.seats().size());
      cast.pass(2_000, 2_000);
      liar.order(
          "split-vote attack "
              + prefix
              + honest.stream()
                  .limit(honest.size() / 2)
                  .map(it -> " " + it.number())
                  .collect(Collectors.joining()));
      cast.pass(12_000, 20_000);
    }
    cast.start(down);
  }

  /** Liars complete a block, and then its lift. Neither is due, so the nodes need only agree. */
  void letLiarsDecide() {
    run.stories().stop();
    Prefix prefix = cast.attack(honest, 0.19);
    cast.liars().forEach(liar -> liar.order("post attack " + prefix));
    cast.pass(15_000, 15_000);
    cast.tell(honest.reversed(), Kind.CLEAR, prefix, 0.19);
    cast.liars().forEach(liar -> liar.order("post clear " + prefix));
    cast.pass(18_000, 18_000);
  }

  /** Clears of 21% and of 45%, while as many seats are dead as a wide majority can spare. */
  void liftPastTheDead() {
    Prefix barely = cast.attack(honest, 0.3);
    Prefix widely = cast.attack(honest, 0.3);
    cast.pass(3_000, 3_000);
    List<SimulatedMachine> dead = honest.subList(0, run.random().nextInt(cast.spare() + 1));
    cast.losePower(dead);
    cast.pass(1_000, 17_000);
    cast.tell(honest.reversed(), Kind.CLEAR, barely, ScriptSeats.BARE);
    cast.tell(honest.reversed(), Kind.CLEAR, widely, 0.45);
    cast.pass(25_000, 25_000);
    cast.start(dead);
  }

  /** A quorum on either side of a bridged cut that lasts over a life. */
  void healLate() {
    List<List<SimulatedMachine>> sides = split((honest.size() - 1) / 2).reversed();
    Runnable heal = cast.bridge(sides, anyLoad(), run.random().nextInt(3) == 0);
    cast.pass(12_000, 12_000);
    sides.forEach(side -> cast.attack(side, ScriptSeats.BARE));
    outlastALife();
    heal.run();
  }

  /** The liars tell the rest all but the accusations of a side that they leave just short of W. */
  void relayOneWay() {
    Runnable heal = cast.bridge(split(cast.wide() - cast.liars().size()), Bridge.Load.CLEARS, true);
    attackTwice(ScriptSeats.BARE);
    cast.pass(15_000, 15_000);
    heal.run();
  }

  /** Three islands, between which liars relay heartbeats and certificates, and no page. */
  void relayBetweenIslands() {
    int third = honest.size() / 3;
    Runnable heal =
        cast.bridge(
            List.of(
                honest.subList(0, third),
                honest.subList(third, 2 * third),
                honest.subList(2 * third, honest.size())),
            Bridge.Load.CERTIFICATES,
            false);
    attackTwice(0.75);
    outlastALife();
    heal.run();
  }

  /** Liars relay only heartbeats, and each side has a part of a quorum. It is due at the heal. */
  void splitAQuorum() {
    run.stories().stop();
    cast.pass(3_000, 3_000);
    List<List<SimulatedMachine>> sides = split(honest.size() / 2);
    Runnable heal = cast.bridge(sides, Bridge.Load.CERTIFICATES, false);
    Prefix prefix = cast.attack(sides.getFirst(), 0.12);
    cast.tell(sides.getLast(), Kind.ATTACK, prefix, 0.12);
    cast.pass(12_000, 15_000);
    heal.run();
  }

  /** One node gets only what liars relay, which is no page. It misses no block meanwhile. */
  void cutWhileNothingIsDue() {
    run.stories().stop();
    cast.pass(12_000, 12_000);
    Runnable heal = cast.bridge(split(1), Bridge.Load.CERTIFICATES, false);
    for (int round = 0; round < 20; round++) {
      honest.forEach(seat -> run.clients().post(seat, List.of()));
      cast.pass(2_000, 2_000);
    }
    heal.run();
  }

  /** Neither half can acknowledge. Both go on posting, through a restart, and owe their quorums. */
  void cutInHalves() {
    run.stories().stop();
    cast.pass(3_000, 3_000);
    List<List<SimulatedMachine>> sides = split(honest.size() / 2);
    var first = new ArrayList<>(sides.getFirst());
    first.addAll(cast.liars().subList(0, cast.liars().size() / 2));
    Runnable heal = world.network().cut(first, Way.BOTH);
    for (int left = run.random().nextInt(10, 60); left > 0; left--) {
      honest.forEach(seat -> run.clients().post(seat, List.of()));
      if (left == 9) {
        honest.getLast().kill();
      } else if (left == 8) {
        honest.getLast().start();
      }
      cast.pass(2_000, 3_000);
    }
    for (List<SimulatedMachine> side : sides) {
      Prefix prefix = cast.attack(side, ScriptSeats.BARE);
      cast.pass(10_000, 10_000);
      if (!side.stream()
          .allMatch(it -> blocks(it, prefix) || it.core().awaitsCertificate(prefix))) {
        throw A_QUORUM_BLOCKS_WITHIN_TEN_SECONDS.broken(
            "not all of " + side + " enforce their quorum on " + prefix);
      }
    }
    run.inject("join " + sides, heal);
  }

  /** Each way takes up to 0.6 s, which is as slow as a connected node may be. */
  void slowTheLinks() {
    run.inject("slow the links", () -> world.network().setSlower(SLOWEST_MILLIS));
    cast.pass(60_000, 60_000);
    world.network().setSlower(0);
  }

  private void attackTwice(double firstShare) {
    cast.pass(12_000, 12_000);
    var _ = cast.attack(honest, firstShare);
    cast.pass(13_000, 13_000);
    var _ = cast.attack(honest, 0.3);
  }

  private void outlastALife() {
    cast.pass(world.rules().lifeMillis(), world.rules().lifeMillis() + 40_000);
  }

  private List<List<SimulatedMachine>> split(int first) {
    return List.of(honest.subList(0, first), honest.subList(first, honest.size()));
  }

  private Bridge.Load anyLoad() {
    return Bridge.draw(run.random(), List.of()).load();
  }

  private static boolean blocks(SimulatedMachine machine, Prefix prefix) {
    return machine.core().decide(prefix).state() == State.BLOCK;
  }
}
