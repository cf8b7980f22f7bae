package repmesh.core.replication.finality;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.bytes.Hash;
import repmesh.core.gossip.PageSigner;
import repmesh.core.log.Head;
import repmesh.core.log.PageStore;
import repmesh.core.roster.Rules;
import repmesh.core.testing.MemoryFolder;
import repmesh.core.testing.TestMesh;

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

  /** Whatever turns final or proved meanwhile, the list knows what the whole mark would say. */
  @ParameterizedTest
  @ValueSource(ints = {2, 8, 30, 1_000})
  void aListOfStepsKnowsEveryPageThatAWholeMarkWould(int pagesToAFinalHead) {
    var random = new SplittableRandom(pagesToAFinalHead);
    var signer = new PageSigner(new TestMesh(3, 1, Rules.DEFAULT).founders().roster(), 0);
    var line = new Line(0, noPages);
    SavedMark listed = SavedMark.NONE;
    for (int n = 1; n <= 600; n++) {
      line.heard(signer.next(n * 1_000L, List.of(PageSigner.accusation(n))), 33, 0);
      Head earlier = line.inMemory(n - random.nextInt(Math.min(n, 20)));
      if (earlier != null && random.nextInt(pagesToAFinalHead) == 0) {
        line.prove(earlier);
        if (random.nextBoolean() && earlier.number() > line.finalHead().number()) {
          line.makeFinal(earlier, 0);
        }
      }
      if (random.nextInt(3) > 0) {
        List<Hash> steps = line.stepsToList();
        listed = steps == null ? line.toList() : listed.after(steps);
        assertThat(listed.head()).isEqualTo(line.mark());
        assertThat(pagesAfterAStart(listed)).containsAll(pagesAfterAStart(line.toSave()));
      }
    }
  }

  private List<Head> pagesAfterAStart(SavedMark saved) {
    var line = new Line(0, noPages);
    line.resume(saved, 0);
    return LongStream.rangeClosed(1, saved.head().number())
        .mapToObj(line::inMemory)
        .filter(Objects::nonNull)
        .toList();
  }

  private static Head head(long number) {
    return new Head(number, new Hash(number, 0, 0, 0));
  }
}
