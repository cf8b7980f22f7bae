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
import repmesh.core.testing.MemoryFolder;
import repmesh.core.testing.TestMesh;

class KeptPagesTest {
  @Test
  void gapsBeyondTheMarkStayOpenAndAreLimited() {
    var kept = new KeptPages(new MemoryFolder(Runnable::run).sideRecord("kept"), (_, _) -> {});
    for (long page = 1; kept.hasRoomFor(7, page, 10); page += 2) {
      kept.add(7, page, 10);
    }
    assertThat(kept.stretches()).hasSize(33).startsWith(new KeptPages.Stretch(7, 1, 11));
    assertThat(kept.ceiling(7, 12)).isEqualTo(13);
    assertThat(kept.hasRoomFor(7, kept.lastPage(7) + 1, 10)).isTrue();
  }

  @Test
  void theListCoversEveryPageInAFewStretchesAndEndsExactlyAtTheLast() {
    TestMesh mesh = TestMesh.ready(3, 1);
    SideRecord file = mesh.node(0).besideKey().sideRecord("another list");
    var kept = new KeptPages(file, (_, _) -> {});
    long[] pages = mesh.random().longs(200, 1, 1_000_000).toArray();
    Arrays.stream(pages).forEach(page -> kept.add(7, page, 1_000_000));
    var mark = new SavedMark(new Head(5, Hash.of(new byte[1])), List.of(Hash.NONE));
    kept.save(_ -> mark, () -> {});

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
