package repmesh.lab.scenario.time;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.PROMISED_MILLIS;
import static repmesh.lab.scenario.ScriptedMesh.blocking;
import static repmesh.lab.scenario.ScriptedMesh.decide;
import static repmesh.lab.scenario.ScriptedMesh.freshWithout;
import static repmesh.lab.scenario.ScriptedMesh.isFresh;
import static repmesh.lab.scenario.ScriptedMesh.post;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.Outcome;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;

/** Clocks that are wrong together, while nodes start, stop and sleep. No seat lies. */
class TimeServiceTest {
  private static final Prefix EARLIER = Prefix.parse("192.0.2.0/24");
  private static final Prefix LATER = Prefix.parse("198.51.100.0/24");
  private static final long YEAR_MILLIS = 365 * 86_400_000L;

  private final ScriptedMesh mesh = ScriptedMesh.started(16);
  private final List<SimulatedMachine> all = mesh.seats(0, 16);
  private boolean isSlow;

  @ParameterizedTest
  @ValueSource(longs = {YEAR_MILLIS, 5_000, -5_000, -YEAR_MILLIS})
  void aRollingRestartOnWrongClocksKeepsTheTimeAndTheBlocks(long errorMillis) {
    assertWritesAndBlocks(EARLIER);
    setClocks(errorMillis);
    for (int first = 0; first < 16; first += 4) {
      restart(mesh.seats(first, first + 4));
    }

    assertThat(blocking(all, EARLIER)).isEqualTo(all);
    assertWritesAndBlocks(LATER);
    all.forEach(it ->
        assertThat(it.core().status().meshMillis() - mesh.meshMillis()).isBetween(-600L, 600L));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 700})
  void aMeshThatStartedOnClocksThatWereAheadGoesOnOnceTheyAreRight(int slowerMillis) {
    slowLinksBy(slowerMillis);
    setClocks(YEAR_MILLIS);
    restart(all);
    mesh.pass(40_000);
    setClocks(0);
    assertWritesAndBlocks(EARLIER);
    restart(all);
    mesh.pass(40_000);

    assertThat(blocking(all, EARLIER)).isEqualTo(all);
    assertWritesAndBlocks(LATER);
  }

  @Test
  void aMeshThatStartsOnClocksThatAreBehindGoesOnFromItsStamps() {
    assertWritesAndBlocks(EARLIER);
    setClocks(-YEAR_MILLIS);
    restart(all);

    assertThat(blocking(all, EARLIER)).isEqualTo(all);
    assertWritesAndBlocks(LATER);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 200, 300, 400, 500, 700, 1_000})
  void clocksThatArePutRightWhileAllStartLeaveNoLogAhead(int afterMillis) {
    setClocks(YEAR_MILLIS);
    all.forEach(SimulatedMachine::kill);
    all.forEach(SimulatedMachine::start);
    mesh.pass(afterMillis);
    setClocks(0);
    mesh.pass(20_000);

    assertWritesAndBlocks(LATER);
  }

  @Test
  void blocksAreMadeInTimeWhileAllClocksJump() {
    setClocks(YEAR_MILLIS);

    assertWritesAndBlocks(LATER);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10, 20, 40, 80, 160})
  void aConfirmationThatIsUnderWayAsTheClockJumpsIsNeverRefusedAndIsLoggedOnce(int afterMillis) {
    Entry confirmation = Entry.confirmation(LATER, true);
    mesh.after(afterMillis, () -> setClocks(YEAR_MILLIS));

    assertThat(mesh.post(mesh.seat(0), confirmation, "key"))
        .isInstanceOfAny(Outcome.Acknowledged.class, Outcome.NotDurable.class);
    mesh.pass(5_000);
    assertThat(mesh.seat(1).core().lastSeq(0)).isOne();
    assertThat(mesh.post(mesh.seat(0), confirmation, "key"))
        .isEqualTo(new Outcome.Acknowledged(1, 1));
  }

  @Test
  void aMachineThatWasSuspendedCatchesUpAndStampsNothingInThePast() {
    SimulatedMachine sleeper = all.getFirst();
    sleeper.pause();
    mesh.pass(30_000);
    post(mesh.seats(1, 16), Kind.ATTACK, EARLIER, 100);
    mesh.pass(900_000);

    sleeper.wakeAfter(930_000);
    List<Outcome> onWaking = post(List.of(sleeper), Kind.ATTACK, LATER, 100);
    for (int step = 0; step < 400; step++) {
      assertThat(freshWithout(List.of(sleeper), EARLIER)).isEmpty();
      mesh.pass(50);
    }

    assertThat(isFresh(sleeper)).isTrue();
    assertThat(onWaking).singleElement().isInstanceOf(Outcome.Acknowledged.class);
    assertThat(decide(all.getLast(), LATER).support()).isEqualTo(1.0 / 16);
    assertWritesAndBlocks(LATER);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 600_000})
  void aNodeThatStartsWhileRoundTripsTakeOverASecondComesUp(long errorMillis) {
    assertWritesAndBlocks(EARLIER);
    slowLinksBy(600);
    all.getFirst().setClockError(errorMillis);
    restart(mesh.seats(0, 1));
    mesh.pass(40_000);

    assertThat(isFresh(all.getFirst())).isTrue();
    assertThat(blocking(all, EARLIER)).isEqualTo(all);
    assertWritesAndBlocks(LATER);
  }

  /** Among three, the first answer is enough. */
  @ParameterizedTest
  @ValueSource(ints = {3, 7})
  void aNodeThatStartsBehindAQueueKeepsItsRightClock(int seats) {
    ScriptedMesh small = ScriptedMesh.started(seats);
    SimulatedMachine late = small.seat(0);
    small.seat(1).kill();
    late.setLateMillis(3_000);
    ScriptedMesh.restart(late);
    small.pass(20_000);

    assertThat(late.meshCore().status().meshMillis())
        .isBetween(small.meshMillis() - 500, small.meshMillis() + 500);
  }

  @ParameterizedTest
  @ValueSource(longs = {75_000, YEAR_MILLIS})
  void aSeatWhoseStampsTheMeshHasNotReachedWritesAgain(long aheadMillis) {
    SimulatedMachine ahead = returnWithStampsThatFewHave(aheadMillis);

    assertThat(ahead.core().status().writable()).isTrue();
    assertWritesAndBlocks(LATER);
  }

  /** Twelve run on clocks that are ahead. Nine of them lose their disks, and start first. */
  private SimulatedMachine returnWithStampsThatFewHave(long errorMillis) {
    all.forEach(SimulatedMachine::kill);
    setClocks(errorMillis);
    restart(mesh.seats(0, 12));
    all.forEach(SimulatedMachine::kill);
    setClocks(0);
    mesh.seats(3, 12).forEach(it -> it.disk().damage(1));
    restart(mesh.seats(3, 16));
    restart(mesh.seats(0, 3));
    return all.getFirst();
  }

  private void assertWritesAndBlocks(Prefix prefix) {
    List<Outcome> outcomes = postOnce(prefix);
    mesh.pass(PROMISED_MILLIS);
    assertThat(blocking(all, prefix)).isEqualTo(all);
    // Four round trips on slow links can outlast a request. Its retry says that it was logged.
    if (isSlow) {
      outcomes = postOnce(prefix);
      mesh.pass(PROMISED_MILLIS);
    }
    assertThat(outcomes).hasSize(16).allMatch(Outcome.Acknowledged.class::isInstance);
  }

  private List<Outcome> postOnce(Prefix prefix) {
    var outcomes = new ArrayList<Outcome>();
    List<Entry> verdict = List.of(new Entry(Kind.ATTACK, prefix, Category.SCAN, 100));
    all.forEach(it -> it.ask(node -> node.post(verdict, prefix.toString(), outcomes::add)));
    return outcomes;
  }

  private void slowLinksBy(int millis) {
    mesh.world().network().setSlower(millis);
    isSlow = millis > 0;
  }

  private void setClocks(long errorMillis) {
    all.forEach(it -> it.setClockError(errorMillis));
  }

  private void restart(List<SimulatedMachine> machines) {
    machines.forEach(SimulatedMachine::kill);
    machines.forEach(SimulatedMachine::start);
    mesh.pass(20_000);
  }
}
