package repmesh.node.seam;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;
import repmesh.node.config.RosterRules;

/** The rules of the roster with which the node started, held against each newer one. */
public final class RunningRules {
  private final Rules rules;
  private final List<String> ignored;
  private List<String> settings;
  private @Nullable String drift;

  public RunningRules(Rules configured, Roster atStart) {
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
    return Stream.concat(
            Stream.ofNullable(drift(newest)).map("Not ready: %s."::formatted), ignored.stream())
        .toList();
  }
}
