package repmesh.core.credibility;

import static repmesh.core.host.Timing.NEVER;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.evidence.EvidenceStore;
import repmesh.core.evidence.Stance;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Reporter;

/**
 * The claims on one prefix that single seats have confirmed or contradicted, and no quorum has
 * judged. They follow from the set of verdicts and confirmations, and outlast both.
 */
final class SparseClaims {
  /** Stands for more seats than can be liars, when they all make one claim. */
  static final int FLEET = Reporter.FIRST_GUEST;

  private static final int STAMP_BITS = 44;
  private static final long STAMP_MASK = (1L << STAMP_BITS) - 1;

  /** Is told of each seat whose claim may count differently now. */
  interface Listener {
    void changed(int seat, boolean isNew, boolean mayBeWrong);
  }

  private final Confirmers confirmers = new Confirmers();

  // By stance: the stamps between which it was confirmed.
  private final long[] confirmedFromMillis = new long[2];
  private final long[] confirmedUntilMillis = new long[2];

  /** By stance: claims up to then are not wrong, since a quorum or too many seats agreed. */
  private final long[] excusedUntilMillis = {NEVER, NEVER};

  /** Sorted pairs: a seat and a stance with its first stamp, and the same with its last. */
  private long[] claims = {};

  boolean isEmpty() {
    return claims.length == 0;
  }

  /** Takes what is known of the prefix now, drops what is too old, and returns the work done. */
  int update(
      Prefix prefix,
      Confirmers current,
      EvidenceStore evidence,
      ScoredClaims scored,
      Seats seats,
      long keptFromMillis,
      Listener listener) {
    boolean hasChanged = confirmers.addAll(current, keptFromMillis);
    Arrays.fill(confirmedFromMillis, Long.MAX_VALUE);
    Arrays.fill(confirmedUntilMillis, NEVER);
    confirmers.forEach((seat, stance, stampMillis) -> {
      if (seats.counts(seat)) {
        int side = stance.ordinal();
        confirmedFromMillis[side] = Math.min(confirmedFromMillis[side], stampMillis);
        confirmedUntilMillis[side] = Math.max(confirmedUntilMillis[side], stampMillis);
      }
    });
    var verdicts = new LongArrayList();
    for (long claim : claims) {
      if (seatOf(claim) != FLEET && stampOf(claim) >= keptFromMillis) {
        verdicts.add(claim);
      }
    }
    evidence.forEachVerdict(
        prefix,
        (reporter, stance, _, stampMillis) -> {
          if (reporter < seats.rows()) {
            verdicts.add(pack(seats.seatOf(reporter), stance.ordinal(), stampMillis));
          }
        });
    Arrays.sort(verdicts.elements(), 0, verdicts.size());
    long[] excusedBefore = excusedUntilMillis.clone();
    long[] next = claimsAmong(verdicts, current, scored, seats);
    if (hasChanged
        || !Arrays.equals(next, claims)
        || !Arrays.equals(excusedBefore, excusedUntilMillis)) {
      for (int i = 0; i < next.length; i += 2) {
        listener.changed(seatOf(next[i]), !has(seatOf(next[i])), mayBeWrong(next, i));
      }
      for (int i = 0; i < claims.length; i += 2) {
        listener.changed(seatOf(claims[i]), false, false);
      }
      claims = next;
    }
    return verdicts.size() + confirmers.count();
  }

  boolean has(int seat) {
    int at = placeOf(seat);
    return at < claims.length && seatOf(claims[at]) == seat;
  }

  /** Adds the seat's claims from that slot on that any seat found wrong, or else right. */
  void collect(
      int seat, boolean areWrong, int fromSlot, Seats seats, List<TrimmedCount.Claim> into) {
    for (int i = placeOf(seat); i < claims.length && seatOf(claims[i]) == seat; i += 2) {
      int slot = Slots.of(stampOf(claims[i]));
      if (slot >= fromSlot && (areWrong ? mayBeWrong(claims, i) : isJudged(claims, i, false))) {
        int side = sideOf(claims[i]) ^ (areWrong ? 1 : 0);
        long fromMillis = stampOf(claims[i]) - (areWrong ? Outcomes.SLACK_MILLIS : 0);
        long untilMillis = stampOf(claims[i + 1]) + Minutes.JUDGED_MILLIS;
        var found = new IntArrayList();
        confirmers.forEach((confirmer, stance, stampMillis) -> {
          if (stance.ordinal() == side
              && confirmer != seat
              && (areWrong ? seats.say(confirmer) > 0 : seats.counts(confirmer))
              && stampMillis >= fromMillis
              && stampMillis < untilMillis) {
            found.add(confirmer);
          }
        });
        if (!found.isEmpty()) {
          into.add(new TrimmedCount.Claim(slot, found.toIntArray()));
        }
      }
    }
  }

