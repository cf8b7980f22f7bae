package repmesh.lab.hostile;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import repmesh.core.wire.Message;
import repmesh.core.wire.Message.Accused;
import repmesh.core.wire.Message.AllAccused;
import repmesh.core.wire.Message.AskAccused;

/** A member of a cell that tells its cellmates one thing, and the mesh another. */
final class FalseCellmate {
  private static final int MOST_ECHOED = 2_000;

  private enum Hiding {
    SAYS_NOTHING,
    SAYS_IT_ACCUSES_NOTHING,
    LEAVES_GAPS,
    HIDES_FROM_THE_VICTIM
  }

  private FalseCellmate() {}

  static Tactic hide(Means means) {
    Hiding hiding = means.anyOf(List.of(Hiding.values()));
    return new Tactic() {
      @Override
      public void send(int peer, Message message, Route onward) {
        if (!(message instanceof Accused || message instanceof AllAccused)) {
          onward.pass(peer, message);
          return;
        }
        boolean passes =
            switch (hiding) {
              case SAYS_NOTHING -> false;
              case SAYS_IT_ACCUSES_NOTHING -> true;
              case LEAVES_GAPS -> means.random().nextBoolean();
              case HIDES_FROM_THE_VICTIM -> peer != means.pact().victim();
            };
        if (passes) {
          onward.pass(peer, hiding == Hiding.SAYS_IT_ACCUSES_NOTHING ? emptied(message) : message);
        }
      }
    };
  }

  /** Claims to some cellmates all that the others accuse and more, and asks for all again. */
  static Tactic crowd(Means means) {
    var echoed = new IntArrayList();
    return new Tactic() {
      @Override
      public void receive(int peer, Message message, Route onward) {
        if (message instanceof Accused accused) {
          echoed.addAll(accused.fingerprints());
          echoed.removeElements(0, Math.max(0, echoed.size() - MOST_ECHOED));
          means.send(peer, new AskAccused());
        }
        onward.pass(peer, message);
      }

      @Override
      public void send(int peer, Message message, Route onward) {
        if (message instanceof Accused accused && peer % 2 == means.pact().victim() % 2) {
          var claimed = new IntArrayList(echoed);
          means.random().ints(100).forEach(claimed::add);
          onward.pass(peer, new Accused(accused.sentMillis(), accused.gapMillis(), claimed));
        } else {
          onward.pass(peer, message);
        }
      }
    };
  }

  private static Message emptied(Message message) {
    return switch (message) {
      case Accused some -> new Accused(some.sentMillis(), some.gapMillis(), IntList.of());
      case AllAccused all -> new AllAccused(all.sentMillis(), IntList.of(), IntList.of());
      default -> message;
    };
  }
}
