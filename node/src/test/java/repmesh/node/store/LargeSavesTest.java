package repmesh.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeSavesTest {
  @TempDir Path folder;

  /** As a cut healed, nodes held 37 certificates. These are those of 1,000 seats. */
  @Test
  void moreValuesAtOnceThanMayWaitDoNotFailTheDisk() throws IOException {
    byte[] certificate = new byte[601 * 4_600];
    try (FileDisk disk = FileDisk.open(folder, Runnable::run)) {
      IntStream.range(0, 37).forEach(tip -> disk.save("tip-" + tip, certificate));
      disk.vault().put(0, 1, new byte[] {1});
      assertThat(disk.failure()).isNull();
    }
    try (FileDisk disk = FileDisk.open(folder, Runnable::run)) {
      assertThat(disk.load("tip-36")).hasSize(certificate.length);
      assertThat(disk.vault().get(0, 1)).containsExactly(1);
    }
  }
}
