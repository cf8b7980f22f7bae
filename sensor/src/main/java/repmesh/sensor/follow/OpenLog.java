package repmesh.sensor.follow;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** One file, whatever it is renamed to, and how far it has been read. */
final class OpenLog implements Closeable {
  /** How much is read again after a restart, so that the detectors know what came just before. */
  static final long REPLAY_BYTES = 32 << 20;

  static final int CHECKED_BYTES = 1024;

  private static final int FINGERPRINT_BYTES = 8 * CHECKED_BYTES;

  private final FileChannel channel;
  private final @Nullable CompressedContent compressed;
  private final Splitter splitter = new Splitter();
  private final ByteBuffer piece = ByteBuffer.allocate(Splitter.PIECE_BYTES);
  private Bookmark mark;
  private long positionBytes;
  private boolean isInsideALine;

  OpenLog(Path file) throws IOException {
    mark = new Bookmark(keyOf(file), 0, 0, 0);
    channel = FileChannel.open(file);
    compressed = Compression.isCompressed(file.toString()) ? new CompressedContent(channel) : null;
  }

  /** The file that has the log's own name now. */
  static OpenLog live(Path file) throws IOException {
    var log = new OpenLog(file);
    log.mark = log.mark.asLive();
    return log;
  }

  /** Stands for a log that has been rotated away, until its writer makes the next. */
  static OpenLog empty() throws IOException {
    return new OpenLog(Path.of("/dev/null"));
  }

  /** Whether the writer wrote to this very file, so that it lacks nothing. */
  boolean isOriginal() {
    return compressed == null && key().equals(mark.liveKey());
  }

  /** Whether it was compressed after a renaming. Copying and emptying keeps the live file's key. */
  boolean wasRenamedFrom(Path live) throws IOException {
    String before = mark.liveKey();
    if (compressed == null || before == null) {
      return false;
    }
    try {
      String now = keyOf(live);
      // A device may have another number after a reboot.
      return !now.replaceFirst("dev=\\w+", "").equals(before.replaceFirst("dev=\\w+", ""));
    } catch (NoSuchFileException _) {
      return true;
    }
  }

  static String keyOf(Path file) throws IOException {
    return String.valueOf(Files.readAttributes(file, BasicFileAttributes.class).fileKey());
  }

  String key() {
    return mark.fileKey();
  }

  /**
   * Goes on from the bookmark if this file holds what was read then, and says whether it does.
   *
   * @param withReplay only for detectors that have not seen those lines, or they would count twice
   */
  boolean resume(Bookmark from, boolean withReplay) throws IOException {
    boolean fits = holds(from);
    if (fits) {
      mark =
          new Bookmark(
              key(),
              from.offsetBytes(),
              from.lines(),
              from.checksum(),
              from.headChecksum(),
              null,
              from.earlier(),
              from.carried(),
              from.unfinished(),
              mark.liveKey() == null ? from.liveKey() : mark.liveKey(),
              null,
              null);
      positionBytes = withReplay ? 0 : from.offsetBytes();
    }
    return fits;
  }

  /**
   * Goes on after the bytes that were read last of another file, if this one has them nearer to its
   * start, and says whether it does. It is then that log with its first lines cut off.
   */
  boolean resumeTrimmed(Bookmark end, boolean withReplay) throws IOException {
    var bytes = ByteBuffer.allocate(CHECKED_BYTES + Splitter.PIECE_BYTES);
    var sum = new CRC32();
    long lines = 0;
    for (long from = 0; from + CHECKED_BYTES < end.offsetBytes(); from += Splitter.PIECE_BYTES) {
      read(bytes.clear(), from);
      long limit = Math.min(bytes.position(), end.offsetBytes() - 1 - from);
      for (int after = from == 0 ? 1 : CHECKED_BYTES + 1; after <= limit; after++) {
        if (bytes.get(after - 1) != '\n') {
          continue;
        }
        lines++;
        sum.reset();
        sum.update(
            bytes.array(), Math.max(0, after - CHECKED_BYTES), Math.min(after, CHECKED_BYTES));
        if (after >= CHECKED_BYTES && sum.getValue() == end.checksum()) {
          return resume(new Bookmark(key(), from + after, lines, end.checksum()), withReplay);
        }
      }
      if (bytes.hasRemaining()) {
        break;
      }
    }
    return false;
  }

