package repmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the package's script on a folder of its own, with this user in place of {@code repmesh}. */
class InstallScriptTest {
  private static final Path DEPLOY = Path.of("../deploy").toAbsolutePath();

  @TempDir Path etc;

  @Test
  void onlyTheNodesUserCanReadTheTokens() throws IOException {
    install();

    assertThat(etc.resolve("repmesh.toml")).content().containsPattern("\ntokens = \\[\"\\w{32}\"]");
    assertThat(modeOfConfig()).isEqualTo("rw-------");
  }

  @Test
  void anUpgradeClosesTheConfigToTheGroup() throws IOException {
    Path config = Files.writeString(etc.resolve("repmesh.toml"), "the operator's");
    Files.setPosixFilePermissions(config, PosixFilePermissions.fromString("rw-r-----"));

    assertThat(install().out()).contains("replace the tokens");

    assertThat(config).hasContent("the operator's");
    assertThat(modeOfConfig()).isEqualTo("rw-------");
  }

  private String modeOfConfig() throws IOException {
    return PosixFilePermissions.toString(
        Files.getPosixFilePermissions(etc.resolve("repmesh.toml")));
  }

  private Run install() throws IOException {
    String script =
        Files.readString(DEPLOY.resolve("debian/postinst"))
            .replace("/etc/repmesh", etc.toString())
            .replace("/usr/share/repmesh", DEPLOY.toString())
            .replace("/run/systemd/system", etc.resolve("no-systemd").toString())
            .replaceAll("(passwd|chown|-o) repmesh", "$1 \\$(id -u)")
            .replaceAll("(-g|-group) repmesh", "$1 \\$(id -g)");
    var command = new ProcessBuilder("sh", "-c", "getent() { :; }\n" + script, "sh", "configure");
    return Run.finish(command.start()).succeeds();
  }
}
