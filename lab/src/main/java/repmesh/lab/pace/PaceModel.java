package repmesh.lab.pace;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.Entry;
import repmesh.core.log.Kind;
import repmesh.core.log.Notice;
import repmesh.core.log.Prefix;
import repmesh.core.pool.Demand;
import repmesh.core.quorum.Rules;
import repmesh.core.table.Salt;
import repmesh.core.telling.Pace;
import repmesh.core.telling.Teller;
import repmesh.lab.traffic.Event;
import repmesh.lab.traffic.Generator;
import repmesh.lab.traffic.Scenario;
import repmesh.lab.traffic.Workload;

/**
 * Times blocks when all honest seats share one tally, which hears a page after about a fixed lag.
 * Run it with {@code scripts/pace-model}.
 */
public final class PaceModel implements Demand {
  private static final int WARMUP_SECONDS = 40;
  private static final int TIMED_SECONDS = 60;
  private static final int STEP_MILLIS = 5;
  private static final int THRESHOLD_POINTS = 21;

  private final int seats;
  private final int lagMillis;
  private final Map<Prefix, Count> counts = new HashMap<>();
  private final List<Scribe> scribes = new ArrayList<>();
  private final Queue<Page> onTheirWay =
      new PriorityQueue<>(Comparator.comparingLong(Page::heardAtMillis));
  private final Map<String, LongArrayList> waitsByTag = new TreeMap<>();
  private final SplittableRandom random = new SplittableRandom(0);
  private long timedPages;

  /** One prefix's support, in hundredths of a seat. Liars weigh nothing. */
  private static final class Count {
    final Map<Integer, Integer> highestBySeat = new HashMap<>(1);
    int posted;
    int heard;
    @Nullable Event deciding;
  }

  private record Gain(Count count, int hundredths) {}

  private record Page(long heardAtMillis, List<Gain> gains) {}

  private record Scribe(Teller teller, List<Gain> untold) {}

  private PaceModel(int seats, int lagMillis) {
    this.seats = seats;
    this.lagMillis = lagMillis;
    for (int seat = 0; seat < seats; seat++) {
      var teller = new Teller(this, Rules.DEFAULT, seats, new Salt(0));
      teller.tell(List.of(), 0, -random.nextLong(Pace.of(seats).idleMillis()), 0);
      scribes.add(new Scribe(teller, new ArrayList<>()));
    }
  }

  /** Arguments: the seats, the lag in ms, one in how many prefixes to keep, and the seed. */
  static void main(String[] args) {
    var model = new PaceModel(Integer.parseInt(args[0]), Integer.parseInt(args[1]));
    model.play(Integer.parseInt(args[2]), Long.parseLong(args[3]));
    System.out.println("pages/s " + model.timedPages / TIMED_SECONDS);
    model.waitsByTag.forEach((tag, waits) -> {
      waits.sort(null);
      System.out.printf(
          "%-12s %6d blocks, p50 %5d ms, p99 %5d ms%n",
          tag,
          waits.size(),
          waits.getLong(waits.size() / 2),
          waits.getLong(waits.size() * 99 / 100));
    });
  }

  @Override
  public int headroom(Prefix prefix) {
    Count count = counts.get(prefix);
    int left = threshold() - (count == null ? 0 : count.heard);
    return left > 0 ? left : BLOCKED;
  }

  @Override
  public boolean isSated(Prefix prefix) {
    return false;
  }

  @Override
  public boolean hasNotices() {
    return false;
  }

  @Override
  public List<Notice> takeNotices(int max) {
    return List.of();
  }

  private void play(int oneIn, long seed) {
    var trace =
        new Generator(
            new Workload(
                Scenario.BURST,
                seats,
                WARMUP_SECONDS,
                TIMED_SECONDS,
                seed,
                Workload.DEFAULT_RATE,
                Workload.DEFAULT_ZIPF,
                Workload.DEFAULT_LIAR_SHARE,
                0,
                0));
    long nowMillis = 0;
    for (var events = trace.events(seat -> trace.sensors().get(seat).isHonest());
        events.hasNext(); ) {
      Event event = events.next();
      for (; nowMillis < event.atMillis(); nowMillis += STEP_MILLIS) {
        step(nowMillis);
      }
      Entry entry = event.entry();
      if (entry.kind() == Kind.ATTACK
          && new SplittableRandom(entry.prefix().high()).nextInt(oneIn) == 0
          && headroom(entry.prefix()) != BLOCKED) {
        post(event);
      }
    }
  }

  private void post(Event event) {
    Entry entry = event.entry();
    Count count = counts.computeIfAbsent(entry.prefix(), _ -> new Count());
    int before = count.highestBySeat.getOrDefault(event.sensor(), 0);
    int gain = count.highestBySeat.merge(event.sensor(), entry.confidence(), Math::max) - before;
    count.posted += gain;
    if (count.deciding == null && count.posted >= threshold()) {
      count.deciding = event;
    }
    Scribe scribe = scribes.get(event.sensor());
    scribe.untold.add(new Gain(count, gain));
    scribe.teller.posted(List.of(entry), event.atMillis());
  }

  private void step(long nowMillis) {
    while (!onTheirWay.isEmpty() && onTheirWay.element().heardAtMillis <= nowMillis) {
      onTheirWay.remove().gains.forEach(gain -> hear(gain, nowMillis));
    }
    for (Scribe scribe : scribes) {
      if (scribe.teller.dueMillis(nowMillis, true) <= nowMillis) {
        scribe.teller.tell(List.of(), nowMillis, nowMillis, 0);
        long heardAtMillis = nowMillis + lagMillis * 3 / 4 + random.nextInt(lagMillis / 2);
        onTheirWay.add(new Page(heardAtMillis, List.copyOf(scribe.untold)));
        scribe.untold.clear();
        timedPages += isTimed(nowMillis) ? 1 : 0;
      }
    }
  }

  private void hear(Gain gain, long nowMillis) {
    Count count = gain.count;
    boolean wasBlocked = count.heard >= threshold();
    count.heard += gain.hundredths;
    Event deciding = count.deciding;
    if (!wasBlocked
        && count.heard >= threshold()
        && deciding != null
        && isTimed(deciding.atMillis())) {
      for (String tag : List.of("all", deciding.label().tag())) {
        waitsByTag
            .computeIfAbsent(tag, _ -> new LongArrayList())
            .add(nowMillis - deciding.atMillis());
      }
      count.highestBySeat.clear();
    }
  }

  private int threshold() {
    return THRESHOLD_POINTS * seats;
  }

  private static boolean isTimed(long millis) {
    return millis >= WARMUP_SECONDS * 1_000 && millis < (WARMUP_SECONDS + TIMED_SECONDS) * 1_000;
  }
}
