package repmesh.cli.feed;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import repmesh.cli.client.NodeClient;
import tools.jackson.databind.JsonNode;

/**
 * Follows what a node allows. An allow within a wider block changes no state, so no event tells of
 * it.
 */
final class AllowedNetworks {
  private String policyTag = "";
  private List<JsonNode> policy = List.of();
  private boolean isStale;

  /** Whether the last answer came from a node that may lack allows, as after a lost disk. */
  boolean isStale() {
    return isStale;
  }

  /** Each network, with the reason. */
  Map<String, String> fetch(NodeClient node) throws IOException, InterruptedException {
    JsonNode answer = node.getJson("/v1/policy?unless=" + policyTag);
    isStale = answer.path("stale").asBoolean(false);
    if (answer.has("entries")) {
      policyTag = answer.required("tag").asString();
      policy =
          answer
              .required("entries")
              .valueStream()
              .filter(entry -> entry.required("kind").asString().equals("allow"))
              .toList();
    }
    var reasons = new TreeMap<String, String>();
    JsonNode own = node.getJson("/v1/allowlist");
    for (JsonNode entry : own.path("spared")) {
      reasons.put(entry.required("prefix").asString(), entry.required("reason").asString());
    }
    for (JsonNode entry : own.required("allowlist")) {
      reasons.put(entry.required("prefix").asString(), reason("This node's allowlist", entry));
    }
    for (JsonNode entry : policy) {
      reasons.put(
          entry.required("prefix").asString(),
          reason("The key " + entry.required("author").asString(), entry));
    }
    return reasons;
  }

  private static String reason(String who, JsonNode entry) {
    String note = entry.path("note").asString("");
    return "%s allows it, within any block too%s."
        .formatted(who, note.isEmpty() ? "" : " (" + note + ")");
  }
}
