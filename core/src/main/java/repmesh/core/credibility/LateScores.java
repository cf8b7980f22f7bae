package repmesh.core.credibility;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import repmesh.core.evidence.Stance;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Roster;

/**
 * Which seats each outcome has proved wrong or right. It is a set, so to learn a thing twice, or in
 * another order, changes nothing.
 */
public final class LateScores {

  private static final int SEATS_NAMED = 16;

  /** How many seats an outcome has judged so far, and whether that is in the debts yet. */
  public record Judged(
      LateOutcome outcome, int wrong, int right, boolean counts, List<Integer> firstWrongSeats) {}

  private static final class Verdicts {
    /** Sorted codes, one for each claim. */
    final LongArrayList verdicts = new LongArrayList(0);

    int wrong;

    /** Whether it is in force, and when that last changed. */
    boolean stands;

    long changedMillis;
    boolean counts;
    boolean isExcused;

    Stream<JudgedVerdict> all() {
      return verdicts.longStream().mapToObj(JudgedVerdict::decode);
    }

    /** Where its claim is, or belongs. */
    int placeOf(JudgedVerdict verdict) {
      long first = verdict.code() - verdict.afterMillis();
      int found = Arrays.binarySearch(verdicts.elements(), 0, verdicts.size(), first);
      return found < 0 ? ~found : found;
    }

    /** The earliest stamp known of its claim, or more than any if there is none. */
    long earliestOf(JudgedVerdict verdict) {
      int place = placeOf(verdict);
      return place == verdicts.size()
          ? JudgedVerdict.SPAN_MILLIS
          : verdicts.getLong(place) - (verdict.code() - verdict.afterMillis());
    }
  }

  /** One that was voided stays for its life if it has judged any, since it may be signed again. */
  private final NavigableMap<LateOutcome, Verdicts> scores = new TreeMap<>();

  /** Those that stand and do not count yet, or the reverse. */
  private final Map<LateOutcome, Verdicts> changing = new TreeMap<>();

  private final LateDebts debts;
  private boolean isSettled;

  LateScores(LateDebts debts) {
    this.debts = debts;
  }

  /** These are in force from now on. None overlap. */
  public void follow(Set<LateOutcome> outcomes, long nowMillis) {
    outcomes.forEach(outcome -> scores.computeIfAbsent(outcome, _ -> new Verdicts()));
    scores.forEach((outcome, score) -> {
      if (score.stands != outcomes.contains(outcome)) {
        score.stands = !score.stands;
        score.changedMillis = nowMillis;
        changing.put(outcome, score);
      }
    });
    scores.entrySet().removeIf(held -> isOver(held.getKey(), held.getValue(), nowMillis));
  }

  public boolean knows(LateOutcome outcome) {
    return scores.containsKey(outcome);
  }

  public boolean counts(LateOutcome outcome) {
    Verdicts score = scores.get(outcome);
    return score != null && score.counts;
  }

  /** Its page could not be shown to be in the seat's log. */
  public void remove(LateOutcome outcome, JudgedVerdict verdict) {
    Verdicts score = scores.get(outcome);
    if (score != null && score.earliestOf(verdict) == verdict.afterMillis()) {
      score.verdicts.removeLong(score.placeOf(verdict));
      score.wrong -= verdict.isWrong() ? 1 : 0;
      count(outcome, score, Stream.of(verdict), -1);
    }
  }

  public boolean lacks(LateOutcome outcome, JudgedVerdict verdict) {
    Verdicts score = scores.get(outcome);
    return score != null && verdict.afterMillis() < score.earliestOf(verdict);
  }

  /**
   * A signed page has proved it. A quorum's outcome is held against nobody if more seats were wrong
   * than can lie, since the prefix may have changed since. Those that it scored promptly count
   * toward that, and toward nothing else.
   */
  public void add(LateOutcome outcome, JudgedVerdict verdict, Roster inForce) {
    Verdicts score = scores.get(outcome);
    if (score == null || !lacks(outcome, verdict)) {
      return;
    }
    if (score.earliestOf(verdict) < JudgedVerdict.SPAN_MILLIS) {
      remove(outcome, JudgedVerdict.decode(score.verdicts.getLong(score.placeOf(verdict))));
    }
    score.verdicts.add(score.placeOf(verdict), verdict.code());
    score.wrong += verdict.isWrong() ? 1 : 0;
    count(outcome, score, Stream.of(verdict), 1);
    if (!outcome.isSigned() && !score.isExcused && score.wrong > SharedDebt.mostDebtors(inForce)) {
      count(outcome, score, score.all().filter(JudgedVerdict::isWrong), -1);
      score.isExcused = true;
    }
  }

  /**
   * The verdicts under all that was in force by that time have been found. Before that a seat's
   * errors may be known without its right verdicts.
   *
   * @param isCurrent whether the node has been fresh since that time
   */
  public void foundUntil(long millis, boolean isCurrent) {
    isSettled = isCurrent;
    changing.forEach((outcome, score) -> {
      if (score.changedMillis <= millis && score.counts != score.stands) {
        count(outcome, score, score.all(), -1);
        score.counts = score.stands;
        count(outcome, score, score.all(), 1);
      }
    });
    changing.values().removeIf(score -> score.counts == score.stands);
  }

  /** Whether this node's own scores can be relied on. */
  public boolean isSettled() {
    return isSettled;
  }

  /** Of the outcomes in force on that prefix. */
  public Stream<Judged> on(Prefix prefix) {
    return scores.tailMap(new LateOutcome(prefix, Stance.ATTACK, 0, 0, 0, true)).entrySet().stream()
        .takeWhile(held -> held.getKey().prefix().equals(prefix))
        .filter(held -> held.getValue().stands)
        .map(held -> judged(held.getKey(), held.getValue()));
  }

  private void count(
      LateOutcome outcome, Verdicts score, Stream<JudgedVerdict> verdicts, int sign) {
    if (score.counts) {
      verdicts
          .filter(verdict -> isLate(outcome, verdict))
          .filter(verdict -> !(verdict.isWrong() && score.isExcused))
          .forEach(verdict -> debts.count(outcome, verdict, sign));
    }
  }

  private static boolean isLate(LateOutcome outcome, JudgedVerdict verdict) {
    return !outcome.wasPromptFor(verdict.stampUnder(outcome));
  }

  private static Judged judged(LateOutcome outcome, Verdicts score) {
    List<Integer> wrong =
        score
            .all()
            .filter(it -> it.isWrong() && isLate(outcome, it))
            .map(JudgedVerdict::seat)
            .toList();
    return new Judged(
        outcome,
        wrong.size(),
        score.verdicts.size() - score.wrong,
        score.counts,
        wrong.stream().limit(SEATS_NAMED).toList());
  }

  private static boolean isOver(LateOutcome outcome, Verdicts score, long nowMillis) {
    return !score.stands
        && !score.counts
        && (score.verdicts.isEmpty()
            || nowMillis - outcome.datedMillis() > LateOutcome.LIFE_MILLIS);
  }
}
