package repmesh.core.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.testing.Attacks.awaitReadyWith;
import static repmesh.core.testing.Attacks.block;
import static repmesh.core.testing.Attacks.isFresh;
import static repmesh.core.testing.Attacks.staysFresh;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.Hash;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Forced;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;
import repmesh.core.roster.SignedRoster;
import repmesh.core.testing.Attacks;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.Message;

class RosterChangeTest {
  @Test
  void aGrowthWhoseSeatsNeverStartLeavesTheOldMeshWorkingUntilALaterRosterReplacesIt() {
    var mesh = TestMesh.ready(5, 1);
    SignedRoster grown = publish(mesh, grown(mesh, 16, 0));
    mesh.awaitAll(1_000, node -> node.core().roster().roster().version() == 12);
    staysFresh(mesh, 15_000);
    Prefix blocked = block(mesh, 1);
    assertThat(mesh.node(3).core().rosterWaitsFor())
        .contains("10 of its 16 seats", "and 5 are", "Version 1 is in force");

    Roster shrunk = grown.roster();
    for (int seat = 6; seat < 16; seat++) {
      shrunk = shrunk.retire("sensor-" + seat);
    }
    mesh.add(5, publish(mesh, shrunk), null).start();
    awaitReadyWith(mesh, blocked);
    awaitSeats(mesh, 6);
    assertThat(mesh.running()).allMatch(node -> node.core().rosterWaitsFor() == null);
  }

  @Test
  void newSeatsThatStartLateCountOnlyOnceTheyHoldEveryBlock() {
    var mesh = TestMesh.ready(5, 2);
    Prefix blocked = block(mesh, 1);
    SignedRoster grown = publish(mesh, grown(mesh, 16, 0));
    mesh.run(12_000);
    IntStream.range(5, 16).forEach(seat -> mesh.add(seat, grown, null).start());
    awaitReadyWith(mesh, blocked);
    awaitSeats(mesh, 16);
    staysFresh(mesh, 15_000);
    awaitReadyWith(mesh, blocked);
    block(mesh, 2);
  }

  @Test
  void newSeatsThatReachOnlyEachOtherDoNotFoundTheMeshAgain() {
    var mesh = TestMesh.ready(5, 3);
    Prefix blocked = block(mesh, 1);
    SignedRoster grown = publish(mesh, grown(mesh, 16, 0));
    mesh.cut(seat -> seat < 5);
    IntStream.range(5, 16).forEach(seat -> mesh.add(seat, grown, null).start());
    mesh.run(25_000);
    assertThat(mesh.running()).allMatch(node -> isFresh(node) == (node.number() < 5));
    mesh.heal();
    awaitReadyWith(mesh, blocked);
    awaitSeats(mesh, 16);
  }

  @Test
  void aSeatCountsFromItsDateAndNotBefore() {
    var mesh = TestMesh.ready(5, 4);
    Prefix blocked = block(mesh, 1);
    long dateMillis = mesh.nowMillis() + 20_000;
    mesh.add(5, publish(mesh, grown(mesh, 6, 20_000)), null).start();
    awaitReadyWith(mesh, blocked);
    mesh.run(dateMillis - mesh.nowMillis() - 100);
    assertThat(mesh.running()).allMatch(node -> node.core().rosterInForce().seatCount() == 5);
    staysFresh(mesh, 3_000);
    assertThat(mesh.running()).allMatch(node -> node.core().rosterInForce().seatCount() == 6);
  }

  @Test
  void aRosterInAFileWaitsAndANodeThatHasLostEverythingFindsTheOneInForce() {
    var mesh = TestMesh.ready(5, 5);
    Prefix blocked = block(mesh, 1);
    mesh.run(1_000);
    SignedRoster grown = TestMesh.sign(grown(mesh, 16, 0));
    mesh.nodes().forEach(TestNode::kill);
    mesh.nodes().forEach(node -> node.enrolled(grown));
    mesh.node(4).data().wipe();
    mesh.node(4).besideKey().wipe();
    mesh.nodes().forEach(TestNode::start);
    mesh.awaitAll(20_000, Attacks::isFresh);
    assertThat(mesh.running())
        .allMatch(node ->
            node.core().rosterInForce().version() == 1 && node.stateOf(blocked) == State.BLOCK);
  }

