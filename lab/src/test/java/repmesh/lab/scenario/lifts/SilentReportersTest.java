package repmesh.lab.scenario.lifts;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.NEVER_SAID;
import static repmesh.lab.scenario.ScriptedMesh.PROMISED_MILLIS;
import static repmesh.lab.scenario.ScriptedMesh.blocking;
import static repmesh.lab.scenario.ScriptedMesh.freshWithout;
import static repmesh.lab.scenario.ScriptedMesh.post;
import static repmesh.lab.scenario.StolenLog.give;
import static repmesh.lab.scenario.StolenLog.show;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.decision.state.State;
import repmesh.core.log.Page;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Rules;
import repmesh.core.status.Condition;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.scenario.StolenLog;
import repmesh.lab.sim.world.SimulatedMachine;

/**
 * Nine of 25 seats are dead. The test goes on with their logs, so it chooses who gets each page,
 * and when they fall silent. The others get only its head. A block takes six seats.
 */
class SilentReportersTest {
  private static final int SEATS = 25;
  private static final int GHOSTS = 9;
  private static final Prefix ATTACKER = Prefix.parse("198.51.100.0/24");
  private static final Entry ACCUSATION = accusation(ATTACKER, 100);
  private static final Entry CLEAR = new Entry(Kind.CLEAR, ATTACKER, Category.SCAN, 100);

  private final ScriptedMesh mesh = ScriptedMesh.of(SEATS, new Rules(0.21, 300_000, 60_000));
  private final List<SimulatedMachine> live = mesh.seats(GHOSTS, SEATS);
  private final List<StolenLog> logs =
      ghosts(GHOSTS).stream().map(it -> StolenLog.atItsStart(mesh, it)).toList();

  SilentReportersTest() {
    mesh.members().forEach(SimulatedMachine::start);
    mesh.pass(8_000);
    ghosts(GHOSTS).forEach(SimulatedMachine::kill);
    mesh.pass(200);
  }

  @Test
  void aQuorumThatDiesAsItIsStoredBlocks() {
    ghosts(6).forEach(ghost -> log(ghost, List.of(ACCUSATION), live));

    assertAllBlockInTime();
  }

  @Test
  void alsoInTimeInASlowMesh() {
    aQuorumDiesInASlowMesh();

    assertAllBlockInTime();
  }

  @Test
  void orElseNoNodeIsFresh() {
    aQuorumDiesInASlowMesh();

    mesh.pass(10_000);

    assertThat(live).noneMatch(it -> it.saysFresh() && !blocks(it));
  }

  @Test
  void alsoIfItDiesInABurstOfPages() {
    aQuorumDiesInABurstInASlowMesh();

    assertAllBlockInTime();
  }

