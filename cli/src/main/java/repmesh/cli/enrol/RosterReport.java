package repmesh.cli.enrol;

import java.time.Instant;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.EvidenceBudget;
import repmesh.core.log.LogRetention;
import repmesh.core.roster.Lineage;
import repmesh.core.roster.RefusedException;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;
import repmesh.node.crypto.Ed25519;

/** A roster, described for the operator who has it in hand. */
final class RosterReport {
  private final Roster roster;

  /** Why a node would refuse it whatever roster it has, if it would. */
  private final @Nullable String problem;

  RosterReport(SignedRoster signed) {
    this.roster = signed.roster().at(System.currentTimeMillis());
    this.problem = problem(signed);
  }

  String summary() {
    return "%s, version %d, %d seats%s%s%s: %s"
        .formatted(
            roster.charter().name(),
            roster.version(),
            roster.seatCount(),
            roster.isOneSeatAQuorum() ? ", so any one of them can block anything" : "",
            waiting(),
            retention(),
            problem == null ? "signed, and ready to publish" : problem);
  }

  String table() {
    String row =
        column(Reporter::name) + column(Reporter::site) + column(Reporter::address) + "%s%s%n";
    return roster.rows().stream()
        .map(r -> row.formatted(r.name(), r.site(), r.address(), r.key(), remark(r)))
        .collect(Collectors.joining());
  }

  String settings() {
    return roster.settings().stream()
        .filter(line -> !line.startsWith(Lineage.PREFIX))
        .map("%s%n"::formatted)
        .collect(Collectors.joining());
  }

  String budget() {
    var budget = new EvidenceBudget(roster);
    return "Each node needs %,d MiB for evidence, and each seat may post %,d entries a second.%n"
        .formatted(Math.ceilDiv(budget.bytes(), 1 << 20), budget.quotaPerSecond());
  }

  Map<String, Object> fields() {
    var fields = new LinkedHashMap<String, Object>();
    fields.put("mesh", roster.charter().name());
    fields.put("version", roster.version());
    fields.put("seat_count", roster.seatCount());
    fields.put("waiting_count", roster.listed().size() - roster.seatCount());
    fields.put("signed", problem == null);
    if (problem != null) {
      fields.put("problem", problem);
    }
    return fields;
  }

  Map<String, Object> fieldsWithSeats() {
    Map<String, Object> fields = fields();
    fields.put("settings", roster.settings());
    fields.put("seats", roster.listed().stream().map(Seat::new).toList());
    return fields;
  }

  record Seat(String name, String site, String address, String id, boolean waiting) {
    Seat(Reporter row) {
      this(row.name(), row.site(), row.address(), row.key().toString(), row.waiting());
    }
  }

  /** Whoever signs the roster sees this. */
  private String retention() {
    return LogRetention.millis(roster) == LogRetention.FOR_GOOD
        ? ""
        : ", DELETES entries after %s days"
            .formatted(roster.setting(LogRetention.SETTING).getFirst());
  }

  private String waiting() {
    List<Reporter> waiting = roster.listed().stream().filter(Reporter::waiting).toList();
    return waiting.stream()
        .max(Comparator.comparingLong(Reporter::countsFromMillis))
        .map(last -> ", and %d more by %s".formatted(waiting.size(), start(last)))
        .orElse("");
  }

  private static String remark(Reporter row) {
    if (row.retired()) {
      return "  retired";
    }
    return row.waiting() ? "  counts from " + start(row) : "";
  }

  private static Instant start(Reporter seat) {
    return Instant.ofEpochSecond(seat.countsFromMillis() / 1_000);
  }

  private String column(Function<Reporter, String> cell) {
    return "%-" + roster.rows().stream().map(cell).mapToInt(String::length).max().orElse(1) + "s  ";
  }

  private static @Nullable String problem(SignedRoster signed) {
    try {
      signed.check(Ed25519.verifier());
      return null;
    } catch (RefusedException e) {
      return e.getMessage();
    }
  }
}
