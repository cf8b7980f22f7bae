package repmesh.lab.scenario.rosters;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static repmesh.lab.scenario.ScriptedMesh.PROMISED_MILLIS;
import static repmesh.lab.scenario.ScriptedMesh.blocking;
import static repmesh.lab.scenario.ScriptedMesh.blocks;
import static repmesh.lab.scenario.ScriptedMesh.decide;
import static repmesh.lab.scenario.ScriptedMesh.freshWithout;
import static repmesh.lab.scenario.ScriptedMesh.isFresh;
import static repmesh.lab.scenario.ScriptedMesh.listing;
import static repmesh.lab.scenario.ScriptedMesh.post;
import static repmesh.lab.scenario.StolenLog.show;
import static repmesh.lab.scenario.Tampering.sendOnly;
import static repmesh.lab.scenario.rosters.OldRoster.growWithoutTheFirst;
import static repmesh.lab.scenario.rosters.OldRoster.vote;

import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.decision.state.State;
import repmesh.core.evidence.Stance;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.time.Certainty;
import repmesh.core.time.Echo;
import repmesh.core.wire.MessageType;
import repmesh.lab.scenario.Colluders;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.scenario.StolenLog;
import repmesh.lab.scenario.Tampering;
import repmesh.lab.sim.world.SimulatedMachine;

/** Liars under 20% of the seats get one honest node to decide what no other does. */
class OneMisledNodeTest {
  private static final Prefix PARTNER = Prefix.parse("203.0.113.0/24");
  private static final Prefix ATTACKER = Prefix.parse("192.0.2.0/24");

  /** The mesh grows from 10 seats to 16, and three of the founders are captured afterwards. */
  @Test
  void aBlockThatANodeTookByAnOldRosterDoesNotSpreadToTheMesh() {
    steerTheVictim(4, 5_000);
    steerTheVictim(6, 5_000);
  }

  @Test
  void norOneThatItTookJustAsTheSeatsJoined() {
    steerTheVictim(4, 100);
    steerTheVictim(6, 100);
  }

  /** It is stale, and goes by a roster of which the liars are 30%. */
  @Test
  void aNodeThatIsCutOffInAMinorityListsNoBlockOfTheLiars() {
    assertThat(steerTheVictim(4, 5_000)).isFalse();
  }

  /** It reaches 6 of the 10 seats that it knows of. */
  @Test
  void soIsOneThatIsFreshByItsOldRoster() {
    assertThat(steerTheVictim(6, 5_000)).isTrue();
  }

  /** Three honest seats take the liars' time, and with them are more than f of the sixteen. */
  @Test
  void aTimeThatNodesTookByAnOldRosterDoesNotSpread() {
    ScriptedMesh mesh = ScriptedMesh.started(10);
    post(mesh.seats(4, 10), Kind.ATTACK, ATTACKER, 100);
    mesh.pass(PROMISED_MILLIS);
    Runnable heal = growWithoutTheFirst(6, mesh);
    long firstTerm = (10L << Integer.SIZE) + 1;
    for (SimulatedMachine liar : mesh.seats(1, 4)) {
      Tampering.tamper(
          liar,
          (_, message) -> {
            long millis = mesh.meshMillis() + 86_400_000;
            return message instanceof Echo echo
                ? new Echo(echo.askedMillis(), millis, millis, Certainty.KEPT, true, firstTerm)
                : message.type() == MessageType.MEMBERSHIP_UPDATE ? null : message;
          });
    }
    mesh.pass(20_000);
    assertThat(mesh.seat(0).core().status().meshMillis())
        .as("set-up")
        .isGreaterThan(mesh.meshMillis() + 86_000_000);

    heal.run();
    mesh.pass(30_000);

    assertThat(mesh.seats(6, 16)).allMatch(it -> isFresh(it) && blocks(it, ATTACKER));
  }

  /** Asserts that no other node blocks, and tells whether the victim did while it was cut off. */
  private static boolean steerTheVictim(int cutOff, long capturedAfterMillis) {
    ScriptedMesh mesh = ScriptedMesh.started(10);
    SimulatedMachine victim = mesh.seat(0);
    Runnable heal = growWithoutTheFirst(cutOff, mesh);
    mesh.pass(capturedAfterMillis);
    List<SimulatedMachine> others = mesh.seats(cutOff, 16);
    assertThat(others).allMatch(it -> it.core().directory().roster().seatCount() == 16);

    vote(mesh, Kind.ATTACK, PARTNER, mesh.meshMillis());
    mesh.pass(60_000);
    assertThat(isFresh(victim)).isEqualTo(cutOff > 5);
    boolean wasSteered = blocks(victim, PARTNER);
    heal.run();
    mesh.pass(60_000);

    assertThat(listing(others, PARTNER)).as("%s", decide(others.getFirst(), PARTNER)).isEmpty();
    assertThat(blocks(victim, PARTNER)).as("once it is back").isFalse();
    return wasSteered;
  }

