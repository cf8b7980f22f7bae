package repmesh.core.evidence;

import static repmesh.core.evidence.VerdictLog.LINK_BITS;

import java.util.function.IntConsumer;

/**
 * The evidence on one share of the prefixes: a hash table with a row for each, and a {@link
 * VerdictLog}. It is written once, packed tight, and then only appended to. When that has made it
 * too loose, the store writes another in its place, so nothing is ever moved or freed by itself.
 *
 * <pre>
 * directory  for each bucket, where its packed rows begin (32), and its newest appended row (32)
 * packed     the rows, bucket by bucket
 * appended   each row after a link (32) to the one appended before it in its bucket
 *
 * row        kind (2)  shape (8)  address  then its only verdict, or summary (64) and link (32)
 * </pre>
 *
 * A row is known by its position.
 */
final class Shard {
  static final int NO_ROW = 0;

  private static final int KIND_BITS = 2;
  private static final int HEAD_BITS = KIND_BITS + PrefixKey.SHAPE_BITS;
  private static final int FULL = 0;

  /** A row that holds its only verdict itself. */
  private static final int SINGLE = 1;

  /** Such a row, after an appended one has taken its place. */
  private static final int REPLACED = 2;

  private static final int ROWS_PER_BUCKET = 6;

  /** A shard with a few large rows still needs buckets for all that may be appended. */
  private static final int MOST_BITS_PER_BUCKET = 4_096;

  private static final int LEAST_BUCKETS = 16;
  private static final int LEAST_APPENDED_BITS = 8_192;

  private final BitVector rows;
  private final VerdictLog log;
  private final int buckets;
  private int bucketsBegun;
  private int packedEnd;
  private int rowCount;
  private long limitBits;
  private long newestMillis;

  /**
   * Begins a shard of about so many rows and bits, for stamps from the epoch to {@code lastMillis}.
   * Call {@link #pack} for each prefix, in the order of their buckets, and then {@link #finish}.
   */
  Shard(PagePool pool, int expectedRows, long expectedBits, long epochMillis, long lastMillis) {
    rows = new BitVector(pool);
    log = new VerdictLog(pool, epochMillis, lastMillis);
    newestMillis = epochMillis;
    buckets =
        LEAST_BUCKETS
            + (int) Math.max(expectedRows / ROWS_PER_BUCKET, expectedBits / MOST_BITS_PER_BUCKET);
    for (int bucket = 0; bucket <= buckets; bucket++) {
      rows.append(0, Long.SIZE);
    }
  }

  int bucketOf(long hash) {
    return (int) (((hash >>> Integer.SIZE) * buckets) >>> Integer.SIZE);
  }

  /** The list must not be empty. */
  void pack(int bucket, PrefixKey key, VerdictList list, int watch) {
    beginBucketsUpTo(bucket);
    rowCount++;
    if (list.size() == 1) {
      long verdict = list.get(0);
      writeHead(SINGLE, key);
      log.write(
          rows,
          PackedVerdict.voter(verdict),
          PackedVerdict.confidence(verdict),
          list.stampMillis(0));
    } else {
      writeHead(FULL, key);
      rows.append(RowSummary.of(list, watch), Long.SIZE);
      rows.append(log.appendRun(list), LINK_BITS);
    }
  }

  /** No stamp that was packed is later than {@code latestMillis}. */
  void finish(long latestMillis) {
    beginBucketsUpTo(buckets);
    packedEnd = rows.size();
    newestMillis = latestMillis;
    limitBits = bits() + bits() / 2 + LEAST_APPENDED_BITS;
  }

  int find(PrefixKey key, long hash) {
    int entry = bucketOf(hash) * Long.SIZE;
    long places = rows.word(entry);
    int end = (int) rows.word(entry + Long.SIZE);
    for (int row = (int) places; row < end; ) {
      long head = rows.peek(row);
      if (isOf(key, row, head)) {
        return row;
      }
      row = endOf(row, head);
    }
    int row = (int) (places >>> Integer.SIZE);
    while (row != NO_ROW && !isOf(key, row, rows.peek(row))) {
      row = (int) rows.peek(row - LINK_BITS);
    }
    return row;
  }

  /** False once the shard is too loose, or its epoch too far from the stamp. */
  boolean hasRoomFor(long stampMillis) {
    return bits() < limitBits && log.canHold(stampMillis);
  }

  /** For a prefix that has no row. */
  void appendSingle(PrefixKey key, long hash, int voter, int confidence, long stampMillis) {
    rowCount++;
    appendHead(SINGLE, key, hash);
    log.write(rows, voter, confidence, stampMillis);
    newestMillis = Math.max(newestMillis, stampMillis);
  }

