package repmesh.core.decision;

import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.decision.state.Block;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;

/**
 * Counts how often a prefix's block has run out, and holds it here for longer each time: for one
 * more hold after the second, and twice as long after each further one.
 */
final class RepeatOffenders {
  private static final long MEMORY_MILLIS = 30 * 86_400_000L;
  private static final int MOST = 500_000;
  private static final int MOST_DOUBLINGS = 24;

  private record Offender(int blocks, long quorumMillis, Block extra) {}

  private final long holdMillis;
  private final long longestMillis;

  /** In the order in which their last blocks ran out. */
  private final SaltedMap<Prefix, Offender> offenders;

  private final NavigableSet<Block> held =
      new TreeSet<>(Comparator.comparingLong(Block::untilMillis).thenComparing(Block::prefix));

  RepeatOffenders(long holdMillis, long longestMillis, Salt salt) {
    this.holdMillis = holdMillis;
    this.longestMillis = longestMillis;
    offenders = new SaltedMap<>(salt);
  }

  @Nullable Block holdOf(Prefix prefix) {
    Offender offender = held.isEmpty() ? null : offenders.get(prefix);
    return offender != null && held.contains(offender.extra) ? offender.extra : null;
  }

  Stream<Prefix> prefixesHeld() {
    return held.stream().map(Block::prefix);
  }

  void ranOut(Prefix prefix, long quorumMillis, long endMillis) {
    Offender before = offenders.get(prefix);
    forget(prefix);
    int earlier = before == null ? 0 : before.blocks;
    long extraMillis =
        earlier == 0
            ? 0
            : Math.min(longestMillis, holdMillis << Math.min(earlier - 1, MOST_DOUBLINGS));
    var extra = new Block(prefix, endMillis, endMillis + extraMillis);
    if (longestMillis > 0) {
      offenders.put(prefix, new Offender(earlier + 1, quorumMillis, extra));
    }
    if (extraMillis > 0) {
      held.add(extra);
    }
  }

  /** A quorum of clears or a lift ends the hold and the count, if it ends the last quorum. */
  void cleared(Prefix prefix, LongPredicate endsQuorum) {
    Offender offender = offenders.get(prefix);
    if (offender != null && endsQuorum.test(offender.quorumMillis)) {
      forget(prefix);
    }
  }

  /** Gives {@code change} each prefix that is due, and what to do about it. */
  void expire(long nowMillis, BiConsumer<Prefix, Runnable> change) {
    while (!held.isEmpty() && held.first().untilMillis() <= nowMillis) {
      change.accept(held.first().prefix(), held::removeFirst);
    }
    while (!offenders.isEmpty()) {
      Block oldest = offenders.firstEntry().getValue().extra;
      if (offenders.size() <= MOST && oldest.sinceMillis() > nowMillis - MEMORY_MILLIS) {
        return;
      }
      change.accept(oldest.prefix(), () -> forget(oldest.prefix()));
    }
  }

  private void forget(Prefix prefix) {
    Offender offender = offenders.remove(prefix);
    if (offender != null) {
      held.remove(offender.extra);
    }
  }
}
