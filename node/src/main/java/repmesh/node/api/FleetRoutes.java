package repmesh.node.api;

import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.status.Condition;
import repmesh.core.status.HostHealth;
import repmesh.core.status.StatusSection;
import repmesh.node.enforce.Enforcement;
import repmesh.node.enforce.Health;
import repmesh.node.http.Answer;
import repmesh.node.http.Budget;
import repmesh.node.http.ByToken;
import repmesh.node.http.Gate;
import repmesh.node.http.Json;
import repmesh.node.http.Listing;
import repmesh.node.http.Route;
import repmesh.node.monitor.FleetRow;
import repmesh.node.monitor.Release;
import repmesh.node.monitor.SensorState;
import repmesh.node.monitor.SensorTable;
import tools.jackson.core.JsonGenerator;

/** How every node says it is, and this node's own part in that. For the API's thread only. */
final class FleetRoutes {
  private final Gate oneAtATime = new Gate(1);
  private final CoreCalls core;
  private final Events events;
  private final Surveyor surveyor;
  private final Enforcement enforcement;
  private final SensorTable sensors;
  private final ByToken<Budget> answers;
  private @Nullable HostHealth reported;
  private boolean isReporting;

  FleetRoutes(
      CoreCalls core,
      Events events,
      Surveyor surveyor,
      Enforcement enforcement,
      SensorTable sensors,
      ByToken<Budget> answers) {
    this.core = core;
    this.events = events;
    this.surveyor = surveyor;
    this.enforcement = enforcement;
    this.sensors = sensors;
    this.answers = answers;
  }

  Route route() {
    return Route.get(
        "/v1/fleet", request -> rows().thenApply(rows -> list(rows, answers.of(request))));
  }

  /** Tells the core what its heartbeats are to say, if that has changed. */
  void report() {
    List<Health> enforcers = enforcement.health();
    var health =
        new HostHealth(
            Release.VERSION,
            surveyor.isReady(),
            enforcers.size(),
            (int) enforcers.stream().filter(it -> it.problem() != null).count(),
            (int) enforcers.stream().filter(Health::shadow).count(),
            sensors.worst());
    if (!isReporting && !health.equals(reported)) {
      CompletableFuture<HostHealth> taken =
          core.awaitUnhurried((node, done) -> {
            node.report(health);
            done.accept(health);
          });
      isReporting = true;
      var _ =
          taken.whenComplete((told, _) -> {
            reported = told;
            isReporting = false;
          });
    }
  }

  CompletableFuture<List<FleetRow>> rows() {
    return oneAtATime.pass(1, () -> core.ask(FleetRow::all)).thenApply(Stream::toList);
  }

  /** Of seats alone. A version is no label, or liars could make any number of series. */
  static void putGauges(List<FleetRow> rows, Exposition out) {
    List<FleetRow> seats = rows.stream().filter(row -> !row.node().isGuest()).toList();
    for (FleetRow.NodeState state : FleetRow.NodeState.values()) {
      long count = seats.stream().filter(row -> row.state() == state).count();
      out.put("fleet_nodes", "condition", Json.word(state), (double) count);
    }
    List<HostHealth> heard =
        seats.stream()
            .flatMap(row -> Stream.ofNullable(row.current()))
            .map(StatusSection::host)
            .toList();
    for (SensorState state : SensorState.values()) {
      long count = heard.stream().filter(host -> SensorState.of(host.sensors()) == state).count();
      out.put("fleet_sensors", "condition", Json.word(state), (double) count);
    }
    out.put(
        "fleet_enforcers_broken",
        (double) heard.stream().filter(host -> host.broken() > 0).count());
    out.put("fleet_unready", (double) heard.stream().filter(host -> !host.ready()).count());
    var versions = new TreeSet<>(heard.stream().map(HostHealth::version).toList());
    out.put("fleet_versions", versions.size());
  }

  private Answer list(List<FleetRow> rows, Budget room) {
    boolean stale = events.census().condition() != Condition.FRESH;
    return Listing.answer(
        room, out -> out.writeBooleanProperty("stale", stale), "nodes", rows, FleetRoutes::write);
  }

  static void write(FleetRow row, JsonGenerator out) {
    out.writeStringProperty("id", row.node().key().toString());
    out.writeStringProperty("name", row.node().name());
    out.writeStringProperty("site", row.node().site());
    out.writeBooleanProperty("guest", row.node().isGuest());
    out.writeStringProperty("state", Json.word(row.state()));
    out.writeStringProperty("version", row.said() == null ? null : row.said().host().version());
    if (row.silenceMillis() != Long.MAX_VALUE) {
      out.writeNumberProperty("heard_ms_ago", row.silenceMillis());
    }
    StatusSection said = row.current();
    if (said != null) {
      out.writeNumberProperty("lag_ms", said.lagMillis());
      out.writeBooleanProperty("writable", said.writable());
      out.writeBooleanProperty("ready", said.host().ready());
      out.writeObjectPropertyStart("enforcers");
      out.writeNumberProperty("total", said.host().enforcers());
      out.writeNumberProperty("broken", said.host().broken());
      out.writeNumberProperty("shadow", said.host().shadow());
      out.writeEndObject();
      out.writeObjectPropertyStart("sensor");
      SensorRoutes.write(said.host().sensors(), out);
      out.writeEndObject();
    }
  }
}
