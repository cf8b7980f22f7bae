package repmesh.lab.sim.world;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.sim.world.DirectedMesh.PROMISED_MILLIS;
import static repmesh.lab.sim.world.DirectedMesh.blocking;
import static repmesh.lab.sim.world.DirectedMesh.post;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.custody.Outcome;
import repmesh.core.log.Header;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Profile;
import repmesh.core.wire.Message;
import repmesh.testing.KnownBug;

/**
 * Clears that are completed while seats are out of reach. Of 16 seats, 0 to 2 may lie, the next six
 * are the east, and the other seven the west. A quorum takes four, and a verdict lives a minute.
 */
class HiddenAccusationsTest {
  private static final Prefix PREFIX = Prefix.parse("192.0.2.0/24");
  private static final long LIFE_MILLIS = 60_000;

  private DirectedMesh mesh = DirectedMesh.of(16);
  private long lifeMillis = LIFE_MILLIS;

  /** The tally's evidence goes meanwhile, and leaves the clears to a recount. */
  @Test
  void aTopUpAcrossABridgedCutLiftsNothingThenOrLater() {
    blockAndClearOnce(false);
    Runnable heal = bridge(_ -> false);
    acknowledge(east(), Kind.ATTACK, PROMISED_MILLIS);

    acknowledge(liars(), Kind.CLEAR, 1_000);
    assertTheWestBlocksFor(3 * LIFE_MILLIS);

    heal.run();
    assertTheWestBlocksFor(2 * PROMISED_MILLIS);
    assertThat(mesh.seats(3, 16)).allMatch(DirectedMesh::isFresh);
  }

  @Test
  void norIfTheLiarsPassOnTheLogsThatHaveNotAccused() {
    blockAndClearOnce(false);
    bridge(log -> log >= 7);
    acknowledge(mesh.seats(3, 7), Kind.ATTACK, PROMISED_MILLIS);

    acknowledge(liars(), Kind.CLEAR, 1_000);

    assertTheWestBlocksFor(3 * LIFE_MILLIS);
  }

  @Test
  void norIfItComesBeforeTheCutCanBeNoticed() {
    blockAndClearOnce(false);
    bridge(_ -> false);
    acknowledge(east(), Kind.ATTACK, 2_000);

    acknowledge(liars(), Kind.CLEAR, 1_000);

    assertTheWestBlocksFor(2 * PROMISED_MILLIS);
  }

  /** It moves their time up to the top-up, which the accusations have outdone too. */
  @Test
  void norIfAnotherHonestClearComesLater() {
    blockAndClearOnce(false);
    bridge(_ -> false);
    mesh.pass(PROMISED_MILLIS);
    acknowledge(liars(), Kind.CLEAR, 3_000);
    acknowledge(east(), Kind.ATTACK, PROMISED_MILLIS);

    acknowledge(mesh.seats(14, 15), Kind.CLEAR, 1_000);

    assertTheWestBlocksFor(2 * PROMISED_MILLIS);
  }

  @Test
  void norIfOneEasternSeatAnswersAProbeNowAndThen() {
    Machine seat = holdTheLiftAndReachOneEasternSeat();
    long startMillis = mesh.meshMillis();
    seat.tamper((to, message) -> {
      boolean isOpen = (mesh.meshMillis() - startMillis) % 8_000 < 1_200;
      return to.number() < 9 || (isOpen && message instanceof Message.Echo) ? message : null;
    });

    assertTheWestBlocksFor(3 * PROMISED_MILLIS);
  }

  /** A node that is slow to start answers probes before it passes on any page. */
  @Test
  void norIfOneIsSlowToPassOnItsPages() {
    Machine seat = holdTheLiftAndReachOneEasternSeat();
    long readyMillis = mesh.meshMillis() + 8_000;
    seat.tamper((_, message) ->
        mesh.meshMillis() >= readyMillis || message instanceof Message.Echo ? message : null);

    assertTheWestBlocksFor(3 * PROMISED_MILLIS);
  }