  /** With the three liars they are 7 of 16, which is as many as a certificate takes. */
  @ParameterizedTest
  @ValueSource(longs = {0, 590_000})
  void norDoesABlockThatFourNodesTookByAnOldRosterSpread(long ageMillis) {
    steerSeveral(7, ageMillis);
  }

  @Test
  void norIfTheyRestartAfterTheLiarsHaveShownThemTheNewRoster() {
    ScriptedMesh mesh = ScriptedMesh.started(10);
    Runnable heal = growWithoutTheFirst(7, mesh);
    mesh.pass(5_000);
    vote(mesh, Kind.ATTACK, PARTNER, mesh.meshMillis());
    mesh.pass(10_000);
    List<SimulatedMachine> misled = List.of(mesh.seat(0), mesh.seat(4), mesh.seat(5), mesh.seat(6));
    assertThat(blocking(misled, PARTNER)).as("set-up").isEqualTo(misled);
    var rosters = EnumSet.of(MessageType.MEMBERSHIP_DIGEST, MessageType.MEMBERSHIP_UPDATE);
    for (SimulatedMachine other : mesh.seats(7, 16)) {
      other.intercept((to, frame) ->
          to.number() >= 7 || rosters.contains(MessageType.of(frame)) ? frame : null);
    }
    heal.run();
    mesh.pass(8_000);
    assertThat(misled).as("set-up").allMatch(it -> it.core().rosterInForce().seatCount() == 16);

    misled.forEach(ScriptedMesh::restart);
    mesh.seats(7, 16).forEach(Tampering::behave);
    mesh.pass(20_000);

    assertThat(mesh.seats(4, 16)).allMatch(it -> isFresh(it) && !blocks(it, PARTNER));
  }

  /** No liar acts. The founders hear of the new seats 30 s after those count. */
  @Test
  void aBlockThatAllMadeByAnOldRosterReachesTheSeatsThatDoubleTheMesh() {
    ScriptedMesh mesh = ScriptedMesh.started(10);
    List<SimulatedMachine> added =
        mesh.world().addSeats(List.of(0, 1, 2, 3, 0, 1, 2, 3, 0, 1), mesh.world().nowMillis());
    mesh.pass(15_000);
    post(mesh.seats(0, 3), Kind.ATTACK, ATTACKER, 100);
    mesh.pass(15_000);
    mesh.seats(9, 10).forEach(SimulatedMachine::kill);

    mesh.publishRosterAt(mesh.seat(0));
    mesh.start(added);
    mesh.pass(20_000);

    assertThat(blocking(mesh.seats(0, 9), ATTACKER)).hasSize(9);
    assertThat(blocking(added, ATTACKER)).isEqualTo(added);
  }

  private static void steerSeveral(int cutOff, long ageMillis) {
    ScriptedMesh mesh = ScriptedMesh.started(10);
    Runnable heal = growWithoutTheFirst(cutOff, mesh);
    mesh.pass(5_000);
    vote(mesh, Kind.ATTACK, PARTNER, mesh.meshMillis() - ageMillis);
    mesh.pass(10_000);

    heal.run();
    mesh.pass(30_000);

    assertThat(listing(mesh.seats(7, 16), PARTNER)).isEmpty();
    assertThat(listing(mesh.seats(4, 7), PARTNER)).as("of those that took it").isEmpty();
  }

  @Test
  void norDoesARenewalByAnOldRosterLast() {
    ScriptedMesh mesh = ScriptedMesh.started(10);
    post(mesh.seats(4, 10), Kind.ATTACK, ATTACKER, 100);
    mesh.pass(PROMISED_MILLIS);
    Runnable heal = growWithoutTheFirst(6, mesh);
    mesh.pass(5_000);
    vote(mesh, Kind.ATTACK, ATTACKER, mesh.meshMillis() + 86_400_000);
    mesh.pass(10_000);

    heal.run();
    mesh.pass(30_000);

    assertThat(mesh.seat(0).core().blocks().getFirst().untilMillis())
        .isLessThan(mesh.meshMillis() + 86_400_000)
        .isEqualTo(mesh.seat(9).core().blocks().getFirst().untilMillis());
  }

