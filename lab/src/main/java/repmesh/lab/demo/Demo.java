package repmesh.lab.demo;

import static java.util.Objects.requireNonNull;
import static repmesh.lab.demo.Narrator.decimal;
import static repmesh.lab.demo.Narrator.percent;
import static repmesh.lab.flows.FlowScript.LOUD_GUESSES;
import static repmesh.lab.flows.FlowScript.QUIET_GUESSES;

import java.io.PrintStream;
import java.time.Duration;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.cluster.Api;
import repmesh.lab.cluster.BlockFeed;
import repmesh.lab.cluster.Cluster;
import repmesh.lab.cluster.ClusterException;
import repmesh.lab.cluster.Faults;
import repmesh.lab.cluster.Layout;
import repmesh.lab.cluster.Member;
import repmesh.lab.flows.LiveSensors;
import repmesh.lab.flows.Visit;
import repmesh.lab.flows.Visit.Act;
import tools.jackson.databind.JsonNode;

/** The main job on a small mesh with liars in it, a method to a scene. */
public final class Demo {
  private static final int NODES = 16;
  private static final int SITES = 4;

  /** The most that stay under 20%. */
  private static final int LIARS = 3;

  private static final double LIARS_SHARE = (double) LIARS / NODES;
  private static final double SUSPICION = 0.9;
  private static final Duration BETWEEN_ATTACKS = Duration.ofSeconds(3);

  private static final String ATTACKER = "198.51.100.0/24";
  private static final String INNOCENT = "192.0.2.0/24";
  private static final String SCANNER = "198.18.7.0/24";
  private static final String NEXT_ATTACKER = "2001:db8:bad::/48";

  /** What the demo measured. */
  public record Figures(long blockMillis, double liarsCredibility, int checks) {}

  private final Cluster cluster;
  private final Narrator narrator;
  private final List<Api> everyone;
  private final List<Api> honest;
  private final List<Api> liars;

  /** One honest sensor from each site. */
  private final List<Api> scouts;

  private Demo(Cluster cluster, Narrator narrator) {
    this.cluster = cluster;
    this.narrator = narrator;
    everyone = cluster.apis();
    liars = everyone.subList(0, LIARS);
    honest = everyone.subList(LIARS, NODES);
    Map<String, Api> lastOfSite = new LinkedHashMap<>();
    for (Member member : cluster.members()) {
      lastOfSite.put(member.site(), new Api(member));
    }
    scouts = List.copyOf(lastOfSite.values());
  }

  /**
   * Throws {@link ClusterException} at the first claim that does not hold.
   *
   * @param stay whether to go on after the last scene, until the process is told to end
   */
  public static Figures run(PrintStream out, boolean stay) {
    var narrator = new Narrator(out);
    out.println("Intrusion sensors pool signed verdicts, and each node decides what to block.");
    narrator.scene("A mesh");
    narrator.say(
        "Starting %d nodes in %d sites, each a process with its own key, address and disk..."
            .formatted(NODES, SITES));
    long startNanos = System.nanoTime();
    Figures figures;
    try (Cluster cluster = Cluster.temporary(Layout.uneven(NODES, SITES).forLightLoad())) {
      narrator.show("all are linked and fresh after " + secondsSince(startNanos));
      var demo = new Demo(cluster, narrator);
      figures = demo.play();
      if (stay) {
        demo.stay();
      }
    }
    out.printf(
        """

        All %d checks passed in %s, and nothing is left running or on disk.
        To see it in the console: ./repmesh demo --stay
        For a mesh of your own: ./repmesh cluster up /tmp/mesh --nodes 8 --sites 3
        """,
        figures.checks(), secondsSince(startNanos));
    return figures;
  }

