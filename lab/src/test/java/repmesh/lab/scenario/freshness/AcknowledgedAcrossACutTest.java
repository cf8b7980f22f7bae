package repmesh.lab.scenario.freshness;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.PROMISED_MILLIS;
import static repmesh.lab.scenario.ScriptedMesh.blocking;
import static repmesh.lab.scenario.ScriptedMesh.freshWithout;
import static repmesh.lab.scenario.ScriptedMesh.post;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.Outcome;
import repmesh.lab.scenario.Colluders;
import repmesh.lab.scenario.ScriptedMesh;

/** A fresh node owes every quorum that was acknowledged 10 s before, on either side of a cut. */
class AcknowledgedAcrossACutTest {
  private static final Prefix PREFIX = Prefix.parse("192.0.2.0/24");

  /** Of 16 seats only the larger side can acknowledge, from seat 9 on. Of 17 neither can. */
  @ParameterizedTest
  @CsvSource({"16, 9, 3, 0", "16, 9, 7, 2", "17, 10, 3, 0", "17, 10, 8, 0"})
  void aSideThatAWideMajorityNeedNotMeetAcknowledgesNothing(
      int seats, int meet, int firstAccuser, int acknowledged) {
    assertThat(acknowledgedInACut(ScriptedMesh.started(seats), meet, firstAccuser))
        .isEqualTo(acknowledged);
  }

  @ParameterizedTest
  @CsvSource({"16, 9, 9", "17, 11, 3", "17, 9, 9"})
  void nobodyIsFreshWithoutABlockThatOneSideAcknowledged(int seats, int meet, int firstAccuser) {
    var mesh = ScriptedMesh.started(seats);
    assertThat(acknowledgedInACut(mesh, meet, firstAccuser)).isEqualTo(4);

    mesh.pass(PROMISED_MILLIS);

    assertThat(freshWithout(mesh.seats(3, seats), PREFIX)).isEmpty();
  }

  /** The cut ends before anyone has turned stale. */
  @Test
  void nobodyIsFreshWithoutALiftOfOneSideOfACutOfEightSeconds() {
    var larger = ScriptedMesh.started(17);
    post(larger.seats(3, 7), Kind.ATTACK, PREFIX, 100);
    larger.pass(PROMISED_MILLIS);
    Runnable heal = bridge(larger, 11);
    List<Outcome> cleared = post(larger.seats(7, 11), Kind.CLEAR, PREFIX, 100);
    long cutMillis = larger.meshMillis();
    larger.await(() -> cleared.size() == 4, 4_000);
    long dueMillis = larger.meshMillis() + PROMISED_MILLIS;
    assertThat(cleared).hasSize(4).allMatch(Outcome.Acknowledged.class::isInstance);

    larger.pass(cutMillis + 8_000 - larger.meshMillis());
    heal.run();
    larger.pass(dueMillis - larger.meshMillis());

    assertThat(blocking(larger.seats(3, 17), PREFIX)).noneMatch(ScriptedMesh::isFresh);
  }

  /** Four seats accuse, which is a quorum. */
  private static long acknowledgedInACut(ScriptedMesh mesh, int meet, int firstAccuser) {
    bridge(mesh, meet);
    mesh.pass(2 * PROMISED_MILLIS);
    List<Outcome> outcomes =
        post(mesh.seats(firstAccuser, firstAccuser + 4), Kind.ATTACK, PREFIX, 100);
    mesh.await(() -> outcomes.size() == 4, PROMISED_MILLIS);
    return outcomes.stream().filter(Outcome.Acknowledged.class::isInstance).count();
  }

  /** Seats 0 to 2 are the liars, and the sides meet at that seat. */
  private static Runnable bridge(ScriptedMesh mesh, int meet) {
    Colluders.of(mesh, mesh.seats(0, 3))
        .hide((to, log, _) -> log >= 3 && (log < meet) != (to.number() < meet));
    return mesh.separate(mesh.seats(3, meet), mesh.seats(meet, mesh.members().size()));
  }
}
