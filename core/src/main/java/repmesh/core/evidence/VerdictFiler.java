package repmesh.core.evidence;

import static repmesh.core.evidence.BlockPool.NONE;

import repmesh.core.log.PackedEntries;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;

/** Puts each verdict in the tail of its shard, and takes it from the slack of its record. */
final class VerdictFiler {
  /** So many verdicts wait for memory together. One page has too few. */
  private static final int BATCH = 256;

  /** A shard's tail is looked at after so many verdicts. */
  private static final int TAIL_CHECKED_EVERY = 1_024;

  private final PrefixTable table;
  private final SortedVerdicts verdicts;
  private final PageTable pages;
  private final Sealer sealer;
  private final Retention retention;
  private final Alerts alerts;

  // The verdicts that wait.
  private int size;
  private final int[] packed = new int[BATCH];
  private final long[] lows = new long[BATCH];
  private final long[] stamps = new long[BATCH];
  private final int[] supports = new int[BATCH];
  private final int[] tags = new int[BATCH];
  private final long[] hashes = new long[BATCH];
  private final int[] records = new int[BATCH];
  private final int[] scratch = new int[BATCH];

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

  /** Returns how many verdicts it has. The last of them wait for {@link #flush}. */
  int file(int source, long stampMillis, PackedEntries entries) {
    long page = pages.add(source, stampMillis);
    int weight = alerts.weights().of(PageTable.reporterIn(source));
    int count = 0;
    for (int i = 0; i < entries.size(); i++) {
      Kind kind = entries.kind(i);
      int confidence = entries.confidence(i);
      if (kind != Kind.CONFIRM_ATTACK && confidence > 0) {
        Stance stance = kind == Kind.ATTACK ? Stance.ATTACK : Stance.CLEAR;
        tags[size] = PrefixTable.tagOf(entries.shape(i), stance);
        lows[size] = entries.low(i);
        hashes[size] = table.hash(entries.high(i), lows[size], tags[size]);
        packed[size] = PageTable.pack(page, confidence);
        stamps[size] = stampMillis;
        supports[size] = weight * confidence;
        count++;
        if (++size == BATCH) {
          flush();
        }
      }
    }
    return count;
  }

  /** For a tally, which needs a record. NONE if there are no verdicts. */
  int recordOf(Prefix prefix, Stance stance) {
    int tag = PrefixTable.tagOf(prefix.shape(), stance);
    long hash = table.hash(prefix.high(), prefix.low(), tag);
    int record = table.find(hash, prefix.low(), tag);
    return record == NONE && sealer.hasLooseKeys() && verdicts.holds(hash, prefix.low(), tag)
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
    if (sealer.hasLooseKeys()) {
      verdicts.adopt(record, hash, low, tag);
    }
    alerts.open(record, verdicts.confidence(record));
    sealer.recordAdded();
    return record;
  }

  void flush() {
    // Short loops of independent loads overlap their misses.
    touched += verdicts.tails().touch(hashes, size, records, scratch);
    table.findLikely(hashes, size, records, scratch);
    touched += table.records().touch(records, size);
    long horizonMillis = retention.horizonMillis();
    for (int i = 0; i < size; i++) {
      int record =
          records[i] != NONE && table.isOf(records[i], hashes[i], lows[i], tags[i])
              ? records[i]
              : table.find(hashes[i], lows[i], tags[i]);
      if (record == NONE) {
        record = addRecord(hashes[i], lows[i], tags[i]);
      }
      int[] slab = table.records().slab(record);
      int at = table.records().offset(record);
      if (SortedVerdicts.hasNoneSince(horizonMillis, slab, at)) {
        alerts.open(record, 0);
      }
      int shard = PrefixTable.shardOf(hashes[i]);
      int entry = verdicts.add(shard, record, slab, at, packed[i], stamps[i]);
      if (supports[i] > 0) {
        alerts.filed(record, slab, at, supports[i], stamps[i]);
      }
      if (entry % TAIL_CHECKED_EVERY == 0) {
        sealer.sealIfLong(shard);
      }
    }
    size = 0;
  }
}
