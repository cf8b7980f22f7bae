package repmesh.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EarlierFormatTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(ints = {6, 7, 8})
  void itsRecordsAreReadAsLegacyBesideNewOnesAndOnlyAStartClosesItToThatVersion(int version)
      throws IOException {
    try (var small = new SmallDisk(folder, new Drive())) {
      small.disk.vault().put(1, 1, new byte[] {1});
      small.disk.save("a", new byte[] {2});
      small.settle();
      small.disk.vault().put(1, 2, new byte[] {2});
    }
    Path root = StoreFolder.allIn(folder, new Drive()).getFirst().root();
    String earlierName = root.getFileName().toString().replace("-v10-", "-v" + version + "-");
    Path earlier = Files.move(root, folder.resolve(earlierName));

    assertThat(DataFolder.readValue(folder, "legacy-a")).containsExactly(2);
    assertThat(new Archive(folder, SmallDisk.SIZES.volumePages()).get(1, 1)).containsExactly(0, 1);
    assertThat(earlier).exists();

    try (var small = new SmallDisk(folder, new Drive())) {
      small.disk.vault().put(1, 3, new byte[] {3});
      for (int start = 0; start < 3; start++) {
        assertThat(small.disk.vault().get(1, 1)).containsExactly(0, 1);
        assertThat(small.disk.vault().get(1, 2)).containsExactly(0, 2);
        assertThat(small.disk.vault().get(1, 3)).containsExactly(3);
        assertThat(small.disk.load("legacy-a")).containsExactly(2);
        assertThat(small.disk.load("a")).isNull();
        small.settle();
      }
    }
    assertThat(earlier).doesNotExist();
  }
}
