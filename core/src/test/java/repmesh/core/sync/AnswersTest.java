package repmesh.core.sync;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AnswersTest {
  private static final int LIARS = 50;
  private static final Sample SAMPLE =
      new Sample(IntArrayList.toList(IntStream.range(0, 128)), LIARS);

  private final Answers answers = new Answers(SAMPLE, 3_000);

  @Test
  void liarsCannotFillMemoryOrMakeTheSlicesThinner() {
    answer(0, LIARS / 2, 8 << 20);
    answer(LIARS / 2, LIARS, 1 << 20);
    answer(LIARS, 128, 8 << 10);

    assertThat(answers.contents()).allMatch(content -> content.length <= 1 << 20);
    assertThat(answers.areTooLarge()).isFalse();
    assertThat(answers.partsThatFit(1)).isEqualTo(8);
  }

  @Test
  void liarsCannotMakeTheSlicesThicker() {
    answer(0, LIARS, 0);
    answer(LIARS, 2 * LIARS + 1, 128 << 10);

    assertThat(answers.partsThatFit(4)).isEqualTo(2);
  }

  @Test
  void lessIsAskedForOnceAnHonestAnswerIsTooLarge() {
    answer(0, LIARS + 1, 2 << 20);

    assertThat(answers.areTooLarge()).isTrue();
  }

  private void answer(int fromPeer, int toPeer, int bytes) {
    var content = new byte[bytes];
    IntStream.range(fromPeer, toPeer).forEach(peer -> answers.take(peer, content));
  }
}
