package repmesh.node.api;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import repmesh.core.Status;
import repmesh.core.decision.state.State;
import repmesh.core.policy.Interventions;
import repmesh.core.status.Condition;
import repmesh.node.http.Answer;
import repmesh.node.http.Json;
import repmesh.node.http.Route;
import repmesh.node.monitor.Group;
import repmesh.node.monitor.Survey;

/** Gathers the node's numbers for Prometheus. */
final class MetricsRoute {
  private final CoreCalls core;
  private final Events events;
  private final Surveyor surveyor;
  private final FleetRoutes fleet;
  private final Metrics metrics;

  private record Glance(
      Status status,
      long rosterVersion,
      double sharedErrors,
      double blockMemoryShare,
      Interventions interventions,
      Map<String, Long> gauges) {}

  MetricsRoute(
      CoreCalls core, Events events, Surveyor surveyor, FleetRoutes fleet, Metrics metrics) {
    this.fleet = fleet;
    this.core = core;
    this.events = events;
    this.surveyor = surveyor;
    this.metrics = metrics;
  }

  /**
   * @param gauges called on the core's thread
   * @param more called on the API's
   */
  Route route(Supplier<Map<String, Long>> gauges, Consumer<Exposition> more) {
    return Route.get("/metrics", _ -> scrape(gauges, more));
  }

  private CompletableFuture<Answer> scrape(
      Supplier<Map<String, Long>> gauges, Consumer<Exposition> more) {
    return core.ask(node ->
            new Glance(
                node.status(),
                node.directory().roster().version(),
                node.sharedErrors(),
                node.blockMemoryShare(),
                node.policy().interventions(),
                Map.copyOf(gauges.get())))
        .thenCombine(
            surveyor.latest(),
            (glance, survey) -> {
              var out = new Exposition();
              putNode(glance, out);
              putDecisions(events.census(), out);
              putMesh(survey, glance.status.self().seat(), out);
              more.accept(out);
              return out;
            })
        .thenCombine(
            fleet.rows(),
            (out, rows) -> {
              FleetRoutes.putGauges(rows, out);
              return out.render(metrics.collect());
            });
  }

  private void putNode(Glance glance, Exposition out) {
    Status status = glance.status;
    glance.gauges.forEach((name, value) -> putGauge(name, value, out));
    status.counts().forEach((name, count) -> out.put(name + "_total", count));
    for (Condition condition : Condition.values()) {
      out.put("state", "state", Json.word(condition), condition == status.condition() ? 1 : 0);
    }
    out.put("lag_seconds", status.sync().lagMillis() / 1e3);
    out.put("reported_delay_seconds", status.sync().reportedDelayMillis() / 1e3);
    out.put("congested_gap_seconds", status.sync().congestedGapMillis() / 1e3);
    out.put("evidence_partial", status.sync().partial());
    out.put("block_memory_ratio", glance.blockMemoryShare);
    out.put("writable", status.takesPosts());
    out.put("repaired", status.repair().repaired());
    out.put("logs_to_repair", status.repair().logsLeft());
    out.put("logs_short_of_copies", status.repair().shortOfCopies().size());
    out.put("disk_failed", status.diskFailure() != null);
    out.put("forked_reporters", status.forked().size());
    out.put("shared_errors", glance.sharedErrors);
    out.put("clock_error_seconds", status.clockErrorMillis() / 1e3);
    out.put("core_wait_seconds", surveyor.coreWaitMillis() / 1e3);
    out.put("policy_paused", glance.interventions.isPaused());
    out.put("policy_promoted", glance.interventions.promotedSites() > 0);
    out.put("outliers", surveyor.outliers().size());
    out.put("roster_version", (double) glance.rosterVersion);
  }

  private static void putGauge(String name, long value, Exposition out) {
    int slash = name.indexOf('/');
    if (slash < 0) {
      out.put(name, (double) value);
    } else {
      out.put(name.substring(0, slash), "kind", name.substring(slash + 1), (double) value);
    }
  }

  private static void putDecisions(Events.Census census, Exposition out) {
    out.put("blocks", (double) census.prefixesIn(State.BLOCK));
    out.put("blocks_begun_total", (double) census.blocksBegun());
    out.put("denied_prefixes", (double) census.prefixesIn(State.DENIED));
    out.put("early_prefixes", (double) census.prefixesIn(State.EARLY));
    out.put("freshness_changes_total", (double) census.freshnessChanges());
    out.put("limited_prefixes", (double) census.prefixesIn(State.LIMIT));
    out.put("local_prefixes", (double) census.prefixesIn(State.LOCAL));
    out.put("paused_prefixes", (double) census.prefixesIn(State.PAUSED));
    out.put("watched_prefixes", (double) census.prefixesIn(State.WATCH));
  }

  private static void putMesh(Survey survey, int ownSeat, Exposition out) {
    Group all = survey.all();
    out.put("seats", all.seats());
    out.put("seats_heard", all.heard());
    out.put("seats_discredited", all.discredited());
    out.put("credibility", all.credibility());
    out.put("heard_credibility", all.heardCredibility());
    long ageMillis = all.newsAgeMillis();
    out.put(
        "news_age_seconds",
        ageMillis == Long.MAX_VALUE ? Double.POSITIVE_INFINITY : ageMillis / 1e3);
    survey.roll().seats().stream()
        .filter(seat -> seat.standing().reporter().seat() == ownSeat)
        .forEach(own -> out.put("own_credibility", own.standing().credibility()));
    survey
        .sites()
        .forEach((name, site) -> {
          out.put("site_credibility", "site", name, site.credibility());
          out.put("site_heard_ratio", "site", name, (double) site.heard() / site.seats());
        });
  }
}
