package repmesh.lab.arena.play;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import repmesh.core.credibility.CertifiedDebts;
import repmesh.core.credibility.Credibility;
import repmesh.core.credibility.DebtWeights;
import repmesh.core.credibility.JudgedVerdict;
import repmesh.core.credibility.LateOutcome;
import repmesh.core.credibility.LateScores;
import repmesh.core.credibility.Period;
import repmesh.core.credibility.RightVerdicts;
import repmesh.core.evidence.EvidenceStore;
import repmesh.core.evidence.Stance;
import repmesh.core.evidence.Weights;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Rules;
import repmesh.core.table.Salt;

/**
 * A mesh whose only outcomes come from a desk. That looks into one verdict in a hundred, a shift
 * later, and its outcome judges all verdicts on that prefix. The scoring is real; the search is not
 * played.
 */
public final class DeskWeek {
  public static final int SHIFTS_PER_DAY = 5;

  private static final long SHIFT_MILLIS = LateOutcome.DAY_MILLIS / SHIFTS_PER_DAY;
  private static final int VERDICTS_PER_SHIFT = 48;
  private static final double LOOKED_INTO = 0.01;
  private static final double HONEST_ERRORS = 0.03;

  // Half of what an honest seat reports, right or wrong, is seen by so many others too.
  private static final double ATTACK_REACH = 0.35;
  private static final double MISTAKE_REACH = 0.05;

  /** A prefix that the desk has looked into. */
  public record Case(Prefix prefix, boolean isAttacker, List<Integer> accusers, long stampMillis) {
    public Kind confirmation() {
      return isAttacker ? Kind.CONFIRM_ATTACK : Kind.CONFIRM_BENIGN;
    }
  }

  private final ArenaSeats cast;
  private final SplittableRandom random;
  private final SplittableRandom stamps;
  private final boolean findsOnlyMistakes;
  private final Prefixes prefixes = new Prefixes();
  private final Credibility credibility;
  private final Set<LateOutcome> outcomes = new TreeSet<>();
  private long nowMillis = Viewer.START_MILLIS;

  /**
   * @param findsOnlyMistakes whether quorums confirm every attack at once, and the desk finds every
   *     mistake
   */
  public DeskWeek(ArenaSeats cast, boolean findsOnlyMistakes, long seed) {
    this.findsOnlyMistakes = findsOnlyMistakes;
    stamps = new SplittableRandom(~seed);
    this.cast = cast;
    random = new SplittableRandom(seed);
    var none = new CertifiedDebts();
    Weights full = weightsBy(none);
    Directory directory = cast.directory(0);
    credibility =
        new Credibility(
            new EvidenceStore(Rules.DEFAULT, full, new Salt(0)),
            none,
            () -> directory,
            () -> full,
            _ -> false,
            new Salt(0));
  }

  /**
   * Plays a shift, and returns the cases that the desk will close in the next.
   *
   * @param lies of each liar, as a share of what an honest seat reports
   * @param truths the same
   */
  public List<Case> shift(double lies, double truths, boolean areTogether) {
    nowMillis += SHIFT_MILLIS;
    var cases = new ArrayList<Case>();
    double half = VERDICTS_PER_SHIFT / 2.0;
    repeat(
        half * (1 - HONEST_ERRORS) / ATTACK_REACH,
        () -> {
          var accusers = new ArrayList<>(some(cast.honest(), ATTACK_REACH));
          accusers.addAll(some(cast.liars(), truths * ATTACK_REACH));
          accuse(true, accusers, cases);
        });
    repeat(
        half * HONEST_ERRORS / MISTAKE_REACH,
        () -> accuse(false, some(cast.honest(), MISTAKE_REACH), cases));
    repeat(2 * half * (areTogether ? lies : 0), () -> accuse(false, cast.liars(), cases));
    for (int seat : cast.honest()) {
      repeat(half, () -> accuse(random.nextDouble() >= HONEST_ERRORS, List.of(seat), cases));
    }
    for (int seat : cast.liars()) {
      repeat(half * truths, () -> accuse(true, List.of(seat), cases));
      repeat(2 * half * (areTogether ? 0 : lies), () -> accuse(false, List.of(seat), cases));
    }
    return cases;
  }

  /** The desk signs the outcomes of the shift before. */
  public void close(List<Case> cases) {
    LateScores scores = credibility.lateScores();
    cases.forEach(closed -> outcomes.add(outcomeOf(closed)));
    var _ = scores.follow(outcomes, nowMillis);
    for (Case closed : cases) {
      LateOutcome outcome = outcomeOf(closed);
      for (int seat : closed.accusers) {
        scores.add(
            outcome,
            JudgedVerdict.of(outcome, seat, !closed.isAttacker, closed.stampMillis),
            cast.roster());
      }
    }
    scores.foundUntil(nowMillis, true);
  }

  /** By seat, from 0 to 1. */
  public double[] weights() {
    for (int second = 0; second < 5; second++) {
      var _ = credibility.step(nowMillis + 1_000L * second, true);
    }
    var debts = new CertifiedDebts();
    credibility
        .estimates()
        .forEach((int account, int level) -> debts.add(nowMillis, account, level));
    Weights weights = weightsBy(debts);
    return IntStream.range(0, cast.seats())
        .mapToDouble(seat -> (double) weights.of(seat) / Weights.FULL)
        .toArray();
  }

  private LateOutcome outcomeOf(Case closed) {
    return new LateOutcome(
        closed.prefix,
        closed.isAttacker ? Stance.ATTACK : Stance.CLEAR,
        nowMillis - 2 * SHIFT_MILLIS,
        nowMillis - SHIFT_MILLIS,
        nowMillis,
        true);
  }

  private Weights weightsBy(CertifiedDebts debts) {
    return DebtWeights.of(debts, cast.roster(), Rules.DEFAULT, _ -> false, _ -> false);
  }

  private void accuse(boolean isAttacker, List<Integer> accusers, List<Case> cases) {
    long stampMillis = nowMillis - 1 - stamps.nextLong(SHIFT_MILLIS);
    if (findsOnlyMistakes && isAttacker) {
      RightVerdicts rights = credibility.rights();
      Period hour = Period.hourOf(stampMillis);
      accusers.forEach(seat -> rights.certify(hour, seat, rights.known(hour, seat) + 1));
    } else if (findsOnlyMistakes
        || random.nextDouble() >= Math.pow(1 - LOOKED_INTO, accusers.size())) {
      cases.add(new Case(prefixes.take(1).getFirst(), isAttacker, accusers, stampMillis));
    }
  }

  private List<Integer> some(List<Integer> seats, double chance) {
    return seats.stream().filter(_ -> random.nextDouble() < chance).toList();
  }

  /** So often on average. */
  private void repeat(double times, Runnable act) {
    IntStream.range(0, (int) (times + random.nextDouble())).forEach(_ -> act.run());
  }
}
