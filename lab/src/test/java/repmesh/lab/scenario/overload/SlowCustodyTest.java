package repmesh.lab.scenario.overload;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.accuse;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.read.Reading;
import repmesh.lab.scenario.ScriptedMesh;

/** The simulator charges nothing for work, so slow links stand for the queues of busy nodes. */
class SlowCustodyTest {
  private static final Prefix ATTACKER = Prefix.v4(50 << 24, 24);

  private final ScriptedMesh mesh = ScriptedMesh.started(11);

  @Test
  void aLogCanBeReadThroughAnotherNode() {
    accuse(mesh.seats(1, 2), ATTACKER);
    slowDown(700);
    var readings = new ArrayList<Reading>();
    mesh.seat(0).ask(node -> node.read(1, 1, 1, false, readings::add));
    mesh.pass(20_000);

    assertThat(readings).singleElement().isInstanceOf(Reading.Entries.class);
  }

  private void slowDown(int millis) {
    mesh.world().network().setSlower(millis);
    mesh.pass(20_000);
  }
}
