package repmesh.core.decision;

import static repmesh.core.evidence.Stance.ATTACK;
import static repmesh.core.evidence.Stance.CLEAR;
import static repmesh.core.evidence.Stance.NEVER;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.WeighedTimes;
import repmesh.core.roster.Reporter;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;

/**
 * The rows in which peers are ahead of this node. When more credibility attests a state than liars
 * can have, an honest node holds it, and so may this one.
 */
final class Attestations {
  /**
   * Liars who make up the count can date a quorum back. So a peer whose block goes on differs from
   * this long before the block ends here, which leaves time to ask more peers.
   */
  private static final long FORESIGHT_MILLIS = 30_000;

  /**
   * {@code afterSerial} is the cursor from which the row would be read again. {@code wasMissed}: it
   * may be from a time when this node was away.
   */
  private record Attestation(PeerFeed feed, Quorums row, long afterSerial, boolean wasMissed) {}

  private final HoldTimes times;
  private final DecisionTable table;
  private final int ownSeat;
  private final IntPredicate isLinked;
  private final SaltedMap<Prefix, List<Attestation>> byPrefix;

  /** Clears that a recount has found and cannot back, of prefixes that were not blocked here. */
  private final SaltedMap<Prefix, Quorums> unbacked;

  private long awayUntilMillis = Long.MAX_VALUE;

  Attestations(
      HoldTimes times, DecisionTable table, int ownSeat, IntPredicate isLinked, Salt salt) {
    this.ownSeat = ownSeat;
    this.isLinked = isLinked;
    this.times = times;
    this.table = table;
    this.byPrefix = new SaltedMap<>(salt);
    this.unbacked = new SaltedMap<>(salt);
  }

  /** A member that holds these clears knows no more than this node, and shows the same state. */
  void foundUnbacked(Quorums clears) {
    unbacked.put(clears.prefix(), clears);
  }

  /** That this node lacks a row from before then says nothing against it. */
  void setAwayUntil(long millis) {
    awayUntilMillis = millis;
  }

  /** Notes a peer's row in place of its last one, and tells whether it is ahead of this node's. */
  boolean take(PeerFeed feed, Quorums row, Quorums held, long nowMillis) {
    boolean isAhead = times.isAhead(row, held, nowMillis);
    List<Attestation> all = byPrefix.get(row.prefix());
    if (all != null && all.removeIf(earlier -> earlier.feed == feed)) {
      feed.attested--;
      if (!isAhead) {
        feed.differences.remove(row.prefix());
      }
    }
    if (isAhead) {
      all = all != null ? all : byPrefix.computeIfAbsent(row.prefix(), _ -> new ArrayList<>(2));
      all.add(new Attestation(feed, row, feed.serial(), row.beganMillis() < awayUntilMillis));
      feed.attested++;
      noteDifference(all.getLast(), held, nowMillis);
    } else if (all != null && all.isEmpty()) {
      byPrefix.remove(row.prefix());
    }
    return isAhead;
  }

  /**
   * The latest state that more credibility attests than liars can have, if there is one.
   *
   * <p>A node that was there to find a quorum believes inherited rows only from a wide majority.
   * One that was away takes them from fewer, and then inherits them itself.
   */
  @Nullable Quorums attested(Prefix prefix, LaneBars bars) {
    List<Attestation> all = byPrefix.get(prefix);
    if (all == null || all.size() <= bars.members().liarsAtMost()) {
      return null;
    }
    Quorums sure = attested(prefix, bars, all, bars.wideMajority());
    if (all.stream().noneMatch(one -> one.row.isInherited()) || !mayInherit(all, bars)) {
      return sure;
    }
    Quorums held = attested(prefix, bars, all, 1);
    return held == null
            || held.hasTheLeaderOf(table.get(prefix))
            || (sure != null && sure.hasTheLeaderOf(held))
        ? sure
        : held.inherited(true);
  }

  /**
   * Whether many members hold the stance that leads in this row, and some have inherited it.
   *
   * @param heirs how many it takes at least, whatever they weigh
   */
  boolean isWidelyInherited(Quorums row, LaneBars bars, int heirs) {
    List<Attestation> all = byPrefix.getOrDefault(row.prefix(), List.of());
    Quorums held =
        all.stream().anyMatch(one -> one.row.isInherited())
            ? attested(row.prefix(), bars, all, heirs)
            : null;
    return held != null && held.hasTheLeaderOf(row);
  }

  /**
   * A new seat was away for all that its elders decided. What began after it had joined, it
   * inherits only if no elder in reach lacks it, since one that does may have gone by the right
   * seats.
   */
  private boolean mayInherit(List<Attestation> all, LaneBars bars) {
    int liars = bars.members().liarsAtMost();
    if (all.stream().filter(Attestation::wasMissed).count() <= liars) {
      return false;
    }
    List<Reporter> rows = bars.scales().seats().roster().rows();
    long joinedMillis = ownSeat < rows.size() ? rows.get(ownSeat).countsFromMillis() : 0;
    long beforeMillis = joinedMillis - HoldTimes.ROUND_MILLIS;
    if (all.stream().filter(one -> one.row.blocks() && one.row.sinceMillis() < beforeMillis).count()
        > liars) {
      return true;
    }
    var holders = IntOpenHashSet.toSet(all.stream().mapToInt(one -> one.feed.seat));
    return bars.members()
        .seats()
        .intStream()
        .filter(seat -> seat < rows.size() && rows.get(seat).countsFromMillis() < joinedMillis)
        .allMatch(seat -> holders.contains(seat) || !isLinked.test(seat));
  }

