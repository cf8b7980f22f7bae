package repmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** How a node ends before it has started. */
final class StopDuringStartIT {
  @TempDir Path folder;

  /** The config is a pipe: opening it returns once the node reads it, and then the node waits. */
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void sigtermExitsWithZero() throws Exception {
    Path config = folder.resolve("config");
    assertThat(new ProcessBuilder("mkfifo", config.toString()).start().waitFor()).isZero();
    Process node = Run.start(List.of(), "node", "--config", config);

    try (OutputStream _ = Files.newOutputStream(config)) {
      node.toHandle().destroy();
      Run.finish(node).succeeds();
    } finally {
      node.destroyForcibly();
    }
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void alsoWhileTheArgumentsAreParsed() throws Exception {
    stopWhileItReadsAPipe(List.of(), "node", "@" + pipe()).succeeds();
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void butWhileTheJvmStartsItDiesOfTheSignal() throws Exception {
    assertThat(stopWhileItReadsAPipe(List.of("@" + pipe()), "node", "--config", "missing").status())
        .isEqualTo(143);
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aCheckThatIsCutShortDoesNot() throws Exception {
    assertThat(stopWhileItReadsAPipe(List.of(), "node", "--check", "--config", pipe()).status())
        .isNotZero();
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void sighupIsLoggedAndEndsNothing() throws Exception {
    assertThat(new ProcessBuilder("mkfifo", pipe().toString()).start().waitFor()).isZero();
    Process node = Run.start(List.of(), "node", "--config", pipe());
    try (OutputStream _ = Files.newOutputStream(pipe())) {
      Run.finish(new ProcessBuilder("sh", "-c", "kill -HUP " + node.pid()).start()).succeeds();

      assertThat(node.errorReader().readLine()).contains("SIGHUP");
      assertThat(node.isAlive()).isTrue();
    } finally {
      node.destroyForcibly();
    }
  }

  @Test
  void norDoesBadUsage() {
    assertThat(Run.repmesh("node").status()).isEqualTo(2);
  }

  private Run stopWhileItReadsAPipe(List<String> jvmFlags, Object... arguments) throws Exception {
    assertThat(new ProcessBuilder("mkfifo", pipe().toString()).start().waitFor()).isZero();
    Process node = Run.start(jvmFlags, arguments);
    try (OutputStream _ = Files.newOutputStream(pipe())) {
      node.toHandle().destroy();
      return Run.finish(node);
    } finally {
      node.destroyForcibly();
    }
  }

  private Path pipe() {
    return folder.resolve("pipe");
  }

  @Test
  void aStartThatFailsDoesNot() {
    assertThat(Run.repmesh("node", "--config", folder.resolve("missing")).status()).isNotZero();
  }
}
