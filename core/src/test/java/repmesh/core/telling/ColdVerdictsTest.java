package repmesh.core.telling;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.News;
import repmesh.core.log.Prefix;
import repmesh.core.roster.Profile;
import repmesh.core.telling.TestCell.Member;

/** In a cell of 40, five accusers are over 12%. */
class ColdVerdictsTest {
  private static final int SEATS = 40;
  private static final Prefix PREFIX = Prefix.parse("198.51.100.0/24");

  private final TestCell cell = new TestCell(SEATS);

  @Test
  void aPrefixStaysUntoldUntilTwelvePercentOfTheCellAccuseIt() {
    cell.accuseSlowly(PREFIX, 0, 1, 2, 3, 3, 3);
    assertThat(cell.untold(PREFIX)).isEqualTo(4);

    cell.accuseSlowly(PREFIX, 4);

    assertThat(cell.untold(PREFIX)).isZero();
    assertThat(cell.members.getFirst().told.getFirst().ageMillis()).isBetween(29_000, 31_000);
  }

  @Test
  void aCellOfEightTellsEverythingAndSendsNothing() {
    var small = new TestCell(8);

    small.accuseSlowly(PREFIX, 0);

    assertThat(small.members.getFirst().hasTold(PREFIX)).isTrue();
    assertThat(small.sentAtMillis).isEmpty();
  }

  @Test
  void aCellThatHasBecomeTooSmallTellsWhatItHeld() {
    cell.accuseSlowly(PREFIX, 0, 1);

    cell.shrinkTo(8);
    cell.runFor(5_000);

    assertThat(cell.untold(PREFIX)).isZero();
  }

  @Test
  void cellmatesAreToldOnlyAsBundlesLeave() {
    cell.bundleMillis = 40;
    cell.runFor(100);
    cell.sentAtMillis.clear();

    for (int i = 1; i <= 20; i++) {
      cell.members.getFirst().accuse(Prefix.v4(i << 24, 24));
      cell.runFor(100);
    }

    assertThat(cell.sentAtMillis).isNotEmpty().allMatch(millis -> millis % 40 == 0);
  }

  @Test
  void everythingIsToldOnceToldSupportReachesEightPercent() {
    cell.accuseSlowly(PREFIX, 0);
    cell.demand.headroom = 13 * SEATS + 1;
    cell.accuseSlowly(PREFIX, 1);
    assertThat(cell.untold(PREFIX)).isEqualTo(2);

    cell.demand.headroom = 13 * SEATS;
    cell.accuseSlowly(PREFIX, 2);

    assertThat(cell.untold(PREFIX)).isZero();
  }

  @Test
  void aSuddenAttackIsToldInThePagesThatLogIt() {
    cell.members.subList(0, 3).forEach(member -> member.accuse(PREFIX));

    cell.runFor(400);

    assertThat(cell.members.subList(0, 3)).allMatch(member -> member.hasTold(PREFIX));
  }

  @Test
  void aSmallSiteInALargerCellCanStartAWatch() {
    var mixed = new TestCell(4, 36);

    mixed.accuseSlowly(PREFIX, 0, 20, 1);

    assertThat(mixed.members.subList(0, 2)).allMatch(member -> member.hasTold(PREFIX));
    assertThat(mixed.members.get(20).keeps(PREFIX)).isTrue();
  }

  @Test
  void nothingIsColdWhereOneSensorAtEachOfThreeSitesIsEnoughForAWatch() {
    int mostSuchSeats = 3 * 100;

    assertThat(Profile.STANDARD.leavesUntold(mostSuchSeats, SEATS)).isFalse();
    assertThat(Profile.STANDARD.leavesUntold(mostSuchSeats + 1, SEATS)).isTrue();
  }

  @Test
  void cellmatesThatCannotBeHeardCountAsAccusers() {
    cell.accuseSlowly(Prefix.parse("192.0.2.0/24"), 0);
    cell.loses = (from, to) -> from >= 36 && to == 0;

    cell.accuseSlowly(PREFIX, 0);

    assertThat(cell.members.getFirst().told).extracting(News.Item::prefix).containsExactly(PREFIX);
  }

  @Test
  void whatWasMissedInACutIsFetched() {
    cell.loses = (from, to) -> from < 2 && to >= 2;
    cell.accuseSlowly(PREFIX, 0, 1);
    cell.loses = (_, _) -> false;
    cell.runFor(5_000);
    cell.accuseSlowly(PREFIX, 2, 3);
    assertThat(cell.untold(PREFIX)).isEqualTo(4);

    cell.accuseSlowly(PREFIX, 4);

    assertThat(cell.untold(PREFIX)).isZero();
  }

