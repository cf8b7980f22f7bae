package repmesh.core.credibility;

import it.unimi.dsi.fastutil.ints.IntArrayList;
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

  private static final class Score {
    /** Sorted codes, one for each claim. */
    final IntArrayList verdicts = new IntArrayList(0);

    int wrong;

    /** Whether it is in force, and when that last changed. */
    boolean stands;

    long changedMillis;
    boolean counts;
    boolean isExcused;

    Stream<JudgedVerdict> all() {
      return verdicts.intStream().mapToObj(JudgedVerdict::decode);
    }

    /** Where its claim is, or belongs. */
    int placeOf(JudgedVerdict verdict) {
      int first = verdict.code() - verdict.hour();
      int found = Arrays.binarySearch(verdicts.elements(), 0, verdicts.size(), first);
      return found < 0 ? ~found : found;
    }

    /** The earliest hour known of its claim, or more than any if there is none. */
    int hourOf(JudgedVerdict verdict) {
      int place = placeOf(verdict);
      return place == verdicts.size()
          ? JudgedVerdict.HOURS
          : verdicts.getInt(place) - (verdict.code() - verdict.hour());
    }
  }

  /** One that was voided stays for its life if it has judged any, since it may be signed again. */
  private final NavigableMap<LateOutcome, Score> scores = new TreeMap<>();

  /** Those that stand and do not count yet, or the reverse. */
  private final Map<LateOutcome, Score> changing = new TreeMap<>();

  private final LateDebts debts;
  private boolean isSettled;

  LateScores(LateDebts debts) {
    this.debts = debts;
  }

  /** These are in force from now on. None overlap. */
  public void follow(Set<LateOutcome> outcomes, long nowMillis) {
    outcomes.forEach(outcome -> scores.computeIfAbsent(outcome, _ -> new Score()));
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
    Score score = scores.get(outcome);
    return score != null && score.counts;
  }

  /** Its page could not be shown to be in the seat's log. */
  public void remove(LateOutcome outcome, JudgedVerdict verdict) {
    Score score = scores.get(outcome);
    if (score != null && score.hourOf(verdict) == verdict.hour()) {
      score.verdicts.removeInt(score.placeOf(verdict));
      score.wrong -= verdict.isWrong() ? 1 : 0;
      count(outcome, score, Stream.of(verdict), -1);
    }
  }

  public boolean lacks(LateOutcome outcome, JudgedVerdict verdict) {
    Score score = scores.get(outcome);
    return score != null && verdict.hour() < score.hourOf(verdict);
  }

  /**
   * A signed page has proved it. A quorum's outcome is held against nobody if more seats were wrong
   * than can lie, since the prefix may have changed since.
   */
  public void add(LateOutcome outcome, JudgedVerdict verdict, Roster inForce) {
    Score score = scores.get(outcome);
    if (score == null || !lacks(outcome, verdict)) {
      return;
    }
    if (score.hourOf(verdict) < JudgedVerdict.HOURS) {
      remove(outcome, JudgedVerdict.decode(score.verdicts.getInt(score.placeOf(verdict))));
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

  private void count(LateOutcome outcome, Score score, Stream<JudgedVerdict> verdicts, int sign) {
    if (score.counts) {
      verdicts
          .filter(verdict -> !(verdict.isWrong() && score.isExcused))
          .forEach(verdict -> debts.count(outcome, verdict, sign));
    }
  }

  private static Judged judged(LateOutcome outcome, Score score) {
    return new Judged(
        outcome,
        score.wrong,
        score.verdicts.size() - score.wrong,
        score.counts,
        score
            .all()
            .filter(JudgedVerdict::isWrong)
            .limit(SEATS_NAMED)
            .map(JudgedVerdict::seat)
            .toList());
  }

  private static boolean isOver(LateOutcome outcome, Score score, long nowMillis) {
    return !score.stands
        && !score.counts
        && (score.verdicts.isEmpty()
            || nowMillis - outcome.datedMillis() > LateOutcome.LIFE_MILLIS);
  }
}
