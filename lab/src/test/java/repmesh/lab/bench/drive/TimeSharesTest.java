package repmesh.lab.bench.drive;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import repmesh.lab.cluster.Member;

class TimeSharesTest {
  @TempDir Path proc;

  @Test
  void onlyTheSampledSpanCountsAndAThreadThatEndsKeepsWhatItTook() throws IOException {
    var node = new Member("a", "s", "id", 9, URI.create("http://a"), "", "", Path.of(""));
    var shares = new TimeShares(proc, () -> List.of(node));
    Files.writeString(proc.resolve("stat"), "cpu  5 0 5 5 5 0 0 0 0 0\ncpu0 1");
    thread(1, "core-2-1", "R", 500, 100, 7);
    shares.sample(0);
    thread(1, "core-2-1", "S", 800, 200, 9);
    thread(2, "disk (0) 1", "D", 100, 0, 0);
    shares.sample(5_000);
    Files.delete(proc.resolve("9/task/2/stat"));
    Files.writeString(proc.resolve("stat"), "cpu  405 100 205 1005 5 0 100 200 0 0\ncpu0 1");
    shares.sample(10_000);

    assertThat(shares.of("a"))
        .containsAllEntriesOf(
            Map.of("core_user", 0.3, "core_system", 0.1, "core_cpu_wait", 0.2, "core_disk", 0.0))
        .containsAllEntriesOf(Map.of("user", 0.4, "disk", 0.5));
    assertThat(shares.machine())
        .containsAllEntriesOf(Map.of("user", 0.25, "idle", 0.5, "steal", 0.1, "softirq", 0.05));
  }

  private void thread(int id, String name, String state, int user, int system, long waitSeconds)
      throws IOException {
    Path folder = Files.createDirectories(proc.resolve("9/task/" + id));
    Files.writeString(
        folder.resolve("stat"),
        "%d (%s) %s 1 1 1 0 -1 0 0 0 0 0 %d %d 0 0".formatted(id, name, state, user, system));
    Files.writeString(folder.resolve("schedstat"), "1 " + waitSeconds * 1_000_000_000 + " 1");
  }
}
