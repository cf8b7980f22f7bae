package repmesh.node;

import java.util.concurrent.Executor;
import repmesh.core.MeshNode;
import repmesh.core.host.Host;
import repmesh.core.host.Inbox;
import repmesh.mesh.host.Machine;

/** Stands between the core and its machine, for tests and experiments. All on the core's thread. */
public interface Tap {
  Tap NONE = new Tap() {};

  /** What the third core gets in place of the real machine. */
  default Machine machine(Machine real, Executor coreThread) {
    return real;
  }

  /** What the second core gets in place of the real machine. Called first. */
  default Host host(Host real, Executor coreThread) {
    return real;
  }

  /** What hears from peers in place of the second core. */
  default Inbox inbox(MeshNode core) {
    return core;
  }
}
