package repmesh.sensor.report;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Prefix;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Follows the networks that the fleet's policy allows. */
final class PolicyPartners {
  /** The sensor's start waits for the first answer. */
  private static final Duration FIRST_PATIENCE = Duration.ofSeconds(3);

  private final NodeApi node;
  private final Consumer<List<Prefix>> changed;
  private String tag = "";
  private boolean isFromStaleNode;
  private Duration patience = FIRST_PATIENCE;
  private volatile @Nullable List<Prefix> allowed;
  private volatile Delivery.@Nullable Answer failure;

  PolicyPartners(NodeApi node, Consumer<List<Prefix>> changed) {
    this.node = node;
    this.changed = changed;
  }

  /** Null until the node has answered once: a policy that is unknown is not an empty one. */
  @Nullable List<Prefix> allowed() throws IOException {
    Delivery.Answer last = failure;
    if (allowed == null && last != null) {
      last.requireAccess();
    }
    return allowed;
  }

  /** Without an answer the last list holds. */
  void poll() throws IOException, InterruptedException {
    HttpRequest request = node.request("/v1/policy?unless=" + tag).timeout(patience).build();
    patience = NodeApi.PATIENCE;
    HttpResponse<String> answer = node.send(request);
    if (answer.statusCode() != 200) {
      failure = Delivery.answer(answer);
      return;
    }
    try {
      JsonNode policy = JsonMapper.shared().readTree(answer.body());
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
        changed.accept(networks);
        allowed = networks;
        tag = policy.required("tag").asString();
        isFromStaleNode = isStale;
      } else if (isFromStaleNode && !policy.path("stale").asBoolean(false)) {
        tag = "";
      }
    } catch (JacksonException e) {
      throw new IOException("the node's policy is unreadable", e);
    }
  }
}
