package repmesh.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.Outcome;
import repmesh.core.roster.Roster;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.testing.KnownBug;

/** Three of five seats hand a roster over behind a cut, and one of them then changes sides. */
class ForgottenSealTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @KnownBug(value = "forgotten-seal", cases = "true")
  void theClosedTermAcknowledgesNothingMore(boolean losesBothFolders) {
    TestMesh mesh = TestMesh.ready(5, 1);
    mesh.cut(seat -> seat < 3);
    Roster next = mesh.founders().roster().retire("sensor-3").retire("sensor-4");
    mesh.node(0).core().enrol(TestMesh.sign(next), _ -> {});
    mesh.run(20_000);
    TestNode moved = mesh.node(2);
    if (moved.core().rosterInForce().seatCount() != 3) {
      throw new IllegalStateException("the roster was not handed over");
    }

    moved.kill();
    moved.data().wipe();
    if (losesBothFolders) {
      moved.besideKey().wipe();
      moved.enrolled(mesh.founders());
    }
    mesh.cut(seat -> seat < 2);
    moved.start();
    mesh.run(60_000);
    var verdict = new Entry(Kind.ATTACK, Prefix.parse("192.0.2.0/24"), Category.SCAN, 90);
    List<Outcome> outcome = mesh.node(3).post(null, verdict);
    mesh.run(6_000);

    assertThat(outcome).singleElement().isNotInstanceOf(Outcome.Acknowledged.class);
  }
}
