package repmesh.core.replication.read;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.replication.read.Reads.FINAL_MILLIS;
import static repmesh.core.replication.read.Reads.entries;
import static repmesh.core.replication.read.Reads.read;
import static repmesh.core.replication.read.Reads.readAll;
import static repmesh.core.replication.read.Reads.readAt;
import static repmesh.core.replication.read.Reads.readLocal;
import static repmesh.core.replication.read.Reads.synced;
import static repmesh.core.replication.read.Reads.verdict;
import static repmesh.core.replication.read.Reads.verdicts;
import static repmesh.core.replication.read.Reads.write;
import static repmesh.core.replication.read.StolenKeyTest.helpers;
import static repmesh.core.replication.read.StolenKeyTest.snapshots;
import static repmesh.core.replication.read.StolenKeyTest.withFinalPast;

import java.util.List;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.StoredPage;
import repmesh.core.replication.AskReceipt;
import repmesh.core.replication.Outcome;
import repmesh.core.roster.SignedRoster;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

/** The thief of seat 0's key gives some seats another page 6. Its helpers are the first seats. */
class SplitLogTest {
  private static final Reading FORGED = new Reading.Entries(6, List.of(verdict(1_006)));

  /** Without checkpoints only the fast path acknowledges, and no seat has the page as final. */
  @ParameterizedTest
  @CsvSource({"7,true", "7,false", "9,true", "11,true", "11,false", "16,true", "16,false"})
  void aPageThatTheFewestSeatsAcknowledgedIsReadEverywhereAndItsForgeryNowhere(
      int seats, boolean withCheckpoints) {
    TestMesh mesh = splitAfterAnAcknowledgement(seats, withCheckpoints);
    IntPredicate honest = node -> node > helpers(seats);

    assertThat(readAll(mesh, seats - 1, 0)).isInstanceOf(Reading.Unavailable.class);
    assertThat(readLocal(mesh, seats - 1, 0)).isInstanceOf(Reading.Unavailable.class);

    mesh.nodes().subList(0, helpers(seats) + 1).forEach(TestNode::kill);
    mesh.heal();
    mesh.run(2 * FINAL_MILLIS);

    assertThat(readAt(mesh, honest, 0, 100, false)).containsOnly(entries(1, 6));
    mesh.awaitAll(60_000, node -> synced(node, 0).equals(verdicts(1, 6)));
    assertThat(readAt(mesh, honest, 0, 100, true)).containsOnly(entries(1, 6));
  }

  @ParameterizedTest
  @CsvSource({"7,true", "7,false", "11,true", "11,false", "16,true", "16,false"})
  void threeNodesShowItFromTheTimeOfItsAcknowledgementThoughTheLiarsFallSilent(
      int seats, boolean withCheckpoints) {
    TestMesh mesh = withFinalPast(seats);
    int island = acknowledgeOnTheSmallestIsland(mesh, withCheckpoints);
    int liars = helpers(seats) + 1;
    mesh.nodes().subList(1, liars + 1).forEach(TestNode::kill);

    assertThat(readAt(mesh, node -> node < island, 0, 100, true))
        .hasSizeGreaterThanOrEqualTo(3)
        .containsOnly(entries(1, 6));
  }

  @Test
  void aHolderThatIsCutOffAtOnceShowsItsCopyAsDisputed() {
    TestMesh mesh = withFinalPast(7);
    mesh.loseAll(MessageType.CHECKPOINT);
    write(mesh, 0, 6, 6);
    mesh.cut(node -> node == 1);

    var failed = (Reading.Unavailable) readLocal(mesh, 1, 0);

    assertThat(failed.proved()).isEqualTo(entries(1, 5));
    assertThat(failed.disputed()).<Reading>map(Reading.Branch::entries).containsOnly(entries(6, 6));
  }