  @Test
  void alsoIfLiarsHaveFloodedItsHolders() {
    liarsFloodTheHoldersAndAQuorumDies();

    assertAllBlockInTime();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void andThenNoNodeIsFreshWithoutTheBlock(boolean isUnflooded) {
    if (isUnflooded) {
      aQuorumDiesInABurstInASlowMesh();
    } else {
      liarsFloodTheHoldersAndAQuorumDies();
    }

    mesh.pass(10_000);
    mesh.await(() -> live.stream().anyMatch(it -> it.saysFresh() && !blocks(it)), 30_000);

    assertThat(live).allMatch(it -> it.saysFresh() && blocks(it));
  }

  @Test
  void norWhileTheirHoldersCannotWrite() {
    aQuorumDiesInASlowMesh();
    List<SimulatedMachine> keepers = ghosts(6).stream().map(this::keeperOf).distinct().toList();
    keepers.forEach(it -> it.disk().setFull(true));

    mesh.pass(10_000);
    assertThat(live).noneMatch(it -> it.saysFresh() && !blocks(it));

    keepers.forEach(it -> it.disk().setFull(false));
    mesh.pass(30_000);
    assertThat(live).allMatch(it -> it.saysFresh() && blocks(it));
  }

  /** They have left nothing untold, but the prefix lacks so few. */
  @Test
  void seatsThatStopMakeNoHealthyNodeStale() {
    mesh.world().network().setSlower(500);
    heartbeats(ghosts(6), 30);

    accuse(live.subList(0, 4));

    mesh.await(() -> !live.stream().allMatch(SimulatedMachine::saysFresh), 20_000);
    assertThat(live).allMatch(SimulatedMachine::saysFresh);
  }

  @Test
  void verdictsOfTheDeadStillCountMinutesLater() {
    ghosts(3).forEach(ghost -> log(ghost, amongOthers(ACCUSATION), live));
    heartbeats(ghosts(3), 8);
    mesh.pass(120_000);

    accuse(live.subList(0, 3));

    assertAllBlockInTime();
  }

  /** The other witnesses are alive and ahead in line, and have nothing or say nothing. */
  @Test
  void oneHonestHolderIsEnoughThoughItIsNoWitness() {
    ghosts(6).forEach(it -> log(it, amongOthers(ACCUSATION), List.of(keeperOf(it))));

    assertAllBlockInTime();
  }

  @Test
  void theirOneHolderMayRestartAndAWipedNodeCountsTheSame() {
    SimulatedMachine holder = live.getLast();
    ghosts(3).forEach(ghost -> log(ghost, List.of(ACCUSATION), List.of(holder)));
    heartbeats(ghosts(3), 8);
    holder.kill();
    holder.start();
    mesh.pass(15_000);
    accuse(live.subList(0, 3));
    assertAllBlockInTime();

    SimulatedMachine wiped = live.get(5);
    wiped.kill();
    wiped.disk().damage(1);
    wiped.start();
    mesh.pass(20_000);

    assertThat(live).allMatch(it -> support(it) == 6.0 / SEATS);
  }

  @Test
  void aHoldLastsAsLongAsTheVerdictsOfTheDeadEarn() {
    accuse(live);
    assertAllBlockInTime();
    mesh.pass(170_000);
    long accusedMillis = mesh.meshMillis();
    ghosts(6).forEach(ghost -> log(ghost, List.of(ACCUSATION), live));
    mesh.pass(60_000);

    mesh.pass(90_000);

    assertThat(live)
        .allMatch(it -> it.core().blocks().getFirst().untilMillis() == accusedMillis + 360_000);
  }

  /** The clears are a quorum from the time of the first, which the dead have answered since. */
  @ParameterizedTest
  @ValueSource(ints = {1, 4, 5})
  void oldClearsThatAreToppedUpNeverLiftWhatTheDeadHaveAccusedSince(int oldClears) {
    accuse(live);
    assertAllBlockInTime();
    mesh.pass(20_000);
    post(live.subList(0, oldClears), List.of(CLEAR));
    mesh.pass(20_000);
    ghosts(6).forEach(ghost -> log(ghost, List.of(ACCUSATION), live));
    mesh.pass(20_000);

    post(live.subList(oldClears, 6), List.of(CLEAR));

    mesh.await(() -> !live.stream().allMatch(SilentReportersTest::blocks), 15_000);
    assertThat(live).allMatch(SilentReportersTest::blocks);
  }

  @Test
  void norIfOneOfThemAccusedAfterAFlood() {
    accuse(live);
    assertAllBlockInTime();
    mesh.pass(5_000);
    post(live.subList(0, 2), List.of(CLEAR));
    SimulatedMachine flooded = mesh.seat(0);
    List<SimulatedMachine> holder = List.of(keeperOf(flooded));
    var random = new SplittableRandom(2);
    for (int page = 0; page < 4; page++) {
      List<Entry> flood =
          random.ints(5_000).mapToObj(address -> accusation(Prefix.v4(address, 32), 1)).toList();
      log(flooded, flood, holder);
      mesh.pass(200);
    }
    mesh.pass(8_000);
    log(flooded, List.of(ACCUSATION), holder);
    ghosts(6).subList(1, 6).forEach(ghost -> log(ghost, List.of(ACCUSATION), live));
    mesh.pass(2_000);

    post(live.subList(2, 6), List.of(CLEAR));

    mesh.await(() -> !live.stream().allMatch(SilentReportersTest::blocks), 15_000);
    assertThat(live).allMatch(SilentReportersTest::blocks);
  }

  @Test
  void norIfOnlyAKeeperHoldsWhatTheyHaveAccusedSince() {
    accuse(live);
    assertAllBlockInTime();
    mesh.pass(5_000);
    post(live.subList(0, 2), List.of(CLEAR));
    mesh.pass(2_000);
    SimulatedMachine keeper = live.getLast();
    ghosts(6).forEach(ghost -> log(ghost, List.of(ACCUSATION), List.of(keeper)));
    mesh.pass(5_000);

    keeper.pause();
    post(live.subList(2, 6), List.of(CLEAR));
    mesh.pass(8_000);

    assertThat(live.subList(0, 6)).allMatch(SilentReportersTest::blocks);
  }

  /** The other seats are back, and the two authors still send heartbeats. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLiftWaitsForPagesThatTheWitnessesLackAndComesIfTheyHoldNoAccusation(boolean accuses) {
    mesh.start(mesh.seats(2, GHOSTS));
    keepAnnouncing(2);
    accuse(live);
    assertAllBlockInTime();
    mesh.pass(5_000);
    post(live.subList(0, 2), List.of(CLEAR));
    mesh.pass(2_000);
    SimulatedMachine keeper = live.getLast();
    List<Entry> entries = List.of(accuses ? ACCUSATION : accusation(Prefix.v4(11 << 24, 32), 1));
    ghosts(2).forEach(ghost -> log(ghost, entries, List.of(keeper)));
    keeper.pause();
    ghosts(2).forEach(ghost -> log(ghost, List.of(NEVER_SAID), live.subList(0, 15)));
    accuse(live.subList(6, 10));
    mesh.pass(5_000);

    post(live.subList(2, 6), List.of(CLEAR));
    mesh.await(() -> !blocks(live.getFirst()), 15_000);
    assertThat(live.subList(0, 15)).allMatch(it -> blocks(it) && it.saysFresh());

    keeper.resume();
    mesh.pass(25_000);
    assertThat(live).allMatch(it -> it.saysFresh() && blocks(it) == accuses);
  }

  /** Four liars accuse, and seal a page each that nobody gets. That makes them no more. */
  @Test
  void pagesThatLiarsHideHoldUpNoLiftByThemselves() {
    mesh.start(mesh.seats(4, GHOSTS));
    accuse(live);
    assertAllBlockInTime();
    mesh.pass(5_000);
    post(live.subList(0, 2), List.of(CLEAR));
    mesh.pass(2_000);
    ghosts(4).forEach(liar -> log(liar, amongOthers(ACCUSATION), List.of()));
    mesh.pass(5_000);

    post(live.subList(2, 6), List.of(CLEAR));
    mesh.pass(10_000);

    assertThat(live).noneMatch(SilentReportersTest::blocks);
  }

  /** Every honest seat is up. One of them is shown each page just after it has missed it. */
  @Test
  void norDoPagesThatTheyHideAndShowInTurns() {
    liarsHidePagesAsAQuorumClears(GHOSTS);

    List<SimulatedMachine> liars = ghosts(4).subList(1, 4);
    SimulatedMachine victim =
        live.stream()
            .filter(it -> liars.stream().allMatch(liar -> mesh.witnessesOf(liar).contains(it)))
            .findFirst()
            .orElseThrow();
    var hidden = new ArrayDeque<Page>();
    for (int turn = 0; turn < 33; turn++) {
      SimulatedMachine liar = liars.get(turn % 3);
      hidden.add(log(liar, List.of(ACCUSATION), List.of()));
      if (hidden.size() == 3) {
        Page shown = hidden.remove();
        SimulatedMachine author = mesh.seat(shown.header().reporter());
        give(author, victim, shown);
      }
      mesh.pass(300);
    }

    assertThat(live).allMatch(it -> it.saysFresh() && !blocks(it));
  }

  /** Five logs are out of reach, and with the newer accuser they could be a quorum. */
  @Test
  void withOneSeatDeadTheLiftWaitsAndNobodyIsStale() {
    liarsHidePagesAsAQuorumClears(GHOSTS - 1);

    mesh.pass(10_000);

    assertTheLiftWaitsAtFreshNodesUntil(10, live);
  }

  /** For all that a node knows, those logs are honest, and their hidden pages make a quorum. */
  @Test
  void norIsAnybodyIfTheyCouldHaveOutdoneTheClearsByAccusing() {
    ghosts(GHOSTS - 1).subList(4, GHOSTS - 1).forEach(SimulatedMachine::start);
    accuse(live);
    assertAllBlockInTime();
    mesh.pass(12_000);
    post(live.subList(0, 2), List.of(CLEAR));
    mesh.pass(2_000);
    accuse(live.subList(6, 8));
    ghosts(4).forEach(liar -> log(liar, List.of(ACCUSATION), List.of()));
    mesh.pass(2_000);

    post(live.subList(2, 6), List.of(CLEAR));
    mesh.pass(10_000);

    assertTheLiftWaitsAtFreshNodesUntil(10, live);
  }

  /** Four seats lie, and the next are back up to that one. One honest seat accuses again. */
  private void liarsHidePagesAsAQuorumClears(int backUpTo) {
    ghosts(backUpTo).subList(4, backUpTo).forEach(SimulatedMachine::start);
    accuse(live);
    assertAllBlockInTime();
    mesh.pass(12_000);
    post(live.subList(0, 2), List.of(CLEAR));
    mesh.pass(2_000);
    accuse(live.subList(6, 7));
    log(mesh.seat(0), amongOthers(ACCUSATION), List.of());
    ghosts(4).subList(1, 4).forEach(liar -> log(liar, List.of(ACCUSATION), live));
    mesh.pass(2_000);
    post(live.subList(2, 6), List.of(CLEAR));
  }

  /** They are enough for a quorum, have not started, and count once all others have answered. */
  @Test
  void aLiftDoesNotWaitForSeatsThatJoinAsItsClearsCome() {
    List<SimulatedMachine> founders = List.copyOf(mesh.members());
    ghosts(GHOSTS).forEach(SimulatedMachine::start);
    mesh.pass(10_000);
    accuse(founders);
    mesh.pass(5_000);
    IntStream.range(0, 7).forEach(seat -> mesh.world().addSeat(seat % 4, 7_500));
    mesh.publishRosterAt(founders.getFirst());
    mesh.pass(5_000);
    assertThat(founders).allMatch(SilentReportersTest::blocks);

    post(founders.subList(0, 8), List.of(CLEAR));
    mesh.pass(10_000);

    assertThat(founders).noneMatch(SilentReportersTest::blocks);
  }

  /** Their last heartbeat is from after the clears. */
  @ParameterizedTest
  @ValueSource(ints = {0, 600, 1_200})
  void toppedUpClearsLiftNothingIfTheAccusersDieJustAsTheyCome(int lastPageAfterMillis) {
    accuse(live);
    assertAllBlockInTime();
    mesh.pass(20_000);
    post(live.subList(0, 2), List.of(CLEAR));
    heartbeats(ghosts(6), 5);
    ghosts(6).forEach(ghost -> log(ghost, List.of(ACCUSATION), live));
    heartbeats(ghosts(6), 10);

    post(live.subList(2, 6), List.of(CLEAR));
    mesh.pass(lastPageAfterMillis);
    logs.subList(0, 6).forEach(it -> it.announce(live));
    mesh.await(() -> !live.stream().allMatch(SilentReportersTest::blocks), 15_000);

    assertThat(live).allMatch(SilentReportersTest::blocks);
  }

  @Test
  void nodesWhoseEveryTickIsLateStillCountTheDead() {
    ghosts(3).forEach(ghost -> log(ghost, List.of(ACCUSATION), live));
    heartbeats(ghosts(3), 8);
    accuse(live.subList(0, 3));

    for (int slice = 0; slice < 80; slice++) {
      live.forEach(SimulatedMachine::pause);
      mesh.pass(200);
      live.forEach(SimulatedMachine::resume);
      mesh.pass(50);
    }

    assertThat(live).allMatch(SilentReportersTest::blocks);
  }

  @Test
  void aFloodAtOneHolderHoldsUpNoOtherLog() {
    SimulatedMachine liar = mesh.seat(GHOSTS - 1);
    SimulatedMachine holder = keeperOf(liar);
    var random = new SplittableRandom(2);
    for (int page = 0; page < 4; page++) {
      List<Entry> flood =
          random.ints(5_000).mapToObj(address -> accusation(Prefix.v4(address, 32), 1)).toList();
      log(liar, flood, List.of(holder));
      mesh.pass(200);
    }
    mesh.pass(8_000);

    ghosts(6).forEach(ghost -> log(ghost, List.of(ACCUSATION), List.of(holder)));

    assertAllBlockInTime();
  }

  @Test
  void aBlockDoesNotWaitForTheBurstInWhichAnAccuserDied() {
    SimulatedMachine accuser = mesh.seat(0);
    List<SimulatedMachine> holder = List.of(keeperOf(accuser));
    log(accuser, List.of(ACCUSATION), holder);
    heartbeats(ghosts(1), 8);
    var random = new SplittableRandom(2);
    for (int page = 0; page < 4; page++) {
      List<Entry> burst =
          random.ints(5_000).mapToObj(address -> accusation(Prefix.v4(address, 32), 1)).toList();
      log(accuser, burst, holder);
      mesh.pass(200);
    }
    mesh.pass(10_000);

    accuse(live.subList(0, 5));

    assertAllBlockInTime();
  }

  @Test
  void norForTheDecoysThatColludersAccuseWithIt() {
    SimulatedMachine accuser = mesh.seat(0);
    List<SimulatedMachine> holder = List.of(keeperOf(accuser));
    log(accuser, List.of(ACCUSATION), holder);
    var decoys = new ArrayList<Entry>();
    for (int page = 0; page < 2_000; page++) {
      Entry cold = accusation(Prefix.v4(11 << 24 | page, 32), 70);
      decoys.add(cold);
      log(accuser, List.of(cold), holder);
      mesh.pass(6);
    }
    heartbeats(ghosts(1), 8);
    mesh.pass(5_000);
    ghosts(5).subList(1, 5).forEach(it -> log(it, decoys, live));
    mesh.pass(5_000);

    accuse(live.subList(0, 5));

    assertAllBlockInTime();
  }

  /** They go on with it. But they cannot give a decoy the support of five seats. */
  @Test
  void norWhileTheyKeepAtIt() {
    assertAllBlockWhileColludersWarmDecoys(1);
  }

  @Test
  void norIfTheAttackLacksSeveralOfTheDead() {
    assertAllBlockWhileColludersWarmDecoys(2);
  }

  private void assertAllBlockWhileColludersWarmDecoys(int deadAccusers) {
    List<SimulatedMachine> accusers = ghosts(deadAccusers);
    var decoys = new ArrayList<Entry>();
    accusers.forEach(it -> log(it, List.of(ACCUSATION), List.of(keeperOf(it))));
    for (int page = 0; page < 2_400; page++) {
      Entry cold = accusation(Prefix.v4(11 << 24 | page, 32), 70);
      decoys.add(cold);
      accusers.forEach(it -> log(it, List.of(cold), List.of(keeperOf(it))));
      mesh.pass(6);
    }
    heartbeats(accusers, 8);
    List<SimulatedMachine> liars = ghosts(GHOSTS).subList(5, GHOSTS);
    liars.forEach(it -> log(it, decoys.subList(0, 2_000), live));
    mesh.pass(25_000);

    accuse(live.subList(0, 6 - deadAccusers));
    for (int from = 2_000; from < decoys.size(); from += 2) {
      List<Entry> more = decoys.subList(from, from + 2);
      liars.forEach(it -> log(it, more, live));
      mesh.pass(50);
    }

    assertThat(live).allMatch(SilentReportersTest::blocks);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2_000})
  void liarsWhoKeepWritingDoNotKeepAStalledMeshFromTurningFresh(int entries) {
    live.forEach(SimulatedMachine::pause);
    mesh.pass(10_000);
    live.forEach(SimulatedMachine::resume);
    assertThat(live).noneMatch(it -> it.core().condition() == Condition.FRESH);

    var random = new SplittableRandom(2);
    for (int page = 0; page < 30; page++) {
      for (SimulatedMachine liar : ghosts(4)) {
        List<Entry> untold =
            random
                .ints(page < 8 ? entries : 1)
                .mapToObj(address -> accusation(Prefix.v4(address, 32), 1))
                .toList();
        log(liar, untold, live);
      }
      mesh.pass(400);
    }

    assertThat(live).allMatch(it -> it.core().condition() == Condition.FRESH);
  }

