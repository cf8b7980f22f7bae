package repmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static repmesh.cli.Capture.ACK;
import static repmesh.cli.Capture.FIN;
import static repmesh.cli.Capture.PSH;
import static repmesh.cli.Capture.RST;
import static repmesh.cli.Capture.SYN;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Packets, through the real softflowd, pmacct, nfcapd and nfdump, to verdicts. */
class CaptureIT {
  private static final String SERVER = "203.0.113.5";
  private static final String HONEYPOT = "203.0.113.66";
  private static final int FLOWS = 2 * (25 + 30 + 2);

  /** As docs/sensor.md gives it. */
  private static final String PINNED = "fmt:%tsr,%td,%pr,%sa,%sp,%da,%dp,%flg,%pkt,%byt";

  private static final int[] SESSION = {
    SYN, SYN | ACK, ACK | PSH, ACK | PSH, ACK | FIN, ACK | FIN, ACK
  };
  private static final String SCAN =
      "{'prefix':'198.51.100.0/24','stance':'attack','category':'scan','confidence':0.7}";
  private static final String FLOOD =
      "{'prefix':'198.18.3.0/24','stance':'attack','category':'ddos','confidence':0.6}";
  private static final String VISIT =
      "{'prefix':'198.18.1.0/24','stance':'attack','category':'other','confidence':0.95}";
  private static final String CONFIRMATION = "{'prefix':'198.18.1.0/24','outcome':'attack'}";

  @TempDir Path folder;

  @Test
  void aCaptureGivesTheSameVerdictsInEveryLayout() throws Exception {
    for (String tool : List.of("softflowd", "nfcapd", "nfdump")) {
      assumeTrue(find(tool).isPresent(), "skipped, since " + tool + " is not installed");
    }
    Path flows = collect(capture());
    for (String layout : List.of(PINNED, "csv", "json", "long")) {
      Path log =
          Files.writeString(
              folder.resolve("log"), run("nfdump", "-R", flows, "-N", "-6", "-o", layout));
      Run sense =
          Run.repmesh(
                  "sense",
                  "--format",
                  "nfdump",
                  log,
                  "--home",
                  "203.0.113.0/24",
                  "--honeypot",
                  HONEYPOT,
                  "--dry-run")
              .succeeds();
      assertThat(sense.err()).as(layout).contains(FLOWS + " records, 0 bad lines");
      assertThat(sense.out().replace('"', '\'').lines())
          .as(layout)
          .containsExactlyInAnyOrder(SCAN, VISIT, CONFIRMATION);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "softflowd -v 5",
        "softflowd -v 9",
        "softflowd -v 10",
        "softflowd -v 10 -b -A nano",
        "nfprobe 5",
        "nfprobe 9",
        "nfprobe 10"
      })
  void aRealExporterGivesTheSameVerdictsDirectly(String exporter) throws Exception {
    listen(exporter, capture(), 1, SCAN, VISIT, CONFIRMATION);
  }

