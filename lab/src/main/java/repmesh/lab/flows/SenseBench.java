package repmesh.lab.flows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.flows.Visit.Act;
import repmesh.sensor.SensorPipeline;
import repmesh.sensor.read.Flow;
import repmesh.sensor.read.Format;
import tools.jackson.databind.json.JsonMapper;

/**
 * How fast the real {@code sense} command reads, on one core and with its start counted. The flows
 * come from so many prefixes that the detectors' tables are full throughout.
 */
public final class SenseBench {
  private static final int ATTACKERS_FROM = 11 << 24;
  private static final int OTHERS_FROM = 32 << 24;
  private static final int OTHER_NETWORKS = 64 << 16;

  /** Enough for a scan, and for guessing. */
  private static final int FLOWS_PER_ATTACKER = 20;

  /**
   * {@code missing} attackers got no verdict, and {@code falselyAccused} other prefixes got one.
   */
  public record Run(
      Format format,
      long flows,
      long flowsPerS,
      long flowsPerCpuS,
      long rssMib,
      int attackers,
      long missing,
      long falselyAccused) {
    public boolean isRight() {
      return missing == 0 && falselyAccused == 0;
    }
  }

  private record Cost(Duration cpu, long peakKib) {}

  private SenseBench() {}

  public static Run run(Format format, int flows, long seed)
      throws IOException, InterruptedException {
    Path log = Files.createTempFile("repmesh-flows", ".log");
    Path printed = Files.createTempFile("repmesh-verdicts", ".json");
    Stream.of(log, printed).forEach(file -> file.toFile().deleteOnExit());
    try {
      Set<String> attackers = write(log, format, flows, new SplittableRandom(seed));
      long startNanos = System.nanoTime();
      Cost cost = sense(format, log, printed);
      long flowsPerSecond = flows * 1_000_000_000L / (System.nanoTime() - startNanos);
      Set<String> accused = accusedIn(printed);
      return new Run(
          format,
          flows,
          flowsPerSecond,
          flows * 1_000L / Math.max(1, cost.cpu().toMillis()),
          cost.peakKib() / 1024,
          attackers.size(),
          attackers.stream().filter(prefix -> !accused.contains(prefix)).count(),
          accused.stream().filter(prefix -> !attackers.contains(prefix)).count());
    } finally {
      Files.delete(log);
      Files.delete(printed);
    }
  }

  static Set<String> accusedIn(Path printed) throws IOException {
    return Files.readAllLines(printed).stream()
        .map(line -> JsonMapper.shared().readTree(line))
        .filter(json -> json.has("prefix"))
        .map(json -> json.required("prefix").asString())
        .collect(Collectors.toSet());
  }

  /** Returns the attackers. */
  private static Set<String> write(Path log, Format format, int flows, SplittableRandom random)
      throws IOException {
    long startMillis = System.currentTimeMillis();
    try (Writer out = Files.newBufferedWriter(log)) {
      out.write(FlowText.header(format));
      for (int i = 0; i < flows; i++) {
        out.write(FlowText.line(format, flow(i, startMillis, random)));
      }
    }
    return attackersAmong(flows);
  }

  /**
   * Half is ordinary traffic, a quarter is stray tries and logins from four million prefixes, and a
   * quarter is attacks.
   */
  static Flow flow(int i, long startMillis, SplittableRandom random) {
    Prefix prefix = stranger(random);
    Act act = i % 4 < 2 ? Act.BROWSE : random.nextInt(4) == 0 ? Act.LOG_IN : Act.PROBE;
    if (i % 4 == 3) {
      int attacker = i / 4 / FLOWS_PER_ATTACKER;
      prefix = attacker(attacker);
      act = attacker % 4 == 0 ? Act.LOG_IN : Act.PROBE;
    }
    return new Visit(0, 0, prefix, act, 1).flow(i / 4 % FLOWS_PER_ATTACKER, startMillis + i / 200);
  }

  static Prefix stranger(SplittableRandom random) {
    return Prefix.v4(OTHERS_FROM + (random.nextInt(OTHER_NETWORKS) << 8), 24);
  }

  static Set<String> attackersAmong(int flows) {
    return IntStream.range(0, flows / 4 / FLOWS_PER_ATTACKER)
        .mapToObj(number -> attacker(number).toString())
        .collect(Collectors.toSet());
  }

  private static Prefix attacker(int number) {
    return Prefix.v4(ATTACKERS_FROM + (number << 8), 24);
  }

  /** A dry run on the last of this process's cores. */
  static List<String> command(String... options) throws IOException {
    String cores = status(ProcessHandle.current().pid(), "Cpus_allowed_list:");
    var command = new ArrayList<>(List.of("taskset", "--cpu-list", cores.replaceAll(".*[-,]", "")));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(sensorFlags());
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), "repmesh.cli.Main"));
    command.addAll(List.of("sense", "--dry-run"));
    command.addAll(List.of(options));
    return command;
  }

  private static Cost sense(Format format, Path log, Path printed)
      throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(command("--format", format.name(), log.toString()))
            .redirectOutput(printed.toFile())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    try {
      long peakKib = 0;
      Duration cpu = Duration.ZERO;
      while (!process.waitFor(20, TimeUnit.MILLISECONDS)) {
        cpu = process.info().totalCpuDuration().orElse(cpu);
        peakKib =
            Math.max(
                peakKib, Long.parseLong("0" + status(process.pid(), "VmHWM:").replace(" kB", "")));
      }
      if (process.exitValue() != 0) {
        throw new IOException("the sensor ended with status " + process.exitValue());
      }
      return new Cost(cpu, peakKib);
    } finally {
      process.destroy();
    }
  }

  private static List<String> sensorFlags() throws IOException {
    try (InputStream in =
        requireNonNull(SensorPipeline.class.getResourceAsStream("sensor.flags"))) {
      return new String(in.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> line.startsWith("-"))
          .toList();
    }
  }

  /** Empty once the process has ended. */
  static String status(long pid, String name) {
    try {
      return Files.readAllLines(Path.of("/proc", Long.toString(pid), "status")).stream()
          .filter(line -> line.startsWith(name))
          .map(line -> line.substring(name.length()).strip())
          .collect(Collectors.joining());
    } catch (IOException _) {
      return "";
    }
  }
}
