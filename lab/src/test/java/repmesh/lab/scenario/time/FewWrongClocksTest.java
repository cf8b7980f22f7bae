package repmesh.lab.scenario.time;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.PROMISED_MILLIS;
import static repmesh.lab.scenario.ScriptedMesh.blocking;
import static repmesh.lab.scenario.ScriptedMesh.decide;
import static repmesh.lab.scenario.ScriptedMesh.freshWithout;
import static repmesh.lab.scenario.ScriptedMesh.isFresh;
import static repmesh.lab.scenario.ScriptedMesh.listing;
import static repmesh.lab.scenario.ScriptedMesh.post;
import static repmesh.lab.scenario.Tampering.tamper;

import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.decision.state.Block;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.Outcome;
import repmesh.core.roster.Rules;
import repmesh.core.time.Certainty;
import repmesh.core.time.Echo;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;

/** Most clocks are right, but the nodes that set the time cannot see that. */
class FewWrongClocksTest {
  private static final Prefix ATTACKER = Prefix.parse("192.0.2.0/24");
  private static final long YEAR_MILLIS = 365 * 86_400_000L;
  private static final long OUTAGE_MILLIS = 86_400_000L;

  private final ScriptedMesh mesh = ScriptedMesh.started(16);
  private final List<SimulatedMachine> all = mesh.seats(0, 16);

  @ParameterizedTest
  @CsvSource({"3, 2", "3, 5", "0, 5", "0, 8"})
  void thoseWhoStartFirstDoNotTakeTheMeshAhead(int liars, int wrongClocks) {
    blockAndStopAllFor(120_000);
    mesh.seats(0, liars).forEach(this::claimThatAYearHasPassed);
    mesh.seats(liars, liars + wrongClocks).forEach(it -> it.setClockError(YEAR_MILLIS));

    mesh.start(mesh.seats(0, 9));
    mesh.start(mesh.seats(9, 16));
    mesh.pass(30_000);

    assertThat(blocking(all, ATTACKER)).isEqualTo(all);
    List<Outcome> outcomes = post(all, Kind.ATTACK, ATTACKER, 100);
    mesh.pass(PROMISED_MILLIS);
    assertThat(outcomes).hasSize(16).allMatch(Outcome.Acknowledged.class::isInstance);
  }

  @Test
  void aBareMajorityStartsAlthoughOneClockIsAheadAndTheOthersSecondsApart() {
    blockAndStopAllFor(120_000);
    all.forEach(it -> it.setClockError(it.number() == 0 ? YEAR_MILLIS : it.number() * 3_000L));

    mesh.start(mesh.seats(0, 9));
    mesh.pass(60_000);

    assertThat(blocking(mesh.seats(0, 9), ATTACKER)).hasSize(9);
  }

  @ParameterizedTest
  @ValueSource(longs = {YEAR_MILLIS, -YEAR_MILLIS})
  void aLocalBlockFromBeforeTheTimeIsKnownLastsItsLife(long errorMillis) {
    SimulatedMachine alone = all.getFirst();
    alone.kill();
    alone.setClockError(errorMillis);
    Runnable heal = mesh.separate(List.of(alone), mesh.seats(1, 16));
    alone.start();
    post(List.of(alone), Kind.ATTACK, ATTACKER, 100);
    mesh.pass(20_000);

    heal.run();
    mesh.pass(Rules.DEFAULT.lifeMillis() - 21_000);
    assertThat(decide(alone, ATTACKER).state()).isEqualTo(State.LOCAL);
    mesh.pass(2_000);
    assertThat(decide(alone, ATTACKER).state()).isEqualTo(State.NONE);
  }

  @Test
  void thoseWhoStayedAwakeWhileMostWereFrozenStillWrite() {
    freezeMostFor(120_000);

    assertThat(all).allMatch(it -> it.core().status().writable());
  }

