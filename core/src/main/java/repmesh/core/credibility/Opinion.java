package repmesh.core.credibility;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntMaps;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import repmesh.core.credibility.TrimmedCount.Claim;
import repmesh.core.evidence.Stance;

/**
 * What single confirmers hold against one seat: the most that its claims of any 11 minutes come to,
 * less what has been repaid since. Windows never add up, or liars could use each honest
 * confirmation to vouch for their slander in window after window.
 *
 * <p>It is worked out anew from the claims. Only a window whose minutes have closed is kept as a
 * number, and nothing that is heard can change that one.
 */
final class Opinion {
  /** Among fewer claims than this for each liar, the f confirmers that are left out have most. */
  private static final int CLAIMS_PER_LIAR = 40;

  /** So many pairs of a claim and a confirmer are passed at the cost of one claim. */
  private static final int STEPS_PER_WORK = 32;

  /** How often a pair is passed in all. */
  private static final long STEPS_PER_PAIR = 8;

  private static final int FREE_ERRORS = Debt.FREE / Debt.ERROR;
  private static final int RIGHT = Debt.ERROR / Debt.RIGHTS_PER_ERROR;

  private final int seat;
  private final UnscoredConfirmers unscored;
  private final UnscoredRights unscoredRights;
  private final ListedClaims wrong = new ListedClaims();
  private final ListedClaims right = new ListedClaims();
  private final ListedClaims byQuorum = new ListedClaims();

  /** By slot, the right claims that have been set against the errors that quorums found. */
  private Int2IntMap credits = Int2IntMaps.EMPTY_MAP;

  private int closedMinute;
  private int closedDebt;

  // What the mesh had certified at this node's start, if the refill does not explain it.
  private int certifiedMinute;
  private int certifiedDebt;

  private int debt;
  private boolean isSuspect;

  Opinion(int seat, int closedMinute, UnscoredConfirmers unscored, UnscoredRights unscoredRights) {
    this.seat = seat;
    this.unscored = unscored;
    this.unscoredRights = unscoredRights;
    this.closedMinute = closedMinute;
  }

  int debt() {
    return debt;
  }

  /** Whether more right claims can change the debt or the {@link #credits}. */
  boolean isSuspect() {
    return isSuspect;
  }

  /** Claims from this minute on are still needed. */
  int firstMinute() {
    return closedMinute - Minutes.JUDGED;
  }

  void add(SparseClaims prefix, int place) {
    if (prefix.mayBe(place, true)) {
      wrong.add(prefix, place);
    }
    if (prefix.mayBe(place, false)) {
      right.add(prefix, place);
    }
  }

  void addError(SparseClaims prefix, int place) {
    byQuorum.add(prefix, place);
  }

  boolean hasQuorumErrors() {
    return !byQuorum.isEmpty();
  }

  Int2IntMap credits() {
    return credits;
  }

  void takeOver(int minute, int certified) {
    if (certified > debt + Debt.ERROR) {
      certifiedMinute = minute;
      certifiedDebt = certified;
    }
  }

  /**
   * Returns the work done.
   *
   * @param ran the minutes in which the mesh ran. A debt falls in no other
   * @param owesQuorums whether credits could repay a debt that no open error accounts for
   */
  long update(
      int nextClosedMinute,
      SlotCounts byQuorums,
      IntSortedSet ran,
      Seats seats,
      TrimmedCount trimmed,
      boolean owesQuorums) {
    // The fleet's alert lasts only while its minutes are open.
    int fromSlot =
        (seat == SparseClaims.FLEET ? nextClosedMinute + 3 : firstMinute()) * Slots.PER_MINUTE;
    var reckoning = new Reckoning(fromSlot, byQuorums, ran, seats, trimmed, owesQuorums);
    if (nextClosedMinute > closedMinute) {
      closedDebt = reckoning.debtAt(nextClosedMinute);
      closedMinute = nextClosedMinute;
      wrong.dropReplaced();
      right.dropReplaced();
      byQuorum.dropReplaced();
      certifiedDebt = certifiedMinute <= closedMinute ? 0 : certifiedDebt;
    }
    credits = reckoning.credits;
    debt = reckoning.debtAt(Integer.MAX_VALUE - 1);
    isSuspect = debt > 0 || !reckoning.erredMinutes.isEmpty() || reckoning.needsCredits;
    return reckoning.work / STEPS_PER_WORK;
  }

  /** The seat's claims as they stand. */
  private final class Reckoning {
    final List<Claim> errors;
    final IntSortedSet ran;
    final Seats seats;
    final TrimmedCount trimmed;
    final IntSortedSet erredMinutes = new IntAVLTreeSet();

    // By slot. The first has those of quorums alone, and the second the trimmed count too.
    final Int2IntOpenHashMap quorumRights = new Int2IntOpenHashMap(0);
    final Int2IntOpenHashMap rights = new Int2IntOpenHashMap(0);
    final Int2IntOpenHashMap credits = new Int2IntOpenHashMap(0);

    /** The errors, without the confirmers whose {@link OwnRights} make them good. */
    final List<Claim> errorsStoodBy = new ArrayList<>();

