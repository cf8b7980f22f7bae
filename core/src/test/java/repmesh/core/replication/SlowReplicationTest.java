package repmesh.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.testing.TestMesh;

class SlowReplicationTest {
  private static final int SEATS = 20;

  /** A page for each post would take more frames than the nodes can read. */
  @Test
  void nodesThatAreShortOfCpuSignFewerPagesAndAcknowledgeEveryPost() {
    TestMesh mesh = TestMesh.ready(SEATS, 1);
    mesh.nodes().forEach(node -> node.takeForEachFrame(17));
    var outcomes = new ArrayList<List<Outcome>>();

    for (int post = 0; post < 40 * SEATS; post++) {
      outcomes.add(mesh.node(post % SEATS).post(null, Writes.verdict(post)));
      mesh.run(500 / SEATS);
    }

    assertThat(outcomes).allMatch(it -> Writes.answer(mesh, it) instanceof Outcome.Acknowledged);
  }

  @Test
  void anAuthorThatIsBehindAsksNobodyAgainWhileEnoughReceiptsWaitToBeRead() {
    var author = new LoneAuthor(0, _ -> true, _ -> true);
    author.readEachSecond(320);

    assertThat(author.storesWithin(8_000)).isTrue();
    assertThat(author.timeouts()).isZero();
  }

  /**
   * A page takes nine tenths of the holders, and so of all cells' receipts: over 8 s of reading.
   */
  @Test
  void norIfEachTagCostsAsMuchAsAFrame() {
    var author = new LoneAuthor(0, _ -> true, _ -> true);
    author.readEachSecond(320);
    author.chargeEachTag();

    assertThat(author.storesWithin(9_000)).isTrue();
    assertThat(author.timeouts()).isZero();
  }

  @Test
  void itStillTurnsToOtherSeatsIfAThirdAreSilent() {
    var author = new LoneAuthor(0, seat -> seat % 3 != 1, seat -> seat % 3 != 1);
    author.readEachSecond(320);
    author.chargeEachTag();

    assertThat(author.storesWithin(3_000)).isFalse();
    assertThat(author.timeouts()).isPositive();
    assertThat(author.storesWithin(30_000)).isTrue();
  }
}
