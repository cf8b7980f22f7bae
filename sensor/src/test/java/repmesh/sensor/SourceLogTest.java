package repmesh.sensor;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.sensor.detect.Cause;
import repmesh.sensor.detect.Networks;
import repmesh.sensor.follow.LineSource;
import repmesh.sensor.read.Alert;
import repmesh.sensor.read.Format;
import repmesh.sensor.report.Printout;
import tools.jackson.databind.JsonNode;

class SourceLogTest {
  private static final Prefix ADDRESS = Prefix.parse("198.51.100.77/32");

  @TempDir private Path folder;
  private final List<String> notes = new ArrayList<>();

  @Test
  void aScanIsLinkedToItsLastFlows() throws Exception {
    String probes =
        IntStream.range(0, 25)
            .mapToObj("1700000000000,198.51.100.77,203.0.113.9,%d,refused,1,60,0\n"::formatted)
            .collect(Collectors.joining());
    sense(Format.FLOWS, probes + "1700000000000,192.0.2.1,203.0.113.9,80,refused,1,60,0\n");

    assertThat(find(ADDRESS, Instant.MIN))
        .map(entry -> entry.get("said").asString())
        .containsExactlyInAnyOrder("suspect", "attack");
    assertThat(find(ADDRESS, Instant.MIN))
        .filteredOn(entry -> entry.get("said").asString().equals("attack"))
        .singleElement()
        .satisfies(entry -> {
          assertThat(entry.get("prefix").asString()).isEqualTo("198.51.100.0/24");
          assertThat(entry.get("category").asString()).isEqualTo("scan");
          assertThat(entry.get("line").asInt()).isBetween(1, 25);
          assertThat(entry.get("flows").findValuesAsString("dst_port")).endsWith("23", "24");
          assertThat(entry.get("flows").findValuesAsString("src")).containsOnly("198.51.100.77");
        });
    assertThat(find(Prefix.parse("192.0.2.1/32"), Instant.MIN)).isEmpty();
    assertThat(find(ADDRESS, Instant.now().plusSeconds(3_600))).isEmpty();
  }

  @Test
  void anAlertIsKeptAsItWasLogged() throws Exception {
    String alert =
        ("{'timestamp':'2026-01-05T14:30:00.000000+0000','event_type':'alert','src_ip':'198.51.100.77','src_port':40000,"
                + "'dest_ip':'203.0.113.9','dest_port':22,'proto':'TCP','alert':{'signature_id':1,"
                + "'signature':'ET SCAN f\u00fcr SSH','category':'Detection of a Network Scan','severity':2}}")
            .replace('\'', '"');
    sense(Format.EVE, "\n" + alert + "\n");

    JsonNode entry = find(ADDRESS, Instant.MIN).getFirst();
    assertThat(entry.get("alert").asString()).isEqualTo(alert);
    assertThat(entry.get("line").asInt()).isEqualTo(2);
  }

  @Test
  void aFloodOfWeakVerdictsStaysWithinItsRoomAndPushesOutNoSureOne() throws IOException {
    var log = new SourceLog(folder.resolve("state"), "eve.json", notes::add, 32_000);
    var cause = new Cause(new Alert(0, ADDRESS, null, Category.SCAN, 90), 1, "alert");
    log.caused(new Entry(Kind.ATTACK, ADDRESS, Category.SCAN, 90), cause, List.of());
    for (int i = 0; i < 1_000; i++) {
      log.caused(new Entry(Kind.ATTACK, Prefix.v4(i, 32), Category.SCAN, 50), cause, List.of());
    }

    assertThat(find(ADDRESS, Instant.MIN)).hasSize(1);
    assertThat(find(Prefix.v4(0, 16), Instant.MIN)).hasSizeBetween(150, 250);
    assertThat(find(Prefix.v4(999, 32), Instant.MIN)).hasSize(1);
  }

  @Test
  void aFolderThatCannotBeWrittenCostsOneNote() throws IOException {
    Files.createFile(folder.resolve("state.sources"));
    var log = new SourceLog(folder.resolve("state"), "eve.json", notes::add);
    var cause = new Cause(new Alert(0, ADDRESS, null, Category.SCAN, 90), 1, "alert");
    for (int i = 0; i < 3; i++) {
      log.caused(new Entry(Kind.ATTACK, ADDRESS, Category.SCAN, 90), cause, List.of());
    }
    assertThat(notes).singleElement().asString().contains("state.sources");
  }

  private void sense(Format format, String text) throws IOException, InterruptedException {
    Path log = Files.writeString(folder.resolve("log"), text);
    var sensor =
        new SensorPipeline(
            Networks.usual(), new Printout(new PrintWriter(new StringWriter())), notes::add);
    sensor.keepSources(new SourceLog(folder.resolve("state"), "log", notes::add));
    sensor.dryRun(new RecordSource.Log(format, LineSource.open(log, false, null)));
  }

  private List<JsonNode> find(Prefix network, Instant since) throws IOException {
    var found = new ArrayList<JsonNode>();
    SourceLog.find(folder.resolve("state.sources"), network, since, Instant.MAX, found::add);
    return found;
  }
}