  @Test
  void aBlockThatEndedWhileMostWereFrozenIsHeldByAllOrByNone() {
    blockAndStopAllFor(Rules.DEFAULT.lifeMillis() + Rules.DEFAULT.holdMillis() - 140_000);
    all.forEach(SimulatedMachine::start);
    mesh.pass(30_000);
    freezeMostFor(200_000);

    assertThat(blocking(all, ATTACKER).isEmpty() || freshWithout(all, ATTACKER).isEmpty()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {5_000, 20_000, 200_000, 900_000})
  void afterMostWereFrozenAllAreFreshAndBlockAndLiftAlike(long frozenMillis) {
    post(all, Kind.ATTACK, ATTACKER, 100);
    mesh.pass(PROMISED_MILLIS);
    freezeMostFor(frozenMillis);
    assertThat(all).allMatch(ScriptedMesh::isFresh);

    Prefix later = Prefix.parse("198.51.100.0/24");
    List<Outcome> outcomes = post(mesh.seats(9, 16), Kind.ATTACK, later, 100);
    post(mesh.seats(9, 16), Kind.CLEAR, ATTACKER, 100);
    mesh.pass(PROMISED_MILLIS);

    assertThat(outcomes).hasSize(7).allMatch(Outcome.Acknowledged.class::isInstance);
    assertThat(blocking(all, later)).isEqualTo(all);
    assertThat(listing(all, ATTACKER)).isEmpty();
  }

  @Test
  void norDoLiarsAndWrongClocksThatAreMostOfTheMeshTogether() {
    thoseWhoStartFirstDoNotTakeTheMeshAhead(3, 6);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 9_000})
  void whetherTheRightClocksStartWithThemOrLate(long lateMillis) {
    startTheRightClocksAfter(lateMillis);

    assertThat(blocking(all, ATTACKER)).isEqualTo(all).allMatch(ScriptedMesh::isFresh);
  }

  /** The first nine cannot tell this from a year's outage, so they wait. */
  @Test
  void norIfTheRightClocksStayDownForAMinute() {
    startTheRightClocksAfter(60_000);

    assertThat(blocking(all, ATTACKER)).isEqualTo(all).allMatch(ScriptedMesh::isFresh);
  }

  /** Three of the nine are liars, who act as honest nodes with such clocks. */
  @Test
  void norByAFewMinutesAfterAShortOutage() {
    blockAndStopAllFor(120_000);
    mesh.seats(0, 9).forEach(it -> it.setClockError(300_000));

    mesh.start(mesh.seats(0, 9));
    mesh.start(mesh.seats(9, 16));
    mesh.pass(30_000);

    assertThat(mesh.seats(9, 16))
        .allSatisfy(
            it -> assertThat(it.core().status().clockErrorMillis()).isBetween(-60_000L, 60_000L));
  }

  @ParameterizedTest
  @ValueSource(longs = {3_000, 9_000})
  void aBlockThatHasEndedOnlyByTheirClocksStays(long lateMillis) {
    ScriptedMesh brief = brieflyBlocking(16);
    List<SimulatedMachine> seats = brief.seats(0, 16);
    brief.seats(0, 9).forEach(it -> it.setClockError(300_000));

    brief.seats(0, 9).forEach(SimulatedMachine::start);
    brief.pass(lateMillis);
    brief.start(brief.seats(9, 16));
    brief.pass(14_000);

    assertThat(seats).allMatch(ScriptedMesh::isFresh);
    assertThat(blocking(seats, ATTACKER)).isEqualTo(seats);
  }

  /** One of the four is a liar, so three honest clocks are ahead and three are right. */
  @Test
  void norIfJustHalfOfTheHonestClocksAreRight() {
    ScriptedMesh seven = ScriptedMesh.started(7);
    seven.seats(0, 7).forEach(SimulatedMachine::kill);
    seven.pass(120_000);
    seven.seats(0, 4).forEach(it -> it.setClockError(300_000));

    seven.start(seven.seats(0, 4));
    seven.start(seven.seats(4, 7));
    seven.pass(30_000);

    assertThat(seven.seat(6).core().status().clockErrorMillis()).isBetween(-60_000L, 60_000L);
  }

