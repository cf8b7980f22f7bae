package repmesh.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EarlierFormatTest {
  @TempDir Path folder;

  @Test
  void aFolderOfFormatSixIsReadAsItIsAndOnlyAStartClosesItToThatVersion() throws IOException {
    takeOver(6);
  }

  /** Builds that call their disk 7 cannot all read the record of the last seal. */
  @Test
  void soIsOneOfFormatSeven() throws IOException {
    takeOver(7);
  }

  private void takeOver(int version) throws IOException {
    try (var small = new SmallDisk(folder, new Drive())) {
      small.disk.vault().put(1, 1, new byte[] {1});
      small.disk.save("a", new byte[] {2});
      small.sync();
      small.settle();
    }
    Path root = Store.allIn(folder, StoreFormat.V8, new Drive()).getFirst().root();
    String earlierName =
        root.getFileName().toString().replaceFirst("-v[0-9]+-", "-v" + version + "-");
    Path earlier = Files.move(root, folder.resolve(earlierName));

    assertThat(DataFolder.readValue(folder, StoreFormat.V8, "a")).containsExactly(2);
    assertThat(new Archive(folder, SmallDisk.SIZES.volumePages()).get(1, 1)).containsExactly(1);
    assertThat(earlier).exists();

    try (var small = new SmallDisk(folder, new Drive())) {
      assertThat(small.disk.vault().get(1, 1)).containsExactly(1);
      assertThat(small.disk.load("a")).containsExactly(2);
    }
    assertThat(earlier).doesNotExist();
  }
}
