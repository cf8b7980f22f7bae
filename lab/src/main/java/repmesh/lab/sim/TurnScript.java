package repmesh.lab.sim;

import static repmesh.lab.sim.check.Invariant.RECOVERY_IS_IN_TIME;

import java.util.List;
import repmesh.core.bytes.ByteReader;
import repmesh.core.certification.Claim;
import repmesh.core.certification.ClaimMessage;
import repmesh.core.certification.Finding;
import repmesh.core.certification.Turns;
import repmesh.core.evidence.Stance;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.membership.TurnOrder;
import repmesh.core.wire.MessageType;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.World;

/** The scenarios that are aimed at the turns, and at what is certified by whom. */
final class TurnScript {
  private static final int SLOW_CERTIFICATE_MILLIS = 25_000;

  private final SeedRun run;
  private final World world;
  private final ScriptSeats cast;

  TurnScript(SeedRun run) {
    this.run = run;
    world = run.world();
    cast = new ScriptSeats(run);
  }

  void wasteTheFirstSlot() {
    wasteSlots(1);
  }

  void wasteASlotForEachLiar() {
    wasteSlots(cast.liars().size());
  }

  /** Some seats, or all, read everything 1 to 2 s late. Blocks are still certified. */
  void readLate() {
    List<SimulatedMachine> honest = cast.honest();
    List<SimulatedMachine> slow =
        run.random().nextBoolean()
            ? honest
            : honest.subList(0, run.random().nextInt(honest.size()) + 1);
    run.inject(
        "slow down " + slow,
        () -> slow.forEach(seat -> seat.setLateMillis(run.random().nextInt(1_000, 2_000))));
    for (int attacks = 0; attacks < 4; attacks++) {
      cast.pass(5_000, 20_000);
      Prefix prefix = cast.attack(honest, 0.6);
      if (!world
          .timeline()
          .runUntil(
              () -> honest.stream().allMatch(it -> it.meshCore().decisions().isCertified(prefix)),
              SLOW_CERTIFICATE_MILLIS)) {
        throw RECOVERY_IS_IN_TIME.broken("a slow mesh has not certified " + prefix);
      }
    }
    run.inject("speed up " + slow, () -> slow.forEach(seat -> seat.setLateMillis(0)));
  }

  /** A few honest clears are older than an attack. The liars' are newer, and make them a quorum. */
  void topUpOldClears() {
    Prefix prefix = run.stories().newPrefix();
    double ofLiars = (double) cast.liars().size() / world.seats().size();
    cast.tell(cast.honest().reversed(), Kind.CLEAR, prefix, ScriptSeats.BARE - ofLiars);
    cast.pass(5_000, 8_000);
    cast.tell(cast.honest(), Kind.ATTACK, prefix, 0.45);
    cast.pass(3_000, 12_000);
    cast.liars().forEach(liar -> liar.order("post clear " + prefix));
    cast.pass(12_000, 12_000);
  }

  /**
   * A block is renewed long before its end, all may restart, and the first quorum's hold runs out.
   */
  void renewInTheQueue() {
    run.stories().stop();
    Prefix prefix = cast.attack(cast.honest(), 0.45);
    long endMillis = world.nowMillis() + world.rules().lifeMillis() + world.rules().holdMillis();
    cast.pass(30_000, 60_000);
    cast.tell(cast.honest().reversed(), Kind.ATTACK, prefix, 0.45);
    if (run.random().nextBoolean()) {
      cast.pass(200, 2_000);
      cast.losePower(cast.honest());
      cast.start(cast.honest());
    }
    world.timeline().runFor(endMillis - world.nowMillis());
  }

  /** One more seat sinks, and then signs a false certificate with the liars, if there are any. */
  void turnASunkSeat() {
    SimulatedMachine turncoat = cast.honest().getLast();
    cast.sink(turncoat);
    cast.pass(30_000, 30_000);
    turncoat.lendItsKey();
    long turnMillis = world.wallMillis() / Turns.TURN_MILLIS * Turns.TURN_MILLIS;
    Finding lie =
        new Finding.Quorum(
            Stance.ATTACK, run.stories().newPrefix(), turnMillis, world.rules().spanMillis());
    Claim claim = Claim.of(turncoat.number(), turnMillis, Timing.NEVER, List.of(), List.of(lie));
    byte[] frame =
        new ClaimMessage.Certificate(
                claim,
                world.adversary().endorse(claim, turncoat.meshCore(), world.wallMillis(), true))
            .toFrame();
    cast.honest().stream()
        .filter(it -> !it.equals(turncoat))
        .forEach(it -> it.inject(turncoat, frame));
    cast.pass(10_000, 10_000);
    world.adversary().desist();
  }

  /**
   * No liar can bend the shuffle, so this plays its worst case: in every turn the honest claims of
   * the first slots are lost, as if liars held those.
   */
  private void wasteSlots(int slots) {
    for (SimulatedMachine seat : cast.honest()) {
      seat.intercept((_, frame) -> isClaimOfTheFirst(slots, frame) ? null : frame);
    }
    cast.pass(90_000, 90_000);
    cast.honest().forEach(seat -> seat.intercept((_, frame) -> frame));
  }

  private boolean isClaimOfTheFirst(int slots, byte[] frame) {
    if (MessageType.of(frame) != MessageType.CLAIM) {
      return false;
    }
    var in = new ByteReader(frame);
    in.skip(1);
    Claim claim = ClaimMessage.SignedClaim.read(in).claim();
    return world.isHonest(claim.maker())
        && TurnOrder.first(slots, world.roster().roster(), claim.turnMillis())
            .contains(claim.maker());
  }
}
