package repmesh.core.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.decision.state.State;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Entry;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;

/** What clients see of gossip, on whole cores. Four seats of 16 are a quorum. */
class GossipedVotesTest {
  private static final Entry ACCUSATION = PageSigner.accusation(7);

  private final TestMesh mesh = TestMesh.ready(16, 1);

  @Test
  void aVoteThatALiarShowedToOneNodeCountsEverywhere() {
    accuse(5, 6, 7);
    slipVote();
    awaitBlock();
  }

  @Test
  void itStillCountsAfterEveryNodeWasWipedInTurn() {
    accuse(5, 6);
    slipVote();
    mesh.run(Timing.SPREAD_MILLIS);
    for (TestNode node : mesh.running()) {
      node.kill();
      node.data().wipe();
      node.start();
      mesh.await(20_000, () -> node.core().hasWholeEvidence());
    }
    mesh.await(20_000, () -> mesh.node(7).core().unreadyReason() == null);
    accuse(7);
    awaitBlock();
  }

  @Test
  void theVotesOfTheDeadCountAfterAnOutageOfAll() {
    accuse(5, 6, 7);
    mesh.running().forEach(TestNode::kill);
    mesh.run(60_000);
    mesh.nodes().stream()
        .filter(node -> node.number() < 5 || node.number() > 7)
        .forEach(TestNode::start);
    mesh.await(20_000, () -> mesh.node(8).core().unreadyReason() == null);
    accuse(8);
    awaitBlock();
  }

  /** Back-dated, past a gap, with a flood behind it, and given to no witness. */
  private void slipVote() {
    mesh.node(0).kill();
    var liar = new PageSigner(mesh.founders().roster(), 0);
    liar.next(mesh.nowMillis() - 1_000, 1);
    var items = new ArrayList<Item>();
    IntStream.range(7, 500)
        .forEach(network -> items.add(Item.of(liar.next(mesh.nowMillis() - 1_000, network), null)));
    mesh.inject(1, 9, new GossipMessage.Relay(items));
  }

  private void accuse(int... seats) {
    assertThat(mesh.running()).noneMatch(node -> node.stateOf(ACCUSATION.prefix()) == State.BLOCK);
    Arrays.stream(seats).forEach(seat -> mesh.node(seat).post(null, ACCUSATION));
    mesh.run(500);
  }

  private void awaitBlock() {
    mesh.awaitAll(Timing.SPREAD_MILLIS, node -> node.stateOf(ACCUSATION.prefix()) == State.BLOCK);
  }
}
