package repmesh.core.credibility;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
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

  private record Repeat(LateOutcome part, JudgedVerdict verdict) {}

  /** How many seats an outcome has judged so far, and whether that is in the debts yet. */
  public record Judged(int wrong, int right, boolean counts, List<Integer> firstWrongSeats) {
    public boolean isEmpty() {
      return wrong + right == 0;
    }
  }

  static final class Verdicts {
    /** Sorted codes, one for each claim. */
    final LongArrayList verdicts = new LongArrayList(0);

    /** Whether it is in force, and when that last changed. */
    boolean stands;

    long changedMillis;
    boolean counts;
    boolean isExcused;

    /** Whether it only bears verdicts out. */
    boolean isNarrow;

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
  private final NavigableMap<LateOutcome, Verdicts> scores;

  /** Those that stand and do not count yet, or the reverse. */
  private final Map<LateOutcome, Verdicts> changing = new TreeMap<>();

  /** The outcomes as they were given, on the prefixes where one has been cut. */
  private final Map<Prefix, List<LateOutcome>> cut = new TreeMap<>();

  /** What has been taken off the debts again, since another part of the same outcome has it. */
  private final Map<Prefix, List<Repeat>> repeats = new TreeMap<>();

  private final LateDebts debts;
  private List<LateOutcome> quorums = List.of();
  private Predicate<LateOutcome> findsErrors = _ -> true;
  private boolean isSettled;

  LateScores(LateDebts debts) {
    this(debts, new TreeMap<>());
  }

  /** With an empty map, which a test can watch. */
  LateScores(LateDebts debts, NavigableMap<LateOutcome, Verdicts> scores) {
    this.debts = debts;
    this.scores = scores;
  }

  /**
   * Of the parts of quorums, from the next {@link #follow} on. Liars can make a narrow quorum of
   * any one honest confirmation, and so could pick the errors from all that a desk has confirmed.
   */
  public void findErrorsOnlyUnder(Predicate<LateOutcome> part) {
    findsErrors = part;
  }

  /** These are in force from now on. Returns their parts, of which none overlap. */
  public Set<LateOutcome> follow(Collection<LateOutcome> given, long nowMillis) {
    Set<LateOutcome> outcomes = new TreeSet<>(LateOutcome.withoutOverlaps(given.stream()));
    List.copyOf(repeats.keySet()).forEach(this::restoreRepeats);
    quorums =
        given.stream().filter(it -> !it.isSigned() && !it.wasPromptFor(it.fromMillis())).toList();
    cut.clear();
    given.stream()
        .filter(it -> !outcomes.contains(it))
        .forEach(it -> cut.put(it.prefix(), new ArrayList<>()));
    given.forEach(it -> Optional.ofNullable(cut.get(it.prefix())).ifPresent(all -> all.add(it)));
    outcomes.forEach(outcome -> scores.computeIfAbsent(outcome, _ -> new Verdicts()));
    scores.forEach((outcome, score) -> {
      if (score.stands != outcomes.contains(outcome)) {
        score.stands = !score.stands;
        score.changedMillis = nowMillis;
        changing.put(outcome, score);
      }
      if (score.stands && score.isNarrow == (outcome.isSigned() || findsErrors.test(outcome))) {
        count(outcome, score, score.all(), -1);
        score.isNarrow = !score.isNarrow;
        count(outcome, score, score.all(), 1);
      }
    });
    scores.entrySet().removeIf(held -> isOver(held.getKey(), held.getValue(), nowMillis));
    return outcomes;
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
      count(outcome, score, Stream.of(verdict), -1);
    }
  }

  public boolean lacks(LateOutcome outcome, JudgedVerdict verdict) {
    Verdicts score = scores.get(outcome);
    return score != null && verdict.afterMillis() < score.earliestOf(verdict);
  }

  /** Visits the verdicts of those {@linkplain JudgedVerdict#code codes} that it {@link #lacks}. */
  public void forEachLacking(
      LateOutcome outcome, List<Long> codes, Consumer<JudgedVerdict> visitor) {
    Verdicts score = scores.get(outcome);
    for (long code : codes) {
      JudgedVerdict verdict = JudgedVerdict.decode(code);
      if (score != null && verdict.afterMillis() < score.earliestOf(verdict)) {
        visitor.accept(verdict);
      }
    }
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
    count(outcome, score, Stream.of(verdict), 1);
    if (verdict.isWrong() && claimsOn(outcome.prefix()) > SharedDebt.mostDebtors(inForce)) {
      partsOn(outcome.prefix())
          .filter(held -> !held.getKey().isSigned() && !held.getValue().isExcused)
          .filter(held -> sharesIn(held.getKey(), outcome, verdict))
          .filter(held -> sharers(held.getKey()) > SharedDebt.mostDebtors(inForce))
          .forEach(held -> excuse(held.getKey(), held.getValue()));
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

  /** The levels of the seats that owe more than is free. */
  Int2IntMap levels(Seats seats, Int2IntMap certified, long nowMillis) {
    cut.forEach((prefix, given) -> repeats.computeIfAbsent(prefix, _ -> takeRepeats(given)));
    return debts.levels(seats, certified, nowMillis);
  }

  /** By seat, what comes off each of these prompt debts. */
  Int2IntMap refundsOf(Int2IntMap promptDebts, Seats seats, long nowMillis) {
    var due = new Int2IntOpenHashMap(promptDebts);
    due.keySet().removeIf((int seat) -> !debts.hasRights(seat));
    if (due.isEmpty()) {
      return due;
    }
    var refunds = new Refunds(nowMillis);
    due.keySet().forEach((int seat) -> debts.addRights(seat, refunds));
    for (LateOutcome quorum : quorums) {
      var erred = new BitSet();
      for (var held :
          partsOn(quorum.prefix())
              .filter(it ->
                  it.getValue().counts
                      && isNear(quorum, it.getKey().fromMillis(), it.getKey().toMillis()))
              .toList()) {
        for (JudgedVerdict verdict :
            held.getValue()
                .all()
                .filter(it -> due.containsKey(it.seat()) && sharesIn(quorum, held.getKey(), it))
                .toList()) {
          long stampMillis = verdict.stampUnder(held.getKey());
          if (quorum.wasPromptFor(stampMillis) && !erred.get(verdict.seat())) {
            erred.set(verdict.seat());
            refunds.promptError(verdict.seat(), stampMillis);
          }
        }
      }
    }
    refunds.total(seats);
    due.replaceAll(refunds::of);
    return due;
  }

  /** What the parts that stand for it have judged, each seat once. */
  public Judged judgedBy(LateOutcome given) {
    var wrong = new BitSet();
    var right = new BitSet();
    forEachLate(given, (_, it) -> (it.isWrong() ? wrong : right).set(it.seat()));
    boolean counts = partsOf(given).anyMatch(held -> held.getValue().counts);
    return new Judged(
        wrong.cardinality(),
        right.cardinality(),
        counts,
        wrong.stream().limit(SEATS_NAMED).boxed().toList());
  }

  /** The places of those quorums that late debts rest on, and of so many of the newest. */
  public BitSet neededAmong(List<LateOutcome> newestFirst, int newestKept, long nowMillis) {
    return NeededOutcomes.among(
        newestFirst.stream()
            .<NeededOutcomes.Judged>map(given -> visitor -> forEachLate(given, visitor))
            .toList(),
        newestKept,
        debts,
        nowMillis);
  }

  private void forEachLate(LateOutcome given, BiConsumer<LateOutcome, JudgedVerdict> visitor) {
    partsOf(given)
        .forEach(held ->
            held.getValue()
                .all()
                .filter(
                    it -> isLate(held.getKey(), it) && !(it.isWrong() && held.getValue().isNarrow))
                .forEach(it -> visitor.accept(held.getKey(), it)));
  }

  /** Those that stand for it. */
  private Stream<Map.Entry<LateOutcome, Verdicts>> partsOf(LateOutcome given) {
    return partsOn(given.prefix())
        .filter(held ->
            held.getValue().stands
                && held.getKey().truth() == given.truth()
                && held.getKey().isSigned() == given.isSigned()
                && held.getKey().fromMillis() <= given.toMillis()
                && held.getKey().toMillis() >= given.fromMillis());
  }

  /** Whether a verdict under that part makes the mistake that the quorum's part has found. */
  private static boolean sharesIn(LateOutcome quorum, LateOutcome part, JudgedVerdict verdict) {
    return verdict.isWrong()
        && part.truth() == quorum.truth()
        && isNear(quorum, verdict.stampUnder(part), verdict.stampUnder(part));
  }

  private static boolean isNear(LateOutcome part, long fromMillis, long toMillis) {
    return toMillis >= part.fromMillis() - ConfirmedQuorums.PROMPT_MILLIS
        && fromMillis <= part.datedMillis();
  }

  private int claimsOn(Prefix prefix) {
    return partsOn(prefix).mapToInt(held -> held.getValue().verdicts.size()).sum();
  }

  private long sharers(LateOutcome quorum) {
    return partsOn(quorum.prefix())
        .filter(held -> isNear(quorum, held.getKey().fromMillis(), held.getKey().toMillis()))
        .flatMap(held -> held.getValue().all().filter(it -> sharesIn(quorum, held.getKey(), it)))
        .mapToInt(JudgedVerdict::seat)
        .distinct()
        .count();
  }

  private void excuse(LateOutcome part, Verdicts score) {
    count(part, score, score.all().filter(JudgedVerdict::isWrong), -1);
    score.isExcused = true;
  }

  private Stream<Map.Entry<LateOutcome, Verdicts>> partsOn(Prefix prefix) {
    var first = new LateOutcome(prefix, Stance.ATTACK, 0, 0, Long.MIN_VALUE, true);
    var last = new LateOutcome(prefix, Stance.ATTACK, 0, 0, Long.MAX_VALUE, false);
    // A stream of a view first counts all of it, so the view must end with the prefix.
    return scores.subMap(first, true, last, true).entrySet().stream();
  }

  /** A verdict is a repeat if one outcome covers both it and an earlier one that counts. */
  private List<Repeat> takeRepeats(List<LateOutcome> given) {
    var found = new ArrayList<Repeat>();
    var coveredUntil = new Int2LongOpenHashMap();
    partsOn(given.getFirst().prefix())
        .sorted(Comparator.comparingLong(held -> held.getKey().fromMillis()))
        .forEachOrdered(held -> {
          LateOutcome part = held.getKey();
          for (JudgedVerdict verdict :
              counted(part, held.getValue(), held.getValue().all()).toList()) {
            long stampMillis = verdict.stampUnder(part);
            int claim = 2 * verdict.claim() + part.truth().ordinal();
            if (stampMillis <= coveredUntil.get(claim)) {
              debts.count(part, verdict, -1);
              found.add(new Repeat(part, verdict));
            } else {
              given.stream()
                  .filter(it -> it.truth() == part.truth() && it.covers(stampMillis))
                  .forEach(it -> coveredUntil.mergeLong(claim, it.toMillis(), Math::max));
            }
          }
        });
    return found;
  }

  private void restoreRepeats(Prefix prefix) {
    List<Repeat> taken = repeats.remove(prefix);
    if (taken != null) {
      taken.forEach(repeat -> debts.count(repeat.part, repeat.verdict, 1));
    }
  }

  private void count(
      LateOutcome outcome, Verdicts score, Stream<JudgedVerdict> verdicts, int sign) {
    restoreRepeats(outcome.prefix());
    counted(outcome, score, verdicts).forEach(verdict -> debts.count(outcome, verdict, sign));
  }

  private static Stream<JudgedVerdict> counted(
      LateOutcome outcome, Verdicts score, Stream<JudgedVerdict> verdicts) {
    return verdicts.filter(it ->
        score.counts
            && isLate(outcome, it)
            && !(it.isWrong() && (score.isExcused || score.isNarrow)));
  }

  private static boolean isLate(LateOutcome outcome, JudgedVerdict verdict) {
    return !outcome.wasPromptFor(verdict.stampUnder(outcome));
  }

  private static boolean isOver(LateOutcome outcome, Verdicts score, long nowMillis) {
    return !score.stands
        && !score.counts
        && (score.verdicts.isEmpty()
            || nowMillis - outcome.datedMillis() > LateOutcome.LIFE_MILLIS);
  }
}
