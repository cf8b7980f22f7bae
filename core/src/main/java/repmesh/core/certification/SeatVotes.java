package repmesh.core.certification;

import static repmesh.core.host.Timing.NEVER;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Timing;
import repmesh.core.log.Heartbeat;
import repmesh.core.sync.SeatProgress;
import repmesh.core.table.ByReporter;

/** Each seat's newest vote, and up to when this node holds all that the seat has named. */
final class SeatVotes {
  /** A certificate's votes may name claims that only the next few bring. */
  private static final int MOST_SHOWN = 4;

  /**
   * A vote, with the heartbeat that proves it. It copies what is asked most, since each step to the
   * heartbeat would miss the cache.
   */
  record Signed(
      Heartbeat heartbeat, Vote vote, SharedVote shared, int reporter, long stampMillis) {}

  private static final class Seat {
    final int reporter;

    /**
     * An earlier vote that names something missing. A node that is always a step behind meets it.
     */
    @Nullable Signed unmet;

    long aheadSinceMillis = NEVER;

    Seat(int reporter) {
      this.reporter = reporter;
    }
  }

  private final CertifiedHistory history;
  private final Predicate<Heartbeat> holdsRosterOf;
  private final ByReporter<Signed> newest = new ByReporter<>();

  /** Those whose newest vote is not met yet. Usually they are few. */
  private final Int2ObjectMap<Seat> pending = new Int2ObjectLinkedOpenHashMap<>();

  /** The votes in the last certificates that came, until they are met. */
  private final Deque<List<Signed>> shown = new ArrayDeque<>();

  private final SeatProgress progress;

  SeatVotes(CertifiedHistory history, Predicate<Heartbeat> holdsRosterOf, SeatProgress progress) {
    this.progress = progress;
    this.history = history;
    this.holdsRosterOf = holdsRosterOf;
  }

  void heard(Signed signed) {
    newest.put(signed.reporter, signed);
    progress.heard(signed.reporter, signed.stampMillis);
    if (!meet(signed)) {
      pending.computeIfAbsent(signed.reporter, Seat::new);
    }
  }

  /** Takes the votes in a certificate. A late node has read none that are so new. */
  void shown(List<Signed> signers) {
    if (shown.size() == MOST_SHOWN) {
      shown.removeFirst();
    }
    shown.add(new ArrayList<>(signers));
  }

  /** Holds the votes against the history as it is now. */
  void review(long nowMillis) {
    for (List<Signed> signers : shown) {
      signers.removeIf(it -> nowMillis - it.stampMillis > Timing.PROMISE_MILLIS || meet(it));
    }
    shown.removeIf(List::isEmpty);
    for (Seat seat : pending.values()) {
      if (seat.unmet != null && meet(seat.unmet)) {
        seat.unmet = null;
        seat.aheadSinceMillis = NEVER;
      }
      Signed last = newestOf(seat.reporter);
      if (meet(last)) {
        seat.unmet = null;
        seat.aheadSinceMillis = NEVER;
      } else if (seat.unmet == null) {
        seat.unmet = last;
        seat.aheadSinceMillis = nowMillis;
      } else if (nowMillis - seat.unmet.stampMillis > Timing.PROMISE_MILLIS) {
        seat.unmet = last;
      }
    }
    pending.values().removeIf(seat -> seat.unmet == null);
  }

  /** The newest vote of each seat that has an {@link #aheadSinceMillis}. */
  void forEachAhead(Consumer<Signed> visitor) {
    for (Seat seat : pending.values()) {
      if (seat.aheadSinceMillis != NEVER) {
        visitor.accept(newestOf(seat.reporter));
      }
    }
  }

  /** Only of a seat that has voted. */
  Signed newestOf(int reporter) {
    return Objects.requireNonNull(newest.get(reporter));
  }

  void forEachNewest(Consumer<Signed> visitor) {
    newest.values().forEach(visitor);
  }

  /** Since when this node has lacked something that the seat names, or NEVER. */
  long aheadSinceMillis(int reporter) {
    Seat seat = pending.get(reporter);
    return seat == null ? NEVER : seat.aheadSinceMillis;
  }

  /** By how much the newest claim that the seat names is newer than all in the history. */
  long leadMillis(int reporter) {
    Seat seat = pending.get(reporter);
    long namedMillis = NEVER;
    for (ClaimRef ref : seat == null ? List.<ClaimRef>of() : newestOf(reporter).vote.named()) {
      namedMillis = Math.max(namedMillis, ref.id().turnMillis());
    }
    return namedMillis - history.newestTurnMillis();
  }

  /** What the seat named when it was ahead, of the claims that it has named again since. */
  List<ClaimRef> stillNamedBy(int reporter) {
    Seat seat = pending.get(reporter);
    if (seat == null
        || seat.unmet == null
        || seat.unmet.stampMillis == newestOf(reporter).stampMillis) {
      return List.of();
    }
    return seat.unmet.vote.named().stream()
        .filter(ref -> Vote.maskIn(newestOf(reporter).vote.named(), ref.id()) != null)
        .toList();
  }

  /** The history has been emptied, so nothing is met any longer. */
  void startOver() {
    newest.reporters().forEach(seat -> pending.put(seat, new Seat(seat)));
    progress.startOver();
  }

  /** Whether the seat has voted since then, and this node holds all that it has not forgotten. */
  boolean holdsAllOf(int reporter, long sinceMillis) {
    Signed last = newest.get(reporter);
    return last != null && last.stampMillis >= sinceMillis && holdsAllOf(last);
  }

  private boolean holdsAllOf(Signed signed) {
    return signed.vote.namedAtMillis() != NEVER
        && signed.shared.isHeldBy(history)
        && holdsRosterOf.test(signed.heartbeat);
  }

  private boolean meet(Signed signed) {
    int seat = signed.reporter;
    long namedAtMillis = signed.vote.namedAtMillis();
    long stampMillis =
        namedAtMillis == NEVER ? signed.stampMillis : Math.min(signed.stampMillis, namedAtMillis);
    if (stampMillis > progress.metMillis(seat)
        && !signed.vote.hasForgotten()
        && holdsAllOf(signed)) {
      progress.met(signed.heartbeat, stampMillis, signed.vote.watermarkMillis());
    }
    return stampMillis <= progress.metMillis(seat);
  }
}
