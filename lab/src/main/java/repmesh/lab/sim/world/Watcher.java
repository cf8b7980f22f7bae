package repmesh.lab.sim.world;

import repmesh.core.log.entry.Prefix;
import repmesh.core.status.Condition;
import repmesh.lab.adversary.Lie;

/** Sees what happens in a world, as it happens. It must not call a node back. */
public interface Watcher {

  /** An encoded page became durable in the machine's vault. */
  default void stored(SimulatedMachine holder, int reporter, long number, byte[] page) {}

  /** A frame has arrived. */
  default void delivered(SimulatedMachine from, SimulatedMachine to) {}

  default void claimed(SimulatedMachine liar, Lie claim) {}

  default void blocked(SimulatedMachine machine, Prefix prefix) {}

  default void unblocked(SimulatedMachine machine, Prefix prefix) {}

  /** It is local, on a quorum that has no certificate. */
  default void foundAQuorum(SimulatedMachine machine, Prefix prefix) {}

  /** The block's certificate has ended, but it is local on a newer quorum. */
  default void leftToAQuorum(SimulatedMachine machine, Prefix prefix) {}

  /** A quorum that had no certificate blocks no more. */
  default void quorumEnded(SimulatedMachine machine, Prefix prefix) {}

  default void conditionChanged(SimulatedMachine machine, Condition condition) {}

  /** The key signed a page , and whether its node said fresh as it signed. */
  default void signed(SimulatedMachine author, PagePlace page, boolean wasFresh) {}

  /** The node has started with that version of the roster, or has just taken it. */
  default void holdsRoster(SimulatedMachine machine, long version) {}

  /** The prefix's state has become local, on no quorum. */
  default void blockedLocally(SimulatedMachine machine, Prefix prefix) {}
}