  /** The owner runs on, unaware of the theft. So the older branch need not be the true one. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void aForgeryThatCameFirstEitherLosesOrKeepsTheOwnerFromAcknowledging(int misled) {
    TestMesh mesh = withFinalPast(7);
    var thief = new Thief(mesh, 0, 5);
    mesh.filter((from, to, _) -> from != 0 && to != 0);
    mesh.cut(node -> node <= misled);
    thief.send(thief.forge(), node -> node <= misled);
    mesh.run(5_000);
    assertThat(synced(mesh.node(1), 0)).contains(verdict(1_006));
    mesh.cut(node -> node >= 1 && node <= misled);
    mesh.filter((_, _, _) -> true);
    mesh.run(3_000);

    boolean isAcknowledged = postSixth(mesh);
    Reading atTheOwner = readLocal(mesh, 0, 0);
    mesh.heal();
    mesh.run(4 * FINAL_MILLIS);

    assertThat(isAcknowledged).isEqualTo(misled == 2);
    List<Reading> readings = readAt(mesh, node -> node > 0, 0, 6, false);
    if (isAcknowledged) {
      assertThat(readings).containsOnly(entries(1, 6), atTheOwner);
    } else {
      assertThat(atTheOwner).isInstanceOf(Reading.Unavailable.class);
      assertThat(readings).hasOnlyElementsOfType(Reading.Unavailable.class);
    }
  }

  /** Nothing shows that the silent author did not acknowledge either page with a liar's help. */
  @ParameterizedTest
  @ValueSource(ints = {5, 7, 16})
  void aLogThatIsSplitEvenlyHasNoKnownEndAndEveryNodeGivesBothBranchesAsDisputed(int seats) {
    TestMesh mesh = withFinalPast(seats);
    IntPredicate misled = node -> node > seats / 2;
    mesh.cut(misled);
    mesh.filter((_, _, frame) -> MessageType.of(frame) != MessageType.RECEIPT);
    mesh.node(0).post(null, verdict(6));
    mesh.run(300);
    var thief = new Thief(mesh, 0, 5);
    mesh.cut(misled.or(node -> node == 0));
    thief.send(thief.forge(), misled);
    mesh.run(500);
    mesh.node(0).kill();
    mesh.heal();
    mesh.run(2 * FINAL_MILLIS);

    for (Reading reading : readAt(mesh, _ -> true, 0, 100, false)) {
      var failed = (Reading.Unavailable) reading;
      assertThat(failed.proved()).isEqualTo(entries(1, 5));
      assertThat(failed.disputed())
          .<Reading>map(Reading.Branch::entries)
          .containsOnly(entries(6, 6), FORGED);
    }
    assertThat(readAt(mesh, _ -> true, 0, 100, true))
        .hasOnlyElementsOfType(Reading.Unavailable.class);
    assertThat(readAt(mesh, _ -> true, 0, 5, false)).containsOnly(entries(1, 5));
  }

  @Test
  void aPageThatAReadHasGivenOutlastsAPowerCutOfAllAndItsRival() {
    TestMesh mesh = withFinalPast(7);
    var thief = new Thief(mesh, 0, 5);
    var other = new Thief(mesh, 0, 5);
    mesh.filter((from, _, frame) -> from != 0 && MessageType.of(frame) != MessageType.CHECKPOINT);
    thief.gossip(thief.forge(), _ -> true);
    mesh.run(1_500);
    assertThat(read(mesh, 1, 0, 1, 6, false)).isEqualTo(thief.reading());

    mesh.nodes().forEach(TestNode::cutPower);
    mesh.nodes().forEach(node -> node.data().editSpool(List::clear));
    mesh.nodes().forEach(TestNode::start);
    mesh.run(1_000);
    other.send(other.forge(), _ -> true);
    other.send(other.forge(), _ -> true);
    mesh.run(1_000);

    assertThat(readAt(mesh, node -> node > 0, 0, 7, false)).doesNotContain(other.reading());
  }

  /**
   * Each seat of the true line has another final head, and the misled seats can place none of them.
   */
  @Test
  void seatsOfTheTrueLineAgreeOnOneFinalHeadForTheMisledToTake() {
    TestMesh mesh = withFinalPast(7);
    mesh.cut(node -> node > 4);
    write(mesh, 0, 6, 6);
    var forger = new Thief(mesh, 0, 5);
    var thief = new Thief(mesh, 0, 6);
    mesh.cut(node -> node == 0 || node > 4);
    forger.send(forger.forge(), node -> node > 4);
    mesh.run(500);
    mesh.cut(node -> node > 4);
    for (int behind = 1; behind <= 3; behind++) {
      int last = behind;
      mesh.filter((from, to, frame) ->
          from != 0
              && MessageType.of(frame) != MessageType.MARK
              && (to > last || !isHeartbeats(frame)));
      StoredPage page = thief.forge();
      thief.send(page, node -> node <= 4);
      mesh.await(FINAL_MILLIS, () -> mesh.node(4).core().finalHead(0).equals(thief.head()));
    }
    assertThat(mesh.nodes().subList(1, 5))
        .map(node -> node.core().finalHead(0))
        .doesNotHaveDuplicates();

    mesh.node(0).kill();
    mesh.loseAll(MessageType.CHECKPOINT);
    mesh.run(FINAL_MILLIS);
    mesh.filter((_, _, _) -> true);
    mesh.heal();
    mesh.run(2 * FINAL_MILLIS);

    assertThat(readAt(mesh, node -> node > 4, 0, 6, false)).containsOnly(entries(1, 6));
  }

