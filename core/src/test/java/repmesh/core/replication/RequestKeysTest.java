package repmesh.core.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.replication.Writes.awaitWritable;
import static repmesh.core.replication.Writes.numbers;
import static repmesh.core.replication.Writes.post;
import static repmesh.core.replication.Writes.synced;
import static repmesh.core.replication.Writes.verdict;

import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.log.StoredPage;
import repmesh.core.replication.finality.Finality;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Rules;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;

/** Among 101 seats a log has holders besides its witnesses, and those keep no requests' keys. */
class RequestKeysTest {
  @Test
  void aWipedAuthorRefusesARetryWhileNoWitnessIsUpAndThenAnswersItAsBefore() {
    var mesh = new TestMesh(101, 1, Rules.DEFAULT);
    mesh.nodes().forEach(TestNode::start);
    awaitWritable(mesh, 0);
    assertThat(post(mesh, 0, "key", verdict(1))).isEqualTo(numbers(1, 1));
    mesh.run(2_000);
    Directory directory = mesh.node(0).core().directory();
    List<TestNode> withKeys = mesh.nodes().stream().filter(RequestKeysTest::hasKeys).toList();
    assertThat(withKeys).allMatch(node -> Finality.holdsWhole(directory, node.number(), 0));
    assertThat(Writes.holders(mesh, 0, 1)).hasSizeGreaterThan(withKeys.size());

    withKeys.forEach(TestNode::kill);
    mesh.node(0).data().wipe();
    mesh.node(0).start();
    mesh.run(3_000);
    assertThat(post(mesh, 0, "key", verdict(1))).isNotEqualTo(numbers(2, 2));

    withKeys.getLast().start();
    mesh.run(5_000);
    assertThat(post(mesh, 0, "key", verdict(1))).isEqualTo(numbers(1, 1));
    assertThat(post(mesh, 0, "another key", verdict(2))).isEqualTo(numbers(2, 2));
  }

  @Test
  void anAuthorWhoseFileOfKeysIsLostStartsAndAnswersEveryRetryAsBefore() {
    var mesh = TestMesh.ready(4, 1);
    TestNode author = mesh.node(0);
    for (int seq = 1; seq <= 80; seq++) {
      assertThat(post(mesh, 0, "key " + seq, verdict(seq))).isEqualTo(numbers(seq, seq));
      // A start has the tail written anew, with the keys that the file still lacks.
      if (seq == 70 || seq == 75) {
        author.kill();
        author.start();
        awaitWritable(mesh, 0);
      }
    }

    author.kill();
    author.besideKey().sideRecord("keys").save(new byte[0], () -> {});
    mesh.run(1_000);
    author.start();
    awaitWritable(mesh, 0);

    for (int seq = 1; seq <= 81; seq++) {
      assertThat(post(mesh, 0, "key " + seq, verdict(seq))).isEqualTo(numbers(seq, seq));
    }
  }

  private static boolean hasKeys(TestNode node) {
    StoredPage stored = synced(node, 0, 1);
    return stored != null && stored.isWhole();
  }
}
