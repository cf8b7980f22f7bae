package repmesh.lab.sim.check;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.Watcher;
import repmesh.lab.sim.world.World;

/**
 * The blocks and lifts that any honest node has shown as certified. Every fresh node owes them 10 s
 * later, whether or not their verdicts were acknowledged, and whatever has become of that node.
 */
final class ShownCertificates implements Watcher {
  private final World world;
  private final Reference reference;
  private final HoldCheck holds;
  private final Map<Prefix, Long> blockedMillis = new LinkedHashMap<>();
  private final Map<Prefix, Long> liftedMillis = new LinkedHashMap<>();

  ShownCertificates(World world, Reference reference, HoldCheck holds) {
    this.world = world;
    this.reference = reference;
    this.holds = holds;
  }

  @Override
  public void blocked(SimulatedMachine machine, Prefix prefix) {
    if (machine.isHonest() && !holds.isMisled(machine, prefix)) {
      blockedMillis.putIfAbsent(prefix, world.nowMillis());
    }
  }

  @Override
  public void unblocked(SimulatedMachine machine, Prefix prefix) {
    if (machine.isHonest()
        && !holds.isMisled(machine, prefix)
        && reference.mayBeLifted(prefix)
        && !reference.mayHaveExpired(prefix)) {
      liftedMillis.putIfAbsent(prefix, world.nowMillis());
    }
  }

  List<Prefix> owedBlocks(List<Prefix> among) {
    return among.stream()
        .filter(prefix -> isDue(blockedMillis, prefix) && !reference.mayHaveEnded(prefix))
        .toList();
  }

  List<Prefix> owedLifts() {
    return liftedMillis.keySet().stream()
        .filter(prefix -> isDue(liftedMillis, prefix) && !reference.mayOutdoAClear(prefix))
        .toList();
  }

  private boolean isDue(Map<Prefix, Long> shownMillis, Prefix prefix) {
    return shownMillis.getOrDefault(prefix, Long.MAX_VALUE)
        <= world.nowMillis() - BlockCheck.PROMISED_MILLIS;
  }
}
