package repmesh.lab.sim.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.decision.State;
import repmesh.core.log.Category;
import repmesh.core.log.ContestAnswer;
import repmesh.core.log.Entry;
import repmesh.core.log.Excerpt;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Page;
import repmesh.core.log.Prefix;
import repmesh.core.log.SealedHeader;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Profile;
import repmesh.core.sync.Condition;
import repmesh.core.wire.Message;
import repmesh.testing.KnownBug;

/**
 * Nine of 25 seats are dead. The test goes on with their logs, so it chooses what they leave
 * untold, who holds it, and when they fall silent. A block takes six seats.
 */
class SilentReportersTest {
  private static final int SEATS = 25;
  private static final int GHOSTS = 9;
  private static final Prefix ATTACKER = Prefix.parse("198.51.100.0/24");
  private static final Entry ACCUSATION = accusation(ATTACKER, 100);
  private static final Entry CLEAR = new Entry(Kind.CLEAR, ATTACKER, Category.SCAN, 100);

  private final World world =
      new World(
          IntStream.range(0, SEATS).map(seat -> seat % 4).boxed().toList(),
          new Rules(0.21, 300_000, 60_000, Profile.scaledDown(SEATS, SEATS, 1).leavingUntold(12)),
          new Physics(60, 5, 5, 50, false),
          new SplittableRandom(1),
          Trace.NONE);
  private final List<Machine> live = world.members().subList(GHOSTS, SEATS);
  private final ScriptedLogs logs = new ScriptedLogs(world);

  SilentReportersTest() {
    world.members().forEach(Machine::start);
    runFor(8_000);
    ghosts(GHOSTS).forEach(logs::killAndTakeOver);
    runFor(200);
  }

  @Test
  void aQuorumThatDiesBeforeItHasToldAnythingBlocks() {
    ghosts(6).forEach(ghost -> log(ghost, List.of(ACCUSATION), News.NONE, live));

    assertAllBlockInTime();
  }

  @Test
  void alsoInTimeInASlowMesh() {
    aQuorumDiesUntoldInASlowMesh();

    assertAllBlockInTime();
  }

  /** The prefix looks cold, so no node knows that it waits for anything. */
  @Test
  void orElseNoNodeIsFresh() {
    aQuorumDiesUntoldInASlowMesh();

    runFor(10_000);

    assertThat(live).noneMatch(it -> it.saysFresh() && !blocks(it));
  }

  @Test
  void alsoIfTheirLastSecondsAreMoreThanAHolderMayPassOnEarly() {
    aQuorumDiesInABurstInASlowMesh();

    assertAllBlockInTime();
  }

