package repmesh.sensor.follow;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class FileTailTest {
  @TempDir Path folder;

  @Test
  void aLineIsGivenOnlyOnceItIsWhole() throws Exception {
    append("log", "one\ntw");
    try (LineSource feed = follow()) {
      assertThat(next(feed).texts()).containsExactly("one");
      append("log", "o\n");
      Lines lines = next(feed);
      assertThat(lines.texts()).containsExactly("two");
      assertThat(lines.firstNumber()).isEqualTo(2);
    }
  }

  @Test
  void aRenamedFileIsReadToItsEndBeforeTheNewOne() throws Exception {
    append("log", "one\n");
    try (LineSource feed = follow()) {
      next(feed);
      Files.move(log(), folder.resolve("old"));
      append("log", "");
      append("old", "two\n");
      assertThat(next(feed).texts()).containsExactly("two");
      append("old", "three\n");
      append("log", "four\n");
      assertThat(next(feed).texts()).containsExactly("three");
      Lines lines = next(feed);
      assertThat(lines.texts()).containsExactly("four");
      assertThat(lines.firstNumber()).isEqualTo(1);
    }
  }

  @Test
  void aFileThatWasEmptiedAndHasGrownPastItsOldEndIsReadFromItsStart() throws Exception {
    append("log", "one\n");
    try (LineSource feed = follow()) {
      next(feed);
      Files.writeString(log(), "two\nthree\n");
      assertThat(next(feed).texts()).containsExactly("two", "three");
    }
  }

  @Test
  void aResumedFileGivesWhatWasReadOnlyAsAReplay() throws Exception {
    Bookmark mark = readAfterWriting("one\ntwo\n");
    append("log", "three");
    List<Lines> all = readFrom(mark);
    assertThat(texts(all, true)).containsExactly("one", "two");
    assertThat(texts(all, false)).containsExactly("three");
    assertThat(all.getLast().firstNumber()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void whatWasRotatedAwayBetweenRunsIsNotMissed(boolean byRenaming) throws Exception {
    Bookmark mark = readAfterWriting("one\n");
    append("log", "two\n");
    if (byRenaming) {
      Files.move(log(), folder.resolve("old"));
    } else {
      Files.copy(log(), folder.resolve("log.1"));
    }
    Files.writeString(log(), "three\n");
    assertThat(texts(readFrom(mark), false)).containsExactly("two", "three");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPeriodWithNoRecordsHidesNoLaterFile(boolean hasHeader) throws Exception {
    String header = hasHeader ? "head\n" : "";
    Bookmark mark = readAfterWriting(header + "one\n");
    Files.move(log(), folder.resolve("log.3"));
    append("log.2", header);
    append("log.1", header + "two\n");
    append("log", header + "three\n");
    if (!hasHeader) {
      for (String name : List.of("log.3", "log.2", "log.1")) {
        compress(name);
      }
    }

    assertThat(texts(readFrom(mark), false))
        .filteredOn(line -> !line.equals("head"))
        .containsExactly("two", "three");
  }

  @Test
  void aLongFileIsReplayedOnlyAtItsHeadAndNearTheBookmarkInWholeLines() throws Exception {
    String line = "x".repeat(1_000);
    int lines = (int) (OpenLog.REPLAY_BYTES / 1_000) + 5_000;
    Bookmark mark = readAfterWriting("head\n" + (line + "\n").repeat(lines));
    append("log", "new\n");
    List<Lines> all = readFrom(mark);
    assertThat(texts(all, true).stream().distinct()).containsExactly("head", line);
    assertThat(texts(all, true).size()).isBetween(lines - 6_000, lines - 4_000);
    assertThat(texts(all, false)).containsExactly("new");
    assertThat(all.getLast().firstNumber()).isEqualTo(lines + 2);
  }

  @Test
  void anEndlessLineIsCutAndTheNextIsWhole() throws Exception {
    append("log", "x".repeat(3 * Lines.MAX_CHARS) + "\nnext\n");
    assertThat(texts(readFrom(null), false))
        .extracting(String::length)
        .containsExactly(Lines.MAX_CHARS, 4);
  }

  @Test
  void aCopyThatLacksTheLastLinesIsNotReadAgain() throws Exception {
    append("log", "x".repeat(2_000) + "\n");
    Files.copy(log(), folder.resolve("log.1"));
    Bookmark mark = readAfterWriting("late\n");
    Files.writeString(log(), "new\n");
    assertThat(texts(readFrom(mark), false)).containsExactly("new");
  }

  @Test
  void aFileThatIsCopiedAndNotYetEmptiedIsReadOnce() throws Exception {
    Bookmark mark = readAfterWriting("one\n");
    Files.copy(log(), folder.resolve("log.2"));
    Files.writeString(log(), "two\n");
    Files.copy(log(), folder.resolve("log.1"));
    assertThat(texts(readFrom(mark), false)).containsExactly("two");
  }

  @Test
  void theHoleThatAWriterLeavesInAnEmptiedFileIsNoPartOfALine() throws Exception {
    append("log", "\0".repeat(2 * Lines.MAX_CHARS) + "one\n");
    assertThat(texts(readFrom(null), false)).containsExactly("one");
  }

  @Test
  void aRotatedFileThatCannotBeFoundIsReported() throws Exception {
    Bookmark mark = readAfterWriting("one\n");
    Files.writeString(log(), "two\n");
    var notes = new ArrayList<String>();
    try (LineSource feed = LineSource.open(log(), false, mark, notes::add)) {
      assertThat(next(feed).texts()).containsExactly("two");
    }
    assertThat(notes).singleElement().asString().contains("may be skipped");
  }

  @Test
  void aNewFileWithTheSameHeaderIsNotTakenForTheOldOne() throws Exception {
    Bookmark mark = readAfterWriting("head\n");
    append("log", "one\n");
    Path rotated = Files.move(log(), folder.resolve("log.1"));
    append("log", "head\ntwo\n");
    try (var out = new GZIPOutputStream(Files.newOutputStream(folder.resolve("log.1.gz")))) {
      Files.copy(rotated, out);
    }
    Files.delete(rotated);
    assertThat(texts(readFrom(mark), false)).containsExactly("one", "head", "two");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void afterABookmarkAtAHeaderEachRotatedFileIsReadOnce(boolean byCopying) throws Exception {
    append("log", "head\nold\n");
    rotateTo("log.3.gz", byCopying);
    Bookmark mark = readAfterWriting("head\n");
    append("log", "one\n");
    rotateTo("log.2.gz", byCopying);
    append("log", "head\ntwo\n");
    rotateTo("log.1.gz", byCopying);
    append("log", "head\nthree\n");
    assertThat(texts(readFrom(mark), false)).containsExactly("one", "head", "two", "head", "three");
  }

  @Test
  void norIsOneMissedThatIsCopiedAwayWhileTheSensorWaitsAtItsHeader() throws Exception {
    append("log", "head\n");
    try (LineSource feed = follow()) {
      next(feed);
      append("log", "one\n");
      rotateTo("log.1.gz", true);
      append("log", "head\ntwo\n");
      assertThat(next(feed).texts()).containsExactly("one");
      assertThat(next(feed).texts()).containsExactly("head", "two");
    }
  }

  @Test
  void anOlderFileAnotherLogAndAMereCopyAreNotTakenForThatOfTheBookmark() throws Exception {
    append("log.1", "head\nold\n");
    Bookmark mark = readAfterWriting("head\n");
    append("log", "one\n");
    append("log2", "head\nother\n");
    Files.copy(log(), folder.resolve("log.0"));
    append("log", "two\n");
    assertThat(texts(readFrom(mark), false)).containsExactly("one", "two");
  }

  @Test
  void norIsAnOlderFileThatItsLastWriterHasAddedTo() throws Exception {
    append("log.1", "head\nold\n");
    Bookmark mark = readAfterWriting("head\n");
    append("log.1", "late\n");
    append("log", "one\n");
    assertThat(texts(readFrom(mark), false)).doesNotContain("old").contains("one");
  }

  @Test
  void evenIfThatIsThenCompressed() throws Exception {
    append("log.1", "head\nold\n");
    Bookmark mark = readAfterWriting("head\n");
    append("log.1", "late\n");
    compress("log.1");
    append("log", "one\n");
    assertThat(texts(readFrom(mark), false)).containsExactly("one");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "head\nmore\ntwo\n"})
  void anOlderFileWithOnlyAHeaderHidesNoLaterOne(String present) throws Exception {
    append("log.2", "head\nmore\n");
    Bookmark mark = readAfterWriting(present.isEmpty() ? "head\nmore\n" : "head\n");
    append("log", present.isEmpty() ? "one\n" : "more\none\n");
    rotateTo("log.1.gz", true);
    append("log", present);
    assertThat(texts(readFrom(mark), false)).containsOnlyOnce("one");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8, 997, 9_997})
  void filesWhoseNumbersRiseAreEachReadOnce(int first) throws Exception {
    Bookmark mark = null;
    for (int i = 0; i < 5; i++) {
      if (i == 1) {
        mark = readAfterWriting("x".repeat(2_000) + "\n");
      }
      append("log", "file " + i + "\n");
      age(Files.move(log(), folder.resolve("log." + (first + i))), 10 - i);
    }
    append("log", "present\n");
    assertThat(texts(readFrom(mark), false))
        .containsExactly("file 1", "file 2", "file 3", "file 4", "present");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLateLineDoesNotMakeFallingNumbersRise(boolean compressed) throws Exception {
    append("log.2", "old\n");
    // Files are dated by a clock that moves in ticks.
    Thread.sleep(20);
    Bookmark mark = readAfterWriting("x".repeat(2_000) + "\n");
    age(Files.move(log(), folder.resolve("log.1")), 1);
    append("log.2", "late\n");
    if (compressed) {
      compress("log.2");
    }
    append("log", "present\n");
    assertThat(texts(readFrom(mark), false)).containsExactly("present");
  }

  @Test
  void aLogOfTheSameNameInAFolderBelowIsAnotherLog() throws Exception {
    Bookmark mark = readAfterWriting("head\n");
    Files.createDirectory(folder.resolve("other"));
    append("other/log.1", "head\ntheirs\n");
    append("other/log", "head\n");
    append("log", "one\n");
    assertThat(texts(readFrom(mark), false)).containsExactly("one");
  }

  @Test
  void aBackupInAFolderBelowHidesNoLaterFile() throws Exception {
    Bookmark mark = readAfterWriting("x".repeat(2_000) + "\n");
    rotateTo("log.2.gz", true);
    age(folder.resolve("log.2.gz"), 1);
    Files.createDirectory(folder.resolve("backup"));
    Files.copy(folder.resolve("log.2.gz"), folder.resolve("backup/log.2.gz"));
    append("log.1", "one\n");
    append("log", "two\n");
    assertThat(texts(readFrom(mark), false)).containsExactly("one", "two");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-01-05/log-2027010523 2027-01-06/log-2027010600 2027-01-06/log-2027010601",
        "2027-01-05/log.23:00 2027-01-06/log.00:00 2027-01-06/log.01:00 2027-01-07/log.00:00",
        "2027-01-05/log.1 2027-01-06/log.2 2027-01-06/log.1",
        "old/log-2027010523 old/log-2027010600 log-2027010601",
        "old/log.3 old/log.2 log.1",
        "old/log.7 old/log.8 log.9",
        "a/log-2027010523 b/log-2027010600 a/log-2027010601 b/log-2027010602"
      })
  void filesInSeveralFoldersAreEachReadOnce(String places) throws Exception {
    List<String> names = List.of(places.split(" "));
    Bookmark mark = readAfterWriting("x".repeat(2_000) + "\n");
    rotateInTurn(names);
    Files.createDirectory(folder.resolve("backup"));
    Path last = folder.resolve(names.getLast());
    Files.copy(last, folder.resolve("backup").resolve(last.getFileName()));

    assertThat(texts(readFrom(mark), false)).isEqualTo(names);
  }

  @Test
  void aLaterFileElsewhereThatItsNameDoesNotPlaceIsReported() throws Exception {
    Bookmark mark = readAfterWriting("x".repeat(2_000) + "\n");
    rotateInTurn(List.of("monday/log.1", "tuesday/log.1"));
    append("log", "present\n");
    var notes = new ArrayList<String>();
    try (LineSource feed = LineSource.open(log(), false, mark, notes::add)) {
      while (feed.next() != null) {}
    }
    assertThat(notes).singleElement().asString().contains("tuesday", "skipped");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "old/log-2027010523 log.1",
        "log-20270106 log-20270106.1",
        "old/log.1 tmp/log.1 log.1"
      })
  void soIsOneWithAnotherKindOfNameOrBetweenTwoThatAreRead(String places) throws Exception {
    List<String> names = List.of(places.split(" "));
    Bookmark mark = readAfterWriting("x".repeat(2_000) + "\n");
    rotateInTurn(names);
    append("log", "present\n");
    var notes = new ArrayList<String>();
    try (LineSource feed = LineSource.open(log(), false, mark, notes::add)) {
      while (feed.next() != null) {}
    }
    assertThat(notes).singleElement().asString().contains(names.get(1), "skipped");
  }

  @Test
  void aNeighbourWhoseNameTheLocaleCannotSpellStopsNothing() throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String script = "touch \"$(printf 'z\\303\\274rich.log.2.gz')\" && LC_ALL=C exec \"$@\"";
    String classes = System.getProperty("java.class.path");
    Process run =
        new ProcessBuilder("sh", "-c", script, "sh", java, "-cp", classes, Listing.class.getName())
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .start();

    String said = new String(run.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(run.waitFor()).as(said).isZero();
  }

  /** Looks for rotated files, in a JVM of its own. */
  static final class Listing {
    private Listing() {}

    public static void main(String[] args) throws IOException {
      RotatedFiles.fingerprints(new RotatedFiles.Places(Path.of("log"), null, _ -> 0), "");
    }
  }

  @Test
  void aFollowedPipeGoesOnWithItsNextWriter() throws Exception {
    assertThat(new ProcessBuilder("mkfifo", log().toString()).start().waitFor()).isZero();
    try (var writer = Executors.newSingleThreadExecutor()) {
      var _ = writer.submit(() -> Files.writeString(log(), "one"));
      try (LineSource feed = follow()) {
        // A line with no break is given only once its writer has gone.
        assertThat(next(feed).texts()).containsExactly("one");
        var second = writer.submit(feed::next);
        assertThat(second).failsWithin(Duration.ofMillis(200));
        Files.writeString(log(), "two\n");
        assertThat(requireNonNull(second.get()).texts()).containsExactly("two");
      }
    }
  }

  private void rotateInTurn(List<String> names) throws IOException {
    int minutes = names.size();
    for (String name : names) {
      append("log", name + "\n");
      Files.createDirectories(folder.resolve(name).getParent());
      age(Files.move(log(), folder.resolve(name)), minutes--);
    }
    append("log", "");
  }

  @Test
  void datedFilesThatShareABookmarkAreEachReadOnce() throws Exception {
    List<String> names = List.of("log-20270101-0000", "log-20270102-0000", "log-20270103-0000");
    for (String name : names) {
      append(name, name + "\n");
    }
    var all = new ArrayList<Lines>();
    for (String name : names) {
      all.addAll(read(folder.resolve(name), all.isEmpty() ? null : all.getLast().after()));
    }
    assertThat(texts(all, false)).isEqualTo(names);
  }

  private static void age(Path file, int minutes) throws IOException {
    Files.setLastModifiedTime(
        file, FileTime.fromMillis(System.currentTimeMillis() - minutes * 60_000L));
  }

  private void compress(String name) throws IOException {
    try (var out = new GZIPOutputStream(Files.newOutputStream(folder.resolve(name + ".gz")))) {
      Files.copy(folder.resolve(name), out);
    }
    Files.delete(folder.resolve(name));
  }

  private void rotateTo(String compressed, boolean byCopying) throws IOException {
    try (var out = new GZIPOutputStream(Files.newOutputStream(folder.resolve(compressed)))) {
      Files.copy(log(), out);
    }
    if (byCopying) {
      Files.writeString(log(), "");
    } else {
      Files.delete(log());
    }
  }

  private Bookmark readAfterWriting(String text) throws Exception {
    append("log", text);
    return requireNonNull(readFrom(null).getLast().after());
  }

  private List<Lines> readFrom(@Nullable Bookmark mark) throws Exception {
    return read(log(), mark);
  }

  private static List<Lines> read(Path file, @Nullable Bookmark mark) throws Exception {
    var all = new ArrayList<Lines>();
    try (LineSource feed = LineSource.open(file, false, mark)) {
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

  private LineSource follow() throws IOException {
    return LineSource.open(log(), true, null);
  }

  private static Lines next(LineSource feed) throws Exception {
    return requireNonNull(feed.next());
  }

  private Path log() {
    return folder.resolve("log");
  }

  private void append(String name, String text) throws IOException {
    Files.writeString(
        folder.resolve(name), text, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
  }
}
