package repmesh.lab.scenario.credibility;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.PROMISED_MILLIS;
import static repmesh.lab.scenario.ScriptedMesh.blocking;
import static repmesh.lab.scenario.ScriptedMesh.decide;
import static repmesh.lab.scenario.ScriptedMesh.isFresh;
import static repmesh.lab.scenario.ScriptedMesh.listing;
import static repmesh.lab.scenario.ScriptedMesh.post;
import static repmesh.lab.scenario.ScriptedMesh.shareOf;
import static repmesh.lab.scenario.StolenLog.show;
import static repmesh.lab.scenario.Tampering.tamper;
import static repmesh.lab.scenario.Tampering.withhold;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.certification.Finding;
import repmesh.core.credibility.Account;
import repmesh.core.evidence.Stance;
import repmesh.core.gossip.GossipMessage;
import repmesh.core.gossip.ItemRef;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.wire.MessageType;
import repmesh.lab.scenario.Colluders;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.scenario.StolenLog;
import repmesh.lab.sim.world.SimulatedMachine;

/** Promise 3 is about credibility. Of 16 seats, 3 may lie. */
class DiscreditedSeatsTest {
  private static final Prefix PARTNER = Prefix.parse("203.0.113.0/24");
  private static final Prefix ATTACKER = Prefix.parse("192.0.2.0/24");

  private final ScriptedMesh mesh = ScriptedMesh.of(16);

  @Test
  void fourSeatsWithNoCredibilityAtAllCannotBlockByClaims() {
    List<SimulatedMachine> liars = mesh.seats(0, 4);
    List<SimulatedMachine> honest = mesh.seats(4, 16);
    mesh.start(honest);
    liars.forEach(liar -> StolenLog.fork(mesh, liar, honest.getFirst()));
    mesh.start(liars);
    mesh.pass(60_000);
    assertThat(honest).allMatch(judge -> shareOf(liars, judge) == 0);

    Colluders.of(mesh, liars).attest(Stance.ATTACK, PARTNER, mesh.meshMillis() - 2_100);
    mesh.pass(PROMISED_MILLIS);

    assertThat(listing(honest, PARTNER)).as("%s", decide(honest.getFirst(), PARTNER)).isEmpty();
  }

  @Test
  void fourSeatsWithEightPercentOfAllCredibilityCannotLiftByClaims() {
    List<SimulatedMachine> liars = mesh.seats(0, 4);
    List<SimulatedMachine> honest = mesh.seats(4, 16);
    mesh.start(mesh.seats(0, 16));
    mesh.catchLying(liars.subList(0, 3), honest);
    post(honest, Kind.ATTACK, ATTACKER, 100);
    mesh.pass(60_000);
    assertThat(honest).allMatch(judge -> shareOf(liars, judge) < 0.08);
    assertThat(blocking(honest, ATTACKER)).isEqualTo(honest);

    Colluders.of(mesh, liars).attest(Stance.CLEAR, ATTACKER, mesh.meshMillis() - 2_100);
    mesh.pass(PROMISED_MILLIS);

    assertThat(blocking(honest, ATTACKER))
        .as("%s", decide(honest.getFirst(), ATTACKER))
        .isEqualTo(honest);
  }

  @Test
  void fourSeatsWithEightPercentOfAllCredibilityCannotBlockByClaims() {
    List<SimulatedMachine> liars = mesh.seats(0, 4);
    List<SimulatedMachine> honest = mesh.seats(4, 16);
    mesh.start(mesh.seats(0, 16));
    mesh.catchLying(liars.subList(0, 3), honest);
    mesh.pass(60_000);
    assertThat(honest).allMatch(judge -> shareOf(liars, judge) < 0.08);

    smear(liars);
    mesh.pass(PROMISED_MILLIS);

    assertThat(listing(honest, PARTNER)).as("%s", decide(honest.getFirst(), PARTNER)).isEmpty();
  }

  /** It starts with every seat in full credit. */
  @Test
  void norAtANodeThatHasLostItsDisk() {
    List<SimulatedMachine> liars = mesh.seats(0, 4);
    List<SimulatedMachine> honest = mesh.seats(4, 16);
    mesh.start(mesh.seats(0, 16));
    mesh.catchLying(liars.subList(0, 3), honest);
    mesh.pass(60_000);
    smear(liars);

    SimulatedMachine wiped = honest.getLast();
    wiped.losePower();
    wiped.disk().damage(1);
    wiped.start();
    for (int step = 0; step < 100; step++) {
      mesh.pass(200);
      assertThat(listing(honest, PARTNER)).isEmpty();
    }

    assertThat(honest).allMatch(ScriptedMesh::isFresh);
  }

