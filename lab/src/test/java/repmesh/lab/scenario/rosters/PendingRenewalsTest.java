package repmesh.lab.scenario.rosters;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.NEVER_SAID;
import static repmesh.lab.scenario.ScriptedMesh.PROMISED_MILLIS;
import static repmesh.lab.scenario.ScriptedMesh.blocking;
import static repmesh.lab.scenario.ScriptedMesh.listing;
import static repmesh.lab.scenario.ScriptedMesh.post;
import static repmesh.lab.scenario.StolenLog.show;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Rules;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.scenario.StolenLog;
import repmesh.lab.sim.world.SimulatedMachine;

/**
 * Two of eight seats renew a block after one honest clear, and then cease to be a quorum. Seat 0
 * tops the clear up. No node is asked for the prefix, since that would make it tally.
 */
class PendingRenewalsTest {
  private static final Prefix ATTACKER = Prefix.parse("198.51.100.0/24");
  private static final Rules RULES = Rules.DEFAULT;

  enum Change {
    RETIRES,
    GETS_A_NEW_KEY,
    SINKS,
    FORKS,
    SEATS_JOIN
  }

  private ScriptedMesh mesh = ScriptedMesh.of(8);
  private long renewedMillis;

  @ParameterizedTest
  @EnumSource
  void aRenewalOutlastsAChangeOfTheScale(Change change) {
    blockClearAndRenew();

    make(change);

    assertThatTheRenewalHolds(mesh.seats(1, 7));
  }

  @Test
  void alsoAtANodeThatWasDownMeanwhile() {
    mesh.start(mesh.seats(0, 8));
    blockAndClear();
    mesh.seat(3).kill();
    renew();
    make(Change.RETIRES);
    mesh.start(mesh.seats(3, 4));

    assertThatTheTopUpLiftsNothing(mesh.seats(1, 7));
  }

  @ParameterizedTest
  @EnumSource(names = {"RETIRES", "SINKS"})
  void andThroughACrashOfAllAfterTheChange(Change change) {
    blockClearAndRenew();
    make(change);

    mesh.seats(0, 7).forEach(SimulatedMachine::kill);
    mesh.start(mesh.seats(0, 7));

    assertThatTheRenewalHolds(mesh.seats(1, 7));
  }

  @Test
  void andThroughACrashOfAllBeforeIt() {
    blockClearAndRenew();

    mesh.seats(0, 8).forEach(SimulatedMachine::kill);
    mesh.start(mesh.seats(0, 8));
    make(Change.RETIRES);

    assertThatTheRenewalHolds(mesh.seats(1, 7));
  }

  @Test
  void andThroughOneAfterWhichTheChangeComesFirst() {
    blockClearAndRenew();

    crashAndComeBackTo(Change.RETIRES);

    assertThatTheRenewalHolds(mesh.seats(1, 7));
  }

  @ParameterizedTest
  @EnumSource(names = {"GETS_A_NEW_KEY", "SEATS_JOIN"})
  void whateverTheChange(Change change) {
    blockClearAndRenew();

    crashAndComeBackTo(change);

    assertThatTheRenewalHolds(mesh.seats(1, 7));
  }

  /** Nothing has made the nodes count the renewal sooner. */
  @Test
  void alsoIfNobodyHasCleared() {
    mesh.start(mesh.seats(0, 8));
    post(mesh.seats(6, 8), Kind.ATTACK, ATTACKER, 85);
    mesh.pass(16_000);
    renew();

    crashAndComeBackTo(Change.RETIRES);

    assertThatTheRenewalHolds(mesh.seats(1, 7));
  }

  /** As with a new roster file. */
  @Test
  void alsoIfEachGetsTheRosterAsItStarts() {
    mesh.start(mesh.seats(0, 8));
    post(mesh.seats(6, 8), Kind.ATTACK, ATTACKER, 85);
    mesh.pass(16_000);
    renew();

    mesh.seats(0, 8).forEach(SimulatedMachine::kill);
    mesh.world().retire(mesh.seat(7));
    for (SimulatedMachine machine : mesh.seats(0, 7)) {
      machine.start();
      mesh.publishRosterAt(machine);
    }
    mesh.pass(3 * PROMISED_MILLIS);

    assertThatTheRenewalHolds(mesh.seats(1, 7));
  }

  @Test
  void andSoDoesOneOfWhoseSixAccusersTwoAreRetired() {
    blockClearAndAccuseAgain(24);
    retireTwoAccusers();

    post(mesh.seats(1, 3), Kind.CLEAR, ATTACKER, 100);

    assertThatTheTopUpLiftsNothing(mesh.seats(4, 22));
  }

  @Test
  void alsoIfTheySink() {
    blockClearAndAccuseAgain(24);
    mesh.catchLying(mesh.seats(22, 24), mesh.seats(7, 18));
    mesh.pass(2 * PROMISED_MILLIS);

    post(mesh.seats(1, 3), Kind.CLEAR, ATTACKER, 100);

    assertThatTheTopUpLiftsNothing(mesh.seats(4, 22));
  }

  /** One of the two has accused again. With it the accusers are five of 24, under the threshold. */
  @Test
  void retiredKeysThatMadeNoRenewalHoldUpNoLift() {
    blockClearAndAccuseAgain(23);
    retireTwoAccusers();

    post(mesh.seats(1, 3), Kind.CLEAR, ATTACKER, 100);
    mesh.pass(PROMISED_MILLIS);

    assertThat(listing(mesh.seats(4, 22), ATTACKER)).isEmpty();
    assertThat(mesh.seats(4, 22)).allMatch(ScriptedMesh::isFresh);
  }

