package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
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

  /** The short queue is the control. */
  @ParameterizedTest
  @ValueSource(ints = {8_000, 128_000})
  @KnownBug(value = "until-lags-at-size", cases = "128000")
  void aFreshNodeShowsANewerEndInTimeHoweverManyRenewalsWait(int count) {
    List<Prefix> all = Bursts.prefixes(0, count);
    accuse(all);
    mesh.run(15_000);
    accuse(all);
    mesh.run(3_000);
    long untilMillis = mesh.nowMillis() + mesh.rules().spanMillis();

    accuse(IntStream.range(0, SAMPLED).mapToObj(i -> all.get(i * (count / SAMPLED))).toList());
    mesh.run(Timing.PROMISE_MILLIS);

    var blocks = mesh.node(0).core().decisions().blocksAllowedOrNot();
    Ring.require(Story.isFresh(mesh.node(0)) && blocks.size() == count, "it is fresh with all");
    assertThat(blocks.stream().filter(it -> it.untilMillis() >= untilMillis).count())
        .isEqualTo(SAMPLED);
  }

  private void accuse(List<Prefix> prefixes) {
    for (List<Prefix> some : prefixes.stream().gather(Gatherers.windowFixed(2_000)).toList()) {
      Bursts.post(mesh, Kind.ATTACK, Entry.CERTAIN, some, 0, 1);
      mesh.run(100);
    }
  }
}
