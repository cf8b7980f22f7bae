package repmesh.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import repmesh.core.decision.state.State;
import repmesh.core.gossip.PagePace;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

class PagePaceTest {
  private final TestMesh mesh = TestMesh.ready(7, 1);
  private final TreeSet<Long> signedMillis = new TreeSet<>();
  private final List<List<Outcome>> answers = new ArrayList<>();

  @Test
  void theLongestGapTakesOneSignatureAndKeepsTheMeshWorking() {
    mesh.nodes().forEach(node -> node.core().pace().set(PagePace.MOST_SET_MILLIS));
    post(2_000);
    signedMillis.clear();

    post(30_000);

    assertThat(signedMillis).hasSizeBetween(19, 22);
    mesh.run(5_000);
    assertThat(answers).allMatch(it -> it.getFirst() instanceof Outcome.Acknowledged);
    assertThat(mesh.nodes())
        .allMatch(node -> node.conditions().size() == 1)
        .allMatch(node -> node.stateOf(prefix(answers.size() - 1)) == State.BLOCK);
  }

  @Test
  void aNodeDoesNotTakeTheLongestGapForItsOwnLateness() {
    mesh.nodes().forEach(node -> node.core().pace().set(PagePace.MOST_SET_MILLIS));
    mesh.delay(100);
    mesh.node(0).flood();
    mesh.run(10_000);
    var sweeps = new int[7];
    mesh.filter((from, _, frame) -> {
      sweeps[from] += Writes.is(MessageType.SWEEP, frame) ? 1 : 0;
      return true;
    });

    mesh.run(30_000);

    assertThat(sweeps[0]).isGreaterThan(sweeps[1] * 3 / 4);
  }

  @Test
  void aMeshSignsLessOftenWhileOverAFifthOfItCannotKeepUp() {
    post(5_000);
    int prompt = signedMillis.size();

    mesh.nodes().subList(0, 2).forEach(node -> node.takeForEachFrame(20));
    post(5_000);
    signedMillis.clear();
    post(5_000);
    assertThat(signedMillis).hasSizeLessThan(7);

    mesh.nodes().forEach(node -> node.takeForEachFrame(0));
    post(30_000);
    signedMillis.clear();
    post(5_000);
    assertThat(signedMillis).hasSizeGreaterThan(prompt * 9 / 10);
  }

  private void post(long millis) {
    for (long left = millis; left > 0; left -= 100) {
      var entry = new Entry(Kind.ATTACK, prefix(answers.size()), Category.OTHER, Entry.CERTAIN);
      List<Outcome> answer = List.of();
      for (TestNode node : mesh.nodes()) {
        answer = node.post(null, entry);
      }
      answers.add(answer);
      mesh.run(100);
      signedMillis.add(mesh.node(0).core().meshMillis() - mesh.node(0).core().silenceMillis(0));
    }
  }

  private static Prefix prefix(int number) {
    return Prefix.v4((11 << 24) + (number << 8), 24);
  }
}
