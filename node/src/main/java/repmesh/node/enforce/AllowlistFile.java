package repmesh.node.enforce;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import repmesh.core.log.entry.Prefix;
import repmesh.node.config.ConfigException;
import repmesh.node.config.NetworkList;
import repmesh.node.config.NetworkList.Line;
import repmesh.node.config.TextFile;

/**
 * A {@link NetworkList}. People edit it too, at any moment, so a change leaves their lines and
 * their link alone. A missing file has no lines. Every failure is a {@link ConfigException}.
 */
record AllowlistFile(Path path) {
  static final int MOST_LINES = 100_000;

  private static final int REWRITE_TRIES = 5;

  static String format(List<Allowed> entries) {
    return entries.stream()
        .map(it -> it.network() + (it.note().isBlank() ? "" : "  # " + it.note().strip()) + "\n")
        .collect(Collectors.joining());
  }

  static List<Allowed> entriesOf(List<Line> lines) {
    return lines.stream()
        .flatMap(line ->
            Stream.ofNullable(line.network()).map(it -> new Allowed(it, line.note(), false)))
        .toList();
  }

  static void sync(Path fileOrFolder) throws IOException {
    try (var channel = FileChannel.open(fileOrFolder, READ)) {
      channel.force(true);
    }
  }

  List<Allowed> read() {
    return Files.notExists(path) ? List.of() : readExisting();
  }

  List<Allowed> readExisting() {
    return entriesOf(TextFile.read("allowlist", path, this::parse));
  }

  /**
   * Drops the lines of the removed networks, and leaves one line for each added one. Synced, since
   * the operator is then told that the change will last.
   */
  void change(List<Prefix> removed, List<Allowed> added) {
    var dropped = new TreeSet<>(removed);
    added.forEach(it -> dropped.add(it.network()));
    try {
      if (Files.notExists(path)) {
        Files.write(path, new byte[0], CREATE, APPEND);
      }
      for (int i = 0; i < REWRITE_TRIES; i++) {
        Path real = path.toRealPath();
        if (tryChange(real, dropped, added)) {
          sync(real.resolveSibling("."));
          return;
        }
      }
    } catch (IOException e) {
      throw TextFile.failure("write the allowlist", path, e);
    } catch (ConfigException e) {
      throw new ConfigException(path + ": " + e.getMessage());
    }
    throw new ConfigException("something else keeps rewriting " + path);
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

  /** False if somebody has meanwhile done more than append to the file. */
  private boolean tryChange(Path real, Set<Prefix> dropped, List<Allowed> added)
      throws IOException {
    Object inode = inodeOf(real);
    try (InputStream old = Files.newInputStream(real)) {
      byte[] before = old.readAllBytes();
      String text = UTF_8.newDecoder().decode(ByteBuffer.wrap(before)).toString();
      List<Line> lines = parse(text);
      List<String> kept =
          lines.stream()
              .filter(line -> line.network() == null || !dropped.contains(line.network()))
              .map(line -> line.text() + "\n")
              .toList();
      if (kept.size() + added.size() > MOST_LINES) {
        throw new ConfigException("it is full; merge its networks into wider ones");
      }
      // Another user's file can still be replaced, if the folder is ours.
      if (kept.size() == lines.size() && Files.isWritable(real)) {
        String lineBreak = text.isEmpty() || text.endsWith("\n") ? "" : "\n";
        append(real, (lineBreak + format(added)).getBytes(UTF_8));
        return true;
      }
      Path next = real.resolveSibling(real.getFileName() + ".new");
      Files.deleteIfExists(next);
      Files.writeString(next, String.join("", kept) + format(added));
      Files.setPosixFilePermissions(next, Files.getPosixFilePermissions(real));
      sync(next);
      int firstChange = Arrays.mismatch(before, Files.readAllBytes(real));
      if ((firstChange >= 0 && firstChange < before.length) || !inode.equals(inodeOf(real))) {
        return false;
      }
      Files.move(next, real, StandardCopyOption.ATOMIC_MOVE);
      sync(real.resolveSibling("."));
      byte[] appendedMeanwhile = old.readAllBytes();
      if (appendedMeanwhile.length > 0) {
        append(real, appendedMeanwhile);
      }
      return true;
    }
  }

  private List<Line> parse(String content) {
    List<Line> lines = NetworkList.lines(content);
    if (lines.size() > MOST_LINES) {
      throw new ConfigException("an allowlist has at most %,d lines".formatted(MOST_LINES));
    }
    return lines;
  }

  /** In one write, and all or nothing, since half a line can name a wider network. */
  private static void append(Path file, byte[] bytes) throws IOException {
    try (var channel = FileChannel.open(file, APPEND)) {
      int written = channel.write(ByteBuffer.wrap(bytes));
      if (written < bytes.length) {
        channel.truncate(channel.size() - written);
        throw new IOException("No space left on device");
      }
      channel.force(true);
    }
  }

  private static Object inodeOf(Path file) throws IOException {
    return Files.getAttribute(file, "unix:ino");
  }
}
