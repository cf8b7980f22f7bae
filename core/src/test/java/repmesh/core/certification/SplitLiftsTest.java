package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.certification.Story.TARGET;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.bytes.Hash;
import repmesh.core.gossip.GossipMessage;
import repmesh.core.gossip.Item;
import repmesh.core.host.Signatures;
import repmesh.core.log.Head;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Sections;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.testing.Bursts;
import repmesh.core.wire.MessageType;

/** Those who can prove a lift are too few to certify it, and too many to do without. */
class SplitLiftsTest {
  private static final Head NO_SUCH_PAGE = new Head(2, Hash.of(new byte[1]));

  @Test
  void anAccusationThatComesAsSomeHaveProvedALiftMakesNobodyStale() {
    var story = new Story(7, 1);
    story.mesh.node(6).kill();

    for (int i = 0; i < 80; i++) {
      story.say(Kind.CLEAR, Story.prefix(i), 0, 2);
      story.mesh.run(10L * i);
      story.say(Kind.ATTACK, Story.prefix(i), 2, 3);
      story.always(100, Story::isFresh);
    }

    story.always(20_000, Story::isFresh);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void norDoLiarsWhoseLogsAreInReachOfSomeOnly(int provers) {
    var story = new Story(11, Long.getLong("seed", 1));
    story.block(0, 3);
    story.say(Kind.ATTACK, Story.prefix(1), 9, 11);
    new Ring(story, 2).capture();
    story.say(Kind.CLEAR, TARGET, 0, 2);
    story.say(Kind.ATTACK, TARGET, 3, 4);
    story.say(Kind.CLEAR, TARGET, 2, 3);
    story.mesh.run(500);

    for (int round = 0; round < 60; round++) {
      for (int to = 0; to < provers; to++) {
        beat(story, 9, to);
        beat(story, 10, to);
      }
      story.always(500, node -> Story.isFresh(node) && Story.blocks(node));
    }

    assertThat(story.honest()).noneMatch(Story::isSure);
    story.say(Kind.CLEAR, TARGET, 0, 5);
    story.await(node -> !Story.lists(node));
  }

  @Test
  void clearsThatALiarOutdoesAtSomeNodesLiftOnceItHasForked() {
    var story = new Story(7, Long.getLong("seed", 1));
    story.block(0, 2);
    Liar liar = story.capture(6);
    story.say(Kind.CLEAR, TARGET, 0, 1);
    story.say(Kind.ATTACK, TARGET, 2, 3);
    story.say(Kind.CLEAR, TARGET, 1, 2);
    story.mesh.cut(seat -> seat < 3 || seat == 6);
    liar.show(seat -> seat < 3, story.mesh.nowMillis(), Story.verdict(Kind.ATTACK, TARGET));
    story.mesh.run(300);

    story.mesh.cut(seat -> seat < 3);
    for (int rival = 0; rival < 2; rival++) {
      liar.show(
          seat -> seat >= 3,
          story.mesh.nowMillis(),
          Story.verdict(Kind.ATTACK, Story.prefix(rival)));
    }
    story.mesh.run(100);
    story.mesh.heal();

    story.await(node -> !Story.lists(node));
    story.always(15_000, Story::isFresh);
  }

  @Test
  void fiftyThousandLiftsThatWaitHoldUpNoWatermarkAndNoBlock() {
    var story = new Story(7, 1);
    List<Prefix> prefixes = Bursts.prefixes(0, 50_000);
    Bursts.post(story.mesh, Kind.ATTACK, Entry.CERTAIN, prefixes, 0, 1);
    story.mesh.run(10_000);
    clearWithoutTheLastTwo(story, prefixes);

    story.say(Kind.ATTACK, TARGET, 0, 2);

    assertThat(story.await(Story::blocks)).isLessThan(2_000);
    story.always(30_000, Story::isFresh);
    assertThat(prefixes).allMatch(story.mesh.node(4).core().decisions()::isInDoubt);
  }

  @Test
  void liftsThatWaitDelayNoOther() {
    var story = new Story(7, 1);
    story.block(0, 2);
    clearWithoutTheLastTwo(story, Bursts.prefixes(0, 50_000));
    story.mesh.run(2_000);
    story.say(Kind.CLEAR, TARGET, 0, 2);
    story.mesh.run(19_000);

    story.say(Kind.CLEAR, TARGET, 2, 5);

    assertThat(story.await(node -> !Story.lists(node))).isLessThan(2_000);
  }

  /** A true heartbeat, and at once a false one, which alone can spread. */
  private static void beat(Story story, int liar, int to) {
    Signatures key = story.mesh.node(liar).signatures();
    Head head = story.mesh.node(liar).core().lastPage(liar).head();
    long nowMillis = story.mesh.nowMillis();
    List<Item> items =
        List.of(
            Item.of(Heartbeat.sign(key, liar, nowMillis, head, Sections.NONE)),
            Item.of(Heartbeat.sign(key, liar, nowMillis + 1, NO_SUCH_PAGE, Sections.NONE)));
    story.mesh.inject(liar, to, new GossipMessage.Pulled(0, items));
  }

  /** Until they die they send only receipts, which keep the burst quick. */
  private static void clearWithoutTheLastTwo(Story story, List<Prefix> prefixes) {
    story.mesh.filter((from, _, frame) -> from < 5 || MessageType.of(frame) == MessageType.RECEIPT);
    Bursts.post(story.mesh, Kind.CLEAR, Entry.CERTAIN, prefixes, 2, 3);
    story.mesh.node(5).kill();
    story.mesh.node(6).kill();
  }
}
