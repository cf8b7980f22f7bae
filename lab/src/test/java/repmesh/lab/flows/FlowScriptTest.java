package repmesh.lab.flows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import repmesh.lab.flows.Actor.Role;
import repmesh.sensor.Figures;
import repmesh.sensor.RecordSource;
import repmesh.sensor.SensorPipeline;
import repmesh.sensor.detect.Networks;
import repmesh.sensor.follow.LineSource;
import repmesh.sensor.read.Format;
import repmesh.sensor.report.Printout;
import tools.jackson.databind.json.JsonMapper;

class FlowScriptTest {
  @TempDir Path folder;

  private final FlowScript script = new FlowScript(8, 8, 1, 11);

  @Test
  void aSeedGivesOneScript() {
    assertThat(new FlowScript(8, 8, 1, 11).visits()).isEqualTo(script.visits());
    assertThat(new FlowScript(8, 8, 2, 11).visits()).isNotEqualTo(script.visits());
  }

  @Test
  void theTruthIsKeptApartFromTheFlows() throws IOException {
    script.write(folder, 0);
    assertThat(Files.readString(folder.resolve("truth.csv")))
        .contains(",attacker,", ",benign,", ",quiet");
    assertThat(Files.readString(folder.resolve("flows/0.csv")))
        .doesNotContain("attacker", "benign", "quiet");
  }

  @ParameterizedTest
  @EnumSource(Format.class)
  void inEveryFormatAQuietAttackerRaisesTheAlarmAtThreeSitesAndNoMore(Format format)
      throws Exception {
    var alarms = new ArrayList<String>();
    List<Actor> quiet = script.actors(Role.QUIET);
    for (int sensor = 0; sensor < 8; sensor++) {
      alarms.addAll(sense(format, sensor, quiet));
    }
    assertThat(quiet)
        .anyMatch(actor -> actor.sitesTouched() > 3)
        .allMatch(actor ->
            Collections.frequency(alarms, actor.prefix().toString())
                == Math.min(3, actor.sitesTouched()));
  }

  private static List<String> sense(Format format, int sensor, List<Actor> actors)
      throws Exception {
    String log =
        actors.stream()
            .flatMap(actor -> actor.visits().stream())
            .filter(visit -> visit.sensor() == sensor)
            .flatMap(visit -> visit.flows(1_700_000_000_000L).stream())
            .map(flow -> FlowText.line(format, flow))
            .collect(Collectors.joining("", FlowText.header(format), ""));
    var printed = new StringWriter();
    Figures figures =
        new SensorPipeline(Networks.usual(), new Printout(new PrintWriter(printed)), _ -> {})
            .dryRun(
                new RecordSource.Log(
                    format, LineSource.of(new ByteArrayInputStream(log.getBytes(UTF_8)))));
    assertThat(figures.badLines()).isZero();
    return printed
        .toString()
        .lines()
        .map(line -> JsonMapper.shared().readTree(line).path("prefix").asString())
        .distinct()
        .toList();
  }
}
