package repmesh.core.credibility;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import repmesh.core.log.entry.Kind;

/** Of 20 seats, 3 may be under full weight. */
class PlacesTest {
  private final Observer node = new Observer(20);
  private int nextPrefix;

  @Test
  void discreditedSeatsStayDownThroughLargerDebtsAndRestarts() {
    catchOut(0, 3, 60);
    catchOut(3, 5, 120);
    assertThat(node.credibility().sharedErrors()).isGreaterThan(100);
    for (int round = 0; round < 10; round++) {
      node.restartAfterMinutes(round);
      node.passMinutes(9);
      assertThat(node.underFull()).containsExactly(0, 1, 2);
      assertThat(node.credibilityOf(0)).isLessThan(0.25);
    }
  }

  @Test
  void aSeatThatFoundNoPlaceTakesTheNext() {
    catchOut(0, 3, 31);
    catchOut(3, 4, 100);
    node.passMinutes(20);
    assertThat(node.underFull()).containsExactly(3);
    assertThat(node.credibilityOf(3)).isLessThan(0.1);
  }

  @Test
  void smallDebtsHoldNoPlaceAgainstALiar() {
    catchOut(0, 3, 25);
    catchOut(3, 4, 100);
    assertThat(node.credibilityOf(3)).isLessThan(0.1);
  }

  @Test
  void oneDiscreditedSeatShieldsOnlyOneOfTheLiars() {
    catchOut(5, 6, 60);
    catchOut(0, 3, 100);
    assertThat(node.underFull()).containsExactly(0, 1, 5);
    assertThat(node.credibilityOf(0)).isLessThan(0.01);
  }

  @Test
  void aForkFreesOnlyOneDiscreditedSeat() {
    catchOut(0, 3, 100);
    node.fork(5);
    assertThat(node.underFull()).containsExactly(0, 1, 5);
  }

  private void catchOut(int from, int to, int errors) {
    node.tellAll(from, to, Kind.ATTACK, nextPrefix, errors);
    node.tellAll(12, 20, Kind.CONFIRM_BENIGN, nextPrefix, errors);
    nextPrefix += errors;
    node.passSeconds(62);
  }
}
