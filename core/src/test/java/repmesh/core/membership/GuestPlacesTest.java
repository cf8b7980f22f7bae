package repmesh.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.guest.PlaceMessage;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.read.Reading;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.Key;
import repmesh.core.roster.Reporter;
import repmesh.core.testing.FakeSigner;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

/** Seat 0 is captured, and gives its guest's place to a second key. */
class GuestPlacesTest {
  private static final int GUEST = Reporter.FIRST_GUEST;
  private static final Key OWNER = FakeSigner.numbered(GUEST).key();

  private final TestMesh mesh = TestMesh.ready(7, 1);
  private final Invitation twin =
      new Directory(mesh.founders().roster())
          .invite(FakeSigner.numbered(0), FakeSigner.numbered(101).key(), "other");

  @BeforeEach
  void aGuestHasWritten() {
    var invited = new ArrayList<Invitation>();
    mesh.node(0).core().invite(OWNER, "shop", invited::add);
    mesh.await(2_000, () -> !invited.isEmpty());
    TestNode guest = mesh.add(GUEST, mesh.founders(), invited.getFirst());
    guest.start();
    mesh.run(15_000);
    var _ =
        guest.post(
            null, new Entry(Kind.ATTACK, Prefix.parse("198.51.100.0/24"), Category.SCAN, 80));
    mesh.run(15_000);
    guest.kill();
    mesh.filter((from, _, _) -> from != 0);
  }

  @Test
  void aNodeThatLostItsDataKeepsThePlaceEvenInACut() {
    TestNode node = mesh.node(1);
    node.kill();
    node.data().wipe();
    mesh.cut(number -> number < 2);
    node.start();
    mislead(node);
    mesh.run(5_000);

    assertThat(node.core().directory().get(GUEST).key()).isEqualTo(OWNER);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void nodesThatLostBothFoldersAndHeardTheThiefFirstGetTheLogBack(int count) {
    List<TestNode> misled = mesh.nodes().subList(1, 1 + count);
    mesh.filter((_, _, _) -> false);
    for (TestNode node : misled) {
      node.kill();
      node.data().wipe();
      node.besideKey().wipe();
      node.start();
      mislead(node);
    }
    mesh.run(500);
    assertThat(misled).allMatch(node -> node.core().directory().find(twin.key()) != null);

    mesh.filter((from, _, _) -> from != 0);
    mesh.awaitAll(10_000, node -> node.core().directory().find(OWNER) != null);
    mesh.run(40_000);

    for (TestNode node : misled) {
      var read = node.read(GUEST, 1, 1, true);
      mesh.await(10_000, () -> !read.isEmpty());
      assertThat(read).isEqualTo(readAt(mesh.node(6)));
    }
    mesh.cut(number -> number == 1);
    mesh.node(1).cutPower();
    mesh.node(1).start();
    assertThat(mesh.node(1).core().directory().get(GUEST).key()).isEqualTo(OWNER);
  }

  @Test
  void theThiefsWordThatItsKeyIsSettledSettlesNothing() {
    TestNode node = mesh.node(1);
    node.kill();
    node.data().wipe();
    node.besideKey().wipe();
    mesh.filter((from, _, frame) -> MessageType.of(frame) != MessageType.PLACES);
    node.start();
    mesh.await(5_000, () -> node.core().directory().find(GUEST) != null);

    for (int i = 0; i < 100; i++) {
      mesh.inject(0, 1, new PlaceMessage.Places(List.of(twin, twin), List.of(twin)));
      mesh.run(200);
      assertThat(node.core().directory().get(GUEST).key()).isEqualTo(OWNER);
    }
  }

  @Test
  void aWipeMakesNoSeatForgetAPlaceThatIsNotSettledYet() {
    Key second = FakeSigner.numbered(102).key();
    mesh.filter((_, _, frame) -> MessageType.of(frame) != MessageType.PLACES);
    mesh.node(0).core().invite(second, "second", _ -> {});
    mesh.run(3_000);
    TestNode node = mesh.node(1);
    node.cutPower();
    node.data().wipe();
    mesh.cut(number -> number == 1);
    node.start();

    assertThat(node.core().directory().find(second)).isNotNull();
  }

  private List<Reading> readAt(TestNode node) {
    List<Reading> read = node.read(GUEST, 1, 1, true);
    mesh.await(10_000, () -> !read.isEmpty());
    assertThat(read.toString()).contains("198.51.100.0/24");
    return read;
  }

  private void mislead(TestNode node) {
    mesh.inject(
        0,
        node.number(),
        new MembershipMessage.Update(null, null, List.of(new MemberRecord(twin, null))));
  }
}
