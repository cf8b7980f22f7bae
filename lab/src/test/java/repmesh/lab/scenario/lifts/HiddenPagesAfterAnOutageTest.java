package repmesh.lab.scenario.lifts;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.PROMISED_MILLIS;
import static repmesh.lab.scenario.ScriptedMesh.SAID;
import static repmesh.lab.scenario.ScriptedMesh.blocking;
import static repmesh.lab.scenario.ScriptedMesh.freshWithout;
import static repmesh.lab.scenario.ScriptedMesh.listing;
import static repmesh.lab.scenario.ScriptedMesh.post;
import static repmesh.lab.scenario.StolenLog.show;
import static repmesh.lab.scenario.Tampering.sendOnly;
import static repmesh.lab.scenario.Tampering.tamper;
import static repmesh.lab.scenario.Tampering.withhold;

import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.Page;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.Outcome;
import repmesh.core.wire.MessageType;
import repmesh.lab.scenario.Colluders;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.scenario.StolenLog;
import repmesh.lab.scenario.Tampering;
import repmesh.lab.sim.world.SimulatedMachine;

/**
 * After an outage of all, the pages from before it come late, or not at all. Seats 0 to 2 of 16
 * lie.
 */
class HiddenPagesAfterAnOutageTest {
  private static final Prefix PREFIX = Prefix.parse("192.0.2.0/24");
  private static final long OUTAGE_MILLIS = 720_000;

  private ScriptedMesh mesh = ScriptedMesh.of(16);

  @Test
  void aLiarThatHandsOutItsPagesOneByOneKeepsNobodyStale() {
    startAll();
    killAll();
    SimulatedMachine liar = mesh.seat(0);
    List<SimulatedMachine> honest = mesh.seats(1, 16);
    StolenLog log = StolenLog.atItsEnd(mesh, liar);
    var pages = new ArrayDeque<Page>();
    IntStream.range(0, 1_000)
        .forEach(i -> pages.add(log.sign(List.of(SAID), mesh.meshMillis() + 100L * i)));
    mesh.pass(OUTAGE_MILLIS);
    mesh.world()
        .timeline()
        .every(
            800,
            () -> {
              log.announce(honest);
              show(liar, honest, pages.remove());
            });

    honest.forEach(SimulatedMachine::start);
    mesh.pass(2 * PROMISED_MILLIS);

    assertThat(honest).allMatch(ScriptedMesh::isFresh);
  }

  /** A holder drops the questions of a peer that has used its ration. No seat lies. */
  @Test
  void holdersThatAreBusyHalfTheTimeAreNotTakenToLackThePages() {
    startAll();
    mesh.seats(9, 16).forEach(SimulatedMachine::kill);
    mesh.pass(PROMISED_MILLIS);
    giveToMost(mesh.seats(3, 7), Kind.ATTACK);
    killAll();
    mesh.pass(OUTAGE_MILLIS);
    for (SimulatedMachine holder : mesh.seats(6, 9)) {
      tamper(
          holder,
          (_, message) ->
              message.type() == MessageType.PROOF
                      || (message.type() == MessageType.REFILL && mesh.meshMillis() % 2_500 > 1_200)
                  ? null
                  : message);
    }

    mesh.seats(6, 16).forEach(SimulatedMachine::start);

    assertNobodyIsFreshWithoutTheBlock(mesh.seats(6, 16), 3 * PROMISED_MILLIS);
  }

  @Test
  void pagesThatNobodyHasKeepNobodyStaleOnceAllHaveSaidSo() {
    mesh = ScriptedMesh.started(5);
    List<SimulatedMachine> all = mesh.members();
    for (int page = 0; page < 4; page++) {
      post(all, List.of(SAID));
      mesh.pass(5_000);
    }
    killAll();
    mesh.pass(700_000);
    for (SimulatedMachine node : all) {
      withhold(node, MessageType.REFILL);
      all.forEach(author -> node.disk().lose(author.number(), 3));
    }

    mesh.start(all);
    mesh.pass(PROMISED_MILLIS + 120_000);
    assertThat(all).noneMatch(ScriptedMesh::isFresh);

    all.forEach(Tampering::behave);
    mesh.pass(2 * PROMISED_MILLIS);

    assertThat(all).allMatch(ScriptedMesh::isFresh);
  }

