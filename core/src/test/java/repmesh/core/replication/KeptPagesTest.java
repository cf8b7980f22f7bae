package repmesh.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
  void theListCoversEveryPageInAFewStretchesAndEndsExactlyAtTheLast() {
    TestMesh mesh = TestMesh.ready(3, 1);
    SideRecord file = mesh.node(0).besideKey().sideRecord("another list");
    var kept = new KeptPages(file, (_, _) -> {});
    long[] pages = mesh.random().longs(200, 1, 1_000_000).toArray();
    Arrays.stream(pages).forEach(page -> kept.add(7, page));
    var mark = new SavedMark(new Head(5, Hash.of(new byte[1])), List.of(Hash.NONE));
    kept.prepare(List.of(7), _ -> mark, _ -> null).accept(() -> {});

    var marks = new TreeMap<Integer, SavedMark>();
    var loaded = new KeptPages(file, marks::put);
    assertThat(marks).isEqualTo(Map.of(7, mark));
    assertThat(loaded.lastPage(7)).isEqualTo(Arrays.stream(pages).max().orElseThrow());
    assertThat(loaded.stretches()).hasSize(4);
    for (long page : pages) {
      assertThat(loaded.stretches()).anyMatch(it -> it.first() <= page && page <= it.last());
    }
  }

  @Test
  void aRoundAppendsOneHashForALogAndTheFileStaysSmall() {
    SideRecord file = new MemoryFolder(Runnable::run).sideRecord("list");
    var kept = new KeptPages(file, (_, _) -> {});
    int longest = 0;
    for (long page = 1; page <= 3_000; page++) {
      var head = new Head(page, new Hash(page, 0, 0, 0));
      int before = Objects.requireNonNullElse(file.load(), new byte[0]).length;
      kept.add(7, page);
      kept.prepare(List.of(7), _ -> new SavedMark(head), _ -> List.of(head.hash()))
          .accept(() -> {});
      int after = Objects.requireNonNull(file.load()).length;
      assertThat(after - before).isLessThan(48);
      longest = Math.max(longest, after);
    }

    var marks = new TreeMap<Integer, SavedMark>();
    assertThat(new KeptPages(file, marks::put).lastPage(7)).isEqualTo(3_000);
    assertThat(marks.firstEntry().getValue().head())
        .isEqualTo(new Head(3_000, new Hash(3_000, 0, 0, 0)));
    assertThat(longest).isLessThan(70_000);
  }
}
