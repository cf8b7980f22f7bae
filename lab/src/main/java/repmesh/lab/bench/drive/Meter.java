package repmesh.lab.bench.drive;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import repmesh.lab.bench.drive.SocketCounters.Socket;
import repmesh.lab.bench.recording.Course;
import repmesh.lab.bench.recording.Course.Cost;
import repmesh.lab.bench.recording.Course.SiteLink;
import repmesh.lab.bench.recording.Recording.Usage;
import repmesh.lab.cluster.Member;

/** What nodes cost, as the operating system tells it. A node's word is never taken. */
public final class Meter {
  private static final long SAMPLE_MILLIS = 5_000;
  private static final long WINDOW_MILLIS = 60_000;

  /** Running totals of one node, over all its processes and sockets. */
  record Totals(
      long atMillis,
      long cpuMillis,
      long in,
      long out,
      long peerIn,
      long peerOut,
      long segments,
      long written,
      long residentKib) {
    static Totals ofCpu(long atMillis, long cpuMillis) {
      return new Totals(atMillis, cpuMillis, 0, 0, 0, 0, 0, 0, 0);
    }
  }

  private static final class Account {
    final List<Totals> history = new ArrayList<>();
    Map<String, Socket> sockets = Map.of();
    long pid;
    long cpuOfProcessMillis;
    long cpuMillis;
    long in;
    long out;
    long peerIn;
    long peerOut;
    long segments;
    long writtenByProcess;
    long written;
    long peakKib;
  }

  private final Supplier<List<Member>> nodes;
  private final Map<String, Account> accounts = new LinkedHashMap<>();
  private final List<Totals> ownHistory = new ArrayList<>();
  private final Map<String, String> siteAt = new HashMap<>();
  private final Map<List<String>, Long> bytesBetween = new HashMap<>();

  /**
   * @param nodes asked for each sample, since a restart changes a pid
   */
  public Meter(Supplier<List<Member>> nodes) {
    this(nodes, List.of());
  }

  /** Also tells what the nodes exchange with the sites of these seats. */
  Meter(Supplier<List<Member>> nodes, List<Member> seats) {
    this.nodes = nodes;
    for (Member seat : seats) {
      String host = seat.resolve().getHostAddress();
      seat.peerPorts().forEach(port -> siteAt.put(host + ":" + port, seat.site()));
    }
  }

  /** To be called every few seconds, from the end of the warm-up on. */
  public synchronized void sample(long nowMillis) throws IOException {
    List<Member> members = nodes.get();
    Map<Long, List<Socket>> sockets =
        SocketCounters.read().stream().collect(Collectors.groupingBy(Socket::pid));
    for (Member node : members) {
      Account account = accounts.computeIfAbsent(node.name(), _ -> new Account());
      readProcess(account, node.pid());
      readSockets(account, node, sockets.getOrDefault(node.pid(), List.of()));
      account.history.add(
          new Totals(
              nowMillis,
              account.cpuMillis,
              account.in,
              account.out,
              account.peerIn,
              account.peerOut,
              account.segments,
              account.written,
              statusKib(node.pid(), "VmRSS:")));
    }
    ownHistory.add(Totals.ofCpu(nowMillis, cpuMillis(ProcessHandle.current().pid())));
  }

  public synchronized List<Usage> usage() {
    return accounts.values().stream()
        .map(account ->
            new Usage(
                worstPerMilli(account.history, Totals::cpuMillis),
                account.peakKib / 1024.0,
                worstMbit(account.history, Totals::in),
                worstMbit(account.history, Totals::out),
                worstMbit(account.history, Totals::peerIn),
                worstMbit(account.history, Totals::peerOut),
                worstPerMilli(account.history, Totals::segments) * 1000,
                worstPerMilli(account.history, Totals::written) / 1000))
        .toList();
  }

  /** What the node exchanged with its peers, on average. */
  synchronized Map<String, Double> peerTraffic(String node) {
    List<Totals> history = accounts.getOrDefault(node, new Account()).history;
    List<Totals> ends =
        history.isEmpty() ? history : List.of(history.getFirst(), history.getLast());
    return Map.of(
        "peer_mbit_in", worstMbit(ends, Totals::peerIn),
        "peer_mbit_out", worstMbit(ends, Totals::peerOut));
  }

  synchronized List<SiteLink> links() {
    var links = new ArrayList<SiteLink>();
    bytesBetween.forEach(
        (ends, bytes) -> links.add(new SiteLink(ends.getFirst(), ends.getLast(), bytes)));
    return links;
  }

  /** For each stretch of the timed seconds, as long as the same nodes were in every sample. */
  synchronized List<Cost> costs() {
    int step = (int) (Course.STRETCH_MILLIS / SAMPLE_MILLIS);
    return IntStream.iterate(0, from -> from + step < ownHistory.size(), from -> from + step)
        .mapToObj(from ->
            new Cost(
                ownHistory.getFirst().atMillis() + from * SAMPLE_MILLIS,
                accounts.size(),
                sum(from, from + step)))
        .toList();
  }