  /** They say that every log goes further than it does. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norCanTheyKeepRestartedNodesFromTallying(boolean isWiped) {
    List<SimulatedMachine> liars = mesh.seats(0, 4);
    List<SimulatedMachine> honest = mesh.seats(4, 16);
    mesh.start(mesh.seats(0, 16));
    mesh.catchLying(liars.subList(0, 3), honest);
    mesh.pass(10_000);
    assertThat(honest).allMatch(judge -> shareOf(liars, judge) < 0.08);
    for (SimulatedMachine liar : liars) {
      tamper(
          liar,
          (_, message) ->
              message instanceof GossipMessage.Offer it
                  ? new GossipMessage.Offer(
                      it.nonce(),
                      it.cursor(),
                      it.refs().stream()
                          .map(ref ->
                              new ItemRef(
                                  ref.sort(),
                                  ref.reporter(),
                                  ref.stampMillis(),
                                  1 << 20,
                                  0,
                                  1 << 20))
                          .toList())
                  : message);
    }

    for (SimulatedMachine next : honest) {
      next.kill();
      if (isWiped) {
        next.disk().damage(1);
      }
      next.start();
      mesh.pass(15_000);
    }
    post(honest, Kind.ATTACK, ATTACKER, 100);
    mesh.pass(PROMISED_MILLIS);

    assertThat(blocking(honest, ATTACKER)).isEqualTo(honest);
    assertThat(honest).allMatch(it -> it.core().hasWholeEvidence());
  }

  /** Here the liars are under 20% of the seats too. */
  @Test
  void liarsWhoWereSunkNineMinutesAgoCannotLiftABlockWithOneWeakHonestClear() {
    List<SimulatedMachine> liars = mesh.seats(0, 3);
    List<SimulatedMachine> honest = mesh.seats(3, 16);
    mesh.start(mesh.seats(0, 16));
    mesh.catchLying(liars, honest);
    mesh.pass(480_000);
    post(honest.subList(1, 13), Kind.ATTACK, ATTACKER, 100);
    mesh.pass(60_000);
    assertThat(honest).allMatch(judge -> shareOf(liars, judge) < 0.001);
    assertThat(blocking(honest, ATTACKER)).isEqualTo(honest);

    post(honest.subList(0, 1), Kind.CLEAR, ATTACKER, 20);
    post(liars, Kind.CLEAR, ATTACKER, 100);
    mesh.pass(2_000);
    Colluders.of(mesh, liars).attest(Stance.CLEAR, ATTACKER, mesh.meshMillis() - 2_100);
    mesh.pass(PROMISED_MILLIS);

    assertThat(blocking(honest, ATTACKER))
        .as("%s", decide(honest.getFirst(), ATTACKER))
        .isEqualTo(honest);
  }

  /** Seconds ago, other nodes counted them in full. */
  @Test
  void norCanLiarsWhoHaveOnlyJustBeenSunk() {
    List<SimulatedMachine> liars = mesh.seats(0, 3);
    List<SimulatedMachine> honest = mesh.seats(3, 16);
    mesh.start(mesh.seats(0, 16));
    post(honest.subList(1, 13), Kind.ATTACK, ATTACKER, 100);
    mesh.catchLying(liars, honest);

    post(honest.subList(0, 1), Kind.CLEAR, ATTACKER, 20);
    post(liars, Kind.CLEAR, ATTACKER, 100);
    mesh.pass(2_000);
    Colluders.of(mesh, liars).attest(Stance.CLEAR, ATTACKER, mesh.meshMillis() - 2_100);
    mesh.pass(PROMISED_MILLIS);

    assertThat(blocking(honest, ATTACKER)).isEqualTo(honest);
  }

  /** By the time of the confirmations, their votes have left the evidence. */
  @Test
  void liarsWhoTipPrefixesWithVotesDatedALifeBackAreScored() {
    List<SimulatedMachine> liars = mesh.seats(0, 3);
    List<SimulatedMachine> honest = mesh.seats(3, 16);
    mesh.start(honest);
    List<Prefix> smeared =
        IntStream.range(0, 100).mapToObj(i -> Prefix.v4((50 << 24) + (i << 8), 24)).toList();
    post(
        honest.subList(0, 1),
        smeared.stream().map(it -> new Entry(Kind.ATTACK, it, Category.SCAN, 100)).toList());
    List<Entry> votes =
        smeared.stream().map(it -> new Entry(Kind.ATTACK, it, Category.SCAN, 100)).toList();
    for (SimulatedMachine liar : liars) {
      show(liar, honest, StolenLog.atItsStart(mesh, liar).sign(votes, mesh.meshMillis() - 590_000));
    }
    mesh.pass(90_000);
    assertThat(blocking(honest, smeared.getFirst())).isEqualTo(honest);

    post(honest.subList(1, 13), smeared.stream().map(it -> Entry.confirmation(it, false)).toList());
    mesh.pass(5_000);

    assertThat(honest)
        .allMatch(
            judge -> judge.core().conduct(judge.core().directory().get(0)).wrongLately() == 100);
  }

