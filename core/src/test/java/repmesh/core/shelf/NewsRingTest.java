package repmesh.core.shelf;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NewsRingTest {
  private static final int BYTES = 256 << 10;

  private final NewsRing ring = new NewsRing(BYTES);

  @Test
  void itHoldsTheLastPagesOfEachLogAsTheyWerePutAndNoMoreThanFit() {
    var random = new SplittableRandom(1);
    List<List<byte[]>> logs = Stream.<List<byte[]>>generate(ArrayList::new).limit(9).toList();
    for (long now = 0; now < 60_000; now += random.nextInt(20)) {
      int log = random.nextInt(logs.size());
      var page = new byte[1 + random.nextInt(random.nextInt(40) == 0 ? 20_000 : 600)];
      random.nextBytes(page);
      logs.get(log).add(page);
      ring.put(log, logs.get(log).size(), page, now);
      if (random.nextInt(50) == 0) {
        assertHoldsTheEndsOf(logs);
      }
    }
  }

  @Test
  void aFlooderPushesOutOnlyItsOwnYoungPages() {
    for (int page = 1; page <= 100; page++) {
      long now = page * 40L;
      ring.put(1, page, new byte[500], now);
      ring.put(2, page, new byte[50_000], now);
    }

    assertThat(ring.ceiling(1, 1)).isEqualTo(1);
    assertThat(ring.ceiling(2, 1)).isGreaterThan(90);
  }

  @Test
  void aLoneFloodersYoungPagesOutlastTheOldOnesOfOthersButNotTheirLast() {
    for (int page = 1; page <= 100; page++) {
      ring.put(1, page, new byte[1_000], 0);
    }
    for (int page = 1; page <= 20; page++) {
      ring.put(2, page, new byte[10_000], NewsRing.YOUNG_MILLIS + 1);
    }

    assertThat(ring.ceiling(1, 1)).isEqualTo(100);
    assertThat(ring.ceiling(2, 1)).isEqualTo(1);
  }

  @Test
  void aJumpDropsWhatCameBefore() {
    ring.put(1, 1, new byte[] {1}, 0);
    ring.put(1, 1L << 40, new byte[] {2}, 0);

    assertThat(ring.get(1, 1)).isNull();
    assertThat(ring.get(1, 1L << 40)).containsExactly(2);
  }

  private void assertHoldsTheEndsOf(List<List<byte[]>> logs) {
    int bytes = 0;
    for (int log = 0; log < logs.size(); log++) {
      List<byte[]> pages = logs.get(log);
      assertThat(ring.highest(log)).isEqualTo(pages.size());
      for (long number = ring.ceiling(log, 1); number > 0; number = ring.ceiling(log, number + 1)) {
        assertThat(ring.get(log, number)).isEqualTo(pages.get((int) number - 1));
        bytes += pages.get((int) number - 1).length;
      }
    }
    assertThat(bytes).isLessThanOrEqualTo(BYTES);
  }
}
