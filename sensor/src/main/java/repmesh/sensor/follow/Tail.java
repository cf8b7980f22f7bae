package repmesh.sensor.follow;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The lines written under one name, across rotations by renaming or by copying and emptying. */
final class Tail implements Feed {
  private static final Duration POLL = Duration.ofMillis(50);

  private final Path file;
  private final boolean follow;
  private OpenLog log;

  Tail(Path file, boolean follow, @Nullable Bookmark from) throws IOException {
    this.file = file;
    this.follow = follow;
    log = new OpenLog(file);
    if (from != null && !log.resume(from)) {
      OpenLog rotated = findRotated(from);
      if (rotated != null) {
        log.close();
        log = rotated;
      }
    }
  }

  @Override
  public @Nullable Lines next() throws IOException, InterruptedException {
    while (true) {
      if (log.wasOverwritten()) {
        OpenLog copy = findRotated(log.mark());
        switchTo(copy != null ? copy : new OpenLog(file));
      }
      // Asked before the read, so that nothing written to the old file meanwhile is left behind.
      boolean isReplaced = isReplaced();
      Lines lines = log.next();
      if (lines == null && (isReplaced || !follow)) {
        lines = log.finish();
      }
      if (lines != null) {
        return lines;
      }
      if (isReplaced) {
        switchTo(new OpenLog(file));
      } else if (follow) {
        Thread.sleep(POLL);
      } else {
        return null;
      }
    }
  }

  @Override
  public void close() throws IOException {
    log.close();
  }

  /** While the new file is empty, its writer may not have let go of the old one. */
  private boolean isReplaced() throws IOException {
    try {
      return !OpenLog.keyOf(file).equals(log.key()) && Files.size(file) > 0;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  private void switchTo(OpenLog next) throws IOException {
    log.close();
    log = next;
  }

  /** The same inode in the same folder, or else a copy whose name starts with the file's. */
  private @Nullable OpenLog findRotated(Bookmark from) throws IOException {
    List<Path> neighbours;
    try (Stream<Path> all = Files.list(file.toAbsolutePath().getParent())) {
      neighbours = all.filter(Files::isRegularFile).filter(Files::isReadable).toList();
    } catch (AccessDeniedException _) {
      return null;
    }
    for (Path other : neighbours) {
      try {
        if (OpenLog.keyOf(other).equals(from.fileKey())
            || other.getFileName().toString().startsWith(file.getFileName().toString())) {
          var candidate = new OpenLog(other);
          if (candidate.resume(from)) {
            return candidate;
          }
          candidate.close();
        }
      } catch (NoSuchFileException _) {
        // It was compressed or removed just now.
      }
    }
    return null;
  }
}
