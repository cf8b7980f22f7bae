package repmesh.lab.bench.drive;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import repmesh.lab.cluster.Api;
import repmesh.lab.cluster.BlockFeed;
import repmesh.lab.cluster.ClusterException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Asks of one node what an open console asks, at the same pace, without a browser to take the
 * nodes' CPU. Its operator is a busy one, who reloads the blocks and asks why every 15 s.
 */
public final class ConsoleTraffic implements AutoCloseable {
  private static final long OPERATOR_MILLIS = 15_000;
  private static final long SEARCHING_MILLIS = 500;
  private static final long RETRY_MILLIS = 2_000;

  private final ExecutorService panels = Executors.newVirtualThreadPerTaskExecutor();
  private final RunClock clock = new RunClock();
  private final AtomicLong answered = new AtomicLong();
  private final AtomicLong refused = new AtomicLong();
  private final AtomicLong searches = new AtomicLong();
  private final Api node;

  public ConsoleTraffic(Api node) {
    this.node = node;
  }

  public void open(Consumer<String> progress) {
    progress.accept("a console is open on %s: %s".formatted(node.name(), node.consoleLink()));
    poll("/v1/status", 1_000);
    poll("/v1/mesh", 1_000);
    poll("/v1/mesh/history?span=minutes", 4_000);
    repeat(() -> Math.max(2_000, 4L * get("/v1/reporters").path("reporters").size()));
    repeat(this::followBlocksAndAskWhy);
  }

  /** Empty if the console was never opened. */
  public ObjectNode figures() {
    ObjectNode figures = JsonNodeFactory.instance.objectNode();
    if (answered.get() + refused.get() > 0) {
      figures
          .putObject("console")
          .put("node", node.name())
          .put("answered", answered.get())
          .put("refused", refused.get())
          .put("searches", searches.get());
    }
    return figures;
  }

  @Override
  public void close() {
    panels.shutdownNow();
  }

  private long followBlocksAndAskWhy() {
    long untilMillis = clock.millis() + OPERATOR_MILLIS;
    try (BlockFeed _ = node.followBlocks()) {
      JsonNode newest = get("/v1/blocks/newest?limit=100").path("blocks").path(0);
      if (newest.isObject()) {
        String why = "/v1/why/" + newest.required("prefix").asString();
        while (!get(why).at("/search/done").asBoolean(true) && clock.millis() < untilMillis) {
          clock.sleep(SEARCHING_MILLIS);
        }
        searches.incrementAndGet();
      }
      clock.sleepUntil(untilMillis);
    }
    return 0;
  }

  private void poll(String path, long pauseMillis) {
    repeat(() -> {
      get(path);
      return pauseMillis;
    });
  }

  /** A round returns how long to pause after it. */
  private void repeat(LongSupplier round) {
    var _ =
        panels.submit(() -> {
          while (!panels.isShutdown()) {
            try {
              clock.sleep(round.getAsLong());
            } catch (ClusterException _) {
              refused.addAndGet(panels.isShutdown() ? 0 : 1);
              clock.sleep(RETRY_MILLIS);
            }
          }
        });
  }

  private JsonNode get(String path) {
    Api.Reply reply = node.get(path);
    (reply.status() == 200 ? answered : refused).incrementAndGet();
    return reply.body();
  }
}
