package repmesh.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.BodySubscribers;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * The body of an answer, with a deadline: a request's own timeout ends with the headers. Each byte
 * earns back a millisecond, so a long list may take long, but a silence or a trickle may not.
 */
final class TimedBody {
  private static final long TICK_MILLIS = 100;

  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
  private final long patienceMillis;
  private long leftMillis = Long.MAX_VALUE;

  TimedBody(Duration patience) {
    this.patienceMillis = patience.toMillis();
  }

  /** Call it when the headers have come. */
  synchronized BodySubscriber<Void> start() {
    leftMillis = patienceMillis;
    return BodySubscribers.ofByteArrayConsumer(piece -> piece.ifPresent(this::add));
  }

  /** Time is counted in ticks, so that a command that was paused does not blame the node. */
  <T> T await(CompletableFuture<T> answer) throws IOException, InterruptedException {
    try {
      while (true) {
        try {
          return answer.get(TICK_MILLIS, TimeUnit.MILLISECONDS);
        } catch (TimeoutException _) {
          tick();
        }
      }
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException failure ? failure : new IOException(e);
    } finally {
      if (!answer.isDone()) {
        answer.cancel(true);
      }
    }
  }

  synchronized String text() {
    return bytes.toString(UTF_8);
  }

  private synchronized void add(byte[] piece) {
    bytes.writeBytes(piece);
    leftMillis = Math.min(patienceMillis, leftMillis + piece.length);
  }

  private synchronized void tick() throws HttpTimeoutException {
    leftMillis -= TICK_MILLIS;
    if (leftMillis <= 0) {
      throw new HttpTimeoutException("the answer stopped part way");
    }
  }
}
