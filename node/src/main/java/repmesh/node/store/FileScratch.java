package repmesh.node.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.zip.CRC32C;
import repmesh.core.host.Scratch;

/**
 * Scratch room in numbered files. A position is an offset into all of them, end to end, and a chunk
 * is its words followed by their checksum.
 *
 * <p>The core's thread fills batches in memory, and reads. Another thread writes and deletes, by
 * {@link #flush}. While writes fail, batches wait in memory, and those that do not fit are lost.
 */
final class FileScratch implements Scratch {
  private static final long MEMORY_BYTES = 128 << 20;
  private static final int BATCH_BYTES = 256 << 10;
  private static final int BATCHES_PER_FILE = 256;
  private static final long FILE_BYTES = (long) BATCH_BYTES * BATCHES_PER_FILE;
  private static final int MOST_WAITING = 128;

  private final Path folder;
  private final Drive drive;
  private final Runnable flushSoon;
  private final NavigableMap<Long, ByteBuffer> waiting = new ConcurrentSkipListMap<>();
  private final Map<Long, FileChannel> files = new ConcurrentHashMap<>();
  private final ByteBuffer readBuffer =
      ByteBuffer.allocateDirect((MAX_WORDS + 1) * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
  private final CRC32C checksum = new CRC32C();
  private ByteBuffer batch = ByteBuffer.allocate(0);
  private long batchNumber = -1;
  private volatile long droppedBefore;

  /** Deletes what an earlier run left in the folder. */
  FileScratch(Path folder, Drive drive, Runnable flushSoon) throws IOException {
    this.folder = folder;
    this.drive = drive;
    this.flushSoon = flushSoon;
    for (String name : Store.names(folder)) {
      Files.delete(folder.resolve(name));
    }
  }

  @Override
  public long memoryBytes() {
    return MEMORY_BYTES;
  }

  @Override
  public long append(long[] words, int count) {
    int length = count * Long.BYTES;
    if (batch.remaining() < length + Long.BYTES) {
      if (batchNumber >= 0 && waiting.size() < MOST_WAITING) {
        waiting.put(batchNumber, batch);
        flushSoon.run();
      }
      batch = ByteBuffer.allocate(BATCH_BYTES).order(ByteOrder.LITTLE_ENDIAN);
      batchNumber++;
    }
    int offset = batch.position();
    long position = batchNumber * BATCH_BYTES + offset;
    batch.asLongBuffer().put(words, 0, count);
    batch.position(offset + length).putLong(sealOf(batch.slice(offset, length), position));
    return position;
  }

  @Override
  public boolean read(long position, long[] words, int count) {
    int length = count * Long.BYTES;
    if (!fetch(position, readBuffer.clear().limit(length + Long.BYTES))) {
      return false;
    }
    long seal = readBuffer.getLong(length);
    readBuffer.position(0).limit(length).asLongBuffer().get(words, 0, count);
    return seal == sealOf(readBuffer, position);
  }

  @Override
  public void dropBefore(long position) {
    droppedBefore = position;
  }

  /** Deletes the files that are dropped, and writes the batches that wait. */
  synchronized void flush() throws IOException {
    waiting.headMap(droppedBefore / BATCH_BYTES).clear();
    for (long number : files.keySet()) {
      if (number < droppedBefore / FILE_BYTES) {
        delete(number);
      }
    }
    for (var next = waiting.firstEntry(); next != null; next = waiting.firstEntry()) {
      long position = next.getKey() * BATCH_BYTES;
      long number = position / FILE_BYTES;
      ByteBuffer bytes = next.getValue().slice(0, BATCH_BYTES);
      drive.write(pathOf(number), open(number), bytes, position % FILE_BYTES);
      waiting.remove(next.getKey());
    }
  }

  synchronized void close() throws IOException {
    waiting.clear();
    for (long number : files.keySet()) {
      delete(number);
    }
  }

  private boolean fetch(long position, ByteBuffer into) {
    long number = position / BATCH_BYTES;
    ByteBuffer held = number == batchNumber ? batch : waiting.get(number);
    if (held != null) {
      into.put(held.slice((int) (position % BATCH_BYTES), into.remaining()));
      return true;
    }
    FileChannel file = files.get(position / FILE_BYTES);
    try {
      while (file != null && into.hasRemaining()) {
        if (file.read(into, position % FILE_BYTES + into.position()) < 0) {
          return false;
        }
      }
      return file != null;
    } catch (IOException _) {
      return false;
    }
  }

  /** Covers the position too, and is never zero, so neither a stray write nor a hole passes. */
  private long sealOf(ByteBuffer words, long position) {
    checksum.reset();
    checksum.update(words);
    return (checksum.getValue() ^ position) | Long.MIN_VALUE;
  }

  private FileChannel open(long number) throws IOException {
    FileChannel file = files.get(number);
    if (file == null) {
      Files.createDirectories(folder);
      file = FileChannel.open(pathOf(number), CREATE, READ, WRITE);
      files.put(number, file);
    }
    return file;
  }

  private void delete(long number) throws IOException {
    FileChannel file = files.remove(number);
    if (file != null) {
      file.close();
      Files.deleteIfExists(pathOf(number));
    }
  }

  private Path pathOf(long number) {
    return folder.resolve(number + ".marks");
  }
}
