package repmesh.sensor.follow;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The real logrotate, in each of its modes. Every line is given once, and in order. */
@Timeout(60)
class LogrotateTest {
  private static final Path LOGROTATE = Path.of("/usr/sbin/logrotate");

  private final List<String> written = new ArrayList<>();
  private final List<String> read = new ArrayList<>();
  private final List<String> notes = new ArrayList<>();
  private @Nullable Bookmark bookmark;
  private int rotations;

  @TempDir Path folder;

  static Stream<String> modes() {
    return Stream.of("create", "nocreate", "copytruncate", "renamecopy", "copy")
        .flatMap(how -> Stream.of(how, how + ";compress", how + ";compress;delaycompress"))
        .flatMap(how -> Stream.of(how, how + ";dateext", how + ";extension .csv"));
  }

  static Stream<String> otherPlacesAndCompressors() {
    return Stream.of("create", "copytruncate", "renamecopy")
        .flatMap(how ->
            Stream.of(
                how + ";olddir old;createolddir",
                how + ";olddir old;createolddir;compress;delaycompress;dateext",
                how + ";compress;compresscmd /usr/bin/xz;compressext .xz",
                how + ";compress;compresscmd /usr/bin/xz;compressext .gz",
                how + ";compress;delaycompress;compresscmd /usr/bin/bzip2;compressext .bz2",
                how + ";compress;compresscmd /usr/bin/zstd;compressext .zst"));
  }

  @BeforeEach
  void logrotateIsThere() {
    assumeTrue(Files.isExecutable(LOGROTATE), "skipped: install logrotate first");
  }

  @ParameterizedTest
  @MethodSource({"modes", "otherPlacesAndCompressors"})
  void aSensorThatKeepsUpOrFallsBehindReadsEachLineOnce(String mode) throws Exception {
    write();
    try (LineSource feed = open()) {
      for (int behind : List.of(1, 3, 1)) {
        drain(feed);
        for (int i = 0; i < behind; i++) {
          write();
          rotate(mode);
        }
        drain(feed);
        write();
      }
      drain(feed);
    }
    assertThat(read).isEqualTo(written);
    assertThat(notes).isEmpty();
  }

  @ParameterizedTest
  @MethodSource({"modes", "otherPlacesAndCompressors"})
  void soDoesOneThatWasStoppedMeanwhile(String mode) throws Exception {
    for (int missed : List.of(0, 1, 3, 0)) {
      for (int i = 0; i < missed; i++) {
        write();
        rotate(mode);
      }
      write();
      try (LineSource feed = open()) {
        drain(feed);
      }
    }
    assertThat(read).isEqualTo(written);
    assertThat(notes).isEmpty();
  }

  @Test
  void aFileThatIsMovedToAnotherFolderIsReadToItsEnd() throws Exception {
    write();
    try (LineSource feed = open()) {
      drain(feed);
      write();
      rotate("create;olddir old;createolddir");
      write();
      drain(feed);
    }
    assertThat(read).isEqualTo(written);
  }

  @Test
  void aFolderElsewhereIsSearchedOnceItIsNamed(@TempDir Path elsewhere) throws Exception {
    for (int missed : List.of(0, 3)) {
      for (int i = 0; i < missed; i++) {
        write();
        rotate("create;compress;olddir " + elsewhere);
      }
      write();
      try (LineSource feed =
          LineSource.open(log(), elsewhere, false, false, bookmark, notes::add)) {
        drain(feed);
      }
    }
    assertThat(read).isEqualTo(written);
    assertThat(notes).isEmpty();
  }

  private LineSource open() throws IOException {
    return LineSource.open(log(), false, bookmark, notes::add);
  }

  private void drain(LineSource feed) throws Exception {
    for (Lines lines = feed.next(); lines != null; lines = feed.next()) {
      if (!lines.isReplay()) {
        read.addAll(lines.texts());
        bookmark = lines.after();
      }
    }
  }

  private void write() throws IOException {
    int first = written.size();
    while (written.size() < first + 20) {
      written.add("record " + written.size() + " " + "x".repeat(60));
    }
    Files.write(log(), written.subList(first, written.size()), CREATE, APPEND);
  }

  /** Each rotation has a date of its own. */
  private void rotate(String mode) throws Exception {
    for (String word : mode.split("[ ;]", -1)) {
      assumeTrue(
          !word.startsWith("/usr/bin/") || Files.isExecutable(Path.of(word)),
          "skipped: install " + word);
    }
    Path config = folder.resolve("config");
    Files.writeString(
        config,
        "%s {\nrotate 9\ndateformat -203001%02d\n%s\n}\n"
            .formatted(log(), ++rotations, mode.replace(';', '\n')));
    Files.setPosixFilePermissions(config, PosixFilePermissions.fromString("rw-------"));
    String state = folder.resolve("state").toString();
    Process logrotate =
        new ProcessBuilder(LOGROTATE.toString(), "-f", "-s", state, config.toString())
            .redirectErrorStream(true)
            .start();
    String said = new String(logrotate.getInputStream().readAllBytes(), UTF_8);
    assertThat(logrotate.waitFor()).as(said).isZero();
  }

  private Path log() {
    return folder.resolve("flows.csv");
  }
}
