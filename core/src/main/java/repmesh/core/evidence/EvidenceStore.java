package repmesh.core.evidence;

import static repmesh.core.evidence.BlockPool.NONE;
import static repmesh.core.host.Timing.NEVER;

import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Timing;
import repmesh.core.host.Worker;
import repmesh.core.log.PackedEntries;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Rules;
import repmesh.core.table.Salt;

/**
 * Every verdict since the horizon, by prefix. The order in which pages come makes no difference.
 */
public final class EvidenceStore {
  /** Is told of changes during {@link #step}, and may call any other method meanwhile. */
  public interface Listener {
    /**
     * The prefix has a quorum at the bar for finding, and it is newer than its alert asked for. The
     * alert is now off, until {@link #alertAfter} is called for this prefix and stance.
     */
    void quorum(Prefix prefix, Stance stance, long quorumMillis);

    /** The prefix has come to have, or no longer has, 1% of live support from three sites. */
    void watched(Prefix prefix, boolean isWatched);
  }

  /**
   * Receives verdicts, in no order. A reporter may come more than once. A repeat may be left out if
   * it lies between two that are at least as confident and at most a life apart.
   */
  public interface Visitor {
    void verdict(int reporter, Stance stance, int confidence, long stampMillis);
  }

  /** Of records and chunks. With their index, that leaves a node's heap of 6 GiB room to work. */
  private static final long MOST_BYTES = 4L << 30;

  /** In verdicts read: about 2 ms. */
  private static final int WORK_PER_STEP = 100_000;

  private static final int WORK_PER_RECORD = 8;
  private static final int WORK_PER_VERDICT_PURGED = 3;

  /** A trim only frees memory, and visits every record. A busy mesh's horizon moves often. */
  private static final int TRIMS_PER_LIFE = 20;

  /** So many verdicts wait for memory together. */
  private static final int BATCH = 64;

  /** What the first verdicts of a prefix share, and what each verdict takes. */
  private static final int PREFIX_BYTES = 128;

  private static final int VERDICT_BYTES = 6;

  /** What a pass over all records has to do. */
  private static final class Pass {
    long rise;
    long fall;
    boolean trims;
    boolean purges;
    long owedSinceMillis = Long.MAX_VALUE;

    boolean isUrgent() {
      return rise > 0 || fall > 0 || purges;
    }
  }

  private final long lifeMillis;
  private final Worker worker;
  private final PrefixTable table;
  private final Retention retention;
  private final VerdictChains chains;
  private final Tally tally;
  private final Alerts alerts;

  /** The places of a batch's verdicts in their page. */
  private final int[] batch = new int[BATCH];

  private final int[] tags = new int[BATCH];
  private final long[] hashes = new long[BATCH];
  private final int[] records = new int[BATCH];

  /** Null while a visitor has it, which may ask for other verdicts meanwhile. */
  private VerdictChains.@Nullable Reader spareReader;

  /** Java has no prefetch. Loads whose sum is kept serve as one. */
  @SuppressWarnings("UnusedVariable")
  private long touched;

  private long mostBytes = MOST_BYTES;
  private Pass pass = new Pass();
  private Pass nextPass = new Pass();
  private int passedRecord = NONE;
  private long nowMillis = NEVER;
  private long horizonMillis = NEVER;

  public EvidenceStore(Rules rules, Weights weights, Salt salt) {
    this(rules, weights, salt, Worker.AT_ONCE);
  }

  /** {@code worker} files the pages. All that reads or changes the store first lets it finish. */
  public EvidenceStore(Rules rules, Weights weights, Salt salt, Worker worker) {
    this.worker = worker;
    lifeMillis = rules.lifeMillis();
    table = new PrefixTable(salt);
    retention = new Retention(rules.memoryMillis());
    retention.allow(weights.roster());
    chains = new VerdictChains(table.records(), retention, lifeMillis);
    tally = new Tally(chains, lifeMillis);
    alerts = new Alerts(table, chains, tally, weights);
  }

