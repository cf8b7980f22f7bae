package repmesh.lab.sim.world;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.sim.world.DirectedMesh.PROMISED_MILLIS;
import static repmesh.lab.sim.world.DirectedMesh.blocking;
import static repmesh.lab.sim.world.DirectedMesh.post;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.log.Kind;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Profile;
import repmesh.lab.sim.world.Network.Way;

/** Scaled seed 1509. No seat lies, and the mesh follows the rules of a large one. */
class LiftAfterAnOutageTest {
  private static final Prefix PREFIX = Prefix.parse("198.51.100.0/24");

  /** Two drafts in a row wait out a cut, which looks like load. */
  @ParameterizedTest
  @CsvSource({"57, 76, 19", "115, 200, 17"})
  void aLiftThatTwoCutsHeldUpComesWithinTenSecondsOfAMajority(int load, int delay, int up) {
    var mesh =
        new DirectedMesh(
            new World(
                IntStream.range(0, 28).map(seat -> seat % 5).boxed().toList(),
                Rules.DEFAULT.with(Profile.scaledDown(14, 3, load)),
                new Physics(delay, 12, 35, 237, false),
                new SplittableRandom(1),
                Trace.NONE));
    mesh.start(mesh.seats(0, 28));
    mesh.pass(20_000);
    post(mesh.seats(0, 28), Kind.ATTACK, PREFIX, 70);
    mesh.pass(20_000);
    assertThat(blocking(mesh.seats(0, 28), PREFIX)).hasSize(28);
    post(mesh.seats(0, 8), Kind.CLEAR, PREFIX, 100);
    mesh.pass(1_000);

    Network network = mesh.world().network();
    Runnable healFirst = network.cut(mesh.seats(0, 14), Way.BOTH);
    mesh.pass(5_000);
    healFirst.run();
    mesh.pass(600);
    network.cut(mesh.seats(up, 28), Way.BOTH);
    Runnable heal = network.cut(mesh.seats(0, up / 2), Way.BOTH);
    mesh.pass(20_000);
    heal.run();
    mesh.pass(PROMISED_MILLIS);

    assertThat(blocking(mesh.seats(0, up), PREFIX)).isEmpty();
  }
}
