package repmesh.lab.bench.drive;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.lab.bench.recording.BlockTimeline;
import repmesh.lab.bench.recording.BlockTimeline.Showing;
import repmesh.lab.bench.recording.Recording.Outage;
import repmesh.lab.bench.recording.Recording.View;
import repmesh.lab.bench.recording.RunTerms;
import repmesh.lab.bench.recording.TimeSpent;

/** Folds what some nodes show into one view: when the first shows a block, and when the last. */
public final class Sightings {
  private static final int PLACE_BITS = 20;

  private static final class Seen {
    final BitSet nodes = new BitSet();
    final LongArrayList steps = new LongArrayList(2);

    /** The time and the place of each change at any node. */
    final LongArrayList changes = new LongArrayList(0);

    long lastMillis;
  }

  private final List<Integer> sensors;
  private final Map<Integer, Integer> places = new HashMap<>();
  private final Map<String, Seen> byPrefix = new HashMap<>();
  private final Map<String, Seen> enforced = new HashMap<>();

  public Sightings(List<Integer> sensors) {
    this.sensors = sensors;
    sensors.forEach(sensor -> places.put(sensor, places.size()));
  }

  public synchronized void saw(int sensor, String prefix, boolean blocked, long atMillis) {
    noteBlock(sensor, prefix, blocked, atMillis);
    note(enforced, sensor, prefix, blocked, atMillis);
  }

  /** The node enforces the prefix, but does not call it a block. */
  public synchronized void sawLocal(int sensor, String prefix, long atMillis) {
    noteBlock(sensor, prefix, false, atMillis);
    note(enforced, sensor, prefix, true, atMillis);
  }

  private void noteBlock(int sensor, String prefix, boolean isShown, long atMillis) {
    Seen changed = note(byPrefix, sensor, prefix, isShown, atMillis);
    if (changed != null) {
      changed.changes.add(changed.lastMillis << PLACE_BITS | placeOf(sensor));
    }
  }

  /** Returns null if this is no news. */
  private @Nullable Seen note(
      Map<String, Seen> all, int sensor, String prefix, boolean isShown, long atMillis) {
    Seen seen = isShown ? all.computeIfAbsent(prefix, _ -> new Seen()) : all.get(prefix);
    if (seen == null || seen.nodes.get(placeOf(sensor)) == isShown) {
      return null;
    }
    Showing before = showing(seen);
    seen.nodes.set(placeOf(sensor), isShown);
    // Threads can get here out of order.
    seen.lastMillis = Math.max(seen.lastMillis, atMillis);
    if (showing(seen) != before) {
      seen.steps.add(BlockTimeline.step(seen.lastMillis, showing(seen)));
    }
    return seen;
  }

  synchronized Set<String> blocks(int sensor) {
    return shownAmong(byPrefix, sensor);
  }

  synchronized Set<String> enforced(int sensor) {
    return shownAmong(enforced, sensor);
  }

