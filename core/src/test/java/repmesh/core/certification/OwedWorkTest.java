package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.replication.Outcome;
import repmesh.core.roster.Rules;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

/** The watermark passes no renewal and no lift that only waits for its turn. Default rules. */
class OwedWorkTest {
  private static final int RENEWED = 20_000;
  private static final int PER_POST = 2_000;
  private static final long OVER_A_LIFE_MILLIS = Rules.DEFAULT.lifeMillis() + 60_000;

  private final Story story = new Story(7, 1);

  @Test
  void waitingRenewalsOutlastAnOutageOfAll() {
    block(RENEWED);
    long untilMillis = renew();

    story.restartAll(OVER_A_LIFE_MILLIS);

    assertAllLastUntil(untilMillis);
  }

  @Test
  void renewalsThatAreNotCertifiedOutlastTheWaitOfABareMajority() {
    block(RENEWED);
    List<TestNode> away = story.mesh.nodes().subList(4, 7);
    away.subList(1, 3).forEach(TestNode::kill);
    loseClaims();
    long untilMillis = renew();
    away.getFirst().kill();
    story.mesh.filter((_, _, _) -> true);

    story.mesh.run(OVER_A_LIFE_MILLIS);
    away.forEach(TestNode::start);

    assertAllLastUntil(untilMillis);
  }

  @Test
  void aQueuedRenewalIsCertifiedWithItsNewestEnd() {
    block(RENEWED);
    post(Kind.ATTACK, RENEWED, 2);
    story.mesh.run(3_000);
    long untilMillis = story.mesh.nowMillis() + Rules.DEFAULT.spanMillis();

    post(Kind.ATTACK, RENEWED, 2);
    story.mesh.run(RenewalPace.of(7).certifiedWithinMillis());

    assertThat(story.honest())
        .map(node -> lastingUntil(untilMillis, node))
        .containsOnly((long) RENEWED);
  }

  /** Three clearers need no liar. Two must wait for the logs behind the cut. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void noNodeIsFreshAfterACutBeforeAllItsLiftsAreCertified(int clearers) {
    int count = 30_000;
    block(count);

    story.mesh.cut(seat -> seat >= 5);
    loseClaims();
    post(Kind.CLEAR, count, clearers);
    story.mesh.cut(seat -> seat >= 4);
    story.mesh.filter((_, _, _) -> true);
    story.mesh.run(15_000);

    story.mesh.heal();

    story.always(20_000, node -> !Story.isFresh(node) || lastingUntil(0, node) == 0);
    story.await(Story::isFresh);
  }

  private void loseClaims() {
    var claims = List.of(MessageType.CLAIM, MessageType.ASK_SIGNED_CLAIM);
    story.mesh.filter((_, _, frame) -> !claims.contains(MessageType.of(frame)));
  }

  private void block(int count) {
    post(Kind.ATTACK, count, 2);
    story.mesh.run(30_000);
    assertThat(story.honest()).allMatch(node -> lastingUntil(0, node) == count);
  }

  private long renew() {
    long untilMillis = story.mesh.nowMillis() - 1_000 + Rules.DEFAULT.spanMillis();
    post(Kind.ATTACK, RENEWED, 2);
    return untilMillis;
  }

  private void post(Kind kind, int count, int seats) {
    List<Entry> all = List.of(Story.verdicts(kind, count));
    for (int from = 0; from < count; from += PER_POST) {
      Entry[] some = all.subList(from, from + PER_POST).toArray(Entry[]::new);
      IntStream.range(0, seats).forEach(seat -> postUntilAcknowledged(seat, some));
    }
  }

  private void postUntilAcknowledged(int seat, Entry[] entries) {
    List<Outcome> answer = story.mesh.node(seat).post(null, entries);
    story.mesh.await(6_000, () -> !answer.isEmpty());
    if (!(answer.getFirst() instanceof Outcome.Acknowledged)) {
      story.mesh.run(500);
      postUntilAcknowledged(seat, entries);
    }
  }

  private void assertAllLastUntil(long untilMillis) {
    story.mesh.run(20_000);
    assertThat(story.honest()).allMatch(Story::isFresh);
    assertThat(story.honest().stream().map(node -> lastingUntil(untilMillis, node)))
        .containsOnly((long) RENEWED);
  }

  private static long lastingUntil(long millis, TestNode node) {
    return node.core().decisions().blocksAllowedOrNot().stream()
        .filter(block -> block.untilMillis() >= millis)
        .count();
  }
}