  /** The last bytes that were read of an unfinished line, and where they end. */
  record LooseEnd(String text, long endBytes) {}

  LooseEnd looseEnd() {
    String own = splitter.unfinished();
    int length = own.length() < Lines.MAX_CHARS ? Math.min(CHECKED_BYTES, own.length()) : 0;
    return new LooseEnd(own.substring(own.length() - length), positionBytes);
  }

  /** Whether the file was emptied in place since that mark, even if it has grown again. */
  boolean wasOverwritten(Bookmark earlier, LooseEnd end) throws IOException {
    // So near the start, the mark alone may fit the next file too.
    return compressed == null
        && (!holds(earlier) || (earlier.offsetBytes() < CHECKED_BYTES && !endsIn(end)));
  }

  private boolean endsIn(LooseEnd end) throws IOException {
    var bytes = ByteBuffer.allocate(end.text.length());
    read(bytes, end.endBytes - bytes.capacity());
    return StandardCharsets.ISO_8859_1.decode(bytes.flip()).toString().equals(end.text);
  }

  /** Whether it begins like the file of the bookmark. It may be shorter than that was. */
  boolean beginsLike(Bookmark place) throws IOException {
    Long head = place.headChecksum();
    return head == null
        ? compressed == null && holds(place)
        : head == checksum(Math.min(CHECKED_BYTES, place.offsetBytes()));
  }

  /** Whether all of this is also at the start of the other file. */
  boolean isStartOf(OpenLog other) throws IOException {
    long size = channel.size();
    return compressed == null && checksum(size) == other.checksum(size);
  }

  /** The same, byte for byte, and for a compressed file too. */
  boolean isCopyOfStartOf(OpenLog other) throws IOException {
    var own = ByteBuffer.allocate(Splitter.PIECE_BYTES);
    var others = ByteBuffer.allocate(Splitter.PIECE_BYTES);
    for (long from = 0; read(own.clear(), from) > 0; from += own.limit()) {
      other.read(others.clear().limit(own.position()), from);
      if (!own.flip().equals(others.flip())) {
        return false;
      }
    }
    return true;
  }

  boolean holds(Bookmark place) throws IOException {
    return place.checksum() >= 0 && checksum(place.offsetBytes()) == place.checksum();
  }

  /** Of its first records, so that a file has the same once it is copied or compressed. */
  long fingerprint() throws IOException {
    var bytes = ByteBuffer.allocate(FINGERPRINT_BYTES);
    read(bytes, 0);
    var sum = new CRC32();
    sum.update(bytes.flip());
    return sum.getValue();
  }

  /**
   * None if its fingerprint cannot change. Otherwise two, each its length above a sum: of its key
   * and its bytes, and of its bytes alone.
   */
  List<Long> growingPrints() throws IOException {
    long length = channel.size();
    return compressed == null && length > 0 && length < FINGERPRINT_BYTES
        ? List.of(growingPrint(key(), length), growingPrint("", length))
        : List.of();
  }

  /** Whether this very file had that print, whatever has been added since. */
  boolean hasGrownFrom(long print) throws IOException {
    return hasPrint(key(), print);
  }

  /** Whether it begins with all that the file of that print held, as a copy of that would. */
  boolean beginsWith(long print) throws IOException {
    return hasPrint("", print);
  }

  static long lengthOf(long print) {
    return print >>> Integer.SIZE;
  }

  private boolean hasPrint(String key, long print) throws IOException {
    long length = lengthOf(print);
    return length > 0 && length < FINGERPRINT_BYTES && growingPrint(key, length) == print;
  }

  private long growingPrint(String key, long length) throws IOException {
    var bytes = ByteBuffer.allocate((int) length);
    read(bytes, 0);
    var sum = new CRC32();
    sum.update(key.getBytes(StandardCharsets.UTF_8));
    sum.update(bytes.flip());
    return length << Integer.SIZE | sum.getValue();
  }

  void noteEarlier(List<Long> files) {
    mark = mark.withEarlier(files);
  }

  Bookmark mark() {
    return mark;
  }

  boolean isReplaying() {
    return positionBytes < mark.offsetBytes();
  }

