package repmesh.node.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;

/**
 * Fails on demand, and knows what a power cut would leave. Like Linux, it forgets the writes of a
 * failed sync, and the next sync of that file reports success.
 */
final class FaultyDrive extends Drive {
  private static final int SECTOR_BYTES = 512;

  volatile boolean full;
  volatile boolean syncsFail;

  /** The caller gets no chance to tidy up, and the kernel keeps what was written. */
  volatile boolean isKilledAtSync;

  final AtomicInteger syncs = new AtomicInteger();

  /** The drive dies for good at the write or sync that takes this to 0. */
  volatile int callsUntilPowerCut = Integer.MAX_VALUE;

  /** By inode, since volumes are renamed. */
  private final Map<Object, byte[]> durable = new HashMap<>();

  private final Map<Object, Set<Long>> dirtySectors = new HashMap<>();
  private final Set<Object> named = new HashSet<>();

  @Override
  synchronized void write(Path path, FileChannel file, ByteBuffer bytes, long offset)
      throws IOException {
    requirePower();
    Object inode = inodeOf(path);
    if (file.size() == 0) {
      durable.remove(inode);
      named.remove(inode);
    }
    for (long at = offset / SECTOR_BYTES; at * SECTOR_BYTES < offset + bytes.remaining(); at++) {
      dirtySectors.computeIfAbsent(inode, _ -> new HashSet<>()).add(at);
    }
    if (full) {
      super.write(path, file, bytes.slice(0, bytes.remaining() / 2), offset);
      throw new IOException("No space left on device");
    }
    super.write(path, file, bytes, offset);
  }

  @Override
  synchronized void sync(Path path, FileChannel file) throws IOException {
    if (isKilledAtSync) {
      throw new IllegalStateException("killed");
    }
    requirePower();
    Object inode = inodeOf(path);
    Set<Long> dirty = dirtySectors.remove(inode);
    if (syncsFail && dirty != null) {
      throw new IOException("Input/output error");
    }
    syncs.incrementAndGet();
    durable.put(inode, withSectors(inode, path, dirty == null ? Set.of() : dirty));
  }

  @Override
  synchronized void syncFolder(Path folder) throws IOException {
    requirePower();
    for (String name : StoreFolder.names(folder)) {
      if (Files.exists(folder.resolve(name))) {
        named.add(inodeOf(folder.resolve(name)));
      }
    }
  }

  /**
   * Of each closed file, leaves what was synced and some sectors of the rest. Then power is back.
   */
  synchronized void loseUnsynced(Path folder, RandomGenerator random) throws IOException {
    for (Path path : filesUnder(folder)) {
      Object inode = inodeOf(path);
      if (!named.contains(inode) && random.nextBoolean()) {
        Files.delete(path);
        continue;
      }
      var lucky = new HashSet<>(dirtySectors.getOrDefault(inode, Set.of()));
      lucky.removeIf(_ -> random.nextBoolean());
      byte[] left = withSectors(inode, path, lucky);
      Files.write(path, left);
      durable.put(inode, left);
      named.add(inode);
    }
    dirtySectors.clear();
    callsUntilPowerCut = Integer.MAX_VALUE;
  }

  static List<Path> filesUnder(Path folder) {
    try (var all = Files.walk(folder)) {
      return all.filter(Files::isRegularFile).sorted().toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private byte[] withSectors(Object inode, Path path, Set<Long> sectors) throws IOException {
    byte[] now = Files.readAllBytes(path);
    byte[] left = Arrays.copyOf(durable.getOrDefault(inode, new byte[0]), now.length);
    for (long sector : sectors) {
      int at = (int) sector * SECTOR_BYTES;
      if (at < now.length) {
        System.arraycopy(now, at, left, at, Math.min(SECTOR_BYTES, now.length - at));
      }
    }
    return left;
  }

  private void requirePower() throws IOException {
    callsUntilPowerCut = Math.max(0, callsUntilPowerCut - 1);
    if (callsUntilPowerCut == 0) {
      throw new IOException("no power");
    }
  }

  private static Object inodeOf(Path path) throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
  }
}
