package repmesh.core.untold;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.Allowance;
import repmesh.core.log.Entry;
import repmesh.core.log.Excerpt;
import repmesh.core.log.Header;
import repmesh.core.log.Kind;
import repmesh.core.log.Page;
import repmesh.core.shelf.Vault;

/**
 * What one log owes, waiting for this holder's turn. The first in line goes at once, the next three
 * a wave later, and all others a wave after that. Each leaves out what it has heard by then, so one
 * copy is usual, and any one honest holder is enough.
 *
 * <p>Each log has a token bucket of its own, so a liar's cannot use up what a dead reporter's
 * needs.
 */
final class ExcerptQueue {
  private static final int SECOND_WAVE_HOLDERS = 3;

  /** The living renew a hold first, which most often leaves nothing to add. */
  private static final long RENEWAL_MILLIS = 4_000;

  /** The buckets of the logs that a node holds together refill no faster than its allowance. */
  private static final int RATE_DIVISOR = 64;

  private static final int MOST_OWED = 8_192;

  /** What opening a page and asking about one of its entries are worth, in entries read. */
  private static final int PAGE_WORK = 32;

  private static final int ASK_WORK = 16;

  private final int log;
  private final int ownSeat;
  private final Vault vault;
  private final SilentLogs silent;
  private final Needs needs;
  private final PriorityQueue<Turn> waiting =
      new PriorityQueue<>(
          Comparator.comparingLong(Turn::lookAtMillis).thenComparingLong(turn -> turn.owed.page()));

  /**
   * When holders are short of tokens, each begins with what the others leave until later. Of that
   * the newest goes first, so that a past flood holds nothing up.
   */
  private final PriorityQueue<Turn> ready =
      new PriorityQueue<>(
          Comparator.comparingInt((Turn turn) -> -quartersFor(turn.owed))
              .thenComparingInt(Turn::place)
              .thenComparingLong(
                  turn -> turn.owed.wanted() ? -turn.sinceMillis : turn.sinceMillis));

  private long paidUntilMillis;
  private boolean hasBucket = true;
  private boolean hasDropped;

  /** A large page owes many parts, and opening it costs more than any of them. */
  private @Nullable Opened opened;

  private record Opened(Header header, List<Entry> entries) {}

  private record Turn(Owed owed, long sinceMillis, long lookAtMillis, int place) {
    Turn at(long nextMillis, int nextPlace) {
      return new Turn(owed, sinceMillis, nextMillis, nextPlace);
    }
  }

  ExcerptQueue(int log, int ownSeat, Vault vault, SilentLogs silent, Needs needs) {
    this.log = log;
    this.ownSeat = ownSeat;
    this.vault = vault;
    this.silent = silent;
    this.needs = needs;
  }

  /** For what is bounded in another way. */
  ExcerptQueue withoutABucket() {
    hasBucket = false;
    return this;
  }

  /** False if there is no room. */
  boolean add(Owed owed, long nowMillis) {
    boolean hasRoom = waiting.size() + ready.size() < roomFor(owed);
    hasDropped |= !hasRoom;
    return hasRoom && waiting.add(new Turn(owed, nowMillis, nowMillis, 0));
  }

  private static int roomFor(Owed owed) {
    if (!owed.urgent()) {
      return MOST_OWED / 2;
    }
    return owed.near() ? MOST_OWED + MOST_OWED / 4 : MOST_OWED;
  }

  /** Whether the log may owe more than {@link #owesSinceMillis} says. */
  boolean isOverrun(Allowance allowance, long nowMillis) {
    return hasDropped || (hasBacklog() && !canPassOn(allowance, nowMillis));
  }

  boolean isEmpty() {
    return waiting.isEmpty() && ready.isEmpty();
  }

  boolean hasBacklog() {
    return !ready.isEmpty();
  }

  /** Whether anything that was queued by that time is left, and the bucket does not hold it up. */
  boolean owesFrom(long queuedMillis, Allowance allowance, long nowMillis) {
    return owesSinceMillis(allowance, nowMillis) <= queuedMillis;
  }

  /** When the oldest of that was queued, or no limit. */
  long owesSinceMillis(Allowance allowance, long nowMillis) {
    return hasBacklog() && !canPassOn(allowance, nowMillis)
        ? Long.MAX_VALUE
        : Stream.concat(ready.stream(), waiting.stream())
            .filter(turn -> !isItsOwnToTell(turn.owed, nowMillis))
            .mapToLong(Turn::sinceMillis)
            .min()
            .orElse(Long.MAX_VALUE);
  }

  private boolean isItsOwnToTell(Owed owed, long nowMillis) {
    return !owed.wanted() && nowMillis < silent.leftFromMillis(log, owed);
  }

  private boolean hasDue(long nowMillis) {
    return !waiting.isEmpty() && waiting.peek().lookAtMillis <= nowMillis;
  }

