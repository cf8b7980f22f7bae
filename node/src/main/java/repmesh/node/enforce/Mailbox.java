package repmesh.node.enforce;

import static repmesh.node.crypto.NodeSalt.SALT;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.SaltedMap;

/**
 * What other threads leave for an enforcer. Changes of one prefix merge, and cancel if they lead
 * back, so however long the enforcer is busy it holds no more than the pool then and the pool now.
 */
final class Mailbox {
  private Map<Prefix, Move> moves = new SaltedMap<>(SALT);
  private List<Runnable> errands = new ArrayList<>();
  private boolean closed;

  record Move(State from, State to) {}

  /** The moves are to be made first, so an errand sees every change that came before it. */
  record Mail(Map<Prefix, Move> moves, List<Runnable> errands, boolean last) {}

  synchronized void changed(Prefix prefix, State from, State to) {
    moves.merge(
        prefix,
        new Move(from, to),
        (first, _) -> first.from == to ? null : new Move(first.from, to));
    notifyAll();
  }

  /** An errand is a rare event, or its sender awaits it before sending the next. */
  synchronized void send(Runnable errand) {
    errands.add(errand);
    notifyAll();
  }

  synchronized void close() {
    closed = true;
    notifyAll();
  }

  /** Takes all there is, after waiting up to so long if there is nothing. */
  @SuppressWarnings("WaitNotInLoop") // Waking early only means empty mail.
  synchronized Mail take(long patienceMillis) throws InterruptedException {
    if (moves.isEmpty() && errands.isEmpty() && !closed && patienceMillis > 0) {
      wait(patienceMillis);
    }
    var mail = new Mail(moves, errands, closed);
    moves = new SaltedMap<>(SALT);
    errands = new ArrayList<>();
    return mail;
  }
}