  @Test
  void whileNobodyWritesWhatALiarShowsToOneNodeReachesAll() {
    live.forEach(it -> it.disk().setFull(true));
    mesh.pass(10_000);

    show(mesh.seat(GHOSTS - 1), live.subList(0, 1), logs.getFirst().sign(ACCUSATION));
    mesh.pass(3_000);

    assertThat(live).allMatch(it -> support(it) == 1.0 / SEATS);
  }

  @Test
  void whatSpreadWhileNobodyCouldWriteIsRefilledAfterwards() {
    SimulatedMachine holder = live.getLast();
    SimulatedMachine forgetful = live.getFirst();
    ghosts(3).forEach(ghost -> log(ghost, List.of(ACCUSATION), List.of(holder)));
    List<SimulatedMachine> full = live.subList(1, live.size());
    full.forEach(it -> it.disk().setFull(true));
    mesh.pass(10_000);
    assertThat(live).allMatch(it -> support(it) == 3.0 / SEATS);

    forgetful.kill();
    full.forEach(it -> it.disk().setFull(false));
    mesh.pass(5_000);
    forgetful.start();
    mesh.pass(20_000);

    assertThat(support(forgetful)).isEqualTo(3.0 / SEATS);
  }

  private void aQuorumDiesInASlowMesh() {
    mesh.world().network().setSlower(500);
    heartbeats(ghosts(6), 30);
    ghosts(6).forEach(it -> log(it, List.of(ACCUSATION), List.of(keeperOf(it))));
  }

