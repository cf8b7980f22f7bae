package repmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.node.config.Settings;
import repmesh.testing.Loopback;

/** Builds the package and unpacks it. Nothing is installed. */
class PackageIT {
  private static final List<String> SEATS = List.of("a", "b", "c");
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  @TempDir static Path root;
  @TempDir Path folder;

  private final List<Process> nodes = new ArrayList<>();

  @BeforeAll
  static void unpack(@TempDir Path built) throws IOException {
    assumeTrue(Files.isExecutable(Path.of("/usr/bin/dpkg-deb")), "a package needs dpkg-deb");
    var packaging = new ProcessBuilder("../scripts/package", "--no-build", built.toString());
    String deb = Run.finish(packaging.start(), 15).succeeds().out().strip();
    tool("dpkg-deb", "--extract", deb, root).succeeds();
  }

  @AfterEach
  void stop() {
    nodes.forEach(node -> node.destroyForcibly().onExit().join());
  }

  @Test
  void theGuideLeadsFromThePackageAloneToABlockEverywhereAndASensorsVerdict() throws IOException {
    foundAMesh();
    for (String name : SEATS) {
      repmesh("node --check --config %s.toml".formatted(name)).succeeds();
      nodes.add(
          command("node --config %s.toml".formatted(name))
              .redirectErrorStream(true)
              .redirectOutput(folder.resolve(name + ".log").toFile())
              .start());
    }
    await()
        .atMost(PATIENCE)
        .until(() -> repmesh("report 198.51.100.0/24 --config a.toml").status() == 0);

    for (String name : SEATS) {
      String blocks = "blocks --config %s.toml".formatted(name);
      await().atMost(PATIENCE).until(() -> repmesh(blocks).out().contains("198.51.100.0/24"));
    }
    Files.writeString(folder.resolve("eve.json"), alertAt(Instant.now()));
    repmesh("sense --format eve eve.json --home 192.0.2.0/24 --state place --config a.toml")
        .succeeds();
    assertThat(repmesh("log --config a.toml").succeeds().out()).contains("203.0.113.0/24");

    assertThat(folder.resolve("run"))
        .as("the sandbox forgets /dev/shm, so the boot marker is where the unit keeps it")
        .isDirectoryRecursivelyContaining("regex:.*/[0-9a-f]{64}");
    assertThat(root.resolve("usr/lib/systemd/system/repmesh.service"))
        .content()
        .contains("\nRuntimeDirectory=", "\nRuntimeDirectoryPreserve=yes");

    Process node = nodes.getFirst();
    assertThat(Path.of(node.info().command().orElseThrow())).startsWith(root);
    assertThat(Files.readAllLines(Path.of("/proc/" + node.pid() + "/maps")))
        .as("the unit forbids running code from anywhere but the system and the package")
        .filteredOn(mapping -> mapping.matches(".* r-xp .*\\.so.*"))
        .allMatch(mapping -> mapping.contains(root.toString()) || mapping.contains(" /usr/lib"));
    assertThat(Path.of("/proc/" + node.pid() + "/maps"))
        .as("the class cache serves wherever the package is unpacked")
        .content()
        .contains("/usr/lib/repmesh/node.aot");
    node.destroy();
    assertThat(node.onExit().join().exitValue()).isZero();
  }

  @Test
  void thePackagedManualLinksOnlyToWhatIsShipped() throws IOException {
    try (var files = Files.walk(root.resolve("usr/share/doc/repmesh"))) {
      List<Path> pages = files.filter(file -> file.toString().endsWith(".md")).toList();
      assertThat(pages)
          .isNotEmpty()
          .allSatisfy(page -> assertThat(DocumentLinksTest.brokenLinks(page)).isEmpty());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"repmesh.service", "repmesh-sensor@eve.service"})
  void systemdFindsTheUnitSoundAndConfined(String unit) throws IOException {
    assumeTrue(Files.isExecutable(Path.of("/usr/bin/systemd-analyze")), "this needs systemd");
    String inRoot = "--root=" + root;
    // The least of a system that the units refer to.
    Path target = root.resolve("usr/lib/systemd/system/sysinit.target");
    Files.writeString(target, "[Unit]\nDefaultDependencies=no\n");
    Path shell = Files.createDirectories(root.resolve("bin")).resolve("sh");
    Files.copy(Path.of("/bin/sh"), shell, StandardCopyOption.REPLACE_EXISTING);

    assertThat(tool("systemd-analyze", "verify", inRoot, unit).succeeds().err()).isEmpty();
    // Exposure goes from 0 to 100, and a service with no sandbox has over 90.
    tool("systemd-analyze", "security", "--offline=true", "--threshold=15", inRoot, unit)
        .succeeds();
  }

  private void foundAMesh() throws IOException {
    var seats = new StringBuilder("name,site,address,key\n");
    String example = Files.readString(root.resolve("usr/share/repmesh/repmesh.toml"));
    for (String name : SEATS) {
      String host = Loopback.host(SEATS.indexOf(name) + 1);
      List<String> free = twoFreeAddresses(host);
      seats.append(String.join(",", name, name, free.getFirst(), newKey(name))).append('\n');
      Settings.parse(example)
          .set("key_file", name + ".key")
          .set("data_dir", name)
          .set("peers.listen", free.getFirst())
          .set("api.listen", free.getLast())
          .set("api.tokens", "0123456789abcdef")
          .write(folder.resolve(name + ".toml"));
    }
    Files.writeString(folder.resolve("seats.csv"), seats);
    String create = "roster create roster.json --mesh m --seats seats.csv --needed 1";
    repmesh(create + " --enrolment-key " + newKey("alice")).succeeds();
    repmesh("roster sign roster.json --with alice.key").succeeds();
  }

  private static String alertAt(Instant time) {
    return """
    {"timestamp":"%s","event_type":"alert","src_ip":"203.0.113.7","dest_ip":"192.0.2.1",\
    "proto":"TCP","app_proto":"http","flow":{"pkts_toserver":5,"pkts_toclient":4},\
    "http":{"hostname":"shop.example"},\
    "alert":{"signature":"ET EXPLOIT x","category":"Web Application Attack","severity":1}}
    """
        .formatted(time);
  }

  private String newKey(String name) throws IOException {
    return repmesh("key new %s.key".formatted(name)).succeeds().out().strip();
  }

  private static List<String> twoFreeAddresses(String host) throws IOException {
    try (var first = new ServerSocket(0, 1, InetAddress.ofLiteral(host));
        var second = new ServerSocket(0, 1, InetAddress.ofLiteral(host))) {
      return List.of(host + ":" + first.getLocalPort(), host + ":" + second.getLocalPort());
    }
  }

  private Run repmesh(String line) throws IOException {
    return Run.finish(command(line).start());
  }

  private ProcessBuilder command(String line) {
    var words = new ArrayList<>(List.of(root.resolve("usr/bin/repmesh").toString()));
    words.addAll(List.of(line.split(" ", -1)));
    var command = new ProcessBuilder(words).directory(folder.toFile());
    command.environment().keySet().retainAll(List.of("PATH"));
    command.environment().put("REPMESH_JAVA_OPTS", Run.QUICK_START);
    command.environment().put("RUNTIME_DIRECTORY", folder.resolve("run").toString());
    return command;
  }

  private static Run tool(Object... words) throws IOException {
    return Run.finish(new ProcessBuilder(Stream.of(words).map(Object::toString).toList()).start());
  }
}
