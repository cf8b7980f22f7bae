package repmesh.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import repmesh.node.proof.ProofFile;

/** What a command's output may replace. */
class OutputFilesTest {
  @Test
  void aPrivateKeyIsNeverReplaced(@TempDir Path folder) throws IOException {
    String key = "-----BEGIN PRIVATE KEY-----\nnone\n-----END PRIVATE KEY-----\n";
    Path file = Files.writeString(folder.resolve("alice.key"), key);

    assertThatThrownBy(() -> ProofFile.write(file, "{}")).hasMessageContaining("private key");
    assertThat(file).hasContent(key);
  }

  @Test
  void norIsAPipe(@TempDir Path folder) throws IOException, InterruptedException {
    Path pipe = folder.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();

    assertThatThrownBy(() -> ProofFile.write(pipe, "{}")).hasMessageContaining("plain file");
    assertThat(Files.isRegularFile(pipe)).isFalse();
  }

  @Test
  void aLinkStaysAndItsFileIsReplaced(@TempDir Path folder) throws IOException {
    Path file = Files.writeString(folder.resolve("file"), "old");
    Path link = Files.createSymbolicLink(folder.resolve("link"), file);

    ProofFile.write(link, "{}");

    assertThat(link).isSymbolicLink();
    assertThat(file).hasContent("{}");
  }

  @Test
  void aKeyWithTheNameOfTheTemporaryFileIsKeptToo(@TempDir Path folder) throws IOException {
    String key = "-----BEGIN PRIVATE KEY-----\nnone\n-----END PRIVATE KEY-----\n";
    Path file = Files.writeString(folder.resolve("alice.new"), key);

    assertThatThrownBy(() -> ProofFile.write(folder.resolve("alice"), "{}"))
        .hasMessageContaining("alice.new");
    assertThat(file).hasContent(key);
  }
}