  @Test
  void norIfOneComesBackWiped() {
    bringOneEasternSeatBackWiped();

    assertTheWestBlocksFor(3 * PROMISED_MILLIS);
  }

  @Test
  void norOnceARecountHasTakenOverFromTheTally() {
    bringOneEasternSeatBackWiped();

    assertTheWestBlocksFor(3 * LIFE_MILLIS);
  }

  /** It answers the question for its heads too, and only its pages are late. */
  @Test
  void norIfOneNamesPagesThatAreSlowToCome() {
    Machine seat = holdTheLiftAndReachOneEasternSeat();
    long readyMillis = mesh.meshMillis() + 8_000;
    seat.tamper((_, message) ->
        mesh.meshMillis() >= readyMillis
                || message instanceof Message.Echo
                || message instanceof Message.NodeSummary
            ? message
            : null);

    assertTheWestBlocksFor(3 * PROMISED_MILLIS);
  }

  private void bringOneEasternSeatBackWiped() {
    Machine seat = holdTheLiftAndReachOneEasternSeat();
    mesh.world().network().separate(List.of(seat), mesh.seats(3, 8));
    seat.kill();
    seat.disk().damage(1);
    liars().forEach(it -> hideTheEast(it, 8, _ -> false));
    seat.start();
  }

  private Machine holdTheLiftAndReachOneEasternSeat() {
    blockAndClearOnce(false);
    Runnable heal = bridge(_ -> false);
    acknowledge(east(), Kind.ATTACK, PROMISED_MILLIS);
    acknowledge(liars(), Kind.CLEAR, 1_000);
    assertTheWestBlocksFor(PROMISED_MILLIS);
    mesh.world().network().separate(mesh.seats(3, 8), west());
    heal.run();
    return east().getLast();
  }

  @Test
  @KnownBug("D9-large")
  void norInAMeshThatHoldsVerdictsBack() {
    blockAndClearOnce(true);
    bridge(_ -> false);
    acknowledge(east(), Kind.ATTACK, PROMISED_MILLIS);

    acknowledge(liars(), Kind.CLEAR, 1_000);

    assertTheWestBlocksFor(2 * PROMISED_MILLIS);
  }

  @Test
  @KnownBug("D9-quick")
  void norIfTheClearTheAccusationsAndTheTopUpComeWithinSeconds() {
    block(false);
    bridge(_ -> false);
    mesh.pass(PROMISED_MILLIS);
    acknowledge(mesh.seats(15, 16), Kind.CLEAR, 1_500);
    acknowledge(east(), Kind.ATTACK, 1_500);

    acknowledge(liars(), Kind.CLEAR, 1_000);

    assertTheWestBlocksFor(PROMISED_MILLIS);
  }

