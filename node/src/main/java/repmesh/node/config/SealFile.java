package repmesh.node.config;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import repmesh.core.roster.Key;

/**
 * The file beside a key that holds its last seal. It is one sector, overwritten in place. It never
 * holds an earlier value to fall back on, since damage must read as no record at all.
 */
public final class SealFile {
  private static final int BYTES = 512;
  private static final int LENGTH_AT = Integer.BYTES;
  private static final int VALUE_AT = 2 * Integer.BYTES;

  private final Path file;

  /** In a folder of its own, so that the node need not be able to replace its key or its config. */
  public SealFile(Path keyFile, Key id) {
    this.file = keyFile.toAbsolutePath().resolveSibling("last-seal").resolve(id.toString());
  }

  /** Null if it is missing or damaged. */
  public byte @Nullable [] read() {
    if (Files.notExists(file)) {
      return null;
    }
    try (var in = Files.newInputStream(file)) {
      ByteBuffer sector = ByteBuffer.wrap(in.readNBytes(BYTES));
      if (sector.limit() < BYTES || sector.getInt(0) != checksum(sector)) {
        return null;
      }
      int length = Math.clamp(sector.getInt(LENGTH_AT), 0, BYTES - VALUE_AT);
      return Arrays.copyOfRange(sector.array(), VALUE_AT, VALUE_AT + length);
    } catch (IOException e) {
      throw TextFile.failure("read the last seal", file, e);
    }
  }

  /** Throws unless this user could write it. Changes nothing. */
  public void requireWritable() {
    Path folder = file.getParent();
    if (!Files.isWritable(file)
        && !Files.isWritable(Files.exists(folder) ? folder : folder.getParent())) {
      throw new ConfigException(
          "cannot keep the last seal beside the key; run: install -d -o %s %s"
              .formatted(System.getProperty("user.name"), folder));
    }
  }

  /** Syncs what is there first. Whoever made the key may own the file, and it is then replaced. */
  public FileChannel open() {
    requireWritable();
    try {
      if (!Files.isWritable(file)) {
        replace(read());
      }
      FileChannel channel = FileChannel.open(file, WRITE);
      channel.force(true);
      return channel;
    } catch (IOException e) {
      throw TextFile.failure("write the last seal", file, e);
    }
  }

  /** Returns once the value would outlive a power loss. */
  public static void write(FileChannel channel, byte[] value) throws IOException {
    ByteBuffer sector = ByteBuffer.allocate(BYTES).putInt(LENGTH_AT, value.length);
    sector.put(VALUE_AT, value).putInt(0, checksum(sector));
    while (sector.hasRemaining()) {
      channel.write(sector, sector.position());
    }
    channel.force(false);
  }

  /** Records that the key has sealed nothing, which only its maker can know. */
  void createForNewKey() {
    try {
      if (Files.notExists(file)) {
        replace(new byte[0]);
      }
    } catch (IOException e) {
      throw TextFile.failure("write the last seal", file, e);
    }
  }

  @Override
  public String toString() {
    return file.toString();
  }

  private void replace(byte @Nullable [] value) throws IOException {
    Path folder = Files.createDirectories(file.getParent());
    Path next = file.resolveSibling(file.getFileName() + ".new");
    Files.deleteIfExists(next);
    try (var channel = FileChannel.open(next, CREATE_NEW, WRITE)) {
      if (value != null) {
        write(channel, value);
      }
    }
    // It is no secret, and the node may run as another user than the key's maker.
    Files.setPosixFilePermissions(next, PosixFilePermissions.fromString("rw-r--r--"));
    Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
    syncFolder(folder);
    syncFolder(folder.getParent());
  }

  private static void syncFolder(Path folder) throws IOException {
    if (Files.isReadable(folder) && Files.isWritable(folder)) {
      try (var channel = FileChannel.open(folder, READ)) {
        channel.force(true);
      }
    }
  }

  private static int checksum(ByteBuffer sector) {
    var crc = new CRC32C();
    crc.update(sector.array(), LENGTH_AT, BYTES - LENGTH_AT);
    return (int) crc.getValue();
  }
}
