package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.certification.Story.TARGET;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.wire.MessageType;

/** More quorums of clears come than a tick can review. Two of seven seats make a quorum. */
class BacklogOfLiftsTest {
  private final Story story = new Story(7, 1);

  @Test
  void newClearsOnADisputedPrefixDoNotWaitUnmarkedBehindThem() {
    story.mesh.node(5).kill();
    story.mesh.node(6).kill();
    for (int tenth = 0; tenth < 125; tenth++) {
      sayOfMany(Kind.CLEAR, tenth, 900, 5);
      switch (tenth) {
        case 1 -> say(Kind.CLEAR, 0);
        case 5 -> {
          story.mesh.filter((_, _, frame) -> MessageType.of(frame) != MessageType.CLAIM);
          say(Kind.ATTACK, 1, 2);
        }
        case 6 -> say(Kind.CLEAR, 3);
        case 10 -> story.mesh.filter((_, _, _) -> true);
        case 20 -> {
          assertThat(story.honest()).allMatch(Story::blocks);
          say(Kind.CLEAR, 0, 3, 4);
        }
        default -> {}
      }
      story.mesh.run(100);
    }

    assertThat(story.honest()).noneMatch(node -> Story.blocks(node) && Story.isSure(node));
    story.await(node -> !Story.blocks(node));
  }

  @Test
  void blocksAreLiftedAsFastAsTheyWereMadeAndNobodyTurnsStale() {
    for (Kind kind : new Kind[] {Kind.ATTACK, Kind.CLEAR}) {
      for (int second = 0; second < 8; second++) {
        sayOfMany(kind, second, 6_667, 7);
        story.always(1_000, Story::isFresh);
      }
      story.always(Timing.PROMISE_MILLIS / 2, Story::isFresh);
      assertThat(story.honest())
          .extracting(node -> node.core().decisions().blocks().size())
          .containsOnly(kind == Kind.ATTACK ? 8 * 6_667 : 0);
    }
  }

  private void say(Kind kind, int... seats) {
    Arrays.stream(seats).forEach(it -> story.mesh.node(it).post(null, Story.verdict(kind, TARGET)));
  }

  /** Each prefix of that batch gets two verdicts, from among the first so many seats. */
  private void sayOfMany(Kind kind, int batch, int count, int seats) {
    Entry[] all =
        IntStream.range(batch * count, (batch + 1) * count)
            .mapToObj(i -> Story.verdict(kind, Story.prefix(i)))
            .toArray(Entry[]::new);
    for (int part = 0; part < seats; part++) {
      Entry[] some = Arrays.copyOfRange(all, part * count / seats, (part + 1) * count / seats);
      story.mesh.node(part).post(null, some);
      story.mesh.node((part + 1) % seats).post(null, some);
    }
  }
}
