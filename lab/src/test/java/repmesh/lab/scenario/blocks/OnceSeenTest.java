package repmesh.lab.scenario.blocks;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.PROMISED_MILLIS;
import static repmesh.lab.scenario.ScriptedMesh.accuse;
import static repmesh.lab.scenario.ScriptedMesh.blocking;
import static repmesh.lab.scenario.ScriptedMesh.decide;
import static repmesh.lab.scenario.ScriptedMesh.freshWithout;
import static repmesh.lab.scenario.ScriptedMesh.post;
import static repmesh.lab.scenario.ScriptedMesh.wipe;
import static repmesh.lab.scenario.StolenLog.show;
import static repmesh.lab.scenario.Tampering.abstain;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Rules;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.scenario.StolenLog;
import repmesh.lab.sim.world.SimulatedMachine;

/** Faults that were once seen in a long run, or were played on one part of a node alone. */
class OnceSeenTest {
  private static final Prefix PREFIX = Prefix.parse("192.0.2.0/24");
  private static final Entry ACCUSATION = new Entry(Kind.ATTACK, PREFIX, Category.SCAN, 100);

  @Test
  void aPauseSoonAfterAnothersDiskWasFullMakesNobodyElseStale() {
    var mesh = ScriptedMesh.started(7);
    List<SimulatedMachine> others = mesh.seats(2, 7);
    abstain(mesh.seat(0));
    mesh.world()
        .timeline()
        .every(200, () -> accuse(others, Prefix.v4(10 << 24 | (int) mesh.world().nowMillis(), 32)));
    mesh.seat(2).disk().setFull(true);
    mesh.pass(20_000);
    mesh.seat(2).disk().setFull(false);
    mesh.pass(6_000);

    mesh.seat(1).pause();

    assertThat(mesh.await(() -> !others.stream().allMatch(ScriptedMesh::isFresh), 30_000))
        .isFalse();
  }

  /** By the smaller roster the last accusation alone is a quorum, but it has expired by then. */
  @Test
  void aBareMajorityTurnsFreshWithItsExpiredQuorumsOnceTheDeadAreRetired() {
    var mesh = ScriptedMesh.started(7, new Rules(0.21, 40_000, 3_600_000));
    List<SimulatedMachine> left = mesh.seats(3, 7);
    mesh.seats(0, 3).forEach(SimulatedMachine::kill);
    post(mesh.seats(6, 7), Kind.CLEAR, PREFIX, 100);
    for (SimulatedMachine accuser : mesh.seats(3, 5)) {
      mesh.pass(1_000);
      accuse(List.of(accuser), PREFIX);
    }
    mesh.pass(70_000);

    mesh.seats(0, 3).forEach(mesh.world()::retire);
    mesh.world().force();
    mesh.publishRosterAt(mesh.seat(3));
    mesh.pass(2 * PROMISED_MILLIS);

    assertThat(blocking(left, PREFIX)).isEqualTo(left).allMatch(ScriptedMesh::isFresh);
  }

  @Test
  void newSeatsTakeVerdictsWhileOneNodeIsCutOff() {
    var mesh = ScriptedMesh.started(18);
    mesh.cut(mesh.seats(17, 18));
    List<SimulatedMachine> added =
        IntStream.range(0, 9).mapToObj(i -> mesh.world().addSeat(i % 4)).toList();
    mesh.publishRosterAt(mesh.seat(0));
    mesh.start(added);
    mesh.pass(4_000);

    for (int seq = 1; seq <= 3; seq++) {
      for (SimulatedMachine seat : added) {
        mesh.acknowledges(seat, seq);
      }
    }
  }

  @Test
  void nodesThatReturnGetABlockThatHadNeededAForkersVoteFromTwoHolders() {
    var mesh = ScriptedMesh.started(11);
    List<SimulatedMachine> away = mesh.seats(7, 11);
    away.forEach(SimulatedMachine::kill);
    accuse(mesh.seats(2, 5), PREFIX);
    mesh.pass(PROMISED_MILLIS);
    StolenLog.fork(mesh, mesh.seat(2), mesh.seat(0));
    mesh.pass(PROMISED_MILLIS);
    mesh.seats(2, 6).forEach(SimulatedMachine::kill);

    wipe(mesh.seat(6));
    mesh.start(away);
    mesh.pass(PROMISED_MILLIS);

    assertThat(blocking(mesh.seats(6, 11), PREFIX)).hasSize(5).allMatch(ScriptedMesh::isFresh);
  }

