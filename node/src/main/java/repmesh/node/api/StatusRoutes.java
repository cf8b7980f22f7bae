package repmesh.node.api;

import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import repmesh.core.Status;
import repmesh.core.credibility.Conduct;
import repmesh.core.credibility.Standing;
import repmesh.core.membership.LogQuorums;
import repmesh.core.replication.read.RepairStatus;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.status.Condition;
import repmesh.node.http.Answer;
import repmesh.node.http.Budget;
import repmesh.node.http.ByToken;
import repmesh.node.http.Json;
import repmesh.node.http.Listing;
import repmesh.node.http.Route;
import repmesh.node.monitor.BlockOutlook;
import repmesh.node.monitor.Release;
import repmesh.node.monitor.Roll;
import repmesh.node.seam.Core;
import repmesh.node.seam.LogId;
import tools.jackson.core.JsonGenerator;

/** How the node is, and what it thinks of each reporter. These answer in every condition. */
final class StatusRoutes {
  private static final long NOTABLE_CLOCK_ERROR_MILLIS = 2_000;
  private static final int MOST_NAMED = 5;

  private final CoreCalls core;
  private final Surveyor surveyor;
  private final double threshold;
  private final EnforcerRoutes enforcers;
  private final SensorRoutes sensors;
  private final ByToken<Budget> answers;

  private record Glance(
      Status status,
      Directory directory,
      List<Roll.Seat> listed,
      Roster inForce,
      @Nullable String rosterWaitsFor,
      boolean isRosterHandedOver,
      long expiredBeforeMillis,
      List<String> writeObstacles,
      List<String> warnings,
      double sharedErrors) {
    Glance(Core node) {
      this(
          node.status(),
          node.directory(),
          Roll.listed(node),
          node.rosterInForce(),
          node.rosterWaitsFor(),
          node.isRosterHandedOver(),
          node.expiredBeforeMillis(),
          node.writeObstacles(),
          node.warnings(),
          node.sharedErrors());
    }
  }

  private record Row(
      Standing standing, Conduct conduct, boolean forked, long lastSeq, List<String> outlier) {}

  private record Rows(List<Row> rows, boolean stale) {}

  StatusRoutes(
      CoreCalls core,
      double threshold,
      EnforcerRoutes enforcers,
      SensorRoutes sensors,
      Surveyor surveyor,
      ByToken<Budget> answers) {
    this.surveyor = surveyor;
    this.sensors = sensors;
    this.enforcers = enforcers;
    this.core = core;
    this.threshold = threshold;
    this.answers = answers;
  }

  List<Route> routes() {
    return List.of(
        Route.get(
            "/v1/status",
            _ -> core.ask(Glance::new).thenApply(at -> Answer.object(out -> write(at, out)))),
        Route.get(
            "/v1/reporters",
            request ->
                core.ask(node -> new Rows(standings(node), node.condition() != Condition.FRESH))
                    .thenApply(rows -> list(rows, answers.of(request)))));
  }

  private void write(Glance at, JsonGenerator out) {
    Status status = at.status;
    Directory directory = at.directory;
    writeIdentity(status.self(), out);
    out.writeStringProperty("version", Release.VERSION);
    out.writeNumberProperty("threshold", threshold);
    out.writeStringProperty("state", Json.word(status.condition()));
    out.writeBooleanProperty("partial", status.sync().partial());
    out.writeNumberProperty("lag_ms", status.sync().lagMillis());
    out.writeNumberProperty("seats", at.inForce.seatCount());
    out.writeNumberProperty("waiting_seats", waitingSeats(at));
    out.writeNumberProperty("roster_version", directory.roster().version());
    if (at.rosterWaitsFor != null) {
      out.writeStringProperty("roster_waits", at.rosterWaitsFor);
    }
    out.writeBooleanProperty("roster_handed_over", at.isRosterHandedOver);
    out.writeBooleanProperty("writable", status.takesPosts());
    int seatsToWrite = LogQuorums.of(at.inForce).toProve();
    out.writeNumberProperty("seats_to_write", seatsToWrite);
    out.writeBooleanProperty("repaired", status.repair().repaired());
    out.writeNumberProperty("logs_to_repair", status.repair().logsLeft());
    out.writeArrayPropertyStart("short_of_copies");
    status
        .repair()
        .shortOfCopies()
        .forEach(log -> out.writeString(directory.get(log).key().toString()));
    out.writeEndArray();
    Expired.writeTime(at.expiredBeforeMillis, out);
    out.writeStringProperty("disk_failure", status.diskFailure());
    out.writeStringProperty("mesh_time", Instant.ofEpochMilli(status.meshMillis()).toString());
    out.writeNumberProperty("clock_error_ms", status.clockErrorMillis());
    out.writeArrayPropertyStart("forked");
    status.forked().forEach(number -> out.writeString(directory.get(number).key().toString()));
    out.writeEndArray();
    enforcers.writeStatus(out);
    sensors.writeStatus(out);
    out.writeArrayPropertyStart("warnings");
    enforcers.warnings().forEach(out::writeString);
    warnings(status, at.inForce).forEach(out::writeString);
    at.writeObstacles.forEach(out::writeString);
    if (status.writable() && !status.hearsWriteQuorum()) {
      out.writeString(
          "This node takes no verdicts: it hears fewer than the %d seats that a post needs."
              .formatted(seatsToWrite));
    }
    at.warnings.forEach(out::writeString);
    if (at.rosterWaitsFor != null) {
      out.writeString(at.rosterWaitsFor);
    }
    if (status.condition() == Condition.FRESH && status.sync().partial()) {
      // Seats seem silent to a node that is behind with their logs, so it has no outlook.
      out.writeString(
          "This node's evidence is partial: it has only the certified blocks, and its support may be too low. If that lasts, give it more CPU.");
    } else if (status.condition() != Condition.SYNCING) {
      BlockOutlook.warning(at.listed, threshold).ifPresent(out::writeString);
    }
    if (at.sharedErrors >= 1) {
      out.writeString(
          "More seats share a mistake than can be liars, so each is excused up to %d wrong verdicts."
                  .formatted(Math.round(at.sharedErrors))
              + " Look for spoofed traffic or a faulty rule.");
    }
    repairWarnings(status.repair(), directory).forEach(out::writeString);
    out.writeEndArray();
  }

