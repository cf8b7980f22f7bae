package repmesh.lab.sim.world;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.sim.world.DirectedMesh.PROMISED_MILLIS;
import static repmesh.lab.sim.world.DirectedMesh.blocking;
import static repmesh.lab.sim.world.DirectedMesh.post;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.log.Bulletin;
import repmesh.core.log.Header;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Profile;
import repmesh.core.wire.Message;

/** Two seats complete a renewal while a lift waits, and are retired before most have heard them. */
class HalfHeardRenewalTest {
  private static final Prefix ATTACKER = Prefix.parse("198.51.100.0/24");

  /** A sample of 15 starts the lane with 6 members, and one of 128 with every seat. */
  @ParameterizedTest
  @CsvSource({"15, 8", "15, 9", "128, 12"})
  void nodesAgreeWithinTenSeconds(int sampleSize, int holders) {
    var world =
        new World(
            IntStream.range(0, 25).map(seat -> seat % 4).boxed().toList(),
            Rules.DEFAULT.with(Profile.scaledDown(sampleSize, 1, 150)),
            new Physics(100, 5, 5, 20, false),
            new SplittableRandom(1),
            Trace.NONE);
    var mesh = new DirectedMesh(world);
    List<Machine> staying = mesh.seats(0, 23);
    mesh.start(staying);
    mesh.pass(PROMISED_MILLIS);
    post(mesh.seats(17, 23), Kind.ATTACK, ATTACKER, 100);
    mesh.pass(8_000);
    post(mesh.seats(4, 8), Kind.CLEAR, ATTACKER, 100);
    mesh.pass(8_000);
    post(mesh.seats(19, 23), Kind.ATTACK, ATTACKER, 100);
    mesh.pass(8_000);
    post(mesh.seats(0, 3), Kind.CLEAR, ATTACKER, 100);
    mesh.pass(2_000);

    var accusation = new News(List.of(new News.Item(Kind.ATTACK, ATTACKER, 100)), List.of());
    for (Machine leaving : mesh.seats(23, 25)) {
      Bulletin page =
          mesh.page(leaving, Header.origin(leaving.number()), mesh.meshMillis(), accusation);
      mesh.seats(23 - holders, 23)
          .forEach(it -> DirectedMesh.send(leaving, it, new Message.Relay(List.of(page))));
    }
    mesh.pass(60);
    mesh.seats(23, 25).forEach(world::retire);
    staying.forEach(it -> it.call(node -> node.enrol(world.roster(), _ -> {})));

    long splitMillis = 0;
    for (long millis = 0; millis < 4 * PROMISED_MILLIS; millis += 100) {
      mesh.pass(100);
      splitMillis += blocking(staying, ATTACKER).size() % staying.size() == 0 ? 0 : 100;
    }
    assertThat(splitMillis).isLessThan(PROMISED_MILLIS);
    assertThat(staying).allMatch(DirectedMesh::isFresh);
  }
}
