package repmesh.mesh.gossip;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.LinkedHashSet;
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

  private enum Phase {
    WAITING,
    READY,
    ASKED
  }

  /**
   * Missing pages that keep the node from saying that it has swept, until all holders were tried.
   *
   * @param sweptMillis how far it had swept when it found them missing
   * @param patienceMillis how long they do so even if the log may be a liar's
   */
  record Shortfall(long first, long last, long sweptMillis, long sinceMillis, long patienceMillis) {
    Shortfall waitingAtLeast(long millis) {
      return millis <= patienceMillis
          ? this
          : new Shortfall(first, last, sweptMillis, sinceMillis, millis);
    }
  }

  private final HeardLog log;
  private final LinkedHashSet<Integer> holders = new LinkedHashSet<>();

  /** Those that have said that they have no more. They are not asked again until the next retry. */
  private final IntSet exhausted = new IntOpenHashSet();

  private Phase phase = Phase.WAITING;
  private long dueMillis;
  private long backoffMillis = LEAST_BACKOFF_MILLIS;
  private @Nullable Shortfall shortfall;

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

  void waitAtLeast(long millis) {
    shortfall = shortfall == null ? null : shortfall.waitingAtLeast(millis);
  }

  /** Pages beyond those that were known of are missing. Anyone may have them. */
  void begin(Shortfall more, long startMillis) {
    exhausted.clear();
    shortfall = more;
    restart(startMillis);
  }

  /** A partner says that it has heard pages that are missing here. */
  void heardBy(int peer, Shortfall more) {
    if (exhausted.contains(peer)) {
      return;
    }
    if (shortfall == null || phase == Phase.WAITING) {
      restart(more.sinceMillis);
    }
    shortfall =
        shortfall == null
            ? more
            : new Shortfall(
                Math.min(shortfall.first, more.first),
                shortfall.last,
                shortfall.sweptMillis,
                shortfall.sinceMillis,
                Math.max(shortfall.patienceMillis, more.patienceMillis));
    holders.add(peer);
  }

  /** Whom to ask now, or -1. */
  int next(long nowMillis, Supplier<IntList> likelyHolders) {
    if (phase == Phase.WAITING && nowMillis >= dueMillis) {
      if (shortfall == null) {
        exhausted.clear();
      }
      likelyHolders.get().reversed().stream()
          .filter(holder -> !exhausted.contains((int) holder))
          .forEach(holders::addFirst);
      phase = Phase.READY;
    }
    if (phase == Phase.READY && holders.isEmpty()) {
      shortfall = null;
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

  private void restart(long startMillis) {
    phase = Phase.WAITING;
    dueMillis = startMillis;
  }
}
