package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.Hash;
import repmesh.core.decision.state.State;
import repmesh.core.gossip.GossipMessage;
import repmesh.core.host.Timing;
import repmesh.core.log.Sections;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.testing.Attacks;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

class CertificateCostTest {
  @Test
  void certificatesAreEncodedOnceForBothFolders() {
    var mesh = TestMesh.ready(4, 1);
    Attacks.block(mesh, 1);
    mesh.run(1_000);

    assertThat(mesh.node(0).data().load("certificates-0"))
        .isNotEmpty()
        .isSameAs(mesh.node(0).besideKey().load("certificates-0"));
  }

  /** So many seats save every 1.8 s, and with that delay several claims are tips at any time. */
  @Test
  void aBusyNodeSavesAndServesOneCertificateForAllTipsAndLosesNoMoreInAPowerCut() {
    var story = new Story(60, 1);
    story.mesh.delay(40);
    story.mesh.nodes().forEach(each -> each.core().pace().set(500));
    TestNode node = story.mesh.node(0);
    for (int i = 0; i < 50; i++) {
      for (int seat = 0; seat < Math.min(60, 12 * i); seat++) {
        story.mesh.node(seat).post(null, Story.verdict(Kind.ATTACK, Story.prefix(i)));
      }
      story.mesh.run(100);
    }
    long savedMillis = story.mesh.nowMillis() - 2_000;
    List<Prefix> saved =
        node.changes().stream()
            .filter(change -> change.to() == State.BLOCK && change.atMillis() < savedMillis)
            .map(TestNode.Change::prefix)
            .toList();
    Vote vote = node.core().sections().get(Sections.Tag.CERTIFICATION, Vote::read);
    assertThat(Objects.requireNonNull(vote).named()).hasSizeGreaterThan(1);

    var served = new AtomicInteger();
    story.mesh.filter((from, _, frame) -> {
      served.addAndGet(from == 0 && MessageType.of(frame) == MessageType.CERTIFICATE ? 1 : 0);
      return true;
    });
    node.core().receive(1, new ClaimMessage.AskCertificates(List.of()).toFrame());
    assertThat(served).hasValue(1);

    story.mesh.cut(seat -> seat == 0);
    node.cutPower();
    var slot = new ByteReader(Objects.requireNonNull(node.data().load("certificates-0")));
    var _ = slot.number();
    assertThat(slot.list(Vote.MAX_REFS, ClaimMessage.Certificate::read)).hasSize(1);
    story.mesh.nodes().stream().skip(1).forEach(TestNode::kill);
    node.start();
    story.mesh.run(2 * Timing.PROMISE_MILLIS);

    assertThat(saved).hasSizeGreaterThan(15).allMatch(it -> node.stateOf(it) == State.BLOCK);
  }

  /** Seats differ on the progress, so a claim that has it mostly needs a second round. */
  @Test
  void claimsOfBlocksInALateMeshJoinTheTipsWithoutAProgress() {
    var story = new Story(16, 1);
    story.mesh.delay(400);
    var claims = new TreeMap<ClaimId, Claim>();
    story.mesh.filter((_, to, frame) -> {
      if (to == 0 && MessageType.of(frame) == MessageType.CLAIM) {
        var body = new ByteReader(Arrays.copyOfRange(frame, 1, frame.length));
        Claim claim = ClaimMessage.SignedClaim.read(body).claim();
        claims.put(claim.id(), claim);
      }
      return true;
    });

    for (int i = 0; i < 100; i++) {
      story.say(Kind.ATTACK, Story.prefix(i), 0, 16);
    }

    assertThat(claims.size()).isGreaterThan(30);
    assertThat(
            claims.values().stream()
                .filter(claim -> claim.findings().getFirst() instanceof Finding.Progress)
                .count())
        .isLessThan(claims.size() / 5);
  }

  /** Each post comes as the heartbeat falls due, and its page takes a while to sync. */
  @Test
  void noHeartbeatGoesBesideAPageThatIsBeingSynced() {
    var mesh = TestMesh.ready(4, 1);
    TestNode author = mesh.node(0);
    author.takeForEachSync(100);
    var bare = new ArrayList<Long>();
    mesh.filter((from, to, frame) -> {
      if (from == 0 && to == 1 && MessageType.of(frame) == MessageType.RELAY) {
        var body = new ByteReader(Arrays.copyOfRange(frame, 1, frame.length));
        author.core().itemsOf(GossipMessage.Relay.read(body)).stream()
            .filter(item -> item.page() == null && item.signed().reporter() == 0)
            .forEach(item -> bare.add(item.signed().head().number()));
      }
      return true;
    });

    for (int page = 0; page < 30; page++) {
      author.post(null, Story.verdict(Kind.ATTACK, Story.prefix(page)));
      mesh.run(670);
    }

    assertThat(bare).noneMatch(lastPage -> lastPage > 1);
  }

  @Test
  void claimsOfOneTurnAreInTheOrderOfTheirHashesBytes() {
    var random = new Random(1);
    for (int i = 0; i < 1_000; i++) {
      byte[] one = new byte[32];
      random.nextBytes(one);
      byte[] other = one.clone();
      other[random.nextInt(32)] = (byte) random.nextInt();
      other[random.nextInt(32)] = (byte) random.nextInt();

      assertThat(Integer.signum(idOf(one).compareTo(idOf(other))))
          .isEqualTo(Integer.signum(Arrays.compare(one, other)));
    }
  }

  private static ClaimId idOf(byte[] hash) {
    return new ClaimId(1, Hash.read(new ByteReader(hash)));
  }
}
