package repmesh.node.enforce;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Prefix;
import repmesh.node.config.ConfigException;
import repmesh.node.config.NetworkList;
import repmesh.node.config.NetworkList.Line;
import repmesh.node.config.TextFile;

/**
 * A {@link NetworkList}. People edit it too, so a change leaves their other lines alone. A missing
 * file is an empty list. Every failure is a {@link ConfigException}.
 */
record AllowlistFile(Path path) {
  static final int MOST_LINES = 100_000;

  List<Allowed> read() {
    var entries = new ArrayList<Allowed>();
    for (Line line : lines()) {
      if (line.network() != null) {
        entries.add(new Allowed(line.network(), line.note(), false));
      }
    }
    return List.copyOf(entries);
  }

  /** Drops the lines that name exactly this network, and with a note adds a new one. */
  void replace(Prefix network, @Nullable String note) {
    var kept = new ArrayList<String>();
    for (Line line : lines()) {
      if (!network.equals(line.network())) {
        kept.add(line.text());
      }
    }
    if (note != null) {
      kept.add(network + (note.isBlank() ? "" : "  # " + note.strip()));
    }
    if (kept.size() > MOST_LINES) {
      throw new ConfigException(path + " is full; merge its networks into wider ones");
    }
    write(kept);
  }

  /** Differs whenever the content may. */
  String version() {
    // The usual case, which is not to cost an exception at every look.
    if (!Files.exists(path)) {
      return "";
    }
    try {
      var seen = Files.readAttributes(path, BasicFileAttributes.class);
      return seen.fileKey() + " " + seen.lastModifiedTime() + " " + seen.size();
    } catch (IOException _) {
      return "";
    }
  }

  private List<Line> lines() {
    return Files.notExists(path) ? List.of() : TextFile.read("allowlist", path, this::parse);
  }

  private List<Line> parse(String content) {
    List<Line> lines = NetworkList.lines(content);
    if (lines.size() > MOST_LINES) {
      throw new ConfigException("an allowlist has at most %,d lines".formatted(MOST_LINES));
    }
    return lines;
  }

  /** Synced, since the operator is then told that the change will last. */
  private void write(List<String> lines) {
    Path next = path.resolveSibling(path.getFileName() + ".new");
    try {
      Files.write(next, lines, UTF_8);
      sync(next);
      Files.move(next, path, StandardCopyOption.ATOMIC_MOVE);
      sync(path.resolveSibling("."));
    } catch (IOException e) {
      throw TextFile.failure("write the allowlist", path, e);
    }
  }

  private static void sync(Path fileOrFolder) throws IOException {
    try (var channel = FileChannel.open(fileOrFolder, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }
}
