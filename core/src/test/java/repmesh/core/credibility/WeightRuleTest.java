package repmesh.core.credibility;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.entry.Kind;

/**
 * Weights follow from verdicts and outcomes, whatever their order and wherever the minute turns.
 */
class WeightRuleTest {
  private static final int SPAN_MILLIS = 240_000;

  @Property(tries = 300, seed = "1")
  void weightsAreThoseOfTheReference(
      @ForAll @IntRange(min = 6, max = 24) int seats, @ForAll long seed) {
    var random = new Random(seed);
    var node = new Observer(seats);
    List<Observer.Told> logs = anyRecord(seats, node.nowMillis + random.nextInt(60_000), random);
    node.passMinutes(6);
    Collections.shuffle(logs, random);
    for (Observer.Told told : logs) {
      node.hear(told);
      node.scoreUncertified(random.nextInt(500));
    }
    IntStream.range(0, 60).forEach(_ -> node.scoreUncertified(250));
    node.passSeconds(1);

    var reference = new ReferenceDebts(seats, logs);
    double[] debts = reference.debts(Observer.START_MILLIS, node.nowMillis);
    for (int seat = 0; seat < seats; seat++) {
      assertThat(node.conduct(seat).wrongLately())
          .as("seat %d of %d", seat, seats)
          .isEqualTo(reference.count(seat, true));
      assertThat(node.conduct(seat).rightLately()).isEqualTo(reference.count(seat, false));
      assertThat(Math.max(5, certified(node, Account.OUTCOMES, seat)))
          .isCloseTo(Math.max(5, debts[seat]), within(0.2));
    }
    double shared = reference.shared(seat -> debts[seat] - 5);
    for (int seat = 0; seat < seats; seat++) {
      double weight = Math.pow(0.5, Math.max(0, debts[seat] - shared - 5) / 12);
      assertThat(node.credibilityOf(seat)).isCloseTo(weight, within(0.02 * weight));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 45, 57})
  void rightVerdictsMakeGoodTheErrorsJustAfterThem(int second) {
    var node = new Observer(7);
    node.passSeconds(second);
    node.tell(0, Kind.ATTACK, 30, 970);
    node.passSeconds(20);
    node.tell(0, Kind.ATTACK, 0, 30);
    node.tellAll(3, 7, Kind.CONFIRM_ATTACK, 30, 970);
    node.tellAll(3, 7, Kind.CONFIRM_BENIGN, 0, 30);
    node.passSeconds(12);
    assertThat(node.underFull()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 45, 57})
  void thoseAMinuteAfterAFallRepayOnlyFourErrors(int second) {
    var node = new Observer(7);
    node.passSeconds(second);
    node.tell(0, Kind.ATTACK, 0, 60);
    node.tellAll(4, 7, Kind.CONFIRM_BENIGN, 0, 60);
    node.passSeconds(60);
    node.tell(0, Kind.ATTACK, 100, 1_200);
    node.tellAll(4, 7, Kind.CONFIRM_ATTACK, 100, 1_200);
    node.passSeconds(12);
    assertThat(node.level(0)).isEqualTo(56);
  }

  @ParameterizedTest
  @CsvSource({"57, 5, 0", "20, 150, 0", "0, 540, 0", "57, 5, 100", "30, 40, 100"})
  void aMistakeIsSharedWithinAMinuteOrOnTheSamePrefixesAtAnyTime(
      int second, int secondsApart, int firstPrefix) {
    var node = new Observer(7);
    node.passSeconds(second);
    node.tell(0, Kind.ATTACK, 0, 100);
    node.passSeconds(secondsApart);
    node.tellAll(1, 3, Kind.ATTACK, firstPrefix, 50);
    node.tell(1, Kind.ATTACK, firstPrefix + 50, 50);
    node.tellAll(3, 7, Kind.CONFIRM_BENIGN, 0, 200);
    for (int minute = 0; minute < 15; minute++) {
      node.passMinutes(1);
      assertThat(node.underFull()).as("%s in minute %d", node.conduct(0), minute).isEmpty();
      if (minute >= 3) {
        node.restartAfterMinutes(0);
      }
    }
  }

  @Test
  void singleConfirmersAlsoExcuseTheFirstSeatOnceOthersShareItsMistake() {
    var node = new Observer(7);
    for (int fooled : List.of(1, 3)) {
      node.tellAll(0, fooled, Kind.ATTACK, 0, 60);
      IntStream.range(0, 4).forEach(i -> node.tell(3 + i, Kind.CONFIRM_BENIGN, 15 * i, 15));
      node.passMinutes(2);
      assertThat(node.underFull()).hasSize(fooled == 1 ? 1 : 0);
    }
  }

  @Test
  void aRepeatOfARightVerdictIsNotWrongOnceItsQuorumHasExpired() {
    var node = new Observer(7);
    node.tell(0, Kind.ATTACK, 0, 60);
    node.tellAll(3, 7, Kind.CONFIRM_ATTACK, 0, 60);
    node.passMinutes(6);
    node.tell(0, Kind.ATTACK, 0, 60);
    node.passMinutes(8);
    node.tellAll(3, 7, Kind.CONFIRM_BENIGN, 0, 60);
    node.passSeconds(3);
    assertThat(node.underFull()).isEmpty();
  }

