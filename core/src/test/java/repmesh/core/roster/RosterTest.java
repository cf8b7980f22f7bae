package repmesh.core.roster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static repmesh.core.roster.TestRosters.CHARTER;
import static repmesh.core.roster.TestRosters.applicant;
import static repmesh.core.roster.TestRosters.key;

import java.util.ArrayList;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

class RosterTest {
  private final Roster roster = TestRosters.roster(4);

  @Test
  void aNewSeatIsNoFounderEvenUnderItsNextKey() {
    Roster next = roster.add(applicant(4, "far"), 1_000).rotate("s4", key(5));

    next.checkSucceeds(roster);
    assertThat(next.version()).isEqualTo(3);
    assertThat(next.seats())
        .map(Reporter::isFounder)
        .containsExactly(true, true, true, true, false);
  }

  @Test
  void aNewKeyHasANewLogAndTheOldSeat() {
    Roster next = roster.rotate("s1", key(8)).rotate("s1", key(9));

    next.checkSucceeds(roster);
    assertThat(next.seatCount()).isEqualTo(4);
    assertThat(next.seats().getLast())
        .isEqualTo(new Reporter(5, 1, key(9), "s1", "site-0", "host:1", 0, false));
    assertThat(next.rows())
        .filteredOn(Reporter::retired)
        .map(Reporter::number)
        .containsExactly(1, 4);
  }

  @Test
  void aSeatThatMovesKeepsItsRow() {
    Roster next = roster.move("s2", "elsewhere:1");

    next.checkSucceeds(roster);
    assertThat(next.rows()).hasSize(4).element(2).returns("elsewhere:1", Reporter::address);
  }

  @Test
  void liarsAreAlwaysUnderAFifthOfTheSeats() {
    for (int seats = 3; seats < 40; seats++) {
      int liars = TestRosters.roster(seats).liarsAtMost();
      assertThat(seats).isGreaterThan(5 * liars).isLessThanOrEqualTo(5 * (liars + 1));
    }
  }

  @Test
  void aChangeThatMakesNoRosterIsRefused() {
    assertRefused(() -> roster.retire("s0").retire("s1"), "at least 3 seats");
    assertRefused(() -> roster.retire("nobody"), "no seat named nobody");
    assertRefused(() -> roster.retire("s0").add(applicant(0, "far"), 1), "listed twice");
    assertRefused(() -> roster.add(new Roster.Applicant(key(7), "s0", "x", "x"), 1), "named s0");
    assertRefused(() -> roster.add(applicant(4, "line\nbreak"), 1), "printable");
  }

  @Test
  void aSeatCannotHaveTwoKeysOrWashItsDate() {
    Roster grown = roster.add(applicant(4, "far"), 1_000).retire("s4");

    assertRefused(() -> appended(roster, 0, 0), "two keys in use");
    assertRefused(() -> appended(grown, 4, 0), "keeps its seat's date");
  }

  @Test
  void onlyANewerRosterOfTheSameMeshThatKeepsEveryRowSucceeds() {
    Roster retired = roster.retire("s3");
    var otherMesh = new Charter("other", CHARTER.enrolmentKeys(), 2);
    var rekeyed = new ArrayList<>(roster.rows());
    rekeyed.set(0, new Reporter(0, 0, key(9), "s0", "site-0", "host:0", 0, false));

    assertRefused(() -> roster.checkSucceeds(roster), "is old");
    assertRefused(() -> roster.checkSucceeds(retired), "is old");
    assertRefused(
        () -> new Roster(otherMesh, 9, roster.rows()).checkSucceeds(roster), "another mesh");
    assertRefused(() -> later(roster.rows().subList(0, 3)).checkSucceeds(roster), "drops rows");
    assertRefused(() -> later(rekeyed).checkSucceeds(roster), "rewrites row 0");
    assertRefused(() -> later(roster.rows()).checkSucceeds(retired), "rewrites row 3");
  }

  @Test
  void aCharterMustBePossibleToMeet() {
    assertRefused(() -> new Charter("m", List.of(key(1)), 0), "signatures needed");
    assertRefused(() -> new Charter("m", List.of(key(1)), 2), "signatures needed");
    assertRefused(() -> new Charter("m", List.of(key(1), key(1)), 2), "listed twice");
  }

  static void assertRefused(ThrowingCallable attempt, String reason) {
    assertThatThrownBy(attempt).isInstanceOf(RefusedException.class).hasMessageContaining(reason);
  }

  private static Roster later(List<Reporter> rows) {
    return new Roster(CHARTER, 9, rows);
  }

  private static Roster appended(Roster to, int seat, long countsFromMillis) {
    var rows = new ArrayList<>(to.rows());
    rows.add(new Reporter(rows.size(), seat, key(99), "new", "x", "x", countsFromMillis, false));
    return later(rows);
  }
}
