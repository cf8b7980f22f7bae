package repmesh.node.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/**
 * Remembers which folders have held archived pages, and refuses one that no longer does. Its disk
 * is then not mounted, and would later hide whatever was put there.
 *
 * @param stem begins the name of an empty file for each folder, where a new data disk spares it
 */
public record KnownArchives(Path stem, ArchiveOwner owner) {
  /** One run of {@link FileDisk#archive}. */
  public interface ArchiveRun {
    Archive.Moved run() throws IOException;
  }

  public Archive.Moved ifStillThere(Path folder, ArchiveRun archive) throws IOException {
    return ifStillThere(folder, new Drive(), archive);
  }

  Archive.Moved ifStillThere(Path folder, Drive drive, ArchiveRun archive) throws IOException {
    Path target = folder.toAbsolutePath().normalize();
    Path note = Path.of(stem + "-" + UUID.nameUUIDFromBytes(target.toString().getBytes(UTF_8)));
    if (!Files.notExists(note) && !hasVolumes(target)) {
      throw new IOException(
          "what was archived to %s is no longer there. Mount its disk, or name a new folder"
              .formatted(target));
    }
    owner.claim(target, drive);
    Archive.Moved moved;
    try {
      moved = archive.run();
    } catch (IOException e) {
      try {
        noteIfUsed(target, note);
      } catch (IOException second) {
        e.addSuppressed(second);
      }
      throw e;
    }
    noteIfUsed(target, note);
    return moved;
  }

  private static void noteIfUsed(Path target, Path note) throws IOException {
    if (Files.notExists(note) && hasVolumes(target)) {
      Files.write(note, new byte[0]);
      new Drive().syncFolder(note.resolveSibling("."));
    }
  }

  /** A run with nothing to move leaves an empty store, also under a mount point. */
  private static boolean hasVolumes(Path target) throws IOException {
    for (StoreFolder store : StoreFolder.allIn(target, new Drive())) {
      Path vault = store.root().resolve("vault");
      for (String log : StoreFolder.names(vault)) {
        if (!StoreFolder.names(vault.resolve(log)).isEmpty()) {
          return true;
        }
      }
    }
    return false;
  }
}
