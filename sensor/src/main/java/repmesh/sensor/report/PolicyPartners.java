package repmesh.sensor.report;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import repmesh.core.log.entry.Prefix;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Follows the networks that the fleet's policy allows. */
final class PolicyPartners {
  /** The sensor's start waits for the first answer. */
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  private final NodeApi node;
  private final Consumer<List<Prefix>> changed;
  private String tag = "";

  PolicyPartners(NodeApi node, Consumer<List<Prefix>> changed) {
    this.node = node;
    this.changed = changed;
  }

  /** Without an answer the last list holds. */
  void poll() throws IOException, InterruptedException {
    HttpRequest request = node.request("/v1/policy?unless=" + tag).timeout(PATIENCE).build();
    try {
      JsonNode policy =
          JsonMapper.shared().readTree(node.http().send(request, BodyHandlers.ofString()).body());
      if (policy.has("entries")) {
        changed.accept(
            policy
                .required("entries")
                .valueStream()
                .filter(entry -> entry.required("kind").asString().equals("allow"))
                .map(entry -> Prefix.parseAnyLength(entry.required("prefix").asString()))
                .toList());
        tag = policy.required("tag").asString();
      }
    } catch (JacksonException e) {
      throw new IOException("the node's policy is unreadable", e);
    }
  }
}
