package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.testing.Bursts;
import repmesh.core.testing.TestMesh;
import repmesh.testing.KnownBug;

class QueuedRenewalsTest {
  private static final int SAMPLED = 1_000;

  private final TestMesh mesh = TestMesh.ready(3, 1);

  /** In the short queue nothing may be marked. */
  @ParameterizedTest
  @ValueSource(ints = {8_000, 128_000})
  void aFreshNodeShowsANewerEndInTimeOrMarksTheOldOne(int count) {
    renewSomeBehind(count);
  }

  @Test
  @KnownBug("until-lags-at-size")
  void itShowsItInTimeBehindALongQueueToo() {
    assertThat(renewSomeBehind(128_000)).isEqualTo(SAMPLED);
  }

  /** Tells how many had their newer end in time, and checks that the others were marked. */
  private int renewSomeBehind(int count) {
    List<Prefix> all = Bursts.prefixes(0, count);
    accuse(all);
    mesh.run(15_000);
    accuse(all);
    mesh.run(3_000);
    long untilMillis = mesh.nowMillis() + mesh.rules().spanMillis();

    List<Prefix> sample =
        IntStream.range(0, SAMPLED).mapToObj(i -> all.get(i * (count / SAMPLED))).toList();
    accuse(sample);
    mesh.run(Timing.PROMISE_MILLIS);

    var blocks = mesh.node(0).core().decisions().blocksAllowedOrNot();
    Ring.require(Story.isFresh(mesh.node(0)) && blocks.size() == count, "it is fresh with all");
    Predicate<Prefix> isMarked = mesh.node(0).core().decisions()::isEndInDoubt;
    Set<Prefix> renewed = lastingUntil(untilMillis);
    assertThat(sample).containsAll(renewed).allMatch(isMarked.or(renewed::contains));
    assertThat(all.stream().anyMatch(isMarked)).isEqualTo(count > 8_000);

    mesh.run(60_000);
    assertThat(lastingUntil(untilMillis)).containsExactlyInAnyOrderElementsOf(sample);
    assertThat(all).noneMatch(isMarked);
    return renewed.size();
  }

  private Set<Prefix> lastingUntil(long millis) {
    return mesh.node(0).core().decisions().blocksAllowedOrNot().stream()
        .filter(it -> it.untilMillis() >= millis)
        .map(it -> it.prefix())
        .collect(Collectors.toSet());
  }

  private void accuse(List<Prefix> prefixes) {
    for (List<Prefix> some : prefixes.stream().gather(Gatherers.windowFixed(2_000)).toList()) {
      Bursts.post(mesh, Kind.ATTACK, Entry.CERTAIN, some, 0, 1);
      mesh.run(100);
    }
  }
}
