package repmesh.node.store;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Where the records of a {@link FileSpool} lie. Any thread may call it. */
final class SpoolIndex {
  record Place(long segment, long offset) {}

  private final NavigableMap<Long, Int2ObjectMap<Places>> segments = new TreeMap<>();

  synchronized void put(long segment, RecordLabel label, long offset) {
    segments
        .computeIfAbsent(segment, _ -> new Int2ObjectOpenHashMap<>())
        .computeIfAbsent(label.reporter(), _ -> new Places())
        .put(label.number(), (int) (offset / StoredRecord.ALIGNMENT));
  }

  synchronized @Nullable Place find(RecordLabel label) {
    for (var segment : segments.reversed().entrySet()) {
      Places places = segment.getValue().get(label.reporter());
      long place = places == null ? -1 : places.get(label.number());
      if (place >= 0) {
        return new Place(segment.getKey(), place * StoredRecord.ALIGNMENT);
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

  synchronized void remove(long segment, RecordLabel label) {
    Int2ObjectMap<Places> logs = segments.get(segment);
    Places places = logs == null ? null : logs.get(label.reporter());
    if (places != null) {
      places.remove(label.number());
    }
  }

  synchronized void drop(long segment) {
    segments.remove(segment);
  }

  synchronized void dropBefore(long segment) {
    segments.headMap(segment).clear();
  }
}
