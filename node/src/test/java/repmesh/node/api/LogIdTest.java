package repmesh.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.node.http.Served.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import repmesh.core.roster.Roster;
import repmesh.node.BootMarker;
import repmesh.node.config.KeyFile;
import repmesh.node.config.RosterFile;
import repmesh.node.crypto.Ed25519;
import repmesh.node.http.RawClient.Reply;
import repmesh.testing.Loopback;

/** A guest's key is given a seat against the rule, and writes there. */
final class LogIdTest {
  private static final int GUEST = 4;
  private static final int SEAT = 5;
  private static final String AS_GUEST = "198.51.100.0/24";
  private static final String AS_SEAT = "203.0.113.0/24";

  private final Ed25519 key = Ed25519.generate();

  @Test
  void eachLogOfAKeyIsReadByTheIdThatItsAcknowledgementGave(@TempDir Path folder)
      throws IOException {
    try (SmallMesh mesh = new SmallMesh(folder, GUEST)) {
      mesh.startAll();
      KeyFile.write(folder.resolve("key-" + GUEST), key);
      Reply invited =
          mesh.client(0).post("/v1/guests", "{'key':'%s','name':'shop'}".formatted(key.key()));
      mesh.start(GUEST, folder, Files.writeString(folder.resolve("invitation"), invited.body()));
      String guestsLog = write(mesh.client(GUEST), AS_GUEST);
      assertThat(prefixes(mesh.client(0), key.key().toString())).containsExactly(AS_GUEST);
      assertThat(mesh.client(0).read("/v1/reporters").findValuesAsString("log"))
          .contains(guestsLog);

      mesh.stop(GUEST);
      mesh.stop(1);
      var applicant =
          new Roster.Applicant(key.key(), "seat", "shops", Loopback.host(SEAT + 1) + ":1");
      RosterFile.write(
          folder.resolve("roster"),
          mesh.sign(mesh.roster().add(applicant, System.currentTimeMillis() + 3_600_000)));
      mesh.start(1);
      // The seat is on another machine, which has nothing of the guest but its key.
      BootMarker.remove(key.key());
      Path elsewhere = Files.createDirectory(folder.resolve("elsewhere"));
      KeyFile.write(elsewhere.resolve("key-" + SEAT), key);
      mesh.start(SEAT, elsewhere, null);
      String seatsLog = write(mesh.client(SEAT), AS_SEAT);

      for (int node = 0; node < GUEST; node++) {
        CheckedClient client = mesh.client(node);
        assertThat(prefixes(client, guestsLog)).containsExactly(AS_GUEST);
        assertThat(prefixes(client, seatsLog)).containsExactly(AS_SEAT);
        Reply ambiguous = client.get("/v1/logs/" + key.key());
        assertThat(ambiguous.status()).isEqualTo(409);
        assertThat(ambiguous.body()).contains(guestsLog, seatsLog);
        assertThat(client.get("/v1/logs/" + key.key() + "-0").status()).isEqualTo(404);
      }
    } finally {
      BootMarker.remove(key.key());
    }
  }

  private static String write(CheckedClient client, String prefix) {
    await("it can write", () -> client.read("/v1/status").get("writable").asBoolean());
    String verdict =
        "[{'prefix':'%s','stance':'attack','category':'scan','confidence':0.8}]".formatted(prefix);
    Reply reply = client.post("/v1/verdicts", verdict);
    assertThat(reply.status()).as(reply.body()).isEqualTo(200);
    assertThat(client.read("/v1/status").get("log")).isEqualTo(reply.json().required("log"));
    return reply.json().get("log").asString();
  }

  private static List<String> prefixes(CheckedClient client, String log) {
    return client.read("/v1/logs/" + log).findValuesAsString("prefix");
  }
}