  private Figures play() {
    narrator.say(
        "%s will lie. They hold %s of the seats, and no node knows."
            .formatted(names(liars), percent(LIARS_SHARE)));
    Duration toBlock = anAttack();
    aScanAtAFewSites();
    aSmear();
    aWhitewash();
    DeskScene.play(narrator, cluster.folder(), liars.getFirst(), honest);
    double liarsCredibility = theLiarsAreCaught();
    twoNodesDie();
    return new Figures(toBlock.toMillis(), liarsCredibility, narrator.claims());
  }

  private Duration anAttack() {
    narrator.scene("An attack is blocked everywhere");
    List<Member> members = cluster.members(honest.stream().map(Api::name).toList());
    try (var sensors = new LiveSensors(members, cluster.dir().resolve("flows"), true)) {
      narrator.say("Beside each honest node, a sensor follows a log of flow summaries.");
      honest.forEach(node -> sensors.show(visit(node, INNOCENT, Act.BROWSE, 50)));
      List<Api> brushed = honest.stream().filter(node -> !isAmong(node, scouts)).limit(3).toList();
      narrator.say(
          "%s tries %d SSH passwords at %s: too few to report."
              .formatted(ATTACKER, QUIET_GUESSES, names(brushed)));
      brushed.forEach(node -> sensors.show(visit(node, ATTACKER, Act.LOG_IN, QUIET_GUESSES)));

      List<Api> first = scouts.subList(0, 2);
      narrator.say(
          "It tries %d at %s, whose sensors say so.".formatted(LOUD_GUESSES, names(first)));
      first.forEach(node -> sensors.show(visit(node, ATTACKER, Act.LOG_IN, LOUD_GUESSES)));
      narrator.showSoon(
          "every node counts two sites, and does nothing yet",
          honest,
          node ->
              node.prefix(ATTACKER).path("sites").asInt() == 2
                  && node.state(ATTACKER).equals("none"));

      Api third = scouts.get(2);
      narrator.say(
          "Then at %s. Three sites could be three liars, so that is only a watch."
              .formatted(third.name()));
      Duration toBlock =
          timeToBlock(() -> sensors.show(visit(third, ATTACKER, Act.LOG_IN, LOUD_GUESSES)));
      narrator.showSoon(
          "the watch makes %s take a second look, and report what they saw"
              .formatted(names(brushed)),
          brushed,
          node ->
              node.log(node.id(), false).stream()
                  .anyMatch(entry -> entry.path("prefix").asString().equals(ATTACKER)));
      narrator.show(
          "that passes 21%%: all %d nodes block it, the last %d ms after those flows were logged"
              .formatted(NODES, toBlock.toMillis()));
      return toBlock;
    }
  }

  private void aScanAtAFewSites() {
    narrator.scene("A scan that a few sites see is slowed at first sight");
    List<Member> members = cluster.members(honest.stream().map(Api::name).toList());
    try (var sensors = new LiveSensors(members, cluster.dir().resolve("scans"), true)) {
      List<Api> first = scouts.subList(0, 3);
      narrator.say(
          "%s scans %s. That is no quorum, and SYNs can be forged."
              .formatted(SCANNER, names(first)));
      first.forEach(node -> sensors.show(visit(node, SCANNER, Act.PROBE, 25)));
      narrator.showSoon(
          "those three rate-limit it, and the rest only watch",
          honest,
          node -> node.state(SCANNER).equals(isAmong(node, first) ? "limit" : "watch"));
      Api next = scouts.getLast();
      sensors.show(visit(next, SCANNER, Act.PROBE, 5));
      narrator.showSoon(
          "it moves on to %s, which limits it after 5 tries".formatted(next.name()),
          List.of(next),
          node -> node.state(SCANNER).equals("limit"));
    }
  }

  private Visit visit(Api node, String prefix, Act act, int flows) {
    int sensor = honest.stream().map(Api::name).toList().indexOf(node.name());
    return new Visit(sensor, 0, Prefix.parse(prefix), act, flows);
  }

