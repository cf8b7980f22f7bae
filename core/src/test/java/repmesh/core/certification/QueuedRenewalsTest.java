package repmesh.core.certification;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.decision.state.Block;
import repmesh.core.decision.state.State;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Rules;
import repmesh.core.testing.Bursts;
import repmesh.core.testing.TestMesh;

class QueuedRenewalsTest {
  private static final int SAMPLED = 1_000;

  private TestMesh mesh = TestMesh.ready(3, 1);

  @ParameterizedTest
  @ValueSource(ints = {8_000, 128_000})
  void theEndThatIsShownIsCertifiedAndNeverGoesBackHoweverManyRenewalsWait(int count) {
    List<Prefix> all = Bursts.prefixes(0, count);
    accuse(all);
    mesh.run(15_000);
    accuse(all);
    mesh.run(3_000);
    long untilMillis = mesh.nowMillis() + mesh.rules().spanMillis();
    List<Prefix> sample =
        IntStream.range(0, SAMPLED).mapToObj(i -> all.get(i * (count / SAMPLED))).toList();
    accuse(sample);

    Map<Prefix, Long> ends = endsAt(0);
    for (int look = 0; look < 7; look++) {
      mesh.run(Timing.PROMISE_MILLIS);
      Map<Prefix, Long> before = ends;
      Map<Prefix, Long> after = endsAt(0);
      assertThat(Story.isFresh(mesh.node(0))).isTrue();
      assertThat(all)
          .allMatch(it -> requireNonNull(after.get(it)) >= requireNonNull(before.get(it)))
          .noneMatch(mesh.node(0).core().decisions()::isInDoubt);
      ends = after;
    }

    assertThat(
            ends.entrySet().stream()
                .filter(it -> it.getValue() >= untilMillis)
                .map(Map.Entry::getKey))
        .containsExactlyInAnyOrderElementsOf(sample);
  }

  @Test
  void aNodeThatRestartsWhileRenewalsWaitIsFreshWithTheEndsThatTheOthersGaveTenSecondsBefore() {
    mesh = TestMesh.ready(7, 1);
    List<Prefix> all = Bursts.prefixes(0, 15_000);
    accuse(all);
    mesh.run(15_000);
    mesh.node(2).kill();
    mesh.node(2).data().wipe();
    mesh.run(15_000);
    accuse(all);
    mesh.run(3_000);
    Map<Prefix, Long> given = endsAt(0);
    mesh.run(Timing.PROMISE_MILLIS);

    mesh.node(2).start();
    mesh.await(Timing.PROMISE_MILLIS, () -> Story.isFresh(mesh.node(2)));

    Map<Prefix, Long> ends = endsAt(2);
    assertThat(
            all.stream()
                .filter(it -> requireNonNull(ends.get(it)) < requireNonNull(given.get(it)))
                .count())
        .isZero();
  }

  @Test
  void noBlockEndsWhileItsRenewalIsQueued() {
    var story = new Story(5, 1, new Rules(0.21, 100_000, 50_000));
    List<Prefix> all = Bursts.prefixes(0, 20_000);
    for (int round = 0; round < 3; round++) {
      for (List<Prefix> some : all.stream().gather(Gatherers.windowFixed(2_000)).toList()) {
        Bursts.post(story.mesh, Kind.ATTACK, 60, some, 0, 1);
      }
      story.mesh.run(round == 0 ? 10_000 : 130_000);
    }

    assertThat(story.mesh.node(4).core().decisions().blocks()).hasSameSizeAs(all);
    assertThat(story.mesh.node(4).changes()).noneMatch(it -> it.from() == State.BLOCK);
  }

  /**
   * Seat 10 helps to renew the block after an honest clear, and forks three seconds later. Seat 9
   * then tops the clear up. The clear is heard before an earlier renewal is queued, or after.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRenewalThatOutdatesAClearGoesAheadOfTheQueue(boolean isQueuedFirst) {
    var story = new Story(11, 1);
    mesh = story.mesh;
    List<Prefix> others = Bursts.prefixes(0, 5_000);
    Bursts.post(mesh, Kind.ATTACK, Entry.CERTAIN, others, 0, 1, 2);
    story.block(0, 3);
    mesh.run(3_000);
    Bursts.post(mesh, Kind.ATTACK, Entry.CERTAIN, others, 0, 1, 2);
    story.say(Kind.ATTACK, Story.TARGET, 0, isQueuedFirst ? 3 : 0);
    mesh.run(1_000);
    story.say(Kind.CLEAR, Story.TARGET, 3, 5);
    story.say(Kind.ATTACK, Story.TARGET, 0, 2);
    story.say(Kind.ATTACK, Story.TARGET, 10, 11);
    mesh.run(3_000);

    story
        .capture(10)
        .show(_ -> true, mesh.nowMillis(), Story.verdict(Kind.ATTACK, Story.prefix(1)));
    story.say(Kind.CLEAR, Story.TARGET, 9, 10);

    story.always(10_000, Story::blocks);
    assertThat(mesh.node(0).core().credibility().standings().getLast().share()).isZero();
  }

  private Map<Prefix, Long> endsAt(int seat) {
    return mesh.node(seat).core().decisions().blocksAllowedOrNot().stream()
        .collect(Collectors.toMap(Block::prefix, Block::untilMillis));
  }

  private void accuse(List<Prefix> prefixes) {
    for (List<Prefix> some : prefixes.stream().gather(Gatherers.windowFixed(2_000)).toList()) {
      Bursts.post(mesh, Kind.ATTACK, Entry.CERTAIN, some, 0, 1);
      mesh.run(100);
    }
  }
}
