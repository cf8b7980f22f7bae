package repmesh.lab.evidence;

import static repmesh.lab.evidence.Tape.TICKS_PER_PAGE;
import static repmesh.lab.evidence.Tape.TICK_MILLIS;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import repmesh.core.host.MemoryScratch;
import repmesh.core.host.Scratch;
import repmesh.core.log.Category;
import repmesh.core.log.Entry;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Prefix;
import repmesh.core.pool.Pool;
import repmesh.core.pool.State;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Charter;
import repmesh.core.roster.Key;
import repmesh.core.roster.Roster;
import repmesh.core.trust.Weights;
import repmesh.node.store.FileDisk;

/**
 * Plays a {@link Tape} into one pool and prints a line for each minute. Accusations of sated
 * prefixes are left out, as reporters would hold them back, but are not told later.
 */
final class PoolCost {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final int TICKS_PER_LINE = 60_000 / TICK_MILLIS;

  /** As often as credibility looks at the verdicts behind a confirmation, at most. */
  private static final int LOOKS_PER_TICK = 50;

  /** What each colluder adds to a page: 1,000 a second, or in a small mesh 10,000. */
  private final int extraPerPage;

  private final Tape tape;
  private final Abuse abuse;
  private final Pool pool;
  private final SplittableRandom random = new SplittableRandom(1);
  private final Histogram callMicros = new Histogram(2);
  private final List<Prefix> recent = new ArrayList<>();
  private long nowMillis = START_MILLIS;
  private int oneOffs;
  private long told;
  private long cpuNanos;
  private long blocks;

  /** What the colluders do on top of the tape. */
  private enum Abuse {
    /** Nothing, and they have lost their weight. */
    NONE,
    /** They accuse prefixes that nobody else does. */
    FLOOD,
    /** They keep their weight, and all repeat what honest seats have just said. */
    WARM
  }

  private PoolCost(Tape tape, String store, Abuse abuse, Scratch onDisk) {
    this.tape = tape;
    this.abuse = abuse;
    extraPerPage = abuse == Abuse.NONE ? 0 : tape.seats() < 100 ? 5_000 : 500;
    Scratch scratch = store.equals("dossiers") ? new MemoryScratch(Long.MAX_VALUE) : onDisk;
    pool =
        new Pool(
            Rules.DEFAULT,
            roster(tape.seats()),
            0,
            scratch,
            random.split(),
            (_, _, to) -> blocks += to == State.BLOCK ? 1 : 0);
  }

  /** Arguments: the tape, a data folder, disk|dossiers, none|flood|warm. */
  static void main(String[] args) throws IOException {
    try (var tape = new Tape(Path.of(args[0]));
        var disk = FileDisk.open(Path.of(args[1]), 0, Runnable::run)) {
      var abuse = Abuse.valueOf(args[3].toUpperCase(Locale.ROOT));
      new PoolCost(tape, args[2], abuse, disk.scratch()).run();
    }
  }

  private void run() throws IOException {
    int[] weights =
        IntStream.range(0, tape.seats())
            .map(seat -> tape.isHonest(seat) || abuse == Abuse.WARM ? Weights.FULL : 0)
            .toArray();
    pool.reweigh(new Weights(weights), nowMillis);
    pool.open(nowMillis);
    System.out.println(
        "    s  told/s  cores  ns/item  call p99.99 ms  max ms  live MiB  peak MiB   blocks");
    for (int tick = 0; tick < Tape.SECONDS * 1000 / TICK_MILLIS; tick++) {
      nowMillis += TICK_MILLIS;
      playPages(tick);
      int seat = random.nextInt(weights.length);
      if (tick % TICKS_PER_PAGE == 0 && weights[seat] > 0) {
        weights[seat] = Weights.FULL - random.nextInt(500);
        timed(() -> pool.reweigh(new Weights(weights), nowMillis));
      }
      timed(this::tick);
      if ((tick + 1) % TICKS_PER_LINE == 0) {
        report();
      }
    }
  }

  private void playPages(int tick) throws IOException {
    if (tick % TICKS_PER_PAGE == 0) {
      recent.subList(0, Math.max(0, recent.size() - extraPerPage)).clear();
    }
    var confirmed = new ArrayList<Prefix>();
    for (int seat = tick % TICKS_PER_PAGE; seat < tape.seats(); seat += TICKS_PER_PAGE) {
      var items = new ArrayList<News.Item>();
      for (Entry entry : tape.nextPage()) {
        if (entry.kind() != Kind.ATTACK || !pool.isSated(entry.prefix())) {
          items.add(News.Item.of(entry));
        }
        if (!entry.kind().isVerdict() && confirmed.size() < LOOKS_PER_TICK) {
          confirmed.add(entry.prefix());
        }
      }
      addAbuse(seat, items);
      told += items.size();
      count(seat, new News(items, List.of()));
    }
    timed(() -> confirmed.forEach(prefix -> pool.forEachVerdict(prefix, (_, _, _, _) -> {})));
  }

  private void addAbuse(int seat, List<News.Item> items) {
    if (tape.isHonest(seat)) {
      int room = abuse == Abuse.WARM ? 2 * extraPerPage - recent.size() : 0;
      items.stream().limit(room).forEach(item -> recent.add(item.prefix()));
      return;
    }
    int count = abuse == Abuse.WARM ? Math.min(extraPerPage, recent.size()) : extraPerPage;
    for (int i = 0; i < count; i++) {
      Prefix prefix = abuse == Abuse.WARM ? recent.get(i) : Prefix.v4(oneOffs++, 32);
      items.add(News.Item.of(new Entry(Kind.ATTACK, prefix, Category.SCAN, Entry.CERTAIN)));
    }
  }

  private void count(int seat, News news) {
    timed(() -> pool.count(seat, nowMillis, news, nowMillis));
  }

  private void tick() {
    pool.tick(nowMillis);
    pool.count(0, nowMillis, new News(List.of(), pool.takeNotices(News.MAX_ITEMS)), nowMillis);
  }

  /** By this thread's own CPU time, which leaves out collections and other processes. */
  private void timed(Runnable call) {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    call.run();
    long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    cpuNanos += nanos;
    callMicros.recordValue(nanos / 1000);
  }

  private void report() throws IOException {
    System.gc();
    long liveBytes = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    long peakKib =
        Files.readAllLines(Path.of("/proc/self/status")).stream()
            .filter(line -> line.startsWith("VmHWM"))
            .mapToLong(line -> Long.parseLong(line.replaceAll("[^0-9]", "")))
            .sum();
    System.out.printf(
        "%5d %7d %6.3f %8d %15.1f %7.1f %9d %9d %8d%n",
        (nowMillis - START_MILLIS) / 1000,
        told / 60,
        cpuNanos / 60e9,
        cpuNanos / told,
        callMicros.getValueAtPercentile(99.99) / 1e3,
        callMicros.getMaxValue() / 1e3,
        liveBytes >> 20,
        peakKib >> 10,
        blocks);
    told = 0;
    cpuNanos = 0;
    callMicros.reset();
  }

  private static Roster roster(int seats) {
    return Roster.found(
        new Charter("cost", List.of(key(-1)), 1),
        IntStream.range(0, seats)
            .mapToObj(n -> new Roster.Applicant(key(n), "seat-" + n, "site-" + n % 40, "host:1"))
            .toList());
  }

  private static Key key(int number) {
    return new Key(ByteBuffer.allocate(Key.BYTES).putInt(number).array());
  }
}
