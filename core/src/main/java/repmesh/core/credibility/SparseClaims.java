package repmesh.core.credibility;

import static repmesh.core.host.Timing.NEVER;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import repmesh.core.evidence.EvidenceStore;
import repmesh.core.evidence.Stance;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Reporter;

/**
 * The claims on one prefix that single seats have confirmed or contradicted, and no quorum has
 * judged, and the errors that a quorum has found, with their confirmers. They follow from the set
 * of verdicts and confirmations, and outlast both. When either changes, another takes the place of
 * this one.
 */
final class SparseClaims {
  /** Stands for more seats than can be liars, when they all make one claim. */
  static final int FLEET = Reporter.FIRST_GUEST;

  private static final int STAMP_BITS = 44;
  private static final long STAMP_MASK = (1L << STAMP_BITS) - 1;
  private static final Stance[] SIDES = Stance.values();

  /** With its place in the map and the queue, and what its seats' lists keep of an earlier one. */
  private static final int BYTES = 570;

  /** With its place in its seat's lists. */
  private static final int CLAIM_BYTES = 32;

  private static final int CONFIRMER_BYTES = 12;
  private static final long[] NO_CLAIMS = {};
  private static final Confirmers NO_CONFIRMERS = new Confirmers();

  private Confirmers confirmers;

  // By side: the stamps between which it was confirmed.
  private final long[] confirmedFromMillis = {Long.MAX_VALUE, Long.MAX_VALUE};
  private final long[] confirmedUntilMillis = {NEVER, NEVER};

  /** By side: claims up to then are not wrong, since a quorum or too many seats agreed. */
  private final long[] excusedUntilMillis = {NEVER, NEVER};

  /** Pairs: a seat and a side with its first stamp, and the same with its last. */
  private long[] claims = NO_CLAIMS;

  /** Those that a quorum has found: see {@link ScoredClaims#errorsSince}. */
  private long[] errors = NO_CLAIMS;

  /** By side, the confirmers that have a say among {@link #sayingAmong}. */
  private final int[][] saying = new int[2][];

  private @Nullable Seats sayingAmong;
  private boolean isReplaced;
  private int work;

  /** From what is known of the prefix now, and what {@code before} kept from that time on. */
  SparseClaims(
      Prefix prefix,
      @Nullable SparseClaims before,
      Confirmers current,
      EvidenceStore evidence,
      Outcomes.Judged judged,
      Seats seats,
      long keptFromMillis) {
    var verdicts = new LongArrayList();
    if (before != null) {
      Arrays.stream(before.claims)
          .filter(it -> seatOf(it) != FLEET && stampOf(it) >= keptFromMillis)
          .forEach(verdicts::add);
      System.arraycopy(before.excusedUntilMillis, 0, excusedUntilMillis, 0, SIDES.length);
    }
    evidence.forEachVerdict(
        prefix,
        (reporter, stance, _, stampMillis) -> {
          if (reporter < seats.rows()) {
            verdicts.add(pack(seats.seatOf(reporter), stance.ordinal(), stampMillis));
          }
        });
    long[] found = judged.verdicts.errorsSince(Slots.of(keptFromMillis));
    if (before == null
        && found.length == 0
        && verdicts.longStream().allMatch(it -> isQuorums(it, it, judged))) {
      confirmers = current;
      work = verdicts.size() / WorkBudget.GLANCES_PER_WORK;
      return;
    }
    confirmers = current.with(before == null ? current : before.confirmers, keptFromMillis);
    confirmers.forEach((seat, stance, stampMillis) -> {
      if (seats.counts(seat)) {
        int side = stance.ordinal();
        confirmedFromMillis[side] = Math.min(confirmedFromMillis[side], stampMillis);
        confirmedUntilMillis[side] = Math.max(confirmedUntilMillis[side], stampMillis);
      }
    });
    work = verdicts.size() + confirmers.count();
    claims = claimsAmong(verdicts, judged, seats);
    errors = found.length == 0 || confirmers.count() == 0 ? NO_CLAIMS : found;
  }

  /** What it took to make. */
  int work() {
    return work;
  }

  int size() {
    return claims.length / 2;
  }

  int seatAt(int place) {
    return seatOf(claims[2 * place]);
  }

