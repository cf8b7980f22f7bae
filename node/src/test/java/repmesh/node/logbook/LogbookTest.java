package repmesh.node.logbook;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class LogbookTest {
  private final CapturedLog lines = new CapturedLog();
  private long nowNanos = -5;
  private final Logbook log = lines.logbook(() -> nowNanos);

  @Test
  void aFloodGivesABurstAndThenALineAMinuteThatCountsTheRest() {
    for (int i = 0; i < 1_000; i++) {
      log.warn("peer {} is rude", i);
    }
    assertThat(lines.take()).hasSize(Logbook.BURST_LINES).startsWith("WARN peer 0 is rude");
    nowNanos += Logbook.LINE_NANOS;
    log.warn("peer {} is rude", "a");
    log.warn("peer {} is rude", "b");
    assertThat(lines.take()).containsExactly("WARN peer a is rude [990 such lines were left out]");
  }

  @Test
  void aFloodOfOneKindHidesNoOther() {
    for (int i = 0; i < 1_000; i++) {
      log.warn("peer {} is rude", i);
    }
    log.error("the disk has failed");
    assertThat(lines.take()).endsWith("ERROR the disk has failed");
  }

  @Test
  void aLongQuietEarnsOneBurstAndNoMore() {
    log.info("line {}", 0);
    nowNanos += 1_000 * Logbook.LINE_NANOS;
    for (int i = 0; i < 1_000; i++) {
      log.info("line {}", i);
    }
    assertThat(lines.take()).hasSize(1 + Logbook.BURST_LINES);
  }
}
