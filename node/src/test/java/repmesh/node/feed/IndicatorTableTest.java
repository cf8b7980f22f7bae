package repmesh.node.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import repmesh.core.bytes.Hash;
import repmesh.core.decision.state.Block;
import repmesh.core.log.entry.Prefix;

final class IndicatorTableTest {
  private static final Block BLOCK = new Block(Prefix.parse("198.51.100.0/24"), 1_000, 9_000);

  private IndicatorTable table = new IndicatorTable(Hash.NONE);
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
    table.see(renewed, false);
    table.endWalk();
    assertThat(table.after(0)).hasSize(1);
  }

  @Test
  void anIndicatorOutlastsRestartsThatRedateItsBlockOrTearTheFile(@TempDir Path folder)
      throws IOException {
    Path path = folder.resolve("indicators");
    IndicatorFile file = restart(path);
    UUID id = news(BLOCK).getFirst().id();
    file.save();
    Files.writeString(path, id + " 198.51.", StandardOpenOption.APPEND);

    file = restart(path);
    assertThat(news(new Block(BLOCK.prefix(), 1_200, 9_000))).isEmpty();
    news(new Block(BLOCK.prefix(), 1_200, 9_500));
    file.save();
    assertThat(news()).singleElement().matches(it -> it.id().equals(id) && it.hasEnded());
    file.save();
    List<Indicator> published = List.copyOf(table.after(0));

    restart(path);
    assertThat(table.after(0)).containsExactlyElementsOf(published);
    assertThat(news(BLOCK)).singleElement().matches(it -> !it.id().equals(id));
  }

  @Test
  void allBlocksMayEndAtOnceAndTheirRevocationsStayBounded() {
    table = new IndicatorTable(Hash.NONE, 10);
    Block[] blocks =
        IntStream.range(0, 50)
            .mapToObj(i -> new Block(Prefix.v4(i << 8, 24), 1_000, 9_000))
            .toArray(Block[]::new);
    for (int i = 0; i < 3; i++) {
      news(blocks);
      assertThat(news()).hasSize(50).allMatch(Indicator::hasEnded);
    }
    assertThat(table.size()).isEqualTo(60);

    table.beginWalk(9_000);
    table.endWalk();
    assertThat(table.size()).isEqualTo(10);
  }

  @Test
  void aFileThatCannotBeReadIsNotTakenForEmpty(@TempDir Path folder) {
    assertThatThrownBy(() -> restart(folder)).isInstanceOf(IOException.class);
  }

  private IndicatorFile restart(Path path) throws IOException {
    var file = new IndicatorFile(path, Hash.NONE);
    table = file.table();
    return file;
  }

  private List<Indicator> news(Block... blocks) {
    table.beginWalk(2_000);
    List.of(blocks).forEach(block -> table.see(block, false));
    table.endWalk();
    List<Indicator> news = List.copyOf(table.after(seenMicros));
    news.forEach(it -> seenMicros = it.addedMicros());
    return news;
  }
}
