package repmesh.node.store;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads records that the kernel has in memory, by calls that fail rather than wait for the disk.
 * Java has none of them. A miss says nothing of what the file holds.
 */
final class KernelPageCache {
  /** Others may ask a server or a process even to open a file, or do not say what they cache. */
  private static final Set<String> FILE_SYSTEMS = Set.of("ext4", "xfs", "btrfs", "f2fs", "tmpfs");

  /** The numbers below are those of Linux on these. */
  private static final Set<String> PROCESSORS = Set.of("amd64", "aarch64");

  private static final long OPENAT2 = 437;
  private static final long CACHESTAT = 451;
  private static final long AT_FDCWD = -100;
  private static final long O_NOATIME_CLOEXEC = 0x4_0000 | 0x8_0000;
  private static final long RESOLVE_CACHED = 0x20;
  private static final int SEEK_END = 2;
  private static final int RWF_NOWAIT = 8;
  private static final int POSIX_FADV_DONTNEED = 4;

  /** Enough to get most pages in one call. */
  private static final int GUESS_BYTES = 2 << 10;

  private final long mark;
  private final String fileSystem;

  KernelPageCache(StoreFolder store) {
    this.mark = store.mark();
    this.fileSystem = fileSystemOf(store.root());
  }

  /** False if every read is going to miss. Before Linux 5.12 they do anyway. */
  boolean isUsable() {
    return FILE_SYSTEMS.contains(fileSystem);
  }

  /** As {@link RecordFile#read}, but empty also unless all of the record is in memory. */
  Optional<byte[]> read(Path path, long offset, RecordLabel label) {
    if (!isUsable()) {
      return Optional.empty();
    }
    try (var arena = Arena.ofConfined()) {
      int file = open(arena, path);
      if (file < 0) {
        return Optional.empty();
      }
      try {
        return Optional.ofNullable(itemAt(arena, file, offset))
            .filter(item -> item.label().equals(label))
            .map(StoredRecord::content);
      } finally {
        Libc.close(file);
      }
    }
  }

  /** Has the next read of a file go to the disk, whose rot a copy in memory would hide. */
  void evict(Path path) {
    if (!isUsable()) {
      return;
    }
    try (var arena = Arena.ofConfined()) {
      int file = open(arena, path);
      if (file >= 0) {
        Libc.evict(file);
        Libc.close(file);
      }
    }
  }

  private static int open(Arena arena, Path path) {
    MemorySegment how = arena.allocateFrom(JAVA_LONG, O_NOATIME_CLOEXEC, 0, RESOLVE_CACHED);
    long name = arena.allocateFrom(path.toString()).address();
    return (int) Libc.syscall(OPENAT2, AT_FDCWD, name, how.address(), how.byteSize());
  }

  private @Nullable StoredRecord itemAt(Arena arena, int file, long offset) {
    long left = Libc.size(file) - offset;
    if (left < StoredRecord.HEADER_BYTES) {
      return null;
    }
    ByteBuffer bytes = bytesAt(arena, file, offset, Math.min(left, GUESS_BYTES));
    int length = StoredRecord.length(bytes, 0, mark);
    if (length > bytes.limit() && length <= left) {
      bytes = bytesAt(arena, file, offset, length);
    }
    return length == 0 || length > bytes.limit()
        ? null
        : StoredRecord.decode(bytes.slice(0, length), offset, mark);
  }

  private ByteBuffer bytesAt(Arena arena, int file, long offset, long count) {
    if (isKnownToMiss(arena, file, offset, count)) {
      return ByteBuffer.allocate(0);
    }
    MemorySegment bytes = arena.allocate(count);
    long vector = arena.allocateFrom(JAVA_LONG, bytes.address(), count).address();
    // A tmpfs has no disk to wait for, and refuses the flag.
    int flags = fileSystem.equals("tmpfs") ? 0 : RWF_NOWAIT;
    long read = Libc.read(file, vector, offset, flags);
    return bytes.asSlice(0, Math.max(0, read)).asByteBuffer();
  }

  /** On newer kernels a read that misses starts a read-ahead, which waits for a full queue. */
  private static boolean isKnownToMiss(Arena arena, int file, long offset, long count) {
    MemorySegment range = arena.allocateFrom(JAVA_LONG, offset, count);
    MemorySegment counts = arena.allocate(JAVA_LONG, 5);
    long pages = (offset + count - 1) / Libc.PAGE_BYTES - offset / Libc.PAGE_BYTES + 1;
    return Libc.syscall(CACHESTAT, file, range.address(), counts.address(), 0) == 0
        && counts.get(JAVA_LONG, 0) < pages;
  }

  private static String fileSystemOf(Path folder) {
    try {
      return System.getProperty("os.name").equals("Linux")
              && PROCESSORS.contains(System.getProperty("os.arch"))
              && Linker.nativeLinker().defaultLookup().find("preadv2").isPresent()
          ? Files.getFileStore(folder).type()
          : "";
    } catch (IOException _) {
      return "";
    }
  }

  /** Linked at the first use, so a start does not wait for it. */
  @SuppressWarnings("restricted")
  private static final class Libc {
    static final MethodHandle CLOSE = link("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    static final MethodHandle LSEEK =
        link("lseek", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT));
    static final MethodHandle PREADV2 =
        link(
            "preadv2",
            FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT));
    static final MethodHandle FADVISE =
        link(
            "posix_fadvise",
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    static final MethodHandle SYSCALL =
        link(
            "syscall",
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));
    static final MethodHandle PAGE_SIZE = link("getpagesize", FunctionDescriptor.of(JAVA_INT));
    static final long PAGE_BYTES = call(() -> (int) PAGE_SIZE.invokeExact());

    /**
     * An exact call: any other is many times slower, and has its code made while the core waits.
     */
    private interface Call {
      long make() throws Throwable;
    }

    static long syscall(long number, long first, long second, long third, long fourth) {
      return call(() -> (long) SYSCALL.invokeExact(number, first, second, third, fourth));
    }

    static long size(int file) {
      return call(() -> (long) LSEEK.invokeExact(file, 0L, SEEK_END));
    }

    static long read(int file, long vector, long offset, int flags) {
      return call(() -> (long) PREADV2.invokeExact(file, vector, 1, offset, flags));
    }

    static void evict(int file) {
      call(() -> (int) FADVISE.invokeExact(file, 0L, 0L, POSIX_FADV_DONTNEED));
    }

    static void close(int file) {
      call(() -> (int) CLOSE.invokeExact(file));
    }

    private static long call(Call call) {
      try {
        return call.make();
      } catch (Throwable e) {
        throw new IllegalStateException("a C function throws nothing", e);
      }
    }

    private static MethodHandle link(
        String name, FunctionDescriptor shape, Linker.Option... options) {
      Linker linker = Linker.nativeLinker();
      return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), shape, options);
    }
  }
}