  private Duration timeToBlock(Runnable cause) {
    Map<Api, BlockFeed> feeds =
        everyone.stream().collect(Collectors.toMap(node -> node, Api::followBlocks));
    try {
      long causedNanos = System.nanoTime();
      cause.run();
      narrator.await(
          "the attacker is blocked",
          everyone,
          node -> requireNonNull(feeds.get(node)).blockedAtNanos(ATTACKER).isPresent());
      return Duration.ofNanos(
          feeds.values().stream()
              .mapToLong(feed -> feed.blockedAtNanos(ATTACKER).orElseThrow() - causedNanos)
              .max()
              .orElseThrow());
    } finally {
      feeds.values().forEach(BlockFeed::close);
    }
  }

  private void aSmear() {
    narrator.scene("A smear fails");
    narrator.say("The liars accuse the innocent %s, at full confidence.".formatted(INNOCENT));
    liars.forEach(liar -> liar.attack(List.of(INNOCENT), 1));
    narrator.showSoon(
        "every honest node counts their %s, which is short of a quorum"
            .formatted(percent(LIARS_SHARE)),
        honest,
        node -> isTheLiarsShare(node.prefix(INNOCENT).path("support")));
    narrator.showNow(
        "none blocks or limits it",
        honest,
        node -> Set.of("none", "watch").contains(node.state(INNOCENT)));
  }

  private void aWhitewash() {
    narrator.scene("A whitewash fails");
    narrator.say("The liars swear that the attacker %s is clear.".formatted(ATTACKER));
    liars.forEach(liar -> liar.clear(List.of(ATTACKER), 1));
    narrator.showSoon(
        "every honest node counts their clears",
        honest,
        node -> isTheLiarsShare(node.prefix(ATTACKER).path("clear")));
    narrator.showNow("all still block it", honest, node -> node.blocks().contains(ATTACKER));
  }

  private double theLiarsAreCaught() {
    narrator.scene("The liars lose their credibility");
    List<String> victims = addresses("203.0.113.", 120);
    narrator.say(
        "They smear %d more. Honest operators look into these, 40 at a time, and confirm them benign."
            .formatted(victims.size()));
    liars.forEach(liar -> liar.attack(victims, 1));
    List<Api> confirmers = honest.subList(0, NODES / 2);
    Api observer = honest.getLast();
    showStandings(observer, 0);
    for (int done = 0; done < victims.size(); done += 40) {
      double before = credibility(observer, liars).getMax();
      List<String> batch = victims.subList(done, done + 40);
      confirmers.forEach(confirmer -> confirmer.confirm(batch, false));
      narrator.await(
          "the liars' credibility falls",
          List.of(observer),
          node -> credibility(node, liars).getMax() < Math.max(before, 0.01));
      showStandings(observer, done + 40);
    }
    narrator.showSoon(
        "every honest node has taken over 90% of the liars' weight away",
        honest, node -> credibility(node, liars).getMax() < 0.1);
    narrator.showNow(
        "the honest have kept theirs", honest, node -> credibility(node, honest).getMin() >= 0.95);
    return credibility(observer, liars).getMax();
  }

  private void showStandings(Api observer, int outcomes) {
    double ofLiars = credibility(observer, liars).getAverage();
    narrator.say(
        "  %3d outcomes:  honest %s  liars %s %s"
            .formatted(
                outcomes,
                decimal(credibility(observer, honest).getAverage()),
                decimal(ofLiars),
                "#".repeat((int) Math.round(30 * ofLiars))));
  }

