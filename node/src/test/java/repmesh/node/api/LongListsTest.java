package repmesh.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import repmesh.core.decision.state.Allowlist;
import repmesh.core.log.entry.Prefix;
import repmesh.node.http.RawClient;
import repmesh.node.http.Served;
import tools.jackson.databind.JsonNode;

/** Lists that once took a node's threads for minutes. */
final class LongListsTest {
  private static final String OBJECTS = "/taxii2/mesh/collections/blocks/objects/";

  @Test
  void aBlockAroundManyAllowedHostsIsListedInItsCertifiedPieces(@TempDir Path folder)
      throws IOException {
    Prefix blocked = Prefix.parse("2001:db8:5::/48");
    List<Prefix> hosts =
        new Random(1)
            .longs(600)
            .mapToObj(low -> new Prefix(true, blocked.high(), low, 128))
            .toList();
    Files.write(folder.resolve("allowlist-0"), hosts.stream().map(Prefix::toString).toList());
    try (var mesh = new SmallMesh(folder, 3)) {
      CheckedClient client = block(mesh, List.of(blocked.toString()));

      JsonNode rows = client.send(RawClient.head("GET", "/v1/blocks")).json().get("blocks");

      assertThat(rows.findValuesAsString("prefix"))
          .isEqualTo(
              new Allowlist(hosts).subtractFrom(blocked).stream().map(Prefix::toString).toList());
      assertThat(rows.findValuesAsString("certified")).allMatch("true"::equals);
      assertThat(client.read("/v1/blocks/newest").get("total").asInt()).isEqualTo(rows.size());
    }
  }

  @Test
  void aPieceOfTwoNestedBlocksIsListedOnceAndNotRevoked(@TempDir Path folder) throws IOException {
    Files.writeString(folder.resolve("allowlist-0"), "198.51.100.7/32\n");
    try (var mesh = new SmallMesh(folder, 3)) {
      CheckedClient client = block(mesh, List.of("198.51.0.0/16", "198.51.100.0/24"));

      assertThat(client.read("/v1/blocks").findValuesAsString("prefix"))
          .hasSize(16)
          .doesNotHaveDuplicates();
      assertThat(client.read(OBJECTS).findValuesAsString("revoked"))
          .hasSize(16)
          .containsOnly("false");
    }
  }

  @Test
  void readersWhoHoldAllTheirMemoryLeaveSensorsAndOperatorsTheirLists(@TempDir Path folder)
      throws IOException {
    // Fourteen such lists leave no room for 300 entries.
    Files.write(folder.resolve("allowlist-0"), SmallMesh.prefixes(0, 99_850));
    var readers = new ArrayList<RawClient>();
    try (var mesh = new SmallMesh(folder, 3)) {
      mesh.startAll();
      CheckedClient client = mesh.client(0);
      mesh.say("clear", SmallMesh.prefixes(200_000, 300), 0);
      String asReader =
          RawClient.head("GET", "/v1/allowlist").replace(RawClient.TOKEN, "read-token");
      do {
        assertThat(readers).as("set-up").hasSizeLessThan(100);
        readers.add(client.connect().send(asReader));
      } while (readers.getLast().replyHead().status() == 200);

      assertThat(client.send(asReader.replace("read-token", "sensor-token")).status())
          .isEqualTo(200);
      assertThat(client.send(RawClient.head("GET", "/v1/logs/" + mesh.id(0))).status())
          .isEqualTo(200);
    } finally {
      for (RawClient reader : readers) {
        reader.close();
      }
    }
  }

  private static CheckedClient block(SmallMesh mesh, List<String> prefixes) throws IOException {
    mesh.startAll();
    CheckedClient client = mesh.client(0);
    for (String prefix : prefixes) {
      mesh.say("attack", List.of(prefix), 1);
      Served.await(
          "a certificate",
          () -> client.read("/v1/prefixes/" + prefix).path("certified").asBoolean(false));
    }
    return client;
  }
}
