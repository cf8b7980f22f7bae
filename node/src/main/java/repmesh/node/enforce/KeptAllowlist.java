package repmesh.node.enforce;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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

  private record Copy(long number, List<Allowed> entries) {
    static final Copy NONE = new Copy(0, List.of());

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

  private final Path dataDir;
  private final Path inData;
  private Copy kept;
  private List<Allowed> lastGood;
  private @Nullable List<Allowed> firstRead;
  private boolean isDataCurrent = true;

  KeptAllowlist(Path path, Path besideKey, Path dataDir) {
    this.file = new AllowlistFile(path);
    this.besideKey = besideKey;
    first = besideKey.resolveSibling(besideKey.getFileName() + "-first");
    this.dataDir = dataDir;
    inData = dataDir.resolve("allowlist.copy");
    kept = Copy.read(besideKey);
    lastGood = kept.entries;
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
    var next = new Copy(Math.max(kept.number, Copy.read(inData).number) + 1, lastGood);
    if (next.number == 1) {
      new Copy(1, Objects.requireNonNullElse(firstRead, lastGood)).write(first);
    }
    next.write(besideKey);
    kept = next;
    isDataCurrent = false;
    if (isInData()) {
      next.write(inData);
    }
    isDataCurrent = true;
  }

  private void restore() {
    if (!isInData()) {
      return;
    }
    Copy ofData = Copy.read(inData);
    // What a link points to was not put back with it.
    if (ofData.number < kept.number && !Files.isSymbolicLink(file.path())) {
      Copy base = ofData.number == 0 ? Copy.read(first) : ofData;
      List<Prefix> removed =
          without(base.entries, kept.entries).stream().map(Allowed::network).toList();
      file.change(removed, without(without(kept.entries, ofData.entries), file.read()));
      LOG.info("restored the allowlist from {}", besideKey);
    }
    isDataCurrent = ofData.equals(kept);
  }

  private boolean isInData() {
    return file.path().normalize().startsWith(dataDir.normalize());
  }

  private static List<Allowed> without(List<Allowed> all, List<Allowed> some) {
    var networks = new TreeSet<>(some.stream().map(Allowed::network).toList());
    return all.stream().filter(it -> !networks.contains(it.network())).toList();
  }
}
