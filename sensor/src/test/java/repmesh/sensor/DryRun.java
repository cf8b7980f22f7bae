package repmesh.sensor;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import repmesh.core.decision.state.Allowlist;
import repmesh.core.log.entry.Prefix;
import repmesh.sensor.detect.Networks;
import repmesh.sensor.follow.LineSource;
import repmesh.sensor.read.Format;
import repmesh.sensor.read.Sampling;
import repmesh.sensor.report.Printout;
import tools.jackson.databind.json.JsonMapper;

/** What a sensor at 203.0.113.0/24 makes of a log. A verdict is its prefix and its category. */
record DryRun(List<String> verdicts, List<String> notes) {
  static final String SCAN = "198.51.100.0/24 scan";
  static final String FLOOD = "198.51.100.0/24 ddos";

  static DryRun of(Format format, String log) throws IOException, InterruptedException {
    return of(format, Sampling.UNSTATED, log);
  }

  static DryRun of(Format format, int sampling, String log)
      throws IOException, InterruptedException {
    return of(format, sampling, log.getBytes(UTF_8));
  }

  static DryRun of(Format format, int sampling, byte[] log)
      throws IOException, InterruptedException {
    return run(format, sampling, false, log);
  }

  static DryRun withNoOtherProxies(Format format, String log)
      throws IOException, InterruptedException {
    return run(format, Sampling.UNSTATED, true, log.getBytes(UTF_8));
  }

  private static DryRun run(Format format, int sampling, boolean knowsProxies, byte[] log)
      throws IOException, InterruptedException {
    var none = new Allowlist(List.of());
    var home =
        new Allowlist(
            Stream.concat(Networks.PRIVATE.stream(), Stream.of(Prefix.parse("203.0.113.0/24")))
                .toList());
    var printed = new StringWriter();
    var notes = new ArrayList<String>();
    new SensorPipeline(
            new Networks(home, none, none, 24, 48, knowsProxies),
            new Printout(new PrintWriter(printed)),
            notes::add)
        .dryRun(
            new RecordSource.Log(format, LineSource.of(new ByteArrayInputStream(log)), sampling));
    return new DryRun(
        printed
            .toString()
            .lines()
            .map(line -> JsonMapper.shared().readTree(line))
            .map(json -> json.path("prefix").asString() + " " + json.path("category").asString())
            .distinct()
            .toList(),
        notes);
  }

  static String lines(int count, IntFunction<String> line) {
    return IntStream.range(0, count).mapToObj(line).collect(Collectors.joining("\n", "", "\n"));
  }
}