  @Test
  @KnownBug("T5")
  void alsoIfLiarsHaveUsedUpTheEarlyTurns() {
    liarsUseUpTheEarlyTurnsAndAQuorumDies();

    assertAllBlockInTime();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void andThenNoNodeIsFreshWithoutTheBlock(boolean hasEarlyTurns) {
    if (hasEarlyTurns) {
      aQuorumDiesInABurstInASlowMesh();
    } else {
      liarsUseUpTheEarlyTurnsAndAQuorumDies();
    }

    runFor(10_000);
    world
        .timeline()
        .runUntil(() -> live.stream().anyMatch(it -> it.saysFresh() && !blocks(it)), 30_000);

    assertThat(live).allMatch(it -> it.saysFresh() && blocks(it));
  }

  /** The keeper cannot write, so no holder can be quick enough. */
  @Test
  void norWhileTheLastSecondsOfTheDeadMayStillBeOnTheirWay() {
    aQuorumDiesUntoldInASlowMesh();
    List<Machine> keepers = ghosts(6).stream().map(this::keeperOf).distinct().toList();
    keepers.forEach(it -> it.disk().setFull(true));

    runFor(10_000);
    assertThat(live).noneMatch(it -> it.saysFresh() && !blocks(it));

    keepers.forEach(it -> it.disk().setFull(false));
    runFor(30_000);
    assertThat(live).allMatch(it -> it.saysFresh() && blocks(it));
  }

  /** They have left nothing untold, but the prefix lacks so few. */
  @Test
  void seatsThatStopMakeNoHealthyNodeStale() {
    world.network().setSlower(500);
    heartbeats(ghosts(6), 30, News.NONE);

    accuse(live.subList(0, 4));

    world.timeline().runUntil(() -> !live.stream().allMatch(Machine::saysFresh), 20_000);
    assertThat(live).allMatch(Machine::saysFresh);
  }

  @Test
  void settledVerdictsWaitForMinutesUntilTheirPrefixWarms() {
    ghosts(3).forEach(ghost -> log(ghost, amongOthers(ACCUSATION), News.NONE, live));
    heartbeats(ghosts(3), 8, News.NONE);
    runFor(120_000);
    assertThat(total("excerpts_carried")).isZero();

    accuse(live.subList(0, 3));

    assertAllBlockInTime();
    runFor(20_000);
    assertThat(total("excerpts_carried")).isEqualTo(3);
    assertThat(total("verdicts_passed_on")).isEqualTo(3L * live.size());
  }

  @Test
  void aReporterThatStillSpeaksIsLeftToTellForItself() {
    ghosts(3).forEach(ghost -> log(ghost, List.of(ACCUSATION), News.NONE, live));
    accuse(live.subList(0, 3));
    heartbeats(ghosts(3), 15, News.NONE);

    assertThat(total("excerpts_carried")).isZero();
    assertThat(live).noneMatch(SilentReportersTest::blocks);
    assertAllBlockInTime();
  }

  @Test
  void aReporterThatSaysItIsBehindIsSpokenFor() {
    ghosts(3).forEach(ghost -> log(ghost, List.of(ACCUSATION), News.NONE, live));
    heartbeats(ghosts(3), 8, News.NONE);
    accuse(live.subList(0, 3));
    heartbeats(ghosts(3), 10, News.NONE.owing(News.Owes.ANYTHING));

    assertThat(live).allMatch(SilentReportersTest::blocks);
  }

  @Test
  void ofAReporterThatIsBehindOnlyWithTheNewsOnlyWhatIsWantedIsPassedOn() {
    ghosts(3).forEach(ghost -> log(ghost, amongOthers(ACCUSATION), News.NONE, live));
    heartbeats(ghosts(3), 6, News.NONE);
    News behind = News.NONE.owing(News.Owes.WANTED_PREFIXES);
    for (int second = 0; second < 15; second++) {
      List<Entry> cold = List.of(accusation(Prefix.v4(11 << 24 | second, 32), 50));
      ghosts(3).forEach(ghost -> log(ghost, cold, behind, live));
      runFor(1_000);
    }
    assertThat(total("excerpts_carried")).isZero();

    accuse(live.subList(0, 3));
    heartbeats(ghosts(3), 8, behind);

    assertThat(live).allMatch(SilentReportersTest::blocks);
  }

  /** The other witnesses are alive and ahead in line, and have nothing or say nothing. */
  @Test
  void oneHonestHolderIsEnoughThoughItIsNoWitness() {
    ghosts(6).forEach(it -> log(it, amongOthers(ACCUSATION), News.NONE, List.of(keeperOf(it))));

    assertAllBlockInTime();
  }

  @Test
  void aHolderThatRestartsStillSpeaksAndOneThatWasWipedCountsTheSame() {
    Machine holder = live.getLast();
    ghosts(3).forEach(ghost -> log(ghost, List.of(ACCUSATION), News.NONE, List.of(holder)));
    heartbeats(ghosts(3), 8, News.NONE);
    holder.kill();
    holder.start();
    runFor(15_000);
    accuse(live.subList(0, 3));
    assertAllBlockInTime();

    Machine wiped = live.get(5);
    wiped.kill();
    wiped.disk().damage(1);
    wiped.start();
    runFor(20_000);

    assertThat(live).allMatch(it -> support(it) == 6.0 / SEATS);
  }

  @Test
  void aVerdictThatComesBothWaysCountsOnce() {
    ghosts(4).forEach(ghost -> log(ghost, List.of(ACCUSATION), News.NONE, live));
    runFor(8_000);
    assertThat(live).allMatch(it -> support(it) == 4.0 / SEATS);

    var late = new News(List.of(new News.Item(Kind.ATTACK, ATTACKER, 100, 8_000)), List.of());
    ghosts(4).forEach(ghost -> log(ghost, List.of(), late, live));
    runFor(8_000);

    assertThat(live).allMatch(it -> support(it) == 4.0 / SEATS && !blocks(it));
  }

  @Test
  void aHoldLastsAsLongAsTheUntoldVerdictsEarn() {
    accuse(live);
    assertAllBlockInTime();
    runFor(170_000);
    long accusedMillis = world.wallMillis();
    ghosts(6).forEach(ghost -> log(ghost, List.of(ACCUSATION), News.NONE, live));
    runFor(60_000);
    assertThat(total("excerpts_carried")).as("while the prefix needs no more").isZero();

    runFor(90_000);

    assertThat(live)
        .allMatch(it -> it.node().blocks().getFirst().untilMillis() == accusedMillis + 360_000);
  }

  /** The clears are a quorum from the time of the first, which the dead have answered since. */
  @ParameterizedTest
  @ValueSource(ints = {1, 4, 5})
  void oldClearsThatAreToppedUpNeverLiftWhatTheDeadHaveAccusedSince(int oldClears) {
    accuse(live);
    assertAllBlockInTime();
    runFor(20_000);
    post(live.subList(0, oldClears), CLEAR);
    runFor(20_000);
    ghosts(6).forEach(ghost -> log(ghost, List.of(ACCUSATION), News.NONE, live));
    runFor(20_000);

    post(live.subList(oldClears, 6), CLEAR);

    world.timeline().runUntil(() -> !live.stream().allMatch(SilentReportersTest::blocks), 15_000);
    assertThat(live).allMatch(SilentReportersTest::blocks);
  }

  /** Liars can warm whatever a dead accuser has logged, and so empty the buckets of its log. */
  @Test
  void whatALiftWaitsForIsPassedOnThoughTheBucketOfItsLogIsEmpty() {
    accuse(live);
    assertAllBlockInTime();
    runFor(5_000);
    post(live.subList(0, 2), CLEAR);
    Machine flooded = world.machine(0);
    List<Machine> holder = List.of(keeperOf(flooded));
    News behind = News.NONE.owing(News.Owes.ANYTHING);
    var random = new SplittableRandom(2);
    for (int page = 0; page < 4; page++) {
      List<Entry> flood =
          random.ints(9_000).mapToObj(address -> accusation(Prefix.v4(address, 32), 1)).toList();
      log(flooded, flood, behind, holder);
      runFor(200);
    }
    runFor(8_000);
    log(flooded, List.of(ACCUSATION), behind, holder);
    ghosts(6).subList(1, 6).forEach(ghost -> log(ghost, List.of(ACCUSATION), News.NONE, live));
    runFor(2_000);

    post(live.subList(2, 6), CLEAR);

    world.timeline().runUntil(() -> !live.stream().allMatch(SilentReportersTest::blocks), 15_000);
    assertThat(live).allMatch(SilentReportersTest::blocks);
  }

  /** The witnesses have heard of those pages, and must not answer for them. */
  @Test
  void norIfOnlyAKeeperHoldsWhatTheyHaveAccusedSince() {
    accuse(live);
    assertAllBlockInTime();
    runFor(5_000);
    post(live.subList(0, 2), CLEAR);
    runFor(2_000);
    Machine keeper = live.getLast();
    ghosts(6).forEach(ghost -> log(ghost, List.of(ACCUSATION), News.NONE, List.of(keeper)));
    runFor(5_000);

    keeper.pause();
    post(live.subList(2, 6), CLEAR);
    runFor(8_000);

    assertThat(live.subList(0, 6)).allMatch(SilentReportersTest::blocks);
  }

  /** No more logs are in doubt than can be liars'. The witnesses have the pages after the gap. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLiftWaitsForPagesThatTheWitnessesLackAndComesIfTheyHoldNoAccusation(boolean accuses) {
    accuse(live);
    assertAllBlockInTime();
    runFor(5_000);
    post(live.subList(0, 2), CLEAR);
    runFor(2_000);
    Machine keeper = live.getLast();
    List<Entry> entries = List.of(accuses ? ACCUSATION : accusation(Prefix.v4(11 << 24, 32), 1));
    ghosts(2).forEach(ghost -> log(ghost, entries, News.NONE, List.of(keeper)));
    keeper.pause();
    ghosts(2).forEach(ghost -> log(ghost, List.of(), News.NONE, live.subList(0, 15)));
    accuse(live.subList(6, 10));
    runFor(5_000);

    post(live.subList(2, 6), CLEAR);
    world.timeline().runUntil(() -> !blocks(live.getFirst()), 15_000);
    assertThat(live.subList(0, 15)).allMatch(it -> blocks(it) && !it.saysFresh());

    keeper.resume();
    runFor(25_000);
    assertThat(live).allMatch(it -> it.saysFresh() && blocks(it) == accuses);
  }

  /**
   * Five accusers answer for themselves. Those pages are late at one node, and a sixth's elsewhere.
   */
  @Test
  void witnessesDoNotSpeakForALogThatHasAnsweredThem() {
    assertNoLiftWhereTheAnswersAreLate(2, () -> post(live.subList(2, 6), CLEAR));
  }

  /** They then answer when they are asked for their last page. */
  @Test
  void norDoThoseThatCannotWrite() {
    assertNoLiftWhereTheAnswersAreLate(3, this::fillAllDisksAndTopUp);
  }

  private void fillAllDisksAndTopUp() {
    live.forEach(it -> it.disk().setFull(true));
    var told = new News(List.of(News.Item.of(CLEAR)), List.of());
    ghosts(GHOSTS).subList(6, GHOSTS).forEach(liar -> log(liar, List.of(CLEAR), told, live));
  }

  private void assertNoLiftWhereTheAnswersAreLate(int oldClears, Runnable topUp) {
    accuse(live);
    assertAllBlockInTime();
    runFor(5_000);
    post(live.subList(0, oldClears), CLEAR);
    runFor(2_000);
    ghosts(5).forEach(ghost -> log(ghost, List.of(ACCUSATION), News.NONE, live));
    heartbeats(ghosts(5), 2, News.NONE);
    Machine late = live.getLast();
    List<Machine> others = live.subList(0, live.size() - 1);
    others.forEach(
        it -> it.tamper((to, message) -> to.equals(late) ? withoutGhosts(message) : message));
    late.tamper((_, message) -> withoutGhosts(message));
    Machine sixth = world.machine(5);
    var told = new News(List.of(News.Item.of(ACCUSATION)), List.of());
    give(
        late, sixth, new Message.Relay(List.of(next(sixth, List.of(ACCUSATION), told).bulletin())));

    topUp.run();
    News answer =
        new News(List.of(new News.Item(Kind.ATTACK, ATTACKER, 100, 2_000)), List.of())
            .answering(List.of(new ContestAnswer(ATTACKER, ContestAnswer.Scope.OWN_LOG)));
    for (Machine ghost : ghosts(5)) {
      var relay = new Message.Relay(List.of(next(ghost, List.of(), answer).bulletin()));
      others.forEach(it -> give(it, ghost, relay));
    }

    world.timeline().runUntil(() -> !blocks(late), 7_000);
    assertThat(blocks(late)).isTrue();
  }

  /** The lane is late too. */
  private static @Nullable Message withoutGhosts(Message message) {
    return switch (message) {
      case Message.Relay relay ->
          new Message.Relay(relay.pages().stream().filter(it -> it.reporter() >= GHOSTS).toList());
      case Message.Pulled _, Message.Changes _, Message.Fetched _ -> null;
      default -> message;
    };
  }

  /** Four liars accuse, and seal a page each that nobody gets. That makes them no more. */
  @Test
  void pagesThatLiarsHideHoldUpNoLiftByThemselves() {
    accuse(live);
    assertAllBlockInTime();
    runFor(5_000);
    post(live.subList(0, 2), CLEAR);
    runFor(2_000);
    var told = new News(List.of(News.Item.of(ACCUSATION)), List.of());
    ghosts(4).forEach(liar -> log(liar, amongOthers(ACCUSATION), told, List.of()));
    runFor(5_000);

    post(live.subList(2, 6), CLEAR);
    runFor(10_000);

    assertThat(live).noneMatch(SilentReportersTest::blocks);
  }

  /** Every honest seat is up. One of them is shown each page just after it has missed it. */
  @Test
  void norDoPagesThatTheyHideAndShowInTurns() {
    liarsHidePagesAsAQuorumClears(GHOSTS);

    List<Machine> liars = ghosts(4).subList(1, 4);
    Machine victim =
        live.stream()
            .filter(it -> liars.stream().allMatch(liar -> world.witnessesOf(liar).contains(it)))
            .findFirst()
            .orElseThrow();
    var hidden = new ArrayDeque<Page>();
    for (int turn = 0; turn < 33; turn++) {
      Machine liar = liars.get(turn % 3);
      Page page = next(liar, List.of(ACCUSATION), News.NONE);
      log(liar, List.of(ACCUSATION), News.NONE, List.of());
      hidden.add(page);
      if (hidden.size() == 3) {
        Page shown = hidden.remove();
        Machine author = world.machine(shown.header().reporter());
        give(victim, author, new Message.Keep(shown));
      }
      runFor(300);
    }

    assertThat(live).allMatch(it -> it.saysFresh() && !blocks(it));
  }

  /** Whatever the page holds, five accusers are no quorum. */
  @Test
  void norWithOneSeatDead() {
    liarsHidePagesAsAQuorumClears(GHOSTS - 1);

    runFor(10_000);

    assertThat(live).allMatch(it -> it.saysFresh() && !blocks(it));
  }

  /** For all that a node knows, those logs are honest, and their hidden pages make a quorum. */
  @Test
  @KnownBug("H10")
  void norIfTheyCouldHaveOutdoneTheClearsByAccusing() {
    ghosts(GHOSTS - 1).subList(4, GHOSTS - 1).forEach(Machine::start);
    accuse(live);
    assertAllBlockInTime();
    runFor(12_000);
    post(live.subList(0, 2), CLEAR);
    runFor(2_000);
    accuse(live.subList(6, 8));
    ghosts(4).forEach(liar -> log(liar, List.of(ACCUSATION), News.NONE, List.of()));
    runFor(2_000);

    post(live.subList(2, 6), CLEAR);
    runFor(10_000);

    assertThat(live).allMatch(it -> it.saysFresh() && !blocks(it));
  }

  /** Four seats lie, and the next are back up to that one. One honest seat accuses again. */
  private void liarsHidePagesAsAQuorumClears(int backUpTo) {
    ghosts(backUpTo).subList(4, backUpTo).forEach(Machine::start);
    accuse(live);
    assertAllBlockInTime();
    runFor(12_000);
    post(live.subList(0, 2), CLEAR);
    runFor(2_000);
    accuse(live.subList(6, 7));
    var told = new News(List.of(News.Item.of(ACCUSATION)), List.of());
    log(world.machine(0), amongOthers(ACCUSATION), told, List.of());
    ghosts(4).subList(1, 4).forEach(liar -> log(liar, List.of(ACCUSATION), told, live));
    runFor(2_000);
    post(live.subList(2, 6), CLEAR);
  }

  /** They are enough for a quorum, have not started, and count once all others have answered. */
  @Test
  void aLiftDoesNotWaitForSeatsThatJoinAsItsClearsCome() {
    List<Machine> founders = List.copyOf(world.members());
    ghosts(GHOSTS).forEach(Machine::start);
    runFor(10_000);
    accuse(founders);
    runFor(5_000);
    IntStream.range(0, 7).forEach(seat -> world.addSeat(seat % 4, 7_500));
    founders.getFirst().call(node -> node.enrol(world.roster(), _ -> {}));
    runFor(5_000);
    assertThat(founders).allMatch(SilentReportersTest::blocks);

    post(founders.subList(0, 8), CLEAR);
    runFor(10_000);

    assertThat(founders).noneMatch(SilentReportersTest::blocks);
  }

  /** Their last page is from after the clears, and still has no answer. */
  @ParameterizedTest
  @ValueSource(ints = {0, 600, 1_200})
  void norDoTheyIfTheAccusersDieJustAsTheClearsCome(int lastPageAfterMillis) {
    accuse(live);
    assertAllBlockInTime();
    runFor(20_000);
    post(live.subList(0, 2), CLEAR);
    heartbeats(ghosts(6), 5, News.NONE);
    ghosts(6).forEach(ghost -> log(ghost, List.of(ACCUSATION), News.NONE, live));
    heartbeats(ghosts(6), 10, News.NONE);

    post(live.subList(2, 6), CLEAR);
    runFor(lastPageAfterMillis);
    ghosts(6).forEach(ghost -> log(ghost, List.of(), News.NONE, List.of()));
    world.timeline().runUntil(() -> !live.stream().allMatch(SilentReportersTest::blocks), 15_000);

    assertThat(live).allMatch(SilentReportersTest::blocks);
  }

  @Test
  void holdersWhoseEveryTickIsLateStillSpeakForTheDead() {
    ghosts(3).forEach(ghost -> log(ghost, List.of(ACCUSATION), News.NONE, live));
    heartbeats(ghosts(3), 8, News.NONE);
    accuse(live.subList(0, 3));

    for (int slice = 0; slice < 80; slice++) {
      live.forEach(Machine::pause);
      runFor(200);
      live.forEach(Machine::resume);
      runFor(50);
    }

    assertThat(live).allMatch(SilentReportersTest::blocks);
  }

  /** The one holder is given more than it may pass on, by a liar that never tells. */
  @Test
  void aFloodOfUntoldAccusationsIsCappedAndHoldsUpNoOtherLog() {
    Machine liar = world.machine(GHOSTS - 1);
    Machine holder = keeperOf(liar);
    var random = new SplittableRandom(2);
    for (int page = 0; page < 4; page++) {
      List<Entry> flood =
          random.ints(9_000).mapToObj(address -> accusation(Prefix.v4(address, 32), 1)).toList();
      log(liar, flood, News.NONE.owing(News.Owes.ANYTHING), List.of(holder));
      runFor(200);
    }
    runFor(8_000);
    assertThat(count(holder, "excerpts_carried")).as("of 72").isBetween(25L, 35L);

    ghosts(6).forEach(ghost -> log(ghost, List.of(ACCUSATION), News.NONE, List.of(holder)));

    assertAllBlockInTime();
  }

  /** Its last seconds are more than the one holder may pass on. Nobody lies. */
  @Test
  void aBlockDoesNotWaitForTheBurstInWhichAnAccuserDied() {
    Machine accuser = world.machine(0);
    List<Machine> holder = List.of(soleHolderOf(accuser));
    log(accuser, List.of(ACCUSATION), News.NONE, holder);
    heartbeats(ghosts(1), 8, News.NONE);
    var random = new SplittableRandom(2);
    for (int page = 0; page < 4; page++) {
      List<Entry> burst =
          random.ints(9_000).mapToObj(address -> accusation(Prefix.v4(address, 32), 1)).toList();
      log(accuser, burst, News.NONE, holder);
      runFor(200);
    }
    runFor(10_000);

    accuse(live.subList(0, 5));

    assertAllBlockInTime();
  }

  /** Four liars accuse all that a dead seat had left untold, and its one holder tells it. */
  @Test
  void norForThePrefixesThatColludersHaveMadeWarm() {
    Machine accuser = world.machine(0);
    List<Machine> holder = List.of(soleHolderOf(accuser));
    log(accuser, List.of(ACCUSATION), News.NONE, holder);
    var decoys = new ArrayList<News.Item>();
    for (int page = 0; page < 2_000; page++) {
      Entry cold = accusation(Prefix.v4(11 << 24 | page, 32), 70);
      decoys.add(News.Item.of(cold));
      log(accuser, List.of(cold), News.NONE, holder);
      runFor(6);
    }
    heartbeats(ghosts(1), 8, News.NONE);
    runFor(5_000);
    ghosts(5).subList(1, 5).forEach(it -> log(it, List.of(), new News(decoys, List.of()), live));
    runFor(5_000);

    accuse(live.subList(0, 5));

    assertAllBlockInTime();
  }

  /** They go on with it. But they cannot give a decoy the support of five seats. */
  @Test
  void norWhileTheyKeepAtIt() {
    assertAllBlockWhileColludersWarmDecoys(1);
  }

  /** The attack has no more told support than their decoys, so no holder can tell them apart. */
  @Test
  @KnownBug("L9-colluders")
  void norIfTheAttackLacksSeveralOfTheDead() {
    assertAllBlockWhileColludersWarmDecoys(2);
  }

  private void assertAllBlockWhileColludersWarmDecoys(int deadAccusers) {
    List<Machine> accusers = ghosts(deadAccusers);
    var decoys = new ArrayList<News.Item>();
    accusers.forEach(it -> log(it, List.of(ACCUSATION), News.NONE, List.of(soleHolderOf(it))));
    for (int page = 0; page < 2_400; page++) {
      Entry cold = accusation(Prefix.v4(11 << 24 | page, 32), 70);
      decoys.add(News.Item.of(cold));
      accusers.forEach(it -> log(it, List.of(cold), News.NONE, List.of(keeperOf(it))));
      runFor(6);
    }
    heartbeats(accusers, 8, News.NONE);
    List<Machine> liars = ghosts(GHOSTS).subList(5, GHOSTS);
    liars.forEach(it -> log(it, List.of(), new News(decoys.subList(0, 2_000), List.of()), live));
    runFor(25_000);

    accuse(live.subList(0, 6 - deadAccusers));
    for (int from = 2_000; from < decoys.size(); from += 2) {
      var more = new News(decoys.subList(from, from + 2), List.of());
      liars.forEach(it -> log(it, List.of(), more, live));
      runFor(50);
    }

    assertThat(live).allMatch(SilentReportersTest::blocks);
  }

  /** A trickle always has something waiting for its turn, and a flood empties the buckets. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2_000})
  void liarsWhoseLogsAlwaysOweSomethingDoNotKeepAStalledMeshFromTurningFresh(int entries) {
    live.forEach(Machine::pause);
    runFor(10_000);
    live.forEach(Machine::resume);
    assertThat(live).noneMatch(it -> it.node().condition() == Condition.FRESH);

    var random = new SplittableRandom(2);
    for (int page = 0; page < 30; page++) {
      for (Machine liar : ghosts(4)) {
        List<Entry> untold =
            random
                .ints(page < 8 ? entries : 1)
                .mapToObj(address -> accusation(Prefix.v4(address, 32), 1))
                .toList();
        log(liar, untold, News.NONE.owing(News.Owes.ANYTHING).withRoundsLeft(2), live);
      }
      runFor(400);
    }

    assertThat(live).allMatch(it -> it.node().condition() == Condition.FRESH);
  }

  @Test
  void aCarrierCannotPutWordsIntoAnotherSeatsMouth() {
    Machine liar = world.machine(GHOSTS - 1);
    var excerpts = new ArrayList<Excerpt>();
    for (Machine seat : ghosts(6)) {
      Excerpt genuine = excerptOf(next(seat, List.of(accusation(ATTACKER, 1)), News.NONE));
      Excerpt invented = excerptOf(next(seat, List.of(ACCUSATION), News.NONE));
      var unsigned = new SealedHeader(invented.header(), genuine.page().seal());
      excerpts.add(new Excerpt(genuine.page(), invented.leaves(), invented.proof()));
      excerpts.add(new Excerpt(unsigned, invented.leaves(), invented.proof()));
    }

    log(liar, List.of(), News.NONE.carrying(excerpts), live);
    runFor(3_000);

    assertThat(total("excerpts_refused")).isEqualTo(12L * live.size());
    assertThat(live).allMatch(it -> support(it) == 0);
  }

  /** No honest node holds the quoted pages, and only the victim ever sees the one that quotes. */
  @Test
  void whatAForkerShowsToOneNodeReachesAll() {
    Machine forker = world.machine(GHOSTS - 1);
    Machine victim = live.getFirst();
    List<Excerpt> excerpts =
        ghosts(4).stream().map(it -> excerptOf(next(it, List.of(ACCUSATION), News.NONE))).toList();
    Page shown = next(forker, List.of(), News.NONE.carrying(excerpts));
    Page other = next(forker, List.of(), News.NONE);
    for (Machine node : live) {
      Page page = node.equals(victim) ? shown : other;
      give(node, forker, new Message.Relay(List.of(page.bulletin())));
    }
    runFor(10_000);

    assertThat(live).allMatch(it -> it.node().status().forked().contains(forker.number()));
    assertThat(live).allMatch(it -> support(it) == 4.0 / SEATS);
  }

  @Test
  void whilePagesAreWrittenNoExcerptCountsWithoutOne() {
    show(live.getFirst(), excerptOf(next(world.machine(0), List.of(ACCUSATION), News.NONE)));

    assertThat(live).allMatch(it -> support(it) == 0);
  }

  @Test
  void whileNobodyWritesWhatALiarShowsToOneNodeReachesAllOnceUnlessItIsForged() {
    live.forEach(it -> it.disk().setFull(true));
    runFor(10_000);
    Excerpt genuine = excerptOf(next(world.machine(0), List.of(ACCUSATION), News.NONE));
    Excerpt invented = excerptOf(next(world.machine(1), List.of(ACCUSATION), News.NONE));
    var unsigned = new SealedHeader(invented.header(), genuine.page().seal());

    show(live.getFirst(), genuine, new Excerpt(unsigned, invented.leaves(), invented.proof()));

    assertThat(live).allMatch(it -> support(it) == 1.0 / SEATS);
    assertThat(total("excerpts_flooded")).isEqualTo(live.size());
  }

  @Test
  void anExcerptThatComesJustBeforeANodeSeesThatNobodyWritesIsNotLost() {
    Excerpt excerpt = excerptOf(next(world.machine(0), List.of(ACCUSATION), News.NONE));
    live.forEach(it -> it.disk().setFull(true));
    show(live.getFirst(), excerpt);
    runFor(10_000);

    assertThat(live).allMatch(it -> support(it) == 1.0 / SEATS);
  }

  @Test
  void whatWasPassedOnWhileNobodyWroteIsPutIntoAPageAfterwards() {
    Machine holder = live.getLast();
    Machine forgetful = live.getFirst();
    ghosts(3).forEach(ghost -> log(ghost, List.of(ACCUSATION), News.NONE, List.of(holder)));
    List<Machine> full = live.subList(1, live.size());
    full.forEach(it -> it.disk().setFull(true));
    runFor(10_000);
    assertThat(live).allMatch(it -> support(it) == 3.0 / SEATS);

    forgetful.kill();
    full.forEach(it -> it.disk().setFull(false));
    runFor(5_000);
    forgetful.start();
    runFor(20_000);

    assertThat(support(forgetful)).isEqualTo(3.0 / SEATS);
  }

  private void aQuorumDiesUntoldInASlowMesh() {
    world.network().setSlower(500);
    heartbeats(ghosts(6), 30, News.NONE);
    ghosts(6).forEach(it -> log(it, List.of(ACCUSATION), News.NONE, List.of(keeperOf(it))));
  }

  private void aQuorumDiesInABurstInASlowMesh() {
    world.network().setSlower(500);
    heartbeats(ghosts(6), 30, News.NONE);
    aQuorumDiesInABurst();
  }

  private void liarsUseUpTheEarlyTurnsAndAQuorumDies() {
    world.network().setSlower(500);
    heartbeats(ghosts(GHOSTS), 30, News.NONE);
    List<Machine> keepers = ghosts(6).stream().map(this::keeperOf).distinct().toList();
    List<Machine> liars = ghosts(GHOSTS).subList(6, GHOSTS);
    for (int page = 0; page < 700; page++) {
      List<Entry> cold = List.of(accusation(Prefix.v4(12 << 24 | page, 32), 1));
      liars.forEach(it -> log(it, cold, News.NONE, keepers));
    }
    heartbeats(ghosts(6), 8, News.NONE);
    aQuorumDiesInABurst();
  }

  private void aQuorumDiesInABurst() {
    for (int page = 0; page <= 40; page++) {
      Entry entry = page == 20 ? ACCUSATION : accusation(Prefix.v4(11 << 24 | page, 32), 1);
      ghosts(6).forEach(it -> log(it, List.of(entry), News.NONE, List.of(keeperOf(it))));
    }
  }

  private void show(Machine victim, Excerpt... excerpts) {
    give(victim, world.machine(GHOSTS - 1), new Message.Excerpts(List.of(excerpts)));
    runFor(3_000);
  }

  private List<Machine> ghosts(int count) {
    return world.members().subList(0, count);
  }

  private Machine keeperOf(Machine author) {
    List<Machine> witnesses = world.witnessesOf(author);
    return live.stream().filter(it -> !witnesses.contains(it)).findFirst().orElseThrow();
  }

  /** A node of a large mesh has a far smaller bucket. One holder stands for all of those. */
  private Machine soleHolderOf(Machine author) {
    Machine holder = keeperOf(author);
    holder.tamper((_, message) -> message instanceof Message.Fetched ? null : message);
    return holder;
  }

  private void accuse(List<Machine> accusers) {
    post(accusers, ACCUSATION);
  }

  private static void post(List<Machine> sensors, Entry verdict) {
    sensors.forEach(it -> it.call(node -> node.post(List.of(verdict), null, _ -> {})));
  }

  private void heartbeats(List<Machine> ghosts, int seconds, News news) {
    for (int second = 0; second < seconds; second++) {
      runFor(1_000);
      ghosts.forEach(ghost -> log(ghost, List.of(), news, List.of()));
    }
  }

  private void log(Machine ghost, List<Entry> entries, News news, List<Machine> holders) {
    logs.append(ghost, entries, news, holders, live);
  }

  private Page next(Machine ghost, List<Entry> entries, News news) {
    return logs.next(ghost, entries, news);
  }

  private void assertAllBlockInTime() {
    world.timeline().runUntil(() -> live.stream().allMatch(SilentReportersTest::blocks), 10_000);
    assertThat(live).allMatch(SilentReportersTest::blocks);
  }

  private long total(String name) {
    return live.stream().mapToLong(it -> count(it, name)).sum();
  }

  private static long count(Machine machine, String name) {
    return machine.node().status().counts().getOrDefault(name, 0L);
  }

  private void runFor(long millis) {
    world.timeline().runFor(millis);
  }

  private static void give(Machine to, Machine from, Message message) {
    to.call(node -> node.receive(from.number(), message));
  }

  private static boolean blocks(Machine machine) {
    return machine.node().decide(ATTACKER).state() == State.BLOCK;
  }

  private static double support(Machine machine) {
    return machine.node().decide(ATTACKER).support();
  }

  private static Excerpt excerptOf(Page page) {
    return Excerpt.of(page, BitSet.valueOf(new long[] {1}));
  }

  private static List<Entry> amongOthers(Entry entry) {
    var entries = new ArrayList<Entry>();
    IntStream.range(0, 100).forEach(i -> entries.add(accusation(Prefix.v4(10 << 24 | i, 32), 1)));
    entries.add(42, entry);
    return entries;
  }

  private static Entry accusation(Prefix prefix, int confidence) {
    return new Entry(Kind.ATTACK, prefix, Category.SCAN, confidence);
  }
}
