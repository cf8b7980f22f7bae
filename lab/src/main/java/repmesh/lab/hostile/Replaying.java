package repmesh.lab.hostile;

import java.util.ArrayList;
import java.util.List;
import repmesh.core.wire.Message;

/** Sends old messages again, its own and others', to their first peer or to any. */
final class Replaying implements Tactic {
  private static final int KEPT = 512;

  private record Taped(int peer, Message message) {}

  private final Means means;
  private final List<Taped> tape = new ArrayList<>();

  Replaying(Means means) {
    this.means = means;
    means.every(40, this::replay);
  }

  @Override
  public void send(int peer, Message message, Route onward) {
    tape(peer, message);
    onward.pass(peer, message);
  }

  @Override
  public void receive(int peer, Message message, Route onward) {
    tape(peer, message);
    onward.pass(peer, message);
  }

  private void tape(int peer, Message message) {
    if (tape.size() < KEPT) {
      tape.add(new Taped(peer, message));
    } else if (means.random().nextInt(8) == 0) {
      tape.set(means.random().nextInt(KEPT), new Taped(peer, message));
    }
  }

  private void replay() {
    if (!tape.isEmpty()) {
      Taped taped = means.anyOf(tape);
      means.send(
          means.random().nextBoolean() ? taped.peer : means.anyOf(means.peers()), taped.message);
    }
  }
}