  /** Null if no whole line is left for now. */
  @Nullable Lines next() throws IOException {
    if (isReplaying()) {
      return replay();
    }
    while (read(Splitter.PIECE_BYTES) > 0) {
      List<String> texts = splitter.split(piece.array(), piece.position());
      if (!texts.isEmpty()) {
        return advance(texts);
      }
    }
    return null;
  }

  /** A last line that has no line break, for when none will come. */
  @Nullable Lines finish() throws IOException {
    List<String> last = splitter.finish();
    if (last.isEmpty() && endsInsideALine()) {
      last = List.of("");
    }
    return last.isEmpty() ? null : advance(last);
  }

  boolean isEmpty() throws IOException {
    return checksum(1) < 0;
  }

  boolean isCompressed() {
    return compressed != null;
  }

  boolean endsInsideALine() {
    return !unfinishedLine().isEmpty();
  }

  /** What has been read of a line that has no line break yet, in this file and those before. */
  String unfinishedLine() {
    String carried = mark.lines() == 0 ? mark.carried() : null;
    // More may have been read of the file than its copy holds.
    String seen = mark.unfinished();
    String own = splitter.unfinished();
    own = seen != null && seen.startsWith(own) ? seen : own;
    return carried == null ? own : carried + own;
  }

  /** Takes the {@link #unfinishedLine} of the file before. */
  void carry(String start) {
    int length = Math.min(start.length(), Lines.MAX_CHARS);
    mark = mark.withCarried(start.isEmpty() ? null : start.substring(0, length));
  }

  @Override
  public void close() throws IOException {
    try (channel) {
      if (compressed != null) {
        compressed.close();
      }
    }
  }

  /** The start of the file, which has its headers, and then the stretch before the bookmark. */
  private Lines replay() throws IOException {
    long firstNumber = positionBytes == 0 ? 1 : 2;
    if (read((int) Math.min(Splitter.PIECE_BYTES, mark.offsetBytes() - positionBytes)) <= 0) {
      positionBytes = mark.offsetBytes();
    }
    List<String> texts = splitter.split(piece.array(), piece.position());
    if (isInsideALine && !texts.isEmpty()) {
      texts = texts.subList(1, texts.size());
      isInsideALine = false;
    }
    if (positionBytes < mark.offsetBytes() - REPLAY_BYTES) {
      positionBytes = mark.offsetBytes() - REPLAY_BYTES;
      isInsideALine = true;
      splitter.finish();
    } else if (positionBytes == mark.offsetBytes()) {
      splitter.finish();
    }
    return new Lines(texts, firstNumber, true, null, firstNumber == 1 ? mark.carried() : null);
  }

  private int read(int mostBytes) throws IOException {
    int length = read(piece.clear().limit(mostBytes), positionBytes);
    positionBytes += Math.max(0, length);
    return length;
  }

  private int read(ByteBuffer into, long fromBytes) throws IOException {
    return compressed == null ? channel.read(into, fromBytes) : compressed.read(into, fromBytes);
  }

  private Lines advance(List<String> texts) throws IOException {
    long firstNumber = mark.lines() + 1;
    long offsetBytes = positionBytes - splitter.unfinishedBytes();
    Long head = mark.headChecksum();
    if (head == null || mark.offsetBytes() < CHECKED_BYTES) {
      head = checksum(Math.min(CHECKED_BYTES, offsetBytes));
    }
    mark =
        new Bookmark(
            key(),
            offsetBytes,
            mark.lines() + texts.size(),
            checksum(offsetBytes),
            head,
            null,
            null,
            mark.carried(),
            splitter.unfinishedBytes() == 0 ? null : splitter.unfinished(),
            mark.liveKey(),
            null,
            null);
    return new Lines(texts, firstNumber, false, mark, firstNumber == 1 ? mark.carried() : null);
  }

  /** Negative if the file ends before that. */
  private long checksum(long endBytes) throws IOException {
    var bytes = ByteBuffer.allocate((int) Math.min(CHECKED_BYTES, endBytes));
    read(bytes, endBytes - bytes.capacity());
    if (bytes.hasRemaining()) {
      return -1;
    }
    var sum = new CRC32();
    sum.update(bytes.flip());
    return sum.getValue();
  }
}
