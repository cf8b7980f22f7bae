package repmesh.core.credibility;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.log.entry.Kind.ATTACK;
import static repmesh.core.log.entry.Kind.CONFIRM_ATTACK;
import static repmesh.core.log.entry.Kind.CONFIRM_BENIGN;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.entry.Kind;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

/** Unless a test says otherwise there are 20 seats, so 4 are a quorum and 3 may lie. */
class SharedMistakeTest {
  private final Observer node = new Observer(20);

  @Property(tries = 50, seed = "1")
  void onlyAsManySeatsAsCanBeLiarsAreEverUnderFullWeight(
      @ForAll @IntRange(min = 3, max = 40) int seats, @ForAll long seed) {
    var random = new Random(seed);
    Roster roster = Observer.roster(seats);
    var mesh = new Observer(seats);
    int forks = 0;
    for (int step = 0; step < 40; step++) {
      Reporter someone = roster.seats().get(random.nextInt(roster.seatCount()));
      switch (random.nextInt(12)) {
        case 0 -> roster = roster.add(Observer.applicant(100 + step), 1);
        case 1 -> roster = roster.seatCount() > 3 ? roster.retire(someone.name()) : roster;
        case 2 -> roster = roster.rotate(someone.name(), Observer.applicant(100 + step).key());
        case 3 -> {
          if (forks++ == 0) {
            mesh.fork(someone.number());
          }
        }
        case 4 -> mesh.restartAfterMinutes(random.nextInt(15));
        case 5 ->
            roster
                .seats()
                .forEach(seat ->
                    mesh.debts.add(
                        mesh.nowMillis,
                        Account.OPINIONS.of(seat.seat()),
                        random.nextInt(256 * Debt.ERROR / Debt.LEVEL)));
        case 6 -> mesh.passMinutes(random.nextInt(15));
        default -> tellAnything(mesh, roster.rows().size(), random);
      }
      if (roster.version() > 1) {
        mesh.admit(new Directory(roster));
      }
      assertThat(mesh.underFull()).hasSizeLessThanOrEqualTo(Math.max(1, roster.liarsAtMost()));
    }
  }

  @Test
  void oneHonestConfirmationThatTheLiarsEchoSinksNobody() {
    node.tellAll(4, 20, ATTACK, 0, 130);
    node.tellAll(0, 4, CONFIRM_BENIGN, 0, 130);
    node.passSeconds(2);
    assertThat(underFull()).isEmpty();
  }

  @Test
  void norDoManyConfirmersOfWhomEachSawALittle() {
    node.tellAll(0, 10, ATTACK, 0, 130);
    for (int prefix = 0; prefix < 130; prefix++) {
      node.tell(10 + prefix % 10, CONFIRM_BENIGN, prefix, 1);
    }
    node.passSeconds(2);
    assertThat(underFull()).isEmpty();
  }

  @Test
  void aSeatStillPaysForWhatItGotWrongBeyondTheRest() {
    node.tellAll(0, 10, ATTACK, 0, 30);
    node.tell(0, ATTACK, 30, 24);
    node.tellAll(12, 16, CONFIRM_BENIGN, 0, 54);
    node.passSeconds(2);
    assertThat(underFull()).containsExactly(0);
    assertThat(node.credibilityOf(0)).isEqualTo(0.25);
  }

  @Test
  void aSharedMistakeHidesNoLiarAfterItsMinute() {
    foolTheFleet();
    node.tell(19, ATTACK, 200, 100);
    node.tellAll(10, 18, CONFIRM_BENIGN, 200, 100);
    node.passSeconds(2);
    assertThat(node.credibilityOf(19)).isLessThan(0.1);
  }

  @Test
  void quietSeatsDoNotSinkForASharedMistakeWhenTheBusyOnesHaveMadeItGood() {
    foolTheFleet();
    for (int minute = 1; minute <= 40; minute++) {
      node.tellAll(3, 20, ATTACK, 200 * minute, 64);
      node.tellAll(10, 20, CONFIRM_ATTACK, 200 * minute, 64);
      node.passMinutes(1);
      assertThat(underFull()).isEmpty();
    }
  }

  @Test
  void liarsWithOneHonestSeatCannotTakeEveryConfirmersSay() {
    for (int seat = 4; seat < 20; seat++) {
      node.tell(seat, CONFIRM_ATTACK, 100 * seat, 100);
    }
    node.tellAll(0, 4, CONFIRM_BENIGN, 400, 1600);
    node.passMinutes(1);
    node.tell(0, ATTACK, 0, 100);
    node.tellAll(12, 20, CONFIRM_BENIGN, 0, 100);
    node.passSeconds(2);
    assertThat(node.credibilityOf(0)).isLessThan(0.1);
  }

