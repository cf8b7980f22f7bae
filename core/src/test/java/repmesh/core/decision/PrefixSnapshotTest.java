package repmesh.core.decision;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.testing.TestMesh;

final class PrefixSnapshotTest {
  @Test
  void eachPrefixIsVisitedOnceInShortStepsWhileItsStateChanges() {
    TestMesh mesh = TestMesh.ready(16, 1);
    Entry[] verdicts =
        IntStream.range(0, 20)
            .mapToObj(i ->
                new Entry(Kind.ATTACK, Prefix.v4((45 << 24) + (i << 8), 24), Category.SCAN, 100))
            .toArray(Entry[]::new);
    mesh.node(0).post(null, verdicts);
    mesh.run(1_000);
    PrefixSnapshot snapshot =
        mesh.node(0).core().decisions().snapshot(Set.of(State.LOCAL, State.BLOCK));
    IntStream.range(1, 5).forEach(seat -> mesh.node(seat).post(null, verdicts));
    var visited = new ArrayList<Prefix>();

    for (int steps = 1; snapshot.visit(3, visited::add); steps++) {
      assertThat(visited).hasSizeLessThanOrEqualTo(3 * steps);
      mesh.run(500);
    }

    assertThat(visited)
        .containsExactlyElementsOf(Stream.of(verdicts).map(Entry::prefix).toList())
        .allMatch(prefix -> mesh.node(0).stateOf(prefix) == State.BLOCK);
  }
}