  private long[] claimsAmong(
      LongArrayList verdicts, Confirmers current, ScoredClaims scored, Seats seats) {
    long[] all = new long[2 * verdicts.size()];
    int size = 0;
    for (int from = 0, to = 0; from < verdicts.size(); from = to) {
      all[size] = verdicts.getLong(from);
      while (to < verdicts.size()
          && verdicts.getLong(to) >>> STAMP_BITS == all[size] >>> STAMP_BITS) {
        all[size + 1] = verdicts.getLong(to++);
      }
      size += isJudged(all, size, true) || isJudged(all, size, false) ? 2 : 0;
    }
    long[] quorumMillis = new long[2];
    for (Stance stance : Stance.values()) {
      quorumMillis[stance.ordinal()] = current.quorumMillis(stance, seats);
    }
    var next = new LongArrayList();
    for (int i = 0; i < size; i += 2) {
      // A quorum scores no verdict of a closed minute, and yet single seats must not.
      long judgedMillis = quorumMillis[sideOf(all[i]) ^ 1];
      boolean isQuorums =
          stampOf(all[i]) <= judgedMillis + Outcomes.SLACK_MILLIS
              && stampOf(all[i + 1]) + Minutes.JUDGED_MILLIS > judgedMillis;
      if (!isQuorums && !isScored(all[i], scored) && !isScored(all[i + 1], scored)) {
        next.addElements(next.size(), all, i, 2);
      }
    }
    for (Stance stance : Stance.values()) {
      if (quorumMillis[stance.ordinal()] != NEVER) {
        excuse(stance.ordinal(), quorumMillis[stance.ordinal()] + Minutes.JUDGED_MILLIS);
      }
      long @Nullable [] fleet = fleetAmong(all, size, stance.ordinal(), seats);
      if (fleet != null && scored.scores().length == 0) {
        next.addElements(next.size(), fleet);
      }
    }
    return next.toLongArray();
  }

  /** The fleet's claim on that side, if it has one. Its seats are then excused. */
  private long @Nullable [] fleetAmong(long[] all, int size, int side, Seats seats) {
    var sharers = new BitSet();
    long firstMillis = Long.MAX_VALUE;
    long lastMillis = NEVER;
    for (int i = 0; i < size; i += 2) {
      if (sideOf(all[i]) == side) {
        sharers.set(seatOf(all[i]));
        firstMillis = Math.min(firstMillis, stampOf(all[i]));
        lastMillis = Math.max(lastMillis, stampOf(all[i + 1]));
      }
    }
    if (!seats.areTooManyToBeLiars(sharers)) {
      return null;
    }
    excuse(side, lastMillis);
    return new long[] {pack(FLEET, side, firstMillis), pack(FLEET, side, lastMillis)};
  }

  private void excuse(int side, long untilMillis) {
    excusedUntilMillis[side] = Math.max(excusedUntilMillis[side], untilMillis);
  }

  private boolean mayBeWrong(long[] pairs, int at) {
    return isJudged(pairs, at, true)
        && (seatOf(pairs[at]) == FLEET
            || stampOf(pairs[at]) > excusedUntilMillis[sideOf(pairs[at])]);
  }

  private boolean isJudged(long[] pairs, int at, boolean asWrong) {
    int side = sideOf(pairs[at]) ^ (asWrong ? 1 : 0);
    return stampOf(pairs[at]) - (asWrong ? Outcomes.SLACK_MILLIS : 0) <= confirmedUntilMillis[side]
        && stampOf(pairs[at + 1]) + Minutes.JUDGED_MILLIS > confirmedFromMillis[side];
  }

  private static boolean isScored(long verdict, ScoredClaims scored) {
    Stance stance = sideOf(verdict) == Stance.ATTACK.ordinal() ? Stance.ATTACK : Stance.CLEAR;
    return scored.has(seatOf(verdict), stance, Slots.of(stampOf(verdict)));
  }

  /** No stamp is 0, so the search always ends between two claims. */
  private int placeOf(int seat) {
    return ~Arrays.binarySearch(claims, pack(seat, 0, 0));
  }

  private static long pack(int seat, int side, long stampMillis) {
    return (2L * seat + side) << STAMP_BITS | (stampMillis & STAMP_MASK);
  }

  private static int seatOf(long verdict) {
    return (int) (verdict >>> (STAMP_BITS + 1));
  }

  private static int sideOf(long verdict) {
    return (int) (verdict >>> STAMP_BITS) & 1;
  }

  private static long stampOf(long verdict) {
    return verdict & STAMP_MASK;
  }
}