  /** The west is cut off from the liars too, and only they come back. */
  @ParameterizedTest
  @CsvSource({"false, 5000, 0", "false, 20000, 0", "true, 5000, 0", "true, 20000, 10000"})
  void aTopUpAfterAShortCutLiftsNothing(boolean holdsBack, long cutMillis, long laterMillis) {
    blockAndClearOnce(holdsBack);
    Runnable heal = mesh.world().network().cut(west(), Network.Way.BOTH);
    acknowledge(east(), Kind.ATTACK, cutMillis);
    bridge(_ -> false);
    heal.run();
    mesh.pass(laterMillis);

    post(liars(), Kind.CLEAR, PREFIX, 100);

    assertTheWestBlocksFor(2 * LIFE_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void slowClearsLiftInTimeWithFiveSeatsDead(boolean holdsBack) {
    blockAndClearOnce(holdsBack);
    mesh.seats(3, 8).forEach(Machine::kill);
    mesh.pass(PROMISED_MILLIS);

    post(mesh.seats(9, 12), Kind.CLEAR, PREFIX, 100);

    assertTheWestLiftsInTime();
  }

  /** The last seat is restarted meanwhile. A wiped one must not make a sixth that is away. */
  @ParameterizedTest
  @CsvSource({"5, false", "4, true"})
  void alsoIfAnotherHasStartedAgainMeanwhile(int dead, boolean isWiped) {
    blockAndClearOnce(false);
    mesh.seats(3, 3 + dead).forEach(Machine::kill);
    Machine restarted = east().getLast();
    restarted.kill();
    if (isWiped) {
      restarted.disk().damage(1);
    }
    mesh.start(List.of(restarted));

    post(mesh.seats(9, 12), Kind.CLEAR, PREFIX, 100);

    assertTheWestLiftsInTime();
    assertThat(blocking(List.of(restarted), PREFIX)).isEmpty();
  }

  @Test
  void orIfAForkerSaysThatItHasLostItsDisk() {
    blockAndClearOnce(false);
    mesh.seats(3, 8).forEach(Machine::kill);
    Machine liar = liars().getFirst();
    var other = mesh.page(liar, Header.origin(0), mesh.meshMillis(), News.NONE);
    west().forEach(it -> DirectedMesh.send(liar, it, new Message.Relay(List.of(other))));
    long lostMillis = mesh.meshMillis();
    liar.tamper((_, message) ->
        message instanceof Message.Echo it
            ? new Message.Echo(it.nonce(), it.wallMillis(), it.meshMillis(), 0, 0, lostMillis)
            : message);
    mesh.pass(PROMISED_MILLIS);
    assertThat(west().getFirst().node().status().forked()).as("set-up").contains(0);

    post(mesh.seats(9, 12), Kind.CLEAR, PREFIX, 100);

    assertTheWestLiftsInTime();
  }

  /** The west gets the same messages as in the case of D9-quick, and nobody lies. */
  @Test
  void clearsThatTakeThreeSecondsLiftInTimeWithSixDead() {
    block(false);
    east().forEach(Machine::kill);
    mesh.pass(PROMISED_MILLIS);
    acknowledge(mesh.seats(15, 16), Kind.CLEAR, 3_000);

    post(liars(), Kind.CLEAR, PREFIX, 100);

    assertTheWestLiftsInTime();
  }

  /** Either they come together, or they are a quorum without the liars. */
  @ParameterizedTest
  @CsvSource({"4, 0", "7, 2500"})
  void soDoSomeWithSixDead(int clears, long gapMillis) {
    block(false);
    east().forEach(Machine::kill);
    mesh.pass(PROMISED_MILLIS);

    for (Machine node : west().subList(0, clears)) {
      mesh.pass(gapMillis);
      post(List.of(node), Kind.CLEAR, PREFIX, 100);
    }

    assertTheWestLiftsInTime();
  }

  /** Some nodes take them for quick enough and some do not. */
  @ParameterizedTest
  @ValueSource(ints = {4_600, 4_800, 4_900, 6_700, 6_900})
  void nodesAgreeOnClearsThatAreJustQuickEnough(int gapMillis) {
    block(false);
    east().forEach(Machine::kill);
    mesh.pass(PROMISED_MILLIS);
    acknowledge(mesh.seats(15, 16), Kind.CLEAR, gapMillis);

    acknowledge(mesh.seats(9, 12), Kind.CLEAR, PROMISED_MILLIS);

    assertThat(blocking(west(), PREFIX).size()).isIn(0, 7);
  }

  /** The west sees just what it does in the first test. */
  @Test
  void slowClearsWithSixDeadWaitAtStaleNodesUntilOneIsBack() {
    completeSlowClearsWithSixDead();
    mesh.pass(PROMISED_MILLIS);
    assertThat(blocking(west(), PREFIX)).hasSize(7).noneMatch(DirectedMesh::isFresh);

    east().getFirst().start();

    assertTheWestLiftsInTime();
  }

  @Test
  void theyStayStaleOnceTheClearsHaveLeftTheTally() {
    lifeMillis = 600_000;
    completeSlowClearsWithSixDead();
    mesh.pass(PROMISED_MILLIS);

    mesh.world()
        .timeline()
        .runUntil(() -> west().stream().anyMatch(DirectedMesh::isFresh), 740_000);
    assertThat(blocking(west(), PREFIX)).hasSize(7).noneMatch(DirectedMesh::isFresh);

    east().forEach(Machine::start);
    mesh.pass(2 * PROMISED_MILLIS);
    assertTheWestLiftsInTime();
  }

  @Test
  @KnownBug("D9-late")
  void slowClearsLiftInTimeWithSixDead() {
    completeSlowClearsWithSixDead();

    assertTheWestLiftsInTime();
  }

  private void completeSlowClearsWithSixDead() {
    blockAndClearOnce(false);
    east().forEach(Machine::kill);
    mesh.pass(PROMISED_MILLIS);
    post(liars(), Kind.CLEAR, PREFIX, 100);
  }

  private void block(boolean holdsBack) {
    Profile profile = holdsBack ? Profile.scaledDown(15, 2, 1) : Profile.STANDARD;
    mesh =
        new DirectedMesh(
            new World(
                IntStream.range(0, 16).map(seat -> seat % 4).boxed().toList(),
                new Rules(0.21, lifeMillis, 10 * lifeMillis, profile),
                Physics.TYPICAL,
                new SplittableRandom(1),
                Trace.NONE));
    mesh.start(mesh.seats(0, 16));
    acknowledge(west(), Kind.ATTACK, PROMISED_MILLIS);
    assertThat(blocking(west(), PREFIX)).as("set-up").hasSize(7);
  }

  private void blockAndClearOnce(boolean holdsBack) {
    block(holdsBack);
    acknowledge(mesh.seats(15, 16), Kind.CLEAR, 6_000);
  }

  private Runnable bridge(IntPredicate isPassedOn) {
    liars().forEach(liar -> hideTheEast(liar, 9, isPassedOn));
    return mesh.world().network().separate(east(), west());
  }

  private static void hideTheEast(Machine liar, int fromSeat, IntPredicate isPassedOn) {
    IntPredicate isHidden = log -> log >= 3 && log < 9 && !isPassedOn.test(log);
    liar.tamper((to, message) -> {
      if (to.number() < fromSeat) {
        return message;
      }
      return message instanceof Message.Stretch it
          ? new Message.Stretch(
              it.request(),
              it.pages().stream().filter(page -> !isHidden.test(page.header().reporter())).toList())
          : FreshButWrongTest.withoutNewsOf(isHidden, message);
    });
  }

  private void acknowledge(List<Machine> reporters, Kind kind, long millis) {
    List<Outcome> outcomes = post(reporters, kind, PREFIX, 100);
    mesh.pass(millis);
    assertThat(outcomes)
        .as("set-up")
        .hasSameSizeAs(reporters)
        .allMatch(Outcome.Acknowledged.class::isInstance);
  }

  private void assertTheWestBlocksFor(long millis) {
    long startMillis = mesh.meshMillis();
    mesh.world().timeline().runUntil(() -> blocking(west(), PREFIX).size() < 7, millis);
    assertThat(blocking(west(), PREFIX))
        .as("after %d ms", mesh.meshMillis() - startMillis)
        .hasSize(7);
  }

  private void assertTheWestLiftsInTime() {
    mesh.pass(PROMISED_MILLIS);
    assertThat(blocking(west(), PREFIX)).isEmpty();
    assertThat(west()).allMatch(DirectedMesh::isFresh);
  }

  private List<Machine> liars() {
    return mesh.seats(0, 3);
  }

  private List<Machine> east() {
    return mesh.seats(3, 9);
  }

  private List<Machine> west() {
    return mesh.seats(9, 16);
  }
}
