package repmesh.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;
import repmesh.core.testing.Attacks;
import repmesh.core.testing.FakeSigner;
import repmesh.core.testing.TestMesh;
import repmesh.core.wire.MessageType;

/** A roster is forced, and the blocks are only at a survivor whose claims are slow to come. */
class SlowSurvivorTest {
  @ParameterizedTest
  @CsvSource({"7, true, 120000", "11, true, 45000", "7, false, 25000"})
  void theClosingWaitsForThem(int seats, boolean showsACertificate, long slowMillis) {
    var mesh = TestMesh.ready(seats, 1);
    List<Prefix> blocked = IntStream.range(1, 4).mapToObj(it -> Attacks.block(mesh, it)).toList();
    forceWithOneSurvivor(
        mesh,
        showsACertificate
            ? Set.of(MessageType.CLAIMS)
            : Set.of(MessageType.CLAIMS, MessageType.CERTIFICATE));

    mesh.run(slowMillis);
    assertThat(mesh.node(seats).core().rosterWaitsFor()).contains("the blocks of sensor-0");
    mesh.filter((_, _, _) -> true);

    mesh.awaitAll(20_000, node -> Attacks.isFresh(node) && node.core().rosterWaitsFor() == null);
    for (Prefix prefix : blocked) {
      assertThat(mesh.running()).allMatch(node -> node.stateOf(prefix) == State.BLOCK);
    }
  }

  @Test
  void aSeatThatProvesNoneHoldsItUpForHalfAMinuteOnly() {
    var mesh = TestMesh.ready(7, 1);
    Attacks.block(mesh, 1);
    forceWithOneSurvivor(mesh, Set.of(MessageType.CLAIMS, MessageType.CERTIFICATE));

    mesh.awaitAll(45_000, node -> node.core().rosterWaitsFor() == null);
  }

  private static void forceWithOneSurvivor(TestMesh mesh, Set<MessageType> lost) {
    int seats = mesh.nodes().size();
    mesh.run(10_000);
    Roster next = mesh.founders().roster();
    for (int seat = 1; seat < seats; seat++) {
      mesh.node(seat).kill();
      next = next.rotate("sensor-" + seat, FakeSigner.numbered(seats + seat - 1).key());
    }
    SignedRoster forced = TestMesh.signForced(next);
    mesh.filter((from, _, frame) -> from != 0 || !lost.contains(MessageType.of(frame)));
    mesh.node(0).core().enrol(forced, _ -> {});
    IntStream.range(seats, 2 * seats - 1).forEach(key -> mesh.add(key, forced, null).start());
  }
}