  /**
   * With the newest honest accusation the three are a quorum of 16 too, which is milliseconds
   * newer.
   */
  @Test
  void norOneThatIsDatedInThePresent() {
    ScriptedMesh mesh = ScriptedMesh.started(10);
    SimulatedMachine victim = mesh.seat(0);
    post(mesh.seats(4, 10), Kind.ATTACK, ATTACKER, 100);
    mesh.pass(400_000);
    long untilMillis = victim.core().blocks().getFirst().untilMillis();
    Runnable heal = growWithoutTheFirst(6, mesh);
    mesh.pass(5_000);
    vote(mesh, Kind.ATTACK, ATTACKER, mesh.meshMillis());
    mesh.pass(10_000);
    assertThat(victim.core().blocks().getFirst().untilMillis())
        .as("set-up")
        .isGreaterThan(untilMillis + 400_000);

    heal.run();
    mesh.pass(30_000);

    assertThat(victim.core().blocks().getFirst().untilMillis())
        .isCloseTo(untilMillis, within(100L));
  }

  /** It would be dropped for being ahead, and the true block with it. */
  @Test
  void aRenewalThatIsDatedAheadCostsNoNodeItsBlock() {
    ScriptedMesh mesh = ScriptedMesh.started(10);
    post(mesh.seats(4, 10), Kind.ATTACK, ATTACKER, 100);
    mesh.pass(PROMISED_MILLIS);
    growWithoutTheFirst(6, mesh);
    mesh.pass(5_000);
    vote(mesh, Kind.ATTACK, ATTACKER, mesh.meshMillis() + 86_400_000);

    for (int step = 0; step < 500; step++) {
      mesh.pass(20);
      assertThat(blocks(mesh.seat(0), ATTACKER)).isTrue();
    }
  }

  /** The threat model says that this steers that one node, which then withdraws. */
  @Test
  void norOneThatARebuiltNodeTookByItsOldRosterFile() {
    ScriptedMesh mesh = ScriptedMesh.started(7);
    List<SimulatedMachine> added =
        mesh.world()
            .addSeats(List.of(0, 1, 2, 3, 0, 1, 2, 3, 0), mesh.world().nowMillis() + 120_000);
    mesh.publishRosterAt(mesh.seat(0));
    added.forEach(SimulatedMachine::start);
    mesh.pass(300_000);
    SimulatedMachine victim = mesh.seat(0);
    List<SimulatedMachine> others = mesh.seats(4, 16);

    vote(mesh, Kind.ATTACK, PARTNER, mesh.meshMillis());
    victim.losePower();
    victim.disk().damage(1);
    Runnable heal = mesh.separate(List.of(victim), others);
    mesh.start(List.of(victim));
    assertThat(listing(others, PARTNER)).as("while the victim is out of reach").isEmpty();
    heal.run();
    mesh.pass(60_000);

    assertThat(listing(others, PARTNER)).as("%s", decide(others.getFirst(), PARTNER)).isEmpty();
  }

  /** With no cut and no restart. */
  @Test
  void aLiarCannotHaveItsAccusationCountedAtOneNodeAlone() {
    ScriptedMesh mesh = ScriptedMesh.of(16);
    SimulatedMachine liar = mesh.seat(0);
    List<SimulatedMachine> honest = mesh.seats(1, 16);
    mesh.start(honest);
    StolenLog log = flood(mesh, liar, honest.subList(0, 1));

    show(liar, honest.subList(0, 1), log.sign(verdict(Kind.ATTACK, PARTNER)));
    post(honest.subList(1, 4), Kind.ATTACK, PARTNER, 80);
    mesh.pass(120_000);

    assertThat(blocking(honest, PARTNER))
        .as("%s, and %s", decide(honest.getFirst(), PARTNER), decide(honest.getLast(), PARTNER))
        .isIn(List.of(), honest);
  }

  @Test
  void norItsClear() {
    ScriptedMesh mesh = ScriptedMesh.of(16);
    SimulatedMachine liar = mesh.seat(0);
    List<SimulatedMachine> honest = mesh.seats(1, 16);
    mesh.start(honest);
    post(honest.subList(4, 15), Kind.ATTACK, ATTACKER, 100);
    mesh.pass(PROMISED_MILLIS);
    StolenLog log = flood(mesh, liar, honest.subList(0, 1));

    show(liar, honest.subList(0, 1), log.sign(verdict(Kind.CLEAR, ATTACKER)));
    post(honest.subList(1, 4), Kind.CLEAR, ATTACKER, 80);
    mesh.pass(120_000);

    assertThat(freshWithout(honest, ATTACKER)).isEqualTo(honest);
  }

