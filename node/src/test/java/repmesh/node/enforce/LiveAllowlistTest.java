package repmesh.node.enforce;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static repmesh.node.enforce.EnforcerTest.soon;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import repmesh.core.log.entry.Prefix;

final class LiveAllowlistTest {
  private static final Prefix OWN = Prefix.parse("192.0.2.0/24");
  private static final Prefix PARTNER = Prefix.parse("198.51.100.7/32");

  private final AtomicReference<List<Prefix>> applied = new AtomicReference<>(List.of());
  private final List<LiveAllowlist> opened = new ArrayList<>();

  @TempDir Path folder;

  @AfterEach
  void close() {
    opened.forEach(LiveAllowlist::close);
  }

  @Test
  void aChangeIsInForceWhenItIsAnsweredAndSurvivesARestart() {
    open().add(PARTNER, "ticket #7").join();
    assertThat(applied.get()).containsExactly(OWN, PARTNER);
    assertThat(open().entries()).contains(new Allowed(PARTNER, "ticket #7", false));
  }

  @Test
  void aChangeLeavesTheLinesThatPeopleWrote() throws IOException {
    Files.writeString(file(), "# ours\n10.0.0.0/8 # office\n\n198.51.100.7\n");
    LiveAllowlist allowlist = open();
    assertThat(allowlist.remove(PARTNER).join()).isTrue();
    assertThat(allowlist.remove(OWN).join()).isFalse();
    assertThat(Files.readString(file())).isEqualTo("# ours\n10.0.0.0/8 # office\n\n");
  }

  @Test
  void anEditIsPickedUpAndABadOneLeavesTheLastGoodList() throws IOException {
    LiveAllowlist allowlist = open();
    Files.writeString(file(), "198.51.100.7\n");
    soon(() -> assertThat(applied.get()).containsExactly(OWN, PARTNER));

    Files.writeString(file(), "\n198.51.100.7/24\n");
    soon(() -> assertThat(allowlist.problem()).endsWith("line 2: host bits are set"));
    assertThat(applied.get()).containsExactly(OWN, PARTNER);
    assertThatThrownBy(this::open).hasMessageContaining("line 2");

    Files.delete(file());
    soon(() -> assertThat(applied.get()).containsExactly(OWN));
    assertThat(allowlist.problem()).isNull();
  }

  @Test
  void whatCannotBeSavedIsInForceAllTheSameAndIsSavedLater() throws IOException {
    Path obstacle = Files.createDirectory(folder.resolve("allowlist.txt.new"));
    Prefix all = Prefix.parseAnyLength("0.0.0.0/0");
    LiveAllowlist allowlist = open();
    assertThat(allowlist.add(all, "").join()).isFalse();
    assertThat(allowlist.add(PARTNER, "").join()).isFalse();
    assertThat(applied.get()).containsExactlyInAnyOrder(OWN, all, PARTNER);
    assertThat(allowlist.remove(all).join()).isTrue();
    assertThat(allowlist.saveProblem()).isNotNull();

    Files.delete(obstacle);
    soon(() -> assertThat(allowlist.saveProblem()).isNull());
    assertThat(file()).hasContent("198.51.100.7/32");
    assertThat(applied.get()).containsExactly(OWN, PARTNER);
  }

  @Test
  void aBadLineInTheFileDoesNotKeepANetworkFromBeingAllowed() throws IOException {
    LiveAllowlist allowlist = open();
    Files.writeString(file(), "rubbish\n");
    assertThat(allowlist.add(PARTNER, "").join()).isFalse();
    assertThat(applied.get()).containsExactly(OWN, PARTNER);
    assertThat(file()).hasContent("rubbish");
  }

  /** Opening a pipe that nobody reads hangs, as a disk may. */
  @Test
  void whileTheDiskHangsEveryNetworkIsAllowedAndTheLastWordIsSavedLater() throws Exception {
    Path pipe = folder.resolve("allowlist.txt.new");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    Prefix all = Prefix.parseAnyLength("0.0.0.0/0");
    LiveAllowlist allowlist = open();

    var first = allowlist.add(PARTNER, "");
    var removal = allowlist.remove(all);
    var second = allowlist.add(all, "");

    assertThat(second).succeedsWithin(Duration.ofSeconds(10)).isEqualTo(false);
    assertThat(first).succeedsWithin(Duration.ofSeconds(10)).isEqualTo(false);
    assertThat(applied.get()).containsExactlyInAnyOrder(OWN, all, PARTNER);
    assertThat(allowlist.saveProblem()).contains("disk");

    try (var _ = new RandomAccessFile(Files.move(pipe, folder.resolve("aside")).toFile(), "rw")) {
      assertThat(removal.join()).isFalse();
    }
    soon(() -> assertThat(allowlist.saveProblem()).isNull());
    assertThat(Files.readAllLines(file()))
        .containsExactlyInAnyOrder("0.0.0.0/0", "198.51.100.7/32");
    assertThat(applied.get()).containsExactlyInAnyOrder(OWN, all, PARTNER);
  }

  private Path file() {
    return folder.resolve("allowlist.txt");
  }

  private LiveAllowlist open() {
    var allowlist = new LiveAllowlist(List.of(OWN), file());
    opened.add(allowlist);
    allowlist.follow(applied::set);
    return allowlist;
  }
}
