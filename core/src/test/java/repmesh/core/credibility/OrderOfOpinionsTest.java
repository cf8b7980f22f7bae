package repmesh.core.credibility;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.log.entry.Kind.ATTACK;
import static repmesh.core.log.entry.Kind.CONFIRM_ATTACK;
import static repmesh.core.log.entry.Kind.CONFIRM_BENIGN;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import repmesh.core.log.entry.Kind;
import repmesh.core.roster.Roster;

/** Single seats confirm the same 3,300 verdicts of seat 0, in different orders. */
class OrderOfOpinionsTest {
  private static final int SLOTS = 50;
  private static final int PER_SLOT = 66;

  private enum Order {
    ERRORS_FIRST,
    ERRORS_LAST,
    MIXED
  }

  /** What f seats say of each right verdict. They never make a quorum. */
  enum Liars {
    NOTHING,
    ONE_CONTRADICTS_IT,
    MOST_CONFIRM_IT
  }

  private record Said(int seat, Kind kind, int prefix) {}

  @ParameterizedTest
  @EnumSource
  void threeErrorsInAHundredCostNothingInAnyOrder(Liars liars) {
    for (int seats : new int[] {20, 100, 500}) {
      assertThat(Stream.of(Order.values()).map(order -> credibility(seats, 2, liars, order)))
          .as("among %d", seats)
          .containsOnly(1.0);
    }
  }

  @ParameterizedTest
  @CsvSource({"20, 8", "100, 8", "500, 8", "20, 33", "100, 33", "500, 33"})
  void twelveErrorsInAHundredOrMoreCostNineTenthsInAnyOrder(int seats, int errorsPerSlot) {
    List<Double> all =
        Stream.of(Order.values())
            .map(it -> credibility(seats, errorsPerSlot, Liars.NOTHING, it))
            .toList();
    assertThat(all).allMatch(credibility -> credibility < 0.1);
  }

  /** Two nodes hear the same pages of any age, each in an order and at a pace of its own. */
  @Property(tries = 40, seed = "1")
  void debtsDoNotDependOnTheOrderOfHearing(
      @ForAll @IntRange(min = 11, max = 120) int seats, @ForAll long seed) {
    var random = new Random(seed);
    List<Observer.Told> pages = anySparseRecord(seats, random);
    List<Observer> nodes = List.of(new Observer(seats), new Observer(seats));
    for (Observer node : nodes) {
      node.passMinutes(6);
      Collections.shuffle(pages, random);
      for (Observer.Told page : pages) {
        node.hear(page);
        node.scoreUncertified(random.nextInt(60));
      }
      while (node.nowMillis < Observer.START_MILLIS + 9 * Minutes.MILLIS) {
        node.scoreUncertified(250 - node.nowMillis % 250);
      }
    }
    assertThat(nodes.getFirst().conduct(0).charges()).isPositive();
    for (int minutes : new int[] {0, 6, 6, 6, 20}) {
      nodes.forEach(node -> node.passMinutes(minutes));
      assertThat(nodes.getFirst().credibility().estimates())
          .isEqualTo(nodes.getLast().credibility().estimates());
    }
  }

  /** Seat 0 errs in a quarter of its verdicts, and seats 1 and 2 in fewer. None has a quorum. */
  private static List<Observer.Told> anySparseRecord(int seats, Random random) {
    var pages = new ArrayList<Observer.Told>();
    for (int first = 0; first < 600; first += 4) {
      boolean isAttack = first % 16 != 0;
      long stampMillis = Observer.START_MILLIS + random.nextInt(200_000);
      for (int times = 0; times < 3; times++) {
        int seat = times == 0 ? 0 : random.nextInt(isAttack ? 3 : 2);
        pages.add(new Observer.Told(seat, stampMillis + random.nextInt(30_000), ATTACK, first, 4));
      }
      for (int times = random.nextInt(2); times >= 0; times--) {
        Kind kind = isAttack == (random.nextInt(20) > 0) ? CONFIRM_ATTACK : CONFIRM_BENIGN;
        pages.add(
            new Observer.Told(
                random.nextInt(3, seats), stampMillis + random.nextInt(150_000), kind, first, 4));
      }
    }
    return pages;
  }

