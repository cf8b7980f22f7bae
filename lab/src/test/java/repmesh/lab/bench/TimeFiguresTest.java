package repmesh.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.bench.recording.TimeSpent.UNSEEN;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import repmesh.core.log.entry.Kind;
import repmesh.lab.bench.recording.Recording.Outage;
import repmesh.lab.bench.recording.TimeSpent;
import tools.jackson.databind.JsonNode;

class TimeFiguresTest {
  private final Staged run = new Staged();

  /** The block is due at 20 s. Of three nodes the last is slow, and hears only the certificate. */
  @BeforeEach
  void stage() {
    run.say(19_500, Kind.ATTACK, 0, 1);
    run.say(20_000, Kind.ATTACK, 2);
    run.showEverywhere(true, 21_000);
    int[][] steps = {
      {900, 1_200, 1_700},
      {1_300, 1_310, UNSEEN},
      {1_300, 1_310, UNSEEN},
      {1_400, 1_410, UNSEEN},
      {1_500, 1_510, 1_900},
      {1_520, 1_530, 2_000}
    };
    int[][] verdicts = {{500, 1, 2, 3}, {1_000, 5, 60, 70}};
    run.time =
        new TimeSpent(
            "a",
            Map.of("probe_us", 700.0),
            Map.of(),
            IntStream.range(0, 3)
                .mapToObj(n ->
                    new TimeSpent.OfNode(n, Map.of("core_user", 0.25, "core_cpu_wait", n / 4.0)))
                .toList(),
            List.of(new TimeSpent.Passed(Staged.PREFIX, 19_000, steps, verdicts)),
            0);
  }

  @Test
  void phasesCountFromTheDecidingVerdictAndASkippedOneEndsWithTheCertificate() {
    JsonNode typical = run.judge(false).at("/time/typical");

    assertThat(typical.at("/signed").asInt()).isEqualTo(60);
    assertThat(typical.at("/found")).hasToString("{\"half\":200,\"p90\":700,\"last\":700}");
    assertThat(typical.at("/voted")).hasToString("{\"half\":410,\"p90\":900,\"last\":900}");
    assertThat(typical.at("/read/last").asInt()).isEqualTo(1_000);
  }

  @Test
  void theLastNodeIsHeldAgainstTheMedian() {
    JsonNode time = run.judge(false).at("/time");

    assertThat(time.at("/last_nodes/0/name").asString()).isEqualTo("sensor-2");
    assertThat(time.at("/last_nodes/0/behind_ms/found").asInt()).isEqualTo(500);
    assertThat(time.at("/last_nodes/0/core_idle").asDouble()).isEqualTo(0.25);
    assertThat(time.at("/nodes/core_idle/median").asDouble()).isEqualTo(0.5);
  }

  @Test
  void aNodeThatAFaultHasStruckIsLeftOut() {
    run.outages.add(new Outage(2, 20_500, 30_000));

    assertThat(run.judge(false).at("/time/typical/read/last").asInt()).isEqualTo(530);
  }
}
