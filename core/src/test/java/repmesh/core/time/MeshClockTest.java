package repmesh.core.time;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.testing.Attacks.awaitReadyWith;
import static repmesh.core.testing.Attacks.block;
import static repmesh.core.testing.Attacks.isFresh;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.bytes.ByteReader;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;
import repmesh.core.roster.SignedRoster;
import repmesh.core.testing.Attacks;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

class MeshClockTest {
  private static final long MINUTE = 60_000;
  private static final long YEAR = 365 * 24 * 60 * MINUTE;

  private TestMesh mesh = TestMesh.ready(7, 1);
  private final Map<Integer, Long> lastTimes = new TreeMap<>();

  @ParameterizedTest
  @ValueSource(longs = {YEAR, -YEAR})
  void allClocksStepAndAllNodesRestartInTurnWithoutMovingTheTime(long errorMillis) {
    Prefix blocked = block(mesh, 1);
    mesh.nodes().forEach(node -> node.stepClock(errorMillis));
    mesh.awaitAll(1_000, Attacks::isFresh);
    for (TestNode node : mesh.nodes()) {
      node.kill();
      node.start();
      awaitReadyWith(mesh, blocked);
    }
    assertTheTimeIsOffBy(0);
    block(mesh, 2);
    assertThat(mesh.node(0).warnings()).anyMatch(warning -> warning.contains("machine's clock"));
  }

  @Test
  void theFewWhoKeptRunningOutrankTheClocksOfAllWhoRestart() {
    Prefix blocked = block(mesh, 1);
    mesh.nodes().forEach(node -> node.stepClock(YEAR));
    nodes(2, 7).forEach(TestNode::kill);
    nodes(2, 7).forEach(TestNode::start);
    awaitReadyWith(mesh, blocked);
    assertTheTimeIsOffBy(0);
  }

  @ParameterizedTest
  @ValueSource(longs = {YEAR, -YEAR, 900})
  void liarsDoNotMoveItOverSlowLinks(long lieMillis) {
    mesh.delay(400);
    lie(1, _ -> lieMillis);
    runForward(MINUTE);
    assertThat(mesh.running()).allMatch(node -> Math.abs(errorOf(node)) <= 60);
  }

