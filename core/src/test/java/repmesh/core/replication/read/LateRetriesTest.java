package repmesh.core.replication.read;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.replication.read.Reads.verdict;
import static repmesh.core.replication.read.Reads.write;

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
import repmesh.core.wire.MessageType;

/** Requests that are tried again a life after their first try. */
class LateRetriesTest {
  @Test
  void aSureOneThatIsFirstSignedAtARetryBlocksLocallyFromThen() {
    var mesh = new TestMesh(7, 2, new Rules(0.21, 60_000, 60_000));
    mesh.awaitAll(20_000, node -> node.core().unreadyReason() == null);
    var sure = new Entry(Kind.ATTACK, verdict(1).prefix(), Category.SCAN, 99);
    tryALifeAgoWhileItSignsNothing(mesh, sure);

    var answer = mesh.node(0).post("key", sure);
    mesh.run(2_000);
    assertThat(answer).containsExactly(new Outcome.Acknowledged(1, 1));
    assertThat(mesh.node(0).stateOf(sure.prefix())).isEqualTo(State.LOCAL);
  }

  @Test
  void soDoesOneWhoseSignedTryGetsNoAcknowledgementEither() {
    var mesh = new TestMesh(7, 2, new Rules(0.21, 60_000, 60_000));
    mesh.awaitAll(20_000, node -> node.core().unreadyReason() == null);
    var sure = new Entry(Kind.ATTACK, verdict(1).prefix(), Category.SCAN, 99);
    tryALifeAgoWhileItSignsNothing(mesh, sure);
    mesh.cut(seat -> seat == 0);

    var answer = mesh.node(0).post("key", sure);
    mesh.run(5_000);
    assertThat(answer).singleElement().isInstanceOf(Outcome.NotDurable.class);
    assertThat(mesh.node(0).stateOf(sure.prefix())).isEqualTo(State.LOCAL);
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void oneThatWasSignedSaysThatItHasExpiredWhateverTheClientWasToldAndTheDiskHasLost(
      boolean wasAnswered, boolean isWiped) {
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

    assertThat(answer).containsExactly(new Outcome.Acknowledged(1, 1, true));
    assertThat(author.stateOf(sure.prefix())).isEqualTo(State.NONE);
    var _ = author.post("new key", sure);
    mesh.run(3_000);
    assertThat(author.stateOf(sure.prefix())).isEqualTo(State.LOCAL);
  }

  private static void tryALifeAgoWhileItSignsNothing(TestMesh mesh, Entry sure) {
    mesh.filter((_, _, frame) ->
        MessageType.of(frame) != MessageType.ASK_END
            && MessageType.of(frame) != MessageType.FORWARD);
    mesh.node(0).cutPower();
    mesh.node(0).start();
    mesh.run(10_000);
    var _ = mesh.node(0).post("key", sure);
    mesh.run(5_000);
    assertThat(mesh.node(0).stateOf(sure.prefix())).isEqualTo(State.LOCAL);
    mesh.run(65_000);
    mesh.filter((_, _, _) -> true);
    mesh.run(10_000);
    assertThat(mesh.node(0).stateOf(sure.prefix())).isEqualTo(State.NONE);
  }
}
