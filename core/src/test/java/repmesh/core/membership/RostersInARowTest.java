package repmesh.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;
import repmesh.core.status.Condition;
import repmesh.core.testing.FakeSigner;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

/** A sealed seat states no watermark, so changes must leave the mesh time between them. */
class RostersInARowTest {
  @ParameterizedTest
  @ValueSource(longs = {400, 1_000, 1_600})
  void theMeshStaysFreshAndTheLastTakesEffect(long gapMillis) {
    TestMesh mesh = TestMesh.ready(7, 1);
    mesh.delay(50);
    mesh.run(2_000);
    Roster roster = mesh.founders().roster();

    for (long left = 20_000; left > 0; left -= gapMillis) {
      roster = roster.move("sensor-6", "host-" + left + ":7300");
      mesh.node(0).core().enrol(TestMesh.sign(roster), _ -> {});
      mesh.run(gapMillis);
      assertThat(mesh.nodes()).allMatch(node -> node.core().condition() == Condition.FRESH);
    }

    long last = roster.version();
    mesh.awaitAll(10_000, node -> node.core().rosterInForce().version() == last);
  }

  /** The later term is a seat's date, or a second roster. */
  @ParameterizedTest
  @CsvSource({"5, 3, true", "7, 4, true", "7, 4, false", "11, 6, false", "20, 12, true"})
  void aLaterTermWaitsForTheNewKeysOfOneThatIsHandedOver(int seats, int rotated, boolean isDate) {
    TestMesh mesh = TestMesh.ready(seats, 1);
    TestNode stays = mesh.node(seats - 1);
    Roster roster = mesh.founders().roster();
    int firstKey = isDate ? seats + 1 : seats;
    if (isDate) {
      roster = roster.add(TestMesh.applicant(seats), mesh.nowMillis() + 30_000);
      stays.core().enrol(TestMesh.sign(roster), _ -> {});
      mesh.add(seats, TestMesh.sign(roster), null).start();
      mesh.run(10_000);
    }
    for (int seat = 0; seat < rotated; seat++) {
      roster = roster.rotate("sensor-" + seat, FakeSigner.numbered(firstKey + seat).key());
    }
    stays.core().enrol(TestMesh.sign(roster), _ -> {});
    mesh.await(10_000, () -> stays.core().isRosterHandedOver());
    mesh.run(30_000);
    if (!isDate) {
      roster = roster.move("sensor-0", "elsewhere:7300");
      stays.core().enrol(TestMesh.sign(roster), _ -> {});
    }
    mesh.run(10_000);

    for (int seat = 0; seat < rotated; seat++) {
      mesh.node(seat).kill();
      TestNode next = mesh.add(firstKey + seat, TestMesh.sign(roster), null);
      next.takeOverMachineOf(mesh.node(seat));
      next.start();
    }

    mesh.awaitAll(
        60_000, it -> it.core().rosterWaitsFor() == null && it.core().unreadyReason() == null);
  }

  /** A second roster comes while the old seats are still signing their closing for the first. */
  @ParameterizedTest
  @ValueSource(ints = {5, 7, 11, 20})
  void soItDoesIfTheClosingIsSlow(int seats) {
    TestMesh mesh = TestMesh.ready(seats, 1);
    TestNode stays = mesh.node(seats - 1);
    Roster roster = mesh.founders().roster();
    for (int seat = 0; seat < seats - 1; seat++) {
      roster = roster.rotate("sensor-" + seat, FakeSigner.numbered(seats + seat).key());
    }
    mesh.filter((_, _, frame) -> MessageType.of(frame) != MessageType.CLOSING);
    stays.core().enrol(TestMesh.sign(roster), _ -> {});
    mesh.run(20_000);
    SignedRoster second = TestMesh.sign(roster.move("sensor-0", "elsewhere:7300"));
    stays.core().enrol(second, _ -> {});
    mesh.run(10_000);
    mesh.filter((_, _, _) -> true);
    mesh.run(10_000);

    for (int seat = 0; seat < seats - 1; seat++) {
      mesh.node(seat).kill();
      TestNode next = mesh.add(seats + seat, second, null);
      next.takeOverMachineOf(mesh.node(seat));
      next.start();
    }

    mesh.awaitAll(
        60_000, it -> it.core().rosterWaitsFor() == null && it.core().unreadyReason() == null);
  }
}
