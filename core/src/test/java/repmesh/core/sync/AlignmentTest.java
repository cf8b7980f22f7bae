package repmesh.core.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import repmesh.core.gossip.Follower;
import repmesh.core.wire.Message.AskSnapshot;
import repmesh.core.wire.Message.Snapshot;

class AlignmentTest implements QuickLearner {
  private final Follower node = new Follower();
  private final Probes probes = new Probes(node.self);
  private final Alignment alignment = new Alignment(node.self, probes, this);
  private final List<byte[]> adopted = new ArrayList<>();

  @BeforeEach
  void getAnswersWithinTwoMinutes() {
    probes.tick();
    alignment.postpone();
    while (node.sent(AskSnapshot.class).isEmpty() && node.uptimeMillis < 120_000) {
      pass(1_000);
    }
    long request = node.sent(AskSnapshot.class).getFirst().request();
    for (int peer : new int[] {1, 1, 2, 99}) {
      alignment.take(peer, new Snapshot(request, new byte[] {(byte) peer}));
    }
    alignment.take(3, new Snapshot(request + 1, new byte[] {3}));
  }

  @Test
  void eachSeatThatWasAskedCountsOnce() {
    pass(2_000);
    assertThat(adopted).containsExactly(new byte[] {1}, new byte[] {2});
  }

  @Test
  void answersFromBeforeAPauseAreDropped() {
    pass(20_000);
    assertThat(adopted).isEmpty();
  }

  private void pass(long millis) {
    node.uptimeMillis += millis;
    alignment.tick();
  }

  @Override
  public void adopt(int part, List<byte[]> snapshots, int liarsAtMost) {
    assertThat(part).isEqualTo(CatchUp.CREDIBILITY);
    assertThat(liarsAtMost).isOne();
    adopted.addAll(snapshots);
  }

  @Override
  public int lastPart() {
    return CatchUp.CREDIBILITY;
  }
}
