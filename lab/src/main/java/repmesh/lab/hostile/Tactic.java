package repmesh.lab.hostile;

import repmesh.core.wire.Message;

/** How a trick is played: on the messages that pass, and on a timer of its own. */
interface Tactic {
  /** Plays only on timers. */
  Tactic PASS = new Tactic() {};

  /** The rest of a message's way. */
  interface Route {
    void pass(int peer, Message message);
  }

  /** Sees what the honest node inside sends, and passes on whatever it likes. */
  default void send(int peer, Message message, Route onward) {
    onward.pass(peer, message);
  }

  default void receive(int peer, Message message, Route onward) {
    onward.pass(peer, message);
  }
}
