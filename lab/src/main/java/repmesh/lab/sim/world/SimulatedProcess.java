package repmesh.lab.sim.world;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import repmesh.core.MeshCore;
import repmesh.lab.adversary.LyingSeat;
import repmesh.node.seam.Core;

/** The process on a machine that is up: a core, perhaps inside a liar. */
record SimulatedProcess(MeshCore node, @Nullable LyingSeat liar, Core core) {
  SimulatedProcess(MeshCore node, @Nullable LyingSeat liar) {
    this(node, liar, new Core(node));
  }

  long poll(long uptimeMillis) {
    long dueMillis = node.poll();
    if (liar != null) {
      liar.tick();
    }
    return dueMillis;
  }

  void linkUp(int peer) {
    node.linkUp(peer);
  }

  void linkDown(int peer) {
    node.linkDown(peer);
  }

  void receive(int peer, byte[] frame) {
    if (node.admit(peer, frame.length) && (liar == null || liar.lets(peer, frame))) {
      node.receive(peer, frame);
    }
  }

  void obey(String order) {
    Objects.requireNonNull(liar).obey(order);
  }
}
