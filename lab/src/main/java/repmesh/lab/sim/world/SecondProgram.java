package repmesh.lab.sim.world;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import repmesh.core.MeshNode;
import repmesh.lab.hostile.HostilePeer;
import repmesh.node.SecondCore;
import repmesh.node.seam.Core;

/** Runs the module {@code core}. */
record SecondProgram(MeshNode node, @Nullable HostilePeer hostile) implements Program {
  @Override
  public Core core() {
    return new SecondCore(node);
  }

  @Override
  public long poll(long uptimeMillis) {
    long dueMillis = node.poll();
    if (hostile == null) {
      return dueMillis;
    }
    hostile.tick();
    return Math.min(dueMillis, uptimeMillis + HostilePeer.TICK_MILLIS);
  }

  @Override
  public void linkUp(int peer) {
    node.linkUp(peer);
  }

  @Override
  public void linkDown(int peer) {
    node.linkDown(peer);
  }

  @Override
  public void receive(int peer, Packet packet) {
    if (packet instanceof Packet.Decoded(var message, int bytes) && node.admit(peer, bytes)) {
      if (hostile == null) {
        node.receive(peer, message);
      } else {
        hostile.receive(peer, message);
      }
    }
  }

  @Override
  public void obey(String order) {
    Objects.requireNonNull(hostile).obey(order);
  }
}
