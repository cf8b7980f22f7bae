package repmesh.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.Hash;
import repmesh.core.host.SideRecord;
import repmesh.core.log.Head;
import repmesh.core.replication.finality.SavedMark;
import repmesh.core.testing.TestMesh;

class KeptPagesTest {
  @Test
  void theListCoversEveryPageInAFewStretchesAndEndsExactlyAtTheLast() {
    TestMesh mesh = TestMesh.ready(3, 1);
    SideRecord file = mesh.node(0).besideKey().sideRecord("another list");
    var kept = new KeptPages(file, (_, _) -> {});
    long[] pages = mesh.random().longs(200, 1, 1_000_000).toArray();
    Arrays.stream(pages).forEach(page -> kept.add(7, page));
    var mark = new SavedMark(new Head(5, Hash.of(new byte[1])), List.of(Hash.NONE));
    kept.save(kept.encode(_ -> mark), () -> {});

    var marks = new TreeMap<Integer, SavedMark>();
    var loaded = new KeptPages(file, marks::put);
    assertThat(marks).isEqualTo(Map.of(7, mark));
    assertThat(loaded.lastPage(7)).isEqualTo(Arrays.stream(pages).max().orElseThrow());
    assertThat(loaded.stretches()).hasSize(4);
    for (long page : pages) {
      assertThat(loaded.stretches()).anyMatch(it -> it.first() <= page && page <= it.last());
    }
  }
}