  /** The clears are between the block and that renewal, whose deciding vote is then lost. */
  @Test
  void aRenewalThatOneNodeAloneHadFoundDoesNotKeepItFromLifting() {
    var mesh = ScriptedMesh.started(12);
    SimulatedMachine liar = mesh.seat(11);
    SimulatedMachine lone = mesh.seat(0);
    liar.kill();
    accuse(mesh.seats(1, 4), PREFIX);
    mesh.pass(5_000);
    post(mesh.seats(5, 7), Kind.CLEAR, PREFIX, 100);
    mesh.pass(2_000);
    accuse(mesh.seats(1, 3), PREFIX);
    mesh.pass(2_000);
    Runnable heal = mesh.cut(List.of(lone));
    show(liar, List.of(lone), StolenLog.atItsEnd(mesh, liar).sign(ACCUSATION));
    mesh.pass(2_000);
    lone.losePower();
    lone.disk().lose(liar.number(), 1);
    mesh.pass(5_000);
    heal.run();
    mesh.start(List.of(lone, liar));

    post(mesh.seats(7, 8), Kind.CLEAR, PREFIX, 100);
    mesh.pass(PROMISED_MILLIS);

    assertThat(freshWithout(mesh.seats(0, 11), PREFIX)).hasSize(11);
  }

  @Test
  void aGuestThatHearsOfAFallLateDoesNotBlockAlone() {
    var mesh = ScriptedMesh.started(12);
    SimulatedMachine guest = mesh.world().addGuest(mesh.seat(5));
    mesh.start(List.of(guest));
    Runnable heal = mesh.cut(List.of(guest));
    mesh.catchLying(mesh.seats(0, 1), mesh.seats(3, 12));
    for (SimulatedMachine accuser : mesh.seats(0, 3)) {
      mesh.post(accuser, ACCUSATION, null);
      show(mesh.seat(0), List.of(guest), ScriptedMesh.pagesAt(accuser, accuser).getLast());
    }
    mesh.pass(500);
    assertThat(decide(guest, PREFIX).state()).as("set-up").isEqualTo(State.LOCAL);

    heal.run();
    mesh.pass(PROMISED_MILLIS);

    assertThat(freshWithout(mesh.members(), PREFIX)).hasSize(13);
    assertThat(decide(guest, PREFIX).state()).isNotEqualTo(State.LOCAL);
  }

  /** Two of ten seats are no quorum, and two of nine are. */
  @Test
  void aQuorumThatAChangeOfWeightsMakesRenewsTheHold() {
    var mesh = ScriptedMesh.started(10);
    accuse(mesh.seats(0, 3), PREFIX);
    mesh.pass(60_000);
    long untilMillis = mesh.seat(0).core().blocks().getFirst().untilMillis();
    accuse(mesh.seats(3, 5), PREFIX);
    mesh.pass(PROMISED_MILLIS);

    mesh.world().retire(mesh.seat(9));
    mesh.publishRosterAt(mesh.seat(0));
    mesh.pass(PROMISED_MILLIS);

    assertThat(mesh.seats(0, 9))
        .allMatch(it -> it.core().blocks().getFirst().untilMillis() > untilMillis + 59_000);
  }

  @Test
  void aNodeThatIsPutBackToBeforeAGuestJoinedIsNotRepairedWithoutItsLog() {
    var mesh = ScriptedMesh.started(6);
    SimulatedMachine node = mesh.seat(1);
    Runnable putBack = node.disk().backUp();
    SimulatedMachine guest = mesh.world().addGuest(mesh.seat(0));
    mesh.start(List.of(guest));
    mesh.acknowledges(guest, 1);
    guest.kill();
    node.losePower();

    putBack.run();
    node.start();

    assertThat(mesh.await(() -> node.core().status().repair().repaired(), 30_000)).isTrue();
    assertThat(node.disk().keeps(guest.number(), 1)).isTrue();
  }
}
