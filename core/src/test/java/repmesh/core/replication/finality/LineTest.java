package repmesh.core.replication.finality;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.Hash;
import repmesh.core.log.Head;
import repmesh.core.log.PageStore;
import repmesh.core.testing.MemoryFolder;

class LineTest {
  private final PageStore noPages = new PageStore(new MemoryFolder(Runnable::run));

  @Test
  void aReceiptSavesTheOldestPagesAndAFinalHeadThatIsNotSavedYet() {
    var line = new Line(0, noPages);
    line.resume(new SavedMark(head(20), List.of(), List.of(head(1), head(2), head(3))), 0);
    line.makeFinal(head(2), 0);

    var afterAPowerCut = new Line(0, noPages);
    afterAPowerCut.resume(line.toSave(), 0);

    assertThat(afterAPowerCut.at(2)).isEqualTo(head(2));
    assertThat(afterAPowerCut.at(3)).isEqualTo(head(3));
  }

  private static Head head(long number) {
    return new Head(number, new Hash(number, 0, 0, 0));
  }
}