  /** What is submitted to it runs after the filing of the pages so far. */
  public Worker worker() {
    return worker;
  }

  /** Files the verdicts of one page, whatever its reporter weighs. */
  public void file(int reporter, long stampMillis, List<Entry> entries) {
    PackedEntries packed = PackedEntries.of(entries);
    worker.submit(() -> filePage(reporter, stampMillis, packed));
  }

  private void filePage(int reporter, long stampMillis, PackedEntries entries) {
    if (stampMillis == NEVER
        || stampMillis < keptFromMillis()
        || !retention.keeps(reporter, stampMillis)) {
      return;
    }
    int verdicts = 0;
    long bytes = 0;
    for (int i = 0; i < entries.size(); i++) {
      if (entries.kind(i) != Kind.CONFIRM_ATTACK && entries.confidence(i) > 0) {
        batch[verdicts++ % BATCH] = i;
        if (verdicts % BATCH == 0) {
          bytes += fileBatch(reporter, stampMillis, entries, BATCH);
        }
      }
    }
    if (verdicts > 0) {
      bytes += fileBatch(reporter, stampMillis, entries, verdicts % BATCH);
      retention.add(reporter, stampMillis, verdicts, bytes);
    }
  }

  /** Alerts and {@link #support} go by these from now on. The tallying is left to {@link #step}. */
  public void weigh(Weights next) {
    worker.finish();
    Weights before = alerts.weights();
    alerts.weigh(next);
    retention.allow(next.roster());
    oweReview(next.mostGainedSince(before), before.mostGainedSince(next));
  }

  /**
   * Asks to be told once the prefix has a quorum that is newer than this, which may be at once. A
   * stance of a prefix that is new to the store, or whose verdicts had all expired, asks for any.
   */
  public void alertAfter(Prefix prefix, Stance stance, long quorumMillis) {
    worker.finish();
    int record = table.find(prefix, stance);
    if (record != NONE) {
      alerts.alertAfter(record, quorumMillis);
    }
  }

  /**
   * The latest time such that the verdicts stamped within one life from then reach the bar, or
   * NEVER. A reporter counts once, at its highest confidence.
   */
  public long quorumMillis(Prefix prefix, Stance stance, Weights weights, long bar) {
    worker.finish();
    int record = table.find(prefix, stance);
    return record == NONE ? NEVER : tally.quorum(record, NEVER, weights, bar).millis();
  }

  /** Whether that time, for attacks, is {@code fromMillis} or later. */
  public boolean hasAttackSince(Prefix prefix, long fromMillis, Weights weights, long bar) {
    worker.finish();
    int record = table.find(prefix, Stance.ATTACK);
    return record != NONE && tally.hasQuorum(record, fromMillis, weights, bar);
  }

  /** An attack quorum's time, of the verdicts stamped in that span. */
  public long attackMillisBetween(
      Prefix prefix, long fromMillis, long untilMillis, Weights weights, long bar) {
    worker.finish();
    int record = table.find(prefix, Stance.ATTACK);
    return record == NONE
        ? NEVER
        : tally.quorumBetween(record, fromMillis, untilMillis, weights, bar).millis();
  }

  public Support support(Prefix prefix, long nowMillis) {
    worker.finish();
    Weights weights = alerts.weights();
    Tally.Live attack =
        tally.live(table.find(prefix, Stance.ATTACK), nowMillis, weights, Long.MAX_VALUE);
    Tally.Live clear =
        tally.live(table.find(prefix, Stance.CLEAR), nowMillis, weights, Long.MAX_VALUE);
    return new Support(weights.share(attack.sum()), weights.share(clear.sum()), attack.sites());
  }

  /** Those since the horizon. */
  public void forEachVerdict(Prefix prefix, Visitor visitor) {
    forEachVerdictSince(horizonMillis, prefix, visitor);
  }

  public void forEachKeptVerdict(Prefix prefix, Visitor visitor) {
    forEachVerdictSince(NEVER, prefix, visitor);
  }

