package repmesh.core.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.testing.Attacks.awaitReadyWith;
import static repmesh.core.testing.Attacks.block;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.Hash;
import repmesh.core.gossip.PageSigner;
import repmesh.core.gossip.RelayFrames;
import repmesh.core.host.Signatures;
import repmesh.core.log.ForkProof;
import repmesh.core.log.Head;
import repmesh.core.log.Page;
import repmesh.core.log.SignedHead;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.Key;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;
import repmesh.core.status.Condition;
import repmesh.core.testing.FakeSigner;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

class MemberRecordsTest {
  private static final int GUEST = Reporter.FIRST_GUEST;

  @Test
  void anInvitationSpreadsWithinASecondAndItsGuestGetsEveryBlock() {
    var mesh = TestMesh.ready(7, 1);
    Prefix blocked = block(mesh, 1);
    var invited = new ArrayList<Invitation>();
    mesh.node(0).core().invite(FakeSigner.numbered(GUEST).key(), "guest", invited::add);
    mesh.awaitAll(1_000, node -> !invited.isEmpty() && node.core().directory().find(GUEST) != null);
    mesh.add(GUEST, mesh.founders(), invited.getFirst()).start();
    awaitReadyWith(mesh, blocked);
  }

  @Test
  void aForkProofSpreadsWithinASecondAndOneDiskRestoresIt() {
    var mesh = TestMesh.ready(7, 2);
    mesh.inject(6, 0, update(new MemberRecord(null, fork(mesh, 6, 6))));
    mesh.awaitAll(1_000, node -> forkers(node).equals(List.of(6)));
    mesh.run(500);
    mesh.nodes().forEach(TestNode::cutPower);
    mesh.nodes().stream().filter(node -> node.number() != 3).forEach(node -> node.data().wipe());
    mesh.nodes().forEach(TestNode::start);
    mesh.awaitAll(1_000, node -> forkers(node).equals(List.of(6)));
  }

  @Test
  void aRecordWhoseAnnouncementWasLostStillSpreads() {
    var mesh = TestMesh.ready(7, 3);
    mesh.filter((_, _, frame) -> MessageType.of(frame) != MessageType.MEMBERSHIP_DIGEST);
    mesh.inject(6, 0, update(new MemberRecord(null, fork(mesh, 6, 6))));
    mesh.run(2_000);
    assertThat(forkers(mesh.node(1))).isEmpty();
    mesh.filter((_, _, _) -> true);
    mesh.awaitAll(2_000, node -> forkers(node).equals(List.of(6)));
  }

  @Test
  void aForgedProofBrandsNobodyAndCostsItsSender() {
    var mesh = TestMesh.ready(7, 4);
    mesh.inject(6, 0, update(new MemberRecord(null, fork(mesh, 2, 6))));
    mesh.run(1_000);
    assertThat(mesh.running()).allMatch(node -> forkers(node).isEmpty());
    assertThat(mesh.node(0).core().status().counts()).containsKey("forgeries");
  }

  @Test
  void aPlaceThatIsGivenToTwoKeysBrandsOnlyTheForkerAndKeepsNobodyAsking() {
    var mesh = TestMesh.ready(7, 5);
    var founders = new Directory(mesh.founders().roster());
    Invitation honest =
        founders.invite(FakeSigner.numbered(0), FakeSigner.numbered(100).key(), "one");
    Invitation twin =
        founders.invite(FakeSigner.numbered(0), FakeSigner.numbered(101).key(), "other");
    mesh.filter((_, _, frame) -> MessageType.of(frame) != MessageType.PLACES);
    mesh.inject(0, 1, update(new MemberRecord(honest, null)));
    for (int seat : List.of(0, 2, 3, 4, 5, 6)) {
      mesh.inject(seat == 0 ? 2 : 0, seat, update(new MemberRecord(twin, fork(mesh, GUEST, 101))));
    }
    mesh.run(2_000);
    var sent = EnumSet.noneOf(MessageType.class);
    mesh.filter((_, _, frame) -> {
      sent.add(Objects.requireNonNull(MessageType.of(frame)));
      return MessageType.of(frame) != MessageType.PLACES;
    });
    mesh.run(5_000);
    assertThat(forkers(mesh.node(1))).isEmpty();
    assertThat(forkers(mesh.node(2))).containsExactly(GUEST);
    assertThat(sent).doesNotContain(MessageType.ASK_MEMBERSHIP);

    mesh.filter((_, _, _) -> true);
    mesh.run(10_000);
    for (TestNode node : mesh.running()) {
      assertThat(node.core().directory().get(GUEST).key()).isEqualTo(twin.key());
      assertThat(forkers(node)).containsExactly(GUEST);
    }
    assertThat(mesh.running())
        .noneMatch(node -> node.core().status().counts().containsKey("forgeries"));
  }

