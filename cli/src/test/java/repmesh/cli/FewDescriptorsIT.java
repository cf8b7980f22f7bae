package repmesh.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.cli.Mesh.addresses;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import repmesh.lab.cluster.Api;
import repmesh.lab.cluster.Layout;
import repmesh.lab.cluster.Member;

class FewDescriptorsIT {
  private static final int OPEN_FILES = 512;

  @RegisterExtension static final Mesh MESH = new Mesh(Layout.uneven(3, 1));

  @Test
  void strangersCannotUseUpTheFilesThatANodeMayOpen() throws IOException {
    Member member = MESH.cluster().member("sensor-1");
    MESH.faults().kill(List.of(member.name()));
    Process node = startWithFewFiles(MESH.cluster().folder().config(member.name()));
    var strangers = new ArrayList<Socket>();
    try {
      var before = new Api(member);
      Mesh.within(Duration.ofMinutes(2))
          .ignoreExceptions()
          .untilAsserted(() -> before.attack(addresses(1, 1), 0.1));
      for (int i = 0; i < OPEN_FILES + 100; i++) {
        strangers.add(new Socket(member.address(), member.api().getPort()));
      }

      // Connections are accepted in order, so by its answer the strangers' have been.
      try (var probe = new Socket(member.address(), member.api().getPort())) {
        probe.setSoTimeout(20_000);
        probe.getOutputStream().write("GET /healthz HTTP/1.1\r\n\r\n".getBytes(UTF_8));
        assertThat(probe.getInputStream().readAllBytes())
            .asString(UTF_8)
            .startsWith("HTTP/1.1 200");
      }
      assertThat(Path.of("/proc/" + node.pid() + "/fd").toFile().list())
          .hasSizeLessThan(OPEN_FILES / 2);
    } finally {
      for (Socket stranger : strangers) {
        stranger.close();
      }
      node.destroyForcibly().onExit().join();
    }
    MESH.restart(List.of(new Api(member)));
  }

  private static Process startWithFewFiles(Path config) throws IOException {
    return new ProcessBuilder(
            "sh",
            "-c",
            "ulimit -n %d && exec \"$@\"".formatted(OPEN_FILES),
            "sh",
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            Run.QUICK_START,
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName(),
            "node",
            "--config",
            config.toString())
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .start();
  }
}
