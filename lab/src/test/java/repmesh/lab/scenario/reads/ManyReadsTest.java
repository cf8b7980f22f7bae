package repmesh.lab.scenario.reads;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.TRUTH;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import repmesh.core.replication.read.Reading;
import repmesh.core.wire.MessageType;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.scenario.Tampering;
import repmesh.lab.sim.world.SimulatedMachine;

/** A client with a read token asks 300 times at once. */
class ManyReadsTest {
  @Test
  void howeverManyReadsComeANodeAsksOnlySoManyQuestionsAndAnswersEach() {
    var mesh = ScriptedMesh.started(64);
    SimulatedMachine author = mesh.seat(0);
    mesh.acknowledges(author, 1);
    SimulatedMachine reader = mesh.allBut(mesh.witnessesOf(author)).getLast();
    AtomicInteger questions =
        Tampering.count(List.of(reader), MessageType.ASK_PROOF, MessageType.ASK_MARK);
    var readings = new ArrayList<Reading>();

    for (int read = 0; read < 300; read++) {
      reader.ask(node -> node.read(author.number(), 1, 1, false, readings::add));
    }
    mesh.pass(1_000);

    assertThat(questions).as("questions in the first second").hasValueLessThan(2_400);
    assertThat(mesh.await(() -> readings.size() == 300, 14_000)).isTrue();
    assertThat(readings)
        .contains(TRUTH)
        .allMatch(it -> it.equals(TRUTH) || it.toString().contains("too many reads"));
    assertThat(mesh.read(reader, author, 1, 1, false)).isEqualTo(TRUTH);
  }
}
