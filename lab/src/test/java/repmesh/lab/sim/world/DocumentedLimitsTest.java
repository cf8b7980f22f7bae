package repmesh.lab.sim.world;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.sim.world.DirectedMesh.PROMISED_MILLIS;
import static repmesh.lab.sim.world.DirectedMesh.blocking;
import static repmesh.lab.sim.world.DirectedMesh.decide;
import static repmesh.lab.sim.world.DirectedMesh.post;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.custody.Outcome;
import repmesh.core.decision.State;
import repmesh.core.log.Header;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Profile;
import repmesh.core.wire.Message;
import repmesh.testing.KnownBug;

/** Each asserts a promise where the documents name a limit. */
class DocumentedLimitsTest {
  private static final Prefix PREFIX = Prefix.parse("198.51.100.0/24");

  /** The deciding vote is a liar's, and on no disk. The other nodes die before they hear it. */
  @Test
  @KnownBug("L12-restart")
  void aBlockOutlastsAPowerLossThatTakesOneOfItsVotes() {
    DirectedMesh mesh = DirectedMesh.of(16);
    List<Machine> honest = mesh.seats(0, 15);
    Machine first = honest.getFirst();
    Machine liar = mesh.world().machine(15);
    mesh.start(honest);
    post(mesh.seats(1, 4), Kind.ATTACK, PREFIX, 100);
    mesh.pass(3_000);
    mesh.seats(1, 15).forEach(Machine::losePower);
    var vote = new News(List.of(new News.Item(Kind.ATTACK, PREFIX, 100)), List.of());
    var page = mesh.page(liar, Header.origin(liar.number()), mesh.meshMillis(), vote);
    DirectedMesh.send(liar, first, new Message.Relay(List.of(page)));
    mesh.pass(2_000);
    assertThat(DirectedMesh.blocks(first, PREFIX)).as("before the power loss").isTrue();

    first.losePower();
    mesh.start(honest);
    mesh.pass(20_000);

    assertThat(blocking(honest, PREFIX)).as("after it").hasSameSizeAs(honest);
  }

  @Test
  @KnownBug("L12-growth")
  void aMeshThatGrowsOverFivefoldAtOnceHasItsBlocksEverywhere() {
    DirectedMesh mesh = DirectedMesh.started(5);
    World world = mesh.world();
    post(mesh.seats(0, 2), Kind.ATTACK, PREFIX, 90);
    mesh.pass(40_000);

    List<Machine> added = IntStream.range(0, 21).mapToObj(i -> world.addSeat(i % 4, 0)).toList();
    world.machine(0).call(node -> node.enrol(world.roster(), _ -> {}));
    mesh.start(added);
    mesh.pass(PROMISED_MILLIS);

    assertThat(blocking(added, PREFIX)).hasSameSizeAs(added);
  }

  @Test
  @KnownBug("five-of-seven")
  void aMajorityThatComesBackFromACrashOfAllWritesAgain() {
    DirectedMesh mesh = DirectedMesh.started(7);
    mesh.seats(0, 7).forEach(Machine::losePower);
    mesh.start(mesh.seats(0, 5));
    mesh.pass(60_000);

    List<Outcome> outcomes = post(mesh.seats(0, 5), Kind.ATTACK, PREFIX, 100);
    mesh.pass(PROMISED_MILLIS);

    assertThat(outcomes).hasSize(5).allMatch(Outcome.Acknowledged.class::isInstance);
  }

  @Test
  @KnownBug("L20-few")
  void anAttackThatThreeSitesSeeIsBlockedEverywhere() {
    DirectedMesh mesh = DirectedMesh.started(16);

    post(mesh.seats(0, 3), Kind.ATTACK, PREFIX, 100);
    mesh.pass(PROMISED_MILLIS);

    assertThat(blocking(mesh.seats(0, 16), PREFIX)).hasSize(16);
  }

  @Test
  @KnownBug("L20-slow")
  void aSlowAttackThatThreeSitesSeeIsWatchedInALargeMesh() {
    DirectedMesh mesh = large(1);
    mesh.start(mesh.seats(0, 26));
    mesh.pass(20_000);

    for (Machine sensor : mesh.seats(0, 3)) {
      post(List.of(sensor), Kind.ATTACK, PREFIX, 100);
      mesh.pass(3_000);
    }
    mesh.pass(PROMISED_MILLIS);

    assertThat(decide(mesh.world().machine(25), PREFIX).state()).isEqualTo(State.WATCH);
  }

  /** After scaled seed 1119. The other 12 seats die during the stall. */
  @ParameterizedTest
  @ValueSource(ints = {1, 115})
  void aLiftComesWithinTenSecondsOfABareMajoritysStall(int load) {
    DirectedMesh mesh = large(load);
    List<Machine> left = mesh.seats(0, 14);
    mesh.start(mesh.seats(0, 26));
    mesh.pass(20_000);
    post(mesh.seats(0, 26), Kind.ATTACK, PREFIX, 70);
    mesh.pass(15_000);
    assertThat(blocking(left, PREFIX)).hasSameSizeAs(left);
    List<Outcome> outcomes = post(mesh.seats(0, 6), Kind.CLEAR, PREFIX, 100);
    mesh.world().timeline().runUntil(() -> outcomes.size() == 6, 6_000);
    assertThat(outcomes).hasSize(6).allMatch(Outcome.Acknowledged.class::isInstance);

    left.forEach(Machine::pause);
    mesh.seats(14, 26).forEach(Machine::kill);
    mesh.pass(15_000);
    left.forEach(Machine::resume);
    mesh.pass(PROMISED_MILLIS);

    assertThat(blocking(left, PREFIX)).isEmpty();
  }

  /** It follows the rules of a mesh of over 300 seats. */
  private static DirectedMesh large(int load) {
    return new DirectedMesh(
        new World(
            IntStream.range(0, 26).map(seat -> seat % 4).boxed().toList(),
            Rules.DEFAULT.with(Profile.scaledDown(15, 1, load)),
            new Physics(60, 5, 5, 20, false),
            new SplittableRandom(1),
            Trace.NONE));
  }
}
