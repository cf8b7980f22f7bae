package repmesh.node.store;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Where the heard pages of a {@link FileSpool} lie. Any thread may call it. */
final class SpoolIndex {
  /** An offset is a multiple of eight, so it leaves room for the record's kind. */
  private static final int OFFSET_UNIT = StoredRecord.ALIGNMENT / 2;

  private final NavigableMap<Long, Int2ObjectMap<Places>> segments = new TreeMap<>();

  synchronized void put(SpoolRecord record) {
    segments
        .computeIfAbsent(record.segment, _ -> new Int2ObjectOpenHashMap<>())
        .computeIfAbsent(record.reporter, _ -> new Places())
        .put(record.number, (int) (record.offset / OFFSET_UNIT + record.kind.ordinal()));
  }

  synchronized @Nullable SpoolRecord find(int reporter, long number) {
    for (var segment : segments.reversed().entrySet()) {
      Places places = segment.getValue().get(reporter);
      long place = places == null ? -1 : places.get(number);
      if (place >= 0) {
        RecordLabel label = SpoolRecord.Kind.of((int) (place % 2)).labelOf(reporter, number);
        return SpoolRecord.found(segment.getKey(), label, (place - place % 2) * OFFSET_UNIT);
      }
    }
    return null;
  }

  synchronized long floor(int reporter, long number) {
    long highest = 0;
    for (Int2ObjectMap<Places> logs : segments.values()) {
      Places places = logs.get(reporter);
      highest = Math.max(highest, places == null ? 0 : places.floor(number));
    }
    return highest;
  }

  synchronized void remove(SpoolRecord record) {
    Int2ObjectMap<Places> logs = segments.get(record.segment);
    Places places = logs == null ? null : logs.get(record.reporter);
    if (places != null) {
      places.remove(record.number);
    }
  }

  synchronized void drop(long segment) {
    segments.remove(segment);
  }

  synchronized void dropBefore(long segment) {
    segments.headMap(segment).clear();
  }
}
