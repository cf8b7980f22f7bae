package repmesh.node.config;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.MalformedException;
import repmesh.core.log.EvidenceBudget;
import repmesh.core.log.HeapBudget;
import repmesh.core.log.LogRetention;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;

/**
 * The threshold, the life, the hold and the memory for evidence belong to the mesh: its roster sets
 * them, or none does.
 */
public final class RosterRules {
  /** The same in a roster's settings as in a config. */
  public static final List<String> NAMES =
      List.of("threshold", "verdict_life_seconds", "block_hold_seconds");

  /** Those that no config has. */
  public static final List<String> ROSTER_ONLY =
      List.of(EvidenceBudget.SETTING, LogRetention.SETTING);

  private static final String FOR_GOOD = "forever";

  private static final String TOO_LONG_A_LIFE =
      "so many seats could sign more pages in a verdict's life than the evidence holds; shorten it"
          + " with `repmesh roster set ROSTER verdict_life_seconds=SECONDS`, as docs/sizing.md says";

  private RosterRules() {}

  /** Throws {@link ConfigException} if a value is bad. */
  public static Rules of(Roster roster) {
    checkSetting(roster);
    return new Settings()
        .override(
            NAMES.stream()
                .flatMap(name -> roster.setting(name).stream().map(value -> name + "=" + value))
                .toList())
        .rules();
  }

  /** The next version of the roster, with each {@code NAME=VALUE} applied. */
  public static Roster set(Roster roster, List<String> assignments) {
    var values = new TreeMap<String, List<String>>();
    var ofRules = new ArrayList<String>();
    for (String assignment : assignments) {
      if (NAMES.contains(nameIn(assignment))) {
        ofRules.add(assignment);
      } else if (assignment.contains("=") && ROSTER_ONLY.contains(nameIn(assignment))) {
        values.put(nameIn(assignment), List.of(assignment.split("=", 2)[1].strip()));
      } else {
        throw new ConfigException(
            "cannot set %s; a roster sets %s, %s"
                .formatted(assignment, String.join(", ", NAMES), String.join(", ", ROSTER_ONLY)));
      }
    }
    Rules rules = new Settings().override(lines(of(roster))).override(ofRules).rules();
    for (String line : lines(rules)) {
      String[] parts = line.split("=", 2);
      values.put(parts[0], List.of(parts[1]));
    }
    values.keySet().retainAll(assignments.stream().map(RosterRules::nameIn).toList());
    values.replace(LogRetention.SETTING, List.of(FOR_GOOD), List.of());
    Roster next = roster.set(values);
    checkSetting(next);
    if (!next.setting(LogRetention.SETTING).isEmpty()
        && LogRetention.millis(next) == LogRetention.FOR_GOOD) {
      throw new ConfigException(
          "%s must be a number of days above 0, such as 90, or %s"
              .formatted(LogRetention.SETTING, FOR_GOOD));
    }
    if (!new EvidenceBudget(next).numbersAllPages()) {
      throw new ConfigException(TOO_LONG_A_LIFE);
    }
    return next;
  }

  private static void checkSetting(Roster roster) {
    try {
      var _ = roster.wholeSetting(EvidenceBudget.SETTING, EvidenceBudget.MOST_MIB);
    } catch (MalformedException e) {
      throw new ConfigException(String.valueOf(e.getMessage()));
    }
  }

  /** Throws {@link ConfigException} if liars could fill a heap of that size. */
  public static void checkHeap(Roster roster, long heapBytes) {
    String lack = lackOfMemory(roster, heapBytes);
    if (lack != null) {
      throw new ConfigException(lack);
    }
  }

  /** Why a heap of that size is too small for the roster, in words for an operator, or null. */
  public static @Nullable String lackOfMemory(Roster roster, long heapBytes) {
    var budget = new EvidenceBudget(roster);
    if (!budget.numbersAllPages()) {
      return TOO_LONG_A_LIFE;
    }
    long needed = budget.bytes();
    long room = HeapBudget.evidenceRoomIn(heapBytes);
    // More than a third on top, since a JVM keeps back a part of its heap.
    return heapBytes >= HeapBudget.leastHeapBytes(budget)
        ? null
        : ("the roster needs %d MiB for evidence at each node, and this node's heap has room for %d. Give it"
                + " more memory, such as REPMESH_JAVA_OPTS=-Xmx%dm on a machine that has it, or lower the mesh's"
                + " allowance with `repmesh roster set ROSTER %s=%2$d`")
            .formatted(
                Math.ceilDiv(needed, 1 << 20),
                room >> 20,
                Math.ceilDiv(needed * 7 / 5, 1 << 20),
                EvidenceBudget.SETTING);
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
