package repmesh.core.replication.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.KeyRetention;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

class WitnessAuditTest {

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWitnessThatGivesReceiptsAndNoPagesIsNamed(boolean answers) {
    TestMesh mesh = TestMesh.ready(5, 1);
    Reads.write(mesh, 0, 1, 5);
    withhold(mesh, 3, answers);

    mesh.run(90_000);

    assertThat(complaints(mesh)).singleElement().asString().startsWith("sensor-3 ");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void soIsOneWhoseReceiptsAreLate(int dead) {
    TestMesh mesh = TestMesh.ready(6, 1);
    mesh.nodes().subList(6 - dead, 6).forEach(TestNode::kill);
    mesh.node(3).takeForEachSync(1_500);
    withhold(mesh, 3, false);

    for (int second = 1; second <= 150; second++) {
      var _ = mesh.node(0).post(null, Reads.verdict(second));
      mesh.run(1_000);
    }

    assertThat(complaints(mesh)).singleElement().asString().startsWith("sensor-3 ");
  }

  @Test
  void witnessesThatAreDeadPausedWipedOrHaveArchivedAreNot() {
    TestMesh mesh = TestMesh.ready(7, 3);
    Reads.write(mesh, 0, 1, 20);
    mesh.nodes().forEach(TestNode::kill);
    mesh.run(KeyRetention.MILLIS);
    mesh.node(1).data().archive(0, 16);
    mesh.nodes().forEach(TestNode::start);
    mesh.run(Reads.FINAL_MILLIS);
    Reads.write(mesh, 0, 21, 22);
    mesh.run(60_000);

    mesh.node(2).kill();
    mesh.node(3).pause(80_000);
    Reads.wipe(mesh.node(4));
    mesh.run(120_000);

    assertThat(mesh.node(0).core().status().counts().get("spot_checks")).isGreaterThan(10);
    assertThat(complaints(mesh)).isEmpty();
  }

  private static void withhold(TestMesh mesh, int witness, boolean answers) {
    mesh.filter((from, to, frame) -> {
      boolean isAsked = to == witness && MessageType.of(frame) == MessageType.ASK_PROOF;
      if (isAsked && answers) {
        mesh.inject(
            to,
            from,
            new Proof(
                AskProof.read(Reads.body(frame)).id(), List.of(), List.of(), List.of(), 1_000, 0));
      }
      return !isAsked;
    });
  }

  private static List<String> complaints(TestMesh mesh) {
    return mesh.node(0).warnings().stream().filter(it -> it.contains("does not show")).toList();
  }
}
