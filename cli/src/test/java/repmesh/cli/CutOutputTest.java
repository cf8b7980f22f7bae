package repmesh.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

final class CutOutputTest {
  @Test
  void aCommandWhoseOutputIsCutShortFails() throws IOException {
    Process command =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "--version")
            .redirectOutput(Path.of("/dev/full").toFile())
            .start();

    Run.finish(command).failsWith(1, "cut short");
  }
}
