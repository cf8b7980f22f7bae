package repmesh.core.membership;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.Hash;
import repmesh.core.log.Head;
import repmesh.core.log.StoredPage;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.membership.MembershipMessage.Update;
import repmesh.core.replication.read.Reading;
import repmesh.core.roster.SignedRoster;
import repmesh.core.testing.MemoryFolder;
import repmesh.core.testing.TestMesh;
import repmesh.testing.KnownBug;

/**
 * Seat 0 is retired, and its second page was never acknowledged. Each half of the others begins the
 * term from a closing of its own. Over slow links that race is rare, so the test signs both proofs.
 */
class TwoClosingsTest {
  private final TestMesh mesh = TestMesh.ready(7, 1);
  private final SignedRoster next = TestMesh.sign(mesh.founders().roster().retire("sensor-0"));

  @Test
  void ifTheyAgreeOnItsLogThatHasAnEnd() {
    assertThat(readsAfterClosings(false)).hasOnlyElementsOfType(Reading.Entries.class);
  }

  @Test
  @KnownBug("two-closings")
  void andSoItHasIfOnlyOneTakesTheLatePageIn() {
    assertThat(readsAfterClosings(true)).hasOnlyElementsOfType(Reading.Entries.class);
  }

  private List<Reading> readsAfterClosings(boolean differ) {
    post(1);
    mesh.awaitAll(15_000, node -> node.core().finalHead(0).number() == 1);
    Head first = mesh.node(0).core().finalHead(0);
    mesh.cut(seat -> seat < 2);
    post(2);
    mesh.run(2_000);
    byte[] stored = mesh.node(0).data().backup().pages().get(new MemoryFolder.Place(0, 2));
    Head late = StoredPage.readHeld(new ByteReader(requireNonNull(stored))).page().head();
    mesh.node(0).kill();
    mesh.heal();

    TermProof earlier = proof(mesh.nowMillis() - 500, differ ? first : late);
    TermProof later = proof(mesh.nowMillis(), late);
    for (int seat = 1; seat <= 3; seat++) {
      mesh.inject(seat + 3, seat, new Update(next, later, List.of()));
      mesh.inject(seat, seat + 3, new Update(next, earlier, List.of()));
    }
    mesh.run(30_000);

    var reads = mesh.running().stream().map(node -> node.read(0, 1, 100, false)).toList();
    mesh.await(16_000, () -> reads.stream().noneMatch(List::isEmpty));
    return reads.stream().map(List::getFirst).toList();
  }

  private void post(int number) {
    var prefix = Prefix.v4(0x2d000000 + number, 32);
    mesh.node(0).post(null, new Entry(Kind.ATTACK, prefix, Category.SCAN, 80));
  }

  private TermProof proof(long turnMillis, Head end) {
    Hash policy = mesh.node(1).core().policy().digest();
    var closing = new Closing(turnMillis, List.of(new Closing.Row(0, end)), new byte[1], policy);
    Hash subject = TermProof.subject(next.roster(), 7, closing);
    List<Readiness> words =
        IntStream.rangeClosed(1, Quorums.wide(next.roster()))
            .mapToObj(it -> Readiness.sign(mesh.node(it).signatures(), subject, it, turnMillis))
            .toList();
    return new TermProof(next, 7, words, closing);
  }
}
