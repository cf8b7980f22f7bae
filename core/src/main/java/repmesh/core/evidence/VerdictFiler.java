package repmesh.core.evidence;

import static repmesh.core.evidence.BlockPool.NONE;
import static repmesh.core.host.Timing.NEVER;

import repmesh.core.log.PackedEntries;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;

/**
 * Puts each verdict in its place. The verdicts of a prefix and stance are either all in its record,
 * or all loose. Loose ones are too few to be news under any weights, so they need no alert.
 */
final class VerdictFiler {
  /** With one more, a record takes less than they do. */
  private static final int MOST_LOOSE = 4;

  /** Records are quicker, so each new prefix gets one while they take so little of the room. */
  private static final int ROOMY_ONE_IN = 32;

  /** So many verdicts wait for memory together. */
  private static final int BATCH = 64;

  /** A record's share of its index. */
  private static final int SLOT_BYTES = 16;

  /** A watch's timer, and what the listener keeps of it. */
  private static final int WATCH_BYTES = 64;

  private final PrefixTable table;
  private final VerdictChains chains;
  private final LooseVerdicts loose;
  private final Retention retention;
  private final Alerts alerts;

  /** The places of a batch's verdicts in their page. */
  private final int[] batch = new int[BATCH];

  private final int[] tags = new int[BATCH];
  private final long[] hashes = new long[BATCH];
  private final int[] records = new int[BATCH];

  /** Java has no prefetch. Loads whose sum is kept serve as one. */
  @SuppressWarnings("UnusedVariable")
  private long touched;

  private long roomyBytes = Long.MAX_VALUE;

  VerdictFiler(
      PrefixTable table,
      VerdictChains chains,
      LooseVerdicts loose,
      Retention retention,
      Alerts alerts) {
    this.table = table;
    this.chains = chains;
    this.loose = loose;
    this.retention = retention;
    this.alerts = alerts;
  }

  /** Of one prefix and stance. */
  static int mostLoose(Weights weights) {
    return Math.min(MOST_LOOSE, weights.mostWithoutNews());
  }

  void limitTo(long bytes) {
    roomyBytes = bytes / ROOMY_ONE_IN;
  }

  long takenBytes() {
    return table.records().takenBytes()
        + (long) table.records().taken() * SLOT_BYTES
        + chains.takenBytes()
        + loose.takenBytes()
        + (long) alerts.watches() * WATCH_BYTES;
  }

  void file(int reporter, long stampMillis, PackedEntries entries) {
    if (stampMillis == NEVER
        || stampMillis < retention.horizonMillis()
        || !retention.keeps(reporter, stampMillis)) {
      return;
    }
    int verdicts = 0;
    for (int i = 0; i < entries.size(); i++) {
      if (entries.kind(i) != Kind.CONFIRM_ATTACK && entries.confidence(i) > 0) {
        batch[verdicts++ % BATCH] = i;
        if (verdicts % BATCH == 0) {
          fileBatch(reporter, stampMillis, entries, BATCH);
        }
      }
    }
    if (verdicts > 0) {
      fileBatch(reporter, stampMillis, entries, verdicts % BATCH);
      retention.add(reporter, stampMillis, verdicts);
    }
  }

  /** For a tally, which needs a record. NONE if there are no verdicts. */
  int recordOf(Prefix prefix, Stance stance) {
    int tag = PrefixTable.tagOf(prefix.shape(), stance);
    long hash = table.hash(prefix.high(), prefix.low(), tag);
    int record = table.find(prefix.high(), prefix.low(), tag, hash);
    return record == NONE && loose.count(prefix.high(), prefix.low(), tag, hash) > 0
        ? addRecord(prefix.high(), prefix.low(), tag, hash)
        : record;
  }

  /** For a key that has none. Its loose verdicts move in. */
  int addRecord(long high, long low, int tag, long hash) {
    int record = table.add(high, low, tag, hash);
    if (!loose.isEmpty()) {
      loose.remove(high, low, tag, hash, (vote, stampMillis) -> fileOne(record, vote, stampMillis));
    }
    return record;
  }

  /** Short loops of independent loads overlap their misses. */
  private void loadBatch(PackedEntries entries, int size) {
    for (int i = 0; i < size; i++) {
      int entry = batch[i];
      Stance stance = entries.kind(entry) == Kind.ATTACK ? Stance.ATTACK : Stance.CLEAR;
      tags[i] = PrefixTable.tagOf(entries.shape(entry), stance);
      hashes[i] = table.hash(entries.high(entry), entries.low(entry), tags[i]);
    }
    table.findLikely(hashes, size, records);
    chains.touchEnds(records, size);
    for (int i = 0; i < size && !loose.isEmpty(); i++) {
      touched += records[i] == NONE ? loose.touch(hashes[i]) : 0;
    }
  }

  private void fileBatch(int reporter, long stampMillis, PackedEntries entries, int size) {
    loadBatch(entries, size);
    for (int i = 0; i < size; i++) {
      long high = entries.high(batch[i]);
      long low = entries.low(batch[i]);
      int vote = VerdictBuffer.vote(reporter, entries.confidence(batch[i]));
      int record =
          records[i] != NONE && table.isOf(records[i], high, low, tags[i])
              ? records[i]
              : table.find(high, low, tags[i], hashes[i]);
      if (record != NONE) {
        fileOne(record, vote, stampMillis);
      } else {
        fileWithoutRecord(high, low, tags[i], hashes[i], vote, stampMillis);
      }
    }
  }

  private void fileWithoutRecord(
      long high, long low, int tag, long hash, int vote, long stampMillis) {
    boolean isLoose =
        table.records().takenBytes() >= roomyBytes
            && loose.count(high, low, tag, hash) < mostLoose(alerts.weights())
            && loose.add(high, low, tag, hash, vote, stampMillis);
    if (!isLoose) {
      fileOne(addRecord(high, low, tag, hash), vote, stampMillis);
    }
  }

  private void fileOne(int record, int vote, long stampMillis) {
    if (chains.count(record) == 0 || chains.newestMillis(record) < retention.horizonMillis()) {
      alerts.open(record);
    }
    Weights weights = alerts.weights();
    chains.add(record, stampMillis, vote, weights.seatCount());
    alerts.filed(
        record,
        (long) weights.of(VerdictBuffer.reporterOf(vote)) * VerdictBuffer.confidenceOf(vote));
  }
}