  @Test
  void aBlockWhosePagesTheLiarsHidComesWithTheirHolders() {
    startAll();
    stopCertifying();
    giveToMost(mesh.seats(3, 7), Kind.ATTACK);
    returnToLiarsWhoShow(List.of(), 60_000);
    assertThat(mesh.seats(9, 16)).as("set-up").allMatch(ScriptedMesh::isFresh);

    mesh.start(mesh.seats(3, 9));
    mesh.pass(PROMISED_MILLIS);

    assertThat(blocking(mesh.seats(3, 16), PREFIX)).hasSize(13);
  }

  /** One by one, which leaves no gap, or all at once, which makes another recount. */
  @ParameterizedTest
  @ValueSource(ints = {1, 7})
  void itComesThoughTheNodesThatAwaitedThemHaveRestarted(int atOnce) {
    startAll();
    stopCertifying();
    giveToMost(mesh.seats(3, 7), Kind.ATTACK);
    returnToLiarsWhoShow(List.of(), 60_000);
    mesh.pass(30_000);
    restartThoseWhoReturned(atOnce);
    assertThat(mesh.seats(9, 16)).as("set-up").allMatch(ScriptedMesh::isFresh);

    mesh.start(mesh.seats(3, 9));
    mesh.pass(PROMISED_MILLIS);

    assertThat(blocking(mesh.seats(3, 16), PREFIX)).hasSize(13);
  }

  @Test
  void soDoesOneThatTheyLiftedByHidingItsRenewal() {
    topUpAClearAndHideTheAccusationsAfterIt();

    mesh.start(mesh.seats(3, 9));
    mesh.pass(PROMISED_MILLIS);

    assertThat(blocking(mesh.seats(3, 16), PREFIX)).hasSize(13).allMatch(ScriptedMesh::isFresh);
  }

  @Test
  void liarsLiftNothingWhileAllHonestHoldersOfItsRenewalAreDown() {
    topUpAClearAndHideTheAccusationsAfterIt();

    assertThat(blocking(mesh.seats(9, 16), PREFIX)).hasSize(7);
  }

  /** The seven are connected, so they are promised to be fresh. */
  @Test
  void andTheSevenAreFreshMeanwhile() {
    topUpAClearAndHideTheAccusationsAfterIt();
    assertThat(mesh.seats(9, 16)).allMatch(ScriptedMesh::isFresh);
    assertThat(blocking(mesh.seats(9, 16), PREFIX)).hasSize(7);

    mesh.start(mesh.seats(3, 9));
    mesh.pass(PROMISED_MILLIS);

    assertThat(blocking(mesh.seats(3, 16), PREFIX)).hasSize(13);
  }

  /** The clears are then young enough for the tally. */
  @Test
  void norAfterAnOutageOfAMinute() {
    topUpAClearAfterAccusations();
    killAll();
    mesh.pass(60_000);
    Colluders.of(mesh, mesh.seats(0, 3)).hide((_, log, _) -> log > 3 && log < 9);

    mesh.seats(0, 3).forEach(SimulatedMachine::start);
    mesh.start(mesh.seats(9, 16));
    mesh.pass(2 * PROMISED_MILLIS);
    assertThat(blocking(mesh.seats(9, 16), PREFIX)).hasSize(7);

    mesh.seat(8).start();
    for (long millis = 0; millis < 2 * PROMISED_MILLIS; millis += 50) {
      mesh.pass(50);
      assertThat(blocking(mesh.seats(9, 16), PREFIX)).as("after %d ms", millis).hasSize(7);
    }
    assertThat(mesh.seats(8, 16)).allMatch(ScriptedMesh::isFresh);
  }

  @Test
  void trueClearsFromBeforeAShortOutageLiftOnceThreeHoldersAreBack() {
    startAll();
    giveToMost(mesh.seats(9, 13), Kind.ATTACK);
    stopCertifying();
    giveToMost(mesh.seats(3, 7), Kind.CLEAR);
    killAll();
    mesh.pass(60_000);
    mesh.seats(0, 3).forEach(Tampering::behave);
    mesh.seats(0, 3).forEach(SimulatedMachine::start);
    mesh.start(mesh.seats(9, 16));
    mesh.pass(PROMISED_MILLIS);
    assertThat(blocking(mesh.seats(9, 16), PREFIX)).hasSize(7).allMatch(ScriptedMesh::isFresh);

    mesh.start(mesh.seats(6, 9));
    mesh.pass(PROMISED_MILLIS);

    assertThat(listing(mesh.seats(6, 16), PREFIX)).isEmpty();
    assertThat(mesh.seats(6, 16)).allMatch(ScriptedMesh::isFresh);
  }

