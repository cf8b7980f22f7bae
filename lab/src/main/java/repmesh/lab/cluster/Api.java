package repmesh.lab.cluster;

import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;

/**
 * A plain, blocking client of one node's API. {@link #get} and {@link #post} return any answer; the
 * other methods throw {@link ClusterException} unless it is 200. Thread-safe.
 */
public final class Api {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Duration PROBE_PATIENCE = Duration.ofSeconds(3);
  private static final int ENTRIES_PER_READ = 1_000;
  private static final JsonMapper JSON = JsonMapper.shared();
  private static final HttpClient HTTP =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .build();

  /** A body that is not JSON is a JSON string. */
  public record Reply(int status, JsonNode body) {}

  public record Receipt(String reporter, long firstSeq, long lastSeq) {
    public static Receipt of(JsonNode body) {
      return new Receipt(
          body.required("reporter").asString(),
          body.required("first_seq").asLong(),
          body.required("last_seq").asLong());
    }
  }

  private final Member member;

  public Api(Member member) {
    this.member = member;
  }

  public String id() {
    return member.id();
  }

  public String name() {
    return member.name();
  }

  /** Opens the node's console, signed in. */
  public String consoleLink() {
    return member.api() + "/#token=" + member.token();
  }

  /** The body of a request that gives the same verdict on each prefix. */
  public static String verdicts(List<String> prefixes, String stance, double confidence) {
    ArrayNode entries = JSON.createArrayNode();
    for (String prefix : prefixes) {
      entries
          .addObject()
          .put("prefix", prefix)
          .put("stance", stance)
          .put("category", "scan")
          .put("confidence", confidence);
    }
    return entries.toString();
  }

  /** The body of a request that confirms the same outcome for each prefix. */
  public static String confirmations(List<String> prefixes, boolean attack) {
    ArrayNode entries = JSON.createArrayNode();
    for (String prefix : prefixes) {
      entries.addObject().put("prefix", prefix).put("outcome", attack ? "attack" : "benign");
    }
    return entries.toString();
  }

  public Reply get(String path) {
    return send(request(path));
  }

  public Reply post(String path, String json, @Nullable String idempotencyKey) {
    HttpRequest.Builder request =
        request(path)
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString(json));
    if (idempotencyKey != null) {
      request.header("Idempotency-Key", idempotencyKey);
    }
    return send(request);
  }

  public Receipt attack(List<String> prefixes, double confidence) {
    return Receipt.of(ok(post("/v1/verdicts", verdicts(prefixes, "attack", confidence), null)));
  }

  public Receipt clear(List<String> prefixes, double confidence) {
    return Receipt.of(ok(post("/v1/verdicts", verdicts(prefixes, "clear", confidence), null)));
  }

  public Receipt confirm(List<String> prefixes, boolean attack) {
    return Receipt.of(ok(post("/v1/confirmations", confirmations(prefixes, attack), null)));
  }

  /** "syncing", "fresh" or "stale". */
  public String condition() {
    return ok(get("/v1/status")).required("state").asString();
  }

  /** The condition, or nothing unless this very node answers soon. */
  public Optional<String> probe() {
    try {
      JsonNode status = ok(send(request("/v1/status").timeout(PROBE_PATIENCE)));
      return status.path("id").asString().equals(member.id())
          ? Optional.of(status.path("state").asString())
          : Optional.empty();
    } catch (ClusterException _) {
      return Optional.empty();
    }
  }

  public JsonNode prefix(String prefix) {
    return ok(get("/v1/prefixes/" + prefix));
  }

  public String state(String prefix) {
    return prefix(prefix).required("state").asString();
  }

  public Set<String> blocks() {
    return prefixesOf(ok(get("/v1/blocks")));
  }

  /** Nothing if the node marks its list as stale. */
  public Optional<Set<String>> freshBlocks() {
    JsonNode list = ok(get("/v1/blocks"));
    return list.required("stale").asBoolean() ? Optional.empty() : Optional.of(prefixesOf(list));
  }

  /** A fresh node owes the certificate of each block, and a stale one may have to do without. */
  private static Set<String> prefixesOf(JsonNode list) {
    return list.required("blocks")
        .valueStream()
        .filter(
            block -> block.path("certified").asBoolean(true) || list.required("stale").asBoolean())
        .map(block -> block.required("prefix").asString())
        .collect(Collectors.toSet());
  }

  /** The list of reporters. */
  public JsonNode reporters() {
    return ok(get("/v1/reporters")).required("reporters");
  }

  /** One reporter's row of {@link #reporters}, if the node knows of it. */
  public Optional<JsonNode> reporter(String id) {
    return reporters().valueStream().filter(row -> row.path("id").asString().equals(id)).findAny();
  }

  /** All the entries of a reporter's log. */
  public List<JsonNode> log(String id, boolean local) {
    var entries = new ArrayList<JsonNode>();
    while (true) {
      long from = entries.isEmpty() ? 1 : entries.getLast().required("seq").asLong() + 1;
      String path =
          "/v1/logs/%s?from=%d&limit=%d&local=%s".formatted(id, from, ENTRIES_PER_READ, local);
      JsonNode more = ok(get(path)).required("entries");
      if (more.isEmpty()) {
        return entries;
      }
      more.forEach(entries::add);
    }
  }

  /** Follows the node's events from now on. */
  public BlockFeed followBlocks() {
    HttpResponse<InputStream> response =
        exchange(request("/v1/events?states=block"), HttpResponse.BodyHandlers.ofInputStream());
    var feed = new BlockFeed(response.body());
    if (response.statusCode() != 200) {
      feed.close();
      throw new ClusterException(name() + " answered " + response.statusCode() + " for its events");
    }
    return feed;
  }

  /** Has this node sponsor a guest, and returns the text of the invitation. */
  String roster() {
    return ok(get("/v1/roster")).toString();
  }

  void publish(String roster) {
    ok(post("/v1/roster", roster, null));
  }

  String invite(String guestId, String guestName) {
    String body = JSON.createObjectNode().put("key", guestId).put("name", guestName).toString();
    return ok(post("/v1/guests", body, null)).toString();
  }

  private JsonNode ok(Reply reply) {
    if (reply.status() != 200) {
      throw new ClusterException(
          "%s answered %d: %s"
              .formatted(
                  member.name(),
                  reply.status(),
                  reply.body().path("detail").asString(reply.body().toString())));
    }
    return reply.body();
  }

  private HttpRequest.Builder request(String path) {
    return HttpRequest.newBuilder(member.api().resolve(path))
        .header("Authorization", "Bearer " + member.token())
        .timeout(PATIENCE);
  }

  private Reply send(HttpRequest.Builder request) {
    HttpResponse<String> response = exchange(request, HttpResponse.BodyHandlers.ofString());
    boolean isJson = response.headers().firstValue("Content-Type").orElse("").contains("json");
    return new Reply(
        response.statusCode(),
        isJson ? JSON.readTree(response.body()) : JSON.stringNode(response.body()));
  }

  private <T> HttpResponse<T> exchange(
      HttpRequest.Builder request, HttpResponse.BodyHandler<T> body) {
    try {
      return HTTP.send(request.build(), body);
    } catch (IOException e) {
      throw new ClusterException("reach " + member.name() + " at " + member.api(), e);
    } catch (InterruptedException _) {
      throw ClusterException.interrupted();
    }
  }
}
