package repmesh.node.history;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.MalformedException;
import repmesh.core.roster.Rules;

/**
 * A stretch of one run of the node: the rules, all that was in force at its start, and each change
 * since. These come in frames, each with the time up to which the file is complete. So a file that
 * is cut short or damaged only covers less time.
 */
record HistoryFile(Path path, long startMillis) {
  private static final String SUFFIX = ".decisions";
  private static final int FORMAT = 1;
  private static final int MAX_FRAME_RECORDS = 4_096;
  private static final int MAX_FRAME_BYTES = 16 << 20;

  /** What a file says of itself. It is complete for the times before {@code untilMillis}. */
  record Extent(Rules rules, long untilMillis) {}

  /** Oldest first. */
  static List<HistoryFile> allIn(Path folder) throws IOException {
    if (Files.notExists(folder)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.list(folder)) {
      return paths
          .map(path -> path.getFileName().toString())
          .filter(name -> name.matches("[0-9]{1,17}\\" + SUFFIX))
          .map(name ->
              new HistoryFile(folder.resolve(name), Long.parseLong(name.replace(SUFFIX, ""))))
          .sorted(Comparator.comparingLong(HistoryFile::startMillis))
          .toList();
    }
  }

  static HistoryFile create(Path folder, long startMillis, Rules rules) throws IOException {
    Path path = Files.createDirectories(folder).resolve(startMillis + SUFFIX);
    var out = new ByteWriter();
    out.number(FORMAT);
    out.fixed64(Double.doubleToLongBits(rules.threshold()));
    out.number(rules.lifeMillis());
    out.number(rules.holdMillis());
    Files.write(path, framed(out.toBytes()), StandardOpenOption.CREATE_NEW);
    return new HistoryFile(path, startMillis);
  }

  /** Adds all that happened before {@code untilMillis}, and returns how many bytes that took. */
  long append(Iterator<HistoryRecord> rest, long untilMillis) throws IOException {
    long bytes = 0;
    do {
      var some = new ArrayList<HistoryRecord>();
      while (some.size() < MAX_FRAME_RECORDS && rest.hasNext()) {
        some.add(rest.next());
      }
      var out = new ByteWriter();
      out.number(untilMillis);
      out.flag(!rest.hasNext());
      some.forEach(record -> record.write(untilMillis, out));
      byte[] frame = framed(out.toBytes());
      Files.write(path, frame, StandardOpenOption.APPEND);
      bytes += frame.length;
    } while (rest.hasNext());
    return bytes;
  }

  /**
   * Visits records in order until the file ends, or {@code isEnough} for the time that is covered.
   */
  Extent read(Consumer<HistoryRecord> visitor, LongPredicate isEnough) throws IOException {
    Rules rules = Rules.DEFAULT;
    long untilMillis = startMillis;
    try (var file = new DataInputStream(new BufferedInputStream(Files.newInputStream(path)))) {
      ByteReader head = frame(file);
      ByteReader.require(head.number() == FORMAT, "it is of a later version");
      rules = new Rules(Double.longBitsToDouble(head.fixed64()), head.number(), head.number());
      while (!isEnough.test(untilMillis)) {
        ByteReader in = frame(file);
        long baseMillis = in.number();
        boolean isComplete = in.flag();
        while (in.remaining() > 0) {
          visitor.accept(HistoryRecord.read(baseMillis, in));
        }
        untilMillis = isComplete ? baseMillis : untilMillis;
      }
    } catch (EOFException | MalformedException _) {
      // Nothing beyond the first flaw is believed.
    }
    return new Extent(rules, untilMillis);
  }

  private static byte[] framed(byte[] content) {
    return ByteBuffer.allocate(2 * Integer.BYTES + content.length)
        .putInt(content.length)
        .putInt(checksum(content))
        .put(content)
        .array();
  }

  private static ByteReader frame(DataInputStream file) throws IOException {
    int length = file.readInt();
    int checksum = file.readInt();
    ByteReader.require(length > 0 && length <= MAX_FRAME_BYTES, "a frame is damaged");
    byte[] content = file.readNBytes(length);
    ByteReader.require(
        content.length == length && checksum(content) == checksum, "a frame is damaged");
    return new ByteReader(content);
  }

  private static int checksum(byte[] content) {
    var crc = new CRC32C();
    crc.update(content);
    return (int) crc.getValue();
  }
}
