package repmesh.node.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Shelf;

/**
 * The folder that holds the files. Its name gives the format's version and the mark that starts
 * every record, so no damage to the content of one file can make another unreadable.
 */
record StoreFolder(Path root, long mark, Drive drive) {

  private static final Pattern NAME = Pattern.compile("store-v([0-9]+)-([0-9a-f]{16})");
  private static final String VOLUME_PAGES = ".volume-pages";
  private static final Pattern NUMBER = Pattern.compile("0|[1-9][0-9]{0,17}");

  /** The store in a data folder, made if there is none. */
  static StoreFolder in(Path parent, Drive drive) throws IOException {
    StoreFolder found = onlyIn(parent, drive);
    // Never 0, which is what unwritten space holds.
    long mark = found == null ? new SecureRandom().nextLong() | 1 : found.mark;
    if (found != null && !Files.exists(rootOf(parent, mark))) {
      // From here on the earlier version refuses it.
      Files.move(found.root, rootOf(parent, mark), StandardCopyOption.ATOMIC_MOVE);
    }
    return make(parent, mark, drive);
  }

  /** Throws if there are several, since any of them may have the only copy of a page. */
  static @Nullable StoreFolder onlyIn(Path dataDir, Drive drive) throws IOException {
    List<StoreFolder> stores = allIn(dataDir, drive);
    if (stores.size() > 1) {
      throw new IOException(
          "it has several stores, the oldest first: %s. Move all but one out of it. If you have put back a backup, keep that one"
              .formatted(
                  stores.stream()
                      .map(it -> String.valueOf(it.root.getFileName()))
                      .collect(Collectors.joining(", "))));
    }
    return stores.isEmpty() ? null : stores.getFirst();
  }

  static boolean isStore(String name) {
    return NAME.matcher(name).matches();
  }

  static Path rootOf(Path parent, long mark) {
    return parent.resolve("store-v" + StoreFormat.VERSION + "-" + HexFormat.of().toHexDigits(mark));
  }

  static StoreFolder make(Path parent, long mark, Drive drive) throws IOException {
    Path root = rootOf(parent, mark);
    var store = new StoreFolder(root, mark, drive);
    store.makeFolder(root);
    return store;
  }

  /** Oldest first. Throws if any is of another format. */
  static List<StoreFolder> allIn(Path parent, Drive drive) throws IOException {
    var stores = new ArrayList<StoreFolder>();
    for (String name : names(parent)) {
      Matcher parts = NAME.matcher(name);
      if (!parts.matches()) {
        continue;
      }
      StoreFormat.requireReads(parts.group(1), parent.resolve(name));
      long mark = HexFormat.fromHexDigitsToLong(parts.group(2));
      stores.add(
          new StoreFolder(
              parent.resolve(name),
              StoreFormat.isLegacy(parts.group(1)) ? StoredRecord.otherMark(mark) : mark,
              drive));
    }
    stores.sort(Comparator.comparingLong(store -> store.root.toFile().lastModified()));
    return stores;
  }

  /** How many page numbers a volume covers, if the store was made with a number of its own. */
  int volumePages(int usual) throws IOException {
    return numbered(names(root), VOLUME_PAGES).stream()
        .findFirst()
        .map(Long::intValue)
        .orElse(usual);
  }

  /** Only before it has any volume of another size. */
  void stateVolumePages(int pages) throws IOException {
    if (pages != Shelf.VOLUME_PAGES) {
      Files.write(root.resolve(pages + VOLUME_PAGES), new byte[0]);
      drive.syncFolder(root);
    }
  }

  RecordFile open(Path file, OpenOption... options) throws IOException {
    return new RecordFile(file, mark, drive, options);
  }

  Path makeFolder(Path folder) throws IOException {
    return makeFolder(folder, drive);
  }

  /** Durably, even if it is there: a killed process may have made it and not synced it. */
  static Path makeFolder(Path folder, Drive drive) throws IOException {
    Path parent = folder.toAbsolutePath().resolve("..").normalize();
    if (!Files.isDirectory(parent)) {
      makeFolder(parent, drive);
    }
    Files.createDirectories(folder);
    drive.syncFolder(parent);
    return folder;
  }

  /** The numbers that, with {@code suffix} after them, are names in the folder. */
  static NavigableSet<Long> numbered(List<String> names, String suffix) {
    var numbers = new TreeSet<Long>();
    for (String name : names) {
      if (name.endsWith(suffix)) {
        String digits = name.substring(0, name.length() - suffix.length());
        if (NUMBER.matcher(digits).matches()) {
          numbers.add(Long.parseLong(digits));
        }
      }
    }
    return numbers;
  }

  /** Empty if there is no such folder. Throws if that cannot be told. */
  static List<String> names(Path folder) throws IOException {
    try (var files = Files.list(folder)) {
      return files.map(file -> file.getFileName().toString()).toList();
    } catch (NoSuchFileException | NotDirectoryException _) {
      return List.of();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }
}
