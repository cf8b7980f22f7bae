package repmesh.sensor;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import repmesh.sensor.follow.LineSource;
import repmesh.sensor.follow.Lines;

/** Reads a feed on a thread of its own, so that the sensor need not wait on a silent pipe. */
final class ReadAhead implements AutoCloseable {
  private sealed interface Item {}

  private record More(Lines lines) implements Item {}

  private record End(@Nullable IOException failure) implements Item {}

  private final BlockingQueue<Item> items = new ArrayBlockingQueue<>(4);
  private final Thread thread;
  private boolean isAtEnd;

  ReadAhead(LineSource feed) {
    thread = Thread.ofPlatform().name("sensor-feed").daemon().start(() -> read(feed));
  }

  /** Null if nothing comes in that time, or ever again. */
  @Nullable Lines poll(Duration patience) throws IOException, InterruptedException {
    return switch (items.poll(patience.toNanos(), TimeUnit.NANOSECONDS)) {
      case null -> null;
      case More(Lines lines) -> lines;
      case End(IOException failure) -> {
        if (failure != null) {
          throw new IOException("cannot read the log: " + failure.getMessage(), failure);
        }
        isAtEnd = true;
        yield null;
      }
    };
  }

  boolean isAtEnd() {
    return isAtEnd;
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void read(LineSource feed) {
    try {
      try (feed) {
        for (Lines lines = feed.next(); lines != null; lines = feed.next()) {
          items.put(new More(lines));
        }
      } catch (IOException | RuntimeException e) {
        items.put(new End(e instanceof IOException failure ? failure : new IOException(e)));
        return;
      }
      items.put(new End(null));
    } catch (InterruptedException _) {
      // Closed.
    }
  }
}
