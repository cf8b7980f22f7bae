package repmesh.lab.sim.check;

import java.util.HashMap;
import java.util.Map;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.sim.client.ClientRequest;
import repmesh.lab.sim.client.Clients;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.Watcher;
import repmesh.lab.sim.world.World;

/** A local block is enforced too, so it needs the node's own sensor or else a quorum. */
final class LocalBlockCheck implements Watcher, Clients.Listener {
  private static final int LEAST_CONFIDENCE = 80;

  private record Accusation(SimulatedMachine machine, Prefix prefix) {}

  private final World world;
  private final HoldCheck holds;
  private final UnseenSleep sleep;
  private final Map<Accusation, Long> lastMillis = new HashMap<>();

  LocalBlockCheck(World world, HoldCheck holds, UnseenSleep sleep) {
    this.world = world;
    this.holds = holds;
    this.sleep = sleep;
  }

  @Override
  public Clients.Answer reached(ClientRequest request) {
    for (Entry entry : request.entries()) {
      if (entry.kind() == Kind.ATTACK && entry.confidence() >= LEAST_CONFIDENCE) {
        lastMillis.put(new Accusation(request.machine(), entry.prefix()), world.nowMillis());
      }
    }
    return _ -> {};
  }

  @Override
  public void blockedLocally(SimulatedMachine machine, Prefix prefix) {
    // A request can wait for some seconds before its page is stamped.
    long oldestMillis = world.nowMillis() - world.rules().lifeMillis() - BlockCheck.PROMISED_MILLIS;
    long accusedMillis = lastMillis.getOrDefault(new Accusation(machine, prefix), Long.MIN_VALUE);
    if (accusedMillis < oldestMillis
        && (accusedMillis < oldestMillis - sleep.millisSince(accusedMillis)
            || !machine.core().isInDoubt(prefix))) {
      holds.checkLocalReason(machine, prefix);
    }
  }
}
