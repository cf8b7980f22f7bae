package repmesh.node.enforce;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Prefix;
import repmesh.node.config.ConfigException;
import repmesh.node.config.NetworkList;
import repmesh.node.config.NetworkList.Line;
import repmesh.node.config.TextFile;

/**
 * A {@link NetworkList}. Others write it too, and may hold it open for any time. So a change never
 * replaces it, and moves no line: it appends, or overwrites one byte. A missing file has no lines.
 * Every failure is a {@link ConfigException}.
 */
record AllowlistFile(Path path) {
  static final int MOST_NETWORKS = 100_000;

  private static final int CHANGE_TRIES = 5;
  private static final int PAGE_BYTES = 4_096;
  private static final int NEXT_PAGE_MILLIS = 250;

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

  /**
   * A reader sees another's single write arrive page by page, and half a line can name a wider
   * network. So a last line that stops at the end of a page gets a moment to go on.
   */
  static byte[] readWholeWrites(InputStream file) throws IOException {
    var all = new ByteArrayOutputStream();
    boolean isMidLine = false;
    for (int waitedMillis = 0; waitedMillis < NEXT_PAGE_MILLIS; waitedMillis++) {
      byte[] more = file.readAllBytes();
      all.writeBytes(more);
      isMidLine = more.length == 0 ? isMidLine : more[more.length - 1] != '\n';
      if (!isMidLine || all.size() % PAGE_BYTES != 0) {
        break;
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
    }
    return all.toByteArray();
  }

  List<Allowed> read() {
    return Files.notExists(path) ? List.of() : readExisting();
  }

  List<Allowed> readExisting() {
    try (InputStream file = Files.newInputStream(path)) {
      return entriesOf(parse(decode(readWholeWrites(file))));
    } catch (IOException e) {
      throw TextFile.failure("read the allowlist", path, e);
    } catch (ConfigException e) {
      throw new ConfigException(path + ": " + e.getMessage());
    }
  }

  /**
   * Makes notes of the lines of the removed networks, and leaves one line for each added one.
   * Synced, since the operator is then told that the change will last.
   */
  void change(List<Prefix> removed, List<Allowed> added) {
    var dropped = new TreeSet<>(removed);
    added.forEach(it -> dropped.add(it.network()));
    try {
      if (Files.notExists(path)) {
        Files.write(path, new byte[0], CREATE, APPEND);
      }
      for (int i = 0; i < CHANGE_TRIES; i++) {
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

  /** A file that nobody may write is left alone by root too. */
  boolean isReadOnly() {
    try {
      return !Files.isWritable(path)
          ? Files.exists(path)
          : !PosixFilePermissions.toString(Files.getPosixFilePermissions(path)).contains("w");
    } catch (IOException _) {
      return false;
    }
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

  @Nullable Object folderIdentity() {
    try {
      return Files.getAttribute(path.resolveSibling("."), "fileKey");
    } catch (IOException _) {
      return null;
    }
  }

  /** Whether it is gone from that very folder, or from one that is no bare mount point. */
  boolean wasDeletedFrom(@Nullable Object folder) {
    try (var others = Files.list(path.resolveSibling("."))) {
      return Files.notExists(path, LinkOption.NOFOLLOW_LINKS)
          && (others.findAny().isPresent() || (folder != null && folder.equals(folderIdentity())));
    } catch (IOException _) {
      return false;
    }
  }

  /** False if somebody has meanwhile done more than append to the file. */
  private boolean tryChange(Path real, Set<Prefix> dropped, List<Allowed> added)
      throws IOException {
    Object inode = inodeOf(real);
    try (var channel = FileChannel.open(real, READ, WRITE)) {
      byte[] bytes = readWholeWrites(Channels.newInputStream(channel));
      String text = decode(bytes);
      List<Line> lines = parse(text);
      var wanted =
          new LinkedHashSet<>(
              added.stream()
                  .map(it -> new Allowed(it.network(), it.note().strip(), false))
                  .toList());
      var lacking = new LinkedHashSet<>(wanted);
      List<Allowed> listed = entriesOf(lines);
      listed.forEach(lacking::remove);
      if (!lacking.isEmpty()) {
        if (listed.size() + lacking.size() > MOST_NETWORKS) {
          throw new ConfigException("it is full; merge its networks into wider ones");
        }
        appendLines(real, text, List.copyOf(lacking));
      }
      int start = 0;
      for (Line line : lines) {
        while (!line.text().isEmpty() && (bytes[start] == '\r' || bytes[start] == '\n')) {
          start++;
        }
        int end = start + line.text().getBytes(UTF_8).length;
        if (line.network() != null
            && dropped.contains(line.network())
            && !wanted.contains(new Allowed(line.network(), line.note(), false))
            && !turnIntoNote(channel, bytes, start, end)) {
          return false;
        }
        start = end;
      }
      channel.force(true);
      return inode.equals(inodeOf(real));
    }
  }

  /** Overwrites one byte, which no power cut can tear. False if the line is no longer there. */
  static boolean turnIntoNote(FileChannel file, byte[] read, int start, int end)
      throws IOException {
    int from = Math.max(0, start - 1);
    var now = ByteBuffer.allocate(end - from);
    if (file.read(now, from) < now.capacity()
        || !Arrays.equals(now.array(), 0, now.capacity(), read, from, end)) {
      return false;
    }
    int firstAscii = start;
    while (read[firstAscii] < 0) {
      firstAscii++;
    }
    file.write(ByteBuffer.wrap(new byte[] {'#'}), firstAscii);
    return true;
  }

  private static void appendLines(Path file, String text, List<Allowed> added) throws IOException {
    String lineBreak = text.isEmpty() || text.endsWith("\n") ? "" : "\n";
    append(file, (lineBreak + format(added)).getBytes(UTF_8));
  }

  private static String decode(byte[] bytes) throws IOException {
    return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
  }

  private List<Line> parse(String content) {
    List<Line> lines = NetworkList.lines(content);
    if (lines.stream().filter(line -> line.network() != null).count() > MOST_NETWORKS) {
      throw new ConfigException("an allowlist has at most %,d networks".formatted(MOST_NETWORKS));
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