  @Test
  void norIsAVerdictBetweenAnAttacksQuorumAndThatOfItsEnd() {
    var node = new Observer(7);
    node.tellAll(3, 7, Kind.CONFIRM_ATTACK, 0, 60);
    node.passMinutes(1);
    node.tell(0, Kind.ATTACK, 0, 60);
    node.passMinutes(1);
    node.tellAll(3, 7, Kind.CONFIRM_BENIGN, 0, 60);
    node.passMinutes(15);
    assertThat(node.underFull()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"WRWR", "WW RR", "RR WW"})
  void threeErrorsInAHundredCostNothingWhenOnlySingleSeatsConfirm(String order) {
    var node = new Observer(100);
    node.tell(0, Kind.ATTACK, 0, 6_000);
    int first = 0;
    for (int step : order.chars().toArray()) {
      int count = step == 'W' ? 1 : 32;
      for (int seat = 1; step != ' ' && seat < 90; seat++, first += count) {
        node.tell(seat, step == 'W' ? Kind.CONFIRM_BENIGN : Kind.CONFIRM_ATTACK, first, count);
      }
      node.nowMillis++;
      node.passSeconds(step == ' ' ? 12 : 0);
    }
    node.passSeconds(12);
    assertThat(node.credibilityOf(0)).isOne();
  }

  @Test
  void aGoodRecordWithSingleConfirmersBuysNoLies() {
    var node = new Observer(100);
    node.tell(0, Kind.ATTACK, 0, 9_000);
    IntStream.range(1, 90).forEach(seat -> node.tell(seat, Kind.CONFIRM_ATTACK, 100 * seat, 100));
    node.passMinutes(5);
    node.tell(0, Kind.ATTACK, 9_000, 270);
    IntStream.range(1, 90)
        .forEach(seat -> node.tell(seat, Kind.CONFIRM_BENIGN, 9_000 + 3 * seat, 3));
    node.passSeconds(3);
    assertThat(node.credibilityOf(0)).isLessThan(0.1);
  }

  @Test
  void theFirstToConfirmThatAnAttackIsOverHasItsSayBackOnceOthersFollow() {
    var node = new Observer(7);
    node.tellAll(3, 5, Kind.CONFIRM_ATTACK, 0, 100);
    node.passMinutes(1);
    for (int seat : List.of(3, 4)) {
      node.tell(seat, Kind.CONFIRM_BENIGN, 0, 100);
      node.passSeconds(12);
    }
    node.tell(0, Kind.ATTACK, 100, 100);
    node.tellAll(3, 5, Kind.CONFIRM_BENIGN, 100, 100);
    node.passSeconds(2);
    assertThat(node.credibilityOf(0)).isLessThan(0.1);
  }

  private static double certified(Observer node, Account account, int seat) {
    return Debt.errors(node.debts.levels().get(account.of(seat)));
  }

  /** The last seats only confirm, in whole quorums, so they keep their say. */
  private static List<Observer.Told> anyRecord(int seats, long fromMillis, Random random) {
    int quorum = (seats - 1) / 5 + 1;
    int reporters = Math.min(seats - quorum, quorum + 2);
    var logs = new ArrayList<Observer.Told>();
    for (int first = 0; first < 1_600; first += 200) {
      boolean isAttack = random.nextBoolean();
      int count = 1 + random.nextInt(isAttack ? 200 : 50);
      for (int pages = random.nextInt(2 * reporters); pages >= 0; pages--) {
        Kind kind = random.nextInt(8) == 0 ? Kind.CLEAR : Kind.ATTACK;
        long stampMillis = fromMillis + random.nextInt(SPAN_MILLIS);
        logs.add(
            new Observer.Told(
                random.nextInt(reporters), stampMillis, kind, first, 1 + random.nextInt(count)));
      }
      for (int times = random.nextInt(2); times >= 0; times--) {
        Kind kind = isAttack ? Kind.CONFIRM_ATTACK : Kind.CONFIRM_BENIGN;
        long stampMillis = fromMillis + 30_000 + random.nextInt(SPAN_MILLIS);
        for (int seat = seats - quorum; seat < seats; seat++) {
          logs.add(
              new Observer.Told(seat, stampMillis + random.nextInt(9_000), kind, first, count));
        }
        isAttack ^= random.nextBoolean();
      }
    }
    // Only a part of a quorum confirms those, and the reference knows no single confirmers.
    return new ArrayList<>(logs.stream().filter(it -> !isAmidItsConfirmations(it, logs)).toList());
  }

  private static boolean isAmidItsConfirmations(Observer.Told told, List<Observer.Told> logs) {
    Kind confirming = told.kind() == Kind.ATTACK ? Kind.CONFIRM_ATTACK : Kind.CONFIRM_BENIGN;
    var lastBySeat = new TreeMap<Integer, Long>();
    logs.stream()
        .filter(it -> it.first() == told.first() && it.kind() == confirming)
        .forEach(it -> lastBySeat.merge(it.reporter(), it.stampMillis(), Math::max));
    long later = lastBySeat.values().stream().filter(it -> it >= told.stampMillis()).count();
    return told.kind().isVerdict() && later > 0 && later < lastBySeat.size();
  }
}
