package repmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import repmesh.lab.cluster.Faults;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class CheckIT {
  @TempDir Path temp;

  @Test
  void thePromisesHoldUnderLoadFaultsAndALiar() {
    assumeTrue(Faults.canCut(), "cutting the network needs nftables");
    Run run =
        Run.repmesh(
                "check",
                "--nodes=8",
                "--liars=1",
                "--seconds=48",
                "--rate=50",
                "--gap=5",
                "--out=" + temp,
                "--json")
            .succeeds();

    JsonNode result = JsonMapper.shared().readTree(run.out());
    for (String promise :
        List.of("nothing_lost", "once", "block_arrives", "no_false_block", "goes_stale")) {
      assertThat(result.at("/promises/" + promise + "/tests").asLong()).as(promise).isPositive();
    }
    assertThat(result.path("faults_wipe").asInt()).isPositive();
    Run again = Run.repmesh("check", "judge", temp.resolve("history.jsonl"), "--json").succeeds();
    assertThat(again.out()).isEqualTo(run.out());
  }

  @Test
  void liarsWithAFifthOfTheSeatsAreBadUsage() {
    Run.repmesh("check", "--nodes=10", "--liars=2").failsWith(2, "at most 1 of 10");
  }
}