  private void forEachVerdictSince(long sinceMillis, Prefix prefix, Visitor visitor) {
    worker.finish();
    VerdictChains.Reader reader = spareReader != null ? spareReader : chains.new Reader();
    spareReader = null;
    for (Stance stance : Stance.values()) {
      VerdictBuffer verdicts = reader.open(table.find(prefix, stance));
      reader.readRest(NEVER);
      for (int i = 0; i < verdicts.size(); i++) {
        if (verdicts.stampMillis(i) >= sinceMillis) {
          visitor.verdict(
              verdicts.reporter(i), stance, verdicts.confidence(i), verdicts.stampMillis(i));
        }
      }
    }
    spareReader = reader;
  }

  /** Older verdicts are no longer scored. */
  public long horizonMillis() {
    return horizonMillis;
  }

  /** Older ones are gone. It is the horizon, except for a while after an outage of the mesh. */
  public long keptFromMillis() {
    return retention.horizonMillis();
  }

  /** Verdicts stamped before this count no longer. It never takes back an earlier call. */
  public void expire(long millis) {
    expire(millis, millis);
  }

  /** The same, but those from {@code keptMillis} on still make quorums. */
  public void expire(long millis, long keptMillis) {
    worker.finish();
    horizonMillis = Math.max(horizonMillis, millis);
    long trimMillis = Math.ceilDiv(lifeMillis, TRIMS_PER_LIFE);
    nextPass.trims |= keptMillis / trimMillis > keptFromMillis() / trimMillis;
    if (retention.expire(keptMillis)) {
      if (keptMillis > nowMillis - lifeMillis) {
        oweReview(0, Weights.ANY_TALLY);
      }
    }
  }

  /**
   * Does a few milliseconds of tallying, and tells whether there is more to do now. Once there is
   * not, no alert is owed for what was filed, unless {@link #owedSinceMillis} says so.
   */
  public boolean step(long nowMillis, Listener listener) {
    worker.finish();
    this.nowMillis = nowMillis;
    alerts.advanceTo(nowMillis);
    continuePass(listener);
    return alerts.step(alerts.work() + WORK_PER_STEP, listener)
        || pass.isUrgent()
        || nextPass.isUrgent();
  }

  /**
   * Every alert has been raised for what was filed or weighed before the step of this time. It is
   * {@link Long#MAX_VALUE} if none is owed. A prefix whose repeats keep calling for tallies can be
   * put off for a second, and only while such prefixes take a tenth of a core.
   */
  public long owedSinceMillis() {
    worker.finish();
    return Math.min(
        alerts.waitingSinceMillis(), Math.min(pass.owedSinceMillis, nextPass.owedSinceMillis));
  }

  /** Whether it has had no room for verdicts that could still make a quorum. */
  public boolean lacksLiveVerdicts() {
    worker.finish();
    return retention.hasDroppedSince(deadMillis(), alerts.weights());
  }

  /** Whether it has had room for all the reporter's verdicts from that time on. */
  public boolean hasKept(int reporter, long sinceMillis) {
    worker.finish();
    return retention.keeps(reporter, sinceMillis);
  }

  /** By the clock: the horizon stands still for as long as seats say that they lack verdicts. */
  private long deadMillis() {
    return nowMillis - lifeMillis - Timing.PROMISE_MILLIS;
  }

  void limitTo(long bytes) {
    mostBytes = bytes;
  }

  /** What its records and chunks take. */
  public long takenBytes() {
    worker.finish();
    return table.records().takenBytes() + chains.takenBytes();
  }

  /** In verdicts read so far. */
  long work() {
    return alerts.work();
  }

