package repmesh.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileRunsTest {
  @Test
  void aLaterRunReadsWhatIsWholeAndNotDropped(@TempDir Path folder) throws IOException {
    StoreFolder store = StoreFolder.in(folder, new Drive());
    try (var runs = new FileRuns(store, Runnable::run, 0)) {
      for (long file = 1; file <= 3; file++) {
        runs.append(file, new byte[] {1, 2, 3});
        runs.append(file, new byte[300_001]);
      }
      runs.dropBefore(2);
      runs.append(1, new byte[1]);
    }
    Path last = store.root().resolve("evidence/3.run");
    Files.write(last, Arrays.copyOf(Files.readAllBytes(last), 1_000));

    try (var runs = new FileRuns(store, Runnable::run, 0)) {
      assertThat(runs.earlier()).containsExactly(2L, 3L);
      assertThat(runs.read(2, 0)).containsExactly(1, 2, 3);
      assertThat(runs.read(3, 0)).containsExactly(1, 2, 3);
      assertThat(runs.read(2, 1)).hasSize(300_001);
      assertThat(runs.read(3, 1)).isNull();
      assertThat(runs.read(2, 2)).isNull();
    }
  }

  @Test
  void aDiskThatIsShortOfRoomKeepsNone(@TempDir Path folder) throws IOException {
    StoreFolder store = StoreFolder.in(folder, new Drive());
    try (var runs = new FileRuns(store, Runnable::run, 0)) {
      runs.append(1, new byte[1]);
    }

    try (var runs = new FileRuns(store, Runnable::run, Long.MAX_VALUE)) {
      runs.append(2, new byte[1]);

      assertThat(runs.earlier()).isEmpty();
    }
  }
}
