package repmesh.core.decision;

import static repmesh.core.decision.TimerQueue.NOT_DUE;

import java.util.function.ToIntFunction;
import repmesh.core.log.Entry;
import repmesh.core.log.Prefix;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;

/**
 * The prefixes that have just turned warm, until every seat has told what it held back of them or
 * has been spoken for. One of them may be owed a block for as long as the other seats could make
 * it. So may a prefix that looks cold, until the last seconds of silent seats have been told.
 */
final class AwaitedAccusers {
  /** A mesh that has not told for its silent logs by then is stale for that reason. */
  private static final long LONGEST_WAIT_MILLIS = 30_000;

  /** Of the room that a lag leaves for late logs, what a time that is known does not need. */
  private static final long KNOWN_MILLIS = 1_500;

  private record Warmed(long atMillis, long owedMillis) {}

  /** Oldest first. */
  private final SaltedMap<Prefix, Warmed> warmed;

  private long owedMillis = NOT_DUE;
  private long uncheckedMillis = NOT_DUE;

  AwaitedAccusers(Salt salt) {
    this.warmed = new SaltedMap<>(salt);
  }

  void warmed(Prefix prefix, long owedFromMillis, long nowMillis) {
    warmed.putIfAbsent(prefix, new Warmed(nowMillis, owedFromMillis));
  }

  /** Takes up to when each seat has told or been spoken for, and each prefix's headroom. */
  void review(long[] ascendingMillis, ToIntFunction<Prefix> headroom, long nowMillis) {
    long allMillis = ascendingMillis.length == 0 ? NOT_DUE : ascendingMillis[0];
    long overMillis = Math.max(allMillis, nowMillis - LONGEST_WAIT_MILLIS);
    while (!warmed.isEmpty() && warmed.values().iterator().next().atMillis <= overMillis) {
      warmed.removeFirst();
    }
    owedMillis = NOT_DUE;
    for (var one : warmed.entrySet()) {
      int harmless = Math.max(0, headroom.applyAsInt(one.getKey()) - 1) / Entry.CERTAIN;
      if (harmless < ascendingMillis.length
          && ascendingMillis[harmless] < one.getValue().atMillis) {
        owedMillis = one.getValue().owedMillis;
        return;
      }
    }
  }

  void setUncheckedFrom(long millis) {
    uncheckedMillis = millis == NOT_DUE ? NOT_DUE : millis + KNOWN_MILLIS;
  }

  /** From when a block may have been owed, as of the last review. */
  long owedMillis() {
    return Math.min(owedMillis, uncheckedMillis);
  }
}
