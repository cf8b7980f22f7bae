package repmesh.lab.scenario.freshness;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Rules;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.Timeline;

/** Healthy nodes, while other seats are away. */
class KeepingUpTest {
  private static final int SEATS = 26;

  private final ScriptedMesh mesh =
      ScriptedMesh.of(SEATS, 4, Rules.DEFAULT, ScriptedMesh.physics(90, 5, 20, 20), 1);

  /** The 15 seats are most, but not a wide majority. */
  @ParameterizedTest
  @ValueSource(ints = {5_000, 7_000})
  void aBareMajorityKeepsUpThoughPrefixesWarmAsItsCutEnds(int cutMillis) {
    start();
    Runnable heal = mesh.cut(seats(15, SEATS));
    mesh.pass(cutMillis);

    heal.run();
    IntStream.range(0, 8).forEach(n -> mesh.after(500L * n, () -> accuse(seats(0, 5), n)));

    assertThat(
            mesh.await(() -> !seats(0, 15).stream().allMatch(SimulatedMachine::saysFresh), 15_000))
        .as("one has ceased to keep up")
        .isFalse();
    assertThat(mesh.members()).allMatch(SimulatedMachine::saysFresh);
  }

  /** Each dies while it is accusing. */
  @ParameterizedTest
  @ValueSource(ints = {2_500, 3_400})
  void seatsThatDieOneAfterAnotherMakeNoHealthyNodeStale(int gapMillis) {
    start();
    mesh.world().network().setSlower(150);
    Timeline timeline = mesh.world().timeline();
    timeline.runFor(10_000);

    IntStream.range(0, 60).forEach(n -> timeline.after(250L * n, () -> accuse(seats(0, 5), n)));
    IntStream.range(0, 15)
        .forEach(n -> timeline.after(3_000 + 1_000L * n, () -> accuse(seats(10, 12), 4 * n)));
    IntStream.range(0, 4)
        .forEach(n -> timeline.after(2_200 + (long) gapMillis * n, mesh.seat(n)::kill));

    assertThat(
            timeline.runUntil(
                () -> !seats(4, SEATS).stream().allMatch(SimulatedMachine::saysFresh), 25_000))
        .as("one is stale")
        .isFalse();
  }

  private void start() {
    mesh.members().forEach(SimulatedMachine::start);
    mesh.pass(30_000);
  }

  private List<SimulatedMachine> seats(int from, int to) {
    return mesh.seats(from, to);
  }

  private static void accuse(List<SimulatedMachine> sensors, int number) {
    var entry = new Entry(Kind.ATTACK, Prefix.v4(100 << 24 | number << 8, 24), Category.SCAN, 100);
    sensors.stream()
        .filter(SimulatedMachine::isRunning)
        .forEach(it -> it.ask(node -> node.post(List.of(entry), null, _ -> {})));
  }
}
