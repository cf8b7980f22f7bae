package repmesh.lab.scenario.lifts;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.PROMISED_MILLIS;
import static repmesh.lab.scenario.ScriptedMesh.blocking;
import static repmesh.lab.scenario.ScriptedMesh.freshWithout;
import static repmesh.lab.scenario.ScriptedMesh.listing;
import static repmesh.lab.scenario.ScriptedMesh.post;
import static repmesh.lab.scenario.ScriptedMesh.wipe;
import static repmesh.lab.scenario.Tampering.tamper;

import java.util.List;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.gossip.GossipMessage;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Rules;
import repmesh.core.time.Echo;
import repmesh.lab.scenario.Colluders;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.scenario.StolenLog;
import repmesh.lab.sim.world.SimulatedMachine;

/**
 * Clears that are completed while seats are out of reach. Of 16 seats, 0 to 2 may lie, the next six
 * are the east, and the other seven the west. A quorum takes four, and a verdict lives a minute.
 */
class HiddenAccusationsTest {
  private static final Prefix PREFIX = Prefix.parse("192.0.2.0/24");
  private static final long LIFE_MILLIS = 60_000;

  private ScriptedMesh mesh = ScriptedMesh.of(16);
  private long lifeMillis = LIFE_MILLIS;

  /** The verdicts expire meanwhile. */
  @Test
  void aTopUpAcrossABridgedCutLiftsNothingThenOrLater() {
    blockAndClearOnce();
    Runnable heal = bridge(_ -> false);
    giveToMost(east(), Kind.ATTACK, PROMISED_MILLIS);

    giveToMost(liars(), Kind.CLEAR, 1_000);
    assertTheWestBlocksFor(3 * LIFE_MILLIS);

    heal.run();
    assertTheWestBlocksFor(2 * PROMISED_MILLIS);
    assertThat(mesh.seats(3, 16)).allMatch(ScriptedMesh::isFresh);
  }

  @Test
  void norIfTheLiarsPassOnTheLogsThatHaveNotAccused() {
    blockAndClearOnce();
    bridge(log -> log >= 7);
    giveToMost(mesh.seats(3, 7), Kind.ATTACK, PROMISED_MILLIS);

    giveToMost(liars(), Kind.CLEAR, 1_000);

    assertTheWestBlocksFor(3 * LIFE_MILLIS);
  }

  @Test
  void norIfItComesBeforeTheCutCanBeNoticed() {
    blockAndClearOnce();
    bridge(_ -> false);
    giveToMost(east(), Kind.ATTACK, 2_000);

    giveToMost(liars(), Kind.CLEAR, 1_000);

    assertTheWestBlocksFor(2 * PROMISED_MILLIS);
  }

  /** It moves their time up to the top-up, which the accusations have outdone too. */
  @Test
  void norIfAnotherHonestClearComesLater() {
    blockAndClearOnce();
    bridge(_ -> false);
    mesh.pass(PROMISED_MILLIS);
    giveToMost(liars(), Kind.CLEAR, 3_000);
    giveToMost(east(), Kind.ATTACK, PROMISED_MILLIS);

    giveToMost(mesh.seats(14, 15), Kind.CLEAR, 1_000);

    assertTheWestBlocksFor(2 * PROMISED_MILLIS);
  }

  @Test
  void norIfOneEasternSeatAnswersAProbeNowAndThen() {
    SimulatedMachine seat = holdTheLiftAndReachOneEasternSeat();
    long startMillis = mesh.meshMillis();
    tamper(
        seat,
        (to, message) -> {
          boolean isOpen = (mesh.meshMillis() - startMillis) % 8_000 < 1_200;
          return to.number() < 9 || (isOpen && message instanceof Echo) ? message : null;
        });

    assertTheWestBlocksFor(3 * PROMISED_MILLIS);
  }

  /** A node that is slow to start answers probes before it passes on any page. */
  @Test
  void norIfOneIsSlowToPassOnItsPages() {
    SimulatedMachine seat = holdTheLiftAndReachOneEasternSeat();
    long readyMillis = mesh.meshMillis() + 8_000;
    tamper(
        seat,
        (_, message) ->
            mesh.meshMillis() >= readyMillis || message instanceof Echo ? message : null);

    assertTheWestBlocksFor(3 * PROMISED_MILLIS);
  }

  @Test
  void norIfOneComesBackWiped() {
    bringOneEasternSeatBackWiped();

    assertTheWestBlocksFor(3 * PROMISED_MILLIS);
  }

  @Test
  void norOnceTheVerdictsHaveExpired() {
    bringOneEasternSeatBackWiped();

    assertTheWestBlocksFor(3 * LIFE_MILLIS);
  }

