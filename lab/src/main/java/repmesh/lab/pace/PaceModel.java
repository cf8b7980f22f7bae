package repmesh.lab.pace;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import repmesh.core.decision.DecisionEngine;
import repmesh.core.decision.State;
import repmesh.core.log.Entry;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Charter;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Key;
import repmesh.core.roster.Profile;
import repmesh.core.roster.Roster;
import repmesh.core.table.Salt;
import repmesh.core.telling.Pace;
import repmesh.core.telling.Teller;
import repmesh.core.trust.Weights;
import repmesh.lab.traffic.Event;
import repmesh.lab.traffic.Generator;
import repmesh.lab.traffic.Scenario;
import repmesh.lab.traffic.Sensor;
import repmesh.lab.traffic.Workload;

/**
 * Times blocks and counts what is told, when all honest seats share one real tally, which hears a
 * page after about a fixed lag. Liars say nothing. Run it with {@code scripts/pace-model}.
 */
public final class PaceModel {
  /** A verdict's life. The steady state is timed over the second and the third. */
  private static final int STEADY_SECONDS = 600;

  private static final int STEP_MILLIS = 5;
  private static final int TICK_MILLIS = 50;
  private static final Set<String> TIMED = Set.of("slow", "wide", "whitewashed", "lifted");

  private final Generator trace;
  private final Workload workload;
  private final int lagMillis;
  private final int threshold;
  private final DecisionEngine engine;
  private final OwnSample sample;
  private final List<Prefix> wanted = new ArrayList<>();
  private final List<SimulatedCell> cells;
  private final List<Sender> reporters = new ArrayList<>();
  private final Queue<Sent> onTheirWay =
      new PriorityQueue<>(Comparator.comparingLong(Sent::heardAtMillis));
  private final Map<Prefix, Integer> posted = new HashMap<>();
  private final Map<Prefix, Event> deciding = new HashMap<>();
  private final Map<String, LongArrayList> waitsByTag = new TreeMap<>();
  private final SplittableRandom random = new SplittableRandom(0);
  private final Map<Long, Long> itemsByMinute = new TreeMap<>();
  private long nowMillis;
  private long timedPages;
  private long timedEntries;
  private long timedItems;

  private record Sent(long heardAtMillis, int seat, long stampMillis, News news) {}

  private record Sender(int seat, Teller teller, List<Entry> waiting) {}

  private PaceModel(Workload workload, Rules rules, int lagMillis) {
    this.trace = new Generator(workload);
    this.workload = workload;
    this.lagMillis = lagMillis;
    int seats = workload.nodes();
    var directory = new Directory(rosterOf(trace.sensors()));
    threshold = (int) Math.round(rules.threshold() * Entry.CERTAIN * seats);
    engine = new DecisionEngine(rules, directory.roster(), 0, random, this::changed);
    engine.reweigh(new Weights(IntStream.range(0, seats).map(_ -> Weights.FULL).toArray()), 0);
    engine.startTally(true, 0);
    engine.setFresh(true, 0);
    engine.onWanted(wanted::add);
    sample = new OwnSample(engine.lane(), directory.roster());
    cells =
        IntStream.range(0, directory.cells().count())
            .mapToObj(cell -> new SimulatedCell(directory, cell, rules))
            .toList();
    for (int seat = 0; seat < seats; seat++) {
      SimulatedCell cell = cells.get(directory.cells().cellOf(directory.get(seat)));
      var teller = new Teller(engine, cell.seenBy(seat), rules, seats, new Salt(seat));
      cell.join(seat, teller, _ -> {});
      teller.recalledAll();
      teller.tell(List.of(), 0, -random.nextLong(Pace.of(seats).idleMillis()), 0);
      reporters.add(new Sender(seat, teller, new ArrayList<>()));
    }
  }

  /** The arguments are those of the script. */
  static void main(String[] args) {
    var workload =
        new Workload(
            args.length > 5 ? Scenario.STEADY : Scenario.BURST,
            Integer.parseInt(args[0]),
            args.length > 5 ? STEADY_SECONDS : 40,
            args.length > 5 ? 2 * STEADY_SECONDS : 60,
            Long.parseLong(args[3]),
            Workload.DEFAULT_RATE,
            args.length > 5 ? Double.parseDouble(args[5]) : Workload.DEFAULT_ZIPF,
            Workload.DEFAULT_LIAR_SHARE,
            0,
            0);
    Profile profile =
        args.length > 4
            ? Profile.STANDARD.leavingUntold(Integer.parseInt(args[4]))
            : Profile.STANDARD;
    var model = new PaceModel(workload, Rules.DEFAULT.with(profile), Integer.parseInt(args[1]));
    model.play(Integer.parseInt(args[2]));
    model.print();
  }

