package repmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.cli.Run.repmesh;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** That the rig works around a real node. */
class RigIT {
  @Test
  void theRigsNodeOutlivesAWipeAndWithholdingColludersAndMissesNoBlock() {
    JsonNode report =
        rig(
            "--nodes=50",
            "--rate=20",
            "--warmup=5",
            "--seconds=20",
            "--withhold",
            "--flood=50",
            "--wipe-at=19");

    assertThat(report.path("timed_blocks").asLong()).isGreaterThanOrEqualTo(1_000);
    assertThat(report.at("/support/uniform/within_2_points").asDouble()).isEqualTo(1);
    for (String figure :
        List.of("p99_ms", "cores", "mbit_in", "pages_per_s", "relay_p99_ms", "wiped_to_fresh_s")) {
      assertThat(report.path(figure).asDouble()).as(figure).isPositive().isFinite();
    }
  }

  @Test
  void theRigThrottlesAndRestartsItsNodeAndCountsItsMessages() {
    JsonNode report =
        rig(
            "--nodes=50",
            "--rate=20",
            "--warmup=5",
            "--seconds=10",
            "--throttle-at=1",
            "--throttle-for=4",
            "--throttle-to=0.1",
            "--restart-at=9");

    assertThat(report.at("/throttle/cores").asDouble()).isBetween(0.01, 0.12);
    for (String figure :
        List.of(
            "/throttle/blocks/max_ms",
            "/throttle/recovered_s",
            "/restarted_to_fresh_s",
            "/messages/in/relay/mbit",
            "/messages/out/store/per_s")) {
      assertThat(report.at(figure).asDouble()).as(figure).isPositive().isFinite();
    }
  }

  private static JsonNode rig(String... options) {
    Object[] arguments =
        Stream.concat(Stream.of("bench", "rig", "--json"), Stream.of(options)).toArray();
    Run run = Run.finish(Run.start(List.of(), arguments));
    return JsonMapper.shared().readTree(run.succeeds().out().lines().toList().getLast());
  }
}
