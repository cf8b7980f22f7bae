package repmesh.lab.central;

import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import repmesh.core.log.entry.Entry;
import repmesh.lab.central.Scorer.Change;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * CrowdSec's API server, with a machine for each reporter and a bouncer for each subscriber. Every
 * entry is an alert. The server has no quorum, so its clients keep the score, at no cost to it, and
 * only the deciding alert carries a decision.
 */
public final class CrowdSec extends Sandboxed {
  /**
   * What is worth varying.
   *
   * @param poll how often each bouncer asks
   * @param connections to the database
   */
  public record Tuning(Duration poll, int connections) {}

  /** The server needs a profile. This one adds no decision of its own. */
  private static final String PROFILES = "{name: none, filters: ['false']}";

  private final String secret = UUID.randomUUID().toString();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).executor(threads).build();
  private final int seats;
  private final Tuning tuning;
  private final Scorer scorer;
  private final Skips skips;

  private CrowdSec(int seats, Tuning tuning) throws IOException {
    super("http");
    this.seats = seats;
    this.tuning = tuning;
    scorer = new Scorer(seats);
    skips = new Skips(seats);
  }

  /**
   * Returns once the server answers.
   *
   * @param root where the Debian package was unpacked
   */
  public static Central start(Path root, int seats, Tuning tuning)
      throws IOException, InterruptedException {
    var crowdSec = new CrowdSec(seats, tuning);
    return crowdSec.startedBy(() -> crowdSec.startServer(root.toAbsolutePath().resolve("usr/bin")));
  }

  @Override
  public Reporter reporter(int seat) throws IOException, InterruptedException {
    ObjectNode login =
        JsonNodeFactory.instance.objectNode().put("machine_id", name(seat)).put("password", secret);
    String token = read(send(posting("/v1/watchers/login", login))).path("token").asString();
    return entries -> post(seat, "Bearer " + token, entries);
  }

  @Override
  public void subscribe(int seat, Subscriber subscriber) throws IOException, InterruptedException {
    pull(seat, true, subscriber);
    threads.execute(() -> poll(seat, subscriber));
  }

  @Override
  public long forgivenBlocks() {
    return skips.count();
  }

  @Override
  public void close() throws IOException {
    http.shutdownNow();
    threads.shutdownNow();
    sandbox.close();
  }

  private void startServer(Path programs) throws IOException, InterruptedException {
    sandbox.write(
        "config.yaml",
        """
        common: {daemonize: false, log_media: stdout, log_level: error}
        config_paths: {config_dir: ., data_dir: ., hub_dir: ., simulation_path: simulation.yaml}
        db_config:
          type: sqlite
          # The path goes into SQLite's URI. Without this, two connections fail each other's writes.
          db_path: "crowdsec.db?_txlock=immediate&_busy_timeout=100000&ignored="
          use_wal: true
          max_open_conns: %d
        api:
          server: {listen_uri: "%s", profiles_path: profiles.yaml, log_level: error}
        prometheus: {enabled: false}
        """
            .formatted(tuning.connections(), address.getAuthority()));
    sandbox.write("profiles.yaml", PROFILES);
    String cscli = programs.resolve("cscli").toString();
    for (int seat = 0; seat < seats; seat++) {
      String name = name(seat);
      sandbox.run(cscli, "-c=config.yaml", "machines", "add", name, "-p", secret, "-f", "login");
      sandbox.run(cscli, "-c=config.yaml", "bouncers", "add", name, "-k", key(seat));
    }
    String server = programs.resolve("crowdsec").toString();
    sandbox.start(Map.of("GOGC", "400"), server, "-c=config.yaml", "-no-cs", "-no-capi");
    sandbox.await(() -> send(request("/health")));
  }

  private void post(int seat, String authorization, List<Entry> entries)
      throws IOException, InterruptedException {
    ArrayNode alerts = JsonNodeFactory.instance.arrayNode();
    var lifts = new ArrayList<Change>();
    String now = Instant.now().toString();
    for (Entry entry : entries) {
      ObjectNode alert = describe(entry, now, alerts.addObject());
      hear(seat, entry)
          .ifPresent(change -> {
            if (change.blocked()) {
              ban(entry, alert.putArray("decisions").addObject());
            } else {
              lifts.add(change);
            }
          });
    }
    send(posting("/v1/alerts", alerts).header("Authorization", authorization));
    for (Change lift : lifts) {
      String path = "/v1/decisions?value=" + lift.prefix();
      send(request(path).DELETE().header("Authorization", authorization));
    }
  }

  private synchronized Optional<Change> hear(int seat, Entry entry) {
    return scorer.hear(seat, entry);
  }

  /** The least that the server accepts, with no event to store. */
  private static ObjectNode describe(Entry entry, String now, ObjectNode alert) {
    alert.put("scenario", entry.category().name().toLowerCase(Locale.ROOT));
    alert.put("scenario_hash", "").put("scenario_version", "");
    alert.put("message", entry.kind() + " " + entry.confidence());
    alert.put("start_at", now).put("stop_at", now);
    alert.put("capacity", 0).put("leakspeed", "").put("simulated", false);
    alert.put("events_count", 0).putArray("events");
    alert.putObject("source").put("scope", "Range").put("value", entry.prefix().toString());
    return alert;
  }

  private static void ban(Entry entry, ObjectNode decision) {
    decision.put("type", "ban").put("duration", "1h");
    decision.put("origin", "crowdsec").put("scenario", "quorum");
    decision.put("scope", "Range").put("value", entry.prefix().toString());
  }

  /** Until closed. The bouncers take turns, so that the server's load is even. */
  private void poll(int seat, Subscriber subscriber) {
    Instant due = Instant.now().plus(tuning.poll().multipliedBy(seat).dividedBy(seats));
    try {
      while (!threads.isShutdown()) {
        Thread.sleep(Duration.between(Instant.now(), due));
        due = Instant.now().plus(tuning.poll());
        try {
          pull(seat, false, subscriber);
        } catch (IOException _) {
          // The server moves its cursor only when it has answered, so the next poll makes up.
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** No prefix has two decisions, so the server is spared its costly search for duplicates. */
  private void pull(int seat, boolean startup, Subscriber subscriber)
      throws IOException, InterruptedException {
    String path = "/v1/decisions/stream?dedup=false" + (startup ? "&startup=true" : "");
    JsonNode news = read(send(request(path).header("X-Api-Key", key(seat))));
    var decisions = new TreeMap<Long, String>();
    news.path("new")
        .forEach(one -> decisions.put(one.path("id").asLong(), one.path("value").asString()));
    decisions.forEach((id, prefix) -> {
      skips.before(seat, id, prefix).forEach(skipped -> subscriber.saw(skipped, true));
      subscriber.saw(prefix, true);
    });
    news.path("deleted").forEach(gone -> subscriber.saw(gone.path("value").asString(), false));
  }

  private HttpRequest.Builder request(String path) {
    return HttpRequest.newBuilder(address.resolve(path)).header("User-Agent", "repmesh/1");
  }

  private HttpRequest.Builder posting(String path, JsonNode body) {
    return request(path)
        .header("Content-Type", "application/json")
        .POST(BodyPublishers.ofString(body.toString()));
  }

  private String send(HttpRequest.Builder request) throws IOException, InterruptedException {
    HttpResponse<String> answer = http.send(request.build(), BodyHandlers.ofString());
    if (answer.statusCode() / 100 != 2) {
      throw new IOException(
          "CrowdSec answered %s with %d: %s"
              .formatted(answer.uri().getPath(), answer.statusCode(), answer.body()));
    }
    return answer.body();
  }

  private static JsonNode read(String json) {
    return JsonMapper.shared().readTree(json);
  }

  private static String name(int seat) {
    return "sensor-" + seat;
  }

  private String key(int seat) {
    return secret + "-" + seat;
  }
}
