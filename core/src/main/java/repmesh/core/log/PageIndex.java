package repmesh.core.log;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Shelf;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.Salt;

/**
 * Finds the pages on this disk that may name a prefix. Each log is cut into segments, and one whose
 * pages are all here gets a hash table on the shelf: a header, and buckets of fingerprints with
 * their pages. Any of it may be missing, and then the pages themselves are read. The table is
 * gathered as the pages come, and serves meanwhile. Only a segment that began before a start, or is
 * changed once whole, is read back.
 */
public final class PageIndex {
  /** A log's index is on the shelf under this number plus the log's. */
  public static final int FIRST_SHELF = 1_000_000;

  /** A disk may delete what is older. */
  public static final int KEPT_DAYS = 61;

  static final int SEGMENT_PAGES = 256;

  /** The header and the most buckets. */
  private static final int SEGMENT_SLOTS = 64;

  /** Each divides the most, so an entry's bucket among the most gives its bucket among any. */
  private static final int[] BUCKET_COUNTS = {SEGMENT_SLOTS - 1, 21, 9, 7, 3, 1};

  private static final int BUCKET_ENTRIES = 400;
  private static final int FINGERPRINT_BITS = 16;

  /** Of a fingerprint with its page's offset. */
  private static final int ITEM_BITS = FINGERPRINT_BITS + 8;

  /** In all drafts, at four bytes each. */
  private static final int MOST_GATHERED = 16 << 20;

  private static final int BUILD_BYTES_PER_TICK = 256 << 10;

  /** So many of a draft are passed over in the time that a byte of a page takes to read. */
  private static final int ITEMS_PER_BYTE = 8;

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

    int draftPlace() {
      return 2 * log + (int) (number % 2);
    }

