package repmesh.node.store;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The pages of the vault that are only in the spool so far. Any thread may call it. */
final class KeptRecords {
  /** In the order of their numbers. */
  private static final class OfLog {
    final LongArrayList numbers = new LongArrayList();
    final List<SpoolRecord> records = new ArrayList<>();

    int placeOf(long number) {
      return numbers.isEmpty() || number > numbers.topLong()
          ? ~numbers.size()
          : Arrays.binarySearch(numbers.elements(), 0, numbers.size(), number);
    }
  }

  private static final OfLog NONE = new OfLog();

  private final Int2ObjectMap<OfLog> logs = new Int2ObjectOpenHashMap<>();

  /** The segments that the vault may still need, and how many records each has been given. */
  private final Map<Long, Long> needed = new TreeMap<>();

  /** In place of any with its number. */
  synchronized void add(SpoolRecord record) {
    needed.merge(record.segment, 1L, Long::sum);
    OfLog log = logs.computeIfAbsent(record.reporter, _ -> new OfLog());
    int place = log.placeOf(record.number);
    if (place >= 0) {
      log.records.set(place, record);
    } else {
      log.numbers.add(~place, record.number);
      log.records.add(~place, record);
    }
  }

  synchronized @Nullable SpoolRecord get(int reporter, long number) {
    OfLog log = logs.getOrDefault(reporter, NONE);
    int place = log.placeOf(number);
    return place < 0 ? null : log.records.get(place);
  }

  synchronized long highest(int reporter) {
    OfLog log = logs.getOrDefault(reporter, NONE);
    return log.numbers.isEmpty() ? 0 : log.numbers.topLong();
  }

  synchronized long ceiling(int reporter, long from) {
    OfLog log = logs.getOrDefault(reporter, NONE);
    int place = log.placeOf(from);
    return place >= 0 ? from : ~place < log.numbers.size() ? log.numbers.getLong(~place) : 0;
  }

  synchronized long firstMissing(int reporter, long from) {
    OfLog log = logs.getOrDefault(reporter, NONE);
    int place = log.placeOf(from);
    if (place < 0) {
      return from;
    }
    if (log.numbers.topLong() - from == log.numbers.size() - 1 - place) {
      return log.numbers.topLong() + 1;
    }
    long number = from;
    while (log.numbers.getLong(place++) == number) {
      number++;
    }
    return number;
  }

  synchronized int[] logs() {
    return logs.keySet().toIntArray();
  }

  synchronized List<SpoolRecord> of(int reporter) {
    return List.copyOf(logs.getOrDefault(reporter, NONE).records);
  }

  /** They are of one log, and in order. A record that has taken the place of one stays. */
  @SuppressWarnings("ReferenceEquality")
  synchronized void remove(List<SpoolRecord> gone) {
    for (SpoolRecord record : gone.reversed()) {
      OfLog log = logs.getOrDefault(record.reporter, NONE);
      int place = log.placeOf(record.number);
      if (place >= 0 && log.records.get(place) == record) {
        log.numbers.removeLong(place);
        log.records.remove(place);
      }
    }
  }

  synchronized Map<Long, Long> neededSegments() {
    return new TreeMap<>(needed);
  }

  synchronized boolean needs(long segment) {
    return needed.containsKey(segment);
  }

  /** All that those segments had then is durable elsewhere. They may have been given more since. */
  synchronized void release(Map<Long, Long> segments) {
    segments.forEach(needed::remove);
  }
}
