package repmesh.node.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import repmesh.core.bytes.Hash;
import repmesh.core.host.Spool;
import repmesh.core.log.Allowance;
import repmesh.core.log.Page;
import repmesh.core.log.PageHeader;
import repmesh.core.log.SignedHead;
import repmesh.core.log.SkipLink;
import repmesh.core.log.StoredPage;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Signer;

/** A disk with tiny files. The test's thread is its core thread. */
final class SmallDisk implements AutoCloseable {
  static final Sizes SIZES = new Sizes(4 << 10, 8, 256 << 10, 2, Long.MAX_VALUE);

  final Path folder;
  final Drive drive;
  FileDisk disk;
  private final BlockingQueue<Runnable> coreTasks = new LinkedBlockingQueue<>();

  SmallDisk(Path folder, Drive drive) throws IOException {
    this.folder = folder;
    this.drive = drive;
    disk = open();
  }

  /** With one entry, and a signature of zeros. */
  static StoredPage pageAfter(PageHeader last, long stampMillis, Kind kind) {
    byte[] content =
        Page.encode(List.of(new Entry(kind, Prefix.parse("192.0.2.0/24"), Category.SCAN, 80)));
    var header =
        new PageHeader(
            last.reporter(),
            last.number() + 1,
            last.stampMillis(),
            stampMillis,
            new Allowance.Usage(stampMillis, stampMillis, stampMillis, stampMillis),
            last.nextSeq(),
            1,
            last.head().hash(),
            SkipLink.NONE,
            Hash.of(content),
            Hash.NONE,
            new byte[0]);
    var signed =
        new SignedHead(
            last.reporter(),
            stampMillis,
            header.head(),
            Hash.NONE,
            new byte[Signer.SIGNATURE_BYTES]);
    return new StoredPage(new Page(header, content, signed), List.of());
  }

  /** After {@link #close}. */
  void start() throws IOException {
    coreTasks.clear();
    disk = open();
  }

  /** For logs whose pages have no stamps, so that nothing stays for the sake of its keys. */
  Archive.Moved archiveByAge(Path archive, Duration age) throws IOException {
    return disk.archive(archive, age, Long.MAX_VALUE, (_, _) -> Long.MAX_VALUE);
  }

  /** As gossip does before a holder keeps the page. */
  void hear(long segment, int reporter, long number, byte[] page) {
    byte[] record = Arrays.copyOf(page, page.length + Spool.TAG_BYTES);
    assertThat(disk.unstartedSpool().put(segment, reporter, number, record)).isTrue();
  }

  void restart() throws IOException {
    close();
    start();
  }

  void sync() {
    assertThat(trySync()).as("synced").isTrue();
  }

  /** False if the disk fails first. */
  boolean trySync() {
    var done = new AtomicBoolean();
    disk.sync(() -> done.set(true));
    runCoreUntil(() -> done.get() || disk.failure() != null);
    return done.get();
  }

  /** Leaves every page in a volume. */
  void settle() throws IOException {
    restart();
    disk.shelveSpool();
    disk.doChores(0);
  }

  void runCoreUntil(BooleanSupplier condition) {
    long deadline = System.nanoTime() + Duration.ofSeconds(60).toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - deadline).as("past the deadline").isNegative();
      try {
        Runnable task = coreTasks.poll(1, MILLISECONDS);
        if (task != null) {
          task.run();
        }
      } catch (InterruptedException e) {
        throw new AssertionError(e);
      }
    }
  }

  /** The files whose path contains that text. */
  List<Path> files(String text) {
    return FaultyDrive.filesUnder(folder).stream()
        .filter(file -> folder.relativize(file).toString().contains(text))
        .toList();
  }

  long bytesIn(String text) {
    return files(text).stream().mapToLong(file -> file.toFile().length()).sum();
  }

  @Override
  public void close() {
    disk.close();
  }

  private FileDisk open() throws IOException {
    return FileDisk.openWithoutChores(folder, coreTasks::add, SIZES, drive);
  }
}
