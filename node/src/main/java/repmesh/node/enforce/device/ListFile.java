package repmesh.node.enforce.device;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;

/**
 * A file that is replaced whole, and can be replaced by one no larger even when the disk is full.
 * For that, a reserve beside it holds as much room as it takes itself. If the disk was full before
 * that was made, the file is overwritten in place.
 */
final class ListFile {
  private final Path file;
  private final Path next;
  private final Path reserve;
  private final Path former;

  ListFile(Path file) {
    this.file = file;
    this.next = file.resolveSibling("." + file.getFileName() + ".new");
    this.reserve = file.resolveSibling("." + file.getFileName() + ".reserve");
    this.former = file.resolveSibling("." + file.getFileName() + ".old");
  }

  /** The reserve grows first, so the file never outgrows it. */
  void replace(byte[] text) throws IOException {
    try {
      long lacking = text.length - (hasReserve() ? Files.size(reserve) : 0);
      if (lacking > 0) {
        Files.write(reserve, new byte[(int) lacking], CREATE, APPEND);
      }
      Files.write(next, text);
      try (FileChannel written = FileChannel.open(next, WRITE)) {
        written.force(false);
      }
      publish(next);
    } finally {
      Files.deleteIfExists(next);
    }
  }

  private boolean hasReserve() {
    return Files.exists(reserve);
  }

  /** How much the file can hold with the blocks that it has. */
  long roomBytes() throws IOException {
    return inWholeBlocks(Files.size(file));
  }

  /** For a text of at most {@link #roomBytes()}. */
  void replaceWithoutRoom(byte[] text) throws IOException {
    if (hasReserve() && inWholeBlocks(Files.size(reserve)) >= text.length) {
      replaceFromReserve(text);
    } else {
      overwrite(file, text);
    }
  }

  private long inWholeBlocks(long bytes) throws IOException {
    long blockBytes = Files.getFileStore(file).getBlockSize();
    return Math.ceilDiv(bytes, blockBytes) * blockBytes;
  }

  /**
   * It grows by blank lines and ends in them, so a failure or a crash leaves no piece of a line.
   */
  private static void overwrite(Path path, byte[] text) throws IOException {
    try (FileChannel out = FileChannel.open(path, WRITE)) {
      int oldBytes = (int) out.size();
      byte[] padded = new byte[Math.max(text.length, oldBytes)];
      Arrays.fill(padded, (byte) '\n');
      Channels.newOutputStream(out.position(oldBytes))
          .write(padded, oldBytes, padded.length - oldBytes);
      System.arraycopy(text, 0, padded, 0, text.length);
      for (var rest = ByteBuffer.wrap(padded); rest.hasRemaining(); ) {
        out.write(rest, rest.position());
      }
      out.truncate(text.length);
    }
  }

  /**
   * The two change places. Were the old file freed instead, whatever has filled the disk would take
   * its room.
   */
  private void replaceFromReserve(byte[] text) throws IOException {
    overwrite(reserve, text);
    boolean isKept = keepAs(former);
    publish(reserve);
    if (isKept) {
      Files.move(former, reserve, ATOMIC_MOVE);
    }
  }

  private boolean keepAs(Path link) {
    try {
      Files.deleteIfExists(link);
      Files.createLink(link, file);
      return true;
    } catch (IOException | UnsupportedOperationException _) {
      return false;
    }
  }

  private void publish(Path written) throws IOException {
    Files.setPosixFilePermissions(written, PosixFilePermissions.fromString("rw-r--r--"));
    Files.move(written, file, ATOMIC_MOVE);
  }
}
