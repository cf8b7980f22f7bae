package repmesh.core.credibility;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.log.entry.Kind.ATTACK;
import static repmesh.core.log.entry.Kind.CONFIRM_ATTACK;
import static repmesh.core.log.entry.Kind.CONFIRM_BENIGN;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.evidence.EvidenceStore;
import repmesh.core.log.EvidenceBudget;
import repmesh.core.roster.Roster;

/** Seats 9 and 10 are liars, and keep to their quota. */
class ConfirmationFloodTest {
  private static final long ROOM_BYTES = 24 << 20;
  private static final int FLOOD = 40_000;

  private final Roster roster =
      Observer.roster(11).set(Map.of(EvidenceBudget.SETTING, List.of("120")));
  private final Observer node = new Observer(roster);

  @Test
  void fillingAfterFillingFitsInTheRoomAndSoDoesAStart() throws IllegalAccessException {
    for (int filling = 0; filling < 3; filling++) {
      flood(filling);
      node.passSeconds(5);
      assertItFits();
      node.passMinutes(filling < 2 ? 13 : 0);
    }
    node.restartAfterMinutes(0);
    node.passSeconds(5);
    assertItFits();
  }

  @Test
  void confirmationsThatExpireAtOnceLeaveNothingBehind() throws IllegalAccessException {
    node.passMinutes(13);
    for (int minute = 0; minute < 16; minute++) {
      long stampMillis = node.horizonMillis() + 1;
      node.hear(new Observer.Told(10, stampMillis, CONFIRM_ATTACK, minute * 15_000, 15_000));
      node.passMinutes(1);
    }
    assertThat(LiveBytes.of(node.credibility(), EvidenceStore.class)).isLessThan(ROOM_BYTES / 4);
  }

  @Test
  void theOthersStillSinkTheFloodersByQuorumAndOneByOne() {
    flood(0);
    node.passSeconds(5);

    node.tell(9, ATTACK, 1_000_000, 200);
    node.tellAll(0, 3, CONFIRM_BENIGN, 1_000_000, 200);
    node.tell(10, ATTACK, 2_000_000, 180);
    for (int seat = 0; seat < 9; seat++) {
      node.tell(seat, CONFIRM_BENIGN, 2_000_000 + 20 * seat, 20);
    }
    node.passSeconds(5);

    assertThat(node.credibilityOf(9)).isLessThan(0.01);
    assertThat(node.credibilityOf(10)).isLessThan(0.01);
  }

  /** The liars have room of their own, or about enough for the quorums' scores alone. */
  @ParameterizedTest
  @ValueSource(ints = {0, 850, 865, 880, 895})
  void liarsThatPayOnlyForTheErrorsSinkNoHonestSeat(int spentByLiar) {
    fillTheRoomForScores(1, 5);
    node.tell(9, ATTACK, 900_000, spentByLiar);
    node.tell(9, CONFIRM_ATTACK, 900_000, spentByLiar);
    node.passMinutes(3); // By now the liars have no unscored confirmation that is near.
    node.tell(0, ATTACK, 1_000_000, 2_000);
    for (int i = 0; i < 2_000; i++) {
      node.tell(1 + i % 4, i < 60 ? CONFIRM_BENIGN : CONFIRM_ATTACK, 1_000_000 + i, 1);
    }
    node.passSeconds(5);

    node.tellAll(9, 11, CONFIRM_BENIGN, 1_000_000, 60);
    node.passSeconds(20);

    assertThat(node.credibilityOf(0)).isOne();
  }

  @Test
  void norDoThoseThatFillTheRoomBetweenItsErrorsAndItsRightVerdicts() {
    node.tell(0, ATTACK, 1_000_000, 2_000);
    node.tell(1, CONFIRM_BENIGN, 1_000_000, 60);
    node.tellAll(9, 11, CONFIRM_BENIGN, 1_000_000, 60);
    fillTheRoomForScores(1, 2);

    node.tell(1, CONFIRM_ATTACK, 1_000_060, 1_940);
    node.passSeconds(20);

    assertThat(node.credibilityOf(0)).isOne();
  }

  @Test
  void seatsWithRoomStillSinkALiarWhileOthersHaveNone() {
    fillTheRoomForScores(1, 5);
    node.tell(9, ATTACK, 1_000_000, 100);
    node.tellAll(1, 8, CONFIRM_BENIGN, 1_000_000, 100);
    node.passSeconds(5);

    assertThat(node.credibilityOf(9)).isLessThan(0.01);
  }

  @Test
  void norIfOneSeatWithRoomFindsTheErrorsAndSeatsWithoutConfirmTheRest() {
    fillTheRoomForScores(1, 8);
    node.passMinutes(3);
    node.tell(0, ATTACK, 1_000_000, 2_000);
    for (int i = 0; i < 2_000; i++) {
      node.tell(i < 60 ? 8 : 1 + i % 7, i < 60 ? CONFIRM_BENIGN : CONFIRM_ATTACK, 1_000_000 + i, 1);
    }
    node.tellAll(9, 11, CONFIRM_BENIGN, 1_000_000, 60);
    node.passSeconds(20);

    assertThat(node.credibilityOf(0)).isOne();
  }

  /** The liars' repeats have the prefixes judged again and again. */
  @Test
  void rightVerdictsThatFindNoRoomCountOnce() {
    fillTheRoomForScores(1, 4);
    node.passMinutes(3);
    node.tell(9, ATTACK, 1_000_000, 580);
    for (int desk = 1; desk < 4; desk++) {
      node.tell(desk, CONFIRM_ATTACK, 1_000_100 + 160 * (desk - 1), 160);
    }
    node.tellAll(5, 9, CONFIRM_BENIGN, 1_000_000, 100);
    for (int repeat = 0; repeat < 10; repeat++) {
      node.tell(10, CONFIRM_ATTACK, 1_000_100, 480);
      node.passSeconds(3);
    }

    assertThat(node.level(9)).isBetween(100 - 480 / Debt.RIGHTS_PER_ERROR, 90);
  }

  /** Seat 10 takes the common room, and its verdicts use up the shares of those seats. */
  private void fillTheRoomForScores(int from, int to) {
    node.tell(10, ATTACK, 0, 12_000);
    node.tell(10, CONFIRM_ATTACK, 0, 12_000);
    node.passSeconds(5);
    for (int seat = from; seat < to; seat++) {
      node.tell(10, ATTACK, 100_000 * seat, 1_000);
      node.tell(seat, CONFIRM_ATTACK, 100_000 * seat, 1_000);
    }
    node.passSeconds(5);
  }

  private void flood(int filling) {
    for (int liar = 9; liar < 11; liar++) {
      int first = (2 * filling + liar - 9) * FLOOD;
      node.tell(liar, ATTACK, first, FLOOD);
      node.tell(liar, CONFIRM_BENIGN, first, FLOOD);
    }
  }

  /** The shares of the nine others are free. */
  private void assertItFits() throws IllegalAccessException {
    assertThat(LiveBytes.of(node.credibility(), EvidenceStore.class))
        .isLessThan(ROOM_BYTES - ROOM_BYTES / 2 * 9 / 11);
  }
}