  /** Short loops of independent loads overlap their misses. Returns the bytes to charge. */
  private long fileBatch(int reporter, long stampMillis, PackedEntries entries, int size) {
    // A young object takes references without the collector's barrier.
    var prefetch = new Prefetch(size);
    long sum = 0;
    for (int i = 0; i < size; i++) {
      int entry = batch[i];
      Stance stance = entries.kind(entry) == Kind.ATTACK ? Stance.ATTACK : Stance.CLEAR;
      tags[i] = PrefixTable.tagOf(entries.shape(entry), stance);
      hashes[i] = table.hash(entries.high(entry), entries.low(entry), tags[i]);
    }
    for (int i = 0; i < size; i++) {
      sum += table.touch(hashes[i]);
    }
    for (int i = 0; i < size; i++) {
      records[i] = table.likely(hashes[i]);
      if (records[i] != NONE) {
        prefetch.add(table.records(), records[i], 0);
      }
    }
    sum += prefetch.load();
    for (int i = 0; i < size; i++) {
      if (records[i] != NONE) {
        chains.prefetchEnd(records[i], prefetch);
      }
    }
    touched += sum + prefetch.load();
    long bytes = 0;
    for (int i = 0; i < size; i++) {
      long high = entries.high(batch[i]);
      long low = entries.low(batch[i]);
      int record =
          records[i] != NONE && table.isOf(records[i], high, low, tags[i])
              ? records[i]
              : findOrAdd(high, low, tags[i], hashes[i]);
      bytes += fileOne(record, reporter, stampMillis, entries.confidence(batch[i]));
    }
    return bytes;
  }

  private int findOrAdd(long high, long low, int tag, long hash) {
    int record = table.find(high, low, tag, hash);
    return record != NONE ? record : table.add(high, low, tag, hash);
  }

  private int fileOne(int record, int reporter, long stampMillis, int confidence) {
    int before = chains.count(record);
    if (before == 0 || chains.newestMillis(record) < keptFromMillis()) {
      alerts.open(record);
    }
    chains.add(
        record,
        stampMillis,
        VerdictBuffer.vote(reporter, confidence),
        alerts.weights().roster().seatCount());
    alerts.filed(record, (long) alerts.weights().of(reporter) * confidence);
    return VERDICT_BYTES + PREFIX_BYTES / (before + 1);
  }

  private void oweReview(long rise, long fall) {
    if (rise > 0 || fall > 0) {
      nextPass.rise = Math.min(Weights.ANY_TALLY, nextPass.rise + rise);
      nextPass.fall = Math.min(Weights.ANY_TALLY, nextPass.fall + fall);
      nextPass.owedSinceMillis = Math.min(nextPass.owedSinceMillis, nowMillis);
    }
  }

  private void continuePass(Listener listener) {
    purgeIfDue();
    if (passedRecord == NONE && (nextPass.isUrgent() || nextPass.trims)) {
      pass = nextPass;
      nextPass = new Pass();
    }
    long untilWork = alerts.work() + WORK_PER_STEP;
    while ((pass.isUrgent() || pass.trims) && alerts.work() < untilWork) {
      passedRecord = table.records().after(passedRecord);
      untilWork -= WORK_PER_RECORD;
      if (passedRecord == NONE) {
        pass = new Pass();
      } else if (table.isInUse(passedRecord)) {
        untilWork -= pass.purges ? (long) WORK_PER_VERDICT_PURGED * chains.count(passedRecord) : 0;
        visit(passedRecord, listener);
      }
    }
  }

  private void purgeIfDue() {
    if (pass.purges || nextPass.purges) {
      return;
    }
    if (takenBytes() > mostBytes) {
      retention.shed(deadMillis(), alerts.weights());
    }
    if (retention.isPurgeDue()) {
      retention.purgeBegins();
      nextPass.purges = true;
      nextPass.fall = Weights.ANY_TALLY;
    }
  }

  private void visit(int record, Listener listener) {
    if (pass.purges) {
      chains.compact(record);
    } else if (pass.trims) {
      chains.trim(record);
    }
    alerts.reweighed(record, pass.rise, pass.fall, listener);
    if (chains.count(record) == 0 && alerts.isIdle(record)) {
      table.remove(record);
    }
  }
}
