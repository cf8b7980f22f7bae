package repmesh.node.config;

import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;

/** The threshold, the life and the hold belong to the mesh: its roster sets them, or none does. */
public final class RosterRules {
  /** The same in a roster's settings as in a config. */
  public static final List<String> NAMES =
      List.of("threshold", "verdict_life_seconds", "block_hold_seconds");

  private RosterRules() {}

  /** Throws {@link ConfigException} if a value is bad. */
  public static Rules of(Roster roster) {
    return new Settings()
        .override(
            NAMES.stream()
                .flatMap(name -> roster.setting(name).stream().map(value -> name + "=" + value))
                .toList())
        .rules();
  }

  /** The next version of the roster, with each {@code NAME=VALUE} applied. */
  public static Roster set(Roster roster, List<String> assignments) {
    for (String assignment : assignments) {
      if (!NAMES.contains(nameIn(assignment))) {
        throw new ConfigException(
            "cannot set %s; a roster sets %s".formatted(assignment, String.join(", ", NAMES)));
      }
    }
    Rules rules = new Settings().override(lines(of(roster))).override(assignments).rules();
    var values = new TreeMap<String, List<String>>();
    for (String line : lines(rules)) {
      String[] parts = line.split("=", 2);
      values.put(parts[0], List.of(parts[1]));
    }
    values.keySet().retainAll(assignments.stream().map(RosterRules::nameIn).toList());
    return roster.set(values);
  }

  /**
   * Throws if the config has a value of its own and the roster has none: all configs of the mesh
   * may have it, and to go by the default would then change the mesh.
   */
  static void checkStated(Rules configured, Roster roster) {
    List<String> own =
        overridden(configured, roster).stream()
            .filter(line -> roster.setting(nameIn(line)).isEmpty())
            .toList();
    if (!own.isEmpty()) {
      throw new ConfigException(
          ("the config has %s, but that is for the roster to say. If it is meant for the whole mesh, run"
                  + " `repmesh roster set ROSTER %<s`, sign the roster, and make it every node's roster_file."
                  + " If not, take it out of the config")
              .formatted(String.join(" ", own)));
    }
  }

  /** How a running node's rules differ from that roster's, in words for an operator, or null. */
  public static @Nullable String drift(Rules running, Roster roster) {
    try {
      Rules due = of(roster);
      return differences(due, running).isEmpty()
          ? null
          : "the roster now has %s, and this node still runs with %s; restart it"
              .formatted(
                  String.join(", ", differences(due, running)),
                  String.join(", ", differences(running, due)));
    } catch (ConfigException e) {
      return "the roster's rules are unusable: " + e.getMessage();
    }
  }

  /** What the roster overrides in the config, in sentences for an operator. */
  public static List<String> ignored(Rules configured, Roster roster) {
    return overridden(configured, roster).stream()
        .map("The config has %s, which is ignored: the roster decides. Take it out."::formatted)
        .toList();
  }

  private static String nameIn(String assignment) {
    return assignment.split("=", 2)[0].strip();
  }

  private static List<String> overridden(Rules configured, Roster roster) {
    return differences(configured, of(roster)).stream()
        .filter(differences(configured, Rules.DEFAULT)::contains)
        .toList();
  }

  private static List<String> differences(Rules rules, Rules other) {
    return lines(rules).stream().filter(line -> !lines(other).contains(line)).toList();
  }

  private static List<String> lines(Rules rules) {
    return List.of(
        "threshold=" + rules.threshold(),
        "verdict_life_seconds=" + rules.lifeMillis() / 1_000,
        "block_hold_seconds=" + rules.holdMillis() / 1_000);
  }
}
