package repmesh.core.credibility;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.log.entry.Kind.ATTACK;
import static repmesh.core.log.entry.Kind.CONFIRM_ATTACK;
import static repmesh.core.log.entry.Kind.CONFIRM_BENIGN;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.EvidenceBudget;
import repmesh.core.log.entry.Kind;
import repmesh.core.roster.Roster;

/** The last f seats are liars, who repeat such honest confirmations as suit them. */
class EchoTest {
  private static final int BATCH = 4;
  private static final int FREE = Debt.FREE / Debt.ERROR;

  /** Some verdicts of the subject, and the honest seat that confirms them. */
  private record Batch(int first, boolean isWrong, int confirmer) {}

  /** One seat's verdicts of one minute, and what honest seats confirm of them. */
  private static final class History {
    final SplittableRandom random;
    final int seats;
    final int liars;
    final List<Batch> batches = new ArrayList<>();

    History(long seed, double mostErrorRate) {
      random = new SplittableRandom(seed);
      seats = random.nextInt(6, 32);
      liars = Roster.liarsAmong(seats);
      int confirmers = random.nextInt(1, seats - liars);
      // Honeypots confirm only attacks, and lists of partners only mistakes.
      int ofErrors = random.nextBoolean() ? confirmers : random.nextInt(1, confirmers + 1);
      int ofRights = random.nextBoolean() ? confirmers : random.nextInt(1, confirmers + 1);
      double errorRate = random.nextDouble(mostErrorRate);
      for (int left = random.nextInt(20, 500); left > 0; left--) {
        boolean isWrong = random.nextDouble() < errorRate;
        int confirmer =
            isWrong ? 1 + random.nextInt(ofErrors) : confirmers - random.nextInt(ofRights);
        batches.add(new Batch(BATCH * left, isWrong, confirmer));
      }
    }

    /** The last seat takes the common room for scores, and most honest seats' shares. */
    Observer withAFullRoom() {
      var node =
          new Observer(Observer.roster(seats).set(Map.of(EvidenceBudget.SETTING, List.of("1"))));
      int room = (int) new EvidenceBudget(node.roster()).confirmationBytes() / 4 / 600;
      node.tell(seats - 1, ATTACK, 100_000, 2 * room + 1_000);
      node.tell(seats - 1, CONFIRM_ATTACK, 100_000, room + room / seats);
      node.passSeconds(5);
      for (int seat = 1; seat < seats - liars; seat++) {
        int count = random.nextInt(4) == 0 ? 0 : room / seats;
        node.tell(seat, CONFIRM_ATTACK, 100_000 + room + seat * (room / seats), count);
      }
      node.passMinutes(3);
      return node;
    }

    Observer withLiarsSilent(int subject) {
      return withLiarsSilent(subject, new Observer(seats));
    }

    Observer withLiarsSilent(int subject, Observer node) {
      batches.forEach(it -> node.tell(subject, ATTACK, it.first, BATCH));
      node.tell(subject, ATTACK, 10_000, 2_000);
      batches.forEach(it -> node.tell(it.confirmer, truthOf(it), it.first, BATCH));
      node.passSeconds(12);
      return node;
    }

    /** Each liar repeats some, contradicts some, and confirms what nobody else has. */
    void playLiars(Observer node) {
      double[] odds = random.doubles(3).map(it -> Math.clamp(2 * it - 0.5, 0, 1)).toArray();
      boolean areAgreed = random.nextInt(4) > 0;
      for (Batch batch : batches) {
        double draw = random.nextDouble();
        double lie = random.nextDouble();
        for (int liar = seats - liars; liar < seats; liar++) {
          if ((areAgreed ? draw : random.nextDouble()) < odds[batch.isWrong ? 0 : 1]) {
            node.tell(liar, truthOf(batch), batch.first, BATCH);
          } else if (lie < odds[2]) {
            node.tell(liar, batch.isWrong ? CONFIRM_ATTACK : CONFIRM_BENIGN, batch.first, BATCH);
          }
        }
      }
      Kind unproved = random.nextBoolean() ? CONFIRM_ATTACK : CONFIRM_BENIGN;
      node.tellAll(seats - liars, seats, unproved, 10_000, random.nextInt(2) * 2_000);
      node.passSeconds(25);
    }

