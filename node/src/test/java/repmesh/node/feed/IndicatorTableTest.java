package repmesh.node.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.Hash;
import repmesh.core.decision.state.Block;
import repmesh.core.log.entry.Prefix;

final class IndicatorTableTest {
  private static final Block BLOCK = new Block(Prefix.parse("198.51.100.0/24"), 1_000, 9_000);

  private final IndicatorTable table = new IndicatorTable(Hash.NONE);
  private long seenMicros;

  @Test
  void aPollerGetsEachChangeOnceAndNoRevokedIndicatorReturns() {
    UUID first = news(BLOCK).getFirst().id();
    assertThat(news(BLOCK)).isEmpty();

    var renewed = new Block(BLOCK.prefix(), 1_000, 20_000);
    assertThat(news(renewed))
        .singleElement()
        .matches(it -> it.id().equals(first) && it.block().equals(renewed));
    assertThat(news()).singleElement().matches(it -> it.id().equals(first) && it.hasEnded());
    assertThat(news(renewed))
        .singleElement()
        .matches(it -> !it.id().equals(first) && !it.hasEnded());

    table.beginWalk(TimeUnit.DAYS.toMillis(3));
    table.see(renewed);
    table.endWalk();
    assertThat(table.after(0)).hasSize(1);
  }

  private List<Indicator> news(Block... blocks) {
    table.beginWalk(2_000);
    List.of(blocks).forEach(table::see);
    table.endWalk();
    List<Indicator> news = List.copyOf(table.after(seenMicros));
    news.forEach(it -> seenMicros = it.addedMicros());
    return news;
  }
}
