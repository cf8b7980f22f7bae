package repmesh.core.host;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AnswerWindowTest {
  private long nowMillis;

  private final AnswerWindow window =
      new AnswerWindow(
          new Clock() {
            @Override
            public long uptimeMillis() {
              return nowMillis;
            }

            @Override
            public long wallMillis() {
              return nowMillis;
            }
          });

  @Test
  void aThinLinkHasRoomForOneAnswerAndTimeToBringIt() {
    answer(1, 100_000, 4_000);

    assertThat(window.asked(1, 2)).isBetween(4_000L, 10_000L);
    assertThat(window.hasRoom(0)).isFalse();
    assertThat(window.batchBytes()).isEqualTo(32 << 10);
  }

  @Test
  void aQuestionThatWasAskedInAJamIsDueOnceTheLinkIsFree() {
    answer(1, 10_000, 4_000);
    long askedMillis = nowMillis;
    assertThat(window.askedUrgently(1, 2)).isGreaterThan(5_000);
    assertThat(window.dueMillis(1, 2)).isGreaterThan(askedMillis + 5_000);

    answer(2, 100_000, 100);

    assertThat(window.dueMillis(1, 2)).isLessThan(askedMillis + 500);
  }

  @Test
  void aSlowLiarDoesNotNarrowAWideLink() {
    answer(1, 250_000, 20);
    answer(2, 10_000, 5_000);

    assertThat(window.asked(1, 2)).isZero();
    assertThat(window.hasRoom(100)).isTrue();
  }

  @Test
  void aSilentHolderGivesItsRoomBack() {
    long waitMillis = window.asked(1, 1);
    assertThat(window.hasRoom(0)).isFalse();
    nowMillis += waitMillis + 500;

    assertThat(waitMillis).isEqualTo(1_000);
    assertThat(window.hasRoom(0)).isTrue();
  }

  @Test
  void answersThatWaitedForCpuDoNotNarrowALinkThatBringsMuchElse() {
    window.received(2_000_000);
    answer(1, 32_000, 1_000);

    assertThat(window.bytes()).isEqualTo(500_000);
  }

  @Test
  void anAnswerThatIsExpectedToBeLargeKeepsItsRoomAndItsTimeAmongSmallOnes() {
    answer(1, 100_000, 500);
    for (int i = 0; i < 10; i++) {
      answer(1, 100, 50);
    }

    assertThat(window.askedUrgently(1, 2, window.bytes() + 1)).isBetween(990L, 1_010L);
    assertThat(window.hasRoom(0)).isFalse();
  }

  private void answer(int peer, int bytes, long afterMillis) {
    window.asked(peer, 1);
    nowMillis += afterMillis;
    window.answered(peer, 1, bytes);
    window.tick(0);
  }
}
