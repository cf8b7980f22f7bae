package repmesh.core.gossip;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.Hash;
import repmesh.core.log.Header;
import repmesh.core.log.SealedHeader;
import repmesh.core.log.SetBack;
import repmesh.core.roster.Signer;

/**
 * The head of each log, and the hashes of its last few pages. They lie in flat arrays: as objects
 * they would live just long enough for the collector to copy them again and again.
 */
final class Tracks {
  static final int HASHES_KEPT = 16;

  private static final int HASH_LONGS = 4;

  // A row of marks, which is all that a swap needs of most logs.
  private static final int NUMBER = 0;
  private static final int STAMP = 1;
  private static final int SERIAL = 2;
  private static final int FIRST_IN_A_ROW = 3;
  private static final int MARK_LONGS = 4;

  // A row of details: the rest of the header, and a ring of hashes.
  private static final int PREVIOUS_STAMP = 0;
  private static final int PAID_UNTIL = 1;
  private static final int QUOTA_UNTIL = 2;
  private static final int FIRST_SEQ = 3;
  private static final int ENTRY_COUNT = 4;
  private static final int SET_BACK = 5;
  private static final int PREVIOUS_HASH = SET_BACK + 2;
  private static final int ENTRIES_HASH = PREVIOUS_HASH + HASH_LONGS;
  private static final int NEWS_HASH = ENTRIES_HASH + HASH_LONGS;
  private static final int RING = NEWS_HASH + HASH_LONGS;
  private static final int DETAIL_LONGS = RING + HASHES_KEPT * HASH_LONGS;

  private static final int SEAL_BYTES = Signer.SIGNATURE_BYTES;

  /** The row of every log that has no page yet. It stays all zeros. */
  private static final int ORIGIN = 0;

  private final Int2IntMap rows = new Int2IntOpenHashMap();
  private final IntArrayList sortedLogs = new IntArrayList();
  private long[] marks = new long[MARK_LONGS];
  private long[] details = new long[DETAIL_LONGS];
  private byte[] seals = new byte[SEAL_BYTES];
  private long serial;

  /** Counts the changes of heads. */
  long serial() {
    return serial;
  }

  long number(int log) {
    return marks[rows.get(log) * MARK_LONGS + NUMBER];
  }

  long stampMillis(int log) {
    return marks[rows.get(log) * MARK_LONGS + STAMP];
  }

  Header head(int log) {
    int row = rows.get(log);
    int at = row * DETAIL_LONGS;
    return row == ORIGIN
        ? Header.origin(log)
        : new Header(
            log,
            marks[row * MARK_LONGS + NUMBER],
            details[at + PREVIOUS_STAMP],
            marks[row * MARK_LONGS + STAMP],
            details[at + PAID_UNTIL],
            details[at + QUOTA_UNTIL],
            details[at + FIRST_SEQ],
            (int) details[at + ENTRY_COUNT],
            hashAt(at + PREVIOUS_HASH),
            hashAt(at + ENTRIES_HASH),
            hashAt(at + NEWS_HASH),
            new SetBack(details[at + SET_BACK], details[at + SET_BACK + 1]));
  }

  /** Only for a log that has a page. */
  SealedHeader sealedHead(int log) {
    int at = rows.get(log) * SEAL_BYTES;
    return new SealedHeader(head(log), Arrays.copyOfRange(seals, at, at + SEAL_BYTES));
  }

  Hash headHash(int log) {
    return hashAt(inRing(rows.get(log), number(log)));
  }

  /** Null unless the page is among the last few, with no gap since. */
  @Nullable Hash hash(int log, long number) {
    int row = rows.get(log);
    long head = marks[row * MARK_LONGS + NUMBER];
    long oldest = Math.max(marks[row * MARK_LONGS + FIRST_IN_A_ROW], head - HASHES_KEPT + 1);
    return number < oldest || number > head ? null : hashAt(inRing(row, number));
  }

  /** The logs whose heads changed after {@code serial} and are no older than that, in order. */
  IntList changedAfter(long serial, long sinceMillis) {
    var changed = new IntArrayList();
    for (int i = 0; i < sortedLogs.size(); i++) {
      int log = sortedLogs.getInt(i);
      int at = rows.get(log) * MARK_LONGS;
      if (marks[at + SERIAL] > serial && marks[at + STAMP] >= sinceMillis) {
        changed.add(log);
      }
    }
    return changed;
  }

  /** The run comes after the head, though maybe not right after it. */
  void advance(Run run) {
    Header head = run.last().header();
    int row = rows.containsKey(head.reporter()) ? rows.get(head.reporter()) : add(head.reporter());
    int mark = row * MARK_LONGS;
    long first = run.first().number();
    if (first > marks[mark + NUMBER] + 1) {
      marks[mark + FIRST_IN_A_ROW] = first;
    }
    marks[mark + NUMBER] = head.number();
    marks[mark + STAMP] = head.stampMillis();
    marks[mark + SERIAL] = ++serial;
    int at = row * DETAIL_LONGS;
    details[at + PREVIOUS_STAMP] = head.previousStampMillis();
    details[at + PAID_UNTIL] = head.paidUntilMillis();
    details[at + QUOTA_UNTIL] = head.quotaUntilMillis();
    details[at + FIRST_SEQ] = head.firstSeq();
    details[at + ENTRY_COUNT] = head.entryCount();
    details[at + SET_BACK] = head.setBack().kept();
    details[at + SET_BACK + 1] = head.setBack().first();
    put(at + PREVIOUS_HASH, head.previous());
    put(at + ENTRIES_HASH, head.entriesHash());
    put(at + NEWS_HASH, head.newsHash());
    for (int i = 0; i < run.hashes().size(); i++) {
      put(inRing(row, first + i), run.hashes().get(i));
    }
    System.arraycopy(run.last().seal(), 0, seals, row * SEAL_BYTES, SEAL_BYTES);
  }

  private int add(int log) {
    int row = rows.size() + 1;
    rows.put(log, row);
    sortedLogs.add(~IntArrays.binarySearch(sortedLogs.elements(), 0, sortedLogs.size(), log), log);
    if (row * MARK_LONGS == marks.length) {
      int room = row + row / 4 + 1;
      marks = Arrays.copyOf(marks, room * MARK_LONGS);
      details = Arrays.copyOf(details, room * DETAIL_LONGS);
      seals = Arrays.copyOf(seals, room * SEAL_BYTES);
    }
    return row;
  }

  private static int inRing(int row, long number) {
    return row * DETAIL_LONGS + RING + (int) (number % HASHES_KEPT) * HASH_LONGS;
  }

  private Hash hashAt(int at) {
    return new Hash(details[at], details[at + 1], details[at + 2], details[at + 3]);
  }

  private void put(int at, Hash hash) {
    details[at] = hash.a();
    details[at + 1] = hash.b();
    details[at + 2] = hash.c();
    details[at + 3] = hash.d();
  }
}
