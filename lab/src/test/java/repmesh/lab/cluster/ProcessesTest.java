package repmesh.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Shells stand in for nodes: all that counts is the command line. */
class ProcessesTest {
  private static final Duration LIMIT = Duration.ofSeconds(30);

  private final List<Process> started = new ArrayList<>();

  @TempDir Path dir;

  @AfterEach
  void endTheShells() {
    started.forEach(Process::destroyForcibly);
  }

  @Test
  void aPidThatNowBelongsToAnotherProcessIsLeftAlone() throws IOException {
    Process stranger = shell("read line", dir.resolve("elsewhere/nodes/a/node.toml"));
    var processes = new Processes(new Folder(dir));

    assertThat(processes.isRunning(member(stranger.pid()))).isFalse();
    assertThat(processes.all()).isEmpty();
  }

  @Test
  void aZombieIsDead() throws IOException {
    // The sleep never collects the child that it inherits from the shell.
    Process parent = shell("exec 3<&0; read line <&3 & echo $!; exec sleep 60", config());
    var child = new Proc(Long.parseLong(parent.inputReader().readLine()));
    var processes = new Processes(new Folder(dir));
    assertThat(processes.isRunning(member(child.pid()))).isTrue();

    assertThat(Wait.until(LIMIT, () -> new Proc(parent.pid()).arguments().contains("sleep")))
        .isTrue();
    Processes.kill(List.of(child));

    assertThat(Files.exists(Path.of("/proc/" + child.pid()))).isTrue();
    assertThat(processes.isRunning(member(child.pid()))).isFalse();
  }

  @Test
  void aPausedNodeThatNobodyListedIsFoundAndStopped() throws IOException {
    var node = new Proc(shell("read line", config()).pid());
    var processes = new Processes(new Folder(dir));
    Proc.signal("STOP", List.of(node));
    assertThat(Wait.until(LIMIT, () -> processes.isPaused(member(node.pid())))).isTrue();

    Processes.stop(processes.all());

    assertThat(node.isGone()).isTrue();
  }

  private Path config() {
    return new Folder(dir).config("a");
  }

  private Member member(long pid) {
    return new Member("a", "site-0", "", pid, URI.create("http://localhost"), "", "", dir);
  }

  private Process shell(String script, Path config) throws IOException {
    Process process =
        new ProcessBuilder("sh", "-c", script, "repmesh.cli.Main", "node", "--config", "" + config)
            .start();
    started.add(process);
    return process;
  }
}
