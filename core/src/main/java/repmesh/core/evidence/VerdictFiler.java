package repmesh.core.evidence;

import static repmesh.core.evidence.BlockPool.NONE;

import repmesh.core.log.PackedEntries;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;

/** Puts each verdict in the tail of its shard, and takes it from the slack of its record. */
final class VerdictFiler {
  /** So many verdicts wait for memory together. */
  private static final int BATCH = 64;

  private final PrefixTable table;
  private final SortedVerdicts verdicts;
  private final PageTable pages;
  private final Sealer sealer;
  private final Retention retention;
  private final Alerts alerts;

  /** The places of a batch's verdicts in their page. */
  private final int[] batch = new int[BATCH];

  private final int[] tags = new int[BATCH];
  private final long[] hashes = new long[BATCH];
  private final int[] records = new int[BATCH];

  @SuppressWarnings("UnusedVariable") // See BlockPool.touch.
  private long touched;

  VerdictFiler(
      PrefixTable table,
      SortedVerdicts verdicts,
      PageTable pages,
      Sealer sealer,
      Retention retention,
      Alerts alerts) {
    this.table = table;
    this.verdicts = verdicts;
    this.pages = pages;
    this.sealer = sealer;
    this.retention = retention;
    this.alerts = alerts;
  }

  /** Returns how many verdicts it has. */
  int file(int reporter, long stampMillis, PackedEntries entries) {
    long page = pages.add(reporter, stampMillis);
    int count = 0;
    for (int i = 0; i < entries.size(); i++) {
      if (entries.kind(i) != Kind.CONFIRM_ATTACK && entries.confidence(i) > 0) {
        batch[count++ % BATCH] = i;
        if (count % BATCH == 0) {
          fileBatch(page, reporter, stampMillis, entries, BATCH);
        }
      }
    }
    fileBatch(page, reporter, stampMillis, entries, count % BATCH);
    return count;
  }

  /** For a tally, which needs a record. NONE if there are no verdicts. */
  int recordOf(Prefix prefix, Stance stance) {
    int tag = PrefixTable.tagOf(prefix.shape(), stance);
    long hash = table.hash(prefix.high(), prefix.low(), tag);
    int record = table.find(hash, prefix.low(), tag);
    return record == NONE && verdicts.holds(hash, prefix.low(), tag)
        ? addRecord(hash, prefix.low(), tag)
        : record;
  }

  /** Gives a record to each key of the shard that may be news. Returns how many keys it has. */
  int gather(int index) {
    Shard shard = verdicts.shard(index);
    int most = alerts.weights().mostWithoutNews();
    for (int key = 0; key < shard.keyCount(); key++) {
      if (shard.start(key + 1) - shard.start(key) > most) {
        long hash = PrefixTable.hashIn(index, shard.order(key));
        int tag = PrefixTable.tagIn(shard.order(key));
        if (table.find(hash, shard.low(key), tag) == NONE) {
          var _ = addRecord(hash, shard.low(key), tag);
        }
      }
    }
    return shard.keyCount();
  }

  private int addRecord(long hash, long low, int tag) {
    int record = table.add(hash, low, tag);
    verdicts.adopt(record, hash, low, tag);
    alerts.open(record, verdicts.confidence(record));
    sealer.recordAdded();
    return record;
  }

  private void fileBatch(
      long page, int reporter, long stampMillis, PackedEntries entries, int size) {
    for (int i = 0; i < size; i++) {
      int entry = batch[i];
      Stance stance = entries.kind(entry) == Kind.ATTACK ? Stance.ATTACK : Stance.CLEAR;
      tags[i] = PrefixTable.tagOf(entries.shape(entry), stance);
      hashes[i] = table.hash(entries.high(entry), entries.low(entry), tags[i]);
    }
    // Short loops of independent loads overlap their misses.
    table.findLikely(hashes, size, records);
    touched += table.records().touch(records, size);
    long horizonMillis = retention.horizonMillis();
    long weight = alerts.weights().of(reporter);
    for (int i = 0; i < size; i++) {
      long low = entries.low(batch[i]);
      int record =
          records[i] != NONE && table.isOf(records[i], hashes[i], low, tags[i])
              ? records[i]
              : table.find(hashes[i], low, tags[i]);
      if (record == NONE) {
        record = addRecord(hashes[i], low, tags[i]);
      } else if (verdicts.count(record) == 0 || verdicts.newestMillis(record) < horizonMillis) {
        alerts.open(record, 0);
      }
      int confidence = entries.confidence(batch[i]);
      int shard = PrefixTable.shardOf(hashes[i]);
      int inTail = verdicts.add(shard, record, PageTable.pack(page, confidence), stampMillis);
      alerts.filed(record, weight * confidence);
      if (inTail % Sealer.LONG_TAIL == 0) {
        sealer.sealIfLong(shard);
      }
    }
  }
}
