package repmesh.node;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import repmesh.node.config.RetentionSettings;
import repmesh.node.logbook.Logbook;
import repmesh.node.store.Archive;
import repmesh.node.store.FileDisk;
import repmesh.node.store.KnownArchives;

/**
 * Archives what the node's {@link RetentionSettings} does not keep: at the start, and from then on.
 * What the roster lets expire is archived too, and only then deleted.
 */
final class ArchiveSchedule {
  private static final Logbook LOG = Logbook.of(ArchiveSchedule.class);
  private static final long PERIOD_MINUTES = 10;
  private static final long EXPIRY_SECONDS = 5;

  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("archive").daemon().factory());

  /** {@code sparing} raises an age, so that what must stay does. */
  ArchiveSchedule(
      RetentionSettings retention,
      FileDisk disk,
      KnownArchives known,
      UnaryOperator<Duration> sparing) {
    var _ =
        thread.scheduleWithFixedDelay(
            () -> archive(retention, disk, known, sparing), 0, PERIOD_MINUTES, TimeUnit.MINUTES);
    var _ =
        thread.scheduleWithFixedDelay(
            () -> archiveExpired(retention, disk, known), 0, EXPIRY_SECONDS, TimeUnit.SECONDS);
  }

  /** A move that is under way may be cut short at any point. */
  void close() {
    thread.shutdown();
  }

  private static void archiveExpired(
      RetentionSettings retention, FileDisk disk, KnownArchives known) {
    try {
      disk.archiveExpired(retention.archiveDir(), known);
    } catch (IOException | RuntimeException e) {
      LOG.warn("expired pages stay until they can be archived: {}", e.getMessage());
    }
  }

  private static void archive(
      RetentionSettings retention,
      FileDisk disk,
      KnownArchives known,
      UnaryOperator<Duration> sparing) {
    // Made here, it might be hidden under a disk that is mounted later.
    if (!Files.isDirectory(retention.archiveDir())) {
      LOG.warn(
          "cannot archive: archive_dir {} is no folder. Make or mount it", retention.archiveDir());
      return;
    }
    try {
      Archive.Moved moved =
          known.ifStillThere(
              retention.archiveDir(),
              () ->
                  disk.archive(
                      retention.archiveDir(),
                      sparing.apply(retention.age()),
                      retention.maxVaultBytes()));
      if (moved.pages() > 0) {
        LOG.info("moved {} old pages to {}", moved.pages(), retention.archiveDir());
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn(
          "cannot archive, and will try again in {} minutes: {}", PERIOD_MINUTES, e.getMessage());
    }
  }
}
