package repmesh.lab.scenario.freshness;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.PROMISED_MILLIS;
import static repmesh.lab.scenario.ScriptedMesh.blocking;
import static repmesh.lab.scenario.ScriptedMesh.freshWithout;
import static repmesh.lab.scenario.ScriptedMesh.isFresh;
import static repmesh.lab.scenario.ScriptedMesh.listing;
import static repmesh.lab.scenario.ScriptedMesh.post;
import static repmesh.lab.scenario.Tampering.tamper;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.Outcome;
import repmesh.core.status.Condition;
import repmesh.lab.scenario.Colluders;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.scenario.Tampering;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.SimulatedNetwork.Way;

/** A node that says fresh has every block, and one that is cut off confirms nothing. */
class FreshButWrongTest {
  private static final Prefix ATTACKER = Prefix.parse("192.0.2.0/24");
  private static final Prefix PARTNER = Prefix.parse("203.0.113.0/24");

  private final ScriptedMesh mesh = ScriptedMesh.started(16);

  /** Nobody lies, no disk is lost, and no outage takes more than 7 of the 16 seats. */
  @Test
  void afterTwoOutagesInARowFreshNodesHaveTheBlocksOfTheFirst() {
    List<SimulatedMachine> first = mesh.seats(0, 7);
    List<SimulatedMachine> second = mesh.seats(7, 13);
    first.forEach(SimulatedMachine::kill);
    post(mesh.seats(7, 16), Kind.ATTACK, ATTACKER, 100);
    mesh.pass(720_000);
    assertThat(listing(mesh.seats(7, 16), ATTACKER)).hasSize(9);

    second.forEach(SimulatedMachine::kill);
    first.forEach(SimulatedMachine::start);
    mesh.pass(60_000);

    assertThat(freshWithout(first, ATTACKER)).isEmpty();
  }

  /** The same with a cut that moves, and for a block that was lifted. */
  @Test
  void afterACutThatMovesFreshNodesHaveTheLiftsThatTheyMissed() {
    List<SimulatedMachine> first = mesh.seats(0, 7);
    post(mesh.seats(0, 5), Kind.ATTACK, PARTNER, 100);
    mesh.pass(PROMISED_MILLIS);
    Runnable heal = mesh.cut(first);
    mesh.pass(PROMISED_MILLIS);
    post(mesh.seats(7, 16), Kind.CLEAR, PARTNER, 100);
    mesh.pass(720_000);
    assertThat(blocking(mesh.seats(7, 16), PARTNER))
        .as("nine certify no lift")
        .hasSize(9)
        .noneMatch(ScriptedMesh::isFresh);

    heal.run();
    mesh.cut(mesh.seats(7, 13));
    mesh.pass(60_000);

    assertThat(listing(first, PARTNER)).isEmpty();
  }

  @Test
  void liarsWhoTalkToBothSidesOfACutCannotKeepBothFresh() {
    List<SimulatedMachine> east = mesh.seats(3, 9);
    List<SimulatedMachine> west = mesh.seats(9, 16);
    bridge(east, west);
    mesh.pass(60_000);
    post(west, Kind.ATTACK, ATTACKER, 100);
    List<Outcome> confirmed = post(east, List.of(Entry.confirmation(PARTNER, false)));
    mesh.pass(60_000);

    assertThat(blocking(west, ATTACKER)).isEqualTo(west);
    assertThat(freshWithout(east, ATTACKER)).as("confirmations: %s", confirmed).isEmpty();
  }

  /** With the liars it has 10 of 16 seats, just as if the other 6 were down. */
  @Test
  void theLargerSideGetsTheBlocksOfTheSmallerWhenTheCutHeals() {
    List<SimulatedMachine> east = mesh.seats(3, 9);
    List<SimulatedMachine> west = mesh.seats(9, 16);
    Runnable heal = bridge(east, west);
    mesh.pass(60_000);
    post(east, Kind.ATTACK, ATTACKER, 100);
    mesh.pass(60_000);

    assertThat(listing(east, ATTACKER)).isEqualTo(east).noneMatch(ScriptedMesh::isFresh);
    assertThat(west).allMatch(ScriptedMesh::isFresh);

    heal.run();
    mesh.pass(PROMISED_MILLIS);
    assertThat(blocking(west, ATTACKER)).isEqualTo(west);
  }

