package repmesh.core.log;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import repmesh.core.roster.Lineage;
import repmesh.core.roster.Roster;

/**
 * What a roster states of those that it was made from: each one's share of the evidence, unless a
 * later one's was as large. So a node that has missed them knows how much a seat may have written.
 */
public final class EarlierShares {
  /** A line for each: its version, and a seat's share in entries. */
  private static final String SHARES = Lineage.PREFIX + "share";

  /** The version for which those lines hold. A tool that knows nothing of them only copies them. */
  private static final String STATED_FOR = Lineage.PREFIX + "shares_of";

  private static final int MAX_LINES = 16;

  private EarlierShares() {}

  /** That draft, stating the share of the signed roster that it was made from. */
  public static Roster begin(Roster draft, Roster signed) {
    NavigableMap<Long, Long> shares = of(signed);
    long share = new EvidenceBudget(signed).shareOf(0);
    shares.values().removeIf(earlier -> earlier <= share);
    shares.put(signed.version(), share);
    if (shares.size() > MAX_LINES) {
      long highest = shares.pollFirstEntry().getValue();
      shares.put(shares.firstKey(), highest);
    }
    return state(draft, shares);
  }

  /** That draft, stating the same as the draft that it was made from. */
  public static Roster carry(Roster draft, Roster earlierDraft) {
    return areStatedBy(earlierDraft) ? state(draft, of(earlierDraft)) : draft;
  }

  public static boolean areStatedBy(Roster roster) {
    return roster.setting(STATED_FOR).equals(List.of(Long.toString(roster.version())));
  }

  /** The largest of those after that version, or 0. */
  public static long largestAfter(long version, Roster roster) {
    return of(roster).tailMap(version, false).values().stream().reduce(0L, Math::max);
  }

  private static NavigableMap<Long, Long> of(Roster roster) {
    var shares = new TreeMap<Long, Long>();
    roster.setting(SHARES).stream()
        .filter(line -> line.matches("[0-9]{1,18} [0-9]{1,18}"))
        .map(line -> line.split(" ", 2))
        .forEach(words -> shares.put(Long.parseLong(words[0]), Long.parseLong(words[1])));
    return shares;
  }

  private static Roster state(Roster draft, Map<Long, Long> shares) {
    List<String> each = shares.keySet().stream().map(it -> it + " " + shares.get(it)).toList();
    var lines = Map.of(SHARES, each, STATED_FOR, List.of(Long.toString(draft.version())));
    return new Roster(draft.charter(), draft.version(), draft.rows(), draft.set(lines).settings());
  }
}
