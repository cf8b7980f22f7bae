package repmesh.core.replication.read;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.replication.read.Reads.FINAL_MILLIS;
import static repmesh.core.replication.read.Reads.entries;
import static repmesh.core.replication.read.Reads.read;
import static repmesh.core.replication.read.Reads.verdict;
import static repmesh.core.replication.read.Reads.write;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.decision.state.State;
import repmesh.core.explain.EntryQuery;
import repmesh.core.log.PageHeader;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.replication.Outcome;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

/** Posts, reads and searches agree on what is in a log. */
class LogAnswersTest {
  @Test
  void whatAWideMajorityAcknowledgesItCanRead() {
    TestMesh mesh = TestMesh.ready(11, 1);
    mesh.cut(seat -> seat >= 7);
    write(mesh, 0, 1, 1);
    mesh.run(FINAL_MILLIS);

    assertThat(read(mesh, 1, 0, 1, 1, false)).isEqualTo(entries(1, 1));
    assertThat(read(mesh, 1, 0, 1, 100, false)).isEqualTo(entries(1, 1));
    assertThat(read(mesh, 1, 10, 1, 100, false)).isEqualTo(entries(1, 0));
  }

  @Test
  void aNodeThatReachesAllThroughTwoOthersCanWrite() {
    TestMesh mesh = TestMesh.ready(7, 1);
    mesh.connect((one, other) -> Math.min(one, other) > 0 || Math.max(one, other) <= 2);
    mesh.run(FINAL_MILLIS);

    write(mesh, 0, 1, 1);
  }

  @Test
  void aPostThatIsRefusedForItsKeyBlocksNothing() {
    TestMesh mesh = TestMesh.ready(7, 1);
    var sure = new Entry(Kind.ATTACK, verdict(2).prefix(), Category.SCAN, 100);
    var _ = mesh.node(0).post("key", verdict(1));
    List<Outcome> second = mesh.node(0).post("key", sure);
    mesh.run(5_000);

    assertThat(second).singleElement().isInstanceOf(Outcome.KeyReused.class);
    assertThat(mesh.node(0).stateOf(verdict(2).prefix())).isEqualTo(State.NONE);
  }

  @Test
  void aSearchGivesNoEntryOfAnotherBranch() {
    TestMesh mesh = TestMesh.ready(7, 1);
    write(mesh, 0, 1, 3);
    mesh.run(FINAL_MILLIS);
    var thief = new Thief(mesh, 0, 2);
    var _ = thief.forge();
    thief.plant(1);

    var answers = new ArrayList<EntryQuery.Matches>();
    mesh.node(1).core().search(new EntryQuery(0, null, 0, PageHeader.LIMIT, 0, 100), answers::add);
    mesh.await(16_000, () -> !answers.isEmpty());
    assertThat(answers.getFirst().found())
        .map(EntryQuery.Match::entry)
        .isSubsetOf(Reads.verdicts(1, 3));
  }

  @Test
  void theReceiptOfASeatThatHasSinceGoneIsNoThirdCopy() {
    TestMesh mesh = TestMesh.ready(3, 1);
    mesh.node(2).kill();
    var _ = mesh.node(0).post("key-1", verdict(1));
    mesh.run(5_000);
    mesh.node(1).kill();
    mesh.node(1).data().wipe();
    mesh.node(2).start();
    mesh.run(20_000);

    List<Outcome> retry = mesh.node(0).post("key-1", verdict(1));
    mesh.run(5_000);
    assertThat(retry).singleElement().isInstanceOf(Outcome.NotDurable.class);
    mesh.node(1).start();
    mesh.run(10_000);
    write(mesh, 0, 1, 1);
  }

  @Test
  void slowDisksServeALogInSmallBatches() {
    TestMesh mesh = TestMesh.ready(3, 1);
    write(mesh, 0, 1, 40);
    mesh.run(900_000);
    mesh.nodes().subList(0, 2).forEach(node -> node.data().makeSlow());
    var sizes = new ArrayList<Integer>();
    mesh.filter((_, _, frame) ->
        MessageType.of(frame) != MessageType.PROOF
            || sizes.add(Proof.read(Reads.body(frame)).pages().size()));

    Reads.wipe(mesh.node(2));
    mesh.awaitAll(60_000, Reads::isRepaired);

    assertThat(Reads.synced(mesh.node(2), 0)).isEqualTo(Reads.verdicts(1, 40));
    assertThat(sizes).contains(8).allMatch(size -> size <= 8);
  }

  @Test
  void aNodeWhoseDiskIsSlowHasOthersReadALogAndItsOwnDiskLast() {
    TestMesh mesh = TestMesh.ready(4, 1);
    write(mesh, 0, 1, 40);
    mesh.run(Reads.FINAL_MILLIS);
    TestNode slow = mesh.node(3);
    slow.data().makeSlow();
    long readsBefore = slow.data().pageReads();

    assertThat(Reads.readAll(mesh, 3, 0)).isEqualTo(Reads.entries(1, 40));
    assertThat(slow.data().pageReads() - readsBefore).isLessThan(8);

    mesh.loseAll(MessageType.PROOF);
    assertThat(Reads.read(mesh, 3, 0, 1, 8, false)).isEqualTo(Reads.entries(1, 8));
  }

  @Test
  void aNodeWhoseSyncsHangIsNotReadyOnceAPostHasTimedOut() {
    TestMesh mesh = TestMesh.ready(5, 1);
    mesh.run(60_000);
    mesh.node(0).takeForEachSync(60_000);

    List<Outcome> outcome = mesh.node(0).post(null, verdict(1));
    mesh.await(5_000, () -> !outcome.isEmpty());

    assertThat(mesh.node(0).core().unreadyReason()).contains("disk");
  }
}
