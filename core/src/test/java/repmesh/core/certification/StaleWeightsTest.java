package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.certification.Story.TARGET;

import java.util.EnumSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

/**
 * Of 11 seats, 3 are a quorum and 5 a certificate. Seats 9 and 10 lie, and have lost their weight.
 * They accuse the target with one honest seat, and then act as if they too had been wiped.
 */
class StaleWeightsTest {
  private final Story story = new Story(11, 1);

  @Test
  void wipedNodesThatGetTheHistoryLateCertifyNoBlockOfSunkLiars() {
    sinkTheLiars();
    getTheHistoryLate(6);

    story.always(1_000, node -> Story.isFresh(node) && !Story.blocks(node));
  }

  @Test
  void norDoTheyShowOne() {
    sinkTheLiars();
    getTheHistoryLate(8);

    assertThat(story.unblocked()).isEmpty();
  }

  @Test
  void aWipedMajorityThatStartsInACutCertifiesNoneAtTheHeal() {
    sinkTheLiars();
    story.mesh.cut(seat -> seat >= 5);
    wipeFrom(5);
    story.mesh.run(30_000);
    story.say(Kind.ATTACK, TARGET, 8, 11);
    story.mesh.run(15_000);
    assertThat(Story.blocks(story.mesh.node(5))).as("the island cannot know").isTrue();

    story.mesh.heal();
    story.mesh.run(20_000);

    story.always(1_000, node -> Story.isFresh(node) && !Story.blocks(node));
  }

  @Test
  void norDoesOneWhoseDisksAreFromBeforeTheFall() {
    story.mesh.run(1_000);
    List<TestNode> island = story.mesh.nodes().subList(5, 11);
    var backups = island.stream().map(node -> node.data().backup()).toList().iterator();
    story.mesh.run(30_000);
    sinkTheLiars();
    story.mesh.cut(seat -> seat >= 5);
    for (TestNode node : island) {
      node.kill();
      node.data().restore(backups.next());
      node.start();
    }
    story.mesh.run(30_000);
    story.say(Kind.ATTACK, TARGET, 8, 11);
    story.mesh.run(15_000);
    assertThat(Story.blocks(story.mesh.node(5))).as("the island cannot know").isTrue();

    story.mesh.heal();
    story.mesh.run(20_000);

    story.always(1_000, node -> Story.isFresh(node) && !Story.blocks(node));
  }

  @Test
  void norIfTheLiarsHaveLostTheirWeightByAFork() {
    forkAndWipeInACut();
    accuseWithTheForkers();
    assertThat(Story.blocks(story.mesh.node(5))).as("the island cannot know").isTrue();

    story.mesh.heal();
    story.mesh.run(20_000);

    story.always(1_000, node -> Story.isFresh(node) && !Story.blocks(node));
  }

  @Test
  void norIfTheForkersBridgeTheCutAndPassOnAllButTheProofs() {
    forkAndWipeInACut();
    accuseWithTheForkers();

    var proofs = EnumSet.of(MessageType.MEMBERSHIP_UPDATE, MessageType.PROOF, MessageType.LOG_END);
    story.mesh.filter(
        (from, to, frame) -> from >= 5 || to < 5 || !proofs.contains(MessageType.of(frame)));
    story.mesh.connect((one, other) -> (one >= 5) == (other >= 5) || Math.max(one, other) >= 9);
    story.mesh.run(20_000);

    assertThat(story.mesh.nodes().subList(0, 5)).noneMatch(Story::blocks);
    story.mesh.filter((_, _, _) -> true);
    story.mesh.heal();
    story.await(node -> Story.isFresh(node) && !Story.blocks(node));
  }

  private void forkAndWipeInACut() {
    showAsLiars(seat -> seat < 5, TARGET);
    story.mesh.run(3_000);
    showAsLiars(seat -> seat == 1, Story.prefix(1));
    story.mesh.run(30_000);
    assertThat(story.mesh.node(0).core().credibility().standings().subList(9, 11))
        .as("set-up")
        .allMatch(liar -> liar.credibility() == 0);
    story.mesh.cut(seat -> seat >= 5);
    wipeFrom(5);
    story.mesh.run(30_000);
  }

  private void accuseWithTheForkers() {
    story.say(Kind.ATTACK, TARGET, 8, 9);
    showAsLiars(seat -> seat >= 5, TARGET);
    story.mesh.run(15_000);
  }

  private void showAsLiars(IntPredicate to, Prefix accused) {
    IntStream.of(9, 10)
        .forEach(seat ->
            new Liar(story.mesh, seat)
                .show(to, TestMesh.START_MILLIS, Story.verdict(Kind.ATTACK, accused)));
  }

  private void sinkTheLiars() {
    IntStream.of(9, 10).forEach(seat -> story.mesh.node(seat).post(null, hundred(Kind.ATTACK)));
    story.mesh.run(1_000);
    IntStream.range(0, 5)
        .forEach(seat -> story.mesh.node(seat).post(null, hundred(Kind.CONFIRM_BENIGN)));
    story.mesh.run(120_000);
  }

  private void getTheHistoryLate(int firstWiped) {
    story.say(Kind.ATTACK, TARGET, 8, 11);
    story.always(5_000, node -> node.number() >= 8 || !Story.enforces(node));
    var history = EnumSet.of(MessageType.CERTIFICATE, MessageType.CLAIMS);
    story.mesh.filter((_, _, frame) -> !history.contains(MessageType.of(frame)));
    wipeFrom(firstWiped);
    story.mesh.run(12_000);
    story.mesh.filter((_, _, _) -> true);
    story.mesh.run(20_000);
  }

  private void wipeFrom(int first) {
    for (TestNode node : story.mesh.nodes().subList(first, 11)) {
      node.kill();
      node.data().wipe();
      node.start();
    }
  }

  private static Entry[] hundred(Kind kind) {
    return IntStream.range(0, 100)
        .mapToObj(number -> Story.verdict(kind, Story.prefix(number)))
        .toArray(Entry[]::new);
  }
}
