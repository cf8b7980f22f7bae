package repmesh.sensor.report;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Prefix;
import repmesh.sensor.detect.EndedBlocks;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Follows the networks that the fleet's policy allows, its lifts, and the mesh's clears. */
final class PolicyPartners {
  /** The sensor's start waits for the first answer. */
  private static final Duration FIRST_PATIENCE = Duration.ofSeconds(3);

  /** Four polls. A node that is paused or cut off fails no request for far longer. */
  private static final Duration CURRENT_FOR = Duration.ofSeconds(2);

  /** As long as a node may take to be fresh after a pause. */
  static final long CATCHING_UP_MILLIS = 2 * Timing.PROMISE_MILLIS;

  private final NodeApi node;
  private final Consumer<List<Prefix>> changed;
  private final EndedBlocks ends;
  private final ClearDates clears;
  private String tag = "";
  private boolean isFromStaleNode;
  private Duration patience = FIRST_PATIENCE;
  private volatile @Nullable List<Prefix> allowed;
  private volatile Delivery.@Nullable Answer failure;
  private volatile Map<String, Long> endMillis = Map.of();
  private volatile long answeredNanos;
  private volatile boolean wasAnswered;

  // By the mesh's time.
  private long heardMillis;
  private long outOfTouchMillis;

  PolicyPartners(NodeApi node, Consumer<List<Prefix>> changed, EndedBlocks ends) {
    this.ends = ends;
    this.node = node;
    this.changed = changed;
    clears = new ClearDates(node, ends);
  }

  /** Null until the node has answered once: a policy that is unknown is not an empty one. */
  @Nullable List<Prefix> allowed() throws IOException {
    Delivery.Answer last = failure;
    if (last != null) {
      last.requireAccess();
    }
    return allowed;
  }

  /** Null also while the node does not answer, since the policy may be changing without it. */
  @Nullable List<Prefix> allowedNow() throws IOException {
    boolean isCurrent = wasAnswered && System.nanoTime() - answeredNanos <= CURRENT_FOR.toNanos();
    List<Prefix> last = allowed();
    return isCurrent ? last : null;
  }

  /** Without an answer the last list holds. */
  void poll() throws IOException, InterruptedException {
    boolean isAnswered = false;
    try {
      isAnswered = ask();
    } finally {
      wasAnswered = isAnswered;
    }
  }

  private boolean ask() throws IOException, InterruptedException {
    HttpRequest request = node.request("/v1/policy?unless=" + tag).timeout(patience).build();
    patience = NodeApi.PATIENCE;
    long askedMillis = System.currentTimeMillis();
    HttpResponse<String> answer = node.send(request);
    long answeredMillis = System.currentTimeMillis();
    if (answer.statusCode() != 200) {
      failure = Delivery.answer(answer);
      return false;
    }
    try {
      JsonNode policy = JsonMapper.shared().readTree(answer.body());
      long meshMillis = millisOr(policy.path("mesh_time"), answeredMillis);
      ends.heardTime(meshMillis, askedMillis, answeredMillis);
      if (policy.has("entries")) {
        List<Prefix> networks =
            policy
                .required("entries")
                .valueStream()
                .filter(entry -> entry.required("kind").asString().equals("allow"))
                .map(entry -> Prefix.parseAnyLength(entry.required("prefix").asString()))
                .toList();
        // A stale node may have lost its disk, so what it leaves out has not been shown to end.
        boolean isStale = policy.path("stale").asBoolean(false);
        List<Prefix> known = allowed;
        if (isStale && known != null) {
          var both = new TreeSet<>(known);
          both.addAll(networks);
          networks = List.copyOf(both);
        }
        endMillis = endsIn(policy.required("entries"));
        noteLifts(policy);
        changed.accept(networks);
        allowed = networks;
        tag = policy.required("tag").asString();
        isFromStaleNode = isStale;
      } else if (isFromStaleNode && !policy.path("stale").asBoolean(false)) {
        tag = "";
      }
      // Before the answer counts, since verdicts then go out.
      clears.catchUp(policy.path("clears_position").asString(""), meshMillis);
      noteCurrency(policy, meshMillis);
    } catch (JacksonException e) {
      throw new IOException("the node's policy is unreadable", e);
    }
    failure = null;
    answeredNanos = System.nanoTime();
    return true;
  }

  /**
   * A node that stays stale though it is in touch is short of CPU, and must still get its verdicts.
   */
  private void noteCurrency(JsonNode policy, long meshMillis) {
    long completeMillis = millisOr(policy.path("complete_until"), 0);
    boolean isInTouch = meshMillis - completeMillis <= Timing.PROMISE_MILLIS;
    boolean isBack = meshMillis - heardMillis > Timing.PROMISE_MILLIS;
    outOfTouchMillis = isInTouch && !isBack ? outOfTouchMillis : meshMillis;
    heardMillis = meshMillis;
    ends.setAllKnown(
        !policy.path("stale").asBoolean(false)
            || meshMillis - outOfTouchMillis > CATCHING_UP_MILLIS);
  }

  private void noteLifts(JsonNode policy) {
    for (JsonNode entry : policy.path("interventions")) {
      if (entry.required("kind").asString().equals("lift")) {
        long atMillis = millisOf(entry.required("since"));
        if (entry.has("prefix")) {
          ends.lifted(Prefix.parseAnyLength(entry.required("prefix").asString()), atMillis);
        } else {
          ends.liftedAll(atMillis);
        }
      }
    }
  }

  private static long millisOr(JsonNode time, long otherwise) {
    return time.isString() ? millisOf(time) : otherwise;
  }

  private static long millisOf(JsonNode time) {
    return Instant.parse(time.asString()).toEpochMilli();
  }

  /** Of the networks whose allows all have an end. */
  Map<String, Long> endMillis() {
    return endMillis;
  }

  private static Map<String, Long> endsIn(JsonNode entries) {
    var ends = new TreeMap<String, Long>();
    for (JsonNode entry : entries) {
      if (entry.required("kind").asString().equals("allow")) {
        JsonNode until = entry.path("until");
        ends.merge(
            entry.required("prefix").asString(),
            until.isString() ? millisOf(until) : Long.MAX_VALUE,
            Math::max);
      }
    }
    ends.values().removeIf(end -> end == Long.MAX_VALUE);
    return ends;
  }
}