  private void aQuorumDiesInABurstInASlowMesh() {
    mesh.world().network().setSlower(500);
    heartbeats(ghosts(6), 30);
    aQuorumDiesInABurst();
  }

  private void liarsFloodTheHoldersAndAQuorumDies() {
    mesh.world().network().setSlower(500);
    heartbeats(ghosts(GHOSTS), 30);
    List<SimulatedMachine> keepers = ghosts(6).stream().map(this::keeperOf).distinct().toList();
    List<SimulatedMachine> liars = ghosts(GHOSTS).subList(6, GHOSTS);
    for (int page = 0; page < 700; page++) {
      List<Entry> cold = List.of(accusation(Prefix.v4(12 << 24 | page, 32), 1));
      liars.forEach(it -> log(it, cold, keepers));
    }
    heartbeats(ghosts(6), 8);
    aQuorumDiesInABurst();
  }

  private void aQuorumDiesInABurst() {
    for (int page = 0; page <= 40; page++) {
      Entry entry = page == 20 ? ACCUSATION : accusation(Prefix.v4(11 << 24 | page, 32), 1);
      ghosts(6).forEach(it -> log(it, List.of(entry), List.of(keeperOf(it))));
    }
  }

  private List<SimulatedMachine> ghosts(int count) {
    return mesh.seats(0, count);
  }