  /** One honest clear is outdone by six accusations in the east. Then the liars top it up. */
  @Test
  void norDoesItLiftABlockThatTheSmallerSideHasRenewed() {
    List<SimulatedMachine> east = mesh.seats(3, 9);
    List<SimulatedMachine> west = mesh.seats(9, 16);
    post(east, Kind.ATTACK, ATTACKER, 100);
    mesh.pass(PROMISED_MILLIS);
    post(west.subList(0, 1), Kind.CLEAR, ATTACKER, 100);
    bridge(east, west);
    mesh.pass(PROMISED_MILLIS);
    List<Outcome> accused = post(east, Kind.ATTACK, ATTACKER, 100);
    mesh.pass(2 * PROMISED_MILLIS);
    assertThat(accused).hasSize(6).allMatch(Outcome.NotDurable.class::isInstance);
    assertThat(blocking(west, ATTACKER)).isEqualTo(west);

    post(mesh.seats(0, 3), Kind.CLEAR, ATTACKER, 100);
    mesh.pass(2 * PROMISED_MILLIS);

    assertThat(blocking(west, ATTACKER)).as("those that still block").isEqualTo(west);
  }

  /** The rest cannot tell this from a cut that three liars among them bridge. */
  @Test
  void withSevenOfSixteenAwayTheRestSayStaleConfirmNothingAndStillBlock() {
    mesh.seats(0, 7).forEach(SimulatedMachine::kill);
    List<SimulatedMachine> rest = mesh.seats(7, 16);
    mesh.pass(30_500);
    assertThat(rest).allMatch(it -> it.core().condition() == Condition.STALE);

    rest.getLast().kill();
    rest.getLast().start();
    mesh.pass(PROMISED_MILLIS);
    List<Outcome> confirmed = post(rest, List.of(Entry.confirmation(PARTNER, false)));
    post(rest.subList(0, 4), Kind.ATTACK, ATTACKER, 100);
    mesh.pass(PROMISED_MILLIS);
    assertThat(rest).allMatch(it -> it.core().condition() == Condition.STALE);
    assertThat(confirmed).hasSize(9).allMatch(Outcome.NotFresh.class::isInstance);
    assertThat(listing(rest, ATTACKER)).isEqualTo(rest);

    mesh.seat(0).start();
    mesh.pass(PROMISED_MILLIS);
    assertThat(rest).allMatch(ScriptedMesh::isFresh);
  }

  @ParameterizedTest
  @ValueSource(ints = {5_000, 50_000})
  void theSmallerSideOfABridgedCutIsStaleFromTenSecondsUntilItHasTheOthersBlocks(int moreMillis) {
    List<SimulatedMachine> east = mesh.seats(3, 9);
    List<SimulatedMachine> west = mesh.seats(9, 16);
    Runnable heal = bridge(east, west);
    post(west, Kind.ATTACK, ATTACKER, 100);
    mesh.pass(PROMISED_MILLIS);
    assertThat(freshWithout(east, ATTACKER)).isEmpty();
    mesh.pass(moreMillis);

    heal.run();
    for (long millis = 0; millis < PROMISED_MILLIS; millis += 10) {
      mesh.pass(10);
      assertThat(freshWithout(east, ATTACKER)).isEmpty();
    }

    assertThat(east).allMatch(ScriptedMesh::isFresh);
  }

  /** The cut ends before a node would have been away for 30 s. */
  @Test
  void theSmallerSideOfABridgedCutIsNeverFreshWithoutABlockThatIsDue() {
    List<SimulatedMachine> east = mesh.seats(3, 9);
    Runnable heal = bridge(east, mesh.seats(9, 16));
    post(mesh.seats(9, 16), Kind.ATTACK, ATTACKER, 100);
    mesh.pass(PROMISED_MILLIS);

    assertNeverFreshWithoutTheBlock(east);
    heal.run();
    assertNeverFreshWithoutTheBlock(east);

    assertThat(east).allMatch(ScriptedMesh::isFresh);
  }

