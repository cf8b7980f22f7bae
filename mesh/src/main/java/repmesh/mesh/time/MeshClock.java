package repmesh.mesh.time;

import repmesh.core.host.Clock;
import repmesh.mesh.host.Diagnostics;
import repmesh.mesh.host.Machine;
import repmesh.mesh.host.Peers;
import repmesh.mesh.membership.Membership;

/** The mesh's time. */
@SuppressWarnings("UnusedVariable") // Outline only.
public final class MeshClock {
  private final Clock clock;

  public MeshClock(Machine machine, Peers peers, Membership membership, Diagnostics diagnostics) {
    this.clock = machine.clock();
  }

  /**
   * For stamps and ages. Until it is first {@link #isKnown} it is a guess, and may jump either way.
   */
  public long nowMillis() {
    return clock.wallMillis();
  }

  /** The machine's, for timeouts. */
  public long uptimeMillis() {
    return clock.uptimeMillis();
  }

  /** While it is not, the node signs nothing and is not fresh. */
  public boolean isKnown() {
    return true;
  }

  /** The mesh has certified a claim of this time, so the time is no earlier. */
  public void atLeast(long certifiedMillis) {}

  /** How far the machine's clock is from the mesh's. */
  public long errorMillis() {
    return 0;
  }

  public void linkUp(int peer) {}

  public void tick() {}
}