  private static long waitingSeats(Glance at) {
    var counting = new BitSet();
    at.inForce.seats().forEach(seat -> counting.set(seat.number()));
    return at.directory.roster().listed().stream()
        .filter(seat -> !counting.get(seat.number()))
        .count();
  }

  private static List<String> repairWarnings(RepairStatus repair, Directory directory) {
    var warnings = new ArrayList<String>();
    if (!repair.repaired()) {
      warnings.add(
          "This node is not repaired yet: it may lack pages that it should keep. Wipe or replace no"
              + " other disk until it is.");
    }
    List<Integer> logs = repair.shortOfCopies();
    if (!logs.isEmpty()) {
      List<String> names =
          logs.stream().limit(MOST_NAMED).map(log -> directory.get(log).name()).toList();
      warnings.add(
          "Pages of these logs have too few copies within reach, or none: %s%s. Keep every disk that may hold them."
              .formatted(
                  String.join(", ", names),
                  logs.size() > MOST_NAMED ? " and " + (logs.size() - MOST_NAMED) + " more" : ""));
    }
    return warnings;
  }

  private static List<String> warnings(Status status, Roster roster) {
    var warnings = new ArrayList<String>();
    if (roster.isOneSeatAQuorum()) {
      warnings.add(
          "With %d seats, one node alone is a quorum: any of them can block or lift anything."
              .formatted(roster.seatCount()));
    }
    if (status.self().retired()) {
      warnings.add(
          roster.isSeated(status.self().number())
              ? "This node's key has been retired. Keep it running until the roster is handed over."
              : "This node's key has been retired, so the mesh no longer listens to it. Stop it, or give it its new key.");
    }
    if (status.diskFailure() != null) {
      warnings.add("The disk has failed: " + status.diskFailure());
    }
    if (Math.abs(status.clockErrorMillis()) > NOTABLE_CLOCK_ERROR_MILLIS) {
      warnings.add("This machine's clock disagrees with the mesh. Check its time service.");
    }
    if (status.logAheadMillis() > NOTABLE_CLOCK_ERROR_MILLIS) {
      warnings.add(
          "This node's last page is stamped %d s ahead of the mesh's time. It takes no verdicts until then, unless its seat gets a new key."
              .formatted(status.logAheadMillis() / 1_000));
    }
    if (status.forked().contains(status.self().number())) {
      warnings.add("This node's log has forked, so it weighs nothing. Give its seat a new key.");
    }
    return warnings;
  }

  private List<Row> standings(Core node) {
    Set<Integer> forked = Set.copyOf(node.status().forked());
    return node.standings().stream()
        .map(each ->
            new Row(
                each,
                node.conduct(each.reporter()),
                forked.contains(each.reporter().number()),
                node.lastSeq(each.reporter().number()),
                surveyor.outliers().getOrDefault(each.reporter().number(), List.of())))
        .toList();
  }

  private static Answer list(Rows all, Budget room) {
    return Listing.answer(
        room,
        out -> out.writeBooleanProperty("stale", all.stale),
        "reporters",
        all.rows,
        StatusRoutes::writeRow);
  }

  private static void writeRow(Row row, JsonGenerator out) {
    writeIdentity(row.standing.reporter(), out);
    out.writeNumberProperty("credibility", row.standing.credibility());
    out.writeNumberProperty("share", row.standing.share());
    out.writeBooleanProperty("probation", row.standing.probation());
    out.writeBooleanProperty("discredited", row.standing.isDiscredited());
    out.writeBooleanProperty("forked", row.forked);
    out.writeStringProperty("reason", Reasons.of(row.standing, row.conduct, row.forked));
    out.writeNumberProperty("errors", Math.max(row.conduct.errors(), row.conduct.charges()));
    out.writeNumberProperty("dues", row.conduct.dues());
    out.writeNumberProperty("wrong_recently", row.conduct.wrongLately());
    out.writeNumberProperty("right_recently", row.conduct.rightLately());
    out.writeNumberProperty("last_seq", row.lastSeq);
    if (!row.outlier.isEmpty()) {
      out.writeStringProperty("outlier", String.join(" ", row.outlier));
    }
  }

  private static void writeIdentity(Reporter reporter, JsonGenerator out) {
    out.writeStringProperty("id", reporter.key().toString());
    out.writeStringProperty("log", LogId.of(reporter).toString());
    out.writeStringProperty("name", reporter.name());
    out.writeStringProperty("site", reporter.site());
    out.writeBooleanProperty("guest", reporter.isGuest());
  }
}
