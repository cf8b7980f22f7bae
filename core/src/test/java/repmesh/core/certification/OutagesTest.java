package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.certification.Story.TARGET;

import java.util.ArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.decision.state.State;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Kind;
import repmesh.core.roster.Rules;
import repmesh.core.status.Condition;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

class OutagesTest {
  @Test
  void oneDiskRestoresTheMesh() {
    var story = new Story(7, 1, new Rules(0.21, 5_000, 3_600_000));
    story.block(0, 2);
    story.mesh.run(800_000);
    story.mesh.nodes().forEach(TestNode::cutPower);
    IntStream.range(0, 6).forEach(seat -> story.mesh.node(seat).data().wipe());

    story.mesh.nodes().forEach(TestNode::start);

    story.always(15_000, Story::blocksIfFresh);
    story.await(Story::isFresh);
  }

  @Test
  void theLastHeartbeatsOfSeatsThatHaveJustLeftEndNoCut() {
    var story = new Story(5, 3);
    story.mesh.cut(seat -> seat == 4);
    story.mesh.run(35_000);

    story.mesh.cut(seat -> seat >= 3);

    story.always(12_000, node -> node.number() != 4 || !Story.isFresh(node));
  }

  /** R6: the ordinary refill finds it, and there is no recount. */
  @Test
  void aQuorumFromTheLastMomentBeforeALongOutageOfAllStillBlocks() {
    var story = new Story(7, 2);
    IntStream.range(0, 2)
        .forEach(seat -> story.mesh.node(seat).post(null, Story.verdict(Kind.ATTACK, TARGET)));
    story.mesh.run(60);
    IntStream.range(0, 2).forEach(seat -> story.mesh.node(seat).cutPower());
    assertThat(story.honest()).noneMatch(node -> node.core().decisions().isCertified(TARGET));

    story.restartAll(1_800_000);

    story.always(20_000, Story::blocksIfFresh);
    story.await(Story::isFresh);
  }

  @Test
  void aWipedNodeFetchesAHistoryWhoseOldestClaimsHaveBeenDropped() {
    var story = new Story(4, 3, new Rules(0.21, 20_000, 200_000));
    story.mesh.run(1_000_000);
    story.block(0, 1);
    story.mesh.run(150_000);
    story.mesh.node(3).kill();
    story.mesh.node(3).data().wipe();

    story.mesh.node(3).start();

    story.always(3_000, Story::blocksIfFresh);
    story.await(Story::isFresh);
    var turns = new ArrayList<Long>();
    story.mesh.node(0).data().replay(record -> turns.add(Claim.decode(record).turnMillis()));
    assertThat(turns.getFirst()).isGreaterThan(TestMesh.START_MILLIS + 120_000);
  }

  @Test
  void aNodeThatStartsAloneShowsItsSavedBlocksAsStale() {
    var story = new Story(7, 4);
    story.block(0, 2);
    story.mesh.run(1_000);
    story.mesh.nodes().forEach(TestNode::cutPower);

    story.mesh.node(6).start();

    story.mesh.run(10_500);
    assertThat(story.mesh.node(6).core().condition()).isEqualTo(Condition.STALE);
    assertThat(story.mesh.node(6).stateOf(TARGET)).isEqualTo(State.BLOCK);
  }

  @Test
  void aRollingRestartThatWaitsForEachNodeMakesNoOtherStale() {
    var story = new Story(7, 5);
    story.block(0, 2);
    story.mesh.node(0).kill();
    for (TestNode next : story.mesh.running()) {
      next.kill();
      next.start();
      story.always(
          6_000, node -> Story.blocksIfFresh(node) && (node.equals(next) || Story.isFresh(node)));
      story.awaitReady();
    }
  }

  @Test
  void aQuorumThatANodeFindsOnItsDiskIsListedEvenBeforeItHearsMostSeats() {
    var story = new Story(9, 1);
    IntStream.range(5, 9).forEach(seat -> story.mesh.node(seat).kill());
    story.mesh.run(15_000);
    story.say(Kind.ATTACK, Story.TARGET, 0, 3);
    story.await(Story::lists);
    story.mesh.node(0).kill();
    story.mesh.filter((_, to, frame) -> to != 0 || MessageType.of(frame) == MessageType.ECHO);
    story.mesh.node(0).start();
    story.mesh.run(10_500);
    assertThat(story.mesh.node(0)).matches(Story::awaitsCertificate);

    story.mesh.filter((_, _, _) -> true);

    story.always(Timing.PROMISE_MILLIS, Story::awaitsCertificate);
  }

  @Test
  void aRunningNodeShowsABlockAsSoonAsTheStartingSeatsOfABareMajorityDo() {
    var story = new Story(11, 1);
    IntStream.range(6, 11).forEach(seat -> story.mesh.node(seat).kill());
    story.mesh.run(15_000);
    story.say(Kind.ATTACK, Story.TARGET, 0, 3);
    IntStream.range(2, 6).forEach(seat -> story.mesh.node(seat).kill());
    story.mesh.run(15_000);

    IntStream.range(2, 6).forEach(seat -> story.mesh.node(seat).start());
    story.mesh.run(Timing.SPREAD_MILLIS);

    story.await(Story::lists);
  }
}
