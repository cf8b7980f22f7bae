package repmesh.lab.sim.check;

import java.util.HashMap;
import java.util.Map;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.adversary.Lie;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.Watcher;
import repmesh.lab.sim.world.World;

/** All that liars have said, whether or not any node has heard it. */
final class Lies implements Watcher {
  private record Topic(Prefix prefix, boolean attack) {}

  private final Map<Topic, Map<Integer, Integer>> confidences = new HashMap<>();
  private final Map<Prefix, Long> earliestAccusedMillis = new HashMap<>();

  @Override
  public void claimed(SimulatedMachine liar, Lie claim) {
    if (claim.kind() == Kind.ATTACK) {
      earliestAccusedMillis.merge(claim.prefix(), claim.millis() - World.EPOCH_MILLIS, Math::min);
    }
    if (claim.kind() != Kind.CONFIRM_ATTACK) {
      confidences
          .computeIfAbsent(
              new Topic(claim.prefix(), claim.kind() == Kind.ATTACK), _ -> new HashMap<>())
          .merge(liar.number(), claim.confidence(), Math::max);
    }
  }

  double confidence(int liar, Prefix prefix, boolean attack) {
    return confidences.getOrDefault(new Topic(prefix, attack), Map.of()).getOrDefault(liar, 0)
        / (double) Entry.CERTAIN;
  }

  /** No less than all liars together can add. */
  double mostSupport(Prefix prefix, boolean attack) {
    return confidences.getOrDefault(new Topic(prefix, attack), Map.of()).size();
  }

  /** The earliest time that a liar has given to an accusation, or to a quorum of them. */
  long earliestAccusedMillis(Prefix prefix) {
    return earliestAccusedMillis.getOrDefault(prefix, Long.MAX_VALUE);
  }
}