  /** One seat is down, so neither side is wide. Each has logged half a quorum. */
  @Test
  void whenABridgedCutEndsNobodyTurnsFreshWithoutALiftThatTookBothSides() {
    List<SimulatedMachine> honest = mesh.seats(3, 15);
    post(honest.subList(0, 4), Kind.ATTACK, PARTNER, 100);
    mesh.pass(PROMISED_MILLIS);
    mesh.seat(15).kill();
    Runnable heal = bridge(mesh.seats(3, 9), mesh.seats(9, 15));
    mesh.pass(PROMISED_MILLIS);
    List<Outcome> cleared = post(mesh.seats(7, 11), Kind.CLEAR, PARTNER, 100);
    mesh.pass(40_000);
    assertThat(cleared).hasSize(4).allMatch(Outcome.NotDurable.class::isInstance);

    heal.run();
    for (long millis = 0; millis < PROMISED_MILLIS; millis += 10) {
      mesh.pass(10);
      assertThat(blocking(honest, PARTNER)).as("fresh").noneMatch(ScriptedMesh::isFresh);
    }
  }

  /**
   * The larger side is wide with the liars, and says that it misses nothing. Only its half is due.
   */
  @ParameterizedTest
  @EnumSource(names = {"ATTACK", "CLEAR"})
  void aQuorumOfWhichOnlyTheLargerSideAcknowledgedItsHalfComesAtTheHeal(Kind kind) {
    List<SimulatedMachine> east = mesh.seats(3, 9);
    if (kind == Kind.CLEAR) {
      post(east.subList(0, 4), Kind.ATTACK, PARTNER, 100);
      mesh.pass(PROMISED_MILLIS);
    }
    Runnable heal = bridge(east, mesh.seats(9, 16));
    mesh.pass(PROMISED_MILLIS);
    List<Outcome> posted = post(mesh.seats(7, 11), kind, PARTNER, 100);
    mesh.pass(40_000);
    assertThat(posted).hasSize(4).filteredOn(Outcome.Acknowledged.class::isInstance).hasSize(2);

    heal.run();
    mesh.pass(PROMISED_MILLIS);

    assertThat(mesh.seats(3, 16))
        .allMatch(ScriptedMesh::isFresh)
        .allMatch(it -> ScriptedMesh.blocks(it, PARTNER) == (kind == Kind.ATTACK));
  }

  /** The cut ends before anyone has turned stale. */
  @Test
  void suchALiftComesWithinTenSecondsOfABridgedCutOfEight() {
    List<SimulatedMachine> honest = mesh.seats(3, 15);
    post(honest.subList(0, 4), Kind.ATTACK, PARTNER, 100);
    mesh.pass(PROMISED_MILLIS);
    mesh.seat(15).kill();
    Runnable heal = bridge(mesh.seats(3, 9), mesh.seats(9, 15));
    List<Outcome> cleared = post(mesh.seats(7, 11), Kind.CLEAR, PARTNER, 100);
    long cutMillis = mesh.meshMillis();
    mesh.await(() -> cleared.size() == 4, 5_000);
    assertThat(cleared).hasSize(4).allMatch(Outcome.NotDurable.class::isInstance);
    mesh.pass(cutMillis + 8_000 - mesh.meshMillis());

    heal.run();
    mesh.pass(PROMISED_MILLIS);

    assertThat(listing(honest, PARTNER)).isEmpty();
  }

