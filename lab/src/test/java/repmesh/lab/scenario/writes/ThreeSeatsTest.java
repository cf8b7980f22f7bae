package repmesh.lab.scenario.writes;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.SAID;
import static repmesh.lab.scenario.ScriptedMesh.accuse;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.replication.Outcome;
import repmesh.core.replication.read.Reading;
import repmesh.core.status.Condition;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;

/** Only in a mesh of 3 is a majority fewer copies than an acknowledgement takes. */
class ThreeSeatsTest {
  private final ScriptedMesh mesh = ScriptedMesh.started(3);
  private final SimulatedMachine author = mesh.seat(0);
  private final SimulatedMachine third = mesh.seat(2);

  @ParameterizedTest
  @ValueSource(ints = {0, 300, 700, 1_100, 60_000, 600_000})
  void anAcknowledgementAfterACutCoversThePagesThatWereSignedDuringIt(int moreMillis) {
    assertThat(mesh.post(author, SAID, null)).isEqualTo(new Outcome.Acknowledged(1, 1));
    Runnable heal = mesh.cut(List.of(third));
    assertThat(mesh.post(author, SAID, null)).isInstanceOf(Outcome.NotDurable.class);
    mesh.pass(5_000 + moreMillis);
    heal.run();
    assertThat(mesh.post(author, SAID, null)).isEqualTo(new Outcome.Acknowledged(3, 3));

    for (SimulatedMachine lost : List.of(author, mesh.seat(1))) {
      lost.losePower();
      lost.disk().damage(1);
      lost.start();
    }
    mesh.pass(15_000);

    assertThat(mesh.post(author, SAID, "key")).isEqualTo(new Outcome.Acknowledged(4, 4));
    var readings = new ArrayList<Reading>();
    third.ask(node -> node.read(author.number(), 1, 10, false, readings::add));
    mesh.await(() -> !readings.isEmpty(), 30_000);
    assertThat(readings.getFirst())
        .isInstanceOfSatisfying(Reading.Entries.class, it -> assertThat(it.entries()).hasSize(4));
  }

  @Test
  void twoOfThreeAcknowledgeNothingAndKeepTheirBlocks() {
    assertThat(mesh.post(author, SAID, null)).isEqualTo(new Outcome.Acknowledged(1, 1));
    assertThat(mesh.post(mesh.seat(1), SAID, null)).isEqualTo(new Outcome.Acknowledged(1, 1));
    accuse(mesh.seats(0, 2), SAID.prefix());
    mesh.pass(400);
    third.kill();
    mesh.pass(1_000);
    mesh.pass(60_000);

    assertThat(mesh.post(author, SAID, null)).isInstanceOf(Outcome.NotDurable.class);
    assertThat(author.core().blocks()).hasSize(1);
    assertThat(author.core().condition()).isEqualTo(Condition.FRESH);
  }
}
