package repmesh.node.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps two seats from archiving to one disk, which would then have both their copies of a page.
 * Each puts a file with its number in its folder, and only then looks for another's. So of two that
 * begin together, at most one goes on.
 *
 * @param seat outlives a new key and a new data folder
 */
public record ArchiveOwner(int seat, String name, Path dataDir) {
  private static final String PREFIX = "archive-of-seat-";

  /** A folder for each seat of the largest mesh fits. A whole disk could take hours. */
  private static final int MOST_NAMES = 20_000;

  /** Comes before each run, and throws if no page may move to that folder. */
  void claim(Path target, Drive drive) throws IOException {
    ArchiveTarget.check(target, dataDir);
    Path own = target.resolve(PREFIX + seat);
    boolean isNew = Files.notExists(own);
    try {
      if (!Files.exists(own)) {
        StoreFolder.makeFolder(target, drive);
        Files.writeString(own, name + "\n", UTF_8);
        drive.syncFolder(target);
      }
    } catch (IOException e) {
      throw ArchiveTarget.unwritable(target, e);
    }
    // A move within one disk leaves each page on as many disks as before.
    if (drive.deviceOf(target) == drive.deviceOf(dataDir)) {
      return;
    }
    Path other = otherFileNear(target.toRealPath(), drive);
    if (other != null) {
      if (isNew) {
        Files.deleteIfExists(own);
      }
      throw new IOException(
          "another seat archives to the disk of %s, which would then have both copies. Name a folder on a disk of this node's own, or delete %s if that seat no longer uses this disk"
              .formatted(target, other));
    }
  }

  /** Goes up and down from that folder, to the nearest first, and stays on its disk. */
  private @Nullable Path otherFileNear(Path target, Drive drive) throws IOException {
    long device = drive.deviceOf(target);
    var seen = new TreeSet<>(List.of(target));
    var unread = new ArrayDeque<>(List.of(target));
    for (Path folder; (folder = unread.poll()) != null; ) {
      var next = new ArrayList<>(Stream.ofNullable(folder.getParent()).toList());
      for (Path path : visibleIn(folder, device, drive)) {
        String file = String.valueOf(path.getFileName());
        if (file.startsWith(PREFIX) && !file.equals(PREFIX + seat)) {
          return path;
        }
        if (!StoreFolder.isStore(file)) {
          next.add(path);
        }
      }
      next.stream().filter(it -> seen.size() < MOST_NAMES && seen.add(it)).forEach(unread::add);
    }
    return null;
  }

  /**
   * Most disks have folders of other users, such as lost+found, and those may change at any time.
   */
  private static List<Path> visibleIn(Path folder, long device, Drive drive) throws IOException {
    try {
      if (!Files.isDirectory(folder, LinkOption.NOFOLLOW_LINKS)
          || drive.deviceOf(folder) != device) {
        return List.of();
      }
      // As text, a name outside the locale's charset could not be opened again.
      try (Stream<Path> paths = Files.list(folder)) {
        return paths.limit(MOST_NAMES).toList();
      }
    } catch (AccessDeniedException | NoSuchFileException | NotDirectoryException _) {
      return List.of();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }
}
