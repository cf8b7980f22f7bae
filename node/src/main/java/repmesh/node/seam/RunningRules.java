package repmesh.node.seam;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;
import repmesh.node.config.ConfigException;
import repmesh.node.config.RosterRules;

/** The rules of the roster with which the node started, held against each newer one. */
public final class RunningRules {
  private final Rules rules;
  private final long heapBytes;
  private final List<String> ignored;
  private List<String> settings;
  private @Nullable String drift;

  /** Throws {@link ConfigException} if the heap is too small for that roster. */
  public RunningRules(Rules configured, Roster atStart, long heapBytes) {
    this.heapBytes = heapBytes;
    RosterRules.checkHeap(atStart, heapBytes);
    rules = RosterRules.of(atStart);
    ignored = RosterRules.ignored(configured, atStart);
    settings = atStart.settings();
  }

  public Rules rules() {
    return rules;
  }

  /** Why the node needs a restart, or null. */
  @Nullable String drift(Roster newest) {
    if (!newest.settings().equals(settings)) {
      settings = newest.settings();
      drift = RosterRules.drift(rules, newest);
    }
    return drift;
  }

  List<String> warnings(Roster newest) {
    return Stream.of(
            Stream.ofNullable(drift(newest)).map("Not ready: %s."::formatted),
            Stream.ofNullable(RosterRules.lackOfMemory(newest, heapBytes))
                .map("This node will not start again: %s."::formatted),
            ignored.stream())
        .flatMap(some -> some)
        .toList();
  }
}
