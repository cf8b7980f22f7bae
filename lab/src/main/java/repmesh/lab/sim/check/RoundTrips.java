package repmesh.lab.sim.check;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.Watcher;
import repmesh.lab.sim.world.World;

/**
 * Who has had an answer from whom, by the frames that arrived. A cut can hold an answer back until
 * its sender is gone, so the network's present state does not tell.
 */
final class RoundTrips implements Watcher {
  private final World world;
  private final Long2LongOpenHashMap deliveredMillis = new Long2LongOpenHashMap();

  /** When the last frame arrived that was followed by one the other way. */
  private final Long2LongOpenHashMap answeredMillis = new Long2LongOpenHashMap();

  RoundTrips(World world) {
    this.world = world;
    deliveredMillis.defaultReturnValue(-1);
    answeredMillis.defaultReturnValue(-1);
  }

  @Override
  public void delivered(SimulatedMachine from, SimulatedMachine to) {
    deliveredMillis.put(pair(from, to), world.nowMillis());
    answeredMillis.put(pair(to, from), deliveredMillis.get(pair(to, from)));
  }

  /** Whether a frame of the asker has reached the seat since then, and after that one came back. */
  boolean hasAnswered(SimulatedMachine seat, SimulatedMachine asker, long sinceMillis) {
    return answeredMillis.get(pair(asker, seat)) >= sinceMillis;
  }

  private static long pair(SimulatedMachine from, SimulatedMachine to) {
    return (long) from.number() << 32 | to.number();
  }
}
