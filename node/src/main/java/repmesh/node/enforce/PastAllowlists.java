package repmesh.node.enforce;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import repmesh.node.config.TextFile;

/**
 * Knows the earlier versions of the allowlist's file by their dates and contents, so that one from
 * a backup never passes for an edit. A line is {@code SECONDS DIGEST COPIED}, where the last is the
 * change time of the copy in the data folder, which no backup can bring back.
 */
record PastAllowlists(Path path) {
  private static final int MOST_VERSIONS = 1_000;

  void add(Path file, List<Allowed> entries, Path copy) {
    try {
      var lines = new ArrayList<>(lines());
      lines.add(versionOf(file, entries) + Files.getAttribute(copy, "unix:ctime"));
      lines.subList(0, Math.max(0, lines.size() - MOST_VERSIONS)).clear();
      TextFile.replace("allowlist's past", path, String.join("\n", lines) + "\n");
    } catch (IOException e) {
      throw TextFile.failure("write the allowlist's past", path, e);
    }
  }

  /** Whether the file is a known version, and the copy not the one that was last written. */
  boolean isPutBack(Path file, List<Allowed> entries, Path copy) {
    try {
      List<String> lines = lines();
      if (lines.isEmpty() || Files.notExists(file) || Files.notExists(copy)) {
        return false;
      }
      String version = versionOf(file, entries);
      return !lines.getLast().endsWith(" " + Files.getAttribute(copy, "unix:ctime"))
          && lines.stream().anyMatch(line -> line.startsWith(version));
    } catch (IOException e) {
      throw TextFile.failure("read the allowlist's past", path, e);
    }
  }

  private List<String> lines() throws IOException {
    return Files.notExists(path) ? List.of() : Files.readAllLines(path, ISO_8859_1);
  }

  private static String versionOf(Path file, List<Allowed> entries) throws IOException {
    return "%d %s "
        .formatted(
            Files.getLastModifiedTime(file).to(TimeUnit.SECONDS),
            UUID.nameUUIDFromBytes(AllowlistFile.format(entries).getBytes(UTF_8)));
  }
}
