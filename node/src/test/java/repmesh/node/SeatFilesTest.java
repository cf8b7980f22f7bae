package repmesh.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import repmesh.core.roster.Charter;
import repmesh.core.roster.Key;
import repmesh.core.roster.Roster;
import repmesh.node.config.SideFile;
import repmesh.node.crypto.Ed25519;

/** Key 3 replaces key 0. */
class SeatFilesTest {
  private final List<Key> keys = Stream.generate(() -> Ed25519.generate().key()).limit(6).toList();
  private final Roster roster =
      Roster.found(
              new Charter("test", List.of(keys.get(5)), 1),
              IntStream.range(0, 3)
                  .mapToObj(i -> new Roster.Applicant(keys.get(i), "n" + i, "s", "host:" + (i + 1)))
                  .toList())
          .rotate("n0", keys.get(3));

  @TempDir Path folder;

  @Test
  void aNewKeyTakesOverTheHistoryOfItsSeatsLastOnce() throws IOException {
    Files.createDirectories(historyOf(0).resolve("last"));
    Files.writeString(historyOf(0).resolveSibling(keys.get(0) + ".time"), "time");
    takeOver(3, roster);
    Files.createDirectories(historyOf(0).resolve("backup"));
    takeOver(3, roster);

    assertThat(historyOf(3).toFile().list()).containsExactly("last");
    assertThat(historyOf(3).resolveSibling(keys.get(3) + ".time")).hasContent("time");
  }

  @Test
  void butNotThatOfAnEarlierKeyOrAnotherSeat() throws IOException {
    Files.createDirectories(historyOf(0));
    Files.createDirectories(historyOf(2));

    takeOver(4, roster.rotate("n0", keys.get(4)));

    assertThat(historyOf(4)).doesNotExist();
  }

  private void takeOver(int key, Roster under) throws IOException {
    SeatFiles.takeOverHistory(folder.resolve("node.key"), keys.get(key), under);
  }

  private Path historyOf(int key) {
    return SideFile.historyFolder(folder.resolve("node.key"), keys.get(key));
  }
}
