package repmesh.lab.bench.drive;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import repmesh.lab.cluster.Member;

/**
 * What the nodes' threads and their machine did with their time, as the kernel tells it. A wait for
 * the disk is sampled from the threads' states, since delay accounting is usually off.
 */
final class TimeShares {
  private static final long ROUND_MILLIS = 5_000;
  private static final long MILLIS_PER_TICK = 10;
  private static final String CORE_THREAD = "core";
  private static final List<String> CPU_STATES =
      List.of("user", "user", "system", "idle", "iowait", "softirq", "softirq", "steal");

  // Fields of a thread's stat, counted from the state.
  private static final int USER_TICKS = 11;
  private static final int SYSTEM_TICKS = 12;

  /** A thread's running totals, in milliseconds. */
  record Task(String name, boolean isOnDisk, long user, long system, double cpuWait) {
    static final Task NEW = new Task("", false, 0, 0, 0);

    static Task parse(String stat, String schedstat) {
      int end = stat.lastIndexOf(')');
      String[] fields = stat.substring(end + 2).split(" ", SYSTEM_TICKS + 2);
      return new Task(
          stat.substring(stat.indexOf('(') + 1, end).replaceAll("[-#\\d ]+$", ""),
          fields[0].equals("D"),
          Long.parseLong(fields[USER_TICKS]) * MILLIS_PER_TICK,
          Long.parseLong(fields[SYSTEM_TICKS]) * MILLIS_PER_TICK,
          schedstat.isEmpty() ? 0 : Long.parseLong(schedstat.split(" ", 3)[1]) / 1e6);
    }
  }

  private final Path proc;
  private final Supplier<List<Member>> nodes;
  private final Map<String, Map<String, Double>> millisByNode = new HashMap<>();
  private final Map<String, Double> millisByThread = new HashMap<>();
  private final List<Double> probes = new ArrayList<>();
  private final int[] maze = new int[1 << 22];
  private Map<Path, Task> tasks = Map.of();
  private Map<String, Double> machineAtFirst = Map.of();
  private Map<String, Double> machineAtLast = Map.of();
  private long firstMillis;
  private long lastMillis;

  TimeShares(Path proc, Supplier<List<Member>> nodes) {
    this.proc = proc;
    this.nodes = nodes;
  }

  /** On a platform thread. The rounds are uneven, so that they keep step with no node's timer. */
  void sampleBetween(long fromMillis, long untilMillis, RunClock clock) {
    var random = new SplittableRandom(0);
    Arrays.setAll(maze, _ -> random.nextInt());
    for (int warming = 0; warming < 20; warming++) {
      var _ = probeMicros();
    }
    for (long at = fromMillis;
        at < untilMillis;
        at += random.nextLong(ROUND_MILLIS / 2, ROUND_MILLIS * 3 / 2)) {
      clock.sleepUntil(at);
      sample(clock.millis());
    }
    clock.sleepUntil(untilMillis);
    sample(clock.millis());
  }

  synchronized void sample(long nowMillis) {
    boolean isFirst = machineAtFirst.isEmpty();
    var seen = new HashMap<Path, Task>();
    for (Member node : nodes.get()) {
      Map<String, Double> millis = millisByNode.computeIfAbsent(node.name(), _ -> new HashMap<>());
      for (Path thread : threadsOf(node.pid())) {
        String stat = read(thread.resolve("stat"));
        if (!stat.isEmpty()) {
          Task task = Task.parse(stat, read(thread.resolve("schedstat")));
          seen.put(thread, task);
          if (!isFirst) {
            charge(millis, task, tasks.getOrDefault(thread, Task.NEW), nowMillis - lastMillis);
          }
        }
      }
    }
    tasks = seen;
    lastMillis = nowMillis;
    machineAtLast = machineTotals();
    if (isFirst) {
      firstMillis = nowMillis;
      machineAtFirst = machineAtLast;
    }
    probes.add(probeMicros());
  }