  @Test
  void norDoTheyCountWithAccusationsFromAfterTheChange() {
    mesh.start(mesh.seats(0, 8));
    blockAndClear();
    post(mesh.seats(7, 8), Kind.ATTACK, ATTACKER, 85);
    mesh.pass(2_000);
    make(Change.RETIRES);
    post(mesh.seats(6, 7), Kind.ATTACK, ATTACKER, 85);
    mesh.pass(2_000);

    post(mesh.seats(2, 3), Kind.CLEAR, ATTACKER, 100);
    mesh.pass(PROMISED_MILLIS);

    assertThat(listing(mesh.seats(0, 7), ATTACKER)).isEmpty();
    assertThat(mesh.seats(0, 7)).allMatch(ScriptedMesh::isFresh);
  }

  private void crashAndComeBackTo(Change change) {
    mesh.seats(0, 8).forEach(SimulatedMachine::kill);
    mesh.start(mesh.seats(1, 2));
    make(change);
    mesh.start(IntStream.of(0, 2, 3, 4, 5, 6).mapToObj(mesh::seat).toList());
  }

  private void retireTwoAccusers() {
    mesh.seats(22, 24).forEach(mesh.world()::retire);
    publishTheRoster();
    mesh.pass(PROMISED_MILLIS);
  }

  /** Of 24 seats, 18 to 23 block and three clear. */
  private void blockClearAndAccuseAgain(int endOfAccusers) {
    mesh = ScriptedMesh.of(24, RULES);
    mesh.start(mesh.seats(0, 24));
    post(mesh.seats(18, 24), Kind.ATTACK, ATTACKER, 100);
    mesh.pass(8_000);
    post(mesh.seats(4, 7), Kind.CLEAR, ATTACKER, 100);
    mesh.pass(8_000);
    post(mesh.seats(18, endOfAccusers), Kind.ATTACK, ATTACKER, 100);
    mesh.pass(15_000);
  }

  /** One seat is down, so that the others cannot tell that the whole mesh is as late as they. */
  @Test
  void itMakesNoNodeStale() {
    mesh.start(mesh.seats(0, 8));
    blockAndClear();
    mesh.seat(0).kill();
    SimulatedMachine added = mesh.world().addSeat(0, 1_000);
    mesh.pass(4_000);
    post(mesh.seats(6, 8), Kind.ATTACK, ATTACKER, 85);
    mesh.pass(2_000);

    publishTheRoster();
    added.start();

    for (long millis = 0; millis < PROMISED_MILLIS; millis += 10) {
      mesh.pass(10);
      assertThat(mesh.seats(1, 8)).allMatch(ScriptedMesh::isFresh);
    }
  }

  @Test
  void aNewerQuorumOfClearsStillLifts() {
    blockClearAndRenew();
    make(Change.RETIRES);

    post(mesh.seats(1, 3), Kind.CLEAR, ATTACKER, 100);
    mesh.pass(PROMISED_MILLIS);

    assertThat(listing(mesh.seats(1, 7), ATTACKER)).isEmpty();
  }

  private void blockClearAndRenew() {
    mesh.start(mesh.seats(0, 8));
    blockAndClear();
    renew();
  }

  private void blockAndClear() {
    post(mesh.seats(6, 8), Kind.ATTACK, ATTACKER, 85);
    mesh.pass(8_000);
    post(mesh.seats(1, 2), Kind.CLEAR, ATTACKER, 100);
    mesh.pass(8_000);
  }

  private void renew() {
    renewedMillis = mesh.meshMillis();
    post(mesh.seats(6, 8), Kind.ATTACK, ATTACKER, 85);
    mesh.pass(15_000);
  }

  private void make(Change change) {
    SimulatedMachine accuser = mesh.seat(7);
    switch (change) {
      case RETIRES -> {
        mesh.world().retire(accuser);
        publishTheRoster();
      }
      case GETS_A_NEW_KEY -> {
        SimulatedMachine next = mesh.world().rotateKey(accuser);
        publishTheRoster();
        next.start();
      }
      case SINKS -> mesh.catchLying(List.of(accuser), mesh.seats(2, 6));
      case FORKS -> {
        show(accuser, mesh.seats(0, 7), StolenLog.atItsStart(mesh, accuser).sign(NEVER_SAID));
        mesh.pass(PROMISED_MILLIS);
        assertThat(mesh.seat(1).core().status().forked()).contains(accuser.number());
      }
      case SEATS_JOIN -> {
        SimulatedMachine added = mesh.world().addSeat(0, PROMISED_MILLIS);
        publishTheRoster();
        added.start();
      }
    }
    mesh.pass(2 * PROMISED_MILLIS);
  }

  private void publishTheRoster() {
    mesh.publishRosterAt(mesh.seat(1));
  }

  private void assertThatTheRenewalHolds(List<SimulatedMachine> honest) {
    assertThatTheTopUpLiftsNothing(honest);
    for (SimulatedMachine machine : honest) {
      assertThat(machine.core().blocks().stream().filter(it -> it.prefix().equals(ATTACKER)))
          .singleElement()
          .matches(it ->
              it.untilMillis() > renewedMillis + RULES.lifeMillis() + RULES.holdMillis() - 1_000);
    }
  }

  private void assertThatTheTopUpLiftsNothing(List<SimulatedMachine> honest) {
    post(mesh.seats(0, 1), Kind.CLEAR, ATTACKER, 100);
    for (long millis = 0; millis < 3 * PROMISED_MILLIS; millis += 100) {
      mesh.pass(100);
      assertThat(blocking(honest, ATTACKER)).as("after %d ms", millis).isEqualTo(honest);
    }
    assertThat(honest).allMatch(ScriptedMesh::isFresh);
  }
}
