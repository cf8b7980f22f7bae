package repmesh.lab.evidence;

import static repmesh.lab.evidence.Tape.TICKS_PER_PAGE;
import static repmesh.lab.evidence.Tape.TICK_MILLIS;

import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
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
import repmesh.core.evidence.EvidenceStore;
import repmesh.core.evidence.Stance;
import repmesh.core.log.Entry;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.quorum.Scales;
import repmesh.core.roster.Charter;
import repmesh.core.roster.Key;
import repmesh.core.roster.Roster;
import repmesh.core.table.Salt;
import repmesh.core.trust.Weights;

/**
 * Plays a {@link Tape} into one evidence store and prints a line for each minute. Accusations of a
 * prefix whose bound is 41% are left out, as reporters would hold them back.
 */
final class EvidenceCost {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final int TICKS_PER_LINE = 60_000 / TICK_MILLIS;
  private static final int QUIET_PERCENT = 41;

  /** A thousand a second, of prefixes that have this much. */
  private static final int READS_PER_TICK = 50;

  private static final int READ_PERCENT = 20;

  /** What each colluder adds to a page: 200 a second. */
  private static final int FLOOD_PER_PAGE = 100;

  private final Tape tape;
  private final Load load;
  private final Scales scales;
  private final EvidenceStore store;
  private final SplittableRandom random = new SplittableRandom(1);
  private final Histogram callMicros = new Histogram(2);
  private final List<Prefix> toRead = new ArrayList<>();
  private long nowMillis = START_MILLIS;
  private long added;
  private long addNanos;
  private long tickNanos;
  private long readNanos;
  private long quorums;
  private long collectedMillis;

  private enum Load {
    PLAIN,
    /** The colluders also accuse IPv6 prefixes that nobody else does. */
    FLOOD,
    /** As after a restart: all is old, and comes with no ticks and no reads. */
    REPLAY
  }

  private EvidenceCost(Tape tape, Load load) {
    this.tape = tape;
    this.load = load;
    scales = new Scales(Rules.DEFAULT, roster(tape.seats()));
    int[] weights =
        IntStream.range(0, tape.seats()).map(n -> tape.isHonest(n) ? Weights.FULL : 0).toArray();
    scales.reweigh(new Weights(weights), nowMillis);
    store = new EvidenceStore(Rules.DEFAULT, scales, Salt.draw(random), (_, _) -> {});
  }

  /** Arguments: the tape, and plain|flood|replay. */
  static void main(String[] args) throws IOException {
    try (var tape = new Tape(Path.of(args[0]))) {
      new EvidenceCost(tape, Load.valueOf(args[1].toUpperCase(Locale.ROOT))).run();
    }
  }

  private void run() throws IOException {
    System.out.println(
        "    s  adds/s  ns/add  cores: add   tick   read  collect  call p99.99 ms  max ms"
            + "  store MiB  peak MiB  quorums");
    long lengthMillis = load == Load.REPLAY ? Rules.DEFAULT.memoryMillis() : Tape.SECONDS * 1000L;
    for (int tick = 0; tick < lengthMillis / TICK_MILLIS; tick++) {
      long stampMillis = START_MILLIS + (long) tick * TICK_MILLIS;
      nowMillis = load == Load.REPLAY ? START_MILLIS + lengthMillis : stampMillis;
      for (int seat = tick % TICKS_PER_PAGE; seat < tape.seats(); seat += TICKS_PER_PAGE) {
        playPage(seat, stampMillis);
      }
      if (load != Load.REPLAY) {
        tickNanos += timed(() -> store.tick(nowMillis));
        readNanos += timed(() -> toRead.forEach(this::read));
      }
      toRead.clear();
      if ((tick + 1) % TICKS_PER_LINE == 0) {
        report((tick + 1) * TICK_MILLIS / 1000);
      }
    }
    reportHeld();
  }

  private void playPage(int seat, long stampMillis) throws IOException {
    var items = new ArrayList<News.Item>();
    for (Entry entry : tape.nextPage()) {
      if (entry.kind().isVerdict()) {
        items.add(News.Item.of(entry));
      }
    }
    for (int n = 0; load == Load.FLOOD && !tape.isHonest(seat) && n < FLOOD_PER_PAGE; n++) {
      var prefix = new Prefix(true, random.nextLong() | 1L << 63, 0, 64);
      items.add(new News.Item(Kind.ATTACK, prefix, Entry.CERTAIN));
    }
    // Looking up the bound is timed too, or it would warm the cache for free.
    addNanos +=
        timed(() -> {
          store.prefetch(items);
          items.forEach(item -> add(seat, item, stampMillis));
        });
  }

  private void add(int seat, News.Item item, long stampMillis) {
    Stance stance = Stance.of(item.kind() == Kind.ATTACK);
    if (store.bound(item.prefix(), stance) >= QUIET_PERCENT * tape.seats()) {
      return;
    }
    int bound = store.add(item.prefix(), stance, seat, item.confidence(), stampMillis, nowMillis);
    added++;
    if (bound >= READ_PERCENT * tape.seats() && toRead.size() < READS_PER_TICK) {
      toRead.add(item.prefix());
    }
  }

  private void read(Prefix prefix) {
    long quorumMillis =
        store
            .read(prefix, nowMillis)
            .quorumMillis(
                Stance.ATTACK, scales.current(), scales.seats().threshold(), Stance.NEVER);
    quorums += quorumMillis == Stance.NEVER ? 0 : 1;
  }

  private void reportHeld() {
    long verdicts = 0;
    long prefixes = 0;
    for (int shard = 0; shard < store.shardCount(); shard++) {
      var found = new ArrayList<Prefix>();
      store.forEachReaching(shard, 1, found::add);
      verdicts += found.stream().mapToLong(prefix -> store.read(prefix, nowMillis).size()).sum();
      prefixes += found.size();
    }
    System.out.printf("%,d verdicts are held on %,d prefixes%n", verdicts, prefixes);
  }

  /** By this thread's own CPU time, which leaves out collections and other processes. */
  private long timed(Runnable call) {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    call.run();
    long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    callMicros.recordValue(nanos / 1000);
    return nanos;
  }

  private void report(int seconds) throws IOException {
    long collectingMillis =
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum();
    long peakKib =
        Files.readAllLines(Path.of("/proc/self/status")).stream()
            .filter(line -> line.startsWith("VmHWM"))
            .mapToLong(line -> Long.parseLong(line.replaceAll("[^0-9]", "")))
            .sum();
    System.out.printf(
        "%5d %7d %7d %11.3f %6.3f %6.3f %8.3f %15.1f %7.1f %10d %9d %8d%n",
        seconds,
        added / 60,
        addNanos / added,
        addNanos / 60e9,
        tickNanos / 60e9,
        readNanos / 60e9,
        (collectingMillis - collectedMillis) / 60e3,
        callMicros.getValueAtPercentile(99.99) / 1e3,
        callMicros.getMaxValue() / 1e3,
        store.bytes() >> 20,
        peakKib >> 10,
        quorums);
    collectedMillis = collectingMillis;
    added = 0;
    addNanos = 0;
    tickNanos = 0;
    readNanos = 0;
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
