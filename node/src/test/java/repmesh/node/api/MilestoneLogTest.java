package repmesh.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.log.entry.Prefix;
import repmesh.core.status.Milestone;
import repmesh.node.api.MilestoneLog.Passage;

class MilestoneLogTest {
  private long nowMillis;
  private final MilestoneLog log = new MilestoneLog(() -> nowMillis++);
  private final Prefix sampled = first(true);

  @Test
  void anEndorsementOfTheSampleIsVotedByTheNextHeartbeatOnly() {
    log.reached(first(false), Milestone.ENDORSED);
    log.reached(sampled, Milestone.ENDORSED);
    log.voted();
    log.voted();

    assertThat(log.since(0).list())
        .containsExactly(
            new Passage(sampled, Milestone.ENDORSED, 0), new Passage(sampled, Milestone.VOTED, 1));
  }

  @Test
  void itSaysWhenItHasForgottenSomeThatWereAskedFor() {
    IntStream.rangeClosed(0, MilestoneLog.CAPACITY)
        .forEach(_ -> log.reached(sampled, Milestone.FOUND));

    assertThat(log.since(0).isWhole()).isFalse();
    assertThat(log.since(0).list()).hasSize(MilestoneLog.CAPACITY);
    assertThat(log.since(1).isWhole()).isTrue();
    assertThat(log.since(MilestoneLog.CAPACITY).list()).hasSize(1);
  }

  private static Prefix first(boolean isSampled) {
    return IntStream.range(0, 1_000)
        .mapToObj(i -> Prefix.v4(0xc6120000 + i, 32))
        .filter(it -> MilestoneLog.isSampled(it, MilestoneLog.ONE_IN) == isSampled)
        .findFirst()
        .orElseThrow();
  }
}
