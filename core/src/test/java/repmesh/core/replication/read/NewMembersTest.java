package repmesh.core.replication.read;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.replication.read.Reads.FINAL_MILLIS;
import static repmesh.core.replication.read.Reads.entries;
import static repmesh.core.replication.read.Reads.isRepaired;
import static repmesh.core.replication.read.Reads.readAt;
import static repmesh.core.replication.read.Reads.synced;
import static repmesh.core.replication.read.Reads.verdict;
import static repmesh.core.replication.read.Reads.verdicts;
import static repmesh.core.replication.read.Reads.wipe;
import static repmesh.core.replication.read.Reads.write;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.membership.Quorums;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;
import repmesh.core.roster.Signer;
import repmesh.core.testing.Attacks;
import repmesh.core.testing.FakeSigner;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

class NewMembersTest {
  @Test
  void newSeatsThatAThiefReachesFirstLearnThePastBeforeTheyCount() {
    TestMesh mesh = TestMesh.ready(7, 1);
    write(mesh, 0, 1, 5);
    mesh.run(900_000);

    Roster grown = mesh.founders().roster();
    for (int seat = 7; seat < 24; seat++) {
      grown = grown.add(TestMesh.applicant(seat), mesh.nowMillis());
    }
    SignedRoster next = enrol(mesh, grown);
    var thief = new Thief(mesh, 0, 0);
    mesh.filter((from, _, frame) ->
        from != 0
            && MessageType.of(frame) != MessageType.MARK
            && MessageType.of(frame) != MessageType.CLOSING
            && MessageType.of(frame) != MessageType.CHECKPOINT
            && MessageType.of(frame) != MessageType.ASK_CHECKPOINT);
    IntStream.range(7, 24).forEach(seat -> mesh.add(seat, next, null).start());
    IntStream.range(0, 8).forEach(_ -> thief.send(thief.forge(), node -> node >= 7));
    mesh.run(FINAL_MILLIS);
    assertThat(synced(mesh.node(23), 0)).contains(verdict(1_001));
    assertThat(mesh.node(1).core().rosterWaitsFor()).isNotNull();

    thief.lieWith(List.of());
    mesh.awaitAll(30_000, node -> node.number() == 0 || node.core().rosterWaitsFor() == null);
    mesh.run(2 * FINAL_MILLIS);
    assertThat(readAt(mesh, node -> node > 0, 0, 5, false)).containsOnly(entries(1, 5));
  }

  @Test
  void norDoPollsAloneTeachThemTheThiefsLine() {
    TestMesh mesh = TestMesh.ready(7, 1);
    write(mesh, 0, 1, 5);
    mesh.run(900_000);
    Roster grown = mesh.founders().roster();
    for (int seat = 7; seat < 24; seat++) {
      grown = grown.add(TestMesh.applicant(seat), mesh.nowMillis());
    }
    SignedRoster next = enrol(mesh, grown);
    var thief = new Thief(mesh, 0, 0);
    long pollsMillis = mesh.nowMillis() + FINAL_MILLIS;
    mesh.filter((from, _, frame) ->
        from != 0
            && (MessageType.of(frame) != MessageType.MARK || mesh.nowMillis() >= pollsMillis)
            && MessageType.of(frame) != MessageType.CHECKPOINT
            && MessageType.of(frame) != MessageType.ASK_CHECKPOINT);

    IntStream.range(7, 24).forEach(seat -> mesh.add(seat, next, null).start());
    IntStream.range(0, 8).forEach(_ -> thief.send(thief.forge(), node -> node >= 7));
    mesh.await(FINAL_MILLIS, () -> synced(mesh.node(23), 0).contains(verdict(1_001)));
    mesh.run(2 * FINAL_MILLIS);
    thief.lieWith(List.of());
    mesh.awaitAll(30_000, node -> node.number() == 0 || node.core().rosterWaitsFor() == null);
    mesh.run(2 * FINAL_MILLIS);

    assertThat(readAt(mesh, node -> node > 0, 0, 5, false)).containsOnly(entries(1, 5));
  }

  @Test
  void aRetiredSeatsLogTurnsFinalAndIsReadAndRepaired() {
    TestMesh mesh = TestMesh.ready(7, 2);
    write(mesh, 0, 1, 5);
    mesh.node(0).kill();
    enrol(mesh, mesh.founders().roster().retire("sensor-0"));
    mesh.awaitAll(FINAL_MILLIS, node -> node.core().finalHead(0).number() == 5);
    wipe(mesh.node(2));
    assertThat(readAt(mesh, _ -> true, 0, 100, false)).containsOnly(entries(1, 5));
    mesh.await(20_000, () -> isRepaired(mesh.node(2)));
    assertThat(synced(mesh.node(2), 0)).isEqualTo(verdicts(1, 5));
  }

  @Test
  void aWipedNodeNamesNoLogOfAGuestThatItHasForgotten() {
    TestMesh mesh = TestMesh.ready(4, 3);
    int guest = Reporter.FIRST_GUEST;
    var invited = new ArrayList<Invitation>();
    mesh.node(0).core().invite(FakeSigner.numbered(guest).key(), "guest", invited::add);
    mesh.run(2_000);
    mesh.add(guest, mesh.founders(), invited.getFirst()).start();
    mesh.awaitAll(20_000, node -> node.core().unreadyReason() == null);
    write(mesh, guest, 1, 3);
    mesh.run(5_000);
    TestNode wiped = mesh.node(3);
    wiped.kill();
    wiped.data().wipe();
    mesh.cut(seat -> seat == 3);
    wiped.start();
    mesh.run(90_000);

    assertThat(wiped.core().status().repair().shortOfCopies())
        .allMatch(log -> wiped.core().directory().find(log) != null);
  }

