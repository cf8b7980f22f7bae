package repmesh.core.gossip;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The search for the missing pages of one log.
 *
 * <pre>
 * WAITING -> READY     its time has come, and the holders are listed
 * READY   -> ASKED     the first holder is asked
 * ASKED   -> READY     it has answered, or timed out
 * READY   -> WAITING   no holder is left. Each wait is longer than the last
 * any     -> WAITING   more pages turn out to be missing, so the search starts again soon
 * </pre>
 */
final class PageSearch {
  private static final long LEAST_BACKOFF_MILLIS = 1_000;
  private static final long MOST_BACKOFF_MILLIS = 8_000;

  /** A busy log takes up to so many times as long as most. */
  private static final int BUSIEST_LOG_FACTOR = 4;

  /** So many likely holders are asked before the partners that say they have heard the pages. */
  private static final int NEAR_HOLDERS = 3;

  private enum Phase {
    WAITING,
    READY,
    ASKED
  }

  /**
   * Missing pages that keep the node from saying that it has swept, until all holders were tried.
   *
   * @param sweptMillis how far it had swept when it found them missing
   */
  record Shortfall(long first, long last, long sweptMillis, long sinceMillis) {}

  private final HeardLog log;
  private final LinkedHashSet<Integer> holders = new LinkedHashSet<>();

  /** Those that have said that they have no more. They are not asked again until the next retry. */
  private final IntSet exhausted = new IntOpenHashSet();

  /** The likely holders, as last listed. Null until they are. */
  private @Nullable IntList listed;

  private Phase phase = Phase.WAITING;
  private long dueMillis;
  private long backoffMillis = LEAST_BACKOFF_MILLIS;
  private @Nullable Shortfall shortfall;

  /** How long the shortfall holds up sweeps. */
  private long patienceMillis;

  /** For how long, in its life, most logs were short too. */
  private long behindMillis;

  PageSearch(HeardLog log) {
    this.log = log;
  }

  HeardLog log() {
    return log;
  }

  @Nullable Shortfall shortfall() {
    return shortfall;
  }

  void settle() {
    shortfall = null;
  }

  /**
   * The mesh time beyond which the node must not say that it has swept.
   *
   * @param manyMillis for how long more logs have been short than can be liars'
   * @param mostMillis for how long so many have been that the node cannot be in touch
   */
  long holdsSweepsAt(Patience patience, long manyMillis, long mostMillis) {
    behindMillis = Math.max(behindMillis, mostMillis);
    long limitMillis = Math.max(2 * patience.timeoutMillis(), BUSIEST_LOG_FACTOR * behindMillis);
    patienceMillis = Math.max(patienceMillis, 3 * Math.min(manyMillis, limitMillis) / 2);
    return shortfall != null && !isOverdue(patience.nowMillis())
        ? shortfall.sweptMillis
        : Long.MAX_VALUE;
  }

  /** Whether the shortfall has had the time that even a liar's log gets. */
  boolean isOverdue(long nowMillis) {
    return shortfall != null && nowMillis - shortfall.sinceMillis >= patienceMillis;
  }

  /** Whether this node's disk, or more live holders than are taken to lie, may have more pages. */
  boolean isUnfinished(int self, int liars, IntPredicate isLive) {
    if (listed == null || (listed.contains(self) && !exhausted.contains(self))) {
      return true;
    }
    return holdersLeft(isLive) > Math.min(liars, listed.size() / 3);
  }

  /** Whether all the holders have been tried in vain, once at least. */
  boolean hasFailed() {
    return backoffMillis > LEAST_BACKOFF_MILLIS;
  }

  /** How many live holders have yet to say that they have no more. */
  long holdersLeft(IntPredicate isLive) {
    return listed == null
        ? 0
        : listed.intStream().filter(it -> !exhausted.contains(it) && isLive.test(it)).count();
  }

  /** The shortfall reaches further than was known, so every holder is worth asking again. */
  void widen(long last) {
    if (shortfall != null) {
      shortfall =
          new Shortfall(shortfall.first, last, shortfall.sweptMillis, shortfall.sinceMillis);
      holders.addAll(exhausted);
      exhausted.clear();
    }
  }

  /** Pages beyond those that were known of are missing. Anyone may have them. */
  void begin(Shortfall more, long startMillis) {
    exhausted.clear();
    open(more, startMillis);
  }

  /** A partner says that it has heard pages that are missing here. */
  void heardBy(int peer, Shortfall more, long leastPatienceMillis) {
    if (exhausted.contains(peer)) {
      return;
    }
    if (shortfall == null) {
      open(more, more.sinceMillis);
    } else {
      shortfall =
          new Shortfall(
              Math.min(shortfall.first, more.first),
              shortfall.last,
              shortfall.sweptMillis,
              shortfall.sinceMillis);
      dueMillis = more.sinceMillis;
    }
    patienceMillis = Math.max(patienceMillis, leastPatienceMillis);
    holders.add(peer);
  }

  /** Notes the peer as a holder, if the page is among those that are still being asked for. */
  boolean takesOver(int peer, long number) {
    boolean isSought =
        shortfall != null
            && number >= shortfall.first
            && number <= shortfall.last
            && !exhausted.contains(peer);
    if (isSought) {
      holders.add(peer);
    }
    return isSought;
  }

  boolean isToBegin(long nowMillis) {
    return phase == Phase.WAITING && nowMillis >= dueMillis;
  }

  /**
   * Whom to ask now, or -1.
   *
   * @param isAwaited whether the shortfall stays when the holders have been tried in vain
   */
  int next(long nowMillis, Supplier<IntList> likelyHolders, BooleanSupplier isAwaited) {
    if (isToBegin(nowMillis)) {
      if (shortfall == null) {
        exhausted.clear();
      }
      listed = likelyHolders.get();
      var likely = new ArrayList<>(listed);
      likely.removeAll(exhausted);
      likely
          .subList(0, Math.min(NEAR_HOLDERS, likely.size()))
          .reversed()
          .forEach(holders::addFirst);
      holders.addAll(likely);
      phase = Phase.READY;
    }
    if (phase == Phase.READY && holders.isEmpty()) {
      shortfall = isAwaited.getAsBoolean() ? shortfall : null;
      restart(nowMillis + backoffMillis);
      backoffMillis = Math.min(2 * backoffMillis, MOST_BACKOFF_MILLIS);
    }
    return phase == Phase.READY ? holders.getFirst() : -1;
  }

  void asked() {
    phase = Phase.ASKED;
  }

  void answered(int holder, Refill.Answer answer) {
    if (phase != Phase.ASKED || holders.getFirst() != holder) {
      return;
    }
    phase = Phase.READY;
    switch (answer) {
      case MORE -> {}
      case SLOW -> holders.addLast(holder);
      case SILENT -> holders.remove(holder);
      case NO_MORE -> {
        holders.remove(holder);
        exhausted.add(holder);
      }
    }
  }

  private void open(Shortfall found, long startMillis) {
    shortfall = found;
    listed = null;
    patienceMillis = 0;
    behindMillis = 0;
    holders.clear();
    restart(startMillis);
  }

  private void restart(long startMillis) {
    phase = Phase.WAITING;
    dueMillis = startMillis;
  }
}
