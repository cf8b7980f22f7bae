package repmesh.node;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.SideRecord;
import repmesh.node.config.SideStorage;
import repmesh.node.logbook.Logbook;

/**
 * Writes a {@link SideStorage} on a thread of its own. A write that fails is tried until it works.
 */
final class FileSideRecord implements SideRecord, AutoCloseable {
  private static final Logbook LOG = Logbook.of(FileSideRecord.class);
  private static final long HUNG_SECONDS = 10;

  private record Save(byte[] value, Runnable whenDurable) {}

  private final SideStorage file;
  private final BlockingQueue<Save> waiting = new LinkedBlockingQueue<>();
  private final Executor coreThread;
  private final CountDownLatch closed = new CountDownLatch(1);
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("side-record").daemon().factory());

  private volatile FileChannel channel;
  private byte @Nullable [] value;
  private volatile @Nullable String error;
  private volatile @Nullable Long writingSinceNanos;

  FileSideRecord(SideStorage file, Executor coreThread) {
    this.file = file;
    this.coreThread = coreThread;
    this.value = file.read();
    this.channel = file.open();
  }

  @Override
  public byte @Nullable [] load() {
    return value;
  }

  @Override
  public void save(byte[] next, Runnable whenDurable) {
    value = next;
    waiting.add(new Save(next, whenDurable));
    writer.execute(this::writeWaiting);
  }

  @Override
  public @Nullable String failure() {
    Long since = writingSinceNanos;
    return since != null && System.nanoTime() - since > SECONDS.toNanos(HUNG_SECONDS)
        ? "a write to " + file + " does not end"
        : error;
  }

  @Override
  public void close() {
    closed.countDown();
    writer.shutdown();
    try {
      var _ = writer.awaitTermination(1, SECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    try {
      channel.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** All that wait share one write. */
  private void writeWaiting() {
    var saves = new ArrayList<Save>();
    if (waiting.drainTo(saves) == 0) {
      return;
    }
    try {
      while (!tryWrite(saves.getLast().value)) {
        if (closed.await(1, SECONDS)) {
          return;
        }
      }
      saves.forEach(save -> coreThread.execute(save.whenDurable));
    } catch (InterruptedException | RejectedExecutionException _) {
      // The node has stopped, so nobody waits.
    }
  }

  private boolean tryWrite(byte[] next) {
    writingSinceNanos = System.nanoTime();
    try {
      channel = file.save(channel, next);
      error = null;
    } catch (IOException e) {
      error = "cannot write " + file + ": " + e.getMessage();
      LOG.warn("cannot write {}: {}", file, e.getMessage());
    }
    writingSinceNanos = null;
    return error == null;
  }
}
