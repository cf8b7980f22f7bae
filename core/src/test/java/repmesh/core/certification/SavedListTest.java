package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.testing.MemoryFolder;

class SavedListTest {
  private static final byte[] PADDING = new byte[1 << 20];

  private final MemoryFolder folder = new MemoryFolder(Runnable::run);

  @Test
  void aListThatOutgrowsOneValueIsSavedWholeAndShrinksAgain() {
    for (int items : List.of(70, 5, 40, 0)) {
      new SavedList(folder, "list")
          .save(
              IntStream.range(0, items)
                  .mapToObj(i ->
                      out -> {
                        out.number(i);
                        out.bytes(PADDING);
                      }));

      assertThat(load()).isEqualTo(IntStream.range(0, items).boxed().toList());
      assertThat(folder.backup().values().values()).allMatch(value -> value.length < 34 << 20);
    }
  }

  private List<Integer> load() {
    var items = new ArrayList<Integer>();
    new SavedList(folder, "list")
        .load(in -> {
          items.add(in.integer());
          in.skip(in.integer());
        });
    return items;
  }
}