  private Set<String> shownAmong(Map<String, Seen> all, int sensor) {
    return all.entrySet().stream()
        .filter(it -> it.getValue().nodes.get(placeOf(sensor)))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  synchronized boolean shows(int sensor, String prefix) {
    Seen seen = byPrefix.get(prefix);
    return seen != null && seen.nodes.get(placeOf(sensor));
  }

  /** Whether the node has ever called it a block. */
  synchronized boolean hasShown(int sensor, String prefix) {
    Seen seen = byPrefix.get(prefix);
    int place = placeOf(sensor);
    return seen != null && seen.changes.longStream().anyMatch(change -> placeIn(change) == place);
  }

  /** When each node first showed the block. */
  synchronized long[] firstShown(String prefix) {
    var firsts = new long[sensors.size()];
    Arrays.fill(firsts, TimeSpent.UNSEEN);
    LongArrayList changes = byPrefix.getOrDefault(prefix, new Seen()).changes;
    for (int i = changes.size() - 1; i >= 0; i--) {
      firsts[placeIn(changes.getLong(i))] = changes.getLong(i) >> PLACE_BITS;
    }
    return firsts;
  }

  /** The prefixes on which a node's list of blocks differs from what it was seen to show. */
  synchronized Set<String> differences(int sensor, Set<String> listed) {
    var differing = new HashSet<>(listed);
    int place = placeOf(sensor);
    byPrefix.forEach((prefix, seen) -> {
      if (seen.nodes.get(place) && !differing.remove(prefix)) {
        differing.add(prefix);
      }
    });
    return differing;
  }

  /**
   * Nodes recover apart, so around an outage each one's steps are kept. Elsewhere the first and the
   * last node tell the judge all that it would learn from each.
   */
  public synchronized View view(List<Outage> outages) {
    List<Outage> own = outages.stream().filter(o -> places.containsKey(o.sensor())).toList();
    List<Map<String, long[]>> apart = own.isEmpty() ? List.of() : mapForEachNode();
    List<Map<String, long[]>> sampled = mapForEachNode();
    var together = new HashMap<String, long[]>();
    byPrefix.forEach((prefix, seen) -> {
      if (View.isSampled(prefix)) {
        seen.changes.forEach((long change) -> addStep(sampled, prefix, change));
      }
      if (own.isEmpty() || isInStep(seen, own)) {
        together.put(prefix, seen.steps.toLongArray());
      } else {
        seen.changes.forEach((long change) -> addStep(apart, prefix, change));
      }
    });
    var enforcedByAll = new HashMap<String, long[]>();
    enforced.forEach((prefix, seen) -> enforcedByAll.put(prefix, allOrNone(seen)));
    enforcedByAll.values().removeIf(steps -> steps.length == 0);
    return new View(sensors, together, enforcedByAll, apart, sampled);
  }

  private List<Map<String, long[]>> mapForEachNode() {
    return Stream.<Map<String, long[]>>generate(HashMap::new).limit(sensors.size()).toList();
  }

  /** Whether each change reached all nodes before the next began, and none was near an outage. */
  private boolean isInStep(Seen seen, List<Outage> outages) {
    int nodes = sensors.size();
    if (seen.changes.size() % nodes != 0) {
      return false;
    }
    for (int first = 0; first < seen.changes.size(); first += nodes) {
      var changed = new BitSet();
      seen.changes
          .subList(first, first + nodes)
          .forEach((long change) -> changed.set(placeIn(change)));
      long fromMillis = (seen.changes.getLong(first) >> PLACE_BITS) - RunTerms.DEADLINE_MILLIS;
      long untilMillis = seen.changes.getLong(first + nodes - 1) >> PLACE_BITS;
      if (changed.cardinality() < nodes
          || outages.stream()
              .anyMatch(
                  out -> out.fromMillis() <= untilMillis && fromMillis <= out.untilMillis())) {
        return false;
      }
    }
    return true;
  }

  private static void addStep(List<Map<String, long[]>> apart, String prefix, long change) {
    Map<String, long[]> ofNode = apart.get(placeIn(change));
    long[] before = ofNode.getOrDefault(prefix, BlockTimeline.EMPTY.steps());
    long[] steps = Arrays.copyOf(before, before.length + 1);
    steps[before.length] =
        BlockTimeline.step(
            change >> PLACE_BITS, before.length % 2 == 0 ? Showing.ALL : Showing.NONE);
    ofNode.put(prefix, steps);
  }

  private static long[] allOrNone(Seen seen) {
    var timeline = new BlockTimeline(seen.steps.toLongArray());
    var steps = new LongArrayList();
    for (int i = 0; i < seen.steps.size(); i++) {
      boolean isAll = timeline.showingOf(i) == Showing.ALL;
      if (isAll || steps.size() % 2 == 1) {
        steps.add(BlockTimeline.step(timeline.millisOf(i), isAll ? Showing.ALL : Showing.NONE));
      }
    }
    return steps.toLongArray();
  }

  private static int placeIn(long change) {
    return (int) change & (1 << PLACE_BITS) - 1;
  }

  private int placeOf(int sensor) {
    return places.getOrDefault(sensor, -1);
  }

  private Showing showing(Seen seen) {
    int count = seen.nodes.cardinality();
    if (count == 0) {
      return Showing.NONE;
    }
    return count == sensors.size() ? Showing.ALL : Showing.SOME;
  }
}
