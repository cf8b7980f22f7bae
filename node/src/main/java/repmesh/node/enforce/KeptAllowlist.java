package repmesh.node.enforce;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Prefix;
import repmesh.node.config.ConfigException;
import repmesh.node.config.NetworkList;
import repmesh.node.config.TextFile;
import repmesh.node.logbook.Logbook;

/**
 * The allowlist's file, and its last good list in a numbered copy beside the key. A file in the
 * data folder has that copy there too. If that one is older or missing, the folder has been put
 * back or wiped, and what changed between the two is done to the file again.
 *
 * <p>A file that has had networks and is gone is unreadable, not empty. Every failure is a {@link
 * ConfigException}.
 */
final class KeptAllowlist {
  private static final Logbook LOG = Logbook.of(KeptAllowlist.class);
  private static final Pattern TITLE = Pattern.compile("# Copy (\\d{1,18}) ");

  /** A key's folder numbers its copies from a multiple of this, which it draws by lot. */
  private static final long PER_SERIES = 1_000_000_000;

  private record Copy(long number, List<Allowed> entries) {
    static final Copy NONE = new Copy(0, List.of());

    /** Whether the other is older, or of a series that was lost with the key's folder. */
    boolean outdates(Copy other) {
      return number > 0 && (other.number < number || !hasSeriesOf(other));
    }

    boolean hasSeriesOf(Copy other) {
      return other.number / PER_SERIES == number / PER_SERIES;
    }

    /** The file itself is the original, so a damaged copy is only made anew. */
    static Copy read(Path path) {
      try {
        return Files.notExists(path) ? NONE : TextFile.read("copy", path, Copy::parse);
      } catch (ConfigException e) {
        LOG.warn("a copy of the allowlist is unusable: {}", e.getMessage());
        return NONE;
      }
    }

    static Copy parse(String text) {
      Matcher title = TITLE.matcher(text);
      if (!title.lookingAt()) {
        throw new ConfigException("its first line is missing");
      }
      return new Copy(
          Long.parseLong(title.group(1)), AllowlistFile.entriesOf(NetworkList.lines(text)));
    }

    void write(Path path) {
      String title = "# Copy " + number + " of the allowlist. Edit allowlist_file, not this.\n";
      TextFile.replace("allowlist's copy", path, title + AllowlistFile.format(entries));
      try {
        AllowlistFile.sync(path.resolveSibling("."));
      } catch (IOException e) {
        throw TextFile.failure("write the allowlist's copy", path, e);
      }
    }
  }

  private final AllowlistFile file;
  private final Path besideKey;

  /** The list as it was before any copy, for a data folder that is put back from then. */
  private final Path first;

  /** All that this series has removed. What else another series has, this one has never known. */
  private final Path everRemoved;

  private final Path dataDir;
  private final Path inData;
  private final PastAllowlists past;
  private Copy kept;
  private List<Allowed> lastGood;
  private @Nullable List<Allowed> firstRead;
  private boolean isDataCurrent = true;

  KeptAllowlist(Path path, Path besideKey, Path dataDir) {
    this.file = new AllowlistFile(path);
    this.besideKey = besideKey;
    first = besideKey.resolveSibling(besideKey.getFileName() + "-first");
    past = new PastAllowlists(besideKey.resolveSibling(besideKey.getFileName() + "-past"));
    everRemoved = besideKey.resolveSibling(besideKey.getFileName() + "-removed");
    this.dataDir = dataDir;
    inData = dataDir.resolve("allowlist.copy");
    kept = Copy.read(besideKey);
    lastGood = kept.entries;
  }

  /** For what is allowed while the operator's file is read-only. */
  AllowlistFile overflow() {
    return new AllowlistFile(besideKey.resolveSibling(besideKey.getFileName() + "-added"));
  }

  AllowlistFile file() {
    return file;
  }

  List<Allowed> lastGood() {
    return lastGood;
  }

