package repmesh.lab.rig;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import repmesh.lab.traffic.BenchScenario;
import repmesh.lab.traffic.Event;
import repmesh.lab.traffic.Generator;
import repmesh.lab.traffic.Sensor;
import repmesh.lab.traffic.Trace;
import repmesh.lab.traffic.Workload;

class DerivedTraceTest {
  private final Trace base =
      new Generator(new Workload(BenchScenario.STEADY, 20, 3, 2, 1, 50, 1, 0.1, 0, 0));
  private final int liar = base.liars().getFirst().number();
  private final int scout =
      base.sensors().stream().filter(Sensor::isHonest).findFirst().orElseThrow().number();

  @Test
  void aColluderKeepsTheSamePrefixesWarmWhoeverElseIsPlayed() {
    Trace warm = DerivedTrace.keptWarm(base, scout);

    List<Event> alone = events(warm, sensor -> sensor == liar);

    assertThat(alone).hasSizeGreaterThan(events(base, sensor -> sensor == liar).size());
    assertThat(alone)
        .isEqualTo(events(warm, _ -> true).stream().filter(e -> e.sensor() == liar).toList());
    assertThat(events(warm, s -> s == scout)).isEqualTo(events(base, s -> s == scout));
  }

  @Test
  void onlyTheEntriesThatWereRefusedAreLeftOut() {
    var second = BitSet.valueOf(new long[] {0b10});
    List<Event> expected = events(base, _ -> true);
    expected.remove(events(base, sensor -> sensor == scout).get(1));

    Trace logged = DerivedTrace.without(base, sensor -> sensor == scout ? second : new BitSet());

    assertThat(events(logged, _ -> true)).isEqualTo(expected);
  }

  @Test
  void aTapSeesEveryEvent() {
    var tapped = new ArrayList<Event>();

    assertThat(events(DerivedTrace.tapped(base, tapped::add), _ -> true))
        .isEqualTo(tapped)
        .isEqualTo(events(base, _ -> true));
  }

  private static List<Event> events(Trace trace, IntPredicate chosen) {
    var events = new ArrayList<Event>();
    trace.events(chosen).forEachRemaining(events::add);
    return events;
  }
}
