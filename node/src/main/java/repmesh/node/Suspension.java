package repmesh.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;

/** How long this machine has been suspended. Linux counts that in one of its uptimes only. */
final class Suspension {
  private static final Path UPTIME = Path.of("/proc/uptime");

  /** A longer wait between reading the two would pass for a suspension. */
  private static final long READ_NANOS = 20_000_000;

  private static final int TRIES = 5;

  private Suspension() {}

  /** From any origin, to within some hundredths of a second. Empty if it cannot be told. */
  static OptionalLong totalMillis() {
    try {
      for (int i = 0; i < TRIES; i++) {
        long beforeNanos = System.nanoTime();
        String uptime = Files.readString(UPTIME);
        if (System.nanoTime() - beforeNanos < READ_NANOS) {
          double seconds = Double.parseDouble(uptime.substring(0, uptime.indexOf(' ')));
          return OptionalLong.of(Math.round(1_000 * seconds) - beforeNanos / 1_000_000);
        }
      }
    } catch (IOException | NumberFormatException | IndexOutOfBoundsException _) {
      // The node then learns it from its peers.
    }
    return OptionalLong.empty();
  }
}
