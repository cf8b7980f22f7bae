package repmesh.core.log;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Shelf;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.Salt;

/**
 * Finds the pages on this disk that may name a prefix. Each log is cut into segments, and one whose
 * pages are all here gets a hash table on the shelf: a header, and buckets of fingerprints with
 * their pages. Any of it may be missing, and then the pages themselves are read.
 */
public final class PageIndex {
  /** A log's index is on the shelf under this number plus the log's. */
  public static final int FIRST_SHELF = 1_000_000;

  /** A disk may delete what is older. */
  public static final int KEPT_DAYS = 61;

  static final int SEGMENT_PAGES = 256;

  /** The header and the most buckets. */
  private static final int SEGMENT_SLOTS = 64;

  private static final int BUCKET_ENTRIES = 400;
  private static final int FINGERPRINT_BITS = 16;
  private static final int BUILD_BYTES_PER_TICK = 256 << 10;
  private static final int MOST_DUE = 1 << 10;
  private static final byte[] VOID = {0};

  private record Segment(int log, long number) {
    static Segment of(int log, long page) {
      return new Segment(log, (page - 1) / SEGMENT_PAGES);
    }

    long firstPage() {
      return number * SEGMENT_PAGES + 1;
    }

    long lastPage() {
      return firstPage() + SEGMENT_PAGES - 1;
    }

    /** The header is in slot 0. */
    long placeOf(int slot) {
      return number * SEGMENT_SLOTS + slot + 1;
    }
  }

  private final PageStore pages;
  private final Shelf shelf;
  private final Salt salt;

  /** The first is being read. */
  private final Deque<Segment> due = new ArrayDeque<>();

  /** Of each page of that segment so far, the hashes of its prefixes. */
  private final List<long[]> hashes = new ArrayList<>();

  public PageIndex(Shelf shelf, Salt salt) {
    this.shelf = shelf;
    this.salt = salt;
    pages = new PageStore(shelf);
  }

  /**
   * Begins a search of one log. Both ends of the time are included.
   *
   * @param fromPage where an earlier scan stopped, or 0 to begin at the time
   */
  public PrefixScan scan(
      int log,
      @Nullable Collection<Prefix> prefixes,
      long sinceMillis,
      long untilMillis,
      long fromPage) {
    return new PrefixScan(this, pages, log, prefixes, sinceMillis, untilMillis, fromPage);
  }

  /** A page has been put on the shelf, perhaps in place of another. */
  public void stored(Page page) {
    Segment segment = Segment.of(page.reporter(), page.number());

    if (shelf.highest(segment.log) < segment.lastPage()) {
      return;
    }
    if (header(segment) != null) {
      shelf.put(FIRST_SHELF + segment.log, segment.placeOf(0), VOID);
    }
    if (segment.equals(due.peek())) {
      hashes.clear();
    }
    queueIfWhole(segment);
  }

  public void tick() {
    for (long bytes = 0; bytes < BUILD_BYTES_PER_TICK && !due.isEmpty() && !shelf.isSlow(); ) {
      Segment segment = due.element();
      StoredPage stored = pages.get(segment.log, segment.firstPage() + hashes.size());
      bytes += PrefixScan.costOf(stored);
      if (stored != null) {
        hashes.add(
            stored.page().validEntries().stream()
                .mapToLong(it -> hash(it.prefix(), salt))
                .toArray());
      }
      if (hashes.size() == SEGMENT_PAGES) {
        write(segment);
      }
      if (stored == null || hashes.size() == SEGMENT_PAGES) {
        due.remove();
        hashes.clear();
      }
    }
  }

  /** Of the segment with that page, the offsets of the pages that may name one of the prefixes. */
  BitSet candidates(int log, long page, Collection<Prefix> prefixes, IntConsumer readBytes) {
    Segment segment = Segment.of(log, page);
    var offsets = new BitSet();
    ByteReader header = header(segment);
    readBytes.accept(PrefixScan.RECORD_BYTES);
    if (header == null) {
      queueIfWhole(segment);
      offsets.set(0, SEGMENT_PAGES);
      return offsets;
    }
    int buckets = header.u8();
    var used = new Salt(header.fixed64());
    var sought = new TreeMap<Integer, IntSet>();
    for (Prefix prefix : prefixes) {
      long hash = hash(prefix, used);
      sought
          .computeIfAbsent(bucket(hash, buckets), _ -> new IntOpenHashSet())
          .add(fingerprint(hash));
    }
    readBytes.accept(prefixes.size() * Integer.BYTES);
    sought.forEach((bucket, fingerprints) -> {
      byte[] bytes = shelf.get(FIRST_SHELF + log, segment.placeOf(1 + bucket));
      readBytes.accept(PrefixScan.RECORD_BYTES + (bytes == null ? 0 : bytes.length));
      ByteReader in = bytes == null ? null : new ByteReader(bytes);
      if (in == null || in.fixed64() != used.secret()) {
        offsets.set(0, SEGMENT_PAGES);
        return;
      }
      for (int item = 0; in.remaining() > 0; ) {
        item += in.integer();
        if (fingerprints.contains(item / SEGMENT_PAGES)) {
          offsets.set(item % SEGMENT_PAGES);
        }
      }
    });
    return offsets;
  }

  private void queueIfWhole(Segment segment) {
    if (due.size() < MOST_DUE
        && shelf.firstMissing(segment.log, segment.firstPage()) > segment.lastPage()
        && !due.contains(segment)) {
      due.add(segment);
    }
  }

  private @Nullable ByteReader header(Segment segment) {
    byte[] bytes = shelf.get(FIRST_SHELF + segment.log, segment.placeOf(0));
    return bytes == null || Arrays.equals(bytes, VOID) ? null : new ByteReader(bytes);
  }

  private void write(Segment segment) {
    int entries = hashes.stream().mapToInt(page -> page.length).sum();
    List<IntArrayList> buckets =
        Stream.generate(IntArrayList::new)
            .limit(Math.clamp(entries / BUCKET_ENTRIES, 1, SEGMENT_SLOTS - 1))
            .toList();
    for (int offset = 0; offset < SEGMENT_PAGES; offset++) {
      for (long hash : hashes.get(offset)) {
        buckets.get(bucket(hash, buckets.size())).add(fingerprint(hash) * SEGMENT_PAGES + offset);
      }
    }
    for (int i = 0; i < buckets.size(); i++) {
      shelf.put(FIRST_SHELF + segment.log, segment.placeOf(1 + i), encode(buckets.get(i)));
    }
    var header = new ByteWriter();
    header.u8(buckets.size());
    header.fixed64(salt.secret());
    shelf.put(FIRST_SHELF + segment.log, segment.placeOf(0), header.toBytes());
  }

  /** The salt, which ties it to its header, and then the gaps between its sorted items. */
  private byte[] encode(IntArrayList bucket) {
    int[] items = bucket.toIntArray();
    Arrays.sort(items);
    var out = new ByteWriter();
    out.fixed64(salt.secret());
    for (int i = 0; i < items.length; i++) {
      if (i == 0 || items[i] > items[i - 1]) {
        out.number(items[i] - (i == 0 ? 0 : items[i - 1]));
      }
    }
    return out.toBytes();
  }

  private static long hash(Prefix prefix, Salt salt) {
    return salt.mix(prefix.hash(salt));
  }

  private static int bucket(long hash, int buckets) {
    return Math.floorMod((int) hash, buckets);
  }

  private static int fingerprint(long hash) {
    return (int) (hash >>> (Long.SIZE - FINGERPRINT_BITS));
  }
}