  @Test
  void aGuestsLogStaysItsOwnWhenItsKeyIsGivenASeatAndWritesThere() {
    TestMesh mesh = TestMesh.ready(7, 3);
    int guest = Reporter.FIRST_GUEST;
    Signer key = FakeSigner.numbered(guest);
    var invited = new ArrayList<Invitation>();
    mesh.node(0).core().invite(key.key(), "guest", invited::add);
    mesh.awaitAll(5_000, node -> !invited.isEmpty() && node.core().directory().find(guest) != null);
    mesh.add(guest, mesh.founders(), invited.getFirst()).start();
    mesh.awaitAll(20_000, node -> node.core().unreadyReason() == null);
    write(mesh, guest, 1, 3);
    assertThat(readAt(mesh, _ -> true, guest, 100, false)).containsOnly(entries(1, 3));
    mesh.node(guest).kill();

    var applicant = new Roster.Applicant(key.key(), "seated", "site-7", "host-7:7300");
    SignedRoster next = TestMesh.sign(mesh.founders().roster().add(applicant, mesh.nowMillis()));
    mesh.node(1).kill();
    mesh.node(1).enrolled(next);
    mesh.node(1).start();
    mesh.add(7, key, next, null).start();
    mesh.awaitAll(30_000, node -> node.core().unreadyReason() == null);
    write(mesh, 7, 1, 1);
    assertThat(readAt(mesh, _ -> true, guest, 100, false)).containsOnly(entries(1, 3));
    assertThat(readAt(mesh, _ -> true, 7, 100, false)).containsOnly(entries(1, 1));
    mesh.awaitAll(FINAL_MILLIS, node -> node.core().finalHead(guest).number() == 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5, 7, 10})
  void aNewKeyTakesOverThoughOnlyAWideMajorityRunsWithItsFormerKey(int seats) {
    TestMesh mesh = TestMesh.ready(seats, 4);
    write(mesh, 0, 1, 5);
    IntStream.range(Quorums.wide(mesh.founders().roster()), seats)
        .forEach(seat -> mesh.node(seat).kill());
    SignedRoster next =
        enrol(mesh, mesh.founders().roster().rotate("sensor-0", FakeSigner.numbered(seats).key()));
    mesh.awaitAll(10_000, node -> node.core().isRosterHandedOver());
    mesh.node(0).kill();

    mesh.add(seats, next, null).start();

    mesh.awaitAll(20_000, node -> node.core().rosterWaitsFor() == null);
  }

  @Test
  void aRetiredKeysLastPageSpreadsFromAMinorityAndItsLogThenEnds() {
    TestMesh mesh = TestMesh.ready(12, 5);
    write(mesh, 0, 1, 5);
    mesh.cut(node -> node < 5);
    mesh.node(0).post(null, Reads.verdict(6));
    mesh.run(500);
    mesh.node(0).kill();
    SignedRoster next = TestMesh.sign(mesh.founders().roster().retire("sensor-0"));
    List.of(1, 11).forEach(node -> mesh.node(node).core().enrol(next, _ -> {}));
    mesh.run(FINAL_MILLIS);
    mesh.heal();

    mesh.awaitAll(120_000, node -> node.core().finalHead(0).number() == 6);

    assertThat(readAt(mesh, _ -> true, 0, 100, false)).containsOnly(entries(1, 6));
  }

  @Test
  void seatsThatCountAndHaveNotLearntTheirMarksHoldUpNoRetirement() {
    TestMesh mesh = TestMesh.ready(5, 6);
    write(mesh, 4, 1, 3);
    mesh.run(FINAL_MILLIS);
    Roster grown =
        mesh.founders()
            .roster()
            .add(TestMesh.applicant(5), mesh.nowMillis())
            .add(TestMesh.applicant(6), mesh.nowMillis());
    SignedRoster next = enrol(mesh, grown);
    mesh.awaitAll(30_000, node -> node.core().rosterInForce().seatCount() == 7);
    List<TestNode> away = List.of(mesh.node(3), mesh.node(4));
    away.forEach(TestNode::kill);
    mesh.run(FINAL_MILLIS);
    List.of(5, 6).forEach(seat -> mesh.add(seat, next, null).start());
    mesh.run(FINAL_MILLIS);

    enrol(mesh, grown.retire("sensor-0"));
    mesh.awaitAll(20_000, node -> node.core().rosterInForce().seatCount() == 6);
    mesh.node(0).kill();
    mesh.awaitAll(20_000, Attacks::isFresh);

    away.forEach(TestNode::start);
    mesh.awaitAll(60_000, Reads::isRepaired);
    assertThat(readAt(mesh, _ -> true, 4, 100, false)).containsOnly(entries(1, 3));
  }

  private static SignedRoster enrol(TestMesh mesh, Roster roster) {
    SignedRoster signed = TestMesh.sign(roster);
    mesh.node(1).core().enrol(signed, _ -> {});
    mesh.await(
        5_000,
        () ->
            mesh.running().stream()
                .allMatch(node -> node.core().roster().roster().version() == roster.version()));
    return signed;
  }
}
