package repmesh.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import repmesh.lab.bench.drive.Sybils;
import repmesh.lab.cluster.Cluster;
import repmesh.lab.traffic.BenchScenario;
import repmesh.lab.traffic.Fault;
import repmesh.lab.traffic.Generator;
import repmesh.lab.traffic.Workload;

class HostPlanTest {
  @TempDir Path folder;

  @Test
  void aThousandNodesLoseASiteInTheBurstAndThen30PercentForAMinute() {
    var trace = new Generator(Workload.standard(BenchScenario.OUTAGES_AND_RESTART, 1_000, 720, 1));

    assertThat(trace.faults())
        .extracting(Fault::action, Fault::atMillis, Fault::durationMillis, f -> f.targets().size())
        .containsExactly(
            tuple(Fault.Action.POWER_OFF, 490_000L, 15_000L, 165),
            tuple(Fault.Action.CUT, 580_000L, 60_000L, 297),
            tuple(Fault.Action.WIPE, 670_000L, 5_000L, 20),
            tuple(Fault.Action.KILL, 730_000L, 5_000L, 1_020));
  }

  @Test
  void aHostThatWillHaveGuestsGetsFewerSeats() {
    var workload = new Workload(BenchScenario.BURST, 100, 20, 60, 1, 150, 1, 0.1, 5, 0);
    var trace = new Generator(workload);
    List<String> hosts = List.of("a", "b", "c", "d", "e", "f", "g");

    Cluster cluster = HostPlan.write(folder, workload, hosts, false, Map.of(), List.of());

    for (String host : hosts) {
      List<String> names = cluster.namesOn(host);
      assertThat(trace.sensors())
          .map(sensor -> sensor.isSeat() ? sensor : Sybils.sponsorOf(trace, sensor).orElseThrow())
          .filteredOn(seat -> names.contains(seat.name()))
          .hasSizeBetween(14, 16);
    }
  }

  @Test
  void everyCutRunsBetweenHosts() {
    Workload workload = Workload.standard(BenchScenario.OUTAGES, 40, 60, 1);
    var trace = new Generator(workload);
    List<String> hosts = List.of("a", "b", "c", "d", "e");

    Cluster cluster = HostPlan.write(folder, workload, hosts, false, Map.of(), List.of());

    for (String host : hosts) {
      List<String> names = cluster.namesOn(host);
      assertThat(names).hasSizeBetween(5, 12);
      HostPlan.checkTogether(
          trace, trace.sensors().stream().filter(sensor -> names.contains(sensor.name())).toList());
    }
    assertThatThrownBy(() -> HostPlan.checkTogether(trace, trace.sensors()))
        .hasMessageContaining("bench plan");
    assertThatThrownBy(
            () -> HostPlan.write(folder, workload, hosts.subList(0, 2), false, Map.of(), List.of()))
        .hasMessageContaining("3 hosts");
  }
}