    /** The right verdicts follow 20 s after the outcomes of the errors. */
    Observer errorsFirst(boolean isEchoed) {
      var node = new Observer(seats);
      double oddsOfRights = Math.clamp(2 * random.nextDouble() - 0.5, 0, 1);
      for (boolean areWrong : new boolean[] {true, false}) {
        for (Batch batch : batches.stream().filter(it -> it.isWrong == areWrong).toList()) {
          node.tell(0, ATTACK, batch.first, BATCH);
          node.tell(batch.confirmer, truthOf(batch), batch.first, BATCH);
          if (isEchoed && (areWrong || random.nextDouble() < oddsOfRights)) {
            node.tellAll(seats - liars, seats, truthOf(batch), batch.first, BATCH);
          }
        }
        node.passSeconds(areWrong ? 20 : 25);
      }
      return node;
    }

    int[] byConfirmer(boolean areWrong) {
      int[] counts = new int[seats];
      batches.forEach(it -> counts[it.confirmer] += it.isWrong == areWrong ? BATCH : 0);
      return counts;
    }

    /** The errors that their own confirmers have not made good. */
    int leftByEachConfirmer() {
      int[] wrong = byConfirmer(true);
      int[] right = byConfirmer(false);
      return IntStream.range(0, seats)
          .map(it -> Math.max(0, wrong[it] - right[it] / Debt.RIGHTS_PER_ERROR))
          .sum();
    }

    /** All errors, less what the right verdicts make good without their f busiest confirmers. */
    int leftByMostConfirmers() {
      return Math.max(0, all(true) - Math.max(0, trimmed(false) - 1) / Debt.RIGHTS_PER_ERROR);
    }

    int all(boolean areWrong) {
      return IntStream.of(byConfirmer(areWrong)).sum();
    }

    int trimmed(boolean areWrong) {
      return IntStream.of(byConfirmer(areWrong)).sorted().limit(seats - liars).sum();
    }

    private static Kind truthOf(Batch batch) {
      return batch.isWrong ? CONFIRM_BENIGN : CONFIRM_ATTACK;
    }
  }

  @Property(tries = 200, seed = "1")
  void anHonestSeatOwesNoMoreThanHonestConfirmersHaveLeftOfItsErrors(@ForAll long seed) {
    var history = new History(seed, 0.08);
    Observer node = history.withLiarsSilent(0);
    int silent = node.level(0);

    history.playLiars(node);

    int bound = Math.min(history.leftByEachConfirmer(), history.leftByMostConfirmers());
    assertThat(node.level(0)).isLessThanOrEqualTo(Math.max(silent, bound + 1));
  }

  @Property(tries = 40, seed = "1")
  void norIfLiarsHaveFilledTheRoomForScores(@ForAll long seed) {
    var history = new History(seed, 0.08);
    int silent = history.withLiarsSilent(0).level(0);
    Observer node = history.withLiarsSilent(0, history.withAFullRoom());

    history.playLiars(node);

    int bound = Math.min(history.leftByEachConfirmer(), history.leftByMostConfirmers());
    assertThat(node.level(0)).isLessThanOrEqualTo(Math.max(silent, bound + 1));
  }

