package repmesh.core.replication.read;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.replication.read.Reads.FINAL_MILLIS;
import static repmesh.core.replication.read.Reads.readAt;
import static repmesh.core.replication.read.Reads.synced;
import static repmesh.core.replication.read.Reads.verdicts;
import static repmesh.core.replication.read.Reads.write;

import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.log.Page;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.testing.Attacks;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;
import repmesh.testing.KnownBug;

/** One captured seat is on both sides of a cut, and the sides go by different rosters. */
class ThiefAcrossRostersTest {
  private static final Prefix ATTACKER = Prefix.v4(0x2d000001, 32);

  @Test
  @KnownBug("growth-both-sides-fresh")
  void newSeatsAreNotFreshWithoutABlockThatTheOldOnesHaveCertified() {
    TestMesh mesh = TestMesh.ready(6, 6);
    TakeoverTest.grow(mesh, 9, 30_000);
    mesh.run(27_000);
    Runnable becomeThief = Reads.snapshot(mesh.node(0));
    mesh.cut(seat -> seat < 4);
    List<TestNode> near = mesh.nodes().subList(1, 4);
    List<TestNode> far = mesh.nodes().subList(4, 9);
    near.forEach(node -> node.post(null, new Entry(Kind.ATTACK, ATTACKER, Category.SCAN, 100)));
    mesh.await(10_000, () -> near.getFirst().core().decisions().isCertified(ATTACKER));
    mesh.node(0).kill();
    becomeThief.run();
    mesh.cut(seat -> seat == 0 || seat >= 4);
    mesh.node(0).start();
    mesh.run(30_000);

    assertThat(far).allMatch(node -> node.core().rosterInForce().seatCount() == 9);
    assertThat(far).noneMatch(Attacks::isFresh);
    mesh.heal();
    Attacks.awaitReadyWith(mesh, ATTACKER);
  }

  @Test
  @KnownBug("retirement-makes-forgery-final")
  void aRetirementLetsNoThiefDisplaceWhatTheOldSeatsHaveAcknowledged() {
    TestMesh mesh = TestMesh.ready(10, 6);
    int author = 5;
    write(mesh, author, 1, 2);
    mesh.run(FINAL_MILLIS);
    mesh.cut(seat -> seat <= author);
    write(mesh, author, 3, 3);
    // The captured seat helps the other side to the new roster, and keeps that page from it.
    String page = HexFormat.of().formatHex(Page.encode(verdicts(3, 3)));
    TestMesh.Filter hidesPage =
        (from, to, frame) ->
            from != author
                || (MessageType.of(frame) != MessageType.CHECKPOINT
                    && !HexFormat.of().formatHex(frame).contains(page));
    mesh.filter(hidesPage);
    mesh.cut(seat -> seat >= author);
    mesh.run(12_000);
    mesh.node(6).core().enrol(TakeoverTest.retiring(mesh.founders().roster(), 3), _ -> {});
    mesh.run(15_000);
    var thief = new Thief(mesh, author, 2);
    thief.send(thief.forge(), seat -> seat > author);
    mesh.run(2 * FINAL_MILLIS);

    assertThat(mesh.node(6).core().rosterInForce().seatCount()).isEqualTo(7);
    assertThat(readAt(mesh, seat -> seat > author, author, 3, false))
        .doesNotContain(thief.reading());
    mesh.heal();
    mesh.run(60_000);
    assertThat(readAt(mesh, seat -> seat > author, author, 3, false))
        .doesNotContain(thief.reading());
    assertThat(mesh.nodes().subList(3, 5))
        .allMatch(node -> synced(node, author).equals(verdicts(1, 3)));
  }
}
