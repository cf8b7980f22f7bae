package repmesh.core.telling;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.TreeMap;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Directory;
import repmesh.core.table.Salt;
import repmesh.core.wire.Message.AllAccused;

/**
 * Counts the members of one cell that accuse each cold prefix, and says when they are too many to
 * leave it untold. It counts heads, so that no member's view of the weights matters. Members go by
 * their place in the cell, and times are uptimes.
 */
public final class CellTally {
  /** Cellmates hear of a verdict as it is posted, and its life starts with its page. */
  private static final long POST_TO_PAGE_MILLIS = 10_000;

  private static final long SUDDEN_MILLIS = 2_000;

  private final long spanMillis;
  private final int limit;
  private final int percent;
  private final AccuserTable live;
  private final AccuserTable recent;
  private final BitSet[] siteOf;
  private final long[] overflowsUntilMillis;

  public CellTally(Directory directory, IntList members, Rules rules, Salt salt) {
    this.spanMillis = rules.lifeMillis() + POST_TO_PAGE_MILLIS;
    this.percent = rules.profile().untoldPercent();
    this.limit = limitOf(members.size());
    this.live = new AccuserTable(members.size(), spanMillis, 1_024, salt);
    this.recent = new AccuserTable(members.size(), SUDDEN_MILLIS, 16, salt);
    this.overflowsUntilMillis = new long[members.size()];
    this.siteOf = new BitSet[members.size()];
    var sites = new TreeMap<String, BitSet>();
    for (int member = 0; member < members.size(); member++) {
      siteOf[member] =
          sites.computeIfAbsent(directory.get(members.getInt(member)).site(), _ -> new BitSet());
      siteOf[member].set(member);
    }
  }

  public void add(int member, int fingerprint, long ageMillis, long nowMillis) {
    if (live.entriesOf(member) < AllAccused.MOST) {
      live.add(member, fingerprint, ageMillis, nowMillis);
      recent.add(member, fingerprint, ageMillis, nowMillis);
    } else {
      overflowsUntilMillis[member] = nowMillis + spanMillis;
    }
  }

  /** So many accusers are too many. */
  public int limit() {
    return limit;
  }

  public BitSet accusers(int fingerprint, long nowMillis) {
    return live.accusers(fingerprint, nowMillis);
  }

  /** Whether some of the member's live accusations found no room here. */
  boolean overflows(int member, long nowMillis) {
    return nowMillis < overflowsUntilMillis[member];
  }

  /** The bound on what is untold, if the {@code unheard} members accuse everything. */
  public boolean isFull(int member, int fingerprint, BitSet unheard, long nowMillis) {
    BitSet accusers = accusers(fingerprint, nowMillis);
    accusers.or(unheard);
    accusers.set(member);
    return accusers.cardinality() >= limit;
  }

  /**
   * Whether a member that accuses the fingerprint should tell it, by what it has heard. That is
   * sooner than the bound demands in two cases. A sudden attack would otherwise need a second round
   * of pages. And a small site shares its cell with others, but must be able to start a watch.
   */
  public boolean isCrowded(int member, int fingerprint, long nowMillis) {
    BitSet accusers = accusers(fingerprint, nowMillis);
    accusers.set(member);
    int heads = accusers.cardinality();
    int sudden = Math.max(2, Math.ceilDiv(limit, 2));
    accusers.and(siteOf[member]);
    return heads >= limit
        || accusers.cardinality() >= Math.max(2, limitOf(siteOf[member].cardinality()))
        || (heads >= sudden && recent.accusers(fingerprint, nowMillis).cardinality() >= sudden);
  }

  private int limitOf(int members) {
    return Math.ceilDiv(members * percent, 100);
  }
}
