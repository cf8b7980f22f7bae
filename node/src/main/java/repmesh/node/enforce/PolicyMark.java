package repmesh.node.enforce;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import repmesh.node.config.TextFile;
import repmesh.node.logbook.Logbook;

/**
 * Whether the node has ever been fresh, and so has had the whole policy. It is an empty file beside
 * the key's copy of the policy, so that the two are lost together.
 */
final class PolicyMark {
  private static final Logbook LOG = Logbook.of(PolicyMark.class);
  private static final Duration LAST_WRITE = Duration.ofSeconds(1);

  private final Path file;
  private final Thread writer = Thread.ofVirtual().name("policy-mark").unstarted(this::write);
  private boolean isSet;

  PolicyMark(Path file) {
    this.file = file;
    isSet = Files.exists(file);
  }

  /** For the core's thread, as the next is. */
  boolean isSet() {
    return isSet;
  }

  /** Once at most. Does not wait for the disk. */
  void set() {
    isSet = true;
    writer.start();
  }

  void close() throws InterruptedException {
    if (writer.isAlive()) {
      var _ = writer.join(LAST_WRITE);
    }
  }

  private void write() {
    try {
      Files.write(file, new byte[0]);
      AllowlistFile.sync(file.resolveSibling("."));
    } catch (IOException e) {
      LOG.warn(
          "{}, so after a restart the enforcers add nothing until the node is fresh",
          TextFile.failure("write", file, e).getMessage());
    }
  }
}