  @Test
  void clocksSlewItByAThousandthAndItNeverGoesBack() {
    mesh.nodes().forEach(node -> node.stepClock(-YEAR));
    runForward(MINUTE);
    assertThat(errorOf(mesh.node(0))).isBetween(-60L, -50L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSuspendedNodeIsStaleFromItsFirstAnswer(boolean isReported) {
    TestNode sleeper = mesh.node(3);
    sleeper.suspend(30_000, isReported);
    mesh.run(29_999);
    assertThat(isFresh(sleeper)).isFalse();
    if (isReported) {
      assertThat(errorOf(sleeper)).isBetween(-50L, 50L);
    }
    mesh.awaitAll(10_000, Attacks::isFresh);
    assertTheTimeIsOffBy(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLocalBlockAgesWhileItsNodeIsSuspended(boolean isReported) {
    mesh = new TestMesh(7, 1, new Rules(0.21, 20_000, 20_000));
    mesh.awaitAll(20_000, Attacks::isFresh);
    TestNode sleeper = mesh.node(3);
    var before = new Entry(Kind.ATTACK, Prefix.parse("192.0.2.0/24"), Category.SCAN, 100);
    var onWaking = new Entry(Kind.ATTACK, Prefix.parse("198.51.100.0/24"), Category.SCAN, 100);
    sleeper.post(null, before);
    mesh.run(1_000);

    sleeper.suspend(30_000, isReported);
    mesh.run(30_000);
    sleeper.post(null, onWaking);
    mesh.run(3_000);

    assertThat(sleeper.stateOf(before.prefix())).isEqualTo(State.NONE);
    assertThat(sleeper.stateOf(onWaking.prefix())).isEqualTo(State.LOCAL);
  }

  @Test
  void aPausedNodesFirstAnswerHasTheRightTime() {
    mesh.node(3).pause(30_000);
    mesh.run(29_999);
    assertThat(isFresh(mesh.node(3))).isFalse();
    assertTheTimeIsOffBy(0);
  }

  @Test
  void mostMachinesFreezeWithTheirClocksAndComeForwardDespiteLiars() {
    mesh = TestMesh.ready(16, 2);
    Prefix blocked = block(mesh, 1);
    freeze(nodes(3, 9), 30_000);
    lie(3, _ -> -30_000);
    runForward(3_000);
    assertTheTimeIsOffBy(0);
    awaitReadyWith(mesh, blocked);
  }

  @Test
  void aNodeThatAloneStayedAwakeWaitsForTheOthersTime() {
    Prefix blocked = block(mesh, 1);
    freeze(nodes(1, 7), 30_000);
    runForward(20_000);
    assertThat(isFresh(mesh.node(0))).isFalse();
    runForward(20_000);
    awaitReadyWith(mesh, blocked);
    assertTheTimeIsOffBy(-30_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, YEAR})
  void aNodeStartsWhileRoundTripsTakeOverASecond(long errorMillis) {
    Prefix blocked = block(mesh, 1);
    mesh.delay(550);
    mesh.node(2).kill();
    mesh.node(2).stepClock(errorMillis);
    mesh.node(2).start();
    awaitReadyWith(mesh, blocked);
    assertTheTimeIsOffBy(0);
  }

  @Test
  void aMeshWhoseDataAndClocksArePutBackGoesOnFromItsLastCertificate() {
    mesh.run(15_000);
    long certifiedMillis = mesh.nowMillis();
    block(mesh, 1);
    stopAll();
    mesh.nodes().forEach(node -> node.data().wipe());
    mesh.nodes().forEach(node -> node.stepClock(-YEAR));
    mesh.nodes().forEach(TestNode::start);
    mesh.awaitAll(20_000, Attacks::isFresh);
    assertThat(mesh.running()).allMatch(node -> timeOf(node) > certifiedMillis);
  }

  @ParameterizedTest
  @CsvSource({
    "16, 3, 5, 525600",
    "16, 0, 5, 525600",
    "16, 3, 9, 525600",
    "16, 3, 9, 5",
    "7, 1, 4, 5",
    "16, 0, 5, -525600"
  })
  void liarsAndWrongClocksThatStartFirstDoNotSetTheTime(
      int seats, int liars, int wrong, long minutes) {
    mesh = TestMesh.ready(seats, 3);
    Prefix blocked = block(mesh, 1);
    stopAll();
    nodes(0, wrong).forEach(node -> node.stepClock(minutes * MINUTE));
    lie(liars, _ -> minutes * MINUTE);
    nodes(0, seats / 2 + 1).forEach(TestNode::start);
    mesh.run(6_000);
    nodes(seats / 2 + 1, seats).forEach(TestNode::start);
    awaitReadyWith(mesh, blocked);
    assertTheTimeIsOffBy(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void aMeshThatAMajorityOfFastClocksStartedAgreesOnATimeAndBlocks(int fast) {
    block(mesh, 1);
    stopAll();
    nodes(0, fast).forEach(node -> node.stepClock(YEAR));
    nodes(0, fast).forEach(TestNode::start);
    mesh.run(15_000);
    nodes(fast, 7).forEach(TestNode::start);
    mesh.awaitAll(20_000, node -> node.core().unreadyReason() == null);
    assertTheTimeIsOffBy(errorOf(mesh.node(0)));
    block(mesh, 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void liarsWhoNameManyTimesNeitherHoldUpNorSplitAMeshWithSlowClocks(boolean wander) {
    mesh = TestMesh.ready(16, 4);
    Prefix blocked = block(mesh, 1);
    stopAll();
    nodes(3, 8).forEach(node -> node.stepClock(-100_000));
    lie(3, asker -> wander ? -mesh.random().nextLong(100_000) : asker % 2 * -90_000L);
    mesh.nodes().forEach(TestNode::start);
    awaitReadyWith(mesh, blocked);
    assertThat(errorOf(mesh.node(9))).isBetween(-101_000L, 250L);
    assertTheTimeIsOffBy(errorOf(mesh.node(9)));
  }

  @Test
  void aBareMajorityThatStartsSignsWithinTwentySecondsThoughOneClockIsAhead() {
    block(mesh, 1);
    stopAll();
    mesh.node(0).stepClock(YEAR);
    mesh.node(1).stepClock(-3_000);
    nodes(0, 4).forEach(TestNode::start);
    mesh.awaitAll(20_000, MeshClockTest::lacksOnlyReceipts);
    assertTheTimeIsOffBy(0);
  }

  @Test
  void aBareMajorityThatFormsAsACutHealsDoesNotWaitForLatecomersAgain() {
    block(mesh, 1);
    stopAll();
    mesh.cut(seat -> seat < 2);
    nodes(0, 4).forEach(TestNode::start);
    mesh.run(20_000);
    mesh.heal();
    mesh.awaitAll(8_000, MeshClockTest::lacksOnlyReceipts);
    assertTheTimeIsOffBy(0);
  }

  /** That obstacle is named last, so the time is none. */
  private static boolean lacksOnlyReceipts(TestNode node) {
    String obstacle = node.core().writeObstacle();
    return obstacle == null || obstacle.startsWith("too few seats have stored");
  }

  @ParameterizedTest
  @CsvSource({"3, 1, 3", "3, 1, 2", "7, 2, 4"})
  void theLastKeepersLeaveNobodyBehindIfTheyWereBrieflySuspendedUnawares(
      int seats, int keepers, int running) {
    mesh = TestMesh.ready(seats, 1);
    nodes(keepers, seats).forEach(TestNode::kill);
    nodes(0, keepers).forEach(node -> node.suspend(30_000, false));
    mesh.run(31_000);

    nodes(keepers, running).forEach(TestNode::start);

    mesh.awaitAll(20_000, node -> node.core().status().writable());
    assertTheTimeIsOffBy(0);
  }

  @Test
  void aLoneKeeperWhoseClockAloneStepsTakesNobodyAhead() {
    mesh = TestMesh.ready(3, 1);
    nodes(1, 3).forEach(TestNode::kill);
    mesh.node(0).stepClock(30_000);

    mesh.node(1).start();

    mesh.awaitAll(20_000, node -> node.core().status().writable());
    assertTheTimeIsOffBy(0);
  }

  /** They get the same messages as if the keeper had been suspended. */
  @Test
  void clocksThatAllStepByUnderAMinuteWhileMostSeatsAreDownShortenNoBlock() {
    mesh = TestMesh.ready(3, 1);
    block(mesh, 1);
    long untilMillis = mesh.node(0).core().decisions().blocks().getFirst().untilMillis();
    nodes(1, 3).forEach(TestNode::kill);
    mesh.nodes().forEach(node -> node.stepClock(30_000));

    nodes(1, 3).forEach(TestNode::start);

    mesh.awaitAll(20_000, node -> node.core().unreadyReason() == null);
    assertTheTimeIsOffBy(30_000);
    assertThat(mesh.node(1).core().decisions().blocks().getFirst().untilMillis() - untilMillis)
        .isBetween(29_000L, 31_000L);
  }

  @Test
  void aLoneKeeperThatWasSuspendedUnawaresLeavesItsBlocksInDoubt() {
    mesh = new TestMesh(3, 1, new Rules(0.21, 20_000, 60_000));
    mesh.awaitAll(20_000, node -> node.core().unreadyReason() == null);
    Prefix blocked = block(mesh, 1);
    nodes(1, 3).forEach(TestNode::kill);
    mesh.node(0).suspend(2 * MINUTE, false);
    mesh.run(2 * MINUTE + 1_000);
    nodes(1, 3).forEach(TestNode::start);
    mesh.awaitAll(20_000, node -> node.core().unreadyReason() == null);
    assertTheTimeIsOffBy(-2 * MINUTE);
    assertThat(mesh.running()).allMatch(node -> node.core().decisions().isInDoubt(blocked));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anIslandThatRestartsOnWrongClocksDoesNotTakeTheMeshWithIt(boolean reboots) {
    Prefix blocked = block(mesh, 1);
    mesh.cut(seat -> seat < 3);
    nodes(0, 3).forEach(node -> node.stop(reboots));
    nodes(0, 3).forEach(node -> node.stepClock(YEAR));
    nodes(0, 3).forEach(TestNode::start);
    mesh.run(30_000);
    mesh.heal();
    awaitReadyWith(mesh, blocked);
    assertTheTimeIsOffBy(0);
  }

  @Test
  void aNodeWhoseSampleDoesNotBearOutItsClockAsksEverySeat() {
    mesh = new TestMesh(70, 5, Rules.DEFAULT);
    var asked = new BitSet();
    mesh.filter((from, to, frame) -> {
      if (from == 0 && MessageType.of(frame) == MessageType.PROBE) {
        asked.set(to);
      } else if (from == 0 && MessageType.of(frame) == MessageType.RELAYED_PROBE) {
        var in = new ByteReader(frame);
        in.skip(1);
        RelayedProbe probe = RelayedProbe.read(in);
        asked.set(probe.seat(), asked.get(probe.seat()) || probe.asker() == 0);
      }
      return frame[0] <= MessageType.RELAYED_ECHO.tag();
    });
    nodes(36, 70).forEach(TestNode::kill);
    mesh.node(0).stepClock(YEAR);
    mesh.cut(seat -> seat == 0);
    mesh.run(1_000);
    assertThat(asked.cardinality()).isLessThanOrEqualTo(64);
    mesh.run(3_000);
    mesh.heal();
    mesh.run(1_000);
    assertThat(asked.cardinality()).isEqualTo(69);
    assertTheTimeIsOffBy(0);
  }

  @Test
  void aSeatThatAnswersThroughItsCellIsNotAlsoAskedThroughRandomNeighbours() {
    mesh = new TestMesh(70, 5, Rules.DEFAULT);
    nodes(34, 70).forEach(TestNode::kill);
    mesh.run(8_000);
    Directory directory = mesh.node(0).core().directory();
    IntUnaryOperator cellOf = seat -> directory.cells().cellOf(directory.get(seat));
    var walkedTo = new TreeSet<Integer>();
    mesh.filter((from, to, frame) -> {
      if (MessageType.of(frame) == MessageType.RELAYED_PROBE) {
        var in = new ByteReader(frame);
        in.skip(1);
        RelayedProbe probe = RelayedProbe.read(in);
        if (probe.asker() == from && cellOf.applyAsInt(probe.seat()) != cellOf.applyAsInt(to)) {
          walkedTo.add(probe.seat());
        }
      }
      return true;
    });
    mesh.run(2_000);

    assertThat(walkedTo).isNotEmpty().allMatch(seat -> seat >= 34);
  }

  @Test
  void aNodeWhoseQuestionsGoUnansweredAsksNoFasterInALargeMesh() {
    mesh = new TestMesh(400, 5, Rules.DEFAULT);
    nodes(1, 400).forEach(TestNode::kill);
    mesh.run(8_000);
    var sent = new int[256];
    mesh.filter((_, _, frame) -> sent[frame[0]]++ < 0);
    mesh.run(4_000);

    assertThat(sent[MessageType.RELAYED_PROBE.tag()]).isBetween(100, 2 * 128);
  }

  @Test
  void restartsOnSlowLinksDoNotWalkTheTimeBack() {
    mesh.delay(300);
    for (int restart = 0; restart < 21; restart++) {
      mesh.node(restart % 7).kill();
      mesh.run(2_000);
      mesh.node(restart % 7).start();
      mesh.awaitAll(30_000, Attacks::isFresh);
    }
    assertThat(mesh.running()).allMatch(node -> Math.abs(errorOf(node)) <= 60);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLoneNeighbourCanNeitherForgeNorReplayTheOthersAnswers(boolean altersTheNonce) {
    TestNode remote = mesh.node(6);
    mesh.connect((one, other) -> Math.max(one, other) < 6 || Math.min(one, other) == 0);
    var kept = new TreeMap<Integer, RelayedEcho>();
    var nonces = new ArrayList<Long>();
    mesh.filter((_, to, frame) -> {
      if (to != 6 || MessageType.of(frame) != MessageType.RELAYED_ECHO) {
        return true;
      }
      var in = new ByteReader(frame);
      in.skip(1);
      RelayedEcho answer = RelayedEcho.read(in);
      kept.putIfAbsent(answer.probe().seat(), answer);
      nonces.add(answer.probe().nonce());
      return false;
    });
    remote.cutPower();
    remote.stepClock(YEAR);
    remote.start();
    mesh.run(20_000);

    for (RelayedEcho old : kept.values()) {
      long nonce = altersTheNonce ? nonces.getLast() : old.probe().nonce();
      mesh.inject(
          0,
          6,
          new RelayedEcho(
              new RelayedProbe(6, old.probe().seat(), nonce, old.probe().relays()),
              old.echo(),
              old.signature()));
    }
    mesh.run(1_000);

    assertThat(kept).hasSize(5);
    assertThat(errorOf(remote)).isEqualTo(YEAR);
  }

  /** The first so many seats name a time that is off by so much, for each asker. */
  private void lie(int liars, IntToLongFunction errorMillis) {
    answer(
        liars,
        (askedMillis, to) -> {
          long time = mesh.nowMillis() + errorMillis.applyAsLong(to);
          return new Echo(askedMillis, time, time, Certainty.KEPT, false, Echo.LAST_TERM);
        });
  }

  private void answer(int liars, BiFunction<Long, Integer, Echo> answerTo) {
    mesh.filter((from, to, frame) -> {
      if (from >= liars || MessageType.of(frame) != MessageType.ECHO) {
        return true;
      }
      var in = new ByteReader(frame);
      in.skip(1);
      mesh.inject(from, to, answerTo.apply(Echo.read(in).askedMillis(), to));
      return false;
    });
  }

  private void freeze(List<TestNode> nodes, long millis) {
    nodes.forEach(node -> node.suspend(millis, false));
    nodes.forEach(node -> node.stepClock(-millis));
    mesh.run(millis);
  }

  private void stopAll() {
    mesh.run(1_000);
    mesh.nodes().forEach(TestNode::kill);
    mesh.run(2 * MINUTE);
  }

  private void runForward(long millis) {
    for (long ran = 0; ran < millis; ran += 25) {
      mesh.run(25);
      for (TestNode node : mesh.running()) {
        assertThat(timeOf(node)).isGreaterThanOrEqualTo(lastTimes.getOrDefault(node.number(), 0L));
        lastTimes.put(node.number(), timeOf(node));
      }
    }
  }

  private void assertTheTimeIsOffBy(long millis) {
    assertThat(mesh.running())
        .map(this::errorOf)
        .allMatch(error -> Math.abs(error - millis) <= 1_000);
  }

  private List<TestNode> nodes(int from, int to) {
    return mesh.nodes().subList(from, to);
  }

  private long errorOf(TestNode node) {
    return timeOf(node) - mesh.nowMillis();
  }

  private static long timeOf(TestNode node) {
    return node.core().status().meshMillis();
  }

  @Test
  void oneKeeperAndALiarWhoSaysThatItSleptProlongNoBlock() {
    block(mesh, 1);
    long untilMillis = mesh.node(0).core().decisions().blocks().getFirst().untilMillis();
    nodes(2, 7).forEach(TestNode::kill);
    mesh.run(15_000);
    answer(
        1,
        (askedMillis, _) ->
            new Echo(
                askedMillis,
                mesh.nowMillis(),
                mesh.nowMillis() - 24 * 60 * MINUTE,
                Certainty.DOUBTED,
                true,
                Echo.LAST_TERM));

    nodes(2, 7).forEach(TestNode::start);

    mesh.awaitAll(20_000, Attacks::isFresh);
    assertThat(mesh.running())
        .map(node -> node.core().decisions().blocks().getFirst().untilMillis())
        .containsOnly(untilMillis);
  }

  @Test
  void oneKeeperAndALiarStartNobodyBehind() {
    nodes(2, 7).forEach(TestNode::kill);
    mesh.run(2 * MINUTE);
    lie(1, _ -> -MINUTE);

    nodes(2, 7).forEach(TestNode::start);

    mesh.awaitAll(20_000, Attacks::isFresh);
    assertTheTimeIsOffBy(0);
  }

  @Test
  void seatsThatSleptThroughARosterFollowKeepersWhoAreNotMost() {
    mesh = TestMesh.ready(8, 1);
    lie(1, _ -> -3_000);
    nodes(5, 8).forEach(node -> node.suspend(30_000, false));
    mesh.run(10_000);
    Roster next = mesh.founders().roster().add(TestMesh.applicant(8), mesh.nowMillis() + YEAR);

    mesh.node(1).core().enrol(TestMesh.sign(next), _ -> {});
    mesh.run(50_000);

    assertTheTimeIsOffBy(0);
  }

  @Test
  void aSeatOfALaterRosterMakesNoMajorityForTheLiarsOfAnOldOne() {
    mesh = TestMesh.ready(6, 1);
    mesh.cut(seat -> seat == 5);
    Roster grown = mesh.founders().roster();
    for (int seat = 6; seat < 11; seat++) {
      grown = grown.add(TestMesh.applicant(seat), mesh.nowMillis());
    }
    SignedRoster signed = TestMesh.sign(grown);
    mesh.node(2).core().enrol(signed, _ -> {});
    IntStream.range(6, 11).forEach(seat -> mesh.add(seat, signed, null).start());
    mesh.run(20_000);
    long time = mesh.nowMillis() + YEAR;
    mesh.filter(
        (from, to, frame) -> to != 5 || (from == 2 && MessageType.of(frame) == MessageType.ECHO));
    mesh.heal();

    for (int second = 0; second < 10; second++) {
      var lie =
          new Echo(mesh.node(5).uptimeMillis(), time, time, Certainty.KEPT, true, Echo.LAST_TERM);
      IntStream.of(0, 1).forEach(liar -> mesh.inject(liar, 5, lie));
      mesh.run(1_000);
    }

    assertTheTimeIsOffBy(0);
  }

  @Test
  void aNodeFindsTheTimeThoughItLearnsOfALargerRosterMeanwhile() {
    TestMesh mesh = TestMesh.ready(3, 1);
    mesh.node(0).kill();
    Roster grown = mesh.founders().roster();
    for (int seat = 3; seat < 9; seat++) {
      grown = grown.add(TestMesh.applicant(seat), mesh.nowMillis());
    }
    SignedRoster signed = TestMesh.sign(grown);
    mesh.node(1).core().enrol(signed, _ -> {});
    IntStream.range(3, 9).forEach(seat -> mesh.add(seat, signed, null).start());
    mesh.awaitAll(
        30_000,
        node ->
            node.core().rosterInForce().seatCount() == 9 && node.core().unreadyReason() == null);

    mesh.node(2).kill();
    mesh.node(0).start();
    mesh.awaitAll(20_000, Attacks::isFresh);

    assertThat(mesh.node(0).core().rosterInForce().seatCount()).isEqualTo(9);
  }
}
