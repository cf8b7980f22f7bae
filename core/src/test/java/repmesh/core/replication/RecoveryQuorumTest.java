package repmesh.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import repmesh.core.membership.LogQuorums;
import repmesh.core.roster.Charter;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.testing.FakeSigner;
import repmesh.core.testing.TestMesh;

class RecoveryQuorumTest {
  @Test
  void aMajorityOfFiveIsNotLostAmongThirty() {
    Roster five = roster(5);
    Roster grown = five;
    for (int seat = 5; seat < 30; seat++) {
      grown = grown.add(TestMesh.applicant(seat), 1_000);
    }
    IntPredicate answered = seat -> seat > 2;

    assertThat(shortfall(grown, five, answered)).contains("earlier roster", "sensor-1, sensor-2");
    assertThat(shortfall(grown, grown, answered)).isNull();
  }

  @Test
  void theSeatsThatAreLeftMakeUpForRetiredHolders() {
    Roster nine = roster(9);
    Roster five = nine.retire("sensor-5").retire("sensor-6").retire("sensor-7").retire("sensor-8");

    assertThat(shortfall(five, nine, seat -> seat != 1)).contains("waits for sensor-1");
    assertThat(shortfall(five, five, seat -> seat != 1)).isNull();
  }

  @Test
  void asManySilentFoundersAsCanNowBeLiarsNeedNotMakeUpForReplacedKeys() {
    Roster nine = roster(9);
    Roster eleven =
        nine.add(TestMesh.applicant(9), 1_000)
            .add(TestMesh.applicant(10), 1_000)
            .rotate("sensor-7", FakeSigner.numbered(11).key())
            .rotate("sensor-8", FakeSigner.numbered(12).key());

    assertThat(shortfall(eleven, nine, seat -> seat > 2)).isNull();
    assertThat(shortfall(eleven, nine, seat -> seat > 3)).isNotNull();
  }

  @Test
  void onlyASeatsNewerKeyKnowsNothingOfItsReceipts() {
    Roster before = roster(5);
    Roster after = before.rotate("sensor-1", FakeSigner.numbered(99).key());

    assertThat(after.seats())
        .filteredOn(RosterAge.of(before)::precedesKeyOf)
        .containsExactly(after.seatNamed("sensor-1"));
    assertThat(after.seats()).noneMatch(RosterAge.of(after)::precedesKeyOf);
  }

  @Test
  void aLargeMeshIsCountedExactlyToo() {
    Roster roster = roster(3_000);

    assertThat(shortfall(roster, roster, seat -> seat <= 1_800)).isNull();
    assertThat(shortfall(roster, roster, seat -> seat <= 1_799)).contains("waits for sensor-1800");
  }

  private static @Nullable String shortfall(Roster now, Roster then, IntPredicate answered) {
    IntList order = IntArrayList.toList(now.seats().stream().mapToInt(Reporter::number));
    return RecoveryQuorum.shortfall(
        now, 0, RosterAge.of(then), order, count -> new LogQuorums(count).toEnd(), answered);
  }

  private static Roster roster(int seats) {
    var charter = new Charter("test", List.of(FakeSigner.numbered(-1).key()), 1);
    return Roster.found(charter, IntStream.range(0, seats).mapToObj(TestMesh::applicant).toList());
  }
}