  /** The flood has about 80 samples, which are one only at the exporter's rate. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "softflowd -v 5",
        "softflowd -v 9",
        "softflowd -v 10",
        "nfprobe 9",
        "nfprobe 10",
        "sfprobe"
      })
  void itsSamplesShowAScanAndAFloodAndSpareABusyClient(String exporter) throws Exception {
    var capture = new Capture();
    for (int i = 0; i < 4_000; i++) {
      capture.exchange("192.0.2.9", 41_000 + i, "203.0.113." + i % 61, 443, SESSION);
    }
    for (int i = 0; i < 8_000; i++) {
      capture.exchange("198.51.100.7", 40_000, SERVER, 1_000 + i, SYN);
    }
    for (int i = 0; i < 8_000; i++) {
      capture.exchange("198.18.3.7", 20_000 + i, SERVER, 80, SYN);
    }
    listen(exporter, capture.write(folder.resolve("packets.pcap")), 100, SCAN, FLOOD);
  }

  @Test
  void listeningNeedsAnAddressAndAListOfExporters() {
    Run.repmesh("sense", "--dry-run", "--listen", "127.0.0.1:0").failsWith(2, "--exporters");
    Run.repmesh("sense", "--dry-run", "--listen", "2055", "--exporters", "127.0.0.1")
        .failsWith(2, "an IP address and a port");
  }

  private void listen(String exporter, Path packets, int rate, String... expected)
      throws Exception {
    Process sensor =
        Run.start(
            List.of(),
            "sense",
            "--dry-run",
            "--listen",
            "127.0.0.1:0",
            "--exporters",
            "127.0.0.1",
            "--home",
            "203.0.113.0/24",
            "--honeypot",
            HONEYPOT);
    try {
      String target = "127.0.0.1:" + sensor.errorReader().readLine().replaceAll(".* ", "");
      var printed = new CopyOnWriteArrayList<String>();
      Thread reader =
          Thread.ofPlatform()
              .start(() ->
                  sensor
                      .inputReader()
                      .lines()
                      .forEach(line -> printed.add(line.replace('"', '\''))));
      export(List.of(exporter.split(" ")), packets, rate, target);
      Mesh.within(Duration.ofSeconds(30))
          .untilAsserted(() -> assertThat(printed).contains(expected));
      sensor.toHandle().destroy();
      reader.join();
      assertThat(printed).containsExactlyInAnyOrder(expected);
      assertThat(sensor.errorReader().lines())
          .last()
          .asString()
          .contains("0 malformed, 0 with no template");
    } finally {
      sensor.destroyForcibly();
    }
  }

  private void export(List<String> exporter, Path packets, int rate, String target)
      throws IOException {
    String plugin = exporter.getFirst();
    String tool = plugin.equals("softflowd") ? plugin : "pmacctd";
    assumeTrue(find(tool).isPresent(), "skipped, since " + tool + " is not installed");
    if (tool.equals(plugin)) {
      var options = new ArrayList<Object>(exporter.subList(1, exporter.size()));
      options.addAll(
          List.of("-d", "-a", "-c", "none", "-s", rate, "-r", packets.getFileName(), "-n", target));
      run(tool, options.toArray());
      return;
    }
    String config =
        """
        pcap_savefile: %s
        pcap_savefile_delay: 1
        plugins: %s
        %<s_receiver: %s
        sampling_rate: %d
        plugin_pipe_size: 65536000
        aggregate: src_host, dst_host, src_port, dst_port, proto, tcpflags
        """
                .formatted(packets, plugin, target, rate)
            + (exporter.size() > 1 ? "nfprobe_version: " + exporter.getLast() + "\n" : "");
    Path file = Files.writeString(folder.resolve("pmacctd.conf"), config);
    Run daemon = Run.finish(command(tool, "-f", file).start());
    // At the capture's end it stops its plugin, and exits 1 if it then sees that one end first.
    if (!daemon.err().contains("Shutting down on user request")) {
      daemon.succeeds();
    }
  }

  /**
   * A scanner, a busy client, a visitor to the honeypot, and a forger who cannot finish a visit.
   */
  private Path capture() throws IOException {
    var capture = new Capture();
    for (int port = 1; port <= 25; port++) {
      capture.exchange("198.51.100.7", 40_000, SERVER, port, SYN, RST | ACK);
    }
    for (int i = 0; i < 30; i++) {
      capture.exchange("192.0.2.9", 41_000 + i, SERVER, 443, SESSION);
    }
    capture.exchange("198.18.1.7", 42_000, HONEYPOT, 80, SESSION);
    capture.exchange("198.18.2.7", 43_000, HONEYPOT, 80, SYN, SYN | ACK, ACK | PSH, RST);
    return capture.write(folder.resolve("packets.pcap"));
  }

  private Path collect(Path packets) throws Exception {
    Path flows = Files.createDirectory(folder.resolve("flows"));
    Path said = folder.resolve("nfcapd.out");
    int port;
    try (var free = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      port = free.getLocalPort();
    }
    Process collector =
        command("nfcapd", "-w", flows, "-b", "127.0.0.1", "-p", port)
            .redirectErrorStream(true)
            .redirectOutput(said.toFile())
            .start();
    try {
      Mesh.within(Duration.ofSeconds(30)).until(() -> Files.readString(said).contains("Startup"));
      // Without -a, packets from before softflowd's start are dated 49 days after the others.
      run(
          "softflowd",
          "-d",
          "-a",
          "-v",
          9,
          "-c",
          "none",
          "-r",
          packets.getFileName(),
          "-n",
          "127.0.0.1:" + port);
      Mesh.within(Duration.ofSeconds(30)).until(() -> hasReadAll(port));
    } finally {
      collector.destroy();
      collector.waitFor();
    }
    return flows;
  }

  /** Whether the kernel holds no datagram for that port. */
  private static boolean hasReadAll(int port) throws IOException {
    Pattern idle = Pattern.compile(": 0100007F:%04X \\S+ \\S+ 0+:0+ ".formatted(port));
    return idle.matcher(Files.readString(Path.of("/proc/net/udp"))).find();
  }

  private String run(String tool, Object... arguments) throws IOException {
    return Run.finish(command(tool, arguments).start()).succeeds().out();
  }

  private ProcessBuilder command(String tool, Object... arguments) {
    return new ProcessBuilder(
            Stream.concat(find(tool).stream(), Stream.of(arguments)).map(String::valueOf).toList())
        .directory(folder.toFile());
  }

  private static Optional<Path> find(String tool) {
    return Pattern.compile(":")
        .splitAsStream(System.getenv("PATH") + ":/usr/sbin")
        .map(place -> Path.of(place, tool))
        .filter(Files::isExecutable)
        .findFirst();
  }
}