  @Test
  void aMeshIsFoundedOnALaterVersionWithoutTheSeatsThatAreDatedAhead() {
    var mesh = new TestMesh(5, 6, Rules.DEFAULT);
    SignedRoster grown = TestMesh.sign(grown(mesh, 16, 3_600_000));
    mesh.nodes().forEach(TestNode::kill);
    mesh.nodes().forEach(node -> node.enrolled(grown));
    mesh.nodes().forEach(TestNode::start);
    mesh.awaitAll(20_000, Attacks::isFresh);
    assertThat(mesh.node(0).core().rosterInForce().seatCount()).isEqualTo(5);
  }

  @Test
  void aRetiredKeyLosesItsWeightAtOnceAndItsLinksWithTheHandover() {
    var mesh = TestMesh.ready(7, 7);
    IntStream.range(2, 6).forEach(seat -> mesh.node(seat).kill());
    publish(mesh, mesh.founders().roster().retire("sensor-6"));
    mesh.run(500);
    assertThat(mesh.node(1).core().credibility().standings())
        .noneMatch(it -> it.reporter().number() == 6 && it.share() > 0);
    assertThat(mesh.node(6).warnings()).anyMatch(warning -> warning.contains("has been retired"));
    mesh.run(15_000);
    assertThat(mesh.node(1).core().rosterInForce().version()).isEqualTo(1);
    assertThat(mesh.node(1).core().rosterWaitsFor()).contains("sensor-2", "roster force");

    List.of(2, 3).forEach(seat -> mesh.node(seat).start());
    awaitSeats(mesh, 6);
    assertThat(mesh.node(1).core().admit(6, 1)).isFalse();
  }

  @Test
  void aForcedRosterCutsTheKeysThatItRetiresOffAtOnce() {
    var mesh = TestMesh.ready(7, 7);
    IntStream.range(2, 6).forEach(seat -> mesh.node(seat).kill());
    publish(mesh, Forced.of(mesh.founders().roster().retire("sensor-6")));
    mesh.run(500);
    assertThat(mesh.node(1).core().admit(6, 1)).isFalse();
  }

  @Test
  void retiringMostSeatsWhichAreDeadBringsTheRestBackOnlyByForce() {
    var mesh = TestMesh.ready(7, 8);
    Prefix blocked = block(mesh, 1);
    Roster next = mesh.founders().roster();
    for (int seat = 3; seat < 7; seat++) {
      mesh.node(seat).kill();
      next = next.retire("sensor-" + seat);
    }
    mesh.run(15_000);
    publish(mesh, next);
    mesh.run(15_000);
    assertThat(mesh.running()).noneMatch(Attacks::isFresh);

    publish(mesh, Forced.of(next));
    awaitReadyWith(mesh, blocked);
    staysFresh(mesh, 15_000);
    block(mesh, 2);
  }

  @Test
  void aLiarThatIsReadyOnlyForOneNodeDoesNotKeepTheNodesApart() {
    var mesh = TestMesh.ready(6, 9);
    mesh.filter((from, _, _) -> from != 5);
    SignedRoster grown = publish(mesh, grown(mesh, 10, 0));
    staysFresh(mesh, 3_000);
    awaitSeats(mesh, 6);
    mesh.inject(5, 2, update(proof(mesh, grown, 10, mesh.nowMillis(), 0, 1, 2, 3, 4, 5)));
    mesh.await(
        1_000,
        () ->
            IntStream.range(0, 5)
                .allMatch(seat -> mesh.node(seat).core().rosterInForce().seatCount() == 10));
  }