  boolean isEmpty() {
    return claims.length + errors.length == 0;
  }

  int errorCount() {
    return errors.length;
  }

  int seatOfError(int place) {
    return Score.seat(scoreOfError(place));
  }

  /** That error of a quorum's, with every seat that has confirmed the opposite. */
  QuorumError errorAt(int place, Seats seats) {
    long score = scoreOfError(place);
    Stance truth = Score.takes(score, Stance.ATTACK) ? Stance.CLEAR : Stance.ATTACK;
    return new QuorumError(
        new TrimmedCount.Claim(Score.slot(score), sayingOn(truth.ordinal(), seats)),
        errors[place] < 0);
  }

  private long scoreOfError(int place) {
    return errors[place] < 0 ? ~errors[place] : errors[place];
  }

  boolean isAnyConfirmedSince(long millis) {
    return Math.max(confirmedUntilMillis[0], confirmedUntilMillis[1]) >= millis;
  }

  boolean isLike(SparseClaims other) {
    return Arrays.equals(claims, other.claims)
        && Arrays.equals(errors, other.errors)
        && Arrays.equals(excusedUntilMillis, other.excusedUntilMillis)
        && Arrays.equals(confirmedFromMillis, other.confirmedFromMillis)
        && Arrays.equals(confirmedUntilMillis, other.confirmedUntilMillis)
        && confirmers.isLike(other.confirmers);
  }

  /**
   * Tells whether a confirmer has room for it in place of the other, and then charges that one. A
   * quorum's errors have found room already, and cannot be made good without their confirmers.
   */
  boolean takesRoomOf(@Nullable SparseClaims before, ConfirmationRoom room) {
    if (before != null) {
      room.charge(before.confirmers.payer(), -before.bytes());
    }
    if (isEmpty()) {
      return true;
    }
    confirmers.chargeTo(room.payerAmong(confirmers));
    boolean fits =
        errors.length > 0
            || room.fits(confirmers.payer(), bytes())
            || (before != null && bytes() <= before.bytes());
    SparseClaims kept = fits ? this : before;
    if (kept != null) {
      room.charge(kept.confirmers.payer(), kept.bytes());
    }
    return fits;
  }

  private long bytes() {
    return BYTES
        + (long) (size() + errors.length) * CLAIM_BYTES
        + (long) confirmers.count() * CONFIRMER_BYTES;
  }

  void replace() {
    isReplaced = true;
    claims = NO_CLAIMS;
    errors = NO_CLAIMS;
    confirmers = NO_CONFIRMERS;
    Arrays.fill(saying, null);
  }

  boolean isReplaced() {
    return isReplaced;
  }

  /** Whether any seat may have found that claim wrong, or else right. */
  boolean mayBe(int place, boolean wrong) {
    return mayBe(claims[2 * place], claims[2 * place + 1], wrong);
  }

  /** The same, of the seats that have a say. */
  boolean mayBe(int place, boolean wrong, Seats seats) {
    return mayBe(place, wrong)
        && sayingOn(sideOf(claims[2 * place]) ^ (wrong ? 1 : 0), seats).length > 0;
  }

  /** That claim, with the seats that found it wrong, or else right. */
  TrimmedCount.Claim at(int place, boolean asWrong, Seats seats) {
    long first = claims[2 * place];
    int side = sideOf(first) ^ (asWrong ? 1 : 0);
    long fromMillis = stampOf(first) - (asWrong ? Outcomes.SLACK_MILLIS : 0);
    long untilMillis = stampOf(claims[2 * place + 1]) + Minutes.JUDGED_MILLIS;
    int[] all = sayingOn(side, seats);
    boolean areAllWithin =
        fromMillis <= confirmedFromMillis[side] && confirmedUntilMillis[side] < untilMillis;
    return new TrimmedCount.Claim(
        Slots.of(stampOf(first)),
        areAllWithin || all.length == 0
            ? all
            : sayingBetween(side, fromMillis, untilMillis, seats));
  }

  private int[] sayingOn(int side, Seats seats) {
    if (!seats.equals(sayingAmong)) {
      sayingAmong = seats;
      Arrays.setAll(saying, each -> sayingBetween(each, NEVER, Long.MAX_VALUE, seats));
    }
    return saying[side];
  }

