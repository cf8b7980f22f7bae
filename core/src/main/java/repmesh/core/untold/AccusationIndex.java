package repmesh.core.untold;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import repmesh.core.log.Entry;
import repmesh.core.log.Kind;

/**
 * Where in one log each prefix is accused, in eight bytes for each accusation. A prefix goes by the
 * top bits of its salted hash, so once in a long while a place is another prefix's.
 */
final class AccusationIndex {
  private static final int OFFSET_BITS = 14;
  private static final int CONFIDENCE_BITS = 7;
  private static final int PAGE_BITS = 9;
  private static final int HASH_SHIFT = OFFSET_BITS + CONFIDENCE_BITS + PAGE_BITS;
  private static final int SEGMENT_PAGES = 1 << PAGE_BITS;

  /** Sorting more at once would hold up the node. */
  private static final int SEGMENT_ENTRIES = 16_384;

  /** A liar can stamp any amount of history as recent. This is 3,000 verdicts a second. */
  private static final int MOST_SEGMENTS = 128;

  private final List<Segment> segments = new ArrayList<>();

  record Place(long page, int offset, int confidence) {}

  /** The accusations of pages whose numbers differ only in their lowest bits. */
  private static final class Segment {
    final long firstPage;
    final LongArrayList accusations = new LongArrayList();
    long newestMillis;
    boolean sorted;

    Segment(long firstPage) {
      this.firstPage = firstPage;
    }

    void sort() {
      if (!sorted) {
        accusations.trim();
        Arrays.sort(accusations.elements(), 0, accusations.size());
        sorted = true;
      }
    }
  }

  /** Pages may come in any order, each once. The hashes are those of the entries' prefixes. */
  void add(long page, long stampMillis, List<Entry> entries, long[] hashes) {
    long firstPage = page & -SEGMENT_PAGES;
    if (segments.isEmpty()
        || segments.getLast().firstPage != firstPage
        || segments.getLast().accusations.size() >= SEGMENT_ENTRIES) {
      if (!segments.isEmpty()) {
        segments.getLast().sort();
      }
      if (segments.size() == MOST_SEGMENTS) {
        segments.remove(
            Collections.min(segments, Comparator.comparingLong(old -> old.newestMillis)));
      }
      segments.add(new Segment(firstPage));
    }
    Segment segment = segments.getLast();
    segment.newestMillis = Math.max(segment.newestMillis, stampMillis);
    for (int offset = 0; offset < entries.size(); offset++) {
      Entry entry = entries.get(offset);
      if (entry.kind() == Kind.ATTACK) {
        long place = (page - firstPage) << CONFIDENCE_BITS | entry.confidence();
        segment.accusations.add(keyOf(hashes[offset]) | place << OFFSET_BITS | offset);
        segment.sorted = false;
      }
    }
  }

  /** The accusations that can be the highest alive: newest first, each more confident. */
  List<Place> find(long hash) {
    var all = new ArrayList<Place>();
    for (Segment segment : segments) {
      segment.sort();
      long[] sorted = segment.accusations.elements();
      int size = segment.accusations.size();
      int found = Arrays.binarySearch(sorted, 0, size, keyOf(hash));
      for (int i = found < 0 ? ~found : found; i < size && keyOf(sorted[i]) == keyOf(hash); i++) {
        all.add(
            new Place(
                segment.firstPage + bits(sorted[i], OFFSET_BITS + CONFIDENCE_BITS, PAGE_BITS),
                bits(sorted[i], 0, OFFSET_BITS),
                bits(sorted[i], OFFSET_BITS, CONFIDENCE_BITS)));
      }
    }
    all.sort(Comparator.comparingLong(Place::page).thenComparingInt(Place::confidence).reversed());
    var highest = new ArrayList<Place>();
    for (Place place : all) {
      if (place.confidence > (highest.isEmpty() ? 0 : highest.getLast().confidence)) {
        highest.add(place);
      }
    }
    return highest;
  }

  void forgetBefore(long stampMillis) {
    segments.removeIf(segment -> segment.newestMillis < stampMillis);
  }

  boolean isEmpty() {
    return segments.isEmpty();
  }

  private static long keyOf(long hash) {
    return hash >> HASH_SHIFT << HASH_SHIFT;
  }

  private static int bits(long packed, int shift, int count) {
    return (int) (packed >> shift) & ((1 << count) - 1);
  }
}
