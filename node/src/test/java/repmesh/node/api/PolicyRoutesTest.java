package repmesh.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import repmesh.node.config.RosterFile;
import repmesh.node.http.Served;
import tools.jackson.databind.JsonNode;

class PolicyRoutesTest {
  private static final String CHANGES = "/v1/policy/changes";

  @Test
  void aDenyWithAHoleReachesEveryAnswerAndTheBouncers(@TempDir Path folder) throws IOException {
    try (var mesh = new SmallMesh(folder, 3, 0, SmallMesh.bouncers())) {
      mesh.startAll();
      CheckedClient first = mesh.client(0);
      CheckedClient other = mesh.client(2);
      String deny = mesh.signedPolicy("deny", "198.51.100.0/24", "Müller").format();
      assertThat(first.post(CHANGES, deny.replace("100.0/24", "101.0/24")).status()).isEqualTo(409);
      assertThat(first.post(CHANGES, deny.replace("100.0/24", "100.1/24")).status()).isEqualTo(400);
      assertThat(first.post(CHANGES, "[]").status()).isEqualTo(400);
      assertThat(first.read(CHANGES).get("changes")).isEmpty();

      assertThat(
              first
                  .post(CHANGES, mesh.signedPolicy("allow", "198.51.100.0/25", "").format())
                  .status())
          .isEqualTo(200);
      try (var events = other.subscribe("/v1/events?states=denied")) {
        assertThat(first.post(CHANGES, deny).status()).isEqualTo(200);
        assertThat(events.next().data().toString()).contains("198.51.100.0/24", "denied");
      }

      assertThat(other.read("/v1/outcomes").get("outcomes")).isEmpty();
      JsonNode policy = other.read("/v1/policy");
      assertThat(policy.findValuesAsString("note")).containsExactly("Müller", "");
      assertThat(other.read("/v1/policy?unless=" + policy.get("tag").asString()).has("entries"))
          .isFalse();
      assertThat(other.read(CHANGES + "?prefix=198.51.100.0/24").get("changes")).hasSize(1);
      for (String list : List.of("/v1/blocks", "/v1/blocks/newest")) {
        assertThat(other.read(list).get("blocks")).isEmpty();
        assertThat(other.read(list).get("denied").findValuesAsString("prefix"))
            .containsExactly("198.51.100.128/25");
      }
      assertThat(other.read("/v1/why/198.51.100.200").get("state").asString()).isEqualTo("denied");
      assertThat(other.read("/v1/why/198.51.100.7").get("state").asString()).isEqualTo("allowed");
      Served.await(
          "the bouncers have it",
          () -> other.read("/v1/status").at("/enforcers/0/prefixes").asInt() == 1);
    }
  }

  @Test
  void aRosterIsRefusedIfThePolicyHasChangedSinceItWasChecked(@TempDir Path folder)
      throws IOException {
    try (var mesh = new SmallMesh(folder, 3)) {
      mesh.startAll();
      CheckedClient client = mesh.client(0);

      String checked = client.read("/v1/policy").get("tag").asString();
      client.post(CHANGES, mesh.signedPolicy("allow", "198.51.100.0/25", "").format());
      var current = RosterFile.parse(client.get("/v1/roster").body()).roster();
      String next = RosterFile.format(mesh.sign(current.set(Map.of())));

      assertThat(client.post("/v1/roster?policy=" + checked, next).status()).isEqualTo(409);

      checked = client.read("/v1/policy").get("tag").asString();
      assertThat(client.post("/v1/roster?policy=" + checked, next).status()).isEqualTo(200);
    }
  }
}
