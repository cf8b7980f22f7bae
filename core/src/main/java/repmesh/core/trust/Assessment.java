package repmesh.core.trust;

/**
 * What the records come to under one roster, and the only place where weights are made. The {@link
 * SharedDebt} comes off last. So whatever the records say, and whether they are from the news, the
 * disk or peers, only as many seats are under full weight as can be liars.
 */
final class Assessment {
  private final Ledger verdicts;
  private final Charges charges;
  private final int writtenOff;
  private final int sharedDebt;
  private final Weights weights;
  private final Weights says;

  Assessment(int rows, SharedDebt shared, Ledger verdicts, Ledger confirmations, Charges charges) {
    this.verdicts = verdicts;
    this.charges = charges;
    writtenOff = verdicts.writeOff(shared);
    confirmations.writeOff(shared);
    var debts = new Debt[rows];
    for (int seat : shared.seats()) {
      debts[seat] = verdicts.debt(seat).withErrorsAtLeast(charges.of(seat));
    }
    sharedDebt = shared.in(seat -> debts[seat].errors());

    int[] weightBySeat = new int[rows];
    int[] sayBySeat = new int[rows];
    for (int seat : shared.seats()) {
      long weight = debts[seat].less(sharedDebt).credibility();
      weightBySeat[seat] = (int) weight;
      sayBySeat[seat] = (int) (weight * confirmations.debt(seat).credibility() / Weights.FULL);
    }
    weights = new Weights(weightBySeat);
    says = new Weights(sayBySeat);
  }

  /** Of the seats' verdicts. */
  Weights weights() {
    return weights;
  }

  /** Of their confirmations. */
  Weights says() {
    return says;
  }

  /** What quorums hold against a seat or a guest, beyond what is shared. */
  Debt debt(int seat) {
    return verdicts.debt(seat).less(sharedDebt);
  }

  /** What opinions hold against it, beyond what is shared. In {@link Debt#ERROR}s. */
  int charges(int seat) {
    return Math.max(0, charges.of(seat) - sharedDebt);
  }

  /** How much each seat has lately been excused. In {@link Debt#ERROR}s. */
  int excused() {
    return writtenOff + sharedDebt;
  }
}