  /** Most of 40 seats hold no page of the log, and so know only the hashes that they have kept. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aThiefWhoLeadsTwoSidesFarBeyondAnAcknowledgedPageMakesNobodyForgetIt(boolean isCutAtOnce) {
    TestMesh mesh = withFinalPast(40);
    mesh.filter((_, _, frame) -> MessageType.of(frame) != MessageType.CHECKPOINT);
    write(mesh, 0, 6, 6);
    var one = new Thief(mesh, 0, 6);
    var other = new Thief(mesh, 0, 6);
    mesh.filter((from, to, _) -> from != 0 && from % 2 == to % 2);
    for (int page = 0; page < 8; page++) {
      one.gossip(one.forge(), node -> node % 2 == 0);
      other.gossip(other.forge(), node -> node % 2 == 1);
    }
    for (int seat = 1; seat < 40; seat++) {
      mesh.inject(0, seat, new AskReceipt((seat % 2 == 0 ? one : other).head(), false));
    }
    mesh.run(isCutAtOnce ? 500 : FINAL_MILLIS);
    mesh.nodes().forEach(TestNode::cutPower);
    mesh.filter((_, _, _) -> true);
    mesh.nodes().stream().skip(1).forEach(TestNode::start);

    mesh.awaitAll(900_000, node -> node.core().finalHead(0).number() == 6);
    assertThat(readAt(mesh, node -> node % 4 == 1, 0, 6, false)).containsOnly(entries(1, 6));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHoldersNewKeyNeitherBacksTheForgeryNorDeniesThePage(boolean keepsItsDisk) {
    TestMesh mesh = splitAfterAnAcknowledgement(7, false);
    mesh.node(1).kill();
    mesh.heal();
    SignedRoster rotated =
        TestMesh.sign(mesh.founders().roster().rotate("sensor-1", TestMesh.applicant(7).key()));
    mesh.node(6).core().enrol(rotated, _ -> {});
    TestNode heir = mesh.add(7, rotated, null);
    if (keepsItsDisk) {
      heir.takeOverMachineOf(mesh.node(1));
    }
    heir.start();
    mesh.run(6 * FINAL_MILLIS);

    assertThat(heir.core().rosterInForce().version()).isEqualTo(rotated.roster().version());
    assertThat(readAt(mesh, node -> node > 0, 0, 6, false)).containsOnly(entries(1, 6));
  }

  private static boolean isHeartbeats(byte[] frame) {
    return List.of(MessageType.RELAY, MessageType.PULLED).contains(MessageType.of(frame));
  }

  /**
   * The captured seats then forget the page, and back the forgery among the seats that missed it.
   */
  private static TestMesh splitAfterAnAcknowledgement(int seats, boolean withCheckpoints) {
    TestMesh mesh = withFinalPast(seats);
    mesh.run(FINAL_MILLIS);
    List<Runnable> putBack = snapshots(mesh.nodes().subList(0, helpers(seats) + 1));
    int island = acknowledgeOnTheSmallestIsland(mesh, withCheckpoints);
    mesh.cut(node -> node >= island || node <= helpers(seats));
    putBack.forEach(Runnable::run);
    var thief = new Thief(mesh, 0, 5);
    mesh.filter((from, _, frame) ->
        from <= helpers(seats)
            || from >= island
            || MessageType.of(frame) != MessageType.CHECKPOINT);
    thief.send(thief.forge(), _ -> true);
    mesh.run(2 * FINAL_MILLIS);
    assertThat(synced(mesh.node(seats - 1), 0)).contains(verdict(1_006));
    mesh.filter((_, _, _) -> true);
    return mesh;
  }

  /** Returns how many seats it took. The rest keep their links, and so do not know of the cut. */
  private static int acknowledgeOnTheSmallestIsland(TestMesh mesh, boolean withCheckpoints) {
    int seats = mesh.nodes().size();
    for (int size = seats / 2 + 1; size < seats; size++) {
      int island = size;
      mesh.filter((from, to, frame) ->
          (from < island) == (to < island)
              && (withCheckpoints || MessageType.of(frame) != MessageType.CHECKPOINT));
      if (postSixth(mesh)) {
        return island;
      }
    }
    throw new AssertionError("it takes every seat");
  }

  private static boolean postSixth(TestMesh mesh) {
    List<Outcome> outcome = mesh.node(0).post("key-6", verdict(6));
    mesh.await(5_000, () -> !outcome.isEmpty());
    return outcome.getFirst().equals(new Outcome.Acknowledged(6, 6));
  }
}
