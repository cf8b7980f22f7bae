package repmesh.lab.scenario.rosters;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.PROMISED_MILLIS;
import static repmesh.lab.scenario.ScriptedMesh.blocking;
import static repmesh.lab.scenario.ScriptedMesh.isFresh;
import static repmesh.lab.scenario.ScriptedMesh.listing;
import static repmesh.lab.scenario.ScriptedMesh.post;
import static repmesh.lab.scenario.Tampering.tamper;

import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Rules;
import repmesh.core.wire.MessageType;
import repmesh.lab.scenario.Colluders;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.scenario.StolenLog;
import repmesh.lab.scenario.Tampering;
import repmesh.lab.sim.world.SimulatedMachine;

/**
 * A roster with a seventeenth seat is published 11 minutes after its date. In between, every honest
 * founder has accused a prefix. Three of those are down, and three liars say that they lack the
 * block.
 */
class InheritedBlocksTest {
  private static final Prefix ATTACKER = Prefix.parse("192.0.2.0/24");

  private final ScriptedMesh mesh = ScriptedMesh.started(16);
  private final List<SimulatedMachine> honest = mesh.seats(3, 13);

  /** The new seat is slow to get its evidence. */
  @Test
  void liarsAndANewSeatCannotHaveATrueBlockWithdrawn() {
    publishLate(true);
  }

  @Test
  void norIfNoPeerRefillsItsEvidence() {
    publishLate(false);
  }

  /** Four of 17 in full credit were a quorum too. */
  @Test
  void norIfOneOfItsFourAccusersHasSinceLostItsWeight() {
    SimulatedMachine added = addASeatAndBlockByFour();
    mesh.catchLying(mesh.seats(15, 16), honest);

    publish(added, true);
  }

  /** One more seat takes its place, so there are 17 again. That one has yet to start. */
  @Test
  void norIfOneOfThemHasSinceBeenRetired() {
    mesh.world().addSeat(1, 0);
    SimulatedMachine added = addASeatAndBlockByFour();
    mesh.world().retire(mesh.seat(15));

    publish(added, true);
  }

  @Test
  void norIfTheKeyOfOneHasSinceForked() {
    SimulatedMachine added = addASeatAndBlockByFour();
    StolenLog.fork(mesh, mesh.seat(15), honest.getFirst());
    mesh.pass(5_000);

    publish(added, true);
  }

  @Test
  void norIfTheKeyOfOneHasSinceBeenReplaced() {
    SimulatedMachine added = mesh.world().addSeat(0, 0);
    blockByFour();
    mesh.world().rotateKey(mesh.seat(15));

    publish(added, true);
  }

  @Test
  void norIfAllHaveRestartedSince() {
    SimulatedMachine added = addASeatAndBlockByFour();
    StolenLog.fork(mesh, mesh.seat(15), honest.getFirst());
    mesh.pass(5_000);
    mesh.seats(0, 16).forEach(SimulatedMachine::losePower);
    mesh.start(mesh.seats(0, 16));
    mesh.pass(PROMISED_MILLIS);

    publish(added, true);
  }

  /** Whoever is asked for the log of one accuser says that it has none of it. */
  @Test
  void norIfItsQuorumNeedsAPageThatIsOutOfReach() {
    SimulatedMachine added = addASeatAndBlockByFour();
    for (SimulatedMachine holder : honest) {
      tamper(holder, (_, message) -> Tampering.without((log, _) -> log == 15, message));
    }

    publish(added, true);
  }

  /** The seven have the block on the others' word, and only three in reach saw its quorum. */
  @Test
  void norIfMostFoundersHaveSinceLostTheirDisks() {
    SimulatedMachine added = addASeatAndBlockByFour();
    StolenLog.fork(mesh, mesh.seat(15), honest.getFirst());
    mesh.pass(5_000);
    wipeOneByOne(mesh.seats(6, 13));
    assertThat(blocking(honest, ATTACKER)).as("set-up").isEqualTo(honest);

    publish(added, true);
  }

