package repmesh.core.migration;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.certification.CarriedFindings;
import repmesh.core.log.PageStore;
import repmesh.core.log.StoredPage;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Roster;
import repmesh.core.testing.TestMesh;

/** Disk version 9 keeps the pages that a node only heard without their requests. */
class HeardPagesTest {
  private final TestMesh mesh = TestMesh.ready(3, 1);

  @Test
  void suchAPageIsMergedAndGetsItsRequestsFromAnyFileThatHasThem() {
    mesh.node(0).post("key", new Entry(Kind.ATTACK, Prefix.v4(0x2d000001, 32), Category.SCAN, 100));
    mesh.run(2_000);
    StoredPage whole = Objects.requireNonNull(new PageStore(mesh.node(0).data()).get(0, 1));
    var heard = new StoredPage(whole.page(), List.of());
    assertThat(heard.isWhole()).isFalse();

    assertThat(merged(heard).page().head()).isEqualTo(whole.page().head());
    assertThat(merged(heard, whole).requests()).isEqualTo(whole.requests());
    assertThat(merged(whole, heard).requests()).isEqualTo(whole.requests());
  }

  /** Each page ends the log in one node's file. */
  private StoredPage merged(StoredPage... pages) {
    Roster roster = mesh.founders().roster();
    var merge = new HeadsMerge(roster, mesh.node(0).signatures().verifier());
    for (int node = 0; node < pages.length; node++) {
      var chain =
          new NodeHeads.Chain(null, List.of(pages[node]), List.of(pages[node].page().header()));
      var heads =
          new NodeHeads(roster.meshId(), node, List.of(chain), CarriedFindings.NONE, List.of());
      merge.add(
          "file-" + node, ByteReader.decode(ByteWriter.encode(heads::write), NodeHeads::read));
    }
    byte[] file = ByteWriter.encode(merge.result(Set.of())::write);
    return ByteReader.decode(file, MergedHeads::read).ends().getFirst().lastPages().getFirst();
  }
}
