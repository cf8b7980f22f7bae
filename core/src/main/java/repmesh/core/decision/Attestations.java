package repmesh.core.decision;

import static repmesh.core.evidence.Stance.ATTACK;
import static repmesh.core.evidence.Stance.CLEAR;
import static repmesh.core.evidence.Stance.NEVER;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.WeighedTimes;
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

  /** {@code afterSerial} is the cursor from which the row would be read again. */
  private record Attestation(PeerFeed feed, Quorums row, long afterSerial) {}

  private final HoldTimes times;
  private final SaltedMap<Prefix, List<Attestation>> byPrefix;

  Attestations(HoldTimes times, Salt salt) {
    this.times = times;
    this.byPrefix = new SaltedMap<>(salt);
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
      all.add(new Attestation(feed, row, feed.serial()));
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
   * <p>A peer attests only the quorum that leads at it. Were the two times merged apart, liars
   * could second the honest peers' overtaken clears, and keep quiet about the newer attack.
   */
  @Nullable Quorums attested(Prefix prefix, LaneBars bars) {
    List<Attestation> all = byPrefix.get(prefix);
    if (all == null || all.size() <= bars.members().liarsAtMost()) {
      return null;
    }
    long attack = latest(bars, all, row -> row.blocks() ? row.attackMillis() : NEVER);
    long clear = latest(bars, all, row -> row.blocks() ? NEVER : row.clearMillis());
    if (ATTACK.wins(attack, clear)) {
      long overtaken = Math.min(attack, latest(bars, all, Quorums::clearMillis));
      // The most that a liar can make of this is that the block began here and now.
      long since = all.stream().mapToLong(one -> one.row.sinceMillis()).max().orElse(NEVER);
      return new Quorums(prefix, attack, overtaken, since);
    }
    long overtaken = Math.min(clear - 1, latest(bars, all, Quorums::attackMillis));
    return clear == NEVER ? null : new Quorums(prefix, overtaken, clear, NEVER);
  }

  Set<Prefix> prefixes() {
    return byPrefix.keySet();
  }

  /** The seats that vouch for the same stance as leads in this row. */
  IntSet holdersOf(Quorums held) {
    var holders = new IntOpenHashSet(2);
    for (Attestation one : byPrefix.getOrDefault(held.prefix(), List.of())) {
      if (one.row.hasTheLeaderOf(held) && !one.row.isInherited()) {
        holders.add(one.feed.seat);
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
  void sweep(DecisionTable table, long nowMillis) {
    forget(one -> times.isEnding(one.row, nowMillis));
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
    if (one.row.blocks() ? blocksHere : held.leads(CLEAR)) {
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
  private static long latest(LaneBars bars, List<Attestation> all, ToLongFunction<Quorums> time) {
    var vouched = new WeighedTimes();
    var held = new WeighedTimes();
    for (Attestation one : all) {
      int weight = bars.wordOf(one.feed.seat);
      vouched.add(time.applyAsLong(one.row), one.row.isInherited() ? 0 : weight);
      held.add(time.applyAsLong(one.row), weight);
    }
    return Math.max(
        vouched.latestWith(bars.beyondLiars(), NEVER),
        held.latestWith(bars.beyondTheMisled(), NEVER));
  }
}