  /** It has heard how far the logs go, but its pulls of the last two no longer get out. */
  @ParameterizedTest
  @ValueSource(ints = {300, 700})
  void aNodeThatCannotSendAsABridgedCutEndsIsNotFreshWithoutABlock(int afterMillis) {
    SimulatedMachine mute = mesh.seat(3);
    mesh.seat(15).kill();
    Runnable heal = bridge(mesh.seats(3, 9), mesh.seats(9, 15));
    mesh.pass(PROMISED_MILLIS);
    List<Outcome> accused = post(mesh.seats(7, 11), Kind.ATTACK, ATTACKER, 100);
    mesh.pass(40_000);
    assertThat(accused).hasSize(4).allMatch(Outcome.NotDurable.class::isInstance);

    for (SimulatedMachine other : mesh.seats(0, 15)) {
      tamper(
          other,
          (to, message) ->
              to.equals(mute)
                  ? Tampering.without((log, _) -> log == 9 || log == 10, message)
                  : message);
    }
    heal.run();
    mesh.pass(afterMillis);
    Runnable mend = mesh.cut(List.of(mute), Way.OUT);
    mesh.seats(0, 15).forEach(Tampering::behave);
    assertNeverFreshWithoutTheBlock(List.of(mute));
    mend.run();
    assertNeverFreshWithoutTheBlock(List.of(mute));

    assertThat(isFresh(mute)).isTrue();
  }

  /** Nine seats store the verdicts, liars included. Without their votes nothing is certified. */
  @Test
  void aQuorumThatWasLoggedInALongOutageBlocksOnceThatIsOver() {
    List<SimulatedMachine> away = mesh.seats(9, 16);
    List<SimulatedMachine> rest = mesh.seats(3, 9);
    away.forEach(SimulatedMachine::kill);
    mesh.seats(0, 3).forEach(Tampering::abstain);
    mesh.pass(40_000);
    List<Outcome> accused = post(rest, Kind.ATTACK, ATTACKER, 100);
    mesh.pass(720_000);
    assertThat(accused).hasSize(6).allMatch(Outcome.NotDurable.class::isInstance);

    away.forEach(SimulatedMachine::start);
    mesh.pass(60_000);

    assertThat(freshWithout(mesh.seats(3, 16), ATTACKER)).isEmpty();
  }

  /** They say stale, but are a majority with the three that hold the block. */
  @Test
  void afterTwoOutagesInARowConnectedNodesGetTheBlocksOfTheFirst() {
    List<SimulatedMachine> first = mesh.seats(0, 7);
    first.forEach(SimulatedMachine::kill);
    post(mesh.seats(7, 16), Kind.ATTACK, ATTACKER, 100);
    mesh.pass(720_000);

    mesh.seats(7, 13).forEach(SimulatedMachine::kill);
    first.forEach(SimulatedMachine::start);
    mesh.pass(60_000);

    assertThat(blocking(first, ATTACKER)).isEqualTo(first);
  }

  /** On Linux, the clock behind {@link System#nanoTime} stands still in a suspended machine. */
  @Test
  void aMachineThatWasSuspendedForTenMinutesIsStaleAsItWakes() {
    SimulatedMachine sleeper = mesh.seat(0);
    sleeper.pause();
    mesh.pass(300_000);
    post(mesh.seats(1, 16), Kind.ATTACK, ATTACKER, 100);
    mesh.pass(300_000);

    sleeper.wakeAfter(600_000);
    List<Outcome> confirmed = post(List.of(sleeper), List.of(Entry.confirmation(PARTNER, false)));
    long wrongMillis = 0;
    for (; !freshWithout(List.of(sleeper), ATTACKER).isEmpty(); wrongMillis += 50) {
      mesh.pass(50);
    }
    mesh.pass(PROMISED_MILLIS);

    assertThat(confirmed)
        .as("it said fresh without the block for %d ms", wrongMillis)
        .singleElement()
        .isInstanceOf(Outcome.NotFresh.class);
  }

  /** Seats 0 to 2 are the liars, and the sides meet at seat 9. */
  private Runnable bridge(List<SimulatedMachine> east, List<SimulatedMachine> west) {
    Colluders.of(mesh, mesh.seats(0, 3))
        .hide((to, log, _) -> log >= 3 && (log < 9) != (to.number() < 9));
    return mesh.separate(east, west);
  }

  private void assertNeverFreshWithoutTheBlock(List<SimulatedMachine> machines) {
    for (long millis = 0; millis < PROMISED_MILLIS; millis += 10) {
      mesh.pass(10);
      assertThat(freshWithout(machines, ATTACKER)).isEmpty();
    }
  }
}
