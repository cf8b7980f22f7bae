package repmesh.core.decision;

import static repmesh.core.evidence.Stance.NEVER;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import repmesh.core.quorum.WeighedTimes;

/** The members at which the same stance leads as in one row of this node. */
final class RowHolders {
  private final Int2LongMap leadingMillis = new Int2LongOpenHashMap(2);

  /** Those whose own rows are not inherited. */
  private final IntSet vouchers = new IntOpenHashSet(2);

  void add(int seat, Quorums theirs) {
    leadingMillis.put(seat, theirs.leadingMillis());
    if (theirs.isInherited()) {
      vouchers.remove(seat);
    } else {
      vouchers.add(seat);
    }
  }

  void remove(int seat) {
    leadingMillis.remove(seat);
    vouchers.remove(seat);
  }

  void clear() {
    leadingMillis.clear();
    vouchers.clear();
  }

  boolean has(int seat) {
    return leadingMillis.containsKey(seat);
  }

  int size() {
    return leadingMillis.size();
  }

  /** Whether an honest member vouches for the row. That does not mean that it will spread. */
  boolean vouch(LaneBars bars) {
    return bars.reach(vouchers, bars.beyondLiars());
  }

  /** Whether the honest among them and this node can pass the row on, whatever the liars do. */
  boolean willSpreadIt(LaneBars bars, int ownSeat) {
    long own = bars.members().isEverySeat() ? bars.wordOf(ownSeat) : 0;
    return bars.reach(vouchers, Math.max(bars.beyondLiars(), bars.beyondTheMisled() - own));
  }

  /** The latest time that they bear out of an inherited row, or {@code NEVER}. */
  long borneMillis(LaneBars bars) {
    if (size() <= bars.members().liarsAtMost()) {
      return NEVER;
    }
    var vouched = new WeighedTimes();
    var held = new WeighedTimes();
    var heads = new WeighedTimes();
    leadingMillis.forEach((Integer seat, Long millis) -> {
      vouched.add(millis, vouchers.contains((int) seat) ? bars.wordOf(seat) : 0);
      held.add(millis, bars.wordOf(seat));
      heads.add(millis, 1);
    });
    return Math.max(
        vouched.latestWith(bars.beyondLiars(), NEVER),
        Math.min(
            held.latestWith(bars.beyondTheMisled(), NEVER),
            heads.latestWith(bars.wideMajorityWithThisNode(), NEVER)));
  }

  /** No earlier than the time of an honest one among them. Liars can name any that they like. */
  long earliestHonestMillis(LaneBars bars) {
    var reversed = new WeighedTimes();
    leadingMillis.forEach((Integer seat, Long millis) -> reversed.add(-millis, bars.wordOf(seat)));
    return -reversed.latestWith(bars.beyondLiars(), -Long.MAX_VALUE);
  }

  /** Whether most of them hold a quorum from before that time. */
  boolean areMostBefore(long millis) {
    return 2 * leadingMillis.values().longStream().filter(each -> each < millis).count() > size();
  }
}
