package repmesh.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.cli.Mesh.within;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoIT {
  @TempDir Path temp;

  @Test
  void theDemoPassesItsChecksAndLeavesNothing() {
    assertThat(Run.finish(startDemo()).succeeds().out()).contains("checks passed");
    assertNothingIsLeft();
  }

  @Test
  void aDemoThatIsToldToStopLeavesNothing() {
    Process demo = startDemoAndItsNodes();
    demo.toHandle().destroy();
    Run run = Run.finish(demo);
    assertThat(run.status()).isNotZero();
    assertThat(run.err()).doesNotContain("repmesh:", "Exception");
    assertNothingIsLeft();
  }

  @Test
  void aDemoThatIsKilledOutrightIsSweptUpAfter() {
    startDemoAndItsNodes().toHandle().destroyForcibly();
    within(Duration.ofMinutes(1)).untilAsserted(this::assertNothingIsLeft);
  }

  @Test
  void aDemoThatStaysGivesALinkThatOpensItsConsole() throws IOException, InterruptedException {
    Process demo = Run.start(List.of("-Djava.io.tmpdir=" + temp), "demo", "--stay");
    try (var http = HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build()) {
      String line =
          demo.inputReader().lines().filter(l -> l.contains("#token=")).findFirst().orElseThrow();
      URI link = URI.create(line.substring(line.indexOf("http")));
      HttpRequest blocks =
          HttpRequest.newBuilder(link.resolve("/v1/blocks/newest"))
              .header("Authorization", link.getFragment().replace("token=", "Bearer "))
              .build();
      assertThat(http.send(HttpRequest.newBuilder(link).build(), BodyHandlers.ofString()).body())
          .contains("Live blocks");
      within(Duration.ofMinutes(1))
          .until(() -> http.send(blocks, BodyHandlers.ofString()).body().contains("a77a:1::/64"));
    } finally {
      demo.toHandle().destroy();
    }
    Run.finish(demo);
    assertNothingIsLeft();
  }

  private Process startDemo() {
    return Run.start(List.of("-Djava.io.tmpdir=" + temp), "demo");
  }

  private Process startDemoAndItsNodes() {
    Process demo = startDemo();
    within(Duration.ofMinutes(1)).until(() -> demo.children().count() > 4);
    return demo;
  }

  private void assertNothingIsLeft() {
    assertThat(ProcessHandle.allProcesses().map(DemoIT::commandLine))
        .noneMatch(line -> line.contains(temp.toString()));
    assertThat(temp).isEmptyDirectory();
  }

  /** The JDK shows only the start of a long command line. */
  private static String commandLine(ProcessHandle process) {
    try {
      return Files.readString(Path.of("/proc", process.pid() + "", "cmdline"), ISO_8859_1);
    } catch (IOException _) {
      return "";
    }
  }
}
