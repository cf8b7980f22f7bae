package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.certification.Story.TARGET;
import static repmesh.core.host.Timing.NEVER;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import repmesh.core.evidence.Stance;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;

/** Of 7 seats, seat 0 rightly accuses 60 prefixes. Seat 6 claims that quorums found them benign. */
class ForgedOutcomesTest {
  private static final long MINUTE = 60_000;

  private final Story story = new Story(7, 1);
  private final Liar liar = story.capture(6);

  @Test
  void aLiarSlipsNoOlderOutcomeInUnderACertifiedOne() {
    post(0, Kind.ATTACK);
    story.restartAll(12 * MINUTE);
    story.awaitReady();
    long earlierMillis = story.mesh.nowMillis() - MINUTE;
    post(1, Kind.CONFIRM_ATTACK);
    post(2, Kind.CONFIRM_ATTACK);
    story.mesh.run(20_000);

    claim(60, i -> new Finding.Confirmed(Stance.CLEAR, Story.prefix(i), 1, earlierMillis));

    assertNobodySinks();
  }

  @Test
  void norDoesItFillTheTableUntilAnyOutcomePasses() {
    post(0, Kind.ATTACK);
    for (int first = 100; first < 34_000; first += 2_000) {
      int offset = first;
      claim(2_000, i -> new Finding.Confirmed(Stance.CLEAR, Story.prefix(offset + i), 1, 1));
    }
    long laterMillis = story.mesh.nowMillis() + 20 * MINUTE;

    claim(60, i -> new Finding.Confirmed(Stance.CLEAR, Story.prefix(i), 1, laterMillis));

    assertNobodySinks();
  }

  /** With one true finding: at 20% every seat bears a quorum out, and none claims it. */
  private void claim(int count, IntFunction<Finding> forged) {
    var truth = new Finding.Quorum(Stance.ATTACK, TARGET, story.mesh.nowMillis());
    var verdict = new Entry(Kind.ATTACK, TARGET, Category.SCAN, 71);
    IntStream.of(3, 4).forEach(seat -> story.mesh.node(seat).post(null, verdict));
    story.mesh.run(1_000);
    liar.claimInTurn(
        NEVER,
        List.of(),
        Stream.concat(Stream.of(truth), IntStream.range(0, count).mapToObj(forged))
            .toArray(Finding[]::new));
    story.await(Story::blocks);
  }

  private void post(int seat, Kind kind) {
    story.mesh.node(seat).post(null, Story.verdicts(kind, 60));
    story.mesh.run(1_000);
  }

  private void assertNobodySinks() {
    story.mesh.run(40_000);
    assertThat(story.honest())
        .map(node -> node.core().credibility().standings().getFirst().credibility())
        .containsOnly(1.0);
  }
}
