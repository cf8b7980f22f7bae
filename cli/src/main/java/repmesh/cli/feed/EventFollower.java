package repmesh.cli.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import repmesh.cli.client.NodeClient;

/** One connection to a node's events, read on a thread of its own, so that silence shows. */
final class EventFollower implements AutoCloseable {
  /** Asks for the present state first. A node answers with it too if it cannot resume. */
  static final String FROM_SCRATCH = "0";

  /** A node comments on an idle stream every 10 s. */
  private static final long LONGEST_SILENCE_NANOS = TimeUnit.MINUTES.toNanos(1);

  record Event(String id, String data) {}

  private final BlockingQueue<Event> events = new ArrayBlockingQueue<>(1_024);
  private final HttpResponse<InputStream> response;
  private final Thread reader;
  private volatile boolean hasReadAll;
  private volatile long heardNanos = System.nanoTime();

  EventFollower(NodeClient node, String states, String lastId)
      throws IOException, InterruptedException {
    response = node.follow("/v1/events?states=" + states, lastId);
    reader = Thread.ofVirtual().start(this::read);
  }

  boolean startsOver() {
    return response.headers().allValues("Last-Event-ID").contains(FROM_SCRATCH);
  }

  /** So many of the first events are the present state. */
  int resent() {
    return (int) response.headers().firstValueAsLong("Resent-Events").orElse(0);
  }

  /** Whether all that had happened when the stream was opened has been taken. */
  boolean hasCaughtUp() {
    return hasReadAll && events.isEmpty();
  }

  /** What has come, or nothing after a second. Throws once the stream has ended. */
  List<Event> take(int most) throws IOException, InterruptedException {
    boolean isOver = !reader.isAlive() || System.nanoTime() - heardNanos > LONGEST_SILENCE_NANOS;
    var some = new ArrayList<Event>();
    Event first = events.poll(1, TimeUnit.SECONDS);
    if (first != null) {
      some.add(first);
      events.drainTo(some, most - 1);
    } else if (isOver) {
      throw new IOException("the node's events have stopped");
    }
    return some;
  }

  @Override
  public void close() throws IOException {
    reader.interrupt();
    response.body().close();
  }

  private void read() {
    try (var lines = new BufferedReader(new InputStreamReader(response.body(), UTF_8))) {
      String id = FROM_SCRATCH;
      String data = "";
      for (String line; (line = lines.readLine()) != null; ) {
        heardNanos = System.nanoTime();
        if (line.equals(": caught up")) {
          hasReadAll = true;
        } else if (line.startsWith("id: ")) {
          id = line.split(" ", 2)[1];
        } else if (line.startsWith("data: ")) {
          data = line.split(" ", 2)[1];
        } else if (line.isEmpty() && !data.isEmpty()) {
          events.put(new Event(id, data));
          data = "";
        }
      }
    } catch (IOException | InterruptedException _) {
      // The next take tells of it.
    }
  }
}
