package repmesh.core.evidence;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import repmesh.core.bytes.Hash;
import repmesh.core.log.PackedEntries;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;
import repmesh.core.table.Salt;
import repmesh.core.testing.MemoryFolder;

/**
 * Times the store in simulated time, on 150 verdicts a second from each of 3,000 reporters: 11
 * minutes to fill it, and 3 that are measured, one of them a burst. It is no test. Run its main
 * method with a node's flags, and the Zipf exponent as the argument, and {@code -Dgap=MILLIS} for
 * another gap between pages. The results are in journal/sorted-runs.md.
 */
final class EvidenceBenchmark implements EvidenceStore.Listener {
  private static final int REPORTERS = 3_000;
  private static final int RATE = 150;
  private static final int PREFIXES = 2_000_000;
  private static final int BURST = 400_000;
  private static final int TICK_MILLIS = 20;
  private static final int TICKS_PER_PAGE = Integer.getInteger("gap", 660) / TICK_MILLIS;
  private static final int PAGES_AHEAD = 31_000 / TICK_MILLIS / TICKS_PER_PAGE + 2;
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final long MINUTE = 60_000;

  private enum Stage {
    FILE,
    STEP,
    QUORUMS
  }

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final SplittableRandom random = new SplittableRandom(1);
  private final Roster roster = EvidenceStoreTest.roster(REPORTERS, 40);
  private final int[] byKey = IntStream.range(0, REPORTERS).map(_ -> drawWeight()).toArray();
  private final List<Prefix> blocked = new ArrayList<>();

  /** For the next pages of each reporter. */
  private final IntList[] accusations =
      IntStream.range(0, PAGES_AHEAD * REPORTERS)
          .mapToObj(_ -> new IntArrayList())
          .toArray(IntList[]::new);

  private final long[] nanos = new long[Stage.values().length];
  private final long[] longestNanos = new long[nanos.length];
  private final MemoryFolder disk = new MemoryFolder(Runnable::run);
  private final double zipf;
  private int attacks;
  private int watched;

  private EvidenceBenchmark(double zipf) {
    this.zipf = zipf;
  }

  static void main(String[] arguments) {
    new EvidenceBenchmark(Double.parseDouble(arguments[0])).run();
  }

  @Override
  public void quorum(Prefix prefix, Stance stance, long quorumMillis) {
    blocked.add(prefix);
  }

  @Override
  public void watched(Prefix prefix, boolean isWatched) {
    watched += isWatched ? 1 : -1;
  }

  private void run() {
    var weights = new Weights(roster, Rules.DEFAULT.threshold(), byKey);
    EvidenceStore store = start(weights);
    long verdicts = 0;
    long workBefore = 0;
    for (long millis = 0; millis < 14 * MINUTE; millis += TICK_MILLIS) {
      long now = START_MILLIS + millis;
      if (millis == 11 * MINUTE) {
        verdicts = 0;
        workBefore = store.work();
        Arrays.fill(nanos, 0);
        Arrays.fill(longestNanos, 0);
      }
      long number = 1 + millis / TICK_MILLIS / TICKS_PER_PAGE;
      startAttack(millis / TICK_MILLIS);
      var pages = new TreeMap<Integer, List<Entry>>();
      for (int r = (int) (millis / TICK_MILLIS % TICKS_PER_PAGE);
          r < REPORTERS;
          r += TICKS_PER_PAGE) {
        List<Entry> page = page(r, millis);
        pages.put(r, PackedEntries.of(page));
        verdicts += page.size();
      }
      time(
          Stage.FILE,
          () -> pages.forEach((r, page) -> store.file(r, number, now - random.nextInt(500), page)));
      if (millis % MINUTE == 0) {
        store.expire(now - Rules.DEFAULT.memoryMillis());
      }
      if (millis % 5_000 == 0) {
        byKey[random.nextInt(REPORTERS)] = 1 + random.nextInt(Weights.FULL);
        weights = new Weights(roster, Rules.DEFAULT.threshold(), byKey);
        store.weigh(weights);
      }
      for (boolean[] hasMore = {true}; hasMore[0]; ) {
        time(Stage.STEP, () -> hasMore[0] = store.step(now, this));
      }
      query(store, weights);
    }
    for (Stage stage : Stage.values()) {
      System.out.printf(
          "%s: %.1f ns a verdict, longest %.1f ms%n",
          stage, (double) nanos[stage.ordinal()] / verdicts, longestNanos[stage.ordinal()] / 1e6);
    }
    System.out.printf(
        "%.1f read for each verdict%n", (store.work() - workBefore) / (double) verdicts);
    System.gc();
    System.out.printf(
        "%d verdicts a second, %d watched, %d alerts, %d MB taken, %d MB of heap%n",
        verdicts / (3 * 60),
        watched,
        blocked.size(),
        store.takenBytes() / 1_000_000,
        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() / 1_000_000
            - savedBytes() / 1_000_000);
    timeStart(weights, store.horizonMillis());
  }

