package repmesh.node;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import repmesh.core.roster.Key;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.node.config.ConfigException;
import repmesh.node.config.SideFile;
import repmesh.node.config.TextFile;
import repmesh.node.logbook.Logbook;

/**
 * The allowlist's copies, the indicators and the enforcers' ledgers beside the key. They are named
 * after the key's file, but belong to the seat, whose next key may have another file.
 */
final class SeatFiles {
  private static final Logbook LOG = Logbook.of(SeatFiles.class);
  private static final String LABEL = "seat";

  private SeatFiles() {}

  /** Renames those that are labelled with this seat after this key's file, and labels them. */
  static void takeOver(Path keyFile, String seat) {
    Path own = SideFile.beside(keyFile, LABEL);
    Path folder = Objects.requireNonNull(own.getParent());
    if (!Files.isDirectory(folder)) {
      return;
    }
    try (Stream<Path> listing = Files.list(folder)) {
      List<Path> files = listing.toList();
      for (Path label : files) {
        if (!label.equals(own) && names(label, seat)) {
          rename(files, label, keyFile);
          Files.delete(label);
        }
      }
      if (!names(own, seat)) {
        TextFile.replace("seat's label", own, seat + "\n");
      }
    } catch (IOException | ConfigException e) {
      LOG.warn(
          "cannot carry the allowlist's copy over to a key in another file: {}", e.getMessage());
    }
  }

  /**
   * Gives a new key the time of the seat's last one, and its history, which says whether it is
   * complete. Not for a node whose data folder has been emptied: that machine may be from a
   * snapshot.
   */
  static void takeOverHistory(Path keyFile, Key id, Roster roster) throws IOException {
    Path own = SideFile.historyFolder(keyFile, id);
    var lastKeys = new TreeMap<Integer, Key>();
    for (Reporter row : roster.rows()) {
      Key last = lastKeys.put(row.seat(), row.key());
      if (last != null && row.key().equals(id) && Files.notExists(own)) {
        Path former = SideFile.historyFolder(keyFile, last);
        Path time = former.resolveSibling(last + ".time");
        if (Files.exists(time)) {
          Files.move(time, own.resolveSibling(id + ".time"), ATOMIC_MOVE);
        }
        if (Files.exists(former)) {
          Files.move(former, own, ATOMIC_MOVE);
        }
      }
    }
  }

  private static boolean names(Path label, String seat) throws IOException {
    return label.toString().endsWith("." + LABEL)
        && Files.exists(label)
        && Files.readString(label).strip().equals(seat);
  }

  private static void rename(List<Path> files, Path label, Path keyFile) throws IOException {
    String stem = label.toString().substring(0, label.toString().length() - LABEL.length());
    for (Path file : files) {
      String path = file.toString();
      if (Stream.of("allowlist", "archived-to", "bouncers", "enforced-", "indicators")
          .anyMatch(it -> path.startsWith(stem + it))) {
        Files.move(file, SideFile.beside(keyFile, path.substring(stem.length())), ATOMIC_MOVE);
      }
    }
  }
}
