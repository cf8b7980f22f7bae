package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.certification.Story.TARGET;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.decision.state.Block;
import repmesh.core.decision.state.State;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

class RosterChangesTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 50, 200})
  void aNodeThatMissedAChangeNeverEnforcesABlockThatWasLiftedAfterIt(int delayMillis) {
    var story = new Story(10, 1);
    TestNode away = story.mesh.node(9);
    story.mesh.cut(seat -> seat == 9);
    story.say(Kind.ATTACK, TARGET, 0, 3);
    story.mesh.run(Timing.PROMISE_MILLIS);
    story.publish(story.mesh.founders().roster().move("sensor-6", "elsewhere:7300"));
    story.mesh.run(Timing.PROMISE_MILLIS);
    assertThat(Story.blocks(story.mesh.node(0))).isTrue();
    story.say(Kind.CLEAR, TARGET, 3, 9);
    story.mesh.run(2 * Timing.PROMISE_MILLIS);

    // Seats that start tell of their roster before they sign any heartbeat.
    story.mesh.nodes().subList(0, 9).forEach(TestNode::cutPower);
    story.mesh.delay(delayMillis);
    story.mesh.heal();
    story.mesh.nodes().subList(0, 9).forEach(TestNode::start);
    story.await(Story::isFresh);

    assertThat(away.changes()).noneMatch(change -> change.to() == State.BLOCK);
  }

  /** CA4-rest, W6-wiped, and a certified block whose signers and accusers all leave. */
  @ParameterizedTest
  @ValueSource(ints = {150, 1_000, 20_000})
  void aBlockOutlivesAnOutageOfAllAndTheRetirementOfItsAccusers(int millisBeforeTheOutage) {
    var story = new Story(11, 1);
    IntStream.range(7, 11).forEach(seat -> story.mesh.node(seat).kill());
    story.block(0, 3);
    story.mesh.run(millisBeforeTheOutage);
    story.mesh.running().forEach(TestNode::cutPower);
    Roster next = story.mesh.founders().roster();
    for (int seat = 0; seat < 6; seat++) {
      next = next.retire("sensor-" + seat);
    }

    for (int seat = 6; seat < 11; seat++) {
      story.mesh.node(seat).enrolled(TestMesh.signForced(next));
      story.mesh.node(seat).start();
    }

    story.always(40_000, Story::blocksIfFresh);
    story.await(Story::isFresh);
    story.restartAll(1_000);
    story.always(20_000, Story::blocksIfFresh);
    story.await(Story::isFresh);
  }

  /** N7-undated. Four of fifteen are still a quorum, and three are not. */
  @ParameterizedTest
  @ValueSource(ints = {11, 12})
  void aQuorumWhoseAccuserIsRetiredBeforeItsCertificateGoesByTheOthers(int firstAccuser) {
    var story = new Story(16, 2);
    story.losePullsOfClaims();
    story.mesh.filter((_, _, frame) -> MessageType.of(frame) != MessageType.CLAIM);
    story
        .mesh
        .nodes()
        .subList(firstAccuser, 16)
        .forEach(node -> node.post(null, new Entry(Kind.ATTACK, TARGET, Category.OTHER, 90)));
    story.await(Story::awaitsCertificate);
    story.mesh.node(15).kill();

    story.publish(story.mesh.founders().roster().retire("sensor-15"));
    story.mesh.run(Timing.SPREAD_MILLIS);
    story.mesh.filter((_, _, _) -> true);

    story.always(4_000, node -> Story.isFresh(node) && Story.lists(node) == (firstAccuser == 11));
    story.always(30_000, node -> Story.isFresh(node) && Story.blocks(node) == (firstAccuser == 11));
    assertThat(story.unblocked()).isEmpty();
  }

  /** DA3 and N6-quiet. */
  @Test
  void aRenewalIsKeptIfAnAccuserIsRetiredTheMomentAfter() {
    var story = new Story(7, 3, new Rules(0.21, 20_000, 200_000));
    story.block(0, 2);
    story.mesh.run(30_000);
    story.say(Kind.ATTACK, TARGET, 5, 7);
    story.mesh.node(6).kill();

    story.publish(story.mesh.founders().roster().retire("sensor-6"));

    story.always(219_000, Story::blocks);
  }

  @Test
  void thousandsOfRenewalsThatTheOthersBearOutAreKeptIfAnAccuserIsRetired() {
    var story = new Story(7, 3);
    Entry[] verdicts =
        IntStream.range(0, 3_000)
            .mapToObj(i -> Story.verdict(Kind.ATTACK, Story.prefix(i)))
            .toArray(Entry[]::new);
    IntStream.of(0, 1).forEach(seat -> story.mesh.node(seat).post(null, verdicts));
    story.mesh.run(30_000);
    long untilMillis = story.mesh.nowMillis() + Rules.DEFAULT.spanMillis();
    IntStream.of(4, 5, 6).forEach(seat -> story.mesh.node(seat).post(null, verdicts));
    story.mesh.run(200);
    story.mesh.node(6).kill();

    story.publish(story.mesh.founders().roster().retire("sensor-6"));

    story.mesh.run(70_000);
    List<Block> blocks = story.mesh.node(0).core().decisions().blocksAllowedOrNot();
    assertThat(blocks.stream().filter(block -> block.untilMillis() > untilMillis - 1_000).count())
        .isEqualTo(3_000);
  }

  /** I4. */
  @Test
  void seatsThatStartAfterTheirDateTakeOverEveryBlockAndNobodyTurnsStale() {
    var story = new Story(4, 4);
    story.block(0, 1);
    Roster next = story.mesh.founders().roster();
    for (int seat = 4; seat < 20; seat++) {
      next = next.add(TestMesh.applicant(seat), story.mesh.nowMillis());
    }
    story.publish(next);
    story.always(15_000, node -> Story.isFresh(node) && Story.blocks(node));

    for (int seat = 4; seat < 20; seat++) {
      story.mesh.add(seat, TestMesh.sign(next), null).start();
    }

    story.always(
        30_000, node -> Story.blocksIfFresh(node) && (node.number() >= 4 || Story.isFresh(node)));
    story.await(node -> Story.isFresh(node) && node.core().rosterWaitsFor() == null);
  }

  @Test
  void aBusyMeshStaysFreshAsItsSmallerRosterStopsCertifying() {
    var story = new Story(7, 6);
    Roster next = story.mesh.founders().roster();
    for (int seat = 7; seat < 15; seat++) {
      next = next.add(TestMesh.applicant(seat), story.mesh.nowMillis());
    }
    story.publish(next);
    for (int seat = 7; seat < 15; seat++) {
      story.mesh.add(seat, TestMesh.sign(next), null).start();
    }
    story.await(node -> Story.isFresh(node) && node.core().rosterInForce().seatCount() == 15);
    story.awaitReady();

    for (int block = 0; block < 60; block++) {
      story.say(Kind.ATTACK, Story.prefix(block), 0, 4);
      assertThat(story.honest()).allMatch(node -> node.core().unreadyReason() == null);
    }
  }

  @Test
  void aBusyMeshStaysFreshAsItOutgrowsItsCertificates() {
    var story = new Story(6, 1);
    Roster next = story.mesh.founders().roster();
    for (int seat = 6; seat < 16; seat++) {
      next = next.add(TestMesh.applicant(seat), story.mesh.nowMillis() + 8_000);
    }
    story.publish(next);
    for (int seat = 6; seat < 16; seat++) {
      story.mesh.add(seat, TestMesh.sign(next), null).start();
    }
    story.mesh.filter((_, to, frame) -> to < 6 || MessageType.of(frame) != MessageType.CLAIM);
    story.mesh.run(6_000);

    for (int block = 0; block < 40; block++) {
      story.say(Kind.ATTACK, Story.prefix(block), 0, 4);
      assertThat(story.honest()).allMatch(node -> node.core().unreadyReason() == null);
    }
    assertThat(story.honest()).allMatch(node -> node.core().rosterInForce().seatCount() == 16);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 125, 250, 375, 500, 625, 750, 875, 1_000, 1_250, 1_500, 2_000})
  void anOldBlockOutlivesAPowerLossOfAllAtEachStepOfAChange(int millisAfterTheDate) {
    Story story = growWithAnOldBlock();
    story.mesh.run(millisAfterTheDate);

    story.restartAll(30_000);

    story.always(20_000, Story::blocksIfFresh);
    story.await(node -> Story.isFresh(node) && node.core().rosterInForce().seatCount() == 9);
  }

  /** Two of four seats once lacked the outgoing roster, by which the other two had certified. */
  @ParameterizedTest
  @ValueSource(ints = {0, 500, 1_000, 1_500})
  void aRestartJustAfterAGrowthHoldsUpNoBlock(int afterMillis) {
    var story = new Story(3, 1);
    Roster next = story.mesh.founders().roster().add(TestMesh.applicant(3), story.mesh.nowMillis());
    story.publish(next);
    story.await(node -> node.core().rosterInForce().seatCount() == 4);
    story.mesh.run(afterMillis);
    story.mesh.node(0).kill();
    story.say(Kind.ATTACK, Story.prefix(0), 1, 3);
    story.mesh.run(1_000);
    story.mesh.node(0).start();
    story.mesh.add(3, TestMesh.sign(next), null).start();

    story.say(Kind.ATTACK, TARGET, 1, 3);

    story.mesh.awaitAll(5_000, node -> Story.isFresh(node) && Story.blocks(node));
  }

  @Test
  void nodesThatRestartAfterARetirementFindNoQuorumInVerdictsThatHadExpired() {
    var story = new Story(10, 7, new Rules(0.21, 20_000, 600_000));
    var verdict = new Entry(Kind.ATTACK, TARGET, Category.OTHER, 96);
    IntStream.of(0, 1).forEach(seat -> story.mesh.node(seat).post(null, verdict));
    story.mesh.run(24_000);
    story.mesh.node(9).kill();
    story.publish(story.mesh.founders().roster().retire("sensor-9"));
    story.await(node -> node.core().rosterInForce().seatCount() == 9);
    story.mesh.run(500);

    for (int seat = 0; seat < 4; seat++) {
      story.mesh.node(seat).kill();
      story.mesh.node(seat).start();
    }

    story.always(15_000, node -> !Story.enforces(node));
    story.awaitReady();
  }

  /** The block's verdicts have expired, and five more seats are due now. */
  private static Story growWithAnOldBlock() {
    var rules = new Rules(0.21, 20_000, 3_600_000);
    var story = new Story(4, 8, rules);
    story.block(0, 1);
    story.mesh.run(rules.memoryMillis() + 150_000);
    Roster next = story.mesh.founders().roster();
    for (int seat = 4; seat < 9; seat++) {
      next = next.add(TestMesh.applicant(seat), story.mesh.nowMillis() + 10_000);
    }
    story.publish(next);
    for (int seat = 4; seat < 9; seat++) {
      story.mesh.add(seat, TestMesh.sign(next), null).start();
    }
    story.mesh.run(10_000);
    return story;
  }

  @ParameterizedTest
  @ValueSource(ints = {20_000, 600_000})
  void aQuorumOfABareMajorityThatTheOthersBearOutStaysWhenAnAccuserIsRetired(int lifeMillis) {
    var story = new Story(11, 9, new Rules(0.21, lifeMillis, 600_000));
    IntStream.range(6, 11).forEach(seat -> story.mesh.node(seat).kill());
    blockAndRetireAnAccuser(story);
  }

  @Test
  void soDoesOneOfABareMajorityThatHasRestarted() {
    var story = new Story(11, 9);
    story.mesh.run(2_000);
    restartABareMajorityFirst(story);
  }

  @Test
  void evenBeforeTheMeshsFirstCertificate() {
    restartABareMajorityFirst(new Story(11, 9));
  }

  @Test
  void soDoesOneOfABareMajorityThatHasLostItsDataFolders() {
    var story = new Story(11, 9);
    story.mesh.run(70_000);
    story.mesh.nodes().forEach(TestNode::kill);
    story.mesh.nodes().forEach(node -> node.data().wipe());
    restartABareMajorityFirst(story);
  }

  private static void restartABareMajorityFirst(Story story) {
    IntStream.range(6, 11).forEach(seat -> story.mesh.node(seat).kill());
    for (int seat = 0; seat < 6; seat++) {
      story.mesh.node(seat).kill();
      story.mesh.node(seat).start();
    }
    blockAndRetireAnAccuser(story);
  }

  private static void blockAndRetireAnAccuser(Story story) {
    story.mesh.run(15_000);
    story.say(Kind.ATTACK, TARGET, 2, 6);
    story.await(Story::awaitsCertificate);

    story.mesh.node(5).kill();
    story.publish(story.mesh.founders().roster().retire("sensor-5"));
    story.mesh.run(25_000);
    List.of(6, 7).forEach(seat -> story.mesh.node(seat).start());

    story.always(20_000, node -> node.number() > 5 || Story.lists(node));
    story.await(node -> Story.isFresh(node) && Story.blocks(node));
  }

  @Test
  void aSeatThatWaitsForItsRosterShowsTheOldBlocksOfABareMajority() {
    var story = new Story(7, 9, new Rules(0.21, 20_000, 600_000));
    IntStream.range(4, 7).forEach(seat -> story.mesh.node(seat).kill());
    story.mesh.run(15_000);
    story.say(Kind.ATTACK, TARGET, 0, 2);
    Roster next = story.mesh.founders().roster();
    for (int seat = 7; seat < 11; seat++) {
      next = next.add(TestMesh.applicant(seat), story.mesh.nowMillis());
    }
    story.publish(next);
    story.mesh.run(25_000);

    story.mesh.add(7, TestMesh.sign(next), null).start();
    story.mesh.run(5_000);

    story.await(Story::lists);
  }

  /** PA1-turns. */
  @Test
  void aRosterThatComesDuringALiftDelaysItNowhere() {
    var story = new Story(11, 5);
    story.block(8, 11);
    story.say(Kind.CLEAR, TARGET, 0, 3);
    story.mesh.node(10).kill();

    story.publish(story.mesh.founders().roster().retire("sensor-10"));

    story.await(node -> !Story.lists(node));
    story.always(25_000, node -> Story.isFresh(node) && !Story.lists(node));
  }
}
