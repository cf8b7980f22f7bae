package repmesh.core.roster;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;

/**
 * The signed rosters from which a roster was made. Every edit adds one to the version, so a higher
 * version alone does not show that a roster has another's changes.
 */
public final class Lineage {
  /** What the names of its settings begin with. */
  public static final String PREFIX = "base_";

  /** A line for each of those rosters, the oldest first: its version and its hash. */
  private static final String BASES = PREFIX + "roster";

  /** The version for which those lines hold. A tool that knows nothing of them only copies them. */
  private static final String STATED_FOR = PREFIX + "of";

  private static final int MAX_BASES = 16;

  private Lineage() {}

  /** That draft, naming the signed roster that it was made from. */
  public static Roster begin(Roster draft, Roster signed) {
    var bases = new ArrayList<>(basesOf(signed));
    bases.add(nameOf(signed));
    return state(draft, bases.subList(Math.max(0, bases.size() - MAX_BASES), bases.size()));
  }

  /** That draft, naming the same rosters as the draft that it was made from. */
  public static Roster carry(Roster draft, Roster earlierDraft) {
    return basesOf(earlierDraft).isEmpty() ? draft : state(draft, basesOf(earlierDraft));
  }

  /** Whether it is that earlier roster, or may replace it and is not known to lack its changes. */
  public static boolean includes(Roster roster, Roster earlier) {
    if (roster.version() == earlier.version()) {
      return nameOf(roster).equals(nameOf(earlier));
    }
    try {
      check(roster, earlier);
      return true;
    } catch (RefusedException _) {
      return false;
    }
  }

  /**
   * Throws {@link RefusedException} if {@code next} cannot replace that roster, or would undo it.
   */
  public static void check(Roster next, Roster current) {
    List<String> bases = basesOf(next);
    RefusedException.unless(
        next.version() <= current.version()
            || !keepsSignersOf(next, current)
            || bases.stream().allMatch(base -> versionIn(base) > current.version())
            || bases.contains(nameOf(current)),
        ("the roster was not made from version %d, which this node has, and would undo its changes;"
                + " run `repmesh roster fetch`, and make your changes again")
            .formatted(current.version()));
    next.checkSucceeds(current);
  }

  /** The version of the roster that it was made from, or 0 if it does not say. */
  public static long baseVersionOf(Roster roster) {
    return basesOf(roster).stream().mapToLong(Lineage::versionIn).max().orElse(0);
  }

  /** Whether it has every handover of the enrolment keys that the other has. */
  public static boolean keepsSignersOf(Roster roster, Roster other) {
    return EnrolmentKeys.of(roster).follows(EnrolmentKeys.of(other));
  }

  /** Whether it lists a key that the other has retired. */
  public static boolean revivesKeyOf(Roster roster, Roster other) {
    var listed = new TreeSet<>(roster.listed().stream().map(Reporter::key).toList());
    return other.rows().stream().anyMatch(row -> row.retired() && listed.contains(row.key()));
  }

  private static List<String> basesOf(Roster roster) {
    return roster.setting(STATED_FOR).equals(List.of(Long.toString(roster.version())))
        ? roster.setting(BASES).stream().filter(it -> it.matches("[0-9]{1,18} \\S+")).toList()
        : List.of();
  }

  private static Roster state(Roster draft, List<String> bases) {
    var lines = Map.of(BASES, bases, STATED_FOR, List.of(Long.toString(draft.version())));
    return new Roster(draft.charter(), draft.version(), draft.rows(), draft.set(lines).settings());
  }

  private static String nameOf(Roster roster) {
    Hash hash = Hash.of(ByteWriter.encode(roster::write));
    return roster.version() + " " + HexFormat.of().formatHex(ByteWriter.encode(hash::write));
  }

  private static long versionIn(String name) {
    return Long.parseLong(name.substring(0, name.indexOf(' ')));
  }
}