  /** The first four have shown their blocks by the time that the last three come. */
  @ParameterizedTest
  @ValueSource(longs = {3_000, 6_000, 9_000})
  void andABlockThatHasEndedOnlyByThatHalfStays(long lateMillis) {
    ScriptedMesh brief = brieflyBlocking(7);
    List<SimulatedMachine> seats = brief.seats(0, 7);
    brief.seats(0, 4).forEach(it -> it.setClockError(300_000));

    brief.seats(0, 4).forEach(SimulatedMachine::start);
    brief.pass(lateMillis);
    brief.seats(4, 7).forEach(SimulatedMachine::start);
    for (int millis = 0; millis < 20_000; millis += 50) {
      brief.pass(50);
      assertThat(freshWithout(seats, ATTACKER)).as("after %d ms", millis).isEmpty();
    }

    assertThat(seats).allMatch(it -> isFresh(it) && it.core().status().writable());
  }

  @ParameterizedTest
  @ValueSource(longs = {3_000, 9_000, 15_000})
  void fourRightClocksOfSevenKeepTheirTimeWheneverTheRestCome(long lateMillis) {
    ScriptedMesh brief = brieflyBlocking(7);
    List<SimulatedMachine> seats = brief.seats(0, 7);

    brief.seats(0, 4).forEach(SimulatedMachine::start);
    brief.pass(lateMillis);
    brief.seats(4, 7).forEach(SimulatedMachine::start);
    brief.pass(PROMISED_MILLIS);

    assertThat(seats).allMatch(it -> isFresh(it) && it.core().status().writable());
    assertThat(blocking(seats, ATTACKER)).isEqualTo(seats);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 6_000, 9_000})
  void nodesThatGoBackFromATentativeTimeKeepTheirLocalBlocks(long lateMillis) {
    ScriptedMesh seven = withALifeOfTwoMinutes(7);
    List<SimulatedMachine> seats = seven.seats(0, 7);
    SimulatedMachine own = seats.getFirst();
    Prefix cleared = Prefix.parse("198.51.100.0/24");
    post(List.of(own), Kind.ATTACK, ATTACKER, 100);
    post(seven.seats(0, 2), Kind.ATTACK, cleared, 100);
    seven.pass(3_000);
    post(seven.seats(2, 6), Kind.CLEAR, cleared, 100);
    seven.pass(7_000);
    assertThat(own.core().localBlocks()).as("set-up").hasSize(1);
    seats.forEach(SimulatedMachine::kill);
    seven.pass(5_000);
    seven.seats(0, 4).forEach(it -> it.setClockError(300_000));

    seven.seats(0, 4).forEach(SimulatedMachine::start);
    seven.pass(lateMillis);
    seven.seats(4, 7).forEach(SimulatedMachine::start);
    for (int millis = 0; millis < 20_000; millis += 50) {
      seven.pass(50);
      if (isFresh(own)) {
        assertThat(own.core().localBlocks()).extracting(Block::prefix).containsExactly(ATTACKER);
      }
    }

    assertThat(isFresh(own)).isTrue();
    seven.pass(87_000 - lateMillis);
    assertThat(own.core().localBlocks()).as("after its life").isEmpty();
  }

  private static ScriptedMesh withALifeOfTwoMinutes(int count) {
    ScriptedMesh brief = ScriptedMesh.of(count, new Rules(0.21, 120_000, 180_000));
    brief.start(brief.seats(0, count));
    return brief;
  }

  /** All have been down for two minutes, and the block has three left. */
  private static ScriptedMesh brieflyBlocking(int count) {
    ScriptedMesh brief = withALifeOfTwoMinutes(count);
    List<SimulatedMachine> seats = brief.seats(0, count);
    post(seats, Kind.ATTACK, ATTACKER, 100);
    brief.pass(PROMISED_MILLIS);
    seats.forEach(SimulatedMachine::kill);
    brief.pass(120_000);
    return brief;
  }

  @Test
  void slowClocksThatStartFirstDoNotBringBackABlockThatHasEnded() {
    blockAndStopAllFor(OUTAGE_MILLIS);
    mesh.seats(0, 5).forEach(it -> it.setClockError(-OUTAGE_MILLIS));

    mesh.start(mesh.seats(0, 9));
    mesh.start(mesh.seats(9, 16));
    mesh.pass(30_000);

    assertThat(all).allMatch(ScriptedMesh::isFresh);
    assertThat(listing(all, ATTACKER)).isEmpty();
  }

  @Test
  void norDoSixOfSixteenThatStartWithTheRest() {
    blockAndStopAllFor(OUTAGE_MILLIS);
    mesh.seats(0, 6).forEach(it -> it.setClockError(-OUTAGE_MILLIS));

    mesh.start(all);
    mesh.pass(10_000);

    assertThat(all).allMatch(ScriptedMesh::isFresh);
    assertThat(listing(all, ATTACKER)).isEmpty();
  }

  @Test
  void aBareMajorityWaitsForTheRestOnlySoLongThatItIsBackInTwentySeconds() {
    blockAndStopAllFor(120_000);

    mesh.seats(0, 9).forEach(SimulatedMachine::start);
    mesh.pass(20_000);

    assertThat(mesh.seats(0, 9))
        .allMatch(ScriptedMesh::isStale)
        .allSatisfy(it ->
            assertThat(it.core().writeObstacles())
                .as("all that it may still wait for")
                .allMatch(why -> why.contains("too few seats have stored")));
    assertThat(blocking(mesh.seats(0, 9), ATTACKER)).hasSize(9);
  }

  @Test
  void liarsDoNotKeepAMeshWithFourSlowClocksFromStarting() {
    startAmongWanderingLiars(4);
  }

  /** The median of all the clocks is then a liar's. */
  @Test
  void norOneWithFive() {
    startAmongWanderingLiars(5);
  }

  /** The liars' answers to each node are by turns among the slow clocks and after them. */
  @ParameterizedTest
  @CsvSource({"4, false", "5, false", "5, true"})
  void norOneWhoseSlowClocksDiffer(int slowClocks, boolean claimToKeepTheTime) {
    blockAndStopAllFor(OUTAGE_MILLIS);
    mesh.seats(3, 3 + slowClocks)
        .forEach(it -> it.setClockError(-300_000 + (it.number() - 3) * 7_000L));
    for (SimulatedMachine liar : mesh.seats(0, 3)) {
      int[] answers = new int[16];
      nameOneOfTwoTimes(liar, to -> answers[to.number()]++ % 2 == 0, claimToKeepTheTime);
    }

    mesh.start(all);
    mesh.pass(14_000);

    List<SimulatedMachine> honest = mesh.seats(3, 16);
    assertThat(honest).allMatch(ScriptedMesh::isFresh);
    assertKeepOneTime(honest);
    Prefix later = Prefix.parse("198.51.100.0/24");
    List<Outcome> outcomes = post(honest, Kind.ATTACK, later, 100);
    mesh.pass(PROMISED_MILLIS);
    assertThat(outcomes).hasSize(13).allMatch(Outcome.Acknowledged.class::isInstance);
    assertThat(blocking(honest, later)).isEqualTo(honest);
  }

  @Test
  void liarsDoNotHoldTheHonestNodesToTwoTimes() {
    blockAndStopAllFor(OUTAGE_MILLIS);
    mesh.seats(3, 8).forEach(it -> it.setClockError(-300_000));
    mesh.seats(0, 3).forEach(liar -> nameOneOfTwoTimes(liar, to -> to.number() % 2 == 0, true));

    mesh.start(all);
    mesh.pass(30_000);

    assertKeepOneTime(mesh.seats(3, 16));
  }

  /** The seats from {@code later} on get the later time, and those from {@code up} on stop. */
  @ParameterizedTest
  @CsvSource({"9, 16", "10, 16", "11, 16", "9, 15", "7, 14", "8, 11", "9, 12", "7, 10"})
  void howeverTheyAreDivided(int later, int up) {
    blockAndStopAllFor(OUTAGE_MILLIS);
    mesh.seats(3, 8).forEach(it -> it.setClockError(-300_000));
    mesh.seats(0, 3).forEach(liar -> nameOneOfTwoTimes(liar, to -> to.number() < later, true));
    all.forEach(SimulatedMachine::start);
    mesh.pass(3_000);
    mesh.seats(up, 16).forEach(SimulatedMachine::kill);
    mesh.pass(27_000);

    List<SimulatedMachine> honest = mesh.seats(3, up);
    for (int second = 0; second < 20; second++) {
      mesh.pass(1_000);
      assertKeepOneTime(honest);
    }
  }

  @Test
  void liarsAndNodesThatWereFrozenDoNotTakeTheMeshBack() {
    mesh.seats(3, 7).forEach(SimulatedMachine::pause);
    mesh.pass(298_000);
    mesh.seats(0, 3).forEach(liar -> nameOneOfTwoTimes(liar, _ -> true, true));
    mesh.seats(3, 7).forEach(it -> it.wakeAfter(298_000));
    mesh.pass(30_000);

    assertThat(mesh.seats(3, 16))
        .allMatch(it -> Math.abs(it.core().status().meshMillis() - mesh.meshMillis()) < 1_000);
  }

  private void assertKeepOneTime(List<SimulatedMachine> machines) {
    LongSummaryStatistics times =
        machines.stream().mapToLong(it -> it.core().status().meshMillis()).summaryStatistics();
    assertThat(times.getMax() - times.getMin()).isLessThan(2_000);
    assertThat(times.getMax()).isLessThan(mesh.meshMillis() + 1_000);
  }

  private void nameOneOfTwoTimes(
      SimulatedMachine liar, Predicate<SimulatedMachine> getsTheEarlier, boolean claimsToKeepIt) {
    tamper(
        liar,
        (to, message) -> {
          if (!(message instanceof Echo echo)) {
            return message;
          }
          long clock = mesh.meshMillis() - (getsTheEarlier.test(to) ? 298_000 : 100_000);
          return new Echo(
              echo.askedMillis(),
              clock,
              clock,
              claimsToKeepIt ? Certainty.KEPT : Certainty.GUESSED,
              true,
              Echo.LAST_TERM);
        });
  }

  /** All are up. Each answer of the three liars is other seconds later than the slow clocks. */
  private void startAmongWanderingLiars(int slowClocks) {
    blockAndStopAllFor(OUTAGE_MILLIS);
    mesh.seats(3, 3 + slowClocks).forEach(it -> it.setClockError(-300_000));
    for (SimulatedMachine liar : mesh.seats(0, 3)) {
      tamper(
          liar,
          (_, message) -> {
            long clock = mesh.meshMillis() - 298_000 + mesh.world().nowMillis() * 137 % 50_000;
            return message instanceof Echo echo
                ? new Echo(
                    echo.askedMillis(), clock, clock, Certainty.GUESSED, true, Echo.LAST_TERM)
                : message;
          });
    }

    mesh.start(all);
    mesh.pass(30_000);

    assertThat(mesh.seats(3, 16)).allMatch(ScriptedMesh::isFresh);
  }

  private void startTheRightClocksAfter(long millis) {
    blockAndStopAllFor(120_000);
    mesh.seats(0, 3).forEach(this::claimThatAYearHasPassed);
    mesh.seats(3, 9).forEach(it -> it.setClockError(YEAR_MILLIS));

    mesh.seats(0, 9).forEach(SimulatedMachine::start);
    mesh.pass(millis);
    mesh.start(mesh.seats(9, 16));
    mesh.pass(30_000);
  }

  /** As a hypervisor does. The machines cannot tell for how long. */
  private void freezeMostFor(long millis) {
    mesh.seats(0, 9).forEach(SimulatedMachine::pause);
    mesh.pass(millis);
    mesh.seats(0, 9).forEach(it -> it.wakeAfter(millis));
    mesh.pass(30_000);
  }

  private void blockAndStopAllFor(long millis) {
    post(all, Kind.ATTACK, ATTACKER, 100);
    mesh.pass(PROMISED_MILLIS);
    all.forEach(SimulatedMachine::kill);
    mesh.pass(millis);
  }

  private void claimThatAYearHasPassed(SimulatedMachine liar) {
    tamper(
        liar,
        (_, message) -> {
          long millis = mesh.meshMillis() + YEAR_MILLIS;
          return message instanceof Echo echo
              ? new Echo(echo.askedMillis(), millis, millis, Certainty.KEPT, true, Echo.LAST_TERM)
              : message;
        });
  }
}