  /** It answers the question for its heads too, and only its pages are late. */
  @Test
  void norIfOneNamesPagesThatAreSlowToCome() {
    SimulatedMachine seat = holdTheLiftAndReachOneEasternSeat();
    long readyMillis = mesh.meshMillis() + 8_000;
    tamper(
        seat,
        (_, message) ->
            mesh.meshMillis() >= readyMillis
                    || message instanceof Echo
                    || message instanceof GossipMessage.Offer
                ? message
                : null);

    assertTheWestBlocksFor(3 * PROMISED_MILLIS);
  }

  private void bringOneEasternSeatBackWiped() {
    SimulatedMachine seat = holdTheLiftAndReachOneEasternSeat();
    mesh.separate(List.of(seat), mesh.seats(3, 8));
    seat.kill();
    seat.disk().damage(1);
    hideTheEast(8, _ -> false);
    seat.start();
  }

  private SimulatedMachine holdTheLiftAndReachOneEasternSeat() {
    blockAndClearOnce();
    Runnable heal = bridge(_ -> false);
    giveToMost(east(), Kind.ATTACK, PROMISED_MILLIS);
    giveToMost(liars(), Kind.CLEAR, 1_000);
    assertTheWestBlocksFor(PROMISED_MILLIS);
    mesh.separate(mesh.seats(3, 8), west());
    heal.run();
    return east().getLast();
  }

  @Test
  void norIfTheClearTheAccusationsAndTheTopUpComeWithinSeconds() {
    block();
    bridge(_ -> false);
    mesh.pass(PROMISED_MILLIS);
    giveToMost(mesh.seats(15, 16), Kind.CLEAR, 1_500);
    giveToMost(east(), Kind.ATTACK, 1_500);

    giveToMost(liars(), Kind.CLEAR, 1_000);

    assertTheWestBlocksFor(PROMISED_MILLIS);
  }

  /** The west is cut off from the liars too, and only they come back. */
  @ParameterizedTest
  @CsvSource({"5000, 0", "20000, 0", "20000, 10000"})
  void aTopUpAfterAShortCutLiftsNothing(long cutMillis, long laterMillis) {
    blockAndClearOnce();
    Runnable heal = mesh.cut(west());
    giveToMost(east(), Kind.ATTACK, cutMillis);
    bridge(_ -> false);
    heal.run();
    mesh.pass(laterMillis);

    post(liars(), Kind.CLEAR, PREFIX, 100);

    assertTheWestBlocksFor(2 * LIFE_MILLIS);
  }

  @Test
  void withFiveSeatsDeadFourClearsWaitAndSevenLift() {
    blockAndClearOnce();
    mesh.seats(3, 8).forEach(SimulatedMachine::kill);
    mesh.pass(PROMISED_MILLIS);

    post(mesh.seats(9, 12), Kind.CLEAR, PREFIX, 100);
    mesh.pass(PROMISED_MILLIS);

    assertTheLiftWaitsAtFreshNodesUntil(7, west());
  }

