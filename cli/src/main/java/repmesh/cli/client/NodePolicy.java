package repmesh.cli.client;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Prefix;
import repmesh.core.policy.HeldPolicy;
import repmesh.core.policy.PolicyKeys;
import repmesh.core.roster.Roster;
import repmesh.node.config.ConfigException;
import repmesh.node.config.PolicyFile;
import repmesh.node.config.RosterFile;
import tools.jackson.databind.JsonNode;

/** What one node knows of the roster, the changes of the policy and the mesh's time. */
public record NodePolicy(Roster roster, PolicyFile file, long nowMillis) {
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(Timing.TICK_MILLIS);

  /** With a prefix it asks only about that one. The node may lack changes. */
  public static NodePolicy read(RunningNode node, @Nullable Prefix prefix)
      throws IOException, InterruptedException {
    return new NodePolicy(
        RosterFile.parse(node.get("/v1/roster")).roster(),
        PolicyFile.parse(
            node.get("/v1/policy/changes" + (prefix == null ? "" : "?prefix=" + prefix))),
        meshTime(node).toEpochMilli());
  }

  /**
   * Has every change that was acknowledged before the call, or throws. That the node is fresh is
   * not enough, since it may have been cut off for some seconds.
   */
  public static NodePolicy readComplete(RunningNode node) throws IOException, InterruptedException {
    completeTag(node, null);
    return read(node, null);
  }

  /** The tag of the entries once they are complete. A {@code known} one saves their download. */
  public static String completeTag(RunningNode node, @Nullable String known)
      throws IOException, InterruptedException {
    Instant asked = meshTime(node);
    JsonNode policy = node.getJson("/v1/policy" + (known == null ? "" : "?unless=" + known));
    for (long waited = 0; waited < 2 * Timing.PROMISE_MILLIS; waited += BETWEEN_LOOKS.toMillis()) {
      if (policy.required("stale").asBoolean()) {
        break;
      }
      for (JsonNode entry : policy.path("entries")) {
        if (entry.has("stale")) {
          throw new ConfigException(
              "the clocks dispute whether the entry of %s has ended; nothing has changed. Repeat or remove it first"
                  .formatted(entry.required("prefix").asString()));
        }
      }
      if (!Instant.parse(policy.path("complete_until").asString(asked.toString()))
          .isBefore(asked)) {
        return policy.required("tag").asString();
      }
      Thread.sleep(BETWEEN_LOOKS);
      policy = node.getJson("/v1/policy?unless=" + policy.required("tag").asString());
    }
    throw new ConfigException(
        "that node is stale, so it may lack changes of the policy; nothing has changed. Use a node that is fresh");
  }

  public static Instant meshTime(RunningNode node) throws IOException, InterruptedException {
    return Instant.parse(node.getJson("/v1/status").required("mesh_time").asString());
  }

  public HeldPolicy held() {
    return new HeldPolicy(file.changes(), PolicyKeys.of(roster), nowMillis);
  }
}
