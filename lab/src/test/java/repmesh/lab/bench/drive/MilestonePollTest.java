package repmesh.lab.bench.drive;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.bench.recording.TimeSpent.UNSEEN;

import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.bench.recording.RunTerms;
import repmesh.lab.bench.recording.TimeSpent.Passed;
import repmesh.lab.traffic.Event;
import repmesh.lab.traffic.Label;
import repmesh.node.api.MilestoneLog;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

class MilestonePollTest {
  private static final long WALL_AT_START = 1_700_000_000_000L;

  private final Prefix prefix =
      IntStream.range(0, 1_000)
          .mapToObj(i -> Prefix.v4(0xc6120000 + i, 32))
          .filter(it -> MilestoneLog.isSampled(it, MilestoneLog.ONE_IN))
          .findFirst()
          .orElseThrow();
  private final MilestonePoll poll =
      new MilestonePoll(
          List.of(4, 7), 10, new RunTerms(true, 0, 60_000, 0.21, 1, 1, _ -> true), new RunClock());

  @Test
  void eachNodesFirstPassageCountsAndAVerdictIsPairedWithItsOwnPage() {
    var entry = new Entry(Kind.ATTACK, prefix, Category.SCAN, Entry.CERTAIN);
    poll.due(new Event(9_900, 7, entry, Label.SLOW));
    tell(7, "signed", 9_000);
    tell(4, "signed", 9_910);
    tell(7, "posted", 9_905);
    tell(7, "signed", 9_950);
    tell(7, "found", 10_000);
    tell(7, "found", 20_000);
    tell(4, "certified", 10_400);

    Passed passed = poll.blocks(_ -> new long[] {10_410, UNSEEN}).getFirst();

    assertThat(passed.fromMillis()).isEqualTo(7_000);
    assertThat(passed.verdicts()).isDeepEqualTo(new int[][] {{2_900, 5, 50, UNSEEN}});
    assertThat(passed.steps()[0]).containsExactly(UNSEEN, 3_000);
    assertThat(passed.steps()[4]).containsExactly(3_400, UNSEEN);
    assertThat(passed.steps()[5]).containsExactly(3_410, UNSEEN);
  }

  private void tell(int sensor, String milestone, long atMillis) {
    ObjectNode answer = JsonNodeFactory.instance.objectNode().put("whole", true);
    answer
        .putArray("milestones")
        .addObject()
        .put("prefix", prefix.toString())
        .put("milestone", milestone)
        .put("time", Instant.ofEpochMilli(WALL_AT_START + atMillis).toString());
    var _ = poll.take(sensor, answer, Instant.EPOCH, -WALL_AT_START);
  }
}
