package repmesh.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import repmesh.core.host.Signatures;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.testing.FakeSigner;
import repmesh.core.testing.TestMesh;
import repmesh.core.wire.MessageType;

/** Seat 0 has links to seats 1 and 2 alone, and seat 1 lies. */
class DetoursTest {
  private static final Entry VERDICT =
      new Entry(Kind.ATTACK, Prefix.v4(0x2d000001, 32), Category.SCAN, 80);

  private final TestMesh mesh = TestMesh.ready(7, 3);

  @BeforeEach
  void cutMostLinks() {
    mesh.connect((one, other) -> Math.min(one, other) > 0 || Math.max(one, other) <= 2);
    mesh.run(15_000);
  }

  @Test
  void aSeatThatPassesNothingOnIsGoneAround() {
    mesh.filter((from, _, frame) -> from != 1 || MessageType.of(frame) != MessageType.FORWARD);

    for (int seq = 1; seq <= 20; seq++) {
      List<Outcome> outcome = mesh.node(0).post(null, VERDICT);
      mesh.await(5_000, () -> !outcome.isEmpty());
      assertThat(outcome).containsExactly(new Outcome.Acknowledged(seq, seq));
    }
  }

  @Test
  void itCannotMakeUpTheReceiptsOfOthers() {
    mesh.filter((_, _, frame) -> MessageType.of(frame) != MessageType.FORWARD);
    List<Outcome> outcome = mesh.node(0).post(null, VERDICT);
    mesh.run(2_000);

    byte[] receipt =
        new Receipt(mesh.node(1).core().lastPage(0).head(), Receipt.Synced.COPY_AND_MARK).toFrame();
    for (int seat = 3; seat < 7; seat++) {
      byte[] signed =
          Signatures.message(
              mesh.founders().roster().meshId(),
              Signatures.Use.FORWARD,
              Forward.subject(seat, mesh.nowMillis(), receipt));
      mesh.inject(
          1,
          0,
          new Forward(
              seat, mesh.nowMillis(), receipt, FakeSigner.numbered(1).sign(signed), List.of()));
    }
    mesh.run(3_000);

    assertThat(outcome).singleElement().isInstanceOf(Outcome.NotDurable.class);
  }
}
