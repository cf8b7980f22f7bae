package repmesh.node.api;

import java.util.Set;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Prefix;

/**
 * A prefix's move from one state to another, and whether the node was stale at the time.
 *
 * @param awaitsCertificate the new state is local, and rests on a quorum
 */
record Change(
    Prefix prefix, State from, State to, boolean awaitsCertificate, boolean stale, long atMillis) {
  boolean entersOrLeaves(Set<State> states) {
    return states.contains(from) || states.contains(to);
  }
}
