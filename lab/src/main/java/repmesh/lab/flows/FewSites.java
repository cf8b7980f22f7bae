package repmesh.lab.flows;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.cluster.Api;
import repmesh.lab.cluster.BlockFeed;
import repmesh.lab.cluster.Cluster;
import repmesh.lab.cluster.ClusterException;
import repmesh.lab.cluster.Layout;
import repmesh.lab.cluster.Member;
import repmesh.lab.flows.Actor.Role;
import repmesh.lab.flows.FewSitesReport.Attackers;
import repmesh.lab.flows.FewSitesReport.Innocents;
import repmesh.lab.flows.FewSitesReport.Round;
import repmesh.sensor.Figures;

/**
 * What becomes of an attack that few sites see. One mesh of real processes, a node to a site and a
 * tenth of them liars, plays the same flows twice: without the second look, and with it.
 */
public final class FewSites {
  /** The second promise. What is not blocked by then never will be. */
  private static final Duration SETTLING = Duration.ofSeconds(10);

  /** The liars put this many prefixes on watch in each round, to use up the sensors' budgets. */
  static final int DECOYS = 20_000;

  private static final int DECOYS_PER_POST = 200;
  private static final Duration BETWEEN_POSTS = Duration.ofMillis(150);

  private final Cluster cluster;
  private final int sites;
  private final long seed;
  private final List<Member> honest;
  private final List<Api> liars;
  private final List<BlockFeed> feeds;

  private FewSites(Cluster cluster, int sites, long seed) {
    this.cluster = cluster;
    this.sites = sites;
    this.seed = seed;
    honest = cluster.members().subList(0, sites - sites / 10);
    liars = cluster.apis().subList(honest.size(), sites);
    feeds = honest.stream().map(member -> new Api(member).followBlocks()).toList();
  }

  public static FewSitesReport run(int sites, long seed, Consumer<String> progress)
      throws InterruptedException {
    progress.accept("starting %d nodes, one to a site".formatted(sites));
    try (Cluster cluster = Cluster.temporary(Layout.uneven(sites, sites).forLightLoad())) {
      var study = new FewSites(cluster, sites, seed);
      try {
        progress.accept("playing the flows without the second look");
        Round without = study.play(false, 11);
        progress.accept("playing them again, with it");
        return new FewSitesReport(sites, study.liars.size(), DECOYS, without, study.play(true, 21));
      } finally {
        study.feeds.forEach(BlockFeed::close);
      }
    }
  }

  private Round play(boolean secondLook, int firstOctet) throws InterruptedException {
    var script = new FlowScript(sites, honest.size(), seed, firstOctet);
    var firstSeenNanos = new HashMap<Prefix, Long>();
    long secondLooks;
    try (var sensors =
        new LiveSensors(honest, cluster.dir().resolve("flows-" + firstOctet), secondLook)) {
      List<String> smeared =
          script.actors(Role.SMEARED).stream().map(actor -> actor.prefix().toString()).toList();
      liars.forEach(liar -> liar.attack(smeared, 1));
      var decoys = new FutureTask<>(() -> postDecoys(firstOctet + 1));
      Thread.startVirtualThread(decoys);
      long startNanos = System.nanoTime();
      for (Visit visit : script.visits()) {
        long dueNanos = startNanos + visit.atMillis() * 1_000_000;
        TimeUnit.NANOSECONDS.sleep(dueNanos - System.nanoTime());
        firstSeenNanos.putIfAbsent(visit.prefix(), dueNanos);
        sensors.show(visit);
      }
      decoys.get();
      Thread.sleep(SETTLING);
      secondLooks = sensors.stop().stream().mapToLong(Figures::secondLooks).sum();
    } catch (ExecutionException e) {
      throw new ClusterException("the liars could not post their decoys: " + e.getCause());
    }
    return new Round(
        secondLooks,
        attackers(script.actors(Role.QUIET), firstSeenNanos),
        attackers(script.actors(Role.MIXED), firstSeenNanos),
        innocents(script.actors(Role.BENIGN)),
        innocents(script.actors(Role.SMEARED)));
  }

  private int postDecoys(int firstOctet) throws InterruptedException {
    for (int from = 0; from < DECOYS; from += DECOYS_PER_POST) {
      List<String> decoys =
          IntStream.range(from, from + DECOYS_PER_POST)
              .mapToObj(i -> Prefix.v4(firstOctet << 24 | i << 8, 24).toString())
              .toList();
      liars.parallelStream().forEach(liar -> liar.attack(decoys, 1));
      Thread.sleep(BETWEEN_POSTS);
    }
    return DECOYS;
  }

  private List<Attackers> attackers(List<Actor> actors, Map<Prefix, Long> firstSeenNanos) {
    var byWidth = new TreeMap<Integer, List<Actor>>();
    actors.forEach(
        actor -> byWidth.computeIfAbsent(actor.sitesTouched(), _ -> new ArrayList<>()).add(actor));
    var rows = new ArrayList<Attackers>();
    byWidth.forEach((touched, group) -> {
      var waitsMillis = new ArrayList<Long>();
      for (Actor actor : group) {
        List<Long> blocked = blockedAtNanos(actor);
        if (blocked.size() == feeds.size()) {
          waitsMillis.add(
              (Collections.max(blocked) - requireNonNull(firstSeenNanos.get(actor.prefix())))
                  / 1_000_000);
        }
      }
      rows.add(Attackers.of(touched, group.size(), waitsMillis));
    });
    return rows;
  }

  private Innocents innocents(List<Actor> actors) {
    return new Innocents(
        actors.size(),
        actors.stream().filter(actor -> !blockedAtNanos(actor).isEmpty()).count(),
        actors.parallelStream().filter(this::isLocalSomewhere).count(),
        actors.stream()
            .mapToDouble(actor ->
                new Api(honest.getFirst())
                    .prefix(actor.prefix().toString())
                    .path("support")
                    .asDouble())
            .max()
            .orElse(0));
  }

  /** Only a node whose own sensor has seen the prefix can block it locally. */
  private boolean isLocalSomewhere(Actor actor) {
    return actor.visits().stream()
        .map(Visit::sensor)
        .distinct()
        .anyMatch(
            sensor -> new Api(honest.get(sensor)).state(actor.prefix().toString()).equals("local"));
  }

  private List<Long> blockedAtNanos(Actor actor) {
    return feeds.stream()
        .flatMapToLong(feed -> feed.blockedAtNanos(actor.prefix().toString()).stream())
        .boxed()
        .toList();
  }
}
