package repmesh.node.monitor;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Timing;
import repmesh.core.log.Sections;
import repmesh.core.roster.Reporter;
import repmesh.core.status.StatusSection;
import repmesh.node.seam.Core;

/**
 * One node, by its last heartbeat here.
 *
 * @param silenceMillis that heartbeat's age, or {@link Long#MAX_VALUE} if there is none
 * @param said the node's own word in it
 */
public record FleetRow(Reporter node, long silenceMillis, @Nullable StatusSection said) {
  /** A node's own word on its condition, unless there is none, or it is over 10 s old. */
  public enum NodeState {
    FRESH,
    SYNCING,
    STALE,
    SILENT,
    UNKNOWN
  }

  private record Undecoded(Reporter node, long silenceMillis, Sections sections) {}

  /** Call on the core's thread. The stream decodes as it is read, which any thread may do. */
  public static Stream<FleetRow> all(Core core) {
    List<Undecoded> heard =
        core.directory().reporters().stream()
            .filter(node -> !node.retired())
            .map(node ->
                new Undecoded(
                    node, core.silenceMillis(node.number()), core.sectionsOf(node.number())))
            .toList();
    return heard.stream()
        .map(it -> new FleetRow(it.node, it.silenceMillis, StatusSection.in(it.sections)));
  }

  public NodeState state() {
    if (silenceMillis > Timing.PROMISE_MILLIS) {
      return NodeState.SILENT;
    }
    return said == null ? NodeState.UNKNOWN : NodeState.valueOf(said.condition().name());
  }

  /** What it said, if that still tells of the present. */
  public @Nullable StatusSection current() {
    return state() == NodeState.SILENT ? null : said;
  }
}
