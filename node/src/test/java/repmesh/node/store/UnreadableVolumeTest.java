package repmesh.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnreadableVolumeTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aVolumeThatCannotBeOpenedIsAFailureUntilItCan(boolean wasReadBefore) throws IOException {
    try (var small = new SmallDisk(folder.resolve("data"), new Drive())) {
      small.disk.vault().put(1, 1, new byte[] {1});
      small.sync();
      small.settle();
      small.restart();
      if (wasReadBefore) {
        assertThat(small.disk.vault().highest(1)).isOne();
      }
      Path volume = small.files(".part").getFirst();
      Path aside = Files.move(volume, folder.resolve("aside"));
      // Not even root can open a link to itself.
      Files.createSymbolicLink(volume, volume);

      assertThat(small.disk.vault().get(1, 1)).isNull();
      small.disk.doChores(0);
      assertThat(small.disk.failure()).contains(volume + " cannot be opened");
      assertThat(small.disk.mayHidePages()).isTrue();

      Files.delete(volume);
      Files.move(aside, volume);
      small.disk.doChores(0);
      assertThat(small.disk.failure()).isNull();
      assertThat(small.disk.vault().get(1, 1)).containsExactly(1);
    }
  }

  @Test
  void aLaterOneThatOpensAgainDoesNotEndTheFailure() throws IOException {
    try (var small = new SmallDisk(folder.resolve("data"), new Drive())) {
      small.disk.vault().put(1, 1, new byte[] {1});
      small.disk.vault().put(2, 1, new byte[] {2});
      small.sync();
      small.settle();
      small.restart();
      List<Path> volumes = small.files(".part").stream().sorted().toList();
      for (Path volume : volumes) {
        Files.delete(volume);
        Files.createSymbolicLink(volume, volume);
      }
      assertThat(small.disk.vault().get(1, 1)).isNull();
      assertThat(small.disk.vault().get(2, 1)).isNull();

      Files.delete(volumes.getLast());
      small.disk.doChores(0);
      assertThat(small.disk.failure()).contains(volumes.getFirst() + " cannot be opened");

      Files.delete(volumes.getFirst());
      small.disk.doChores(0);
      assertThat(small.disk.failure()).isNull();
    }
  }
}
