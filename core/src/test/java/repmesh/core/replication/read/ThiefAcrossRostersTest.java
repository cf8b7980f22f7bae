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
import repmesh.core.roster.Roster;
import repmesh.core.testing.Attacks;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

/** One captured seat is on both sides of a cut, and the sides go by different rosters. */
class ThiefAcrossRostersTest {
  private static final Prefix ATTACKER = Prefix.v4(0x2d000001, 32);

  @Test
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

    assertThat(far).noneMatch(Attacks::isFresh);
    mesh.heal();
    Attacks.awaitReadyWith(mesh, ATTACKER);
    mesh.awaitAll(10_000, node -> node.core().rosterInForce().seatCount() == 9);
  }

  @Test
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

    assertThat(readAt(mesh, seat -> seat > author, author, 3, false))
        .doesNotContain(thief.reading());
    mesh.heal();
    mesh.run(60_000);
    assertThat(mesh.node(6).core().rosterInForce().seatCount()).isEqualTo(7);
    assertThat(readAt(mesh, seat -> seat > author, author, 3, false))
        .doesNotContain(thief.reading());
    assertThat(mesh.nodes().subList(3, 5))
        .allMatch(node -> synced(node, author).equals(verdicts(1, 3)));
  }

  /** The liars bring the far side the old seats' heartbeats, and all else but one page. */
  @Test
  void norDoesAGrowthAcrossACutThatOnlyPagesDoNotCross() {
    TestMesh mesh = TestMesh.ready(6, 6);
    write(mesh, 0, 1, 2);
    TakeoverTest.grow(mesh, 9, 30_000);
    mesh.run(27_000);
    String page = HexFormat.of().formatHex(Page.encode(verdicts(3, 3)));
    String forgery = HexFormat.of().formatHex(Page.encode(verdicts(1_003, 1_003)));
    TestMesh.Filter keepsThemApart =
        (from, to, frame) -> !HexFormat.of().formatHex(frame).contains(to < 4 ? forgery : page);
    mesh.filter(keepsThemApart);
    write(mesh, 0, 3, 3);
    mesh.run(10_000);
    var thief = new Thief(mesh, 0, 2);
    mesh.filter((from, to, frame) -> from != 0 && keepsThemApart.passes(from, to, frame));
    thief.send(thief.forge(), seat -> seat >= 4);
    mesh.run(2 * FINAL_MILLIS);

    assertThat(readAt(mesh, seat -> seat > 0, 0, 3, false)).doesNotContain(thief.reading());
    mesh.filter((_, _, _) -> true);
    mesh.run(60_000);
    assertThat(readAt(mesh, seat -> seat > 0, 0, 3, false)).containsOnly(Reads.entries(1, 3));
  }

  /** Two holders get new keys on the side of the thief and of the seats that it has misled. */
  @Test
  void newKeysThatMeetOnlyMisledSeatsBackNoForgery() {
    TestMesh mesh = TestMesh.ready(7, 6);
    write(mesh, 0, 1, 2);
    mesh.run(FINAL_MILLIS);
    mesh.cut(seat -> seat < 5);
    write(mesh, 0, 3, 3);
    String page = HexFormat.of().formatHex(Page.encode(verdicts(3, 3)));
    var thief = new Thief(mesh, 0, 2);
    mesh.filter((from, _, frame) -> from != 0 || !HexFormat.of().formatHex(frame).contains(page));
    mesh.cut(seat -> seat == 0 || seat >= 5);
    Roster next = mesh.founders().roster();
    for (int seat = 1; seat <= 3; seat++) {
      mesh.node(seat).kill();
      next = next.rotate("sensor-" + seat, TestMesh.applicant(6 + seat).key());
    }
    mesh.node(5).core().enrol(TestMesh.sign(next), _ -> {});
    for (int key = 7; key < 10; key++) {
      mesh.add(key, TestMesh.sign(next), null).start();
    }
    mesh.run(2 * FINAL_MILLIS);
    mesh.running().forEach(node -> node.core().attestDisk());
    thief.send(thief.forge(), seat -> seat >= 5);
    mesh.run(2 * FINAL_MILLIS);

    assertThat(readAt(mesh, seat -> seat >= 5, 0, 3, false)).doesNotContain(thief.reading());
  }

  /** Before the handover the retired seats and the rest were two meshes, and both said fresh. */
  @Test
  void aRetirementOnOneSideOfACutLeavesOnlyOneSideFresh() {
    TestMesh mesh = TestMesh.ready(10, 6);
    mesh.cut(seat -> seat < 6);
    mesh.node(6).core().enrol(TakeoverTest.retiring(mesh.founders().roster(), 4), _ -> {});
    List<TestNode> near = mesh.nodes().subList(0, 6);
    near.forEach(node -> node.post(null, new Entry(Kind.ATTACK, ATTACKER, Category.SCAN, 100)));
    mesh.run(30_000);

    assertThat(near).allMatch(node -> node.core().decisions().isCertified(ATTACKER));
    assertThat(mesh.nodes().subList(6, 10)).noneMatch(Attacks::isFresh);
  }
}
