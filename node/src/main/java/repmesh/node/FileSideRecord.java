package repmesh.node;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.stream.Stream;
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

  private record Save(byte[] bytes, boolean isWhole, Runnable whenDurable) {}

  private final SideStorage file;
  private final BlockingQueue<Save> waiting = new LinkedBlockingQueue<>();
  private final Executor coreThread;
  private final CountDownLatch closed = new CountDownLatch(1);
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("side-record").daemon().factory());

  private volatile FileChannel channel;

  /** The value, and what was appended to it. */
  private final List<byte[]> parts = new ArrayList<>();

  private volatile @Nullable String error;
  private volatile @Nullable Long writingSinceNanos;

  FileSideRecord(SideStorage file, Executor coreThread) {
    this.file = file;
    this.coreThread = coreThread;
    Stream.ofNullable(file.read()).forEach(parts::add);
    this.channel = file.open();
  }

  @Override
  public byte @Nullable [] load() {
    return parts.isEmpty() ? null : joined(parts);
  }

  @Override
  public void save(byte[] next, Runnable whenDurable) {
    parts.clear();
    write(new Save(next, true, whenDurable));
  }

  @Override
  public void append(byte[] more, Runnable whenDurable) {
    write(new Save(more, false, whenDurable));
  }

  private void write(Save save) {
    parts.add(save.bytes);
    waiting.add(save);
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
    int first = saves.size() - 1;
    while (first > 0 && !saves.get(first).isWhole) {
      first--;
    }
    byte[] bytes = joined(saves.stream().skip(first).map(Save::bytes).toList());
    try {
      while (!tryWrite(bytes, saves.get(first).isWhole)) {
        if (closed.await(1, SECONDS)) {
          return;
        }
      }
      saves.forEach(save -> coreThread.execute(save.whenDurable));
    } catch (InterruptedException | RejectedExecutionException _) {
      // The node has stopped, so nobody waits.
    }
  }

  private static byte[] joined(List<byte[]> parts) {
    if (parts.size() == 1) {
      return parts.getFirst();
    }
    var whole = new ByteArrayOutputStream();
    parts.forEach(whole::writeBytes);
    return whole.toByteArray();
  }

  private boolean tryWrite(byte[] next, boolean isWhole) {
    writingSinceNanos = System.nanoTime();
    try {
      channel = isWhole ? file.save(channel, next) : file.append(channel, next);
      error = null;
    } catch (IOException e) {
      error = "cannot write " + file + ": " + e.getMessage();
      LOG.warn("cannot write {}: {}", file, e.getMessage());
    }
    writingSinceNanos = null;
    return error == null;
  }
}
