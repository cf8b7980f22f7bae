package repmesh.lab.sim.world;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Which packets get through between machines, and how long they take. */
public final class SimulatedNetwork {
  /** A link closes after so long a silence. Until then, what a cut has stalled may still arrive. */
  public static final int SILENCE_MILLIS = 4_000;

  /** Which of an island's traffic with the rest is lost, silently. */
  public enum Way {
    BOTH,
    OUT,
    IN
  }

  private record Cut(Set<SimulatedMachine> island, Way way) {
    boolean stops(SimulatedMachine from, SimulatedMachine to) {
      boolean leaves = island.contains(from);
      return leaves != island.contains(to) && way != (leaves ? Way.IN : Way.OUT);
    }
  }

  private record Gap(Set<SimulatedMachine> one, Set<SimulatedMachine> other) {
    boolean stops(SimulatedMachine from, SimulatedMachine to) {
      return (one.contains(from) && other.contains(to))
          || (other.contains(from) && one.contains(to));
    }
  }

  private final List<Cut> cuts = new ArrayList<>();
  private final List<Gap> gaps = new ArrayList<>();
  private final Physics physics;
  private final RandomGenerator random;
  private final int[][] siteMillis;
  private int slowerMillis;

  SimulatedNetwork(int sites, Physics physics, RandomGenerator random) {
    this.physics = physics;
    this.random = random;
    siteMillis = new int[sites][sites];
    for (int from = 0; from < sites; from++) {
      for (int to = 0; to < from; to++) {
        siteMillis[from][to] = 1 + random.nextInt(physics.wideAreaMillis());
        siteMillis[to][from] = siteMillis[from][to];
      }
    }
  }

  /** Cuts an island off, and returns what heals that cut. */
  public Runnable cut(List<SimulatedMachine> island, Way way) {
    var cut = new Cut(Set.copyOf(island), way);
    cuts.add(cut);
    return () -> cuts.remove(cut);
  }

  /** Parts two groups that both still reach the rest, and returns what joins them again. */
  public Runnable separate(List<SimulatedMachine> one, List<SimulatedMachine> other) {
    var gap = new Gap(Set.copyOf(one), Set.copyOf(other));
    gaps.add(gap);
    return () -> gaps.remove(gap);
  }

  public boolean joins(SimulatedMachine one, SimulatedMachine other) {
    return carries(one, other) && carries(other, one);
  }

  public boolean carries(SimulatedMachine from, SimulatedMachine to) {
    for (Cut cut : cuts) {
      if (cut.stops(from, to)) {
        return false;
      }
    }
    for (Gap gap : gaps) {
      if (gap.stops(from, to)) {
        return false;
      }
    }
    return true;
  }

  /** From now on every packet takes so much longer. */
  public void setSlower(int millis) {
    slowerMillis = millis;
  }

  boolean chance(double odds) {
    return random.nextDouble() < odds;
  }

  int delayMillis(SimulatedMachine from, SimulatedMachine to) {
    return siteMillis[from.site()][to.site()]
        + slowerMillis
        + to.lateMillis()
        + 1
        + random.nextInt(physics.jitterMillis());
  }
}