  /**
   * Returns the row, in a form that can take more verdicts.
   *
   * @param watch that of a prefix with no verdict
   */
  int open(int row, PrefixKey key, long hash, int watch) {
    if (kindOf(rows.peek(row)) == FULL) {
      return row;
    }
    long code = rows.peek(bodyOf(row));
    long summary = summary(row);
    int shortfall = Math.max(0, watch - RowSummary.bound(summary, Stance.ATTACK));
    int link =
        log.append(
            VerdictLog.EMPTY_RUN,
            VerdictLog.voterOf(code),
            VerdictLog.confidenceOf(code),
            log.stampOf(code));
    rows.set(row, KIND_BITS, REPLACED);
    int opened = appendHead(FULL, key, hash);
    rows.append(RowSummary.withWatch(summary, shortfall), Long.SIZE);
    rows.append(link, LINK_BITS);
    return opened;
  }

  /** Adds to a row from {@link #open}, and leaves its summary to the caller. */
  void append(int row, int voter, int confidence, long stampMillis) {
    int at = bodyOf(row) + Long.SIZE;
    rows.set(at, LINK_BITS, log.append((int) rows.peek(at), voter, confidence, stampMillis));
    newestMillis = Math.max(newestMillis, stampMillis);
  }

  /** A {@link RowSummary}. */
  long summary(int row) {
    long body = rows.peek(bodyOf(row));
    if (kindOf(rows.peek(row)) == FULL) {
      return body;
    }
    long verdict = PackedVerdict.of(VerdictLog.voterOf(body), 0, VerdictLog.confidenceOf(body));
    return RowSummary.raise(
        0, Stance.of(PackedVerdict.isAttack(verdict)), PackedVerdict.bound(verdict));
  }

  /** A row with one verdict keeps none: its bound is exact, and it cannot be watched. */
  void setSummary(int row, long summary) {
    if (kindOf(rows.peek(row)) == FULL) {
      rows.set(bodyOf(row), Long.SIZE, summary);
    }
  }

  /** Fills an empty list. */
  void read(int row, VerdictList list) {
    if (kindOf(rows.peek(row)) == FULL) {
      log.read((int) rows.peek(bodyOf(row) + Long.SIZE), list);
    } else {
      long code = rows.peek(bodyOf(row));
      list.add(VerdictLog.voterOf(code), VerdictLog.confidenceOf(code), log.stampOf(code));
      list.finish(0);
    }
  }

  /** Makes the key that of the row. */
  PrefixKey readKey(int row, PrefixKey key) {
    return key.read(shapeOf(rows.peek(row)), rows, row + HEAD_BITS);
  }

  void forEachRow(IntConsumer visitor) {
    for (int at = (buckets + 1) * Long.SIZE; at < rows.size(); ) {
      int row = at < packedEnd ? at : at + LINK_BITS;
      long head = rows.peek(row);
      if (kindOf(head) != REPLACED) {
        visitor.accept(row);
      }
      at = endOf(row, head);
    }
  }

  /** Loads a bucket's entry in the directory. */
  long touchBucket(long hash) {
    return rows.word(bucketOf(hash) * Long.SIZE);
  }

  /** Loads the first rows that a search of the bucket with that entry will meet. */
  long touchRows(long entry) {
    int packed = (int) entry;
    return rows.word(packed)
        + rows.word(Math.min(packed + BitVector.CACHE_LINE_BITS, packedEnd))
        + rows.word((int) (entry >>> Integer.SIZE))
        + log.touch();
  }

  int rowCount() {
    return rowCount;
  }

  long bits() {
    return (long) rows.size() + log.size();
  }

  /** No stamp in it is later. */
  long newestMillis() {
    return newestMillis;
  }

  void release() {
    rows.release();
    log.release();
  }

  private void beginBucketsUpTo(int bucket) {
    for (; bucketsBegun <= bucket; bucketsBegun++) {
      rows.set(bucketsBegun * Long.SIZE, Integer.SIZE, rows.size());
    }
  }

  private int appendHead(int kind, PrefixKey key, long hash) {
    int newest = bucketOf(hash) * Long.SIZE + Integer.SIZE;
    rows.append(rows.get(newest, LINK_BITS), LINK_BITS);
    int row = rows.size();
    rows.set(newest, LINK_BITS, row);
    writeHead(kind, key);
    return row;
  }

  private void writeHead(int kind, PrefixKey key) {
    rows.append(key.shape() << KIND_BITS | kind, HEAD_BITS);
    key.writeAddress(rows);
  }

  private boolean isOf(PrefixKey key, int row, long head) {
    return shapeOf(head) == key.shape()
        && key.isAt(rows, row + HEAD_BITS)
        && kindOf(head) != REPLACED;
  }

  private int bodyOf(int row) {
    return row + HEAD_BITS + PrefixKey.addressBits(shapeOf(rows.peek(row)));
  }

  private int endOf(int row, long head) {
    int body = row + HEAD_BITS + PrefixKey.addressBits(shapeOf(head));
    return body + (kindOf(head) == FULL ? Long.SIZE + LINK_BITS : log.lengthOf(rows.peek(body)));
  }

  private static int kindOf(long head) {
    return (int) head & ((1 << KIND_BITS) - 1);
  }

  private static int shapeOf(long head) {
    return ((int) head >>> KIND_BITS) & ((1 << PrefixKey.SHAPE_BITS) - 1);
  }
}
