package repmesh.lab.sim.world;

import repmesh.node.seam.Core;

/** The process on a machine that is up: one of the cores, perhaps inside a liar. */
interface Program {
  Core core();

  /** Does what is due, and returns the uptime at which to call again. */
  long poll(long uptimeMillis);

  void linkUp(int peer);

  void linkDown(int peer);

  void receive(int peer, Packet packet);

  /** Only a liar takes orders. */
  void obey(String order);
}