  private EvidenceStore start(Weights weights) {
    var store = new EvidenceStore(Rules.DEFAULT, weights, new Salt(1));
    store.load(disk, Hash.NONE, key -> key, (_, _, _) -> {});
    return store;
  }

  private long savedBytes() {
    return disk.runs().files().values().stream()
        .flatMap(List::stream)
        .mapToLong(record -> record.length)
        .sum();
  }

  /** On one thread, with warm code, and from files that are in memory. */
  private void timeStart(Weights weights, long horizonMillis) {
    long before = threads.getCurrentThreadCpuTime();
    EvidenceStore store = start(weights);
    long loaded = threads.getCurrentThreadCpuTime();
    store.expire(horizonMillis);
    while (store.owedSinceMillis() != Long.MAX_VALUE) {
      store.step(START_MILLIS + 14 * MINUTE, this);
    }
    System.out.printf(
        "a start: %d MB of files, %.1f s to load, %.1f s to tally, %d MB taken%n",
        savedBytes() / 1_000_000,
        (loaded - before) / 1e9,
        (threads.getCurrentThreadCpuTime() - loaded) / 1e9,
        store.takenBytes() / 1_000_000);
  }

  /** 500 a second, of the first blocks, which are the busiest prefixes, and of recent ones. */
  private void query(EvidenceStore store, Weights weights) {
    time(
        Stage.QUORUMS,
        () -> {
          for (int i = 0; i < 10 && blocked.size() > 30_000; i++) {
            Prefix prefix =
                blocked.get(Math.floorMod(random.nextInt(-30_000, 5_000), blocked.size()));
            store.quorumMillis(prefix, Stance.ATTACK, weights, weights.findBar());
          }
        });
  }

  /** 22% to all of the reporters accuse a new prefix, within 0.1 to 30 s. */
  private void startAttack(long tick) {
    double share = random.nextDouble(0.22, 1);
    int spanTicks = random.nextInt(100, 30_000) / TICK_MILLIS;
    int number = PREFIXES + 2 * BURST + attacks++;
    for (int r = 0; r < REPORTERS; r++) {
      if (random.nextDouble() < share) {
        long seen = tick + random.nextInt(spanTicks);
        long told = seen + Math.floorMod(r - seen, TICKS_PER_PAGE);
        accusationsOf(r, told).add(number);
      }
    }
  }

  private List<Entry> page(int reporter, long millis) {
    var entries = new ArrayList<Entry>();
    IntList accused = accusationsOf(reporter, millis / TICK_MILLIS);
    accused.forEach((int number) -> entries.add(entry(number, random.nextInt(80, 101))));
    accused.clear();
    double rate = RATE * (0.25 + 3.75 * Math.pow((reporter + 0.5) / REPORTERS, 4));
    double size = rate * TICKS_PER_PAGE * TICK_MILLIS / 1_000 - random.nextDouble();
    while (entries.size() < size) {
      long number =
          millis / MINUTE == 12 && random.nextDouble() < 0.84
              ? PREFIXES
                  + 1
                  + (millis % MINUTE * BURST / MINUTE + random.nextInt(BURST / 6)) % BURST
              : drawRank();
      entries.add(entry(number, random.nextInt(101)));
    }
    return entries;
  }

  private void time(Stage stage, Runnable work) {
    long before = threads.getCurrentThreadCpuTime();
    work.run();
    long spent = threads.getCurrentThreadCpuTime() - before;
    nanos[stage.ordinal()] += spent;
    longestNanos[stage.ordinal()] = Math.max(longestNanos[stage.ordinal()], spent);
  }

  private IntList accusationsOf(int reporter, long tick) {
    return accusations[(int) (tick / TICKS_PER_PAGE % PAGES_AHEAD) * REPORTERS + reporter];
  }

  private long drawRank() {
    double at = random.nextDouble(integral(1.5) - 1, integral(PREFIXES + 0.5));
    return Math.round(zipf == 1 ? Math.exp(at) : Math.pow(at * (1 - zipf), 1 / (1 - zipf)));
  }

  private double integral(double rank) {
    return zipf == 1 ? Math.log(rank) : Math.pow(rank, 1 - zipf) / (1 - zipf);
  }

  private int drawWeight() {
    return random.nextInt(5) > 0 ? Weights.FULL : 1 + random.nextInt(Weights.FULL);
  }

  private static Entry entry(long number, int confidence) {
    return new Entry(Kind.ATTACK, Prefix.v4((int) number << 8, 24), Category.SCAN, confidence);
  }
}