    boolean isAnyMadeGoodByItsConfirmer;
    boolean needsCredits;

    /** By minute, in right claims. */
    final Int2IntOpenHashMap spare = new Int2IntOpenHashMap(0);

    long work;

    Reckoning(
        int fromSlot,
        SlotCounts byQuorums,
        IntSortedSet ran,
        Seats seats,
        TrimmedCount trimmed,
        boolean owesQuorums) {
      this.ran = ran;
      this.seats = seats;
      this.trimmed = trimmed;
      errors = collect(true, fromSlot);
      if (hasQuorumErrors()
          && !owesQuorums
          && closedDebt + certifiedDebt == 0
          && areAllMadeGoodBy(byQuorums, fromSlot)) {
        return;
      }
      needsCredits = hasQuorumErrors();
      List<Claim> confirmed = needsCredits ? collect(false, fromSlot) : List.of();
      if (needsCredits && !(confirmed.isEmpty() && unscored.isEmpty())) {
        countRights(confirmed);
        setRightsAgainstQuorums(confirmed, fromSlot);
      }
      Int2IntMap counted =
          errors.size() > FREE_ERRORS ? countErrors(errors) : new Int2IntOpenHashMap();
      if (counted.values().intStream().sum() > FREE_ERRORS) {
        errors.forEach(error -> erredMinutes.add(error.slot() / Slots.PER_MINUTE));
      } else if (closedDebt + certifiedDebt == 0) {
        return;
      }
      if (!needsCredits) {
        confirmed = collect(false, fromSlot);
        countRights(confirmed);
      }
      setOwnRightsAgainstErrors(confirmed);
      byQuorums.of(seat, fromSlot).forEach(quorumRights::addTo);
      quorumRights.forEach(rights::addTo);
      work += (long) STEPS_PER_WORK * rights.size();
      var _ = makeGood(quorumRights);
      var _ = makeGood(rights);
      rights.forEach((int slot, int count) -> spare.addTo(slot / Slots.PER_MINUTE, count));
      counted.forEach((int slot, int count) ->
          spare.addTo(slot / Slots.PER_MINUTE, -count * Debt.RIGHTS_PER_ERROR));
    }

    /**
     * Whether the right claims that quorums found make good all that anyone has found wrong. The
     * seat then owes nothing, whoever confirmed what, and that is the usual honest seat.
     */
    boolean areAllMadeGoodBy(SlotCounts byQuorums, int fromSlot) {
      Int2IntOpenHashMap left = byQuorums.of(seat, fromSlot);
      work += (long) STEPS_PER_WORK * left.size();
      errors.forEach(error -> left.addTo(error.slot(), -Debt.RIGHTS_PER_ERROR));
      if (left.values().intStream().asLongStream().sum() < 0) {
        return false;
      }
      for (QuorumError error : byQuorum.quorumErrors(fromSlot, seats)) {
        work += STEPS_PER_WORK;
        left.addTo(error.claim().slot(), error.isShared() ? -Debt.RIGHTS_PER_ERROR : 0);
      }
      return makeGood(left);
    }

    /**
     * Otherwise liars could choose which outcomes count, by repeating only some confirmations. An
     * error that is left without a quorum counts as if liars had not repeated it.
     */
    void setRightsAgainstQuorums(List<Claim> confirmed, int fromSlot) {
      List<QuorumError> found = byQuorum.quorumErrors(fromSlot, seats);
      found.forEach(error -> work += STEPS_PER_WORK + 3L * error.claim().confirmers().length);
      found.sort(QuorumError.ORDER);
      // Later ones would be taken back while they are open, when the error is forgotten.
      var erred = new IntAVLTreeSet(found.stream().mapToInt(it -> it.claim().slot()).toArray());
      var trimmedRights = new Int2IntOpenHashMap(rights);
      trimmedRights
          .keySet()
          .removeIf(
              (int slot) -> erred.subSet(slot - Slots.JUDGED, slot + Slots.NEAR + 1).isEmpty());
      for (QuorumError error : QuorumError.withoutAQuorum(found, confirmed, unscored, seats)) {
        credits.addTo(error.claim().slot(), Debt.RIGHTS_PER_ERROR);
        if (!error.isShared()) {
          errors.add(error.claim());
          quorumRights.addTo(error.claim().slot(), Debt.RIGHTS_PER_ERROR);
        }
      }
      errors.sort(Claim.ORDER);
      trimmedRights.forEach((int slot, int count) -> credits.mergeInt(slot, count, Math::max));
    }

    void setOwnRightsAgainstErrors(List<Claim> confirmed) {
      var own = new OwnRights(confirmed, unscored, Slots.NEAR, seats);
      for (Claim error : errors) {
        int[] rest = own.standingBy(error);
        own.useFor(error);
        work += 2L * error.confirmers().length;
        isAnyMadeGoodByItsConfirmer |= rest.length < error.confirmers().length;
        if (rest.length > 0) {
          errorsStoodBy.add(new Claim(error.slot(), rest));
        }
      }
    }

