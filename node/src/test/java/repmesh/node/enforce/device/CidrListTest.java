package repmesh.node.enforce.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import repmesh.core.log.entry.Prefix;
import repmesh.node.config.Enforcing;

final class CidrListTest {
  private static final Prefix A = Prefix.parse("10.0.1.0/24");

  @TempDir Path folder;

  @Test
  void linesOfAnEarlierRunStayUntilTheSweep() throws IOException {
    Path file = Files.writeString(folder.resolve("deny"), "deny 2001:db8::/48;\n");
    var list = new CidrList(new Enforcing.ToList(file, "deny {};", List.of()));
    list.open(0);
    list.change(List.of(A), List.of(), 0);
    list.tend(0);
    assertThat(file).hasContent("deny 10.0.1.0/24;\ndeny 2001:db8::/48;\n");

    list.sweep(List.of(A));
    list.tend(3_600_000);
    assertThat(file).hasContent("deny 10.0.1.0/24;\n");
  }

  @Test
  void theReloadRunsAfterTheFileIsInPlaceAndItsFailureIsQuoted() throws IOException {
    Path file = folder.resolve("list");
    var reload = List.of("sh", "-c", "cat \"$0\" >&2; exit 3", file.toString());
    var list = new CidrList(new Enforcing.ToList(file, "{}", reload));
    list.open(0);
    list.change(List.of(A), List.of(), 0);
    assertThatThrownBy(() -> list.tend(0)).hasMessage("sh ended with status 3: 10.0.1.0/24");
  }

  @Test
  void aSlowReloadEarnsASecondOfRestAtMost() throws IOException {
    var reload = List.of("sleep", "0.5");
    var list = new CidrList(new Enforcing.ToList(folder.resolve("list"), "{}", reload));
    list.open(0);
    long startMillis = Uptime.millis();
    list.tend(0);
    long tookMillis = Uptime.millis() - startMillis;

    list.change(List.of(A), List.of(), 1);

    assertThat(list.tend(1)).isBetween(500L, tookMillis + 1_000);
  }

  @Test
  void onAFullDiskLinesStillGoAndNewOnesWaitForRoom() throws Exception {
    assumeTrue(run("mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", "" + folder), "not root");
    try {
      Path file = folder.resolve("list");
      var list = new CidrList(new Enforcing.ToList(file, "{}", List.of()));
      var held = new ArrayList<>(addresses(0, 2_000));
      list.open(0);
      list.change(held, List.of(), 0);
      list.tend(0);
      List<Prefix> later = addresses(2_000, 9_000);

      for (int hour = 1; hour <= 4; hour++) {
        fillTheDisk();
        Prefix allowed = held.removeFirst();
        list.change(hour == 2 ? later : List.of(), List.of(allowed), 0);
        long nowMillis = hour * 3_600_000L;
        assertThatCode(() -> list.tend(nowMillis)).doesNotThrowAnyException();
        assertThat(read(file)).doesNotContain(allowed).startsWith(held.toArray(Prefix[]::new));
        assertThat(list.complaint(0) != null).as("says that it is short").isEqualTo(hour >= 2);
      }

      Files.delete(folder.resolve("ballast"));
      list.tend(5 * 3_600_000L);
      held.addAll(later);
      assertThat(read(file)).isEqualTo(held);
      assertThat(list.complaint(0)).isNull();
    } finally {
      assertThat(run("umount", folder.toString())).isTrue();
    }
  }

  @Test
  void evenIfTheDiskWasFullBeforeThereWasAReserve() throws Exception {
    assumeTrue(run("mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", "" + folder), "not root");
    try {
      Path file = Files.writeString(folder.resolve("list"), A + "\n10.0.2.0/24\n");
      fillTheDisk();
      var list = new CidrList(new Enforcing.ToList(file, "{}", List.of()));
      list.open(0);
      list.change(List.of(), List.of(A), 0);
      assertThatCode(() -> list.tend(0)).doesNotThrowAnyException();
      assertThat(file).hasContent("10.0.2.0/24\n");
    } finally {
      assertThat(run("umount", folder.toString())).isTrue();
    }
  }

  /** A pipe that nobody reads stands for the disk. */
  @Test
  void onADiskThatHangsALineStaysAndTheListSaysSo() throws Exception {
    Path file = Files.writeString(folder.resolve("list"), A + "\n10.0.2.0/24\n");
    Path pipe = folder.resolve(".list.new");
    assertThat(run("mkfifo", pipe.toString())).isTrue();
    var list = new CidrList(new Enforcing.ToList(file, "{}", List.of()));
    list.open(0);
    list.change(List.of(), List.of(A), 0);
    assertThatThrownBy(() -> list.tend(0)).hasMessageContaining("cannot write the list");
    assertThat(file).hasContent(A + "\n10.0.2.0/24\n");
  }

  @Test
  void aLostListIsWrittenInPartOnlyIfTheNodeHasNotCaughtUpInTenSeconds() throws IOException {
    Path file = folder.resolve("lost");
    var list = new CidrList(new Enforcing.ToList(file, "{}", List.of()));
    list.expectStrays();
    list.open(0);
    list.change(List.of(A), List.of(), 0);
    list.tend(9_999);
    assertThat(file).doesNotExist();
    list.tend(10_000);
    assertThat(file).hasContent(A + "\n");
  }

  private static List<Prefix> addresses(int from, int to) {
    return IntStream.range(from, to).mapToObj(i -> Prefix.v4((10 << 24) + i, 32)).toList();
  }

  private static List<Prefix> read(Path file) throws IOException {
    return Files.readAllLines(file).stream().map(Prefix::parse).toList();
  }

  private void fillTheDisk() {
    assertThatThrownBy(
            () -> {
              try (OutputStream out =
                  Files.newOutputStream(
                      folder.resolve("ballast"),
                      StandardOpenOption.CREATE,
                      StandardOpenOption.APPEND)) {
                out.write(new byte[2 << 20]);
              }
            })
        .isInstanceOf(IOException.class);
  }

  private static boolean run(String... command) throws InterruptedException {
    try {
      return new ProcessBuilder(command).start().waitFor() == 0;
    } catch (IOException _) {
      return false;
    }
  }
}
