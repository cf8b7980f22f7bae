package repmesh.node;

import java.util.List;
import repmesh.core.MeshCore;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.SignedRoster;
import repmesh.core.status.Condition;
import repmesh.core.status.Milestone;
import repmesh.node.api.Events;
import repmesh.node.api.MilestoneLog;
import repmesh.node.enforce.Enforcement;
import repmesh.node.history.DecisionHistory;
import repmesh.node.logbook.Logbook;

/**
 * Passes what the core decides to the enforcers and the API's clients, and what an operator should
 * know to the log.
 */
record Announcer(
    Events events,
    MilestoneLog milestones,
    Enforcement enforcement,
    RosterCopy rosterCopy,
    DecisionHistory history)
    implements MeshCore.Listener {
  private static final Logbook LOG = Logbook.of(Announcer.class);

  @Override
  public void changed(Prefix prefix, State from, State to) {
    enforcement.changed(prefix, from, to);
    // First, so that the history has the change by the time that its event states.
    history.changed(prefix, from, to);
    events.changed(prefix, from, to);
  }

  @Override
  public void conditionChanged(Condition condition) {
    events.conditionChanged(condition);
    history.conditionChanged(condition);
    switch (condition) {
      case SYNCING -> LOG.info("the node is syncing");
      case FRESH -> {
        enforcement.turnedFresh();
        LOG.info("the node is fresh");
      }
      case STALE ->
          LOG.warn(
              "the node is stale: it is cut off or far behind. It marks"
                  + " its answers, and refuses confirmations until it has caught up");
    }
  }

  @Override
  public void freshFor(long millis) {
    events.freshFor(millis);
  }

  @Override
  public void reached(Prefix prefix, Milestone milestone) {
    milestones.reached(prefix, milestone);
  }

  @Override
  public void voted() {
    milestones.voted();
  }

  @Override
  public void caughtUp() {
    enforcement.caughtUp();
  }

  @Override
  public void enrolled(SignedRoster roster) {
    rosterCopy.keep(roster);
  }

  @Override
  public void membershipChanged() {
    enforcement.membershipChanged();
  }

  @Override
  public void allowedByPolicy(List<Prefix> networks) {
    enforcement.allowByPolicy(networks);
    history.policyChanged();
  }

  @Override
  public void warn(String message) {
    LOG.warn("{}", message);
  }
}