  /** Neither side is a wide majority, so 16 seats count, of which four are a quorum. */
  @Test
  void aBlockFromACutThatKeptTheRosterWaitingReachesAll() {
    StolenLog.fork(mesh, mesh.seat(15), honest.getFirst());
    mesh.seat(15).kill();
    mesh.pass(5_000);
    List<SimulatedMachine> misled = mesh.seats(4, 9);
    List<SimulatedMachine> added =
        mesh.world().addSeats(List.of(0, 1, 2, 3, 0), mesh.world().nowMillis());
    Runnable heal = mesh.cut(mesh.seats(0, 9));
    mesh.publishRosterAt(mesh.seat(10));
    mesh.start(added);
    mesh.pass(15_000);
    post(mesh.seats(0, 4), Kind.ATTACK, ATTACKER, 100);
    mesh.pass(Rules.DEFAULT.memoryMillis() + PROMISED_MILLIS);
    assertThat(listing(misled, ATTACKER)).as("set-up").isEqualTo(misled);

    heal.run();
    mesh.pass(40_000);

    assertThat(blocking(mesh.seats(4, 15), ATTACKER)).hasSize(11);
    assertThat(blocking(added, ATTACKER)).isEqualTo(added);
  }

  private void wipeOneByOne(List<SimulatedMachine> machines) {
    for (SimulatedMachine next : machines) {
      next.kill();
      next.disk().damage(1);
      mesh.start(List.of(next));
    }
    mesh.pass(PROMISED_MILLIS);
  }

  /** Four accusers are no quorum of 21, but only 16 seats counted. */
  @Test
  void aBlockFromAfterTheDateStaysSinceTheRosterWasNotInForce() {
    List<SimulatedMachine> added =
        mesh.world().addSeats(List.of(0, 1, 2, 3, 0), mesh.world().nowMillis());
    blockByFour();
    assertThat(blocking(honest, ATTACKER)).as("set-up").isEqualTo(honest);
    mesh.seats(10, 16).forEach(SimulatedMachine::kill);
    denyTheBlock();

    mesh.publishRosterAt(honest.getFirst());
    added.forEach(SimulatedMachine::start);
    mesh.pass(40_000);

    assertThat(blocking(mesh.seats(3, 10), ATTACKER)).hasSize(7);
    assertThat(blocking(added, ATTACKER)).isEqualTo(added);
  }

  private SimulatedMachine addASeatAndBlockByFour() {
    SimulatedMachine added = mesh.world().addSeat(0, 0);
    blockByFour();
    mesh.pass(Rules.DEFAULT.memoryMillis());
    return added;
  }

  private void blockByFour() {
    mesh.pass(15_000);
    post(mesh.seats(12, 16), Kind.ATTACK, ATTACKER, 100);
    mesh.pass(PROMISED_MILLIS);
  }

  private void publishLate(boolean arePagesServed) {
    SimulatedMachine added = mesh.world().addSeat(0, 0);
    mesh.pass(15_000);
    post(mesh.seats(3, 16), Kind.ATTACK, ATTACKER, 100);
    mesh.pass(Rules.DEFAULT.memoryMillis() + PROMISED_MILLIS);
    publish(added, arePagesServed);
  }

  private void denyTheBlock() {
    Colluders.of(mesh, mesh.seats(0, 3));
  }

  private void publish(SimulatedMachine added, boolean arePagesServed) {
    mesh.seats(13, 16).forEach(SimulatedMachine::kill);
    denyTheBlock();
    tamper(
        added,
        (to, message) -> {
          if (message.type() != MessageType.ASK_REFILL) {
            return message;
          }
          if (arePagesServed && honest.contains(to)) {
            mesh.after(800, () -> to.inject(added, message.toFrame()));
          }
          return null;
        });

    mesh.publishRosterAt(honest.getFirst());
    added.start();
    for (int step = 0; step < 300; step++) {
      mesh.pass(200);
      assertThat(blocking(honest, ATTACKER)).isEqualTo(honest);
    }

    assertThat(ScriptedMesh.blocks(added, ATTACKER)).isTrue();
    assertThat(isFresh(added)).isTrue();
  }
}
