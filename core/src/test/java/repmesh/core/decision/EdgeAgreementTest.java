package repmesh.core.decision;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.decision.TestNode.PREFIX;
import static repmesh.core.decision.TestNode.START_MILLIS;
import static repmesh.core.log.Kind.ATTACK;
import static repmesh.core.log.Kind.CLEAR;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Notice;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.trust.Weights;

/** Of 100 seats, 81 are honest. One seat is one point of support. */
class EdgeAgreementTest {
  private static final Rules RULES = new Rules(0.21, 60_000, 90_000);
  private static final int HONEST = 81;

  private TestMesh mesh = new TestMesh(RULES, 100, HONEST, 1, _ -> TestNode.fullWeights(100));

  @Test
  void anOrdinaryBlockCostsNoNotice() {
    mesh.tell(ATTACK, 0, 21);
    mesh.pass(RULES.lifeMillis() + RULES.holdMillis() + 30_000);
    assertThat(mesh.nodes).allMatch(node -> node.history().contains(State.BLOCK));
    assertThat(mesh.published).isEmpty();
    assertThat(mesh.longestSplitMillis).isLessThan(500);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 40, 80})
  void thoseAtTheFloorFollowThoseAtTheThreshold(int over) {
    weighSeat(20, node -> node < over ? Weights.FULL : 0);
    mesh.tell(ATTACK, 0, 21);
    mesh.pass(7_000);
    assertThat(mesh.blocking()).isEqualTo(HONEST);
    assertThat(mesh.published.size()).isLessThanOrEqualTo(HONEST);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 19, 20, 38, 39, 80})
  void liarsWhoSendNoticesAtTheFloorCannotSplitTheMesh(int atFloor) {
    weighSeat(19, node -> node < atFloor ? Weights.FULL : Weights.FULL - 1);
    mesh.tell(ATTACK, 0, 20);
    mesh.pass(1_000);
    for (int liar = HONEST; liar < 100; liar++) {
      mesh.publish(liar, new Notice(PREFIX, true, START_MILLIS));
    }
    mesh.pass(20_000);
    assertThat(mesh.blocking()).isEqualTo(atFloor == 0 ? 0 : HONEST);
    assertThat(mesh.longestSplitMillis).isLessThan(2_000);
  }

  @Test
  void aMeshWhosePagesAreSlowStillSendsNoNotice() {
    mesh.nodes.forEach(node -> node.delayMillis = 2_500);
    mesh.pass(2_000);
    mesh.tell(ATTACK, 0, 21);
    mesh.pass(20_000);
    assertThat(mesh.blocking()).isEqualTo(HONEST);
    assertThat(mesh.published).isEmpty();
  }

  @Test
  void aLoneClaimAtTheFloorMovesEveryoneOrNobody() {
    weighSeat(19, node -> node < 10 ? Weights.FULL : Weights.FULL - 1);
    mesh.tell(ATTACK, 0, 20);
    mesh.pass(1_000);
    mesh.claim(true, START_MILLIS, _ -> true);
    mesh.pass(20_000);
    assertThat(mesh.published.size()).isEqualTo(10);
    assertThat(mesh.longestSplitMillis).isZero();
  }

  @Test
  void aClaimThatCameBeforeItsEvidenceIsJudgedAgain() {
    weighSeat(20, node -> node == 0 ? Weights.FULL : 0);
    for (int seat = 0; seat < 21; seat++) {
      mesh.send(seat, TestNode.news(ATTACK, PREFIX, 100), node -> node == 0);
    }
    mesh.pass(5_000);
    assertThat(mesh.published).isEmpty();
    mesh.nodes.forEach(node -> node.tell(ATTACK, PREFIX, 0, 21, START_MILLIS));
    mesh.pass(3_500);
    assertThat(mesh.blocking()).isEqualTo(HONEST);
  }

  @Test
  void aClaimIsJudgedByTheWeightsOfItsTime() {
    weighSeat(20, node -> node == 0 ? Weights.FULL : 0);
    mesh.tell(ATTACK, 0, 21);
    mesh.pass(400);
    mesh.nodes.forEach(node -> node.reweigh(withTheFirst19Sunk()));
    mesh.pass(7_000);
    assertThat(mesh.blocking()).isEqualTo(HONEST);
  }

  @Test
  void liarsWhoHaveJustSunkGainNothingByDatingTheirVotesBack() {
    mesh.tell(ATTACK, 0, 1);
    mesh.pass(1_000);
    sinkTheLiarsAt(mesh.nodes);
    mesh.pass(100);
    mesh.nodes.forEach(node -> node.tell(ATTACK, PREFIX, HONEST, 100, START_MILLIS));
    mesh.publish(99, new Notice(PREFIX, true, START_MILLIS));
    mesh.pass(10_000);

    assertThat(mesh.nodes).noneMatch(node -> node.history().contains(State.BLOCK));
  }

  @Test
  void liarsWhoHaveJustForkedAddNothingToALaterVerdict() {
    IntStream.range(HONEST, 100).forEach(mesh::proveFork);
    mesh.pass(100);
    mesh.tell(ATTACK, 0, 1);
    mesh.pass(500);
    mesh.claim(true, mesh.nowMillis - 500, _ -> true);
    mesh.pass(10_000);

    assertThat(mesh.nodes).noneMatch(node -> node.history().contains(State.BLOCK));
  }

  @Test
  void aBlockOnVotesThatCameAfterTheFallAtAllOtherNodesIsWithdrawnInTime() {
    sinkTheLiarsAt(mesh.nodes.subList(1, HONEST));
    mesh.pass(100);
    mesh.tell(ATTACK, HONEST - 2, 100);
    mesh.pass(500);
    assertThat(mesh.blocking()).isOne();
    sinkTheLiarsAt(mesh.nodes.subList(0, 1));
    mesh.pass(30_000);

    assertThat(mesh.blocking()).isZero();
    assertThat(mesh.longestSplitMillis).isLessThan(10_000);
  }

  /** After seed 37 of 11 nodes. Seat 0 repeats its verdict, and seat 19 is a new accuser. */
  @ParameterizedTest
  @ValueSource(ints = {0, 19})
  void aLaterVerdictDoesNotUndoABlockThatForkersShowedToOneNode(int laterSeat) {
    mesh.tell(ATTACK, 0, 15);
    mesh.pass(1_000);
    IntStream.range(94, 100)
        .forEach(liar -> mesh.send(liar, TestNode.news(ATTACK, PREFIX, 100), node -> node == 0));
    mesh.pass(300);
    assertThat(mesh.blocking()).isOne();
    IntStream.range(94, 100).forEach(mesh::proveFork);
    mesh.pass(200);

    mesh.tell(ATTACK, laterSeat, laterSeat + 1);
    mesh.pass(9_000);

    assertThat(mesh.blocking()).isEqualTo(HONEST);
  }

  @Test
  void norOneThatANodeFoundJustBeforeItsAccusersSank() {
    weighSeat(0, node -> node == 0 ? Weights.FULL : 0);
    mesh.tell(ATTACK, 0, 2);
    mesh.tell(ATTACK, HONEST, 100);
    mesh.pass(300);
    assertThat(mesh.blocking()).isOne();
    sinkTheLiarsAt(mesh.nodes);
    mesh.pass(200);

    mesh.tell(ATTACK, 2, 3);
    mesh.pass(9_000);

    assertThat(mesh.blocking()).isEqualTo(HONEST);
  }

  /** Only with the later verdicts would the forkers reach the floor. Each fork is a new fall. */
  @Test
  void laterVerdictsGainNothingFromSeatsThatForkedBeforeThem() {
    mesh.tell(ATTACK, 0, 13);
    mesh.pass(1_000);
    IntStream.range(94, 100).forEach(mesh::proveFork);
    for (int seat = 13; seat < 17; seat++) {
      mesh.pass(200);
      mesh.tell(ATTACK, seat, seat + 1);
      mesh.pass(400);
      mesh.proveFork(HONEST + seat - 13);
      mesh.claim(true, START_MILLIS, _ -> true);
    }
    mesh.pass(10_000);

    assertThat(mesh.nodes).noneMatch(node -> node.history().contains(State.BLOCK));
  }

  @Test
  void aBlockThatOneNodeMadeJustBeforeTheMeshGrewIsWithdrawn() {
    List<TestNode> others = mesh.nodes.subList(1, HONEST);
    others.forEach(node -> node.engine.stopTally());
    mesh.pass(10_000);
    mesh.tell(ATTACK, 0, 21);
    mesh.pass(400);
    assertThat(mesh.blocking()).isOne();
    for (TestNode node : mesh.nodes) {

      mesh.admit(node, TestNode.roster(110));
      node.open();
    }
    mesh.pass(7_000);
    assertThat(mesh.blocking()).isZero();
  }

  @Test
  void aBlockThatOneNodeMadeWithTheVotesOfRetiredSeatsIsWithdrawn() {
    Roster next = TestNode.roster(100).retire("seat-99").retire("seat-98");
    mesh.nodes.stream().skip(1).forEach(node -> mesh.admit(node, next));
    mesh.tell(ATTACK, 0, 19);
    mesh.tell(ATTACK, 98, 100);
    mesh.pass(400);
    assertThat(mesh.blocking()).isOne();
    mesh.admit(mesh.nodes.getFirst(), next);
    mesh.pass(7_000);
    assertThat(mesh.blocking()).isZero();
    assertThat(mesh.nodes.getLast().history()).doesNotContain(State.BLOCK);
  }

  @Test
  void aBlockThatOnlyALongGoneForkerWouldBringToTheFloorIsWithdrawn() {
    mesh.proveFork(99);
    mesh.pass(60_000);
    mesh.nodes.stream().skip(1).forEach(node -> mesh.admit(node, TestNode.roster(107)));
    mesh.tell(ATTACK, 0, 21);
    mesh.pass(400);
    assertThat(mesh.blocking()).isOne();

    mesh.admit(mesh.nodes.getFirst(), TestNode.roster(107));
    mesh.pass(7_000);

    assertThat(mesh.blocking()).isZero();
  }

  @Test
  void aLiftThatOneNodeMadeWithTheClearsOfRetiredSeatsIsWithdrawn() {
    mesh.tell(ATTACK, 0, 30);
    mesh.pass(5_000);
    Roster next = TestNode.roster(100).retire("seat-99").retire("seat-98");
    mesh.nodes.stream().skip(1).forEach(node -> mesh.admit(node, next));
    mesh.tell(CLEAR, 81, 100);
    mesh.tell(CLEAR, 40, 42);
    mesh.pass(4_000);
    assertThat(mesh.blocking()).isEqualTo(HONEST - 1);
    mesh.admit(mesh.nodes.getFirst(), next);
    mesh.pass(7_000);
    assertThat(mesh.blocking()).isEqualTo(HONEST);
  }

  @Test
  void aGuestsNoticeThatOnlyOneNodeCanReadDoesNotKeepThatNodeApart() {
    mesh.tell(ATTACK, 0, 20);
    var call = new News(List.of(), List.of(new Notice(PREFIX, true, mesh.nowMillis)));
    mesh.send(Reporter.FIRST_GUEST, call, node -> node == 0);
    mesh.send(HONEST, TestNode.news(ATTACK, PREFIX, 100), node -> node == 0);
    mesh.pass(1_000);
    assertThat(mesh.blocking()).isOne();
    mesh.proveFork(HONEST);
    mesh.pass(9_000);
    assertThat(mesh.blocking()).isEqualTo(HONEST);
  }

  @Test
  void liarsWhoShowOneNodeTheirVotesAndNoticesAndThenForkDoNotSplitTheMesh() {
    mesh.tell(ATTACK, 0, 2);
    var voteAndCall =
        new News(
            TestNode.news(ATTACK, PREFIX, 100).items(),
            List.of(new Notice(PREFIX, true, START_MILLIS)));
    for (int liar = HONEST; liar < 100; liar++) {
      mesh.send(liar, voteAndCall, node -> node == 0);
    }
    mesh.pass(1_500);
    assertThat(mesh.blocking()).isOne();
    for (int liar = HONEST; liar < 100; liar++) {
      mesh.proveFork(liar);
    }
    mesh.pass(7_000);
    assertThat(mesh.blocking()).isEqualTo(HONEST);
  }

  @ParameterizedTest
  @ValueSource(ints = {30_000, 34_000, 36_000, 50_000, 59_500})
  void votesShownToOneNodeAtTheLastMomentDoNotSplitTheMesh(int endedMillis) {
    // Only with the usual life is evidence dropped a minute after it has ended.
    weighSeat(Rules.DEFAULT, 0, node -> node == 0 ? Weights.FULL : 0);
    mesh.tell(ATTACK, 0, 2);
    mesh.pass(Rules.DEFAULT.lifeMillis() + endedMillis);
    mesh.nodes.getFirst().tell(ATTACK, PREFIX, HONEST, 100, START_MILLIS);
    mesh.pass(1_000);
    mesh.nodes.forEach(node -> node.tell(ATTACK, PREFIX, HONEST, 100, START_MILLIS));
    mesh.pass(15_000);
    assertThat(mesh.blocking()).isEqualTo(endedMillis < 35_000 ? HONEST : 0);
  }

  @Test
  void forkersAloneMakeNoQuorumWhateverTheyBack() {
    mesh.tell(ATTACK, HONEST, 100);
    for (int liar = HONEST; liar < 100; liar++) {
      mesh.publish(liar, new Notice(PREFIX, true, START_MILLIS));
    }
    mesh.pass(1_000);
    for (int liar = HONEST + 1; liar < 100; liar++) {
      mesh.proveFork(liar);
    }
    mesh.pass(15_000);
    assertThat(mesh.published).isEmpty();
    assertThat(mesh.nodes).noneMatch(node -> node.history().contains(State.BLOCK));
  }

  @Test
  void liarsCannotMakeTheMeshBackAQuorumBeyondDoubt() {
    for (int round = 0; round < 10; round++) {
      mesh.tell(ATTACK, 0, 30);
      mesh.pass(1_000);
      mesh.publish(99, new Notice(PREFIX, true, mesh.nowMillis));
      mesh.publish(99, new Notice(PREFIX, false, mesh.nowMillis));
    }
    mesh.pass(10_000);
    assertThat(mesh.published.size()).isZero();
  }

  @Test
  void aLiftAtTheEdgeIsFollowedEverywhere() {
    weighSeat(50, node -> node == 0 ? Weights.FULL : 0);
    mesh.tell(ATTACK, 0, 30);
    mesh.pass(5_000);
    mesh.tell(CLEAR, 30, 51);
    mesh.pass(10_000);
    assertThat(mesh.blocking()).isZero();
  }

  @Test
  void aRenewalThatOneNodeCountedOutranksALiftEverywhere() {
    weighSeat(20, node -> node == 0 ? Weights.FULL : 0);
    mesh.tell(ATTACK, 30, 60);
    mesh.pass(5_000);
    long clearMillis = mesh.nowMillis;
    mesh.pass(100);
    mesh.tell(ATTACK, 0, 21);
    mesh.pass(5_000);
    mesh.nodes.forEach(node -> node.tell(CLEAR, PREFIX, 30, 60, clearMillis));
    mesh.pass(20_000);
    assertThat(mesh.blocking()).isEqualTo(HONEST);
    assertThat(mesh.longestSplitMillis).isLessThan(5_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aClaimThatIsOnlyALittleLaterIsKeptForTheClearsThatMayComeBetween(boolean isNotice) {
    TestNode node = TestNode.open(RULES, 100);
    node.tell(ATTACK, 30, 51);
    say(node, 80, isNotice, START_MILLIS);
    node.pass(2_000);
    node.tell(ATTACK, 0, 20);
    var renewal = new Notice(PREFIX, true, node.nowMillis);
    say(node, 81, isNotice, node.nowMillis);
    node.tell(CLEAR, PREFIX, 30, 60, START_MILLIS + 1_000);
    node.pass(2_500);
    assertThat(node.engine.takeNotices(10))
        .contains(
            new Notice(
                PREFIX, true, renewal.quorumMillis(), node.engine.scales().seats().digest()));
  }

  @Test
  void aBlockAtTheEdgeThatFollowsALiftSpreadsWithoutWaiting() {
    weighSeat(20, node -> node == 0 ? Weights.FULL : 0);
    mesh.tell(ATTACK, 30, 60);
    mesh.pass(1_000);
    mesh.tell(CLEAR, 30, 60);
    mesh.pass(10_000);
    mesh.tell(ATTACK, 0, 21);
    mesh.pass(2_000);
    assertThat(mesh.blocking()).isEqualTo(HONEST);
  }

  @Test
  void aBlockThatOneNodeKeepsRenewingEndsEverywhereAtOnce() {
    weighSeat(20, node -> node == 0 ? Weights.FULL : 0);
    mesh.tell(ATTACK, 30, 60);
    for (int round = 0; round < 6; round++) {
      mesh.pass(40_000);
      mesh.tell(ATTACK, 0, 21);
    }
    mesh.pass(RULES.lifeMillis() + RULES.holdMillis() - 1_000);
    assertThat(mesh.blocking()).isEqualTo(HONEST);
    mesh.pass(2_000);
    assertThat(mesh.blocking()).isZero();
    assertThat(mesh.longestSplitMillis).isLessThan(500);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatLacksSomeEvidenceNeedsNoNoticeUnlessItsSampleIsSilent(boolean isAnswered) {
    mesh.unanswered = isAnswered ? -1 : 0;
    mesh.tell(ATTACK, 0, 20);
    mesh.send(20, TestNode.news(ATTACK, PREFIX, 100), node -> node != 0);
    mesh.pass(1_000);
    mesh.claim(true, START_MILLIS, node -> node == 0);
    mesh.pass(7_000);

    assertThat(mesh.blocking()).isEqualTo(HONEST);
    assertThat(mesh.published).hasSize(isAnswered ? 0 : HONEST);
  }

  @Test
  void aNodeWhoseWeightsHaveDriftedFarFollowsTheOthers() {
    mesh.nodes.getFirst().reweigh(withTheFirst19Sunk());
    mesh.pass(60_000);
    mesh.tell(ATTACK, 0, 21);
    mesh.pass(7_000);

    assertThat(mesh.blocking()).isEqualTo(HONEST);
  }

  @Test
  void aNodeThatCannotWriteIsFollowedThoughAForkerShowedItsVoteToItAlone() {
    mesh.mute = 0;
    mesh.tell(ATTACK, 1, 21);
    mesh.send(HONEST, TestNode.news(ATTACK, PREFIX, 100), node -> node == 0);
    mesh.pass(1_000);
    mesh.proveFork(HONEST);
    mesh.pass(9_000);

    assertThat(mesh.blocking()).isEqualTo(HONEST);
  }

  @Test
  void aNodeThatIsBehindSendsNoNoticeOnAClaim() {
    TestNode node = TestNode.open(RULES, 100);
    node.engine.stopTally();
    node.tell(ATTACK, 0, 21);
    node.hearClaim(true, node.nowMillis);
    node.pass(5_000);

    assertThat(node.engine.takeNotices(10)).isEmpty();
  }

  @Test
  void liarsWhoTopUpOldClearsAndBackThemGiveTheAccusersTimeToAnswer() {
    mesh.tell(ATTACK, 0, 30);
    mesh.pass(5_000);
    long clearMillis = mesh.nowMillis;
    mesh.tell(CLEAR, 40, 41);
    mesh.pass(5_000);
    mesh.tell(CLEAR, HONEST, 100);
    IntStream.range(HONEST, 100)
        .forEach(liar -> mesh.publish(liar, new Notice(PREFIX, false, clearMillis)));
    mesh.pass(2_500);
    mesh.tell(ATTACK, 0, 30);
    mesh.pass(20_000);

    assertThat(mesh.nodes)
        .allMatch(node -> node.history().indexOf(State.BLOCK) == node.history().size() - 1);
  }

  /** No more seats than can be liars are ever under full credit. */
  private static int[] withTheFirst19Sunk() {
    int[] weights = TestNode.fullWeights(100);
    Arrays.fill(weights, 0, 19, 0);
    return weights;
  }

  private static void sinkTheLiarsAt(List<TestNode> nodes) {
    int[] weights = TestNode.fullWeights(100);
    Arrays.fill(weights, HONEST, 100, 0);
    nodes.forEach(node -> node.reweigh(weights));
  }

  private static void say(TestNode to, int seat, boolean isNotice, long quorumMillis) {
    if (isNotice) {
      to.hear(seat, new Notice(PREFIX, true, quorumMillis));
    } else {
      to.hearClaim(true, quorumMillis);
    }
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 40));
  }

  /** Of 20 seats, 3 lie. Tallies hover at the threshold while weights drift and liars claim. */
  @ParameterizedTest
  @MethodSource("seeds")
  void honestNodesNeverDisagreeForTenSeconds(long seed) {

    var random = new SplittableRandom(seed);
    var rules = new Rules(0.21, random.nextLong(10_000, 60_000), random.nextLong(5_000, 90_000));
    var small = new TestMesh(rules, 20, 17, seed, _ -> TestNode.fullWeights(20));

    int clearOdds = random.nextInt(3);
    var forked = new boolean[20];
    for (int step = 0; step < 150; step++) {
      Kind kind = random.nextInt(4) < clearOdds ? CLEAR : ATTACK;
      int liar = random.nextInt(17, 20);
      switch (random.nextInt(8)) {
        case 0, 1 -> drift(small, random);
        case 2 -> nearlyAQuorum(small, kind, random);
        case 3, 4 -> {
          long quorumMillis = small.nowMillis - random.nextLong(rules.lifeMillis());
          if (random.nextBoolean()) {
            small.claim(kind == ATTACK, quorumMillis, _ -> random.nextBoolean());
          } else if (!forked[liar]) {
            small.publish(liar, new Notice(PREFIX, kind == ATTACK, quorumMillis));
          }
        }
        case 5 -> {
          if (!forked[liar] && random.nextInt(6) == 0) {
            forked[liar] = true;
            showOneNodeAndFork(small, liar, kind, random.nextInt(17));
          }
        }
        default -> small.pass(random.nextLong(8_000));
      }
      small.pass(random.nextLong(1_000));
    }
    small.pass(rules.lifeMillis() + rules.holdMillis() + 5_000);
    assertThat(small.longestSplitMillis).isLessThan(10_000);
    assertThat(small.blocking()).isZero();
  }

  /** Two nodes' tallies differ by at most a fifth of a seat, which is a point. */
  private static void drift(TestMesh small, SplittableRandom random) {
    int base = Weights.FULL - random.nextInt(Weights.FULL / 20);
    for (TestNode node : small.nodes) {
      int[] weights = TestNode.fullWeights(20);
      int less = random.nextInt(Weights.FULL / 25);
      for (int seat = 0; seat < 5; seat++) {
        weights[seat] = base - less;
      }
      node.reweigh(weights);
    }
  }

  private static void nearlyAQuorum(TestMesh small, Kind kind, SplittableRandom random) {
    for (int seat = 0; seat < 5; seat++) {
      small.send(seat, TestNode.news(kind, PREFIX, random.nextInt(82, 92)), _ -> true);
      small.pass(random.nextLong(300));
    }
  }

  private static void showOneNodeAndFork(TestMesh small, int liar, Kind kind, int shown) {
    var call = new Notice(PREFIX, kind == ATTACK, small.nowMillis);
    var news = new News(TestNode.news(kind, PREFIX, 100).items(), List.of(call));
    small.send(liar, news, node -> node == shown);
    small.pass(1_000);
    small.proveFork(liar);
  }

  private void weighSeat(int seat, IntUnaryOperator weightAtNode) {
    weighSeat(RULES, seat, weightAtNode);
  }

  private void weighSeat(Rules rules, int seat, IntUnaryOperator weightAtNode) {
    mesh =
        new TestMesh(
            rules,
            100,
            HONEST,
            1,
            node -> {
              int[] weights = TestNode.fullWeights(100);
              weights[seat] = weightAtNode.applyAsInt(node);
              return weights;
            });
  }
}