  /** The seven see just the same, so they cannot lift. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTrueLiftWaitsAtFreshNodesWhileItsHoldersStayAway(boolean doTheyRestart) {
    startAll();
    giveToMost(mesh.seats(9, 13), Kind.ATTACK);
    stopCertifying();
    giveToMost(mesh.seats(3, 7), Kind.CLEAR);
    returnToLiarsWhoShow(List.of(3, 4, 5, 6), OUTAGE_MILLIS);
    mesh.pass(30_000);
    if (doTheyRestart) {
      restartThoseWhoReturned(1);
    }

    assertTheLiftWaitsAtFreshNodesUntil(7, mesh.seats(9, 16));
  }

  /** Every seat is back. The liars hide a page each, which no honest seat has acknowledged. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pagesThatOnlyLiarsHoldKeepNobodyStale(boolean doTheyAnswer) {
    startAll();
    giveToMost(mesh.seats(9, 13), Kind.ATTACK);
    stopCertifying();
    giveToMost(mesh.seats(3, 7), Kind.CLEAR);
    giveToMost(mesh.seats(7, 8), Kind.ATTACK);
    killAll();
    for (SimulatedMachine liar : mesh.seats(0, 3)) {
      StolenLog log = StolenLog.atItsEnd(mesh, liar);
      log.sign(SAID);
      mesh.world().timeline().every(700, () -> log.announce(mesh.seats(3, 16)));
      if (!doTheyAnswer) {
        sendOnly(liar, MessageType.ECHO);
      }
    }
    mesh.pass(OUTAGE_MILLIS);

    mesh.start(mesh.seats(0, 16));
    mesh.pass(2 * PROMISED_MILLIS);

    assertTheLiftWaitsAtFreshNodesUntil(7, mesh.seats(3, 16));
  }

  /** Of 33 seats, six lie and stay away. A page may have as few as two honest holders. */
  @Test
  void norDoLiarsWhoStayAwayFromALargerMesh() {
    mesh = ScriptedMesh.started(33);
    giveToMost(mesh.seats(17, 24), Kind.ATTACK);
    mesh.pass(15_000);
    mesh.seats(17, 33).forEach(SimulatedMachine::kill);
    mesh.seats(0, 6).forEach(Tampering::abstain);
    mesh.pass(40_000);
    giveToMost(mesh.seats(6, 13), Kind.CLEAR);
    giveToMost(mesh.seats(13, 14), Kind.ATTACK);
    assertThat(blocking(mesh.seats(6, 17), PREFIX)).as("set-up").hasSize(11);
    killAll();
    mesh.pass(OUTAGE_MILLIS);

    mesh.start(mesh.seats(6, 33));
    mesh.pass(2 * PROMISED_MILLIS);

    assertTheLiftWaitsAtFreshNodesUntil(13, mesh.seats(6, 33));
  }

  /** The seven miss four accusations in a cut of 5 s, at whose end the six others die. */
  @Test
  void liarsLiftNothingAtNodesThatWereCutOffOnlyForSeconds() {
    startAll();
    giveToMost(mesh.seats(9, 13), Kind.ATTACK);
    giveToMost(mesh.seats(3, 4), Kind.CLEAR);
    Runnable heal = mesh.cut(mesh.seats(9, 16));
    giveToMost(mesh.seats(4, 8), Kind.ATTACK);
    mesh.seats(3, 9).forEach(SimulatedMachine::kill);
    Colluders.of(mesh, mesh.seats(0, 3)).hide((_, log, _) -> log > 3 && log < 9);
    heal.run();
    mesh.pass(PROMISED_MILLIS);

    giveToMost(mesh.seats(0, 3), Kind.CLEAR);
    mesh.pass(PROMISED_MILLIS);

    assertThat(blocking(mesh.seats(9, 16), PREFIX)).hasSize(7);
  }

