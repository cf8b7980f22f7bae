package repmesh.core.credibility;

import static repmesh.core.host.Timing.NEVER;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntMaps;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.credibility.ConfirmationTable.Filing;
import repmesh.core.evidence.EvidenceStore;
import repmesh.core.evidence.Stance;
import repmesh.core.evidence.Weights;
import repmesh.core.host.Every;
import repmesh.core.host.Timing;
import repmesh.core.log.EvidenceBudget;
import repmesh.core.log.PackedEntries;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.table.Salt;

/** This node's own estimate of each debt. It is never saved or sent, and moves no weight itself. */
public final class Credibility {
  private final EvidenceStore evidence;
  private final CertifiedDebts certified;
  private final Supplier<Directory> directory;
  private final Supplier<Weights> weights;
  private final IntPredicate hasForked;
  private final Salt salt;
  private final ConfirmationTable table = new ConfirmationTable();
  private final OldVerdicts oldVerdicts;
  private final ConfirmedQuorums quorums;
  private final RightVerdicts rights = new RightVerdicts();
  private final LateDebts lateDebts = new LateDebts(rights);
  private final LateScores lateScores = new LateScores(lateDebts);

  /** What the says follow from. */
  private record Basis(Roster newest, Weights weights, long debtsVersion) {}

  private @Nullable Basis basis;
  private @Nullable EvidenceBudget budget;

  /** The estimator's, and those of late debts. */
  private Int2IntMap estimates = Int2IntMaps.EMPTY_MAP;

  private long estimatedMillis = NEVER;
  private final Every refunding = new Every(Slots.MILLIS / 2);
  private Int2IntMap refunds = Int2IntMaps.EMPTY_MAP;

  /** Since when this node has seen each discredited seat so. */
  private final Int2LongMap discreditedMillis = new Int2LongOpenHashMap();

  /** Null while the evidence is not whole. */
  private @Nullable Estimator estimator;

  /**
   * @param weights those in force
   */
  public Credibility(
      EvidenceStore evidence,
      CertifiedDebts certified,
      Supplier<Directory> directory,
      Supplier<Weights> weights,
      IntPredicate hasForked,
      Salt salt) {
    this.evidence = evidence;
    this.certified = certified;
    this.directory = directory;
    this.weights = weights;
    this.hasForked = hasForked;
    this.salt = salt;
    oldVerdicts = new OldVerdicts(evidence, salt);
    quorums = new ConfirmedQuorums(evidence, salt);
  }

  /**
   * Takes the confirmations of one page, after its verdicts were filed. Pages come in any order.
   */
  public void heard(int reporter, long stampMillis, List<Entry> entries, long nowMillis) {
    Roster roster = directory.get().roster();
    if (reporter >= roster.rows().size() || stampMillis < evidence.horizonMillis()) {
      return;
    }
    int seat = roster.rows().get(reporter).seat();
    PackedEntries packed = PackedEntries.of(entries);
    evidence.worker().submit(() -> file(seat, stampMillis, packed, roster, nowMillis));
  }

  /** Runs on the worker, which must finish before anything reads or changes what this does. */
  private void file(
      int seat, long stampMillis, PackedEntries packed, Roster roster, long nowMillis) {
    if (estimator != null && nowMillis - stampMillis > Timing.PROMISE_MILLIS / 2) {
      estimator.unsettle(nowMillis);
    }
    fitTo(roster);
    for (int i = 0; i < packed.size(); i++) {
      if (!packed.kind(i).isVerdict()) {
        Entry entry = packed.get(i);
        Stance stance = entry.kind() == Kind.CONFIRM_ATTACK ? Stance.ATTACK : Stance.CLEAR;
        if (table.add(entry.prefix(), seat, stance, stampMillis) != Filing.NO_ROOM
            && estimator != null) {
          estimator.confirmed(entry.prefix(), seat, nowMillis);
        }
      }
    }
  }

  /** Whether the mesh has room for the confirmations among these entries of that reporter. */
  public boolean hasRoomFor(int reporter, List<Entry> entries) {
    Roster roster = directory.get().roster();
    int confirmations = (int) entries.stream().filter(it -> !it.kind().isVerdict()).count();
    if (confirmations == 0 || reporter >= roster.rows().size()) {
      return true;
    }
    evidence.worker().finish();
    fitTo(roster);
    return table.mayAcknowledge(roster.rows().get(reporter).seat(), confirmations);
  }

