package repmesh.core.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.roster.Lineage;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;
import repmesh.core.testing.Attacks;
import repmesh.core.testing.TestMesh;

/** Two operators change one roster, and neither knows of the other. */
class RivalRostersTest {
  private final TestMesh mesh = TestMesh.ready(6, 1);
  private final Roster base = mesh.founders().roster();

  @Test
  void aDraftOfAnEarlierRosterIsRefusedThoughItsVersionIsHigher() {
    awaitInForce(publish(0, base.move("sensor-1", "elsewhere:7300")));

    assertThatThrownBy(() -> publish(2, withMoreSeats(2)))
        .hasMessageContaining("not made from version 2");
  }

  @Test
  void aDraftOfAnEarlierRosterInARosterFileUndoesNothing() {
    SignedRoster moved = publish(0, base.move("sensor-1", "elsewhere:7300"));
    awaitInForce(moved);
    mesh.run(1_000);

    mesh.node(2).kill();
    mesh.node(2).enrolled(sign(withMoreSeats(2)));
    mesh.node(2).start();

    awaitInForce(moved);
    assertThat(mesh.node(2).warnings()).anyMatch(it -> it.contains("version 3 is dropped"));
  }

  @Test
  void aRosterMayFollowOneThatWasSignedAndNeverPublished() {
    Roster second = sign(withMoreSeats(1)).roster();
    SignedRoster third =
        TestMesh.sign(Lineage.begin(second.move("sensor-1", "elsewhere:7300"), second));

    mesh.node(0).core().enrol(third, _ -> {});

    awaitInForce(third);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void theRosterInForceReplacesARivalThatACutOffNodeTook(int added) {
    mesh.cut(seat -> seat == 3);
    mesh.node(5).kill();
    SignedRoster winner = publish(0, base.retire("sensor-5").move("sensor-1", "elsewhere:7300"));
    publish(3, withMoreSeats(added));
    mesh.run(15_000);

    mesh.heal();
    awaitInForce(winner);
    mesh.run(70_000);
    mesh.awaitAll(1_000, node -> node.core().status().repair().repaired());
    assertThat(mesh.node(3).warnings()).anyMatch(it -> it.contains("is dropped"));

    mesh.node(3).kill();
    mesh.node(3).start();
    awaitInForce(winner);
  }

  @Test
  void ofTwoRivalsThatBothWaitTheHigherVersionTakesEffect() {
    mesh.cut(seat -> seat < 3);
    publish(0, withMoreSeats(1));
    SignedRoster winner =
        publish(3, base.move("sensor-1", "here:7300").move("sensor-2", "there:7300"));
    mesh.run(15_000);

    mesh.heal();

    awaitInForce(winner);
  }

  @Test
  void aRosterThatPutsOffASeatThatCountsCannotSeatThoseThatWait() {
    Roster grown = withMoreSeats(2).add(TestMesh.applicant(8), mesh.nowMillis());
    publish(0, grown);
    mesh.awaitAll(10_000, node -> node.core().rosterInForce().seatCount() == 7);
    SignedRoster later =
        TestMesh.sign(grown.schedule(grown.rows().subList(6, 9), mesh.nowMillis() + 86_400_000));

    assertThatThrownBy(() -> mesh.node(0).core().enrol(later, _ -> {}))
        .hasMessageContaining("counts already");
  }

  private Roster withMoreSeats(int added) {
    Roster roster = base;
    for (int i = 0; i < added; i++) {
      roster = roster.add(TestMesh.applicant(roster.rows().size()), mesh.nowMillis() + 3_600_000);
    }
    return roster;
  }

  private SignedRoster sign(Roster draft) {
    return TestMesh.sign(Lineage.begin(draft, base));
  }

  private SignedRoster publish(int node, Roster draft) {
    SignedRoster signed = sign(draft);
    mesh.node(node).core().enrol(signed, _ -> {});
    return signed;
  }

  private void awaitInForce(SignedRoster expected) {
    mesh.awaitAll(
        20_000,
        node ->
            node.core().roster().roster().rows().equals(expected.roster().rows())
                && node.core().rosterWaitsFor() == null
                && Attacks.isFresh(node));
  }
}
