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
      byte[] encoded = item.encode(mark, written + buffer.position());
      for (int done = 0; done < encoded.length; ) {
        int part = Math.min(encoded.length - done, buffer.remaining());
        buffer.put(encoded, done, part);
        done += part;
        if (!buffer.hasRemaining() || written + buffer.position() == offset + total) {
          drive.write(path, channel, buffer.flip(), written);
          written += buffer.limit();
          buffer.clear();
        }
      }
    }
    return written;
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
  byte @Nullable [] read(long offset, RecordLabel label) {
    ByteBuffer start = bytesAt(offset, GUESS_BYTES);
    int length = StoredRecord.length(start, 0, mark);
    StoredRecord item = length == 0 ? null : decode(start, 0, length, offset);
    if (item == null || !item.label().equals(label)) {
      LOG.warn("{} is damaged at byte {}; what was there is dropped", path, offset);
      return null;
    }
    return item.content();
  }

  /** Visits every whole record in order, and passes over all else. */
  void scan(Visitor visitor) throws IOException {
    long size = channel.size();
    long windowOffset = 0;
    ByteBuffer window = ByteBuffer.allocate(0);
    for (long offset = 0; offset + StoredRecord.HEADER_BYTES <= size; ) {
      if (offset + StoredRecord.HEADER_BYTES > windowOffset + window.limit()) {
        windowOffset = offset;
        window = bytesAt(offset, (int) Math.min(size - offset, CALL_BYTES));
        if (window.limit() < StoredRecord.HEADER_BYTES) {
          offset = (offset / SECTOR_BYTES + 1) * SECTOR_BYTES;
          continue;
        }
      }
      int at = (int) (offset - windowOffset);
      int length = StoredRecord.length(window, at, mark);
      StoredRecord item =
          length == 0 || length > size - offset ? null : decode(window, at, length, offset);
      if (item == null) {
        offset += StoredRecord.ALIGNMENT;
      } else {
        visitor.visit(item, offset);
        offset += StoredRecord.align(length);
      }
    }
    requireOpen();
  }

  /** An interrupted reader closes the file for everyone. From then on, all of it looks damaged. */
  void requireOpen() throws IOException {
    if (!channel.isOpen()) {
      throw new IOException(path + " was closed while it was being read");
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

  private @Nullable StoredRecord decode(ByteBuffer window, int at, int length, long offset) {
    ByteBuffer record =
        length <= window.limit() - at ? window.slice(at, length) : bytesAt(offset, length);
    return record.limit() == length ? StoredRecord.decode(record, offset, mark) : null;
  }

  /** Fewer bytes than asked for if the file ends, or a sector cannot be read. */
  private ByteBuffer bytesAt(long offset, int count) {
    var bytes = ByteBuffer.allocate(count);
    try {
      for (int read = 0; read >= 0 && bytes.position() < count; ) {
        bytes.limit(Math.min(count, bytes.position() + CALL_BYTES));
        read = drive.read(channel, bytes, offset + bytes.position());
      }
    } catch (IOException e) {
      LOG.warn("cannot read {} at byte {}: {}", path, offset + bytes.position(), e.getMessage());
    }
    return bytes.flip();
  }
}
