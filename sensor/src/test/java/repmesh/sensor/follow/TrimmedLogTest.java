package repmesh.sensor.follow;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A log that is kept short by cutting off its first lines. */
class TrimmedLogTest {
  @TempDir Path folder;

  private final List<String> notes = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"in place,10", "replaced,10", "backed up,10", "replaced,19900"})
  void onlyWhatIsNewCountsAfterAStop(String how, int cut) throws Exception {
    Files.write(log(), lines(0, 20_000));
    Bookmark mark = read(null).getLast().after();
    rewrite(how, lines(cut, 20_003));
    List<Lines> all = read(mark);
    assertThat(texts(all, false)).isEqualTo(lines(20_000, 20_003));
    assertThat(texts(all, true)).doesNotHaveDuplicates().endsWith(lines(19_999, 20_000).getFirst());
    assertThat(all.getLast().firstNumber()).isEqualTo(20_001 - cut);
    assertThat(notes).isEmpty();
    assertThat(texts(read(all.getLast().after()), false)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"in place", "replaced", "backed up"})
  void andWhileItIsFollowed(String how) throws Exception {
    Files.write(log(), lines(0, 100));
    try (LineSource feed = LineSource.open(log(), true, null, notes::add)) {
      assertThat(requireNonNull(feed.next()).texts()).hasSize(100);
      rewrite(how, lines(10, 103));
      assertThat(requireNonNull(feed.next()).texts()).isEqualTo(lines(100, 103));
    }
  }

  @Test
  void alsoIfItWasThenRotated() throws Exception {
    Files.write(log(), lines(0, 100));
    Bookmark mark = read(null).getLast().after();
    rewrite("replaced", lines(10, 105));
    Files.move(log(), folder.resolve("log.1"));
    Files.write(log(), lines(105, 108));
    assertThat(texts(read(mark), false)).isEqualTo(lines(100, 108));
    assertThat(notes).isEmpty();
  }

  @Test
  void withLessThanTheCheckedBytesLeftItIsAnotherLogAndThatIsSaid() throws Exception {
    Files.write(log(), lines(0, 100));
    Bookmark mark = read(null).getLast().after();
    rewrite("replaced", lines(95, 103));
    assertThat(texts(read(mark), false)).containsAll(lines(96, 103));
    assertThat(notes).singleElement().asString().contains("cannot be found");
  }

  private void rewrite(String how, List<String> lines) throws IOException {
    if (how.equals("backed up")) {
      Files.move(log(), folder.resolve("log.bak"));
    }
    if (how.equals("replaced")) {
      Files.move(
          Files.write(folder.resolve("new"), lines), log(), StandardCopyOption.REPLACE_EXISTING);
    } else {
      Files.write(log(), lines);
    }
  }

  private List<Lines> read(@Nullable Bookmark mark) throws Exception {
    var all = new ArrayList<Lines>();
    try (LineSource feed = LineSource.open(log(), false, mark, notes::add)) {
      for (Lines lines = feed.next(); lines != null; lines = feed.next()) {
        all.add(lines);
      }
    }
    return all;
  }

  private static List<String> texts(List<Lines> all, boolean replayed) {
    return all.stream()
        .filter(lines -> lines.isReplay() == replayed)
        .flatMap(lines -> lines.texts().stream())
        .toList();
  }

  private static List<String> lines(int from, int to) {
    return IntStream.range(from, to).mapToObj("the record of the number %d"::formatted).toList();
  }

  private Path log() {
    return folder.resolve("log");
  }
}
