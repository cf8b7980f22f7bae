package repmesh.node.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.node.logbook.Logbook;

/** An open file of {@link StoredRecord}s. Any thread may read while one writes. */
final class RecordFile implements AutoCloseable {
  private static final Logbook LOG = Logbook.of(RecordFile.class);

  /** The JDK keeps a native buffer per thread, as big as the biggest read or write. */
  private static final int CALL_BYTES = 128 << 10;

  /** Enough to get most pages in one call. */
  private static final int GUESS_BYTES = 2 << 10;

  private static final int SECTOR_BYTES = 4 << 10;

  interface Visitor {
    void visit(StoredRecord item, long offset) throws IOException;
  }

  /** The drive would not give some bytes, which says nothing of whether they are sound. */
  static final class UnreadableException extends IOException {
    private static final long serialVersionUID = 1;

    UnreadableException(Path path, long offset, IOException cause) {
      super(
          "cannot read %s at byte %d (%s). Mend the disk, or stop the node and move that file away to have it repaired"
              .formatted(path, offset, cause.getMessage()),
          cause);
    }
  }

  private final Path path;
  private final long mark;
  private final Drive drive;
  private final FileChannel channel;

  RecordFile(Path path, long mark, Drive drive, OpenOption... options) throws IOException {
    this.path = path;
    this.mark = mark;
    this.drive = drive;
    this.channel = FileChannel.open(path, options);
  }

  Path path() {
    return path;
  }

  /** Where a record can be added. */
  long end() throws IOException {
    return StoredRecord.align(channel.size());
  }

  /** Writes items one after the other, and returns where they end. */
  long write(List<StoredRecord> items, long offset) throws IOException {
    long total = items.stream().mapToLong(StoredRecord::size).sum();
    var buffer = ByteBuffer.allocate((int) Math.min(total, CALL_BYTES));
    long written = offset;
    for (StoredRecord item : items) {
      for (byte[] piece : item.pieces(mark, written + buffer.position())) {
        for (int done = 0; done < piece.length; ) {
          int part = Math.min(piece.length - done, buffer.remaining());
          buffer.put(piece, done, part);
          done += part;
          if (!buffer.hasRemaining()) {
            written = flush(buffer, written);
          }
        }
      }
    }
    return buffer.position() == 0 ? written : flush(buffer, written);
  }

  private long flush(ByteBuffer buffer, long offset) throws IOException {
    long end = offset + buffer.position();
    drive.write(path, channel, buffer.flip(), offset);
    buffer.clear();
    return end;
  }

  void erase(long from, long to) throws IOException {
    for (long at = from; at < to; at += CALL_BYTES) {
      drive.write(path, channel, ByteBuffer.allocate((int) Math.min(to - at, CALL_BYTES)), at);
    }
  }

  void sync() throws IOException {
    drive.sync(path, channel);
  }

  /**
   * Drops what a failed write or sync left behind. The kernel would go on showing it from memory,
   * though it may never reach the disk.
   */
  void cutBack(long size) {
    try {
      channel.truncate(size);
    } catch (IOException e) {
      LOG.warn("cannot cut {} back after a failed write: {}", path, e.getMessage());
    }
  }

  /** The content of the record at {@code offset}, or null unless it is whole and has that label. */
  byte @Nullable [] read(long offset, RecordLabel label) throws UnreadableException {
    ByteBuffer start = bytesAt(offset, StoredRecord.HEADER_BYTES, GUESS_BYTES);
    int length = StoredRecord.length(start, 0, mark);
    StoredRecord item = length == 0 ? null : decode(start, 0, length, offset);
    if (item == null || !item.label().equals(label)) {
      LOG.warn("{} is damaged at byte {}; what was there is dropped", path, offset);
      return null;
    }
    return item.content();
  }

  boolean endsWith(StoredRecord item) throws IOException {
    long offset = channel.size() - item.size();
    return offset >= 0
        && bytesAt(offset, item.size(), item.size())
            .equals(ByteBuffer.wrap(item.encode(mark, offset)));
  }

  /**
   * Visits every whole record in order, and passes over damage. If some sectors cannot be read, it
   * throws once it has visited the rest.
   */
  void scan(Visitor visitor) throws IOException {
    long size = channel.size();
    long windowOffset = 0;
    ByteBuffer window = ByteBuffer.allocate(0);
    UnreadableException firstError = null;
    for (long offset = 0; offset + StoredRecord.HEADER_BYTES <= size; ) {
      StoredRecord item;
      int length;
      try {
        if (offset + StoredRecord.HEADER_BYTES > windowOffset + window.limit()) {
          window =
              bytesAt(offset, StoredRecord.HEADER_BYTES, (int) Math.min(size - offset, CALL_BYTES));
          windowOffset = offset;
          if (window.limit() < StoredRecord.HEADER_BYTES) {
            break;
          }
        }
        int at = (int) (offset - windowOffset);
        length = StoredRecord.length(window, at, mark);
        item = length == 0 || length > size - offset ? null : decode(window, at, length, offset);
      } catch (UnreadableException e) {
        firstError = firstError == null ? e : firstError;
        offset = (offset / SECTOR_BYTES + 1) * SECTOR_BYTES;
        continue;
      }
      if (item == null) {
        offset += StoredRecord.ALIGNMENT;
      } else {
        visitor.visit(item, offset);
        offset += StoredRecord.align(length);
      }
    }
    // An interrupted reader closes the file, and then no sector is at fault.
    if (!channel.isOpen()) {
      throw new IOException(path + " was closed while it was being read");
    }
    if (firstError != null) {
      throw firstError;
    }
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException e) {
      LOG.warn("cannot close {}: {}", path, e.getMessage());
    }
  }

  private @Nullable StoredRecord decode(ByteBuffer window, int at, int length, long offset)
      throws UnreadableException {
    ByteBuffer record =
        length <= window.limit() - at ? window.slice(at, length) : bytesAt(offset, length, length);
    return record.limit() == length ? StoredRecord.decode(record, offset, mark) : null;
  }

  /** Up to {@code count} bytes. Fewer than {@code needed} only if the file ends. */
  private ByteBuffer bytesAt(long offset, int needed, int count) throws UnreadableException {
    var bytes = ByteBuffer.allocate(count);
    try {
      for (int read = 0; read >= 0 && bytes.position() < count; ) {
        bytes.limit(Math.min(count, bytes.position() + CALL_BYTES));
        read = drive.read(channel, bytes, offset + bytes.position());
      }
    } catch (IOException e) {
      if (bytes.position() < needed) {
        throw new UnreadableException(path, offset + bytes.position(), e);
      }
    }
    return bytes.flip();
  }
}
