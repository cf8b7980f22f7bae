package repmesh.lab.rig;

import static repmesh.lab.bench.recording.Recording.Setback.PROMPT_MILLIS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import repmesh.lab.bench.recording.Recording.Fate;
import repmesh.lab.bench.recording.Recording.Setback;
import repmesh.lab.traffic.Event;

/**
 * When a player that fell behind its trace took each event. A simulated seat gives no 200, but none
 * could have come before then.
 */
final class LateTicks {
  private record Lane(int sensor, boolean verdicts) {}

  /** By when the first event that a tick had yet to take was due. */
  private final TreeMap<Long, Long> tickMillis = new TreeMap<>();

  void note(long dueMillis, long nowMillis) {
    if (nowMillis - dueMillis > PROMPT_MILLIS) {
      tickMillis.put(dueMillis, nowMillis);
    }
  }

  boolean isEmpty() {
    return tickMillis.isEmpty();
  }

  /** An event that was never taken counts from the last tick. */
  List<Setback> setbacks(Iterator<Event> logged) {
    var setbacks = new ArrayList<Setback>();
    Map<Lane, Long> places = new HashMap<>();
    Map<Lane, Setback> open = new HashMap<>();
    logged.forEachRemaining(event -> {
      var lane = new Lane(event.sensor(), event.entry().kind().isVerdict());
      long place = places.merge(lane, 1L, Long::sum) - 1;
      Map.Entry<Long, Long> tick = tickMillis.floorEntry(event.atMillis());
      if (tick == null || tick.getValue() - event.atMillis() <= PROMPT_MILLIS) {
        return;
      }
      Setback last = open.get(lane);
      boolean goesOn = last != null && last.atMillis() == tick.getValue();
      if (last != null && !goesOn) {
        setbacks.add(last);
      }
      long first = last != null && goesOn ? last.first() : place;
      int count = (int) (place + 1 - first);
      open.put(
          lane,
          new Setback(
              lane.sensor, lane.verdicts, first, count, Fate.ACKNOWLEDGED, tick.getValue()));
    });
    setbacks.addAll(open.values());
    return setbacks;
  }
}
