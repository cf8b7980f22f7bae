package repmesh.node.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FullDiskTest {
  @TempDir Path folder;

  @Test
  void aRealFullDiskStopsSyncsLosesNothingAndRecoversWhenThereIsSpace() throws Exception {
    assumeTrue(
        run("mount", "-t", "tmpfs", "-o", "size=2m", "tmpfs", folder.toString()), "not root");
    try (var small = new SmallDisk(folder.resolve("data"), new Drive())) {
      Path ballast = Files.write(folder.resolve("ballast"), new byte[1 << 20]);
      int last = 0;
      do {
        small.disk.vault().put(1, ++last, page(last));
      } while (small.trySync());
      assertThat(last).isGreaterThan(10);
      assertThat(small.disk.failure()).isNotNull();

      small.restart();
      assertThat(small.disk.vault().firstMissing(1, 1)).isEqualTo(last);
      small.disk.vault().put(1, last, page(last));
      assertThat(small.trySync()).isFalse();

      Files.delete(ballast);
      small.runCoreUntil(() -> small.disk.failure() == null);
      small.sync();
      small.settle();
      for (int number = 1; number <= last; number++) {
        assertThat(small.disk.vault().get(1, number)).isEqualTo(page(number));
      }
    } finally {
      assertThat(run("umount", folder.toString())).isTrue();
    }
  }

  private static byte[] page(int number) {
    var page = new byte[20_000];
    Arrays.fill(page, (byte) number);
    return page;
  }

  private static boolean run(String... command) throws InterruptedException {
    try {
      return new ProcessBuilder(command).start().waitFor() == 0;
    } catch (IOException _) {
      return false;
    }
  }
}
