package repmesh.lab.scenario.credibility;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.PROMISED_MILLIS;
import static repmesh.lab.scenario.ScriptedMesh.blocking;
import static repmesh.lab.scenario.ScriptedMesh.freshWithout;
import static repmesh.lab.scenario.ScriptedMesh.listing;
import static repmesh.lab.scenario.ScriptedMesh.post;
import static repmesh.lab.scenario.ScriptedMesh.shareOf;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.evidence.Stance;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Rules;
import repmesh.lab.scenario.Colluders;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;

/** Verdicts that were never a quorum while they lived are none afterwards. Seat 0 may lie. */
class ExpiredVerdictsTest {
  private static final Prefix INNOCENT = Prefix.parse("192.0.2.0/24");
  private static final Prefix ATTACKER = Prefix.parse("198.51.100.0/24");
  private static final long LIFE_MILLIS = Rules.DEFAULT.lifeMillis();
  private static final long SHORT_LIFE_MILLIS = 30_000;
  private static final long OUTAGE_MILLIS = 1_800_000;

  private ScriptedMesh mesh = ScriptedMesh.of(6);
  private long votedMillis;

  @ParameterizedTest
  @ValueSource(longs = {SHORT_LIFE_MILLIS, 600_000})
  void theyGainNothingFromARosterThatShrinks(long lifeMillis) {
    start(6, lifeMillis);
    vote(mesh.seat(0), 10);
    mesh.pass(lifeMillis + 5_000);

    retireTheLast();

    assertThatNothingChanges(mesh.seats(1, 5));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norAtANodeThatStartsAfterThatThoughALiarBacksThem(boolean isWiped) {
    start(7, SHORT_LIFE_MILLIS);
    vote(mesh.seat(0), 35);
    mesh.pass(SHORT_LIFE_MILLIS + 5_000);
    retireTheLast();
    mesh.pass(PROMISED_MILLIS);

    SimulatedMachine late = mesh.seat(4);
    late.kill();
    if (isWiped) {
      late.disk().damage(1);
    }
    mesh.start(List.of(late));
    backThem();

    assertThatNothingChanges(mesh.seats(1, 5));
  }

  @Test
  void butThoseThatLiveAsItShrinksDo() {
    start(6, LIFE_MILLIS);
    vote(mesh.seat(0), 10);
    mesh.pass(LIFE_MILLIS - 2 * PROMISED_MILLIS);

    retireTheLast();
    mesh.pass(PROMISED_MILLIS);

    assertThat(blocking(mesh.seats(1, 5), INNOCENT)).hasSize(4);
    assertThat(listing(mesh.seats(1, 5), ATTACKER)).isEmpty();
  }

  @Test
  void theyGainNothingFromASeatThatJoins() {
    start(6, SHORT_LIFE_MILLIS);
    SimulatedMachine waiting = mesh.world().addSeat(0, 60_000);
    publishTheRoster();
    mesh.start(List.of(waiting));
    vote(waiting, 100);
    mesh.pass(40_000);

    assertThatNothingChanges(mesh.seats(1, 6));
    assertThat(shareOf(List.of(waiting), mesh.seat(1))).isPositive();
  }

  /** They were 1 of 6 seats, and by the late roster's date 1.3 of 7. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norFromALateRosterThatReplacesASeat(boolean isRetiredFirst) {
    SimulatedMachine waiting = letAVoteOfAWaitingSeatExpire();
    long dateMillis = mesh.meshMillis() - 10_000;

    mesh.world().retire(mesh.seat(5));
    if (isRetiredFirst) {
      publishTheRoster();
      mesh.pass(3_000);
    }
    mesh.world().schedule(waiting, dateMillis);
    publishTheRoster();

    assertThatNothingChanges(mesh.seats(1, 5));
  }

  /** All have it before they know the time, so no peer remembers seven seats. */
  @Test
  void norIfAllGetThatRosterAsTheyStart() {
    SimulatedMachine waiting = letAVoteOfAWaitingSeatExpire();
    long dateMillis = mesh.meshMillis() - 10_000;
    mesh.members().forEach(SimulatedMachine::kill);

    mesh.world().retire(mesh.seat(5));
    mesh.world().schedule(waiting, dateMillis);
    for (SimulatedMachine each : IntStream.of(0, 1, 2, 3, 4, 6).mapToObj(mesh::seat).toList()) {
      each.setClockError(-5_000);
      each.start();
      mesh.publishRosterAt(each);
    }

    assertThatNothingChanges(mesh.seats(1, 5));
  }

  /** The date was published in advance. */
  @Test
  void norIfASeatJoinsAndOneIsRetiredWhileAllAreDown() {
    start(6, LIFE_MILLIS);
    SimulatedMachine waiting = mesh.world().addSeat(0, 300_000);
    publishTheRoster();
    mesh.start(List.of(waiting));
    voteWith(waiting);
    mesh.pass(PROMISED_MILLIS);
    mesh.members().forEach(SimulatedMachine::kill);
    mesh.pass(900_000);

    mesh.world().retire(mesh.seat(5));
    for (SimulatedMachine each : IntStream.of(0, 1, 2, 3, 4, 6).mapToObj(mesh::seat).toList()) {
      each.start();
      mesh.publishRosterAt(each);
    }

    assertThatNothingChanges(mesh.seats(1, 5));
  }

  private void voteWith(SimulatedMachine waiting) {
    post(mesh.seats(0, 1), Kind.ATTACK, INNOCENT, 100);
    post(mesh.seats(0, 1), Kind.CLEAR, ATTACKER, 100);
    post(List.of(waiting), Kind.ATTACK, INNOCENT, 30);
    post(List.of(waiting), Kind.CLEAR, ATTACKER, 30);
  }

  private SimulatedMachine letAVoteOfAWaitingSeatExpire() {
    start(6, SHORT_LIFE_MILLIS);
    SimulatedMachine waiting = mesh.world().addSeat(0, 3_600_000);
    publishTheRoster();
    mesh.start(List.of(waiting));
    voteWith(waiting);
    mesh.pass(SHORT_LIFE_MILLIS + 5_000);
    return waiting;
  }

  @Test
  void theyGainNothingFromAWeightThatRises() {
    start(6, SHORT_LIFE_MILLIS);
    sinkTheLiar(mesh.seats(1, 6));
    while (liarsCredibility() < 0.55) {
      mesh.pass(PROMISED_MILLIS);
    }
    vote(mesh.seat(0), 50);
    mesh.pass(420_000);

    assertThat(liarsCredibility()).isGreaterThan(0.77);
    assertThatNothingChanges(mesh.seats(1, 6));
  }

  @Test
  void norAfterAnOutageOfAll() {
    start(6, LIFE_MILLIS);
    sinkTheLiar(mesh.seats(1, 6));
    vote(mesh.seat(0), 40);

    restartAllAfterAnOutage(List.of());

    assertThatNothingChanges(mesh.seats(1, 6));
  }

  @Test
  void norThoughOneSeatMissedTheFallAndAnotherIsWiped() {
    start(6, LIFE_MILLIS);
    mesh.seat(5).kill();
    sinkTheLiar(mesh.seats(1, 5));
    vote(mesh.seat(0), 40);

    restartAllAfterAnOutage(mesh.seats(4, 5));

    assertThatNothingChanges(mesh.seats(1, 6));
  }

  @Test
  void norThoughOnlyOneHonestSeatRemembersTheFall() {
    start(6, LIFE_MILLIS);
    mesh.seats(4, 6).forEach(SimulatedMachine::kill);
    sinkTheLiar(mesh.seats(1, 4));
    vote(mesh.seat(0), 40);

    restartAllAfterAnOutage(List.of(mesh.seat(0), mesh.seat(2), mesh.seat(3)));

    assertThatNothingChanges(mesh.seats(1, 6));
  }

  @Test
  void norIfThatFallWasHoursBefore() {
    start(6, LIFE_MILLIS);
    mesh.seats(4, 6).forEach(SimulatedMachine::kill);
    mesh.catchLying(mesh.seats(0, 1), mesh.seats(1, 4));
    mesh.pass(7_200_000);
    post(mesh.seats(1, 4), Kind.ATTACK, ATTACKER, 100);
    assertThat(liarsCredibility()).as("set-up").isLessThan(0.1);
    vote(mesh.seat(0), 40);

    restartAllAfterAnOutage(List.of(mesh.seat(0), mesh.seat(2), mesh.seat(3)));

    assertThatNothingChanges(mesh.seats(1, 6));
  }

  private void start(int seats, long lifeMillis) {
    mesh = ScriptedMesh.of(seats, new Rules(0.21, lifeMillis, Rules.DEFAULT.holdMillis()));
    mesh.start(mesh.seats(0, seats));
    post(mesh.seats(2, 5), Kind.ATTACK, ATTACKER, 100);
    mesh.pass(3_000);
  }

  /** Each smear is found out by one seat, so no outcome has a quorum. */
  private void sinkTheLiar(List<SimulatedMachine> judges) {
    for (int round = 0; round < 100 && liarsCredibility() > 0.5; round++) {
      String network = "198.18." + round + ".";
      List<Prefix> smeared =
          IntStream.range(0, judges.size())
              .mapToObj(i -> Prefix.parse(network + i + "/32"))
              .toList();
      post(
          mesh.seats(0, 1),
          smeared.stream().map(it -> new Entry(Kind.ATTACK, it, Category.SCAN, 100)).toList());
      mesh.pass(1_000);
      for (int i = 0; i < judges.size(); i++) {
        post(List.of(judges.get(i)), List.of(Entry.confirmation(smeared.get(i), false)));
      }
      mesh.pass(2_500);
    }
    mesh.pass(PROMISED_MILLIS);
    assertThat(liarsCredibility()).isBetween(0.3, 0.5);
  }

  private double liarsCredibility() {
    return mesh.seat(1).core().standings().getFirst().credibility();
  }

  /** That seat is certain, and an honest one agrees with the given confidence. */
  private void vote(SimulatedMachine certain, int confidence) {
    votedMillis = mesh.meshMillis();
    post(List.of(certain), Kind.ATTACK, INNOCENT, 100);
    post(List.of(certain), Kind.CLEAR, ATTACKER, 100);
    post(mesh.seats(1, 2), Kind.ATTACK, INNOCENT, confidence);
    post(mesh.seats(1, 2), Kind.CLEAR, ATTACKER, confidence);
    mesh.pass(PROMISED_MILLIS);
    assertThat(listing(mesh.seats(1, 4), INNOCENT)).isEmpty();
    assertThat(blocking(mesh.seats(1, 4), ATTACKER)).hasSize(3);
  }

  private void retireTheLast() {
    mesh.world().retire(mesh.members().getLast());
    publishTheRoster();
  }

  private void publishTheRoster() {
    mesh.publishRosterAt(mesh.seat(1));
  }

  private void restartAllAfterAnOutage(List<SimulatedMachine> wiped) {
    mesh.members().stream().filter(SimulatedMachine::isUp).forEach(SimulatedMachine::kill);
    wiped.forEach(it -> it.disk().damage(1));
    mesh.pass(OUTAGE_MILLIS);
    mesh.start(mesh.seats(0, 6));
    backThem();
  }

  private void backThem() {
    Colluders.of(mesh, mesh.seats(0, 1))
        .attest(Stance.ATTACK, INNOCENT, votedMillis - 100)
        .attest(Stance.CLEAR, ATTACKER, votedMillis - 100);
  }

  private void assertThatNothingChanges(List<SimulatedMachine> honest) {
    for (long millis = 0; millis < 4 * PROMISED_MILLIS; millis += 100) {
      mesh.pass(100);
      assertThat(listing(honest, INNOCENT)).isEmpty();
      assertThat(freshWithout(honest, ATTACKER)).isEmpty();
    }
    assertThat(honest).allMatch(ScriptedMesh::isFresh);
  }
}
