package repmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class VersionTest {
  @TempDir Path tree;

  @Test
  void theVersionNamesItsBuild() {
    assertThat(Run.inThisProcess("--version").succeeds().out().strip())
        .matches("repmesh [0-9.]+\\+20[0-9]{10}\\.[0-9a-f]+");
  }

  @Test
  void withoutGitTheStampFollowsTheSources() throws IOException {
    String first = stampWith("one");

    assertThat(first).startsWith("202701091430.").isEqualTo(stampWith("one"));
    assertThat(stampWith("two")).startsWith("202701091430.").isNotEqualTo(first);
  }

  private String stampWith(String text) throws IOException {
    Files.createDirectories(tree.resolve("core/src/main"));
    for (String name : List.of("pom.xml", "core/pom.xml", "core/src/main/A.java")) {
      Files.setLastModifiedTime(
          Files.writeString(tree.resolve(name), text),
          FileTime.from(Instant.parse("2027-01-09T14:30:00Z")));
    }
    return Run.finish(new ProcessBuilder("../scripts/build-stamp", tree.toString()).start())
        .succeeds()
        .out();
  }
}
