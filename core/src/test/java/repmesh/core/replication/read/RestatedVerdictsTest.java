package repmesh.core.replication.read;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.replication.read.Reads.entries;
import static repmesh.core.replication.read.Reads.read;
import static repmesh.core.replication.read.Reads.readAt;
import static repmesh.core.replication.read.Reads.verdict;
import static repmesh.core.replication.read.Reads.write;

import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.replication.Outcome;
import repmesh.core.roster.Rules;
import repmesh.core.testing.TestMesh;

/** A page that only restates verdicts has no entries, and no reader may trip over it. */
class RestatedVerdictsTest {
  @Test
  void aLogReadsTheSameWithSuchAPageAtItsEndOrWithin() {
    var mesh = new TestMesh(7, 1, new Rules(0.21, 30_000, 60_000));
    mesh.awaitAll(20_000, node -> node.core().unreadyReason() == null);
    write(mesh, 0, 1, 1);
    mesh.cut(seat -> seat == 0);
    var _ = mesh.node(0).post("key-2", verdict(2));
    mesh.run(40_000);
    mesh.heal();
    mesh.run(10_000);

    write(mesh, 0, 2, 2);
    assertThat(mesh.node(0).core().lastPage(0).restatedCount()).isOne();
    assertThat(readAt(mesh, _ -> true, 0, 100, false)).containsOnly(entries(1, 2));

    write(mesh, 0, 2, 4);
    Reads.wipe(mesh.node(0));
    mesh.awaitAll(60_000, Reads::isRepaired);
    assertThat(mesh.node(1).core().lastPage(0).number()).isEqualTo(5);
    assertThat(readAt(mesh, _ -> true, 0, 100, true)).containsOnly(entries(1, 4));
    assertThat(read(mesh, 1, 0, 3, 100, false)).isEqualTo(entries(3, 4));
  }

  @Test
  void aSureOneThatIsFirstSignedAtARetryBlocksLocallyFromThen() {
    var mesh = new TestMesh(7, 2, new Rules(0.21, 60_000, 60_000));
    mesh.awaitAll(20_000, node -> node.core().unreadyReason() == null);
    var sure = new Entry(Kind.ATTACK, verdict(1).prefix(), Category.SCAN, 99);
    mesh.cut(seat -> seat == 0);
    for (int page = 2; page < 8; page++) {
      var _ = mesh.node(0).post(null, verdict(page));
      mesh.run(4_000);
    }
    var _ = mesh.node(0).post("key", sure);
    mesh.run(70_000);
    mesh.heal();
    mesh.run(10_000);

    var answer = mesh.node(0).post("key", sure);
    mesh.run(2_000);
    assertThat(answer).containsExactly(new Outcome.Acknowledged(5, 5));
    assertThat(mesh.node(0).stateOf(sure.prefix())).isEqualTo(State.LOCAL);
  }

  @Test
  void aSureOneBlocksLocallyAgainAndAfterARestartToo() {
    var mesh = new TestMesh(7, 2, new Rules(0.21, 60_000, 60_000));
    mesh.awaitAll(20_000, node -> node.core().unreadyReason() == null);
    var sure = new Entry(Kind.ATTACK, verdict(1).prefix(), Category.SCAN, 99);
    mesh.cut(seat -> seat == 0);
    var _ = mesh.node(0).post("key", sure);
    mesh.run(70_000);
    mesh.heal();
    mesh.run(10_000);
    assertThat(mesh.node(0).stateOf(sure.prefix())).isEqualTo(State.NONE);

    var _ = mesh.node(0).post("key", sure);
    mesh.run(2_000);
    assertThat(mesh.node(0).stateOf(sure.prefix())).isEqualTo(State.LOCAL);

    mesh.node(0).kill();
    mesh.node(0).start();
    mesh.run(15_000);
    assertThat(mesh.node(0).stateOf(sure.prefix())).isEqualTo(State.LOCAL);
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void aLostDataFolderDoesNotChangeWhetherARetryCountsAnew(boolean wasAnswered, boolean isWiped) {
    var mesh = new TestMesh(7, 3, new Rules(0.21, 60_000, 60_000));
    mesh.awaitAll(20_000, node -> node.core().unreadyReason() == null);
    var sure = new Entry(Kind.ATTACK, verdict(1).prefix(), Category.SCAN, 99);
    var author = mesh.node(0);
    var backup = author.data().backup();
    mesh.cut(seat -> seat == 0 && !wasAnswered);
    var _ = author.post("key", sure);
    mesh.run(70_000);
    mesh.heal();
    mesh.run(10_000);
    if (!wasAnswered) {
      write(mesh, 0, 2, 3);
    }
    author.kill();
    if (isWiped) {
      author.data().wipe();
    } else {
      author.data().restore(backup);
    }
    author.start();
    mesh.run(15_000);
    assertThat(author.stateOf(sure.prefix())).isEqualTo(State.NONE);

    var answer = author.post("key", sure);
    mesh.run(3_000);

    assertThat(answer).containsExactly(new Outcome.Acknowledged(1, 1));
    assertThat(author.stateOf(sure.prefix())).isEqualTo(wasAnswered ? State.NONE : State.LOCAL);
  }

  @Test
  void whatAnEarlierVersionNotedInTheDataFolderStillCounts() {
    var mesh = new TestMesh(7, 4, new Rules(0.21, 30_000, 60_000));
    mesh.awaitAll(20_000, node -> node.core().unreadyReason() == null);
    var author = mesh.node(0);
    write(mesh, 0, 1, 1);
    mesh.run(40_000);
    author.kill();
    author
        .data()
        .save(
            "answered-through",
            Objects.requireNonNull(author.besideKey().load("answered-through-0")));
    var files = author.besideKey().backup();
    files.values().remove("answered-through-0");
    author.besideKey().restore(files);
    author.start();
    mesh.run(15_000);

    write(mesh, 0, 1, 1);

    assertThat(author.core().lastPage(0).restatedCount()).isZero();
  }
}