  /**
   * Readies what has come to its turn, up to about so much work. Returns how much it was.
   *
   * @param hurries whether to strike off what has been heard even before its turn
   */
  int advance(int work, IntList witnesses, boolean hurries, long horizonMillis, long nowMillis) {
    opened = isEmpty() ? null : opened;
    int done = 0;
    for (; done < work && hasDue(nowMillis); done += PAGE_WORK) {
      Turn turn = waiting.remove();
      Owed owed = turn.owed;
      if (silent.hasSettled(log, owed)) {
        continue;
      }
      int place = silent.placeInLine(ownSeat, witnesses, owed.part() * 31 + log, nowMillis);
      long leftMillis = silent.leftFromMillis(log, owed);
      if (hurries && owed.wanted()) {
        // The mesh waits for this, and a reporter that speaks again may see no reason to tell it.
        leftMillis = Math.min(leftMillis, turn.sinceMillis + silent.waveMillis());
      }
      int wave = place == 0 ? 0 : place <= SECOND_WAVE_HOLDERS ? 1 : 2;
      long turnMillis =
          Math.max(turn.sinceMillis, leftMillis)
              + (owed.urgent() || hurries ? 0 : RENEWAL_MILLIS)
              + silent.waveMillis() * wave;
      long earlyMillis = earlyMillis(turn, wave, turnMillis);
      if (nowMillis >= earlyMillis || (hurries && !isItsOwnToTell(owed, nowMillis))) {
        Page page = vault.get(log, owed.page());
        done +=
            ASK_WORK * owed.offsets().cardinality()
                + (page == null ? 0 : page.header().entryCount());
        if (!stillOwed(owed, page, horizonMillis, nowMillis)) {
          continue;
        }
      }
      if (nowMillis >= turnMillis
          || (nowMillis >= earlyMillis && silent.earlyTurns().take(nowMillis))) {
        ready.add(turn.at(nowMillis, place));
      } else {
        // Those ahead in line may turn out to have died with the reporter.
        long nextMillis = nowMillis < earlyMillis ? earlyMillis : turnMillis;
        waiting.add(turn.at(Math.min(nextMillis, nowMillis + SilentLogs.WAVE_MILLIS / 2), place));
      }
    }
    return done;
  }

  /** The turn in a mesh at ease, if that is worth one of the {@link EarlyTurns}. */
  private long earlyMillis(Turn turn, int wave, long turnMillis) {
    long millis =
        Math.max(turn.sinceMillis, silent.earlyLeftFromMillis(log, turn.owed))
            + SilentLogs.WAVE_MILLIS * wave;
    boolean isWorthIt = turn.owed.urgent() && millis <= turnMillis - SilentLogs.WAVE_MILLIS;
    return isWorthIt && silent.earlyTurns().hasTime() ? millis : turnMillis;
  }

  /**
   * Up to when all that may block is told, of what is left to the holders by now.
   *
   * @param readMillis since when wanted prefixes have been looked up in the whole log
   */
  long promptMillis(long readMillis, long nowMillis) {
    long unknownMillis = silent.mayOweFromMillis(log);
    return hasDropped
        ? unknownMillis
        : Stream.concat(ready.stream(), waiting.stream())
            .map(Turn::owed)
            .filter(owed -> owed.urgent() && nowMillis >= silent.earlyLeftFromMillis(log, owed))
            .mapToLong(owed ->
                owed.wanted() && owed.dueMillis() > readMillis
                    ? owed.dueMillis() - 1
                    : unknownMillis)
            .min()
            .orElse(nowMillis);
  }

  boolean canPassOn(Allowance allowance, long nowMillis) {
    long burstMillis = RATE_DIVISOR * allowance.burstMillis() / 2;
    return !ready.isEmpty()
        && (!hasBucket
            || paidUntilMillis - nowMillis < quartersFor(ready.peek().owed) * burstMillis / 4);
  }

  /**
   * How much of the burst it may use. A hold leaves most for the last seconds of the log, and those
   * leave some for a prefix that is warm. Liars can warm any, so those leave some for one that is
   * near.
   */
  private static int quartersFor(Owed owed) {
    if (!owed.urgent()) {
      return 1;
    }
    if (owed.near()) {
      return 8;
    }
    return owed.wanted() ? 6 : 4;
  }

  /** The first that is ready, unless it has been heard meanwhile or must wait for more room. */
  @Nullable Excerpt take(int room, Allowance allowance, long horizonMillis, long nowMillis) {
    Turn turn = ready.remove();
    Owed owed = turn.owed;
    Page page = silent.hasSettled(log, owed) ? null : vault.get(log, owed.page());
    if (page == null || !stillOwed(owed, page, horizonMillis, nowMillis)) {
      return null;
    }
    Excerpt excerpt = Excerpt.of(page, owed.offsets());
    if (excerpt.size() > room) {
      waiting.add(turn);
      return null;
    }
    paidUntilMillis =
        Math.max(paidUntilMillis, nowMillis)
            + (long) (excerpt.size() * allowance.itemMillis() * RATE_DIVISOR);
    return excerpt;
  }

  /** Strikes off what has been heard, and tells whether anything is left. */
  private boolean stillOwed(Owed owed, @Nullable Page page, long horizonMillis, long nowMillis) {
    if (page == null
        || page.header().stampMillis() < horizonMillis
        || page.header().stampMillis() > nowMillis + ExcerptCounter.AHEAD_MILLIS) {
      return false;
    }
    if (opened == null || !opened.header.equals(page.header())) {
      opened = new Opened(page.header(), page.openBody().entries());
    }
    List<Entry> entries = opened.entries;
    BitSet offsets = owed.offsets();
    for (int i = offsets.nextSetBit(0); i >= 0; i = offsets.nextSetBit(i + 1)) {
      // A page that was lost from the disk may have been repaired from the other side of a fork.
      Entry entry = i < entries.size() ? entries.get(i) : null;
      offsets.set(
          i,
          entry != null
              && entry.kind() == Kind.ATTACK
              && needs.wouldAdd(
                  entry.prefix(), log, entry.confidence(), page.header().stampMillis()));
    }
    return !offsets.isEmpty();
  }
}
