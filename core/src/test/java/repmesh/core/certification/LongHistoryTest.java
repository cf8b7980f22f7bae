package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.ByteReader;
import repmesh.core.log.entry.Kind;
import repmesh.core.testing.Attacks;
import repmesh.core.testing.Bursts;
import repmesh.core.testing.TestMesh;
import repmesh.core.wire.MessageType;

class LongHistoryTest {
  private final TestMesh mesh = TestMesh.ready(7, 1);

  /** Small answers, as those that a busy node gets all the time, used to shrink its batches. */
  @Test
  void aNodeThatHasMissedManySmallClaimsAsksForThemInLargeBatches() {
    mesh.cut(node -> node == 6);
    for (int burst = 0; burst < 40; burst++) {
      Bursts.post(mesh, Kind.ATTACK, 100, Bursts.prefixes(200 * burst, 200), 0, 1);
      mesh.run(500);
    }
    var batches = new ArrayList<Integer>();
    mesh.filter((from, _, frame) -> {
      if (from == 6 && MessageType.of(frame) == MessageType.ASK_CLAIMS) {
        var in = new ByteReader(frame);
        in.skip(1);
        batches.add(ClaimMessage.AskClaims.read(in).batchBytes());
      }
      return true;
    });
    mesh.delay(150);
    mesh.heal();

    mesh.await(10_000, () -> Attacks.isFresh(mesh.node(6)));

    assertThat(batches).isNotEmpty().allMatch(bytes -> bytes >= 32 << 10);
  }
}