  private SimulatedMachine keeperOf(SimulatedMachine author) {
    List<SimulatedMachine> witnesses = mesh.witnessesOf(author);
    return live.stream().filter(it -> !witnesses.contains(it)).findFirst().orElseThrow();
  }

  private void accuse(List<SimulatedMachine> accusers) {
    post(accusers, List.of(ACCUSATION));
  }

  private void heartbeats(List<SimulatedMachine> ghosts, int seconds) {
    for (int second = 0; second < seconds; second++) {
      mesh.pass(1_000);
      ghosts.forEach(ghost -> logs.get(ghost.number()).announce(live));
    }
  }

  private Page log(SimulatedMachine ghost, List<Entry> entries, List<SimulatedMachine> holders) {
    StolenLog log = logs.get(ghost.number());
    Page page = log.sign(entries, mesh.meshMillis());
    holders.forEach(it -> give(ghost, it, page));
    log.announce(live);
    return page;
  }

  private void assertAllBlockInTime() {
    mesh.await(() -> live.stream().allMatch(SilentReportersTest::blocks), 10_000);
    assertThat(live).allMatch(SilentReportersTest::blocks);
  }

  private static boolean blocks(SimulatedMachine machine) {
    return machine.core().decide(ATTACKER).state() == State.BLOCK;
  }

  private static double support(SimulatedMachine machine) {
    return machine.core().decide(ATTACKER).support();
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

  /** So many clears need no liar. */
  private void assertTheLiftWaitsAtFreshNodesUntil(int clears, List<SimulatedMachine> nodes) {
    assertThat(blocking(nodes, ATTACKER)).isEqualTo(nodes).allMatch(ScriptedMesh::isFresh);

    post(nodes.subList(0, clears), Kind.CLEAR, ATTACKER, 100);
    mesh.pass(PROMISED_MILLIS);

    assertThat(freshWithout(nodes, ATTACKER)).isEqualTo(nodes);
  }

  private void keepAnnouncing(int ghosts) {
    mesh.world()
        .timeline()
        .every(700, () -> logs.subList(0, ghosts).forEach(it -> it.announce(live)));
  }
}
