package repmesh.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import repmesh.core.bytes.Hash;
import repmesh.core.decision.state.Block;
import repmesh.core.log.entry.Prefix;
import repmesh.node.feed.IndicatorTable;
import repmesh.node.http.Answer;
import repmesh.node.http.Presence;
import repmesh.node.http.RawClient;
import repmesh.node.http.Request;
import repmesh.node.http.Served;
import tools.jackson.databind.JsonNode;

final class FeedRoutesTest {
  private static final String OBJECTS = "/taxii2/mesh/collections/blocks/objects/";
  private static final List<String> PREFIXES = List.of("192.0.2.7/32", "2001:db8::/32");

  @Test
  void blocksAndTheirLiftsReachEveryFeed(@TempDir Path folder) throws IOException {
    try (var mesh = new SmallMesh(folder, 3)) {
      mesh.startAll();
      CheckedClient client = mesh.client(0);
      mesh.say("attack", PREFIXES, 1);
      Served.await("two indicators", () -> client.read(OBJECTS).path("objects").size() == 2);

      JsonNode first = client.read(OBJECTS + "?limit=1");
      RawClient.Reply last = client.get(OBJECTS + "?limit=1&next=" + first.get("next").asString());
      assertThat(last.json().get("more").asBoolean()).isFalse();
      assertThat(List.of(first, last.json()))
          .map(page -> page.at("/objects/0/pattern").asString())
          .containsExactlyInAnyOrder(
              "[ipv4-addr:value = '192.0.2.7/32']", "[ipv6-addr:value = '2001:db8::/32']");
      assertThat(client.read(OBJECTS + first.at("/objects/0/id").asString() + "/").get("objects"))
          .isEqualTo(first.get("objects"));
      assertThat(client.read(OBJECTS + "?match%5Btype%5D=malware").has("objects")).isFalse();
      String event =
          "/v1/misp/%s.json"
              .formatted(client.read("/v1/misp/manifest.json").propertyNames().toArray());
      assertThat(client.read(event).at("/Event/Attribute").findValuesAsString("value"))
          .containsExactlyInAnyOrder("192.0.2.7", "2001:db8::/32");
      assertThat(reason(client))
          .isEqualTo(
              "A quorum accused it: 30.0% support from 1 site, against a threshold of 21.0%.");

      mesh.say("clear", PREFIXES.subList(0, 1), 1, 2);
      String news = OBJECTS + "?added_after=" + last.header("X-TAXII-Date-Added-Last");
      Served.await("the lift", () -> client.read(news).has("objects"));
      assertThat(client.read(news).get("objects").findValuesAsString("revoked"))
          .containsExactly("true");
      assertThat(client.read(event).findValuesAsString("to_ids")).containsExactly("true", "false");
      assertThat(reason(client)).startsWith("A quorum cleared it");

      String version = client.read(news).at("/objects/0/modified").asString();
      for (String zone : List.of("Z", "0Z", "%2B00:00")) {
        assertThat(
                client.read(news + "&match[version]=" + version.replace("Z", zone)).path("objects"))
            .hasSize(1);
      }
      assertThat(client.read(news + "&match[version]=2020-01-01T00:00:00Z").has("objects"))
          .isFalse();

      assertThat(
              client.send(RawClient.head("GET", "/taxii2/").replace("Bearer ", "Token ")).status())
          .isEqualTo(200);
      assertThat(withPassword(client, "/taxii2/", "read-token").status()).isEqualTo(200);
      assertThat(withPassword(client, "/taxii2/", "wrong").status()).isEqualTo(401);
      assertThat(withPassword(client, "/v1/status", "read-token").status()).isEqualTo(401);
      assertThat(withPassword(client, "/taxii2/", "").header("WWW-Authenticate"))
          .isEqualTo("Basic realm=\"repmesh\", Bearer");
    }
  }

  @Test
  void everyFeedMarksABlockWhoseLiftWaitsForSilentSeats(@TempDir Path folder) throws IOException {
    try (var mesh = new SmallMesh(folder, 7)) {
      mesh.startAll();
      CheckedClient client = mesh.client(0);
      mesh.say("attack", PREFIXES.subList(0, 1), 1, 2);
      Served.await("an indicator", () -> client.read(OBJECTS).has("objects"));
      assertThat(client.read(OBJECTS).at("/objects/0").has("labels")).isFalse();

      mesh.stop(5);
      mesh.stop(6);
      mesh.say("clear", PREFIXES.subList(0, 1), 3, 4);

      Served.await(
          "the label",
          () -> client.get(OBJECTS).json().at("/objects/0/labels").toString().contains("stale"));
      String event =
          "/v1/misp/%s.json"
              .formatted(client.read("/v1/misp/manifest.json").propertyNames().toArray());
      assertThat(client.read(event).at("/Event/Attribute/0/comment").asString())
          .startsWith("Stale");
      assertThat(client.read("/v1/reasons?prefixes=192.0.2.7/32").findValuesAsString("stale"))
          .contains("true");
      try (var events = client.subscribe("/v1/events?states=block", "Last-Event-ID: 0")) {
        assertThat(events.next().toString()).contains("\"stale\":true");
      }
    }
  }

  /** Comparing each word with each indicator would be 50 billion steps. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aFilterOfManyWordsCostsNoMoreForEachIndicator(@TempDir Path folder) throws IOException {
    var table = new IndicatorTable(Hash.NONE);
    IntStream.range(0, 100_000)
        .forEach(i -> table.see(new Block(Prefix.v4(i << 8, 24), 1, 2), false));
    String words =
        IntStream.range(0, 500_000).mapToObj(i -> "a" + i).collect(Collectors.joining(","));
    var request =
        new Request(
            "mesh/collections/blocks/objects/",
            Map.of("match[type]", List.of(words)),
            new DefaultHttpHeaders(),
            new byte[0],
            false,
            new Request.Client(InetAddress.getLoopbackAddress(), 1),
            () -> Presence.WAITING);
    try (var mesh = new SmallMesh(folder, 3)) {
      var answer =
          new TaxiiAnswer(
              request,
              mesh.roster(),
              search -> CompletableFuture.completedFuture(search.apply(table)));
      assertThat(((Answer.Whole) answer.make().join()).body())
          .asString(UTF_8)
          .contains("\"more\":false")
          .doesNotContain("objects");
    }
  }

  private static String reason(CheckedClient client) {
    return client
        .read("/v1/reasons?prefixes=" + PREFIXES.getFirst())
        .at("/reasons/0/reason")
        .asString();
  }

  private static RawClient.Reply withPassword(CheckedClient client, String path, String password) {
    String basic =
        "Basic " + Base64.getEncoder().encodeToString(("siem:" + password).getBytes(UTF_8));
    return client.send(RawClient.head("GET", path).replace("Bearer " + RawClient.TOKEN, basic));
  }
}
