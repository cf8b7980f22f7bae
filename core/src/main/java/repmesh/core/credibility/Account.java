package repmesh.core.credibility;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.function.IntUnaryOperator;
import repmesh.core.roster.Reporter;

/** The kinds of level that are certified of a seat. New ones go last, and old nodes skip them. */
public enum Account {
  /** Verdicts that a quorum of confirmers contradicted. */
  OUTCOMES,
  /** Verdicts that many confirmers contradicted, each by itself. */
  OPINIONS,
  /** Confirmations that a quorum contradicted. They cost say, and no weight. */
  CONFIRMATIONS,
  /**
   * {@link #OUTCOMES} is at most {@link #MAX_LEVEL} less this level, whatever earlier slots stated.
   * So a debt that is repaid or excused ends by a finding that merges by maximum like any other.
   */
  RELIEF,
  /** Verdicts that a {@link LateOutcome} contradicted. */
  LATE,
  /** As {@link #RELIEF}, for {@link #LATE}. */
  LATE_RELIEF,
  /** As {@link #RELIEF}, for {@link #OPINIONS}. */
  OPINIONS_RELIEF,
  /** 1 if the seat has been discredited for a minute, and so holds one of the {@link Places}. */
  PLACE,
  /** Comes off {@link #OUTCOMES} and {@link #OPINIONS}: see {@link Refunds}. */
  REFUND,
  /** As {@link #RELIEF}, for {@link #REFUND}. */
  REFUND_RELIEF,
  /** As {@link #RELIEF}, for {@link #CONFIRMATIONS}. */
  CONFIRMATIONS_RELIEF;

  public static final int MAX_LEVEL = Debt.MOST / Debt.LEVEL + 1;

  /** The number of a seat's account of this kind. */
  public int of(int seat) {
    return ordinal() * Reporter.FIRST_GUEST + seat;
  }

  boolean has(int account) {
    return account / Reporter.FIRST_GUEST == ordinal();
  }

  /** The account that caps this one, or -1. */
  static int reliefOf(int account) {
    if (OUTCOMES.has(account)) {
      return RELIEF.of(seatOf(account));
    }
    if (CONFIRMATIONS.has(account)) {
      return CONFIRMATIONS_RELIEF.of(seatOf(account));
    }
    if (REFUND.has(account)) {
      return REFUND_RELIEF.of(seatOf(account));
    }
    if (OPINIONS.has(account)) {
      return OPINIONS_RELIEF.of(seatOf(account));
    }
    return LATE.has(account) ? LATE_RELIEF.of(seatOf(account)) : -1;
  }

  static boolean isRelief(int account) {
    return RELIEF.has(account)
        || LATE_RELIEF.has(account)
        || OPINIONS_RELIEF.has(account)
        || REFUND_RELIEF.has(account)
        || CONFIRMATIONS_RELIEF.has(account);
  }

  static int seatOf(int account) {
    return account % Reporter.FIRST_GUEST;
  }

  /** Of the seats that have any of these levels, the debts at their {@code levelOfSeat}. */
  static Int2IntMap debtsBySeat(Int2IntMap levels, IntUnaryOperator levelOfSeat) {
    var debts = new Int2IntOpenHashMap();
    levels
        .keySet()
        .forEach((int account) ->
            debts.computeIfAbsent(
                seatOf(account), (int seat) -> Debt.under(levelOfSeat.applyAsInt(seat))));
    return debts;
  }

  /** The same errors may be known in three ways, so the largest count stands, and not the sum. */
  static int ofVerdicts(int seat, IntUnaryOperator levels) {
    return Math.max(
        levels.applyAsInt(LATE.of(seat)),
        Math.max(levels.applyAsInt(OUTCOMES.of(seat)), levels.applyAsInt(OPINIONS.of(seat)))
            - levels.applyAsInt(REFUND.of(seat)));
  }
}