  @Property(tries = 200, seed = "1")
  void aLiarOwesAThirdOfWhatHonestConfirmersHaveFoundAtLeast(@ForAll long seed) {
    var history = new History(seed, 0.6);
    int liar = history.seats - 1;
    Observer node = history.withLiarsSilent(liar);

    history.playLiars(node);

    int bound = history.trimmed(true) / 3 - history.all(false) / Debt.RIGHTS_PER_ERROR;
    assertThat(Math.max(FREE, node.level(liar))).isGreaterThanOrEqualTo(Math.min(119, bound));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 8})
  void threeErrorsInAHundredCostNothingThoughLiarsRepeatOnlyThose(int confirmers) {
    var node = new Observer(11);
    errAndBeEchoed(node, 0, confirmers);

    for (int minute = 0; minute < 30; minute++) {
      assertThat(node.underFull()).as("in minute %d", minute).isEmpty();
      if (minute % 7 == 3) {
        node.restartAfterMinutes(0);
      }
      node.passSeconds(60);
    }
  }

  /** With three desks and their echo, every quorum is wide. */
  @ParameterizedTest
  @CsvSource({"1, true", "1, false", "3, true"})
  void norIfTheRightVerdictsFollowTheOutcomeOfTheErrors(int desks, boolean areRightsRepeated) {
    var node = new Observer(11);
    node.tell(0, ATTACK, 0, 60);
    node.tellAll(1, 1 + desks, CONFIRM_BENIGN, 0, 60);
    node.passSeconds(20);
    node.tell(0, ATTACK, 60, 1_940);
    node.tellAll(1, 1 + desks, CONFIRM_ATTACK, 60, 1_940);
    node.passSeconds(5);

    node.tellAll(9, 11, CONFIRM_ATTACK, 60, areRightsRepeated ? 1_940 : 0);
    node.tellAll(9, 11, CONFIRM_BENIGN, 0, 60);
    node.passSeconds(25);

    assertThat(node.underFull()).isEmpty();
  }

  @Property(tries = 200, seed = "1")
  void theBoundHoldsTooIfLiarsRepeatAtOnceAndTheErrorsComeFirst(@ForAll long seed) {
    var history = new History(seed, 0.08);
    int silent = history.errorsFirst(false).level(0);

    int bound = Math.min(history.leftByEachConfirmer(), history.leftByMostConfirmers());
    assertThat(history.errorsFirst(true).level(0)).isLessThanOrEqualTo(Math.max(silent, bound + 1));
  }

  @Test
  void norIfTheLiarsMakeTheSameMistakes() {
    var node = new Observer(11);
    node.tellAll(9, 11, ATTACK, 0, 60);
    node.tellAll(9, 11, ATTACK, 50_000, 1_000);
    node.tellAll(2, 5, CONFIRM_ATTACK, 50_000, 1_000);

    errAndBeEchoed(node, 0, 1);

    assertThat(node.credibilityOf(0)).isOne();
  }

  @Test
  void liarsCannotFillThePlacesWithHonestSeats() {
    var node = new Observer(11);
    errAndBeEchoed(node, 0, 7);
    errAndBeEchoed(node, 1, 7);
    node.passSeconds(130);

    node.tellAll(9, 11, ATTACK, 50_000, 200);
    node.tellAll(0, 9, CONFIRM_BENIGN, 50_000, 200);
    node.passSeconds(5);

    assertThat(node.underFull()).containsExactly(9, 10);
    assertThat(node.credibilityOf(9)).isLessThan(0.01);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 9})
  void friendsThatConfirmItsPaddingAndItsLiesShieldNoLiarFromAnHonestQuorum(int confirmers) {
    var node = new Observer(11);
    node.tell(10, ATTACK, 0, 5_100);
    node.tellAll(9, 11, CONFIRM_ATTACK, 100, 5_000);
    node.tell(9, CONFIRM_BENIGN, 0, 100);
    node.tellAll(0, confirmers, CONFIRM_BENIGN, 0, 100);
    node.passSeconds(5);

    assertThat(node.level(10)).isEqualTo(100);
  }

  @Test
  void aSlowDesksErrorsDoNotAddUp() {
    var node = new Observer(11);
    for (int minute = 0; minute < 400; minute++) {
      node.tell(0, ATTACK, 10 * minute, 3);
      node.tell(1, CONFIRM_ATTACK, 10 * minute, minute % 10 == 9 ? 2 : 3);
      if (minute % 10 == 9) {
        node.tell(1, CONFIRM_BENIGN, 10 * minute + 2, 1);
        node.tellAll(9, 11, CONFIRM_BENIGN, 10 * minute + 2, 1);
      }
      node.passMinutes(1);
    }

    assertThat(node.credibilityOf(0)).isOne();
  }

  /** So many seats up to 8 confirm 2,000 verdicts between them, of which 60 are wrong. */
  private static void errAndBeEchoed(Observer node, int victim, int confirmers) {
    int first = 10_000 * victim;
    node.tell(victim, ATTACK, first, 2_000);
    for (int i = 0; i < 2_000; i++) {
      int confirmer = 8 - i % confirmers;
      node.tell(confirmer, i < 60 ? CONFIRM_BENIGN : CONFIRM_ATTACK, first + i, 1);
    }
    node.passSeconds(5);
    node.tellAll(9, 11, CONFIRM_BENIGN, first, 60);
    node.passSeconds(5);
  }
}
