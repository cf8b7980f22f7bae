package repmesh.lab.flows;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import repmesh.core.decision.state.Allowlist;
import repmesh.core.log.entry.Prefix;
import repmesh.sensor.Figures;
import repmesh.sensor.RecordSource;
import repmesh.sensor.SensorPipeline;
import repmesh.sensor.detect.Networks;
import repmesh.sensor.follow.LineSource;
import repmesh.sensor.follow.Lines;
import repmesh.sensor.report.Printout;
import tools.jackson.databind.json.JsonMapper;

/**
 * Labelled traffic at a carrier's sites, through real sensors. A prefix does the same at every site
 * at the same time, so that a mistake which sensors share reaches a quorum.
 */
public final class CarrierDay {
  /** The fewest of which one alone cannot block. */
  public static final int SITES = 5;

  private static final double BLOCKING_SUPPORT = 0.21;
  private static final long START_MILLIS = 1_767_225_600_000L;
  private static final int FIRST_NETWORK = 11 << 24;
  private static final int SECONDS_PER_HOUR = 3_600;

  /** Of the prefixes with one behaviour, how many any sensor accused, and how many a quorum did. */
  public record Share(int prefixes, int accused, int blocked) {
    Share plus(Share other) {
      return new Share(prefixes + other.prefixes, accused + other.accused, blocked + other.blocked);
    }
  }

  /** What came of the day with one vantage at all sites. */
  public record Score(Vantage vantage, long records, Map<Behaviour, Share> shares) {
    public int falseBlocks() {
      return shares.entrySet().stream()
          .filter(share -> !share.getKey().isAttack())
          .mapToInt(share -> share.getValue().blocked())
          .sum();
    }
  }

  private record SiteResult(long records, Map<String, Double> confidences) {}

  private record Episode(Behaviour behaviour, int network, int firstSecond, int seconds, int size) {
    int doneBy(int second) {
      return (int) ((long) size * (second - firstSecond) / seconds);
    }
  }

  private final long seed;
  private final List<Episode> episodes = new ArrayList<>();

  public CarrierDay(int hours, long seed) {
    this.seed = seed;
    var random = new SplittableRandom(seed);
    for (Behaviour behaviour : Behaviour.values()) {
      int count = Math.ceilDiv(behaviour.perDay() * hours, 24);
      for (int i = 0; i < count; i++) {
        episodes.add(
            new Episode(
                behaviour,
                FIRST_NETWORK + (episodes.size() << 8),
                random.nextInt(hours * SECONDS_PER_HOUR),
                random.nextInt(240, 600),
                behaviour.size((i + 0.5) / count)));
      }
    }
    episodes.sort(Comparator.comparingInt(Episode::firstSecond));
  }

  /** Support is worked out as a node would with equal weights. No episode outlasts a verdict. */
  public Score play(Vantage vantage) throws IOException, InterruptedException {
    var support = new HashMap<String, Double>();
    long records = 0;
    try (ExecutorService sensors = Executors.newFixedThreadPool(SITES)) {
      List<Callable<SiteResult>> sites =
          IntStream.range(0, SITES)
              .<Callable<SiteResult>>mapToObj(site -> () -> sense(site, vantage))
              .toList();
      for (Future<SiteResult> site : sensors.invokeAll(sites)) {
        records += site.get().records();
        site.get()
            .confidences()
            .forEach((prefix, its) -> support.merge(prefix, its / SITES, Double::sum));
      }
    } catch (ExecutionException e) {
      throw new IOException(e.getMessage(), e);
    }
    var shares = new EnumMap<Behaviour, Share>(Behaviour.class);
    for (Episode episode : episodes) {
      double its = support.getOrDefault(Prefix.v4(episode.network(), 24).toString(), 0.0);
      shares.merge(
          episode.behaviour(),
          new Share(1, its > 0 ? 1 : 0, its >= BLOCKING_SUPPORT ? 1 : 0),
          Share::plus);
    }
    return new Score(vantage, records, shares);
  }

  private SiteResult sense(int site, Vantage vantage) throws IOException, InterruptedException {
    var none = new Allowlist(List.of());
    var networks =
        new Networks(new Allowlist(List.of(Prefix.v4(Behaviour.HOME, 12))), none, none, 24, 48);
    var printed = new StringWriter();
    Figures figures =
        new SensorPipeline(networks, new Printout(new PrintWriter(printed)), _ -> {})
            .dryRun(new RecordSource.Log(vantage.format(), new SiteLog(site, vantage)));
    if (figures.badLines() > 0) {
      throw new IOException("the sensor could not read %d lines".formatted(figures.badLines()));
    }
    return new SiteResult(figures.records(), surest(printed.toString()));
  }

  private static Map<String, Double> surest(String verdicts) {
    var confidences = new HashMap<String, Double>();
    verdicts
        .lines()
        .map(line -> JsonMapper.shared().readTree(line))
        .forEach(json ->
            confidences.merge(
                json.required("prefix").asString(),
                json.required("confidence").asDouble(),
                Math::max));
    return confidences;
  }

  /** Written as it is read. Every vantage of a site describes the same conversations. */
  private final class SiteLog implements LineSource {
    private final Vantage vantage;
    private final SplittableRandom traffic;
    private final SplittableRandom sampler;
    private final Deque<Episode> waiting = new ArrayDeque<>(episodes);
    private final List<Episode> running = new ArrayList<>();
    private int second;
    private long written;

    SiteLog(int site, Vantage vantage) {
      this.vantage = vantage;
      traffic = new SplittableRandom(seed * SITES + site).split();
      sampler = traffic.split();
      waiting.removeIf(episode ->
          episode.behaviour() == Behaviour.GIT_CLIENT && (episode.network() >> 8) % SITES != site);
    }

    @Override
    public @Nullable Lines next() {
      var lines = new ArrayList<String>();
      if (written == 0) {
        lines.add(vantage.header());
      }
      while (lines.size() < 500 && !(waiting.isEmpty() && running.isEmpty())) {
        playOneSecond(lines);
      }
      written += lines.size();
      return lines.isEmpty()
          ? null
          : new Lines(lines, written - lines.size() + 1, false, null, null);
    }

    @Override
    public void close() {}

    private void playOneSecond(List<String> lines) {
      while (!waiting.isEmpty() && waiting.getFirst().firstSecond() == second) {
        running.add(waiting.removeFirst());
      }
      for (Episode episode : running) {
        for (int i = episode.doneBy(second); i < episode.doneBy(second + 1); i++) {
          Conversation talk =
              episode.behaviour().act(episode.network(), i, episode.size(), traffic);
          String line = vantage.line(talk, START_MILLIS + second * 1_000L, sampler);
          if (line != null) {
            lines.add(line);
          }
        }
      }
      second++;
      running.removeIf(episode -> second == episode.firstSecond() + episode.seconds());
    }
  }
}
