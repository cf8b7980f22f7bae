package repmesh.core.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import repmesh.core.gossip.Follower;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Notice;
import repmesh.core.log.Prefix;
import repmesh.core.pool.Pool;
import repmesh.core.quorum.Rules;
import repmesh.core.trust.Weights;
import repmesh.core.wire.Message.Compare;

/** Of 6 seats one may lie. This node gives the accusers no weight, and its peers do. */
class CanvassTest {
  private static final Prefix PREFIX = Prefix.parse("198.51.100.0/24");

  private final Follower node = new Follower();
  private final long startMillis = node.self.nowMillis();
  private final Probes probes = new Probes(node.self);
  private final Pool pool = accused(0);
  private final Pool peer = accused(Weights.FULL);
  private final Canvass canvass = new Canvass(node.self, probes, pool.doubts());
  private Compare answer = new Compare(new byte[0], false);

  @BeforeEach
  void hearACallAndAsk() {
    var call = new News(List.of(), List.of(new Notice(PREFIX, true, false, startMillis)));
    pool.count(3, startMillis, call, startMillis);
    pass(1_200);
    List<Compare> questions = node.sent(Compare.class);
    assertThat(questions).hasSize(5);
    answer = new Compare(peer.doubts().answer(0, questions.getFirst().rows(), startMillis), false);
  }

  @Test
  void twoAnswersMakeABlock() {
    canvass.take(1, answer);
    canvass.take(2, answer);
    pass(100);
    assertThat(pool.blocks(node.self.nowMillis())).hasSize(1);
  }

  @Test
  void aLiarCountsOnceAndAStrangerNever() {
    canvass.take(1, answer);
    canvass.take(1, answer);
    canvass.take(99, answer);
    pass(100);
    assertThat(pool.blocks(node.self.nowMillis())).isEmpty();
  }

  private void pass(long millis) {
    for (long left = millis; left > 0; left -= 50) {
      node.uptimeMillis += 50;
      probes.tick();
      canvass.tick();
      pool.tick(node.self.nowMillis());
    }
  }

  private Pool accused(int weight) {
    var made =
        new Pool(Rules.DEFAULT, node.self.roster(), 0, new SplittableRandom(1), (_, _, _) -> {});
    made.reweigh(new Weights(new int[] {0, weight, weight}), startMillis);
    made.open(startMillis);
    var news = new News(List.of(new News.Item(Kind.ATTACK, PREFIX, 100)), List.of());
    made.count(1, startMillis, news, startMillis);
    made.count(2, startMillis, news, startMillis);
    return made;
  }
}