  /** Five liars, with 15% of all credibility, show it the weights from before three were sunk. */
  @Test
  void norCanLiarsSteerAWipedNodeThatHearsMoreOfThemThanOfOthers() {
    Runnable heal = steerAWipedNode();
    heal.run();
    mesh.pass(30_000);

    assertThat(listing(mesh.seats(5, 16), PARTNER)).isEmpty();
  }

  @Test
  void norWhileItHearsOnlyThose() {
    steerAWipedNode();

    assertThat(listing(mesh.seats(5, 16), PARTNER)).isEmpty();
  }

  /** The honest seats in its reach pass on the others. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5})
  void itIsFreshOnlyWithTheHonestSeatsWeights(int honestInReach) {
    SimulatedMachine wiped = mesh.seat(15);
    Runnable heal = steer(true, honestInReach);

    assertThat(listing(mesh.seats(5, 16), PARTNER)).isEmpty();
    assertThat(isFresh(wiped)).isTrue();
    assertThat(shareOf(mesh.seats(0, 3), wiped)).isLessThan(0.01);
    heal.run();
    mesh.pass(PROMISED_MILLIS);
    assertThat(isFresh(wiped)).isTrue();
    assertThat(shareOf(mesh.seats(0, 3), wiped)).isLessThan(0.01);
  }

  @Test
  void norCanTheyTalkANodeThatIsRunningOutOfItsWeights() {
    steer(false, 3);
    mesh.pass(30_000);

    assertThat(listing(mesh.seats(5, 16), PARTNER)).isEmpty();
    assertThat(shareOf(mesh.seats(0, 3), mesh.seat(15))).isLessThan(0.01);
  }

  /** Three liars claim that seat 5 has fallen. Seven seats are far. */
  @Test
  void slanderersWhoAnswerFirstKeepNoRestartedNodeFromCatchingUp() {
    SimulatedMachine node = mesh.seat(15);
    mesh.start(mesh.seats(0, 16));
    slanderSeatFive();
    for (SimulatedMachine far : mesh.seats(8, 15)) {
      tamper(
          far,
          (to, message) -> {
            if (to.equals(node)) {
              mesh.after(800, () -> node.inject(far, message.toFrame()));
              return null;
            }
            return message;
          });
    }
    node.kill();
    post(mesh.seats(3, 15), Kind.ATTACK, ATTACKER, 100);

    mesh.start(List.of(node));
    mesh.pass(PROMISED_MILLIS);

    assertThat(ScriptedMesh.blocks(node, ATTACKER)).isTrue();
    assertThat(isFresh(node)).isTrue();
  }

  /** Seat 5 answers as a wiped one does, with no weights. */
  @Test
  void norWhileAnHonestSeatThatAnswersItIsWipedToo() {
    withhold(mesh.seat(5), MessageType.CLAIMS, MessageType.CERTIFICATE);

    steer(true, 4);

    assertThat(listing(mesh.seats(5, 16), PARTNER)).isEmpty();
  }

  /** They start together, and hear the same five liars and three honest seats. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norWhileTwoOthersWereWipedOrAwayForTheFall(boolean areWiped) {
    steerTogether(2, areWiped);
  }

  /** With the five liars and the node itself they are a majority. */
  @Test
  void norWhileThreeOthersWereWiped() {
    steerTogether(3, true);
  }

  @Test
  void norWhileThreeOthersWereAwayForTheFall() {
    steerTogether(3, false);
  }

  /** No replay reaches back so far. */
  @Test
  void norIfTheFallWasAQuarterOfAnHourAgo() {
    steerTogether(3, true, 900_000);
  }

  private void steerTogether(int others, boolean areWiped) {
    steerTogether(others, areWiped, PROMISED_MILLIS);
  }

  private void steerTogether(int others, boolean areWiped, long sinceTheFallMillis) {
    List<SimulatedMachine> victims = mesh.seats(15 - others, 16);
    mesh.start(mesh.seats(0, 16));
    mesh.pass(PROMISED_MILLIS);
    victims.forEach(SimulatedMachine::kill);
    mesh.catchLying(mesh.seats(0, 3), mesh.seats(5, 15 - others));
    mesh.pass(sinceTheFallMillis);
    smear(mesh.seats(0, 5)).hide((to, log, _) -> victims.contains(to) && log >= 5);
    if (areWiped) {
      victims.forEach(it -> it.disk().damage(1));
    }
    Runnable heal = mesh.separate(victims, mesh.seats(8, 15 - others));
    mesh.start(victims);
    mesh.pass(2 * PROMISED_MILLIS);
    assertThat(listing(mesh.seats(5, 16), PARTNER)).isEmpty();

    heal.run();
    mesh.pass(2 * PROMISED_MILLIS);
    assertThat(listing(mesh.seats(5, 16), PARTNER)).isEmpty();
    assertThat(victims).allMatch(ScriptedMesh::isFresh);
  }