  private void play(int oneIn) {
    for (var events = trace.events(seat -> trace.sensors().get(seat).isHonest());
        events.hasNext(); ) {
      Event event = events.next();
      for (; nowMillis < event.atMillis(); nowMillis += STEP_MILLIS) {
        step();
      }
      Entry entry = event.entry();
      if (entry.kind() == Kind.ATTACK
          && new SplittableRandom(entry.prefix().high()).nextInt(oneIn) == 0) {
        post(event);
      }
    }
  }

  private void print() {
    System.out.printf(
        "pages/s %d, accusations/s %d, of them told %d%n",
        timedPages / workload.seconds(),
        timedEntries / workload.seconds(),
        timedItems / workload.seconds());
    System.out.println(
        "told a second, in each minute: "
            + itemsByMinute.values().stream().map(items -> items / 60).toList());
    waitsByTag.forEach((tag, waits) -> {
      waits.sort(null);
      System.out.printf(
          "%-12s %6d blocks, p50 %5d ms, p99 %5d ms%n",
          tag,
          waits.size(),
          waits.getLong(waits.size() / 2),
          waits.getLong(waits.size() * 99 / 100));
    });
  }

  private void post(Event event) {
    Entry entry = event.entry();
    // In these stories no sensor accuses twice, and all is over within a verdict's life.
    if (TIMED.contains(event.label().tag())
        && posted.merge(entry.prefix(), entry.confidence(), Integer::sum) >= threshold) {
      deciding.putIfAbsent(entry.prefix(), event);
    }
    Sender reporter = reporters.get(event.sensor());
    reporter.waiting.add(entry);
    reporter.teller.posted(List.of(entry), event.atMillis());
  }

  private void step() {
    while (!onTheirWay.isEmpty() && onTheirWay.element().heardAtMillis <= nowMillis) {
      Sent page = onTheirWay.remove();
      engine.count(page.seat, page.stampMillis, page.news, nowMillis);
    }
    if (nowMillis % TICK_MILLIS == 0) {
      engine.tick(nowMillis);
      sample.read(nowMillis, nowMillis);
    }
    for (Prefix prefix : wanted) {
      reporters.forEach(reporter -> reporter.teller.wanted(prefix, nowMillis));
    }
    wanted.clear();
    cells.forEach(cell -> cell.advanceTo(nowMillis));
    for (Sender reporter : reporters) {
      if (reporter.teller.dueMillis(nowMillis, true) <= nowMillis) {
        seal(reporter);
      }
    }
  }

  private void seal(Sender reporter) {
    News news = reporter.teller.tell(reporter.waiting, nowMillis, nowMillis, News.MAX_ITEMS);
    reporter.teller.sealed(nowMillis, nowMillis);
    long heardAtMillis = nowMillis + lagMillis * 3 / 4 + random.nextInt(lagMillis / 2);
    onTheirWay.add(new Sent(heardAtMillis, reporter.seat, nowMillis, news));
    itemsByMinute.merge(nowMillis / 60_000, (long) news.items().size(), Long::sum);
    if (isTimed(nowMillis)) {
      timedPages++;
      timedEntries += reporter.waiting.size();
      timedItems += news.items().size();
    }
    reporter.waiting.clear();
  }

  private void changed(Prefix prefix, State from, State to) {
    Event event = deciding.get(prefix);
    if (to == State.BLOCK && event != null && isTimed(event.atMillis())) {
      for (String tag : List.of("all", event.label().tag())) {
        waitsByTag.computeIfAbsent(tag, _ -> new LongArrayList()).add(nowMillis - event.atMillis());
      }
    }
  }

  private boolean isTimed(long millis) {
    return millis >= workload.timedFromMillis() && millis < workload.timedUntilMillis();
  }

  private static Roster rosterOf(List<Sensor> sensors) {
    return Roster.found(
        new Charter("model", List.of(key(-1)), 1),
        sensors.stream()
            .map(
                seat -> new Roster.Applicant(key(seat.number()), seat.name(), seat.site(), "model"))
            .toList());
  }

  private static Key key(int number) {
    return new Key(ByteBuffer.allocate(Key.BYTES).putInt(number).array());
  }
}
