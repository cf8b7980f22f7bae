package repmesh.lab.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Prefix;

class GeneratorTest {
  private static final Workload BURST = Workload.standard(BenchScenario.BURST, 20, 20, 1);

  @Test
  void theSeedAloneDecidesTheTrace() {
    assertThat(events(BURST, _ -> true).equals(events(BURST, _ -> true))).isTrue();
    assertThat(events(Workload.standard(BenchScenario.BURST, 20, 20, 2), _ -> true).getLast())
        .isNotEqualTo(events(BURST, _ -> true).getLast());
  }

  /** The benchmark's meaning is fixed. If this fails, earlier figures can no longer be compared. */
  @Test
  void theStandardTraceNeverChanges() {
    List<Event> events = events(BURST, _ -> true);

    assertThat(events.size()).isEqualTo(130_858);
    assertThat(events.stream().map(GeneratorTest::describe).toList().hashCode())
        .isEqualTo(361772532);
  }

  @Test
  void aHostThatPlaysSomeSensorsGetsTheSameEventsForThem() {
    IntPredicate chosen = sensor -> sensor % 3 == 0;
    List<Event> ofAll =
        events(BURST, _ -> true).stream().filter(event -> chosen.test(event.sensor())).toList();

    assertThat(events(BURST, chosen).equals(ofAll)).isTrue();
  }

  @Test
  void eventsComeInOrderAtTheRateAskedFor() {
    List<Long> times =
        timedVerdicts(Workload.standard(BenchScenario.BURST, 20, 60, 1)).stream()
            .map(Event::atMillis)
            .toList();

    assertThat(times).isSorted();
    assertThat(times.size()).isCloseTo(150 * 20 * 60, withinPercentage(3));
  }

  @Test
  void sitesAndRatesAreUneven() {
    Workload workload = Workload.standard(BenchScenario.STEADY, 100, 5, 1);
    List<Sensor> sensors = new Generator(workload).sensors();
    var sites = counts(sensors, Sensor::site).values().stream().sorted().toList();
    List<Event> ofSeats = timedVerdicts(workload).stream().filter(e -> e.sensor() < 100).toList();
    var rates = counts(ofSeats, Event::sensor).values().stream().sorted().toList();

    assertThat(sites.getLast()).isGreaterThan(3 * sites.getFirst());
    assertThat(rates.getLast()).isGreaterThan(3 * rates.getFirst()).isLessThan(7 * 150 * 5);
    assertThat(counts(sensors, Sensor::role))
        .isEqualTo(Map.of("honest", 90L, "colluder", 10L, "sybil", 2L));
  }

  @Test
  void aHundredNodesGetTheTargetsWholeBurst() {
    List<Event> burst = labelled(Workload.standard(BenchScenario.BURST, 100, 60, 1), Label.BURST);

    assertThat(prefixes(burst).size()).isEqualTo(400_000);
  }

  @Test
  void theCommonestPrefixIsTenTimesAsCommonAsTheTenth() {
    List<Event> background =
        labelled(Workload.standard(BenchScenario.STEADY, 30, 30, 1), Label.BACKGROUND);
    List<Long> counts = prefixes(background).values().stream().sorted().toList().reversed();

    assertThat((double) counts.getFirst() / counts.get(9)).isCloseTo(10, withinPercentage(20));
  }

  @Test
  void noPrefixHasTwoLabels() {
    Map<Prefix, Label> labels = new HashMap<>();
    for (Event event : events(BURST, _ -> true)) {
      assertThat(labels.computeIfAbsent(event.entry().prefix(), _ -> event.label()))
          .isSameAs(event.label());
    }
  }

  private static String describe(Event event) {
    Entry entry = event.entry();
    return "%d %d %s %s %d"
        .formatted(
            event.atMillis(), event.sensor(), entry.kind(), entry.prefix(), entry.confidence());
  }

  private static List<Event> events(Workload workload, IntPredicate chosen) {
    var events = new ArrayList<Event>();
    new Generator(workload).events(chosen).forEachRemaining(events::add);
    return events;
  }

  private static List<Event> labelled(Workload workload, Label label) {
    return events(workload, _ -> true).stream().filter(e -> e.label().equals(label)).toList();
  }

  private static List<Event> timedVerdicts(Workload workload) {
    return events(workload, _ -> true).stream()
        .filter(event -> event.entry().kind().isVerdict())
        .filter(event -> event.atMillis() >= workload.timedFromMillis())
        .filter(event -> event.atMillis() < workload.timedUntilMillis())
        .toList();
  }

  private static Map<Prefix, Long> prefixes(List<Event> events) {
    return counts(events, event -> event.entry().prefix());
  }

  private static <T, K> Map<K, Long> counts(List<T> items, Function<T, K> key) {
    return items.stream().collect(Collectors.groupingBy(key, Collectors.counting()));
  }
}