  void read() {
    restore();
    lastGood = lastGood.isEmpty() ? file.read() : file.readExisting();
    firstRead = Objects.requireNonNullElse(firstRead, lastGood);
  }

  /** For a file that is being written. Its last line may be half there, and more may follow. */
  void readIfOnlyGrown() {
    List<Allowed> all = file.read();
    if (all.size() > lastGood.size() + 1 && all.subList(0, lastGood.size()).equals(lastGood)) {
      lastGood = List.copyOf(all.subList(0, all.size() - 1));
    }
  }

  void change(List<Prefix> removed, List<Allowed> added) {
    read();
    file.change(removed, added);
    lastGood = file.readExisting();
  }

  boolean isCopied() {
    return isDataCurrent && kept.entries.equals(lastGood);
  }

  void copy() {
    if (isCopied()) {
      return;
    }
    var next = new Copy(lastNumber(Copy.read(inData)) + 1, lastGood);
    List<Allowed> gone = without(kept.entries, lastGood);
    if (!gone.isEmpty()) {
      Stream<Allowed> earlier = without(Copy.read(everRemoved).entries, gone).stream();
      new Copy(1, Stream.concat(gone.stream(), earlier).limit(AllowlistFile.MOST_NETWORKS).toList())
          .write(everRemoved);
    }
    if (kept.number == 0) {
      new Copy(1, Objects.requireNonNullElse(firstRead, lastGood)).write(first);
    }
    next.write(besideKey);
    kept = next;
    isDataCurrent = false;
    if (isInData()) {
      next.write(inData);
      if (Files.exists(file.path())) {
        past.add(file.path(), lastGood, inData);
      }
    }
    isDataCurrent = true;
  }

  /** A new key's folder goes on with the data folder's series, well beyond any backup of that. */
  private long lastNumber(Copy ofData) {
    if (kept.number > 0) {
      return kept.outdates(ofData) ? kept.number : ofData.number;
    }
    return ofData.number > 0
        ? ofData.number + PER_SERIES / 1_000
        : PER_SERIES * ThreadLocalRandom.current().nextLong(1, PER_SERIES);
  }

  private void restore() {
    if (!isInData()) {
      return;
    }
    Copy ofData = Copy.read(inData);
    // What a link points to was not put back with it.
    boolean isPlain = !Files.isSymbolicLink(file.path());
    isDataCurrent = ofData.equals(kept);
    if (isPlain && kept.number > 0 && past.isPutBack(file.path(), file.read(), inData)) {
      redo(file.read(), List.of());
      isDataCurrent = false;
    } else if (isPlain && kept.outdates(ofData) && ofData.number > 0 && !kept.hasSeriesOf(ofData)) {
      redo(Copy.read(everRemoved).entries, List.of());
    } else if (isPlain && kept.outdates(ofData)) {
      redo((ofData.number == 0 ? Copy.read(first) : ofData).entries, ofData.entries);
    }
  }

  /** Removes what of {@code old} is gone since, and adds what is not among the {@code known}. */
  private void redo(List<Allowed> old, List<Allowed> known) {
    List<Prefix> removed = without(old, kept.entries).stream().map(Allowed::network).toList();
    List<Allowed> added = without(without(kept.entries, known), file.read());
    if (!removed.isEmpty() || !added.isEmpty()) {
      if (file.isReadOnly()) {
        // It has just come from a backup, so no writer has it open.
        TextFile.replace("allowlist", file.path(), AllowlistFile.format(file.read()));
      }
      file.change(removed, added);
      LOG.info("restored the allowlist from {}", besideKey);
    }
  }

  private boolean isInData() {
    return file.path().normalize().startsWith(dataDir.normalize());
  }

  private static List<Allowed> without(List<Allowed> all, List<Allowed> some) {
    var networks = new TreeSet<>(some.stream().map(Allowed::network).toList());
    return all.stream().filter(it -> !networks.contains(it.network())).toList();
  }
}
