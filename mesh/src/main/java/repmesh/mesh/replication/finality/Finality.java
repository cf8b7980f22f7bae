package repmesh.mesh.replication.finality;

import repmesh.mesh.gossip.Gossip;
import repmesh.mesh.host.Diagnostics;
import repmesh.mesh.host.Machine;
import repmesh.mesh.host.Peers;
import repmesh.mesh.host.Signatures;
import repmesh.mesh.log.Head;
import repmesh.mesh.log.Heartbeat;
import repmesh.mesh.log.Page;
import repmesh.mesh.log.PageStore;
import repmesh.mesh.membership.Membership;
import repmesh.mesh.time.MeshClock;

/** This node's marks, and the final heads. */
@SuppressWarnings("UnusedVariable") // Outline only.
public final class Finality {
  public Finality(
      Machine machine,
      Peers peers,
      Signatures signatures,
      Membership membership,
      MeshClock clock,
      PageStore pages,
      Gossip gossip,
      Diagnostics diagnostics) {}

  /** The end of the line of that log which this node saw first. */
  public Head mark(int reporter) {
    return Head.NONE;
  }

  /** At a start: the mark that was synced with this node's last receipt. */
  public void resume(int reporter, Head mark) {}

  public Head finalHead(int reporter) {
    return Head.NONE;
  }

  /** Whether the page is known to be off this node's line. Such a page gets no receipt. */
  public boolean isRival(Page page) {
    return false;
  }

  /** Any page whose signature was checked, in any order, and perhaps again. */
  public void heard(Page page) {}

  public void heard(Heartbeat heartbeat) {}

  public byte[] section() {
    return new byte[0];
  }

  public void tick() {}
}
