package repmesh.lab.sim.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.Category;
import repmesh.core.log.Entry;
import repmesh.core.log.Kind;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Profile;

/** Healthy nodes of a mesh that follows the rules of a large one, while other seats are away. */
class KeepingUpTest {
  private static final int SEATS = 26;

  /** At this load factor the mesh has the pace of 3,000 seats. */
  private static final int TARGET_LOAD = 115;

  private World world = world(1);

  /** After scaled seed 33. The 15 seats are most, but not a wide majority. */
  @ParameterizedTest
  @ValueSource(ints = {5_000, 7_000})
  void aBareMajorityKeepsUpThoughPrefixesWarmAsItsCutEnds(int cutMillis) {
    start(1);
    Runnable heal = world.network().cut(seats(15, SEATS), Network.Way.BOTH);
    world.timeline().runFor(cutMillis);

    heal.run();
    IntStream.range(0, 8)
        .forEach(n -> world.timeline().after(500L * n, () -> accuse(seats(0, 5), n)));

    assertThat(
            world
                .timeline()
                .runUntil(() -> !seats(0, 15).stream().allMatch(Machine::keepsUp), 15_000))
        .as("one has ceased to keep up")
        .isFalse();
    assertThat(world.members()).allMatch(Machine::saysFresh);
  }

  /**
   * After scaled seed 1 of 20 nodes. Each seat leaves verdicts untold, and the next falls silent
   * before the holders have told them.
   */
  @ParameterizedTest
  @ValueSource(ints = {2_500, 3_400})
  void seatsThatDieOneAfterAnotherMakeNoHealthyNodeStale(int gapMillis) {
    start(TARGET_LOAD);
    world.network().setSlower(150);
    Timeline timeline = world.timeline();
    timeline.runFor(10_000);

    IntStream.range(0, 60).forEach(n -> timeline.after(250L * n, () -> accuse(seats(0, 5), n)));
    IntStream.range(0, 15)
        .forEach(n -> timeline.after(3_000 + 1_000L * n, () -> accuse(seats(10, 12), 4 * n)));
    IntStream.range(0, 4)
        .forEach(n -> timeline.after(2_200 + (long) gapMillis * n, world.machine(n)::kill));

    assertThat(
            timeline.runUntil(() -> !seats(4, SEATS).stream().allMatch(Machine::saysFresh), 25_000))
        .as("one is stale")
        .isFalse();
  }

  private void start(int load) {
    world = world(load);
    world.members().forEach(Machine::start);
    world.timeline().runFor(30_000);
  }

  private static World world(int load) {
    return new World(
        IntStream.range(0, SEATS).map(seat -> seat % 4).boxed().toList(),
        Rules.DEFAULT.with(Profile.scaledDown(15, 1, load)),
        new Physics(90, 5, 20, 20, false),
        new SplittableRandom(1),
        Trace.NONE);
  }

  private List<Machine> seats(int from, int to) {
    return world.members().subList(from, to);
  }

  private static void accuse(List<Machine> sensors, int number) {
    var entry = new Entry(Kind.ATTACK, Prefix.v4(100 << 24 | number << 8, 24), Category.SCAN, 100);
    sensors.stream()
        .filter(Machine::isRunning)
        .forEach(it -> it.call(node -> node.post(List.of(entry), null, _ -> {})));
  }
}
