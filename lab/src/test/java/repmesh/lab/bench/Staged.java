package repmesh.lab.bench;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.bench.drive.Sightings;
import repmesh.lab.bench.judge.Report;
import repmesh.lab.bench.recording.Course;
import repmesh.lab.bench.recording.Latencies;
import repmesh.lab.bench.recording.Recording;
import repmesh.lab.bench.recording.Recording.BlocksWhenFresh;
import repmesh.lab.bench.recording.Recording.Opinion;
import repmesh.lab.bench.recording.Recording.Outage;
import repmesh.lab.bench.recording.Recording.Setback;
import repmesh.lab.bench.recording.RunTerms;
import repmesh.lab.bench.recording.TimeSpent;
import repmesh.lab.traffic.Event;
import repmesh.lab.traffic.Fault;
import repmesh.lab.traffic.Label;
import repmesh.lab.traffic.Sensor;
import repmesh.lab.traffic.Trace;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.JsonNodeFactory;

/** A run that is written by hand. Of ten seats the last lies, and three make a quorum. */
public final class Staged implements Trace {
  static final int LIAR = 9;

  /** The one honest node with a view of its own. */
  static final int APART = 8;

  public static final String PREFIX = "198.51.100.0/24";

  final List<Outage> outages = new ArrayList<>();
  final List<Fault> faults = new ArrayList<>();
  final List<Outage> notFresh = new ArrayList<>();
  final List<BlocksWhenFresh> blocksWhenFresh = new ArrayList<>();
  final List<Setback> setbacks = new ArrayList<>();
  String prefix = PREFIX;
  TimeSpent time = TimeSpent.UNKNOWN;
  Label label = new Label("staged", Label.Truth.ATTACKER);
  private final List<Opinion> opinions = new ArrayList<>();
  private final List<Opinion> atPeers = new ArrayList<>();
  private final List<Event> events = new ArrayList<>();
  private final Sightings together = new Sightings(IntStream.range(0, APART).boxed().toList());
  private final Sightings apart = new Sightings(List.of(APART));

  void say(long atMillis, Kind kind, int... sensors) {
    for (int sensor : sensors) {
      var entry = new Entry(kind, Prefix.parse(prefix), Category.SCAN, Entry.CERTAIN);
      events.add(new Event(atMillis, sensor, entry, label));
    }
    events.sort(Comparator.comparingLong(Event::atMillis));
  }

  void show(int sensor, boolean blocked, long atMillis) {
    show(sensor, prefix, blocked, atMillis);
  }

  void show(int sensor, String prefix, boolean blocked, long atMillis) {
    (sensor == APART ? apart : together).saw(sensor, prefix, blocked, atMillis);
  }

  void showLocal(int sensor, long atMillis) {
    (sensor == APART ? apart : together).sawLocal(sensor, prefix, atMillis);
  }

  void showEverywhere(boolean blocked, long atMillis) {
    showBut(LIAR, blocked, atMillis);
  }

  void showBut(int absent, boolean blocked, long atMillis) {
    IntStream.range(0, LIAR).filter(s -> s != absent).forEach(s -> show(s, blocked, atMillis));
  }

  /** All nodes give these seats no weight, from the start. */
  void sink(int... sensors) {
    var weights = new int[10];
    Arrays.fill(weights, 1000);
    Arrays.stream(sensors).forEach(sensor -> weights[sensor] = 0);
    opinions.add(new Opinion(0, weights, weights));
  }

  /** As the rig notes of a node that is not well. */
  void sinkAtPeersOnly(int... sensors) {
    sink();
    int[] lowest = opinions.getLast().lowest().clone();
    Arrays.stream(sensors).forEach(sensor -> lowest[sensor] = 0);
    atPeers.add(new Opinion(0, lowest, new int[10]));
  }

  JsonNode judge(boolean benchmark) {
    var terms =
        new RunTerms(benchmark, 0, lengthMillis(), 0.21, 600_000, 3_600_000, this::isJudged);
    List<Outage> unwell = Stream.concat(outages.stream(), notFresh.stream()).toList();
    var recording =
        new Recording(
            List.of(),
            lengthMillis(),
            List.of(together.view(unwell), apart.view(unwell)),
            outages,
            blocksWhenFresh,
            setbacks,
            opinions,
            new Latencies(),
            new Latencies(),
            List.of(),
            new Course(notFresh, List.of(), List.of(), time),
            0,
            0,
            0,
            List.of());
    Report report =
        Bench.judge(
            JsonNodeFactory.instance.objectNode(),
            this,
            terms,
            List.of(recording.withOpinions(atPeers)),
            0);
    return JsonMapper.shared().readTree(report.json());
  }

  private boolean isJudged(Prefix prefix) {
    return !prefix.v6();
  }

  @Override
  public List<Sensor> sensors() {
    return IntStream.rangeClosed(0, LIAR)
        .mapToObj(number -> new Sensor(number, "site-0", number == LIAR ? "liar" : Sensor.HONEST))
        .toList();
  }

  @Override
  public List<Fault> faults() {
    return faults.isEmpty() ? outages.stream().map(this::faultOf).toList() : faults;
  }

  /** Unless a test gives the faults, each lasts until its node is fresh, or the run ends. */
  private Fault faultOf(Outage outage) {
    long millis = Math.min(outage.untilMillis(), lengthMillis()) - outage.fromMillis();
    return new Fault(outage.fromMillis(), Fault.Action.KILL, List.of(outage.sensor()), millis);
  }

  @Override
  public long lengthMillis() {
    return 100_000;
  }

  @Override
  public Iterator<Event> events(IntPredicate chosen) {
    return events.stream().filter(event -> chosen.test(event.sensor())).iterator();
  }
}