  @Test
  void nodesThatStoppedJustAfterTheirFirstStartDoNotTakeTheMeshForNew() {
    mesh.start(mesh.seats(0, 16));
    stopCertifying();
    giveToMost(mesh.seats(3, 7), Kind.ATTACK);
    killAll();
    mesh.pass(OUTAGE_MILLIS);

    mesh.seats(6, 16).forEach(SimulatedMachine::start);

    assertNobodyIsFreshWithoutTheBlock(mesh.seats(6, 16), 2 * PROMISED_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBusyMeshIsFreshSoonAfterAShortStopOfAll(boolean hasABlock) {
    mesh = ScriptedMesh.started(5);
    List<SimulatedMachine> all = mesh.members();
    post(mesh.seats(0, hasABlock ? 3 : 1), Kind.ATTACK, PREFIX, 50);
    for (int second = 0; second < 595; second++) {
      post(all, List.of(SAID));
      mesh.pass(1_000);
    }
    killAll();
    mesh.pass(40_000);

    mesh.start(all);

    assertThat(all).allMatch(ScriptedMesh::isFresh);
    assertThat(blocking(all, PREFIX)).hasSize(hasABlock ? 5 : 0);
    assertThat(mesh.post(all.getFirst(), Entry.confirmation(PREFIX, true), null))
        .isInstanceOf(Outcome.Acknowledged.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHiddenBlockComesThoughItsVerdictsExpiredInTheOutage(boolean othersRestart) {
    startAll();
    stopCertifying();
    giveToMost(mesh.seats(3, 7), Kind.ATTACK);
    returnToLiarsWhoShow(List.of(), OUTAGE_MILLIS);
    if (othersRestart) {
      restartThoseWhoReturned(7);
    }

    mesh.start(mesh.seats(3, 9));
    mesh.pass(PROMISED_MILLIS);

    assertThat(blocking(mesh.seats(3, 16), PREFIX)).hasSize(13);
  }

  private void topUpAClearAndHideTheAccusationsAfterIt() {
    topUpAClearAfterAccusations();
    returnToLiarsWhoShow(List.of(0, 1, 2, 3), OUTAGE_MILLIS);
    assertThat(mesh.seats(9, 16)).as("set-up").allMatch(ScriptedMesh::isFresh);
  }

  private void topUpAClearAfterAccusations() {
    startAll();
    giveToMost(mesh.seats(9, 13), Kind.ATTACK);
    stopCertifying();
    giveToMost(mesh.seats(3, 4), Kind.CLEAR);
    giveToMost(mesh.seats(4, 8), Kind.ATTACK);
    mesh.seats(0, 3).forEach(Tampering::behave);
    giveToMost(mesh.seats(0, 3), Kind.CLEAR);
  }

  private void restartThoseWhoReturned(int atOnce) {
    for (int first = 9; first < 16; first += atOnce) {
      List<SimulatedMachine> nodes = mesh.seats(first, first + atOnce);
      nodes.forEach(SimulatedMachine::kill);
      mesh.pass(atOnce == 1 ? 0 : 40_000);
      mesh.start(nodes);
      mesh.pass(PROMISED_MILLIS);
    }
  }

  /** Those who were away return without the six honest seats that had stayed. */
  private void returnToLiarsWhoShow(List<Integer> shownLogs, long outageMillis) {
    killAll();
    mesh.pass(outageMillis);
    Colluders.of(mesh, mesh.seats(0, 3)).hide((_, log, _) -> log >= 3 && !shownLogs.contains(log));
    mesh.seats(0, 3).forEach(SimulatedMachine::start);
    mesh.start(mesh.seats(9, 16));
    mesh.pass(PROMISED_MILLIS);
  }

  private void assertNobodyIsFreshWithoutTheBlock(List<SimulatedMachine> nodes, long forMillis) {
    for (long millis = 0; millis < forMillis; millis += 50) {
      mesh.pass(50);
      assertThat(freshWithout(nodes, PREFIX)).as("after %d ms", millis).isEmpty();
    }
    assertThat(nodes).allMatch(ScriptedMesh::isFresh);
  }

  private void startAll() {
    mesh.start(mesh.seats(0, 16));
    mesh.pass(20_000);
  }

  /** Nine seats store the verdicts, liars included. Without their votes nothing is certified. */
  private void stopCertifying() {
    mesh.seats(9, 16).forEach(SimulatedMachine::kill);
    mesh.seats(0, 3).forEach(Tampering::abstain);
    mesh.pass(40_000);
  }

  private void giveToMost(List<SimulatedMachine> reporters, Kind kind) {
    mesh.giveToMost(reporters, kind, PREFIX, 5_000);
  }

  private void killAll() {
    mesh.members().stream().filter(SimulatedMachine::isUp).forEach(SimulatedMachine::kill);
  }

  /** So many clears need no liar. */
  private void assertTheLiftWaitsAtFreshNodesUntil(int clears, List<SimulatedMachine> nodes) {
    assertThat(blocking(nodes, PREFIX)).isEqualTo(nodes).allMatch(ScriptedMesh::isFresh);

    post(nodes.subList(0, clears), Kind.CLEAR, PREFIX, 100);
    mesh.pass(PROMISED_MILLIS);

    assertThat(freshWithout(nodes, PREFIX)).isEqualTo(nodes);
  }
}