  @Test
  void aProofThatIsShortOfSeatsOrRepeatsOneChangesNothing() {
    var mesh = TestMesh.ready(6, 10);
    SignedRoster grown = publish(mesh, grown(mesh, 11, 0));
    mesh.run(1_000);
    mesh.inject(5, 1, update(proof(mesh, grown, 11, mesh.nowMillis(), 0, 1, 2, 3, 4, 5)));
    mesh.inject(5, 2, update(proof(mesh, grown, 11, mesh.nowMillis(), 0, 1, 2, 3, 4, 5, 5)));
    mesh.run(2_000);
    assertThat(mesh.running()).allMatch(node -> node.core().rosterInForce().version() == 1);
    assertThat(mesh.node(2).core().status().counts()).containsKey("forgeries");
  }

  @Test
  void capturedFoundersCannotBringBackTheDayOnWhichOnlyTheyCounted() {
    var mesh = TestMesh.ready(3, 11);
    SignedRoster grown = publish(mesh, grown(mesh, 16, 0));
    IntStream.range(3, 16).forEach(seat -> mesh.add(seat, grown, null).start());
    mesh.awaitAll(20_000, node -> node.core().rosterWaitsFor() == null && isFresh(node));
    TestNode victim = mesh.node(9);
    victim.kill();
    victim.data().wipe();
    mesh.cut(seat -> seat < 3 || seat == 9);
    victim.start();
    mesh.run(3_000);
    SignedRoster later = TestMesh.sign(grown.roster().move("sensor-4", "elsewhere:7300"));
    mesh.inject(0, 9, update(proof(mesh, later, 3, mesh.nowMillis(), 0, 1)));
    mesh.run(1_000);
    assertThat(victim.core().roster().roster().version()).isEqualTo(later.roster().version());
    assertThat(victim.core().rosterInForce().seatCount()).isEqualTo(16);
  }

  /** The roster takes no effect without them, so they are right to say fresh. */
  @Test
  void nodesThatAreCutOffWithMostOfAnOldRosterGoByItUntilTheyAreBack() {
    var mesh = TestMesh.ready(7, 12);
    mesh.cut(seat -> seat < 2);
    publish(mesh, mesh.founders().roster().retire("sensor-5").retire("sensor-6"));
    Prefix victim = Prefix.v4(0x2d000001, 32);
    List.of(5, 6)
        .forEach(
            seat -> mesh.node(seat).post(null, new Entry(Kind.ATTACK, victim, Category.SCAN, 90)));
    mesh.run(25_000);
    assertThat(isFresh(mesh.node(3))).isTrue();
    assertThat(mesh.node(3).stateOf(victim)).isEqualTo(State.BLOCK);
    List.of(5, 6).forEach(seat -> mesh.node(seat).kill());
    mesh.heal();
    awaitSeats(mesh, 5);
    mesh.awaitAll(10_000, node -> isFresh(node) && node.stateOf(victim) == State.BLOCK);
  }

  private static Roster grown(TestMesh mesh, int seats, long afterMillis) {
    Roster roster = mesh.founders().roster();
    while (roster.seatCount() < seats) {
      roster = roster.add(TestMesh.applicant(roster.seatCount()), mesh.nowMillis() + afterMillis);
    }
    return roster;
  }

  private static SignedRoster publish(TestMesh mesh, Roster roster) {
    SignedRoster signed = TestMesh.sign(roster);
    mesh.node(0).core().enrol(signed, _ -> {});
    return signed;
  }

  private static void awaitSeats(TestMesh mesh, int seats) {
    mesh.awaitAll(10_000, node -> node.core().rosterInForce().seatCount() == seats);
  }

  private static Message update(TermProof proof) {
    return new MembershipMessage.Update(proof.signed(), proof, List.of());
  }

  private static TermProof proof(
      TestMesh mesh, SignedRoster roster, int seatsMade, long stampMillis, int... signers) {
    Hash subject = Readiness.subject(roster.roster(), seatsMade);
    return new TermProof(
        roster,
        seatsMade,
        IntStream.of(signers)
            .mapToObj(
                seat -> Readiness.sign(mesh.node(seat).signatures(), subject, seat, stampMillis))
            .toList());
  }
}