    /**
     * A slot that lacks right claims for its errors takes them from those near it. Tells whether
     * there were enough.
     */
    boolean makeGood(Int2IntOpenHashMap bySlot) {
      boolean areEnough = true;
      for (int slot :
          bySlot.keySet().intStream().filter(it -> bySlot.get(it) < 0).sorted().toArray()) {
        int lacking = -bySlot.get(slot);
        bySlot.addTo(slot, lacking);
        for (int near = slot - Slots.NEAR; lacking > 0 && near <= slot + Slots.NEAR; near++) {
          int taken = Math.clamp(bySlot.get(near), 0, lacking);
          bySlot.addTo(near, -taken);
          lacking -= taken;
        }
        areEnough &= lacking == 0;
      }
      return areEnough;
    }

    /** At the end of that minute. The newest window goes first, as it mostly outweighs the rest. */
    int debtAt(int minute) {
      int most = closedDebt - repaid(closedMinute, minute);
      if (certifiedDebt > 0 && certifiedMinute <= minute) {
        most = Math.max(most, certifiedDebt - repaid(certifiedMinute, minute));
      }
      int[] ends = erredMinutes.subSet(closedMinute + 1, minute + 1).toIntArray();
      for (int i = ends.length - 1; i >= 0; i--) {
        int endSlot = (ends[i] + 1) * Slots.PER_MINUTE;
        List<Claim> window = windowOf(errors, endSlot);
        int repaid = repaid(ends[i], minute);
        if (Math.min(Debt.MOST, (long) window.size() * Debt.ERROR) - repaid > most) {
          int owed = debtOf(window, rights, endSlot);
          // The trimmed count can leave out a desk's right claims, and keep the errors it found.
          if (isAnyMadeGoodByItsConfirmer && owed - repaid > most) {
            owed = Math.min(owed, debtOf(windowOf(errorsStoodBy, endSlot), quorumRights, endSlot));
          }
          most = Math.max(most, owed - repaid);
        }
      }
      return Math.max(0, most);
    }

    List<Claim> windowOf(List<Claim> all, int endSlot) {
      return all.stream()
          .filter(it -> it.slot() < endSlot && it.slot() >= endSlot - Slots.JUDGED)
          .toList();
    }

    /** An error a minute, or as much as right claims repay. */
    int repaid(int afterMinute, int untilMinute) {
      return ran.subSet(afterMinute + 1, untilMinute + 1)
          .intStream()
          .map(it ->
              Math.clamp((long) spare.get(it) * RIGHT, Debt.ERROR, Debt.MOST_REPAID_PER_MINUTE))
          .sum();
    }

    /** By the rule for quorums. */
    int debtOf(List<Claim> window, Int2IntMap rightsBySlot, int endSlot) {
      var claims = new OpenClaims(rightsBySlot);
      countErrors(window)
          .forEach((int slot, int count) ->
              claims.add(Score.of(0, Stance.ATTACK, slot, true), ScoredClaims.UNSHARED, count));
      var balance = new Balance();
      for (int slot = claims.net() ? window.getFirst().slot() : endSlot; slot < endSlot; slot++) {
        balance.enter(slot, claims.owedIn(slot), claims.spareIn(slot));
      }
      work += (long) STEPS_PER_WORK * (errors.size() + Slots.JUDGED);
      long most = balance.debt() == 0 ? 0 : trimmed.mostChargedFor(window, seats);
      return (int) Math.min(balance.debt(), most * Debt.ERROR);
    }

    Int2IntMap countErrors(List<Claim> claims) {
      claims.forEach(claim -> work += 5L * claim.confirmers().length);
      return trimmed.ofErrors(claims, seats);
    }

    /** In stretches of a minute or more, so that friends can move few to the time of a lie. */
    void countRights(List<Claim> claims) {
      int least = Math.max(1, CLAIMS_PER_LIAR * seats.liarsAtMost());
      long left = claims.stream().mapToLong(Claim::count).sum();
      for (int from = 0, to = 0; from < claims.size(); from = to) {
        long enoughLeft = left - least;
        int lastSlot = claims.get(from).slot() + Slots.NEAR;
        while (to < claims.size() && (left > enoughLeft || claims.get(to).slot() <= lastSlot)) {
          lastSlot = Math.max(lastSlot, claims.get(to).slot());
          left -= claims.get(to++).count();
        }
        to = left < least ? claims.size() : to;
        trimmed.ofRights(claims.subList(from, to), seats).forEach(rights::addTo);
      }
    }

    List<Claim> collect(boolean areWrong, int fromSlot) {
      ListedClaims listed = areWrong ? wrong : right;
      work += (long) STEPS_PER_WORK * listed.toLookAt(seats);
      List<Claim> claims = listed.confirmed(areWrong, fromSlot, seats);
      if (!areWrong) {
        unscoredRights.addTo(claims, seat, fromSlot, seats);
      }
      claims.forEach(claim -> work += STEPS_PER_PAIR * claim.confirmers().length);
      claims.sort(areWrong ? Claim.ORDER : Comparator.comparingInt(Claim::slot));
      return claims;
    }
  }
}
