package repmesh.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import repmesh.node.config.KeyFile;
import repmesh.node.crypto.Ed25519;

class FolderMigrationTest {
  @Test
  void aKeyThatWasJustMadeHasRunNoEarlierRelease(@TempDir Path folder) {
    Ed25519 key = Ed25519.generate();
    Path file = folder.resolve("node.key");
    KeyFile.write(file, key);

    assertThat(new FolderMigration(file, key.key()).hasRunAnEarlierRelease(_ -> null, 0)).isFalse();
  }
}
