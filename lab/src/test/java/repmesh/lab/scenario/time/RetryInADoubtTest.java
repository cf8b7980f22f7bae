package repmesh.lab.scenario.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.Outcome;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;

/** A node whose clock jumps ahead is stale for a round trip, and keeps the requests that wait. */
class RetryInADoubtTest {
  @Test
  void aRetryIsNotToldThatNothingWasLoggedWhileItsFirstTryStillWaits() {
    ScriptedMesh mesh = ScriptedMesh.started(7);
    SimulatedMachine machine = mesh.seat(0);
    List<Entry> entries = List.of(Entry.confirmation(Prefix.parse("192.0.2.0/24"), false));
    var outcomes = new ArrayList<Outcome>();

    machine.ask(node -> {
      node.post(entries, "key", outcomes::add);
      machine.setClockError(60_000);
      node.post(entries, "key", outcomes::add);
    });
    mesh.pass(5_000);

    assertThat(outcomes)
        .containsExactly(new Outcome.NotFresh(true), new Outcome.Acknowledged(1, 1));
  }
}