  /** Nine honest seats of 16 are up, and none of them tallies yet. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void slanderersCannotKeepAnHonestMajorityFromStarting(boolean hasRunBefore) {
    List<SimulatedMachine> honest = mesh.seats(3, 12);
    if (hasRunBefore) {
      mesh.start(mesh.seats(0, 16));
      mesh.pass(PROMISED_MILLIS);
      mesh.seats(0, 16).forEach(SimulatedMachine::kill);
    }
    slanderSeatFive();

    mesh.start(mesh.seats(0, 12));
    mesh.pass(PROMISED_MILLIS);

    assertThat(honest).allMatch(ScriptedMesh::isFresh);
  }

  private Runnable steerAWipedNode() {
    return steer(true, 3);
  }

  /** Returns what lets it hear the others. */
  private Runnable steer(boolean isWiped, int honestInReach) {
    List<SimulatedMachine> liars = mesh.seats(0, 5);
    SimulatedMachine wiped = mesh.seat(15);
    mesh.start(mesh.seats(0, 16));
    mesh.pass(PROMISED_MILLIS);
    mesh.catchLying(liars.subList(0, 3), mesh.seats(5, 16));
    mesh.pass(PROMISED_MILLIS);
    smear(liars).hide((to, log, _) -> to.equals(wiped) && log >= 5);

    if (isWiped) {
      wiped.losePower();
      wiped.disk().damage(1);
    }
    Runnable heal = mesh.separate(List.of(wiped), mesh.seats(5 + honestInReach, 15));
    mesh.start(isWiped ? List.of(wiped) : List.of());
    mesh.pass(PROMISED_MILLIS);
    return heal;
  }

  /** And here. The forkers give no verdict at all. */
  @Test
  void aRestartOfOneNodeDoesNotGiveOldForkersTheirWeightBack() {
    List<SimulatedMachine> liars = mesh.seats(0, 3);
    List<SimulatedMachine> honest = mesh.seats(3, 16);
    mesh.start(honest);
    liars.forEach(liar -> StolenLog.fork(mesh, liar, honest.getFirst()));
    mesh.start(liars);
    mesh.pass(1_200_000);
    post(honest.subList(0, 1), Kind.ATTACK, PARTNER, 20);
    mesh.pass(2_000);
    Colluders.of(mesh, liars).attest(Stance.ATTACK, PARTNER, mesh.meshMillis() - 2_100);
    mesh.pass(PROMISED_MILLIS);
    assertThat(listing(honest, PARTNER)).as("before the restart").isEmpty();

    honest.getLast().kill();
    mesh.start(List.of(honest.getLast()));
    Colluders.of(mesh, liars).attest(Stance.ATTACK, PARTNER, mesh.meshMillis() - 2_100);
    mesh.pass(PROMISED_MILLIS);

    assertThat(listing(honest, PARTNER)).as("%s", decide(honest.getFirst(), PARTNER)).isEmpty();
  }

  @Test
  void oneSeatOfFiveCannotBlockAnythingUnlessTheOperatorIsWarnedOfThat() {
    ScriptedMesh five = ScriptedMesh.started(5);
    List<SimulatedMachine> honest = five.seats(1, 5);

    post(five.seats(0, 1), Kind.ATTACK, PARTNER, 100);
    Colluders.of(five, five.seats(0, 1)).attest(Stance.ATTACK, PARTNER, five.meshMillis() - 100);
    five.pass(PROMISED_MILLIS);

    assertThat(!blocking(honest, PARTNER).isEmpty())
        .as("one seat has blocked a prefix by itself")
        .isEqualTo(five.world().roster().roster().isOneSeatAQuorum());
  }

  /** They accuse the partner, claim that quorum, and serve no certificate of their debts. */
  private Colluders smear(List<SimulatedMachine> liars) {
    post(liars, Kind.ATTACK, PARTNER, 100);
    return Colluders.of(mesh, liars).attest(Stance.ATTACK, PARTNER, mesh.meshMillis() - 100);
  }

  private void slanderSeatFive() {
    Colluders.of(mesh, mesh.seats(0, 3))
        .attest(new Finding.Debt(Account.OUTCOMES.of(5), Account.MAX_LEVEL));
  }
}
