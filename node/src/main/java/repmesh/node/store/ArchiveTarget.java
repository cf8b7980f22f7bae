package repmesh.node.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Refuses folders in which archived pages would not last. */
final class ArchiveTarget {
  private ArchiveTarget() {}

  static void check(Path target, Path dataDir) throws IOException {
    if (realPathOf(target).startsWith(dataDir.toRealPath())) {
      throw new IOException("that is in the data folder. Name a folder outside it");
    }
    if (isInMemory(target) && !isInMemory(dataDir)) {
      throw new IOException(
          "that is in memory, so a reboot would empty it. Name a folder on a disk");
    }
    if (isTemporary(target) && !isTemporary(dataDir)) {
      throw new IOException(
          "that is a temporary folder, which the system empties. Name a folder on a disk of your own");
    }
  }

  static IOException unwritable(Path target, IOException cause) {
    return new IOException(
        "cannot write to %s (%s). Nothing is lost: mend that, and archive again"
            .formatted(target, cause.getMessage()),
        cause);
  }

  private static boolean isTemporary(Path path) throws IOException {
    return Stream.of("/tmp", "/var/tmp").anyMatch(realPathOf(path)::startsWith);
  }

  private static boolean isInMemory(Path path) {
    Path parent = path.getParent();
    try {
      return (parent == null || Files.exists(path))
          ? List.of("tmpfs", "ramfs").contains(Files.getFileStore(path).type())
          : isInMemory(parent);
    } catch (IOException _) {
      // Some sandboxes hide their mounts.
      return false;
    }
  }

  private static Path realPathOf(Path path) throws IOException {
    Path parent = path.getParent();
    return parent == null || path.toFile().exists()
        ? path.toRealPath()
        : realPathOf(parent).resolve(path.getFileName());
  }
}
