package repmesh.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.MeshCore;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.testing.TestMesh;
import repmesh.testing.KnownBug;

/** All seats are in each other's reach, but most have few links. */
class SparseLinksTest {
  private static final Entry[] LARGEST =
      IntStream.range(0, MeshCore.MAX_REQUEST)
          .mapToObj(
              i -> new Entry(Kind.ATTACK, new Prefix(true, 1L << 61, i, 128), Category.SCAN, 1))
          .toArray(Entry[]::new);

  @ParameterizedTest
  @ValueSource(ints = {7, 20})
  void everySeatOfAStarAcknowledgesTheBusiestUsualRate(int seats) {
    TestMesh mesh = TestMesh.ready(seats, 1);
    mesh.connect((one, other) -> one == 0 || other == 0);
    mesh.run(15_000);
    var outcomes = new ArrayList<List<Outcome>>();

    for (int post = 0; post < 10; post++) {
      IntStream.range(1, seats).forEach(seat -> outcomes.add(mesh.node(seat).post(null, LARGEST)));
      mesh.run(7_000);
      assertThat(outcomes).allMatch(it -> it.getFirst() instanceof Outcome.Acknowledged);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 0})
  @KnownBug(value = "detours-run-out", cases = "0")
  void everySeatOfALineAcknowledges(int seat) {
    TestMesh mesh = TestMesh.ready(7, 1);
    mesh.connect((one, other) -> Math.abs(one - other) <= 1);
    mesh.run(15_000);

    List<Outcome> outcome = mesh.node(seat).post(null, Writes.verdict(1));
    mesh.run(6_000);

    assertThat(outcome).containsExactly(new Outcome.Acknowledged(1, 1));
  }
}