    /** The header is in slot 0. */
    long placeOf(int slot) {
      return number * SEGMENT_SLOTS + slot + 1;
    }
  }

  /** The table of some of a segment's pages: for each entry its bucket, and then its item. */
  private final class Draft {
    final Segment segment;
    final IntArrayList items = new IntArrayList();
    final BitSet offsets = new BitSet();

    Draft(Segment segment) {
      this.segment = segment;
    }

    /** The offsets of the pages that it lacks, or that may name one of the prefixes. */
    BitSet candidates(Collection<Prefix> prefixes) {
      var sought = new IntOpenHashSet();
      prefixes.forEach(prefix -> sought.add(itemOf(prefix) / SEGMENT_PAGES));
      var found = (BitSet) offsets.clone();
      found.flip(0, SEGMENT_PAGES);
      // The page before tells whether one that is lacking is within the time.
      found.or(found.get(1, SEGMENT_PAGES));
      for (int i = 0; i < items.size(); i++) {
        if (sought.contains(items.getInt(i) / SEGMENT_PAGES)) {
          found.set(items.getInt(i) % SEGMENT_PAGES);
        }
      }
      return found;
    }

    private int itemOf(Prefix prefix) {
      long hash = hash(prefix, salt);
      return bucket(hash, BUCKET_COUNTS[0]) << ITEM_BITS | fingerprint(hash) * SEGMENT_PAGES;
    }

    /** Writes the table once it has every page, and tells whether it has. */
    boolean add(Page page) {
      int offset = (int) (page.number() - segment.firstPage());
      offsets.set(offset);
      PackedEntries entries = PackedEntries.of(page.validEntries());
      for (int i = 0; i < entries.size(); i++) {
        items.add(itemOf(entries.prefix(i)) + offset);
      }
      boolean isWhole = offsets.cardinality() == SEGMENT_PAGES;
      if (isWhole) {
        write(segment, items.toIntArray());
      }
      return isWhole;
    }
  }

  private final PageStore pages;
  private final Shelf shelf;
  private final Salt salt;

  /** The first is being read. */
  private final Deque<Segment> due = new ArrayDeque<>();

  private @Nullable Draft reading;

  /** Two for each log, of an even and an odd segment. A page that was replaced does no harm. */
  private final Int2ObjectMap<Draft> arriving = new Int2ObjectOpenHashMap<>();

  private long gathered;

  public PageIndex(Shelf shelf, Salt salt) {
    this.shelf = shelf;
    this.salt = salt;
    pages = new PageStore(shelf);
  }

  /** The last place on a log's index shelf that has nothing of any page after that one. */
  public static long lastPlaceThrough(long page) {
    return page / SEGMENT_PAGES * SEGMENT_SLOTS;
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
    if (gather(page, segment) || shelf.highest(segment.log) < segment.lastPage()) {
      return;
    }
    if (header(segment) != null) {
      shelf.put(FIRST_SHELF + segment.log, segment.placeOf(0), VOID);
    }
    if (segment.equals(due.peek())) {
      reading = null;
    }
    queueIfWhole(segment);
  }

  public void tick() {
    for (long bytes = 0; bytes < BUILD_BYTES_PER_TICK && !due.isEmpty() && !shelf.isSlow(); ) {
      Segment segment = due.element();
      reading = reading == null ? new Draft(segment) : reading;
      StoredPage stored = pages.get(segment.log, segment.firstPage() + reading.offsets.length());
      bytes += PrefixScan.costOf(stored);
      if (stored == null || reading.add(stored.page())) {
        due.remove();
        reading = null;
      }
    }
  }

  /** Of the segment with that page, the offsets of the pages that may name one of the prefixes. */
  BitSet candidates(int log, long page, Collection<Prefix> prefixes, IntConsumer readBytes) {
    Segment segment = Segment.of(log, page);
    Draft draft = arriving.get(segment.draftPlace());
    if (draft != null && draft.segment.equals(segment)) {
      readBytes.accept(draft.items.size() / ITEMS_PER_BYTE + prefixes.size() * Integer.BYTES);
      return draft.candidates(prefixes);
    }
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

  private boolean gather(Page page, Segment segment) {
    int place = segment.draftPlace();
    Draft draft = arriving.get(place);
    if (draft == null || !draft.segment.equals(segment)) {
      if (!isAlone(page, segment)) {
        return false;
      }
      dropDraft(place);
      draft = new Draft(segment);
      arriving.put(place, draft);
    }
    if (gathered > MOST_GATHERED) {
      dropDraft(place);
      return false;
    }
    gathered -= draft.items.size();
    boolean isWritten = draft.add(page);
    gathered += draft.items.size();
    if (isWritten) {
      dropDraft(place);
    }
    return true;
  }

  private boolean isAlone(Page page, Segment segment) {
    if (shelf.ceiling(segment.log, segment.firstPage()) != page.number()) {
      return false;
    }
    long next = shelf.ceiling(segment.log, page.number() + 1);
    return (next == 0 || next > segment.lastPage()) && header(segment) == null;
  }

  private void dropDraft(int place) {
    Draft dropped = arriving.remove(place);
    gathered -= dropped == null ? 0 : dropped.items.size();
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

  private void write(Segment segment, int[] items) {
    int buckets =
        Arrays.stream(BUCKET_COUNTS)
            .filter(it -> it <= items.length / BUCKET_ENTRIES)
            .findFirst()
            .orElse(1);
    int itemMask = (1 << ITEM_BITS) - 1;
    Arrays.setAll(
        items, i -> (items[i] >> ITEM_BITS) % buckets << ITEM_BITS | (items[i] & itemMask));
    IntArrays.radixSort(items);
    for (int bucket = 0, at = 0; bucket < buckets; bucket++) {
      // The salt, which ties it to its header, and then the gaps between its items.
      var out = new ByteWriter();
      out.fixed64(salt.secret());
      for (int last = 0; at < items.length && items[at] >> ITEM_BITS == bucket; at++) {
        if (at == 0 || items[at] > items[at - 1]) {
          out.number((items[at] & itemMask) - last);
          last = items[at] & itemMask;
        }
      }
      shelf.put(FIRST_SHELF + segment.log, segment.placeOf(1 + bucket), out.toBytes());
    }
    var header = new ByteWriter();
    header.u8(buckets);
    header.fixed64(salt.secret());
    shelf.put(FIRST_SHELF + segment.log, segment.placeOf(0), header.toBytes());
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