  private void twoNodesDie() {
    narrator.scene("Killed nodes come back with nothing lost");
    List<Api> doomed = honest.stream().filter(node -> !isAmong(node, scouts)).limit(2).toList();
    List<String> names = doomed.stream().map(Api::name).toList();
    List<String> seen = addresses("2001:db8:5ca7::", 1_000);
    Map<String, Api.Receipt> receipts =
        doomed.stream().collect(Collectors.toMap(Api::name, node -> node.attack(seen, 0.3)));
    try (var faults = new Faults(cluster)) {
      faults.kill(names);
      faults.wipe(names.getLast());
    }
    narrator.say(
        "%s each get %d verdicts acknowledged, and then SIGKILL. %s loses its disk too."
            .formatted(names(doomed), seen.size(), names.getLast()));
    scouts.forEach(scout -> scout.attack(List.of(NEXT_ATTACKER), SUSPICION));
    narrator.showSoon(
        "meanwhile the rest block a new attacker, " + NEXT_ATTACKER,
        honest.stream().filter(node -> !isAmong(node, doomed)).toList(),
        node -> node.blocks().contains(NEXT_ATTACKER));

    long startNanos = System.nanoTime();
    cluster.start(names);
    cluster.awaitFresh(names);
    narrator.show(
        "both are fresh again %s after their restart".formatted(secondsSince(startNanos)));
    narrator.showNow(
        "their logs hold every acknowledged verdict, in order",
        doomed,
        node -> loggedSince(node, requireNonNull(receipts.get(node.name()))).equals(seen));
    narrator.showNow(
        "they block both attackers, and nobody innocent",
        doomed,
        node -> node.blocks().equals(Set.of(ATTACKER, NEXT_ATTACKER)));
    narrator.showNow(
        "they still know the liars", doomed, node -> credibility(node, liars).getMax() < 0.1);
  }

  private void stay() {
    Api shown = honest.getLast();
    narrator.scene("The mesh stays up, and meets a new attacker every few seconds");
    narrator.say("Open the console of %s: %s".formatted(shown.name(), shown.consoleLink()));
    narrator.say("Search it for %s or %s.".formatted(ATTACKER, INNOCENT));
    narrator.say("Ctrl-C stops the mesh, and removes all of it.");
    for (int attack = 0; ; attack++) {
      List<String> attacker = List.of("2001:db8:a77a:%x::/64".formatted(attack & 0xffff));
      try {
        scouts.forEach(scout -> scout.attack(attacker, SUSPICION));
      } catch (ClusterException _) {
        // Whoever watches may well stop nodes, to see what the console makes of it.
      }
      LockSupport.parkNanos(BETWEEN_ATTACKS.toNanos());
    }
  }

  private static List<String> loggedSince(Api node, Api.Receipt receipt) {
    return node.log(node.id(), false).stream()
        .filter(entry -> entry.path("seq").asLong() >= receipt.firstSeq())
        .map(entry -> entry.path("prefix").asString())
        .toList();
  }

  static DoubleSummaryStatistics credibility(Api observer, List<Api> subjects) {
    List<String> ids = subjects.stream().map(Api::id).toList();
    return observer
        .reporters()
        .valueStream()
        .filter(reporter -> ids.contains(reporter.path("id").asString()))
        .mapToDouble(reporter -> reporter.path("credibility").asDouble())
        .summaryStatistics();
  }

  private static boolean isTheLiarsShare(JsonNode tally) {
    return Math.abs(tally.asDouble() - LIARS_SHARE) < 0.005;
  }

  /** Single addresses, written as the API writes them. */
  static List<String> addresses(String stem, int count) {
    String length = stem.contains(":") ? "/128" : "/32";
    return IntStream.rangeClosed(1, count).mapToObj(i -> stem + i + length).toList();
  }

  private static boolean isAmong(Api node, List<Api> nodes) {
    return nodes.stream().anyMatch(other -> other.name().equals(node.name()));
  }

  private static String names(List<Api> nodes) {
    List<String> names = nodes.stream().map(Api::name).toList();
    return String.join(", ", names.subList(0, names.size() - 1)) + " and " + names.getLast();
  }

  private static String secondsSince(long startNanos) {
    return Math.round((System.nanoTime() - startNanos) / 1e8) / 10.0 + " s";
  }
}