  /** With it the verdicts are 21.25%. */
  @ParameterizedTest
  @EnumSource(names = {"ATTACK", "CLEAR"})
  void whatSuchAVoteDecidesHoldsEverywhereWithinTenSeconds(Kind kind) {
    ScriptedMesh mesh = ScriptedMesh.of(16);
    SimulatedMachine liar = mesh.seat(0);
    List<SimulatedMachine> honest = mesh.seats(1, 16);
    mesh.start(honest);
    if (kind == Kind.CLEAR) {
      post(honest.subList(4, 15), Kind.ATTACK, ATTACKER, 100);
      mesh.pass(PROMISED_MILLIS);
    }
    post(honest.subList(1, 4), kind, ATTACKER, 80);
    mesh.pass(PROMISED_MILLIS);
    SimulatedMachine victim = honest.getFirst();
    boolean before = blocks(victim, ATTACKER);

    show(liar, List.of(victim), flood(mesh, liar, List.of(victim)).sign(verdict(kind, ATTACKER)));
    mesh.await(() -> blocks(victim, ATTACKER) != before, 5_000);
    mesh.pass(PROMISED_MILLIS);

    for (int second = 0; second < 60; second++) {
      assertThat(blocking(honest, ATTACKER)).isEqualTo(before ? List.of() : honest);
      mesh.pass(1_000);
    }
  }

  /** The honest seats that are left are a bare majority, which blocks and cannot lift. */
  @ParameterizedTest
  @EnumSource(names = {"ATTACK", "CLEAR"})
  void alsoInAnOutage(Kind kind) {
    ScriptedMesh mesh = ScriptedMesh.of(16);
    SimulatedMachine liar = mesh.seat(0);
    List<SimulatedMachine> honest = mesh.seats(3, 12);
    mesh.start(mesh.seats(1, 16));
    if (kind == Kind.CLEAR) {
      post(mesh.seats(6, 16), Kind.ATTACK, ATTACKER, 100);
      mesh.pass(PROMISED_MILLIS);
    }
    mesh.seats(12, 16).forEach(SimulatedMachine::kill);
    mesh.seats(1, 3).forEach(Tampering::abstain);
    post(honest.subList(3, 6), kind, ATTACKER, 80);
    mesh.pass(PROMISED_MILLIS);
    List<SimulatedMachine> victims = honest.subList(0, 3);

    show(liar, victims, flood(mesh, liar, victims).sign(verdict(kind, ATTACKER)));
    mesh.pass(PROMISED_MILLIS + 1_000);

    for (int second = 0; second < 60; second++) {
      assertThat(listing(honest, ATTACKER)).isEqualTo(honest);
      mesh.pass(1_000);
    }
  }

  /** The liars tell one more node that they hold the block too, before the victim withdraws it. */
  @Test
  void alsoAtANodeThatTookItFromTheVictimAndTheLiars() {
    ScriptedMesh mesh = ScriptedMesh.of(16);
    SimulatedMachine liar = mesh.seat(0);
    List<SimulatedMachine> honest = mesh.seats(3, 16);
    SimulatedMachine victim = honest.getFirst();
    sendOnly(liar, MessageType.PROBE, MessageType.ECHO);
    mesh.start(mesh.seats(0, 16));
    post(honest.subList(1, 4), Kind.ATTACK, ATTACKER, 80);
    mesh.pass(PROMISED_MILLIS);

    show(
        liar,
        List.of(victim),
        flood(mesh, liar, List.of(victim)).sign(verdict(Kind.ATTACK, ATTACKER)));
    Colluders.of(mesh, mesh.seats(0, 3)).attest(Stance.ATTACK, ATTACKER, mesh.meshMillis());
    mesh.pass(60_000);

    assertThat(blocking(honest, ATTACKER)).isIn(List.of(), honest);
  }

  @Test
  void alsoAmongEightySeats() {
    ScriptedMesh mesh = ScriptedMesh.of(80);
    SimulatedMachine liar = mesh.seat(0);
    List<SimulatedMachine> honest = mesh.seats(1, 80);
    SimulatedMachine victim = honest.getFirst();
    mesh.start(honest);
    post(honest.subList(1, 21), Kind.ATTACK, ATTACKER, 79);

    show(
        liar,
        List.of(victim),
        flood(mesh, liar, List.of(victim)).sign(verdict(Kind.ATTACK, ATTACKER)));
    assertThat(mesh.await(() -> decide(victim, ATTACKER).state() == State.LOCAL, 1_000)).isTrue();
    mesh.pass(PROMISED_MILLIS);

    assertThat(blocking(honest, ATTACKER)).isEqualTo(honest);
  }

  private static StolenLog flood(
      ScriptedMesh mesh, SimulatedMachine liar, List<SimulatedMachine> victims) {
    StolenLog log = StolenLog.atItsStart(mesh, liar);
    log.flood(victims);
    return log;
  }

  private static Entry verdict(Kind kind, Prefix prefix) {
    return new Entry(kind, prefix, Category.SCAN, 100);
  }
}
