package repmesh.lab.traffic;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The faults of each scenario. Their times follow the burst, so a short run has them all. */
final class FaultPlan {
  private static final double CUT_SHARE = 0.3;
  private static final int SEATS_PER_WIPE = 50;

  private FaultPlan() {}

  static List<Fault> of(Workload workload, Population population) {
    long burstMillis = workload.burstMillis();
    long peakMillis = workload.burstFromMillis() + burstMillis / 2;
    if (workload.scenario() == BenchScenario.CRASH_AT_PEAK) {
      return List.of(
          new Fault(peakMillis, Fault.Action.KILL, population.siteToCrash(), burstMillis / 4));
    }
    if (!workload.scenario().hasOutages()) {
      return List.of();
    }
    List<Integer> site = population.siteToCrash();
    var faults = new ArrayList<Fault>();
    faults.add(new Fault(peakMillis, Fault.Action.POWER_OFF, site, burstMillis / 4));
    faults.add(
        new Fault(
            peakMillis + burstMillis * 3 / 2,
            Fault.Action.CUT,
            island(population, site),
            burstMillis));
    faults.add(
        new Fault(
            peakMillis + burstMillis * 3, Fault.Action.WIPE, wiped(population), burstMillis / 12));
    if (workload.scenario() == BenchScenario.OUTAGES_AND_RESTART) {
      List<Integer> all = population.sensors().stream().map(Sensor::number).toList();
      faults.add(new Fault(peakMillis + burstMillis * 4, Fault.Action.KILL, all, burstMillis / 12));
    }
    return List.copyOf(faults);
  }

  /** Whole sites other than the one that lost power, the largest first, as far as they fit. */
  private static List<Integer> island(Population population, List<Integer> spared) {
    var island = new ArrayList<Integer>();
    for (List<Integer> site : population.largestSitesFirst()) {
      if (!site.equals(spared) && island.size() + site.size() <= CUT_SHARE * population.seats()) {
        island.addAll(site);
      }
    }
    return island;
  }

  /** Honest seats, spread over the sites. */
  private static List<Integer> wiped(Population population) {
    int[] honest = population.numbers(Sensor::isHonest);
    int count = Math.ceilDiv(population.seats(), SEATS_PER_WIPE);
    return IntStream.range(0, count).mapToObj(i -> honest[i * honest.length / count]).toList();
  }
}
