package repmesh.sensor.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.MalformedException;
import repmesh.core.log.entry.Prefix;
import repmesh.sensor.detect.EndedBlocks;
import repmesh.sensor.detect.EndedBlocks.Level;
import repmesh.sensor.detect.SecondLook;
import repmesh.sensor.detect.Suspicions;
import repmesh.sensor.detect.Vouching;

/**
 * Learns from the node what the mesh suspects, and tells it what the sensor does, on threads of its
 * own.
 */
public final class NodeFollower implements AutoCloseable {
  private static final String ID = "id: ";
  private static final String DATA = "data: ";

  /** The id that asks for every prefix now in those states. */
  private static final String FROM_SCRATCH = "0";

  private static final Duration AFTER_FAILURE = Duration.ofSeconds(1);

  /** An answer may cost the node a read from its disk. */
  private static final Duration BETWEEN_QUESTIONS = Duration.ofMillis(5);

  /** A node comments on an idle stream far more often than this. */
  private static final Duration LONGEST_SILENCE = Duration.ofMinutes(1);

  private static final Duration BETWEEN_POLICIES = Duration.ofMillis(500);

  private static final Duration BETWEEN_SUSPICIONS = Duration.ofMillis(100);

  /** The states of a watched prefix, short of a block on the node's own evidence or a quorum's. */
  private static final List<String> WATCHED = List.of("watch", "limit", "early");

  /** With those of {@link #WATCHED}, the states that it follows. A deny can hide a block. */
  private static final String BLOCKED = "block,local,paused,denied";

  /** The least support that a block of the mesh has. */
  private static final double QUORUM = 0.2;

  private interface Step {
    void run() throws IOException, InterruptedException;
  }

  private final NodeApi node;
  private final @Nullable SecondLook secondLook;
  private final Vouching vouching;
  private final EndedBlocks ends;
  private final PolicyPartners policy;
  private final List<Thread> threads = new ArrayList<>();
  private String lastEventId = FROM_SCRATCH;
  private volatile InputStream events = InputStream.nullInputStream();
  private volatile long heardNanos = System.nanoTime();

  /**
   * With no {@code secondLook}, it only looks out for partners. It asks for the policy before it
   * returns.
   */
  public NodeFollower(
      NodeApi node,
      @Nullable SecondLook secondLook,
      Suspicions suspicions,
      Vouching vouching,
      EndedBlocks ends,
      Consumer<List<Prefix>> allowedByPolicy)
      throws InterruptedException {
    this.node = node;
    this.secondLook = secondLook;
    this.vouching = vouching;
    this.ends = ends;
    policy = new PolicyPartners(node, allowedByPolicy, ends);
    var _ = succeeds(policy::poll);
    threads.add(repeat(policy::poll, BETWEEN_POLICIES));
    threads.add(repeat(this::listen, AFTER_FAILURE));
    threads.add(repeat(this::hangUpOnSilence, LONGEST_SILENCE));
    if (secondLook != null) {
      threads.add(repeat(() -> ask(secondLook), BETWEEN_QUESTIONS));
      threads.add(repeat(() -> tell(suspicions.take()), BETWEEN_SUSPICIONS));
    }
  }

  /** What the policy allows, or null while the node does not say. Fails if it never will. */
  public @Nullable List<Prefix> allowedByPolicy() throws IOException {
    return policy.allowedNow();
  }

  /** When those end, if they do. */
  public Map<String, Long> allowedUntilMillis() {
    return policy.endMillis();
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }

  private static Thread repeat(Step step, Duration pause) {
    return Thread.ofVirtual()
        .start(() -> {
          try {
            while (!Thread.currentThread().isInterrupted()) {
              Thread.sleep(succeeds(step) ? pause : AFTER_FAILURE);
            }
          } catch (InterruptedException _) {
            // Closed.
          }
        });
  }

  /** The node may be down or syncing. The outbox tells the operator of that. */
  private static boolean succeeds(Step step) throws InterruptedException {
    try {
      step.run();
      return true;
    } catch (IOException | MalformedException _) {
      return false;
    }
  }

  private void listen() throws IOException, InterruptedException {
    HttpRequest request =
        node.request("/v1/events?states=" + BLOCKED + "," + String.join(",", WATCHED))
            .header("Last-Event-ID", lastEventId)
            .build();
    HttpResponse<InputStream> response = node.http().send(request, BodyHandlers.ofInputStream());
    InputStream body = response.body();
    // Negative if the stream goes on from the last event.
    long toResend = -1;
    if (response.headers().allValues("Last-Event-ID").contains(FROM_SCRATCH)) {
      toResend = response.headers().firstValueAsLong("Resent-Events").orElse(0);
      ends.beginResend();
    }
    if (toResend == 0) {
      ends.endResend(System.currentTimeMillis());
    }
    heardNanos = System.nanoTime();
    events = body;
    try (var lines = new BufferedReader(new InputStreamReader(body, UTF_8))) {
      String id = lastEventId;
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        heardNanos = System.nanoTime();
        if (line.startsWith(ID)) {
          id = line.substring(ID.length());
        } else if (line.startsWith(DATA)) {
          hear(line.substring(DATA.length()));
          lastEventId = id;
          if (--toResend == 0) {
            ends.endResend(System.currentTimeMillis());
          }
        }
      }
    }
  }

  /** A node's machine that loses power closes no connection. */
  private void hangUpOnSilence() throws IOException {
    if (System.nanoTime() - heardNanos > LONGEST_SILENCE.toNanos()) {
      events.close();
    }
  }

  private void hear(String event) {
    String state = NodeApi.field(event, "state");
    Prefix prefix = Prefix.parseAnyLength(NodeApi.field(event, "prefix"));
    ends.heard(prefix, levelOf(state), System.currentTimeMillis());
    if (state.equals("block")) {
      vouching.blocked(prefix);
    } else if (WATCHED.contains(state)) {
      vouching.accused(prefix);
      if (secondLook != null) {
        secondLook.watched(prefix);
      }
    } else if (state.equals("paused")) {
      vouching.accused(prefix);
      if (secondLook != null) {
        secondLook.mayBeWatched(prefix);
      }
    }
  }

  private static Level levelOf(String state) {
    return switch (state) {
      case "block", "denied" -> Level.BLOCKED;
      case "local" -> Level.LOCAL;
      case "paused" -> Level.PAUSED;
      case "early" -> Level.EARLY;
      default -> Level.FREE;
    };
  }

  /** Once only: an attack that goes on is suspected again, and soon has a verdict. */
  private void tell(List<Prefix> suspects) throws IOException, InterruptedException {
    if (suspects.isEmpty()) {
      return;
    }
    String body =
        suspects.stream()
            .map("{\"prefix\":\"%s\"}"::formatted)
            .collect(Collectors.joining(",", "[", "]"));
    HttpRequest request =
        node.request("/v1/suspicions")
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();
    int status = node.send(request).statusCode();
    if (status != 200) {
      throw new IOException("the node answered " + status);
    }
  }

  private void ask(SecondLook asker) throws IOException, InterruptedException {
    Prefix prefix = asker.awaitQuestion();
    HttpResponse<String> answer = node.send(node.request("/v1/prefixes/" + prefix).build());
    if (answer.statusCode() != 200 && answer.statusCode() != 400) {
      throw new IOException("the node answered " + answer.statusCode());
    }
    String state = NodeApi.field(answer.body(), "state");
    boolean hidesAWatch =
        state.equals("paused") && NodeApi.number(answer.body(), "support") < QUORUM;
    asker.answered(prefix, WATCHED.contains(state) || hidesAWatch);
  }
}
