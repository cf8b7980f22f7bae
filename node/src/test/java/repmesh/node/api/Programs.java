package repmesh.node.api;

import static org.junit.jupiter.api.Assumptions.abort;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Finds the outside programs that some tests need. */
final class Programs {
  private Programs() {}

  /** Skips the test, and says so, if the program is not on the PATH. */
  static Path require(String name) {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator))
        .map(folder -> Path.of(folder, name))
        .filter(Files::isExecutable)
        .findFirst()
        .orElseGet(() -> {
          String reason = "SKIPPED: this test needs " + name + ", which .ci/run installs";
          System.err.println(reason);
          return abort(reason);
        });
  }
}
