package repmesh.lab.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Notes when one node announces each block. */
public final class BlockFeed implements AutoCloseable {
  private static final String DATA = "data:";

  private final Map<String, Long> blockedAtNanos = new ConcurrentHashMap<>();
  private final Thread reader;

  BlockFeed(InputStream events) {
    reader = Thread.ofVirtual().start(() -> read(events));
  }

  /** The {@link System#nanoTime} at which the node first said that it blocks the prefix. */
  public OptionalLong blockedAtNanos(String prefix) {
    Long nanos = blockedAtNanos.get(prefix);
    return nanos == null ? OptionalLong.empty() : OptionalLong.of(nanos);
  }

  @Override
  public void close() {
    reader.interrupt();
  }

  private void read(InputStream events) {
    try (var lines = new BufferedReader(new InputStreamReader(events, UTF_8))) {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        if (line.startsWith(DATA)) {
          long nowNanos = System.nanoTime();
          JsonNode event = JsonMapper.shared().readTree(line.substring(DATA.length()));
          if (event.path("state").asString().equals("block")) {
            blockedAtNanos.putIfAbsent(event.path("prefix").asString(), nowNanos);
          }
        }
      }
    } catch (IOException _) {
      // Closed, or the node died. Either way it announces no more blocks.
    }
  }
}
