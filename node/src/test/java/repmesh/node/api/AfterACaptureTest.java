package repmesh.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static repmesh.node.http.Served.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.roster.Roster;
import repmesh.node.config.RosterFile;
import repmesh.node.crypto.Ed25519;
import tools.jackson.databind.JsonNode;

/** The runbook's steps for captured seats, after 5 and 6 have made a false block. */
final class AfterACaptureTest {
  private static final String VICTIM = "198.51.100.0/24";

  private SmallMesh mesh;
  private CheckedClient client;

  @BeforeEach
  void block(@TempDir Path folder) throws IOException {
    mesh = new SmallMesh(folder, 7);
    mesh.startAll();
    mesh.say("attack", List.of(VICTIM), 5, 6);
    client = mesh.client(0);
    await("a block", () -> !client.read("/v1/blocks").get("blocks").isEmpty());
  }

  @AfterEach
  void stop() {
    mesh.close();
  }

  @Test
  void whyNamesAccusersThatAreRetired() {
    assertBothAreShownAfter(mesh.roster().retire("node-5").retire("node-6"));
  }

  @Test
  void andDoesNotTakeNewKeysForAnExpiry() {
    assertBothAreShownAfter(
        mesh.roster()
            .rotate("node-5", Ed25519.generate().key())
            .rotate("node-6", Ed25519.generate().key()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theyAreNamedBesideALiveQuorumTooAndAddNothingToIt(boolean byRotation) {
    mesh.say("attack", List.of(VICTIM), 1, 2);
    await("four accusers", () -> why().get("verdicts").size() == 4);
    double all = why().get("support").asDouble();
    Roster next =
        byRotation
            ? mesh.roster()
                .rotate("node-5", Ed25519.generate().key())
                .rotate("node-6", Ed25519.generate().key())
            : mesh.roster().retire("node-5").retire("node-6");
    client.post("/v1/roster", RosterFile.format(mesh.sign(next)));
    await(
        "their verdicts no longer count",
        () -> client.read("/v1/prefixes/" + VICTIM).get("support").asDouble() < all);
    JsonNode why =
        Awaitility.await()
            .atMost(Duration.ofSeconds(60))
            .until(this::why, answer -> answer.at("/search/done").asBoolean());

    assertThat(why.get("verdicts").findValuesAsString("id"))
        .containsExactlyInAnyOrder(mesh.id(1), mesh.id(2), mesh.id(5), mesh.id(6));
    assertThat(why.at("/evidence/support").asDouble())
        .isCloseTo(why.get("support").asDouble(), within(1e-6));
    assertThat(why.get("summary").asString()).contains("4 reporters", "2 retired keys");
  }

  @Test
  void blocksCanBeListedWhileEverythingIsAllowed() {
    client.post("/v1/allowlist", "{'prefix':'0.0.0.0/0'}");

    assertThat(client.read("/v1/blocks").get("blocks")).isEmpty();
    assertThat(client.read("/v1/blocks?allowed=true").findValuesAsString("prefix"))
        .containsExactly(VICTIM);
  }

  private void assertBothAreShownAfter(Roster next) {
    client.post("/v1/roster", RosterFile.format(mesh.sign(next)));
    await(
        "their verdicts no longer count",
        () -> client.read("/v1/prefixes/" + VICTIM).get("support").asDouble() == 0);
    JsonNode why =
        Awaitility.await()
            .atMost(Duration.ofSeconds(60))
            .until(this::why, answer -> answer.at("/search/done").asBoolean());

    assertThat(why.get("verdicts").findValuesAsString("id"))
        .containsExactlyInAnyOrder(mesh.id(5), mesh.id(6));
    assertThat(why.get("verdicts").findValuesAsString("retired")).containsOnly("true");
    assertThat(why.get("summary").asString())
        .contains("2 reporters at 2 sites", "2 retired keys")
        .doesNotContain("expired");
  }

  private JsonNode why() {
    return client.get("/v1/why/" + VICTIM).json();
  }
}