  /** That one must not make a fourth that is out of reach. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withThreeDeadFourLiftThoughAnotherHasStartedAgain(boolean isWiped) {
    blockAndClearOnce();
    mesh.seats(3, 6).forEach(SimulatedMachine::kill);
    SimulatedMachine restarted = east().getLast();
    restarted.kill();
    if (isWiped) {
      restarted.disk().damage(1);
    }
    mesh.start(List.of(restarted));

    post(mesh.seats(9, 12), Kind.CLEAR, PREFIX, 100);

    assertTheWestLiftsInTime();
    assertThat(listing(List.of(restarted), PREFIX)).isEmpty();
  }

  @Test
  void orThoughAForkerHasLostItsDisk() {
    blockAndClearOnce();
    mesh.seats(3, 6).forEach(SimulatedMachine::kill);
    SimulatedMachine liar = liars().getFirst();
    StolenLog.fork(mesh, liar, west().getFirst());
    wipe(liar);
    mesh.pass(PROMISED_MILLIS);
    assertThat(west().getFirst().core().status().forked()).as("set-up").contains(0);

    post(mesh.seats(9, 12), Kind.CLEAR, PREFIX, 100);

    assertTheWestLiftsInTime();
  }

  /** The west gets the same messages as in a quick top-up, and nobody lies. */
  @Test
  void clearsThatTakeThreeSecondsWaitWithSixDead() {
    block();
    east().forEach(SimulatedMachine::kill);
    mesh.pass(PROMISED_MILLIS);
    giveToMost(mesh.seats(15, 16), Kind.CLEAR, 3_000);

    post(liars(), Kind.CLEAR, PREFIX, 100);
    mesh.pass(PROMISED_MILLIS);

    assertTheLiftWaitsAtFreshNodesUntil(7, west());
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 2_500})
  void sevenLiftWithSixDeadHoweverSlowlyTheyCome(long gapMillis) {
    block();
    east().forEach(SimulatedMachine::kill);
    mesh.pass(PROMISED_MILLIS);

    for (SimulatedMachine node : west()) {
      mesh.pass(gapMillis);
      assertThat(blocking(west(), PREFIX)).hasSize(7).allMatch(ScriptedMesh::isFresh);
      post(List.of(node), Kind.CLEAR, PREFIX, 100);
    }

    assertTheWestLiftsInTime();
  }

  @ParameterizedTest
  @ValueSource(ints = {4_600, 4_800, 4_900, 6_700, 6_900})
  void nodesAgreeOnClearsThatAreSecondsApart(int gapMillis) {
    block();
    east().forEach(SimulatedMachine::kill);
    mesh.pass(PROMISED_MILLIS);
    giveToMost(mesh.seats(15, 16), Kind.CLEAR, gapMillis);

    giveToMost(mesh.seats(9, 12), Kind.CLEAR, PROMISED_MILLIS);

    assertThat(blocking(west(), PREFIX).size()).isIn(0, 7);
  }

  /** The west sees just what it does in the first test. */
  @Test
  void slowClearsWithSixDeadWaitUntilThreeAreBack() {
    completeSlowClearsWithSixDead();
    mesh.pass(PROMISED_MILLIS);
    assertThat(blocking(west(), PREFIX)).hasSize(7).allMatch(ScriptedMesh::isFresh);

    mesh.seats(3, 6).forEach(SimulatedMachine::start);

    assertTheWestLiftsInTime();
  }

  @Test
  void theyKeepNobodyStaleAndStillLiftIfTheyWaitForAWholeLife() {
    lifeMillis = 600_000;
    completeSlowClearsWithSixDead();
    mesh.pass(PROMISED_MILLIS);

    mesh.await(() -> !west().stream().allMatch(ScriptedMesh::isFresh), 740_000);
    assertThat(blocking(west(), PREFIX)).hasSize(7).allMatch(ScriptedMesh::isFresh);

    east().forEach(SimulatedMachine::start);
    mesh.pass(2 * PROMISED_MILLIS);
    assertThat(freshWithout(west(), PREFIX)).isEqualTo(west());
  }

  @Test
  void slowClearsWithSixDeadMakeNobodyStale() {
    completeSlowClearsWithSixDead();
    mesh.pass(PROMISED_MILLIS);

    assertTheLiftWaitsAtFreshNodesUntil(7, west());
  }

  private void completeSlowClearsWithSixDead() {
    blockAndClearOnce();
    east().forEach(SimulatedMachine::kill);
    mesh.pass(PROMISED_MILLIS);
    post(liars(), Kind.CLEAR, PREFIX, 100);
  }

  private void block() {
    mesh = ScriptedMesh.of(16, new Rules(0.21, lifeMillis, 10 * lifeMillis));
    mesh.start(mesh.seats(0, 16));
    giveToMost(west(), Kind.ATTACK, PROMISED_MILLIS);
    assertThat(blocking(west(), PREFIX)).as("set-up").hasSize(7);
  }

  private void blockAndClearOnce() {
    block();
    giveToMost(mesh.seats(15, 16), Kind.CLEAR, 6_000);
  }

  private Runnable bridge(IntPredicate isPassedOn) {
    hideTheEast(9, isPassedOn);
    return mesh.separate(east(), west());
  }

  private void hideTheEast(int fromSeat, IntPredicate isPassedOn) {
    Colluders.of(mesh, liars())
        .hide((to, log, _) ->
            to.number() >= fromSeat && log >= 3 && log < 9 && !isPassedOn.test(log));
  }

  private void giveToMost(List<SimulatedMachine> reporters, Kind kind, long millis) {
    mesh.giveToMost(reporters, kind, PREFIX, millis);
  }

  private void assertTheWestBlocksFor(long millis) {
    long startMillis = mesh.meshMillis();
    mesh.await(() -> blocking(west(), PREFIX).size() < 7, millis);
    assertThat(blocking(west(), PREFIX))
        .as("after %d ms", mesh.meshMillis() - startMillis)
        .hasSize(7);
  }

  private void assertTheWestLiftsInTime() {
    mesh.pass(PROMISED_MILLIS);
    assertThat(listing(west(), PREFIX)).isEmpty();
    assertThat(west()).allMatch(ScriptedMesh::isFresh);
  }

  private List<SimulatedMachine> liars() {
    return mesh.seats(0, 3);
  }

  private List<SimulatedMachine> east() {
    return mesh.seats(3, 9);
  }

  private List<SimulatedMachine> west() {
    return mesh.seats(9, 16);
  }

  /** So many clears need no liar. */
  private void assertTheLiftWaitsAtFreshNodesUntil(int clears, List<SimulatedMachine> nodes) {
    assertThat(blocking(nodes, PREFIX)).isEqualTo(nodes).allMatch(ScriptedMesh::isFresh);

    post(nodes.subList(0, clears), Kind.CLEAR, PREFIX, 100);
    mesh.pass(PROMISED_MILLIS);

    assertThat(freshWithout(nodes, PREFIX)).isEqualTo(nodes);
  }
}
