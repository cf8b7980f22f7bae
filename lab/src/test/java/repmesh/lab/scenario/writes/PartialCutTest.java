package repmesh.lab.scenario.writes;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.PROMISED_MILLIS;
import static repmesh.lab.scenario.ScriptedMesh.SAID;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.replication.Outcome;
import repmesh.core.roster.Rules;
import repmesh.lab.scenario.ScriptedMesh;

class PartialCutTest {
  /** Two of eight seats are down, and only one seat keeps its links to two others. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aBusyAuthorIsAcknowledgedOnceItHasFoundTheBridge(int bridge) {
    var mesh = ScriptedMesh.of(8, 4, Rules.DEFAULT, ScriptedMesh.physics(2, 2, 5, 10), 1);
    mesh.start(mesh.seats(0, 6));
    mesh.pass(20_000);
    var near = new ArrayList<>(mesh.seats(0, 4));
    near.remove(bridge);
    mesh.separate(near, mesh.seats(4, 6));
    var due = new ArrayList<List<Outcome>>();
    for (int millis = 0; millis < 16_000; millis += 100) {
      List<Outcome> outcome = ScriptedMesh.post(mesh.seats(0, 1), List.of(SAID));
      if (millis >= PROMISED_MILLIS) {
        due.add(outcome);
      }
      mesh.pass(100);
    }
    mesh.pass(5_000);

    assertThat(due).map(List::getFirst).hasOnlyElementsOfType(Outcome.Acknowledged.class);
  }
}
