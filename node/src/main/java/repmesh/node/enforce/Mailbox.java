package repmesh.node.enforce;

import static repmesh.node.crypto.NodeSalt.SALT;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import repmesh.core.decision.state.Allowlist;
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
  private @Nullable Allowlist allowlist;
  private boolean closed;
  private volatile boolean isAbandoned;

  record Move(State from, State to) {}

  /** The errands come last, so each sees every change that came before it. */
  record Mail(
      Map<Prefix, Move> moves,
      @Nullable Allowlist allowlist,
      List<Runnable> errands,
      boolean last) {}

  synchronized void changed(Prefix prefix, State from, State to) {
    if (isAbandoned) {
      return;
    }
    moves.merge(
        prefix,
        new Move(from, to),
        (first, _) -> first.from == to ? null : new Move(first.from, to));
    notifyAll();
  }

  /** An errand is a rare event, or its sender awaits it before sending the next. */
  synchronized void send(Runnable errand) {
    if (isAbandoned) {
      return;
    }
    errands.add(errand);
    notifyAll();
  }

  /** Only the newest is delivered, since each costs a look at every block. */
  synchronized void allow(Allowlist next, Runnable errand) {
    allowlist = next;
    send(errand);
  }

  synchronized void close() {
    closed = true;
    notifyAll();
  }

  /** Its reader has died, so it keeps no more mail. */
  void abandon() {
    isAbandoned = true;
  }

  boolean isAbandoned() {
    return isAbandoned;
  }

  /** Takes all there is, after waiting up to so long if there is nothing. */
  @SuppressWarnings("WaitNotInLoop") // Waking early only means empty mail.
  synchronized Mail take(long patienceMillis) throws InterruptedException {
    if (moves.isEmpty() && errands.isEmpty() && !closed && patienceMillis > 0) {
      wait(patienceMillis);
    }
    var mail = new Mail(moves, allowlist, errands, closed);
    allowlist = null;
    moves = new SaltedMap<>(SALT);
    errands = new ArrayList<>();
    return mail;
  }
}
