package repmesh.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import repmesh.core.roster.Invitation;
import repmesh.core.testing.FakeSigner;
import repmesh.core.testing.TestMesh;

class LostInvitationTest {
  @Test
  void aConfirmedInvitationOutlivesItsSponsorsDisk() {
    TestMesh mesh = TestMesh.ready(4, 1);
    var confirmed = new ArrayList<Invitation>();
    mesh.cut(seat -> seat == 0);
    mesh.node(0).core().invite(FakeSigner.numbered(99).key(), "guest", confirmed::add);
    mesh.run(3_000);
    mesh.node(0).kill();
    mesh.node(0).data().wipe();

    mesh.heal();
    mesh.node(0).start();
    mesh.run(20_000);

    assertThat(confirmed).allMatch(it -> mesh.node(0).core().directory().find(it.key()) != null);
  }

  @Test
  void oneThatIsRepeatedAfterTheCutIsConfirmed() {
    TestMesh mesh = TestMesh.ready(4, 1);
    var confirmed = new ArrayList<Invitation>();
    mesh.cut(seat -> seat == 0);
    mesh.node(0).core().invite(FakeSigner.numbered(99).key(), "guest", _ -> {});
    mesh.run(15_000);
    mesh.heal();
    mesh.run(10_000);

    mesh.node(0).core().invite(FakeSigner.numbered(99).key(), "guest", confirmed::add);
    mesh.run(1_000);

    assertThat(confirmed).hasSize(1);
  }

  @Test
  void aWipedSponsorDoesNotGiveAgainThePlaceOfOneThatFailed() {
    TestMesh mesh = TestMesh.ready(5, 1);
    mesh.cut(seat -> seat < 2);
    mesh.node(0).core().invite(FakeSigner.numbered(98).key(), "first", _ -> {});
    mesh.run(3_000);
    mesh.node(1).kill();
    mesh.node(0).kill();
    mesh.node(0).data().wipe();
    mesh.heal();
    mesh.node(0).start();
    mesh.run(15_000);
    var confirmed = new ArrayList<Invitation>();
    mesh.node(0).core().invite(FakeSigner.numbered(99).key(), "second", confirmed::add);
    mesh.run(2_000);

    mesh.node(1).start();
    mesh.run(10_000);

    assertThat(mesh.nodes())
        .allMatch(node -> node.core().directory().find(confirmed.getFirst().key()) != null);
  }
}