  @Test
  void cellmatesThatDiedAWhileAgoCountOnlyForWhatTheyAccused() {
    cell.members.subList(20, 40).forEach(member -> member.accuse(Prefix.parse("192.0.2.0/24")));
    cell.accuseSlowly(PREFIX, 39, 38);
    cell.members.forEach(Member::seal);
    cell.members.subList(20, 40).forEach(member -> member.accuse(Prefix.parse("192.0.3.0/24")));
    cell.runFor(20);
    cell.members.subList(20, 40).forEach(member -> member.isAlive = false);
    cell.runFor(35_000);
    cell.accuseSlowly(PREFIX, 0, 1);
    assertThat(cell.untold(PREFIX)).isEqualTo(4);

    cell.accuseSlowly(PREFIX, 2);

    assertThat(cell.untold(PREFIX)).isEqualTo(2);
  }

  @Test
  void aRestartKeepsWhatWasUntoldAndRepeatsNothingThatWasTold() {
    Prefix other = Prefix.parse("192.0.2.0/24");
    cell.accuseSlowly(other, 0, 1, 2, 3, 4);
    cell.accuseSlowly(PREFIX, 0, 1);
    cell.runFor(2_000);
    cell.members.forEach(Member::start);
    cell.runFor(5_000);
    cell.accuseSlowly(PREFIX, 2, 3);
    assertThat(cell.untold(PREFIX)).isEqualTo(4);

    cell.accuseSlowly(PREFIX, 4);
    cell.demand.headroom = 0;
    cell.runFor(5_000);

    assertThat(cell.members.getFirst().told)
        .extracting(News.Item::prefix)
        .containsExactly(other, PREFIX);
  }

  @Test
  void aRestartTellsWhatWasLoggedTooLateToBeChecked() {
    Member member = cell.members.getFirst();
    member.accuse(PREFIX);
    member.seal();
    assertThat(member.keeps(PREFIX)).isTrue();

    member.start();
    cell.runFor(500);

    assertThat(member.hasTold(PREFIX)).isTrue();
  }

  @Test
  void aWithdrawnDraftNeitherTellsNorLogs() {
    Member member = cell.members.getFirst();
    cell.accuseSlowly(PREFIX, 0);
    member.withdrawsDrafts = true;
    cell.accuseSlowly(Prefix.parse("192.0.2.0/24"), 0);
    cell.demand.headroom = 0;
    cell.runFor(5_000);

    member.withdrawsDrafts = false;
    cell.runFor(500);

    assertThat(member.told).extracting(News.Item::prefix).containsExactly(PREFIX);
  }

  @Test
  void whenAllAreBehindTheNewsTheCellsBoundStillHoldsAndNoMoreIsTold() {
    cell.demand.isCurrent = false;

    cell.accuseSlowly(PREFIX, 0, 1, 2, 3);
    assertThat(cell.untold(PREFIX)).isEqualTo(4);

    cell.accuseSlowly(PREFIX, 4);
    assertThat(cell.untold(PREFIX)).isZero();
  }

  @Test
  void aNodeThatIsBehindItsPeersTakesNothingForCold() {
    cell.demand.isCurrent = false;
    cell.demand.isBehindItsPeers = true;

    cell.accuseSlowly(PREFIX, 0);

    assertThat(cell.untold(PREFIX)).isZero();
  }

  @Test
  void accusationsThatHaveExpiredMakeRoom() {
    cell.accuseSlowly(PREFIX, 0, 1, 2, 3);
    cell.runFor(TestCell.LIFE_MILLIS + 15_000);

    cell.accuseSlowly(PREFIX, 4);

    assertThat(cell.members).noneMatch(member -> member.hasTold(PREFIX));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void theBoundHoldsThroughCutsAndRestarts(int seed) {
    var random = new SplittableRandom(seed);
    List<Prefix> prefixes = IntStream.range(1, 80).mapToObj(i -> Prefix.v4(i << 24, 24)).toList();
    for (int second = 0; second < 60; second++) {
      if (second % 12 == 0) {
        int side = random.nextInt(SEATS);
        cell.loses = (from, to) -> (from < side) != (to < side);
      }
      cell.members.get(random.nextInt(SEATS)).start();
      for (int i = 0; i < 6; i++) {
        cell.members.get(random.nextInt(SEATS)).accuse(prefixes.get(random.nextInt(79)));
      }
      cell.runFor(1_000);
    }

    cell.runFor(Teller.CHECK_MILLIS + 1_500);

    assertThat(prefixes).allMatch(prefix -> cell.untold(prefix) < 5);
  }
}
