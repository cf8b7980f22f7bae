package repmesh.lab.traffic;

import java.util.Arrays;
import java.util.List;

/** Sorts the events of a short span by counting, since a large trace has half a billion. */
final class TimeOrder {
  private TimeOrder() {}

  /** Events of the same millisecond keep their order. All must lie within the span. */
  static List<Event> sort(List<Event> events, long fromMillis, int spanMillis) {
    var offsets = new int[events.size()];
    var places = new int[spanMillis + 1];
    for (int i = 0; i < offsets.length; i++) {
      offsets[i] = (int) (events.get(i).atMillis() - fromMillis);
      places[offsets[i] + 1]++;
    }
    for (int offset = 1; offset < places.length; offset++) {
      places[offset] += places[offset - 1];
    }
    var sorted = new Event[offsets.length];
    for (int i = 0; i < offsets.length; i++) {
      sorted[places[offsets[i]]++] = events.get(i);
    }
    return Arrays.asList(sorted);
  }
}