  /** What confirmations, their scores and the verdicts that wait for them take of the heap. */
  public long takenBytes() {
    evidence.worker().finish();
    return table.takenBytes()
        + oldVerdicts.takenBytes()
        + (estimator == null ? 0 : estimator.takenBytes());
  }

  private void fitTo(Roster roster) {
    if (budget == null || !budget.isOf(roster)) {
      budget = new EvidenceBudget(roster);
      table.resize(budget.confirmationBytes(), roster.listed().size());
    }
  }

  /** The prefix was blocked or lifted by that time, so its verdicts must answer for that. */
  public void tipped(Prefix prefix, long byMillis) {
    oldVerdicts.tipped(prefix, byMillis);
  }

  /**
   * Hands over at most one numbered batch of the old verdicts that have tipped a prefix. A scored
   * one is left out, since a restart forgets that it was.
   */
  public void saveOldVerdicts(ObjIntConsumer<byte[]> saver) {
    Estimator live = estimator;
    int number = oldVerdicts.dueBatch();
    if (live != null && live.isLive() && number >= 0) {
      evidence.worker().finish();
      saver.accept(
          ByteWriter.encode(
              out -> oldVerdicts.write(number, out, (prefix, old) -> !isScored(live, prefix, old))),
          number);
    }
  }

  /** Takes the batches of the last run, before the first step. */
  public void restoreOldVerdicts(List<byte[]> saved) {
    oldVerdicts.restore(saved);
  }

  private static boolean isScored(Estimator live, Prefix prefix, OldVerdicts.Verdict old) {
    int slot = Slots.of(old.stampMillis() + OldVerdicts.SHIFT_MILLIS);
    return live.scoredOn(prefix).has(live.seats().seatOf(old.reporter()), old.stance(), slot);
  }

  /**
   * Does a few milliseconds of scoring, and tells whether there is more. Nothing is scored while
   * the evidence is not whole, and then it starts again from the certified debts.
   */
  public boolean step(long nowMillis, boolean isWhole) {
    evidence.worker().finish();
    boolean isExpiring = table.expire(evidence.horizonMillis(), this::expired);
    if (!isWhole) {
      estimator = null;
      table.roomForScores().clear();
      return isExpiring;
    }
    var present = new Basis(directory.get().roster(), weights.get(), certified.version());
    if (estimator == null) {
      estimator =
          new Estimator(
              table, evidence, oldVerdicts, quorums, rights, certified, seats(), salt, nowMillis);
    } else if (!present.equals(basis)) {
      estimator.weigh(seats(), nowMillis);
    }
    basis = present;
    boolean hasMore = estimator.step(nowMillis);
    quorums.review(estimator.seats(), nowMillis);
    if (estimatedMillis != estimator.totalledMillis()) {
      estimatedMillis = estimator.totalledMillis();
      estimates = withLateDebts(estimator, nowMillis);
      estimatePlaces(estimator.seats().shared(), nowMillis);
    }
    return hasMore || isExpiring;
  }

  private void expired(Prefix prefix) {
    if (estimator != null) {
      estimator.expired(prefix);
    }
  }

  /** Every confirmation heard by this time has been scored, or NEVER. Evidence waits for it. */
  public long scoredUntilMillis() {
    return estimator == null ? NEVER : estimator.scoredUntilMillis();
  }

  /** The level of each account whose debt is worth certifying. Not to be changed. */
  public Int2IntMap estimates() {
    return estimator == null ? Int2IntMaps.EMPTY_MAP : estimates;
  }

  public ConfirmedQuorums quorums() {
    return quorums;
  }

  public RightVerdicts rights() {
    return rights;
  }

  public LateScores lateScores() {
    return lateScores;
  }

