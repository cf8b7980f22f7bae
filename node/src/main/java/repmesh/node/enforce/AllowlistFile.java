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
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.MalformedException;
import repmesh.core.log.Prefix;
import repmesh.node.config.ConfigException;
import repmesh.node.config.TextFile;

/**
 * A network to a line, with {@code #} before a note. People edit it too, so a change leaves their
 * other lines alone. A missing file is an empty list. Every failure is a {@link ConfigException}.
 */
record AllowlistFile(Path path) {
  static final int MOST_LINES = 100_000;

  private record Line(String text, @Nullable Allowed entry) {}

  List<Allowed> read() {
    return lines().stream().map(Line::entry).filter(Objects::nonNull).toList();
  }

  /** Drops the lines that name exactly this network, and with a note adds a new one. */
  void replace(Prefix network, @Nullable String note) {
    var kept = new ArrayList<String>();
    for (Line line : lines()) {
      if (line.entry == null || !line.entry.network().equals(network)) {
        kept.add(line.text);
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
    var lines = new ArrayList<Line>();
    for (String text : content.lines().toList()) {
      String[] parts = (text + "#").split("#", 2);
      String network = parts[0].strip();
      String note = parts[1].isEmpty() ? "" : text.substring(parts[0].length() + 1).strip();
      try {
        var entry =
            network.isEmpty()
                ? null
                : new Allowed(Prefix.parseAnyLengthOrAddress(network), note, false);
        lines.add(new Line(text, entry));
      } catch (MalformedException e) {
        throw new ConfigException("line %d: %s".formatted(lines.size() + 1, e.getMessage()));
      }
    }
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
