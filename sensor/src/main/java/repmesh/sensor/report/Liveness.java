package repmesh.sensor.report;

import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import tools.jackson.databind.json.JsonMapper;

/** Tells the node that this sensor is alive. The sensor's own thread ticks it, so a hang shows. */
public final class Liveness {
  private static final long PACE_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int MAX_NAME_CHARS = 200;

  private final NodeApi node;
  private final String name;
  private CompletableFuture<?> sent = CompletableFuture.completedFuture(null);
  private volatile String reporter = "";
  private long dueNanos = System.nanoTime();

  public Liveness(NodeApi node, String source) {
    this.node = node;
    String ascii = source.replaceAll("[^!-~]", "_");
    name = ascii.substring(Math.max(0, ascii.length() - MAX_NAME_CHARS));
  }

  /** The id of the node's key, as of its last answer. Empty until then. */
  public String reporter() {
    return reporter;
  }

  /** Never waits, and ignores a failure: the outbox tells of a node that is down. */
  public void tick(long records) {
    if (System.nanoTime() - dueNanos >= 0 && sent.isDone()) {
      dueNanos = System.nanoTime() + PACE_NANOS;
      String body =
          JsonMapper.shared()
              .createObjectNode()
              .put("name", name)
              .put("records", records)
              .toString();
      HttpRequest request =
          node.request("/v1/sensors")
              .header("Content-Type", "application/json")
              .POST(BodyPublishers.ofString(body))
              .build();
      sent = node.sendAsync(request).thenAccept(this::answered);
    }
  }

  private void answered(HttpResponse<String> answer) {
    if (answer.statusCode() == 200) {
      reporter = NodeApi.field(answer.body(), "reporter");
    }
  }
}
