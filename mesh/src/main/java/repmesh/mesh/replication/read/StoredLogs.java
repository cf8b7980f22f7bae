package repmesh.mesh.replication.read;

import java.util.List;
import java.util.function.Consumer;
import repmesh.core.custody.Reading;
import repmesh.core.custody.RepairStatus;
import repmesh.mesh.gossip.Gossip;
import repmesh.mesh.host.Diagnostics;
import repmesh.mesh.host.Machine;
import repmesh.mesh.host.Peers;
import repmesh.mesh.host.Signatures;
import repmesh.mesh.log.PageStore;
import repmesh.mesh.membership.Membership;
import repmesh.mesh.replication.Replication;
import repmesh.mesh.replication.finality.Finality;
import repmesh.mesh.time.MeshClock;

/** Reads any log, and keeps whole those that this node should hold, its own too. */
@SuppressWarnings("UnusedVariable") // Outline only.
public final class StoredLogs {
  public StoredLogs(
      Machine machine,
      Peers peers,
      Signatures signatures,
      Membership membership,
      MeshClock clock,
      PageStore pages,
      Gossip gossip,
      Finality finality,
      Replication replication,
      Diagnostics diagnostics) {}

  /** Reads up to {@code limit} entries of a known reporter's log. Answers once. */
  public void read(int reporter, long fromSeq, int limit, boolean local, Consumer<Reading> done) {}

  public RepairStatus repairStatus() {
    return new RepairStatus(false, 0, List.of());
  }

  public void tick() {}
}
