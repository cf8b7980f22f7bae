package repmesh.node.config;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.nio.file.attribute.PosixFilePermission.OTHERS_READ;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.Set;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import repmesh.core.roster.Key;

/**
 * A file beside a key. A value that changes with each page is overwritten in place if it fits one
 * sector. A power loss could tear a longer value, so that goes into a new file. Neither holds an
 * earlier value to fall back on, since damage must read as no record at all.
 */
public final class SideFile implements SideStorage {
  private static final Set<PosixFilePermission> CLOSED =
      PosixFilePermissions.fromString("rw-r-----");

  private static final int SECTOR_BYTES = 512;
  private static final int LENGTH_AT = Integer.BYTES;
  private static final int VALUE_AT = 2 * Integer.BYTES;

  private final Path folder;
  private final Path file;
  private final boolean isOneSector;

  /** In a folder of its own, so that the node need not be able to replace its key or its config. */
  SideFile(Path keyFile, String name, boolean isOneSector) {
    this.isOneSector = isOneSector;
    this.folder = keyFile.toAbsolutePath().resolveSibling("last-seal");
    this.file = folder.resolve(name);
  }

  public static SideFile ofLastSeal(Path keyFile, Key id) {
    return new SideFile(keyFile, id.toString(), true);
  }

  public static SideFile ofKeptPages(Path keyFile, Key id) {
    return new SideFile(keyFile, id + ".kept", false);
  }

  public static Path ofPolicyMark(Path keyFile, Key id) {
    return new SideFile(keyFile, id + ".has-policy", false).file;
  }

  /** For the second copy of the certified history. Throws unless this user could make it. */
  public static Path historyFolder(Path keyFile, Key id) {
    var place = new SideFile(keyFile, id + ".history", false);
    place.requireWritable();
    return place.file;
  }

  /** A place in the same folder, for a file of another kind. Several keys may share that. */
  public static Path beside(Path keyFile, String name) {
    return new SideFile(keyFile, keyFile.getFileName() + "." + name, false).file;
  }

  @Override
  public byte @Nullable [] read() {
    if (Files.notExists(file)) {
      return null;
    }
    try {
      ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
      int length = bytes.limit() < SECTOR_BYTES ? -1 : bytes.getInt(LENGTH_AT);
      return length < 0
              || length > bytes.limit()
              || sizeFor(length) > bytes.limit()
              || bytes.getInt(0) != checksum(bytes, sizeFor(length))
          ? null
          : Arrays.copyOfRange(bytes.array(), VALUE_AT, VALUE_AT + length);
    } catch (IOException e) {
      throw TextFile.failure("read", file, e);
    }
  }

  /** Throws unless this user could write it. Changes nothing. */
  public void requireWritable() {
    if (!(isOneSector && Files.isWritable(file))
        && !Files.isWritable(Files.exists(folder) ? folder : folder.resolveSibling("."))) {
      throw new ConfigException(
          "cannot keep the last seal beside the key; run: install -d -o %s %s"
              .formatted(System.getProperty("user.name"), folder));
    }
  }

  /** Syncs what is there first. One that the key's maker owns, or anyone may read, is replaced. */
  @Override
  public FileChannel open() {
    requireWritable();
    try {
      if (!Files.isWritable(file) || Files.getPosixFilePermissions(file).contains(OTHERS_READ)) {
        replaceWith(
            Files.exists(file)
                ? ByteBuffer.wrap(Files.readAllBytes(file))
                : ByteBuffer.allocate(0));
      }
      FileChannel channel = FileChannel.open(file, WRITE);
      channel.force(true);
      return channel;
    } catch (IOException e) {
      throw TextFile.failure("write", file, e);
    }
  }

  @Override
  public FileChannel save(FileChannel channel, byte[] value) throws IOException {
    if (isOneSector && sizeFor(value.length) == SECTOR_BYTES && channel.isOpen()) {
      write(channel, value);
      return channel;
    }
    // It would go on writing to the file that is replaced.
    channel.close();
    replaceWith(framed(value));
    return FileChannel.open(file, WRITE);
  }

  private static void write(FileChannel channel, byte[] value) throws IOException {
    writeUnsynced(channel, value);
    channel.force(false);
  }

  static void writeUnsynced(FileChannel channel, byte[] value) throws IOException {
    writeAll(channel, framed(value));
  }

  Path path() {
    return file;
  }

  private static ByteBuffer framed(byte[] value) {
    ByteBuffer bytes = ByteBuffer.allocate(sizeFor(value.length)).putInt(LENGTH_AT, value.length);
    return bytes.put(VALUE_AT, value).putInt(0, checksum(bytes, bytes.limit()));
  }

  private static void writeAll(FileChannel channel, ByteBuffer bytes) throws IOException {
    while (bytes.hasRemaining()) {
      channel.write(bytes, bytes.position());
    }
  }

  /** Atomically and durably, by a file with that value and with more bytes at that offset. */
  void replace(byte[] value, int offset, byte[] more) {
    try {
      replaceWith(
          ByteBuffer.allocate(offset + more.length)
              .put(0, framed(value).array())
              .put(offset, more));
    } catch (IOException e) {
      throw TextFile.failure("write", file, e);
    }
  }

  /** Atomically and durably, unless it is missing or has that value. */
  public void replaceIfOther(byte[] value) {
    if (Files.exists(file) && !Arrays.equals(read(), value)) {
      replace(value, sizeFor(value.length), new byte[0]);
    }
  }

  void delete() {
    try {
      Files.deleteIfExists(file);
      syncFolder(folder);
    } catch (IOException e) {
      throw TextFile.failure("delete", file, e);
    }
  }

  /** Records that the key has sealed nothing, which only its maker can know. */
  void createForNewKey() {
    try {
      if (Files.notExists(file)) {
        // It says nothing yet, and the node may run as another user than the key's maker.
        replaceWith(framed(new byte[0]), PosixFilePermissions.fromString("rw-r--r--"));
      }
    } catch (IOException e) {
      throw TextFile.failure("write", file, e);
    }
  }

  @Override
  public String toString() {
    return file.toString();
  }

  private void replaceWith(ByteBuffer bytes) throws IOException {
    replaceWith(bytes, CLOSED);
  }

  private void replaceWith(ByteBuffer bytes, Set<PosixFilePermission> mode) throws IOException {
    Files.createDirectories(folder);
    Path next = file.resolveSibling(file.getFileName() + ".new");
    Files.deleteIfExists(next);
    try (var channel = FileChannel.open(next, CREATE_NEW, WRITE)) {
      Files.setPosixFilePermissions(next, mode);
      writeAll(channel, bytes);
      channel.force(false);
    }
    Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
    syncFolder(folder);
    syncFolder(folder.resolveSibling("."));
  }

  private static void syncFolder(Path folder) throws IOException {
    if (Files.isReadable(folder) && Files.isWritable(folder)) {
      try (var channel = FileChannel.open(folder, READ)) {
        channel.force(true);
      }
    }
  }

  private static int sizeFor(int length) {
    return Math.ceilDiv(VALUE_AT + length, SECTOR_BYTES) * SECTOR_BYTES;
  }

  private static int checksum(ByteBuffer bytes, int size) {
    var crc = new CRC32C();
    crc.update(bytes.slice(LENGTH_AT, size - LENGTH_AT));
    return (int) crc.getValue();
  }
}