  @Test
  void aForkedSeatIsOneOfThoseThatCanBeLiars() {
    node.tellAll(0, 3, ATTACK, 0, 100);
    node.tellAll(12, 20, CONFIRM_BENIGN, 0, 100);
    node.passSeconds(2);
    node.fork(0);
    assertThat(underFull()).containsExactly(0, 1, 2);
    node.fork(5);
    assertThat(underFull()).containsExactly(0, 5);
  }

  /** Of 16 seats 3 may lie, and of 15 only 2. */
  @Test
  void aRetiredSlanderersOpinionsGoInTheInstantInWhichTheTrimShrinks() {
    var mesh = new Observer(16);
    mesh.tell(15, ATTACK, 0, 100);
    mesh.tellAll(0, 3, CONFIRM_BENIGN, 0, 100);
    mesh.passSeconds(2);
    mesh.nowMillis += 500;
    mesh.admit(new Directory(Observer.roster(16).retire("sensor-0")));
    mesh.passSeconds(2);
    assertThat(mesh.credibilityOf(15)).isOne();
  }

  @Test
  void retiredSeatsConfirmationsNeitherConvictNorUseUpWhatOthersFind() {
    Roster roster = Observer.roster(24);
    for (int seat = 20; seat < 24; seat++) {
      roster = roster.retire("sensor-" + seat);
    }
    var mesh = new Observer(roster);
    mesh.tell(0, ATTACK, 0, 90);
    mesh.tellAll(20, 24, CONFIRM_BENIGN, 0, 90);
    mesh.passSeconds(2);
    assertThat(mesh.credibilityOf(0)).isOne();

    node.tell(0, ATTACK, 0, 90);
    node.passSeconds(2);
    for (Observer each : List.of(mesh, node)) {
      IntStream.range(0, 90).forEach(i -> each.tell(10 + i % 6, CONFIRM_BENIGN, i, 1));
      each.passSeconds(2);
    }
    assertThat(mesh.credibilityOf(0)).isEqualTo(node.credibilityOf(0)).isLessThan(0.2);
  }

  @Test
  void liarsPayForSmearsInWhichOneHonestSeatAfterAnotherJoined() {
    node.tellAll(0, 3, ATTACK, 0, 100);
    IntStream.range(0, 100).forEach(i -> node.tell(3 + i % 17, ATTACK, i, 1));
    node.tellAll(12, 20, CONFIRM_BENIGN, 0, 100);
    node.passSeconds(2);
    assertThat(underFull()).containsExactly(0, 1, 2);
    assertThat(node.credibilityOf(0)).isLessThan(0.1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aSharedMistakeIsToldUntilItsMinutesHaveClosed(int confirmersOfEach) {
    node.tellAll(0, 10, ATTACK, 0, 130);
    for (int i = 0; i < 130 * confirmersOfEach; i++) {
      node.tell(10 + i % 10, CONFIRM_BENIGN, i / confirmersOfEach, 1);
    }
    node.passSeconds(2);
    assertThat(node.credibility().sharedErrors()).isGreaterThan(50);
    node.passMinutes(12);
    assertThat(node.credibility().sharedErrors()).isZero();
  }

  @Test
  void liarsAloneCannotMakeItSeemThatThereWasOne() {
    node.tellAll(0, 20, ATTACK, 0, 130);
    node.tellAll(0, 3, CONFIRM_BENIGN, 0, 130);
    node.tellAll(0, 3, ATTACK, 200, 130);
    node.tellAll(12, 20, CONFIRM_BENIGN, 200, 130);
    node.passSeconds(2);
    assertThat(node.credibility().sharedErrors()).isZero();
  }

  @Test
  void aNewSeatDoesNotInheritWhatWasHeldAgainstTheFleet() {
    foolTheFleet();
    node.admit(new Directory(Observer.roster(20).add(Observer.applicant(20), 1)));
    node.passSeconds(2);
    assertThat(node.credibilityOf(20)).isOne();
  }

  private void foolTheFleet() {
    node.tellAll(0, 10, ATTACK, 0, 130);
    node.tellAll(10, 20, CONFIRM_BENIGN, 0, 130);
    node.passMinutes(1);
  }

  private List<Integer> underFull() {
    return IntStream.range(0, 20).filter(seat -> node.credibilityOf(seat) < 1).boxed().toList();
  }

  /** Some seats give a verdict, and any number confirm either way. */
  private static void tellAnything(Observer mesh, int rows, Random random) {
    int first = random.nextInt(2_000);
    for (int seat = 0; seat < rows; seat++) {
      mesh.tell(seat, random.nextInt(4) == 0 ? Kind.CLEAR : ATTACK, first, random.nextInt(60));
    }
    int from = random.nextInt(rows);
    Kind outcome = random.nextInt(4) == 0 ? CONFIRM_ATTACK : CONFIRM_BENIGN;
    mesh.tellAll(from, random.nextInt(from, rows) + 1, outcome, first, 60);
    mesh.pass(4, 500);
  }
}