  /**
   * In threads that were at it on average, so those of the core's thread are shares of its time.
   */
  synchronized Map<String, Double> of(String node) {
    var figures = new TreeMap<String, Double>();
    millisByNode.getOrDefault(node, Map.of()).forEach((name, all) -> figures.put(name, rate(all)));
    return figures;
  }

  synchronized Map<String, Double> threads() {
    var cores = new TreeMap<String, Double>();
    millisByThread.forEach((name, millis) -> cores.put(name, rate(millis)));
    return cores;
  }

  synchronized Map<String, Double> machine() {
    var figures = new TreeMap<String, Double>();
    machineAtLast.forEach(
        (name, last) -> figures.put(name, rate(last - machineAtFirst.getOrDefault(name, 0.0))));
    double cores =
        CPU_STATES.stream().distinct().mapToDouble(it -> figures.getOrDefault(it, 0.0)).sum();
    CPU_STATES.stream()
        .distinct()
        .forEach(
            state -> figures.computeIfPresent(state, (_, used) -> used / Math.max(cores, 1e-3)));
    figures.put("nodes", (double) millisByNode.size());
    figures.put(
        "probe_us", probes.stream().sorted().skip(probes.size() / 2).findFirst().orElse(0.0));
    return figures;
  }

  private void charge(Map<String, Double> millis, Task now, Task before, long elapsedMillis) {
    double user = now.user - before.user;
    double system = now.system - before.system;
    for (String of : now.name.equals(CORE_THREAD) ? List.of("", "core_") : List.of("")) {
      millis.merge(of + "user", user, Double::sum);
      millis.merge(of + "system", system, Double::sum);
      millis.merge(of + "cpu_wait", now.cpuWait - before.cpuWait, Double::sum);
      millis.merge(of + "disk", now.isOnDisk ? (double) elapsedMillis : 0, Double::sum);
    }
    millisByThread.merge(now.name, user + system, Double::sum);
  }

  private Map<String, Double> machineTotals() {
    var millis = new HashMap<String, Double>();
    String[] ticks = read(proc.resolve("stat")).split("\\s+", CPU_STATES.size() + 2);
    for (int i = 0; i < CPU_STATES.size() && i + 1 < ticks.length; i++) {
      millis.merge(
          CPU_STATES.get(i), Double.parseDouble(ticks[i + 1]) * MILLIS_PER_TICK, Double::sum);
    }
    for (String resource : List.of("cpu", "io", "memory")) {
      String some = read(proc.resolve("pressure").resolve(resource)).lines().findFirst().orElse("");
      if (some.contains("total=")) {
        millis.put(
            resource + "_pressure",
            Long.parseLong(some.substring(some.lastIndexOf('=') + 1)) / 1e3);
      }
    }
    millis.put("driver_cores", (double) Meter.cpuMillis(ProcessHandle.current().pid()));
    return millis;
  }

  /** The CPU time of a fixed walk through 16 MiB, with some arithmetic at each step. */
  private double probeMicros() {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    int at = maze[0];
    for (int step = 0; step < 5_000; step++) {
      at += maze[at & (maze.length - 1)] + step;
      for (int round = 0; round < 50; round++) {
        at = (at ^ (at >>> 15)) * 0x2c1b3c6d;
      }
    }
    maze[0] = at;
    return Math.rint(
        (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos) / 1e3);
  }

  private double rate(double millis) {
    return Math.rint(millis * 1e4 / Math.max(1, lastMillis - firstMillis)) / 1e4;
  }

  private List<Path> threadsOf(long pid) {
    try (Stream<Path> threads = Files.list(proc.resolve(pid + "/task"))) {
      return threads.toList();
    } catch (IOException | UncheckedIOException _) {
      return List.of();
    }
  }

  /** Empty if the thread has ended, or the kernel keeps no such figures. */
  private static String read(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException _) {
      return "";
    }
  }
}