  /** A lying sponsor keeps the two logs a page apart, so each side seems to lack the other's. */
  @Test
  void twoKeysThatWriteInOnePlaceSetNoHonestNodeAgainstAnother() {
    var mesh = TestMesh.ready(17, 1);
    Roster roster = mesh.founders().roster();
    for (TestNode node : mesh.running()) {
      Key twin = FakeSigner.numbered(100 + node.number() % 2).key();
      Invitation invitation = new Directory(roster).invite(FakeSigner.numbered(0), twin, "twin");
      mesh.inject(0, node.number(), update(new MemberRecord(invitation, null)));
    }
    mesh.run(11_000);
    var twins = List.of(new PageSigner(roster, GUEST, 100), new PageSigner(roster, GUEST, 101));
    var pulls = new AtomicInteger();
    mesh.filter((_, _, frame) -> {
      pulls.addAndGet(MessageType.of(frame) == MessageType.PULL ? 1 : 0);
      return true;
    });

    for (int step = 0; step < 60; step++) {
      int side = step % 2;
      Page page = twins.get(side).next(mesh.nowMillis(), List.of(PageSigner.accusation(step)));
      mesh.running().stream()
          .filter(node -> node.number() % 2 == side)
          .forEach(node -> mesh.inject(0, node.number(), RelayFrames.of(page)));
      mesh.run(500);
      assertThat(mesh.running()).allMatch(node -> node.core().condition() == Condition.FRESH);
    }

    assertThat(pulls.get())
        .as("twice a page for each pair with different keys")
        .isBetween(1, 2 * 60 * 8 * 9);
    assertThat(mesh.running())
        .allMatch(node -> forkers(node).isEmpty())
        .noneMatch(node -> node.core().status().counts().containsKey("forgeries"));
  }

  @Test
  void moreRecordsThanFitAFrameOrAValueSpreadAndAreSaved() {
    var mesh = new TestMesh(80, 6, Rules.DEFAULT);
    mesh.nodes().stream().skip(3).forEach(TestNode::kill);
    var directory = new Directory(mesh.founders().roster());
    for (int i = 0; i < 640; i++) {
      Invitation invitation =
          directory.invite(
              FakeSigner.numbered(i / 8), FakeSigner.numbered(GUEST + i).key(), "guest-" + i);
      directory = directory.with(List.of(invitation));
      mesh.inject(2, 0, update(new MemberRecord(invitation, null)));
    }
    mesh.awaitAll(1_000, node -> node.core().directory().invitations().size() == 640);
    mesh.run(500);
    mesh.node(1).cutPower();
    mesh.node(1).start();
    assertThat(mesh.node(1).core().directory().invitations()).hasSize(640);
  }

  private static List<Integer> forkers(TestNode node) {
    return node.core().status().forked();
  }

  private static Message update(MemberRecord record) {
    return new MembershipMessage.Update(null, null, List.of(record));
  }

  private static ForkProof fork(TestMesh mesh, int reporter, int key) {
    var signatures =
        new Signatures(
            mesh.founders().roster().meshId(), FakeSigner.numbered(key), FakeSigner.VERIFIER);
    IntFunction<SignedHead> line =
        salt ->
            SignedHead.sign(
                signatures,
                reporter,
                mesh.nowMillis(),
                new Head(1, Hash.of(new byte[salt])),
                Hash.NONE);
    return new ForkProof(line.apply(1), line.apply(2), null);
  }
}
