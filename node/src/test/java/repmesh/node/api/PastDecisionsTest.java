package repmesh.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.bytes.Hash;
import repmesh.core.roster.Domain;
import repmesh.core.roster.Rules;
import repmesh.core.roster.Signer;
import repmesh.node.config.KeyFile;
import repmesh.node.crypto.Ed25519;
import repmesh.node.http.RawClient;
import repmesh.node.http.Served;
import repmesh.node.proof.ProofCheck;
import repmesh.node.proof.ProofFile;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Four nodes. A prefix is blocked and lifted while node 2 is down. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init")
final class PastDecisionsTest {
  private static final String PREFIX = "198.51.100.0/24";

  @AutoClose private SmallMesh mesh;
  private Signer maker;
  private String before;
  private String during;
  private String after;

  @BeforeAll
  void blockAndLift(@TempDir Path folder) throws IOException {
    mesh = new SmallMesh(folder, 4);
    mesh.startAll();
    maker = KeyFile.read(folder.resolve("key-0"));
    Served.await("a record", () -> why(0, now()).get("state").asString().equals("none"));
    mesh.stop(2);
    before = now();
    try (var events = mesh.client(0).subscribe("/v1/events?states=block")) {
      mesh.say("attack", List.of("192.0.2.0/24"), 1);
      events.next();
      mesh.say("attack", List.of(PREFIX), 1);
      during = events.next().data().get("time").asString();
      mesh.say("clear", List.of(PREFIX), 1, 3);
      after = events.next().data().get("time").asString();
    }
    mesh.start(2);
    mesh.stop(0);
    mesh.start(0);
    List.of(0, 2).forEach(mesh::awaitFresh);
  }

  @Test
  void aLiftedBlockIsExplainedAfterARestart() {
    assertThat(List.of(before, during, after))
        .map(at -> why(0, at).get("state").asString())
        .containsExactly("none", "block", "none");
    assertThat(why(0, after).get("summary").asString()).endsWith("A quorum had cleared it.");
    JsonNode why = why(0, during);
    assertThat(why.get("prefix").asString()).isEqualTo(PREFIX);
    assertThat(why.get("verdicts").findValuesAsString("id")).containsExactly(mesh.id(1));
  }

  @Test
  void aNodeThatWasDownDoesNotSayNone() {
    assertThat(why(2, during).get("state").asString()).isEqualTo("unknown");
    assertThat(why(0, "2020-01-01T00:00:00+01:00").get("state").asString()).isEqualTo("unknown");
  }

  @Test
  void aNodeThatWasDownCannotRuleOutAnAllowOverABlockThatItLearntLater() {
    String path = "/v1/why/192.0.2.1?at=" + after;
    Served.await(
        "the block",
        () -> mesh.client(2).read(path).get("summary").asString().contains("had a block then"));
    assertThat(mesh.client(2).read(path).get("state").asString()).isEqualTo("unknown");
  }

  @Test
  void theProofHoldsForThatTimeAndNoOther() {
    String proof = untilDone(0, during + "&proof=true").body();
    assertThat(check(proof)).matches(shown -> shown.quorum() && shown.claimsBlock());

    for (int hours : List.of(-1, 2)) {
      var moved = (ObjectNode) JsonMapper.shared().readTree(proof);
      moved
          .put("at", Instant.parse(during).plus(Duration.ofHours(hours)).toString())
          .remove("signature");
      String open = moved.toString().replaceFirst("}$", "");
      byte[] signature =
          maker.sign(
              Domain.PROOF.message(mesh.roster().meshId(), Hash.of(open.getBytes(UTF_8))::write));
      assertThat(check(open + new String(ProofFile.ending(signature), UTF_8)).quorum()).isFalse();
    }
  }

  @Test
  void aLogIsSearchedByPrefixAndTime() {
    String log = "/v1/logs/" + mesh.id(1);
    JsonNode all = mesh.client(0).read(log).get("entries");
    assertThat(all.findValuesAsString("time")).hasSize(3).isSorted();

    assertThat(mesh.client(2).read(log + "?prefix=198.51.100.7").get("entries"))
        .containsExactly(all.get(1), all.get(2));
    assertThat(
            mesh.client(2).read(log + "?since=" + all.get(2).get("time").asString()).get("entries"))
        .containsExactly(all.get(2));
    JsonNode first = mesh.client(0).read(log + "?limit=1&since=2020-01-01T00:00:00Z");
    assertThat(first.get("entries")).containsExactly(all.get(0));
    JsonNode rest =
        mesh.client(0)
            .read(
                log
                    + "?until="
                    + all.get(1).get("time").asString()
                    + "&resume="
                    + first.get("resume"));
    assertThat(rest.get("entries")).containsExactly(all.get(1));
    assertThat(rest.has("resume")).isFalse();
    assertThat(rest.get("complete").asBoolean()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "yesterday",
        "2026-01-05T14:30:00",
        "1970-01-01T00:00:00Z",
        "9999-01-01T00:00:00Z",
        "%2B999999999-01-01T00:00:00Z"
      })
  void aBadTimeIsRefused(String at) {
    assertThat(mesh.client(0).get("/v1/why/192.0.2.1?at=" + at).status()).isEqualTo(400);
  }

  private String now() {
    return mesh.client(0).read("/v1/status").get("mesh_time").asString();
  }

  private JsonNode why(int node, String at) {
    return untilDone(node, at).json();
  }

  private RawClient.Reply untilDone(int node, String at) {
    RawClient.Reply reply;
    do {
      reply = mesh.client(node).get("/v1/why/198.51.100.7?at=" + at);
    } while (!reply.json().requiredAt("/search/done").asBoolean());
    return reply;
  }

  private ProofCheck.Shown check(String proof) {
    return new ProofCheck(mesh.roster(), Ed25519.verifier(), Rules.DEFAULT.lifeMillis())
        .check(ProofFile.parse(proof));
  }
}