  /** Every seat and guest that is not retired. A seat's credibility is its weight in force. */
  public List<Standing> standings() {
    Weights inForce = weights.get();
    IntUnaryOperator bySeat = DebtWeights.bySeat(certified, inForce.roster(), hasForked);
    double total =
        Math.max(
            1,
            inForce.roster().seats().stream().mapToLong(seat -> inForce.of(seat.number())).sum());
    return directory.get().reporters().stream()
        .filter(reporter -> !reporter.retired())
        .map(reporter ->
            new Standing(
                reporter,
                (double) credibility(reporter, inForce, bySeat) / Weights.FULL,
                inForce.of(reporter.number()) / total))
        .toList();
  }

  /** By this node's estimate, or while it has none by the certified debts. */
  public Conduct conduct(Reporter reporter) {
    Int2IntMap levels = certified.levels();
    int lateDebt = reporter.isGuest() ? 0 : levels.get(Account.LATE.of(reporter.seat()));
    if (estimator != null && estimator.isLive()) {
      return estimator.conduct(reporter.seat(), lateDebt);
    }
    return reporter.isGuest()
        ? new Conduct(0, 0, (double) Debt.GUEST_DUES / Debt.ERROR, 0, 0, null)
        : new Conduct(
            Debt.errors(Math.max(lateDebt, levels.get(Account.OUTCOMES.of(reporter.seat())))),
            Debt.errors(levels.get(Account.OPINIONS.of(reporter.seat()))),
            0,
            0,
            0,
            null);
  }

  /** How many errors each seat has lately been excused, since more seats made them than can lie. */
  public double sharedErrors() {
    return estimator == null ? 0 : estimator.sharedErrors() + lateDebts.writtenOffErrors();
  }

  /**
   * Until its own scores are settled it goes by the certificates, so a restart forgives nothing.
   */
  private Int2IntMap withLateDebts(Estimator prompt, long nowMillis) {
    var all = new Int2IntOpenHashMap(prompt.estimates());
    if (lateScores.isSettled()) {
      lateScores
          .levels(prompt.seats(), certified.levels(), nowMillis)
          .forEach((int seat, int level) -> all.put(Account.LATE.of(seat), level));
      if (refunding.isDue(nowMillis)) {
        refunds = lateScores.refundsOf(prompt.closedDebts(), prompt.seats(), nowMillis);
      }
      refunds.forEach(
          (int seat, int refund) -> all.put(Account.REFUND.of(seat), refund / Debt.LEVEL));
      all.values().removeIf((int level) -> level == 0);
    }
    certified
        .levels()
        .forEach((int account, int level) -> {
          boolean isLate = Account.LATE.has(account) || Account.REFUND.has(account);
          if (isLate && lateScores.isSettled()) {
            certified.relieve(account, all.get(account), all, nowMillis);
          } else if (isLate) {
            all.put(account, level);
          }
        });
    return all;
  }

  /** A minute leaves time for the rest of a shared mistake to be confirmed. */
  private void estimatePlaces(SharedDebt debtors, long nowMillis) {
    Weights inForce = weights.get();
    int most = Debt.credibility(Debt.DISCREDITED);
    for (Reporter key : inForce.roster().seats()) {
      int weight = inForce.of(key.number());
      if (weight > most || (weight == 0 && !debtors.holdsPlace(key.seat()))) {
        discreditedMillis.remove(key.seat());
      } else if (debtors.holdsPlace(key.seat())
          || nowMillis - discreditedMillis.computeIfAbsent(key.seat(), (int _) -> nowMillis)
              >= Minutes.MILLIS) {
        estimates.put(Account.PLACE.of(key.seat()), 1);
      }
    }
  }

  private Seats seats() {
    return new Seats(directory.get().roster(), weights.get(), certified.levels(), hasForked);
  }

  /** For one on probation, what its record would be worth. */
  private int credibility(Reporter reporter, Weights inForce, IntUnaryOperator bySeat) {
    if (inForce.of(reporter.number()) > 0 || hasForked.test(reporter.number())) {
      return inForce.of(reporter.number());
    }
    if (!reporter.isGuest()) {
      return bySeat.applyAsInt(reporter.seat());
    }
    Ledger.GuestDebt debt =
        estimator == null ? Ledger.GuestDebt.NEW : estimator.guestDebt(reporter.seat());
    return Debt.credibility(debt.errors() + debt.dues());
  }
}