  private Usage sum(int from, int to) {
    double seconds =
        Math.max(1, ownHistory.get(to).atMillis() - ownHistory.get(from).atMillis()) / 1e3;
    ToDoubleFunction<ToLongFunction<Totals>> perSecond =
        total -> Math.rint((sum(to, total) - sum(from, total)) / seconds);
    return new Usage(
        perSecond.applyAsDouble(Totals::cpuMillis) / 1e3,
        Math.rint(sum(to, Totals::residentKib) / 1024.0),
        perSecond.applyAsDouble(Totals::in) * 8 / 1e6,
        perSecond.applyAsDouble(Totals::out) * 8 / 1e6,
        perSecond.applyAsDouble(Totals::peerIn) * 8 / 1e6,
        perSecond.applyAsDouble(Totals::peerOut) * 8 / 1e6,
        perSecond.applyAsDouble(Totals::segments),
        perSecond.applyAsDouble(Totals::written) / 1e6);
  }

  private long sum(int sample, ToLongFunction<Totals> total) {
    return accounts.values().stream()
        .map(account -> account.history.get(sample))
        .mapToLong(total)
        .sum();
  }

  /** Of this process. */
  public synchronized double ownCores() {
    return worstPerMilli(ownHistory, Totals::cpuMillis);
  }

  public void sampleBetween(long fromMillis, long untilMillis, RunClock clock) throws IOException {
    for (long atMillis = fromMillis; atMillis < untilMillis; atMillis += SAMPLE_MILLIS) {
      clock.sleepUntil(atMillis);
      sample(clock.millis());
    }
    clock.sleepUntil(untilMillis);
    sample(clock.millis());
  }

  /** The highest rate over any minute, or over the whole history if that is shorter. */
  static double worstPerMilli(List<Totals> history, ToLongFunction<Totals> total) {
    double worst = 0;
    for (int from = 0, to = 1; to < history.size(); to++) {
      Totals last = history.get(to);
      while (isAMinute(history.get(from + 1), last)) {
        from++;
      }
      Totals first = history.get(from);
      if (isAMinute(first, last) || to == history.size() - 1) {
        double used = total.applyAsLong(last) - total.applyAsLong(first);
        worst = Math.max(worst, used / Math.max(1, last.atMillis() - first.atMillis()));
      }
    }
    return worst;
  }

  private static boolean isAMinute(Totals first, Totals last) {
    return last.atMillis() - first.atMillis() > WINDOW_MILLIS - SAMPLE_MILLIS / 2;
  }

  private static double worstMbit(List<Totals> history, ToLongFunction<Totals> bytes) {
    return worstPerMilli(history, bytes) * 8 / 1000;
  }

  private static void readProcess(Account account, long pid) {
    if (pid != account.pid) {
      account.pid = pid;
      account.cpuOfProcessMillis = 0;
      account.writtenByProcess = 0;
    }
    long cpuMillis = Math.max(account.cpuOfProcessMillis, cpuMillis(pid));
    account.cpuMillis += cpuMillis - account.cpuOfProcessMillis;
    account.cpuOfProcessMillis = cpuMillis;
    long written = Math.max(account.writtenByProcess, procField(pid, "io", "write_bytes:"));
    account.written += written - account.writtenByProcess;
    account.writtenByProcess = written;
    account.peakKib = Math.max(account.peakKib, statusKib(pid, "VmHWM:"));
  }

  private void readSockets(Account account, Member node, List<Socket> open) {
    var seen = new HashMap<String, Socket>();
    for (Socket now : open) {
      Socket before = account.sockets.get(now.name());
      boolean isNew =
          before == null || before.pid() != now.pid() || before.bytesIn() > now.bytesIn();
      long in = now.bytesIn() - (before == null || isNew ? 0 : before.bytesIn());
      long out = now.bytesOut() - (before == null || isNew ? 0 : before.bytesOut());
      account.in += in;
      account.out += out;
      account.segments += now.segmentsOut() - (before == null || isNew ? 0 : before.segmentsOut());
      if (now.localPort() != node.api().getPort()) {
        account.peerIn += in;
        account.peerOut += out;
      }
      // Only the end that has dialled knows who is at the other.
      String site = siteAt.get(now.remote());
      if (site != null && !account.history.isEmpty()) {
        bytesBetween.merge(List.of(node.site(), site), out, Long::sum);
        bytesBetween.merge(List.of(site, node.site()), in, Long::sum);
      }
      seen.put(now.name(), now);
    }
    account.sockets = seen;
  }

  public static long cpuMillis(long pid) {
    return ProcessHandle.of(pid)
        .flatMap(process -> process.info().totalCpuDuration())
        .map(Duration::toMillis)
        .orElse(0L);
  }

  /** 0 for a dead process. The kernel keeps the peak itself, so none falls between samples. */
  public static long statusKib(long pid, String field) {
    return procField(pid, "status", field);
  }

  private static long procField(long pid, String file, String field) {
    try {
      return Files.readAllLines(Path.of("/proc/" + pid + "/" + file)).stream()
          .filter(line -> line.startsWith(field))
          .mapToLong(line -> Long.parseLong(line.replaceAll("[^0-9]", "")))
          .sum();
    } catch (IOException _) {
      return 0;
    }
  }
}
