package repmesh.node.api;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Prefix;
import repmesh.core.status.Condition;
import repmesh.core.table.SaltedMap;
import repmesh.node.crypto.NodeSalt;
import repmesh.node.http.Problem;
import repmesh.node.seam.Core;

/**
 * The state that a stream of events starts from. It is of the moment of the walk's first step: a
 * prefix that has changed since is given the state that it had, and the stream then tells the
 * change.
 */
final class StateResend implements DecisionWalks.Visitor {
  private record Moment(long position, long meshMillis, boolean stale) {}

  private final Events events;
  private final Set<State> states;
  private final Map<Prefix, State> formerStates = new SaltedMap<>(NodeSalt.SALT);
  private final List<Change> resend = new ArrayList<>();
  private @Nullable Moment start;
  private long position;

  private StateResend(Events events, Set<State> states) {
    this.events = events;
    this.states = states;
  }

  static CompletableFuture<EventStreams.Start> gather(
      DecisionWalks walks, Events events, Set<State> states) {
    var all = new StateResend(events, states);
    return walks
        .walk(states, all)
        .thenApply(
            _ -> new EventStreams.Start(Objects.requireNonNull(all.start).position, all.resend));
  }

  @Override
  public void beginStep(Core node) {
    if (start == null) {
      position = events.end();
      start = new Moment(position, node.meshMillis(), node.condition() == Condition.STALE);
    }
    List<Change> meanwhile = events.read(position, Integer.MAX_VALUE);
    if (meanwhile == null) {
      throw Problem.unavailable("The decisions changed faster than they were listed. Ask again.");
    }
    position += meanwhile.size();
    meanwhile.forEach(change -> formerStates.putIfAbsent(change.prefix(), change.from()));
  }

  @Override
  public void visit(Core node, Prefix prefix) {
    // A change that is not announced yet can be undone with no event, so it is announced first.
    State state = formerStates.getOrDefault(prefix, node.announcedStateOf(prefix));
    if (state != State.NONE && states.contains(state)) {
      Moment then = Objects.requireNonNull(start);
      boolean stale = then.stale || node.isInDoubt(prefix);
      boolean isQuorum = state == State.LOCAL && node.awaitsCertificate(prefix);
      resend.add(new Change(prefix, State.NONE, state, isQuorum, stale, then.meshMillis));
    }
  }
}