  /** Honest seats find 19 errors. Slander uses them to get past the trim. */
  @Test
  void slanderOfManyMinutesDoesNotAddUp() {
    var node = new Observer(100);
    for (int minute = 0; minute < 25; minute++) {
      node.tell(0, ATTACK, 100 * minute, 100);
      for (int liar = 1; liar < 20; liar++) {
        node.tell(liar, CONFIRM_BENIGN, 100 * minute + liar, 1);
        node.tell(20 + liar, CONFIRM_BENIGN, 100 * minute + 20 + liar, minute == 11 ? 1 : 0);
      }
      node.passMinutes(1);
      assertThat(node.level(0)).isLessThanOrEqualTo(19);
    }
  }

  @Test
  void slanderStaysLeftOutAsItsMinutesClose() {
    var node = new Observer(100);
    var random = new Random(1);
    for (int first = 0; first < 25 * 400; first += 400) {
      node.tell(0, ATTACK, first, 400);
      for (int prefix = first + 12; prefix < first + 400; prefix++) {
        node.tell(random.nextInt(20, 100), CONFIRM_ATTACK, prefix, 1);
        node.tell(random.nextInt(1, 20), CONFIRM_BENIGN, prefix, 1);
      }
      node.passSeconds(60);
    }
    node.tell(0, ATTACK, 20_000, 8_000);
    for (int prefix = 20_000; prefix < 28_000; prefix++) {
      node.tell(
          random.nextInt(20, 100), prefix < 27_760 ? CONFIRM_ATTACK : CONFIRM_BENIGN, prefix, 1);
      node.passSeconds(prefix == 27_759 ? 12 : 0);
    }
    node.passSeconds(30);

    assertThat(node.credibilityOf(0)).isOne();
  }

  @Test
  void friendsWhoAllegeALiarsLiesFirstTakeFewOfThemOut() {
    var node = new Observer(100);
    var random = new Random(1);
    node.tell(0, ATTACK, 0, 270);
    node.tellAll(1, 18, CONFIRM_BENIGN, 0, 270);
    node.passSeconds(60);
    assertThat(node.credibilityOf(0)).isOne();

    for (int prefix = 0; prefix < 270; prefix++) {
      node.tell(random.nextInt(20, 100), CONFIRM_BENIGN, prefix, 1);
    }
    node.passSeconds(5);

    assertThat(node.credibilityOf(0)).isLessThan(0.1);
  }

  private static double credibility(int seats, int errorsPerSlot, Liars liars, Order order) {
    var node = new Observer(seats);
    var random = new Random(1);
    int firstHonest = 1 + Roster.liarsAmong(seats);
    var said = new ArrayList<Said>();
    for (int slot = 0; slot < SLOTS; slot++) {
      node.tell(0, ATTACK, slot * PER_SLOT, PER_SLOT);
      for (int i = 0; i < PER_SLOT; i++) {
        Kind outcome = i < errorsPerSlot ? CONFIRM_BENIGN : CONFIRM_ATTACK;
        for (int times = 0; times < Math.min(3, firstHonest - 2); times++) {
          said.add(new Said(random.nextInt(firstHonest, seats), outcome, slot * PER_SLOT + i));
        }
        for (int liar = 1;
            liars == Liars.MOST_CONFIRM_IT
                && i >= errorsPerSlot
                && liar < Math.min(firstHonest - 3, 40);
            liar++) {
          said.add(new Said(liar, CONFIRM_ATTACK, slot * PER_SLOT + i));
        }
        if (liars == Liars.ONE_CONTRADICTS_IT && i >= errorsPerSlot) {
          said.add(new Said(random.nextInt(1, firstHonest), CONFIRM_BENIGN, slot * PER_SLOT + i));
        }
      }
      node.pass(1, 10_000);
    }
    Collections.shuffle(said, random);
    Comparator<Said> errorsFirst = Comparator.comparing(it -> it.kind == CONFIRM_ATTACK);
    switch (order) {
      case ERRORS_FIRST -> said.sort(errorsFirst);
      case ERRORS_LAST -> said.sort(errorsFirst.reversed());
      case MIXED -> {}
    }
    for (int i = 0; i < said.size(); i++) {
      node.tell(said.get(i).seat, said.get(i).kind, said.get(i).prefix, 1);
      if (i % (said.size() / 32) == 0) {
        node.passSeconds(1);
      }
    }
    node.passSeconds(30);
    return node.credibilityOf(0);
  }
}