  private int[] sayingBetween(int side, long fromMillis, long untilMillis, Seats seats) {
    return confirmers.withASay(SIDES[side], fromMillis, untilMillis, seats);
  }

  private long[] claimsAmong(LongArrayList verdicts, Outcomes.Judged judged, Seats seats) {
    Arrays.sort(verdicts.elements(), 0, verdicts.size());
    var all = new LongArrayList(2 * verdicts.size() + 2 * SIDES.length);
    for (int from = 0, to = 0; from < verdicts.size(); from = to) {
      long first = verdicts.getLong(from);
      while (to < verdicts.size() && verdicts.getLong(to) >>> STAMP_BITS == first >>> STAMP_BITS) {
        to++;
      }
      long last = verdicts.getLong(to - 1);
      if (isJudged(first, last, true) || isJudged(first, last, false)) {
        all.add(first);
        all.add(last);
      }
    }
    for (Stance side : SIDES) {
      if (judged.quorumMillis(side) != NEVER) {
        excuse(side.ordinal(), judged.quorumMillis(side) + Minutes.JUDGED_MILLIS);
      }
      addFleet(all, side.ordinal(), seats);
    }
    int size = 0;
    for (int i = 0; i < all.size(); i += 2) {
      long first = all.getLong(i);
      long last = all.getLong(i + 1);
      if ((mayBe(first, last, true) || mayBe(first, last, false))
          && !isQuorums(first, last, judged)
          && !isScored(first, judged)
          && !isScored(last, judged)) {
        all.set(size++, first);
        all.set(size++, last);
      }
    }
    return Arrays.copyOf(all.elements(), size);
  }

  /** Adds the fleet's claim on that side, if it has one. Its seats are then excused. */
  private void addFleet(LongArrayList all, int side, Seats seats) {
    var sharers = new BitSet();
    long firstMillis = Long.MAX_VALUE;
    long lastMillis = NEVER;
    for (int i = 0; i < all.size(); i += 2) {
      if (sideOf(all.getLong(i)) == side) {
        sharers.set(seatOf(all.getLong(i)));
        firstMillis = Math.min(firstMillis, stampOf(all.getLong(i)));
        lastMillis = Math.max(lastMillis, stampOf(all.getLong(i + 1)));
      }
    }
    if (seats.areTooManyToBeLiars(sharers)) {
      excuse(side, lastMillis);
      all.add(pack(FLEET, side, firstMillis));
      all.add(pack(FLEET, side, lastMillis));
    }
  }

  private void excuse(int side, long untilMillis) {
    excusedUntilMillis[side] = Math.max(excusedUntilMillis[side], untilMillis);
  }

  private boolean mayBe(long first, long last, boolean wrong) {
    return isJudged(first, last, wrong)
        && (!wrong || seatOf(first) == FLEET || stampOf(first) > excusedUntilMillis[sideOf(first)]);
  }

  private boolean isJudged(long first, long last, boolean asWrong) {
    int side = sideOf(first) ^ (asWrong ? 1 : 0);
    return stampOf(first) - (asWrong ? Outcomes.SLACK_MILLIS : 0) <= confirmedUntilMillis[side]
        && stampOf(last) + Minutes.JUDGED_MILLIS > confirmedFromMillis[side];
  }

  /** Scored or not: a quorum scores no verdict of a closed minute, and single seats must not. */
  private static boolean isQuorums(long first, long last, Outcomes.Judged judged) {
    long forMillis = judged.quorumMillis(SIDES[sideOf(first)]);
    long againstMillis = judged.quorumMillis(SIDES[sideOf(first) ^ 1]);
    long untilMillis = stampOf(last) + Minutes.JUDGED_MILLIS;
    return (stampOf(first) <= forMillis && forMillis < untilMillis)
        || (stampOf(first) <= againstMillis + Outcomes.SLACK_MILLIS && againstMillis < untilMillis);
  }

  private static boolean isScored(long verdict, Outcomes.Judged judged) {
    return judged.verdicts.has(seatOf(verdict), SIDES[sideOf(verdict)], Slots.of(stampOf(verdict)));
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