  /**
   * A peer attests only the quorum that leads at it. Were the two times merged apart, liars could
   * second the honest peers' overtaken clears, and keep quiet about the newer attack.
   *
   * @param heirs how many members it takes, if their rows are inherited
   */
  private static @Nullable Quorums attested(
      Prefix prefix, LaneBars bars, List<Attestation> all, int heirs) {
    long attack = latest(bars, all, heirs, row -> row.blocks() ? row.attackMillis() : NEVER);
    long clear = latest(bars, all, heirs, row -> row.blocks() ? NEVER : row.clearMillis());
    if (ATTACK.wins(attack, clear)) {
      long overtaken = Math.min(attack, latest(bars, all, heirs, Quorums::clearMillis));
      // The most that a liar can make of this is that the block began here and now.
      long since = all.stream().mapToLong(one -> one.row.sinceMillis()).max().orElse(NEVER);
      return new Quorums(prefix, attack, overtaken, since);
    }
    long overtaken = Math.min(clear - 1, latest(bars, all, heirs, Quorums::attackMillis));
    return clear == NEVER ? null : new Quorums(prefix, overtaken, clear, NEVER);
  }

  Set<Prefix> prefixes() {
    return byPrefix.keySet();
  }

  /** The seats that hold the same stance as leads in this row. */
  RowHolders holdersOf(Quorums held) {
    var holders = new RowHolders();
    for (Attestation one : byPrefix.getOrDefault(held.prefix(), List.of())) {
      if (one.row.hasTheLeaderOf(held)) {
        holders.add(one.feed.seat, one.row);
      }
    }
    return holders;
  }

  /** This node's row has changed, so some peers may not be ahead any more. */
  void decided(Quorums held, long nowMillis) {
    List<Attestation> all = byPrefix.get(held.prefix());
    if (all != null) {
      all.removeIf(one -> dropIf(!times.isAhead(one.row, held, nowMillis), one));
      all.forEach(one -> noteDifference(one, held, nowMillis));
      if (all.isEmpty()) {
        byPrefix.remove(held.prefix());
      }
    }
  }

  /** Forgets the rows whose hold is over, and looks for the holds that are about to end here. */
  void sweep(long nowMillis) {
    forget(one -> times.isEnding(one.row, nowMillis));
    unbacked.values().removeIf(clears -> times.hasExpired(clears.clearMillis(), nowMillis));
    byPrefix.forEach((prefix, all) -> {
      Quorums held = table.get(prefix);
      all.forEach(one -> noteDifference(one, held, nowMillis));
    });
  }

  void forgetAllOf(PeerFeed feed) {
    if (feed.attested > 0) {
      rewind(other -> other == feed);
    }
  }

  /** Forgets these peers' rows, and has them read again. */
  void rewind(Predicate<PeerFeed> test) {
    byPrefix.values().stream()
        .flatMap(List::stream)
        .filter(one -> test.test(one.feed))
        .forEach(one -> one.feed.rewind(one.afterSerial));
    forget(one -> test.test(one.feed));
  }

  void clear() {
    byPrefix.clear();
  }

  private void forget(Predicate<Attestation> test) {
    byPrefix
        .values()
        .removeIf(all -> all.removeIf(one -> dropIf(test.test(one), one)) && all.isEmpty());
  }

  private void noteDifference(Attestation one, Quorums held, long nowMillis) {
    long soonMillis = nowMillis + FORESIGHT_MILLIS;
    boolean blocksHere = held.blocks() && !times.hasExpired(held.attackMillis(), soonMillis);
    // Clears that lift nothing here may yet be all that stands against an older attack quorum.
    boolean isClearedHere =
        held.leads(CLEAR) || (!held.blocks() && unbacked.containsKey(held.prefix()));
    if (one.row.blocks() ? blocksHere : isClearedHere) {
      one.feed.differences.remove(held.prefix());
    } else {
      one.feed.differences.putIfAbsent(held.prefix(), one.feed.progress());
    }
  }

  private static boolean dropIf(boolean condition, Attestation one) {
    if (condition) {
      one.feed.attested--;
      one.feed.differences.remove(one.row.prefix());
    }
    return condition;
  }

  /** An inherited row vouches for nothing, unless more hold it than can have been misled. */
  private static long latest(
      LaneBars bars, List<Attestation> all, int heirs, ToLongFunction<Quorums> time) {
    var vouched = new WeighedTimes();
    var held = new WeighedTimes();
    var heads = new WeighedTimes();
    for (Attestation one : all) {
      int weight = bars.wordOf(one.feed.seat);
      vouched.add(time.applyAsLong(one.row), one.row.isInherited() ? 0 : weight);
      held.add(time.applyAsLong(one.row), weight);
      heads.add(time.applyAsLong(one.row), 1);
    }
    return Math.max(
        vouched.latestWith(bars.beyondLiars(), NEVER),
        Math.min(held.latestWith(bars.beyondTheMisled(), NEVER), heads.latestWith(heirs, NEVER)));
  }
}
