package repmesh.core.replication.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.log.PageStore;
import repmesh.core.log.StoredPage;
import repmesh.core.roster.Rules;
import repmesh.core.testing.TestMesh;

class ProofTest {
  private static final int PAGES = 40;

  private final TestMesh mesh = new TestMesh(3, 1, Rules.DEFAULT);
  private final Thief author = lineAt(1);
  private final Thief rival = lineAt(2);

  @Test
  void everySpanHasAProofThatHoldsForItsAnchorAndStartAlone() {
    for (int first = 1; first <= PAGES; first++) {
      for (int last = first; last <= PAGES; last++) {
        Span span = Span.pages(first, last);
        Proof proof = prove(1, author, span);
        assertThat(proof.pages()).hasSize(last - first + 1);
        assertThat(proof.holds(author.head(), span)).isTrue();
        assertThat(proof.holds(rival.head(), span)).isFalse();
        assertThat(proof.holds(author.head(), Span.pages(first - 1, last))).isFalse();
        assertThat(proof.holds(author.head(), Span.pages(first + 1, last)))
            .isEqualTo(first == PAGES);
      }
    }
  }

  @Test
  void noPageCanBeLeftOutOrSwapped() {
    Span span = Span.pages(3, 12);
    Proof proof = prove(1, author, span);
    List<StoredPage> forged = prove(2, rival, span).pages();
    for (int i = 0; i < forged.size(); i++) {
      var pages = new ArrayList<>(proof.pages());
      pages.set(i, forged.get(i));
      assertThat(new Proof(0, proof.path(), pages).holds(author.head(), span)).isFalse();
      pages.remove(i);
      assertThat(new Proof(0, proof.path(), pages).holds(author.head(), span)).isFalse();
    }
  }

  private Proof prove(int disk, Thief signer, Span span) {
    return new Prover(
            new PageStore(mesh.node(disk).data()),
            new AskProof(0, 0, signer.head(), span, Prover.BATCH_BYTES))
        .prove();
  }

  private Thief lineAt(int disk) {
    var signer = new Thief(mesh, 0, 0);
    IntStream.range(0, PAGES).forEach(_ -> signer.forge());
    mesh.node(disk).kill();
    signer.plant(disk);
    return signer;
  }
}
