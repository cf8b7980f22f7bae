package repmesh.node;

import java.util.concurrent.Executor;
import repmesh.core.MeshNode;
import repmesh.core.host.Host;
import repmesh.core.host.Inbox;

/** Stands between the core and its machine, for tests and experiments. All on the core's thread. */
public interface Tap {
  Tap NONE = new Tap() {};

  /** What the core gets in place of the real machine. Called first. */
  default Host host(Host real, Executor coreThread) {
    return real;
  }

  /** What hears from peers in place of the core. */
  default Inbox inbox(MeshNode core) {
    return core;
  }
}
