package repmesh.node;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import repmesh.core.MeshCore;
import repmesh.core.host.Machine;
import repmesh.core.log.entry.Entry;
import repmesh.core.replication.Outcome;

/** Stands between the core and its machine, for tests and experiments. All on the core's thread. */
public interface Tap {
  Tap NONE = new Tap() {};

  /** What the core gets in place of the real machine. */
  default Machine machine(Machine real, Executor coreThread) {
    return real;
  }

  /** The core has been built on that machine. */
  default void attach(MeshCore core) {}

  /** Whether the core gets a frame. */
  default boolean lets(int peer, byte[] frame) {
    return true;
  }

  /** Whether the tap answers a client's post in place of the core. */
  default boolean takes(List<Entry> entries, Consumer<Outcome> done) {
    return false;
  }
}
