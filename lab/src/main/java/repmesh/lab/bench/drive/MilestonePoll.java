package repmesh.lab.bench.drive;

import static repmesh.lab.bench.recording.TimeSpent.OF_ALL;
import static repmesh.lab.bench.recording.TimeSpent.OF_AUTHOR;
import static repmesh.lab.bench.recording.TimeSpent.READ;
import static repmesh.lab.bench.recording.TimeSpent.UNSEEN;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.status.Milestone;
import repmesh.lab.bench.recording.RunTerms;
import repmesh.lab.bench.recording.TimeSpent.Passed;
import repmesh.lab.cluster.Api;
import repmesh.lab.cluster.ClusterException;
import repmesh.lab.traffic.Event;
import repmesh.node.api.MilestoneLog;
import tools.jackson.databind.JsonNode;

/** Gathers the honest nodes' own word on when a sample of the prefixes passed each milestone. */
final class MilestonePoll {
  private static final long ROUND_MILLIS = 5_000;

  /** A larger run takes a thinner sample, so that its records grow no further. */
  private static final long MOST_NODE_SECONDS = 600_000;

  /** How long before its quorum is first found here the deciding verdict is looked for. */
  private static final long DECIDED_WITHIN_MILLIS = 3_000;

  /** Clocks are read in whole milliseconds, here and at the node. */
  private static final long ROUNDING_MILLIS = 2;

  private static final int DUE = Milestone.values().length;
  private static final int KINDS = DUE + 1;

  private final List<Integer> sensors;
  private final Map<Integer, Integer> places = new HashMap<>();
  private final RunClock clock;
  private final RunTerms terms;
  private final int oneIn;

  /** Each number holds a time, a node's place, and a milestone or {@link #DUE}. */
  private final Map<Prefix, LongArrayList> passages = new HashMap<>();

  private int gaps;

  MilestonePoll(List<Integer> sensors, int seats, RunTerms terms, RunClock clock) {
    this.sensors = sensors;
    this.terms = terms;
    this.clock = clock;
    sensors.forEach(sensor -> places.put(sensor, places.size()));
    long nodeSeconds = seats * (terms.timedUntilMillis() - terms.timedFromMillis()) / 1_000;
    int thinning = (int) Math.clamp(Math.ceilDiv(nodeSeconds, MOST_NODE_SECONDS), 1, 1_024);
    oneIn = MilestoneLog.ONE_IN * Integer.highestOneBit(2 * thinning - 1);
  }

  void due(Event event) {
    if (event.entry().kind() == Kind.ATTACK) {
      note(event.entry().prefix(), event.sensor(), DUE, event.atMillis());
    }
  }

  /** Until interrupted. The nodes are asked at different moments of a round. */
  void follow(int sensor, Api node) {
    clock.sleep(ROUND_MILLIS * sensors.indexOf(sensor) / sensors.size());
    Instant since = Instant.now().minusMillis(ROUND_MILLIS);
    while (true) {
      try {
        Api.Reply reply = node.get("/v1/milestones?since=" + since);
        if (reply.status() == 200) {
          since = take(sensor, reply.body(), since, clock.millis() - System.currentTimeMillis());
        }
      } catch (ClusterException _) {
        // A node that is out is left out of the figures.
      }
      clock.sleep(ROUND_MILLIS);
    }
  }

  /** Returns the time of the newest. The next answer repeats it, which does no harm. */
  synchronized Instant take(int sensor, JsonNode answer, Instant since, long clockOffsetMillis) {
    gaps += answer.path("whole").asBoolean() ? 0 : 1;
    Instant newest = since;
    for (JsonNode row : answer.path("milestones")) {
      newest = Instant.parse(row.path("time").asString());
      note(
          Prefix.parseAnyLength(row.path("prefix").asString()),
          sensor,
          Milestone.valueOf(row.path("milestone").asString().toUpperCase(Locale.ROOT)).ordinal(),
          newest.toEpochMilli() + clockOffsetMillis);
    }
    return newest;
  }

  synchronized int gaps() {
    return gaps;
  }

  /**
   * @param firstRead for a prefix, when the driver first read its block at each node, or UNSEEN
   */
  synchronized List<Passed> blocks(Function<String, long[]> firstRead) {
    var blocks = new ArrayList<Passed>();
    passages.forEach((prefix, all) -> {
      long[] sorted = all.longStream().sorted().toArray();
      long[][] steps = new long[READ + 1][];
      Arrays.setAll(
          steps,
          step ->
              step == READ ? firstRead.apply(prefix.toString()) : firsts(sorted, OF_ALL.get(step)));
      long[] seen =
          Arrays.stream(steps)
              .flatMapToLong(Arrays::stream)
              .filter(at -> at != UNSEEN)
              .sorted()
              .toArray();
      if (seen.length > 0
          && seen[seen.length - 1] >= terms.timedFromMillis() - RunTerms.DEADLINE_MILLIS) {
        long fromMillis = seen[0] - DECIDED_WITHIN_MILLIS;
        blocks.add(
            new Passed(
                prefix.toString(),
                fromMillis,
                Arrays.stream(steps).map(times -> after(fromMillis, times)).toArray(int[][]::new),
                verdicts(sorted, fromMillis, seen[seen.length - 1])));
      }
    });
    return blocks;
  }

  private void note(Prefix prefix, int sensor, int kind, long atMillis) {
    Integer place = places.get(sensor);
    if (place != null && atMillis >= 0 && MilestoneLog.isSampled(prefix, oneIn)) {
      synchronized (this) {
        passages
            .computeIfAbsent(prefix, _ -> new LongArrayList(4))
            .add((atMillis * sensors.size() + place) * KINDS + kind);
      }
    }
  }

  private long[] firsts(long[] sorted, Milestone milestone) {
    var firsts = new long[sensors.size()];
    Arrays.fill(firsts, UNSEEN);
    for (long passage : sorted) {
      if (passage % KINDS == milestone.ordinal() && firsts[placeOf(passage)] == UNSEEN) {
        firsts[placeOf(passage)] = millisOf(passage);
      }
    }
    return firsts;
  }

  private int[][] verdicts(long[] sorted, long fromMillis, long lastMillis) {
    long untilMillis = Math.min(lastMillis, fromMillis + 2 * DECIDED_WITHIN_MILLIS);
    long[] near = Arrays.stream(sorted).filter(it -> millisOf(it) >= fromMillis).toArray();
    return Arrays.stream(near)
        .filter(it -> it % KINDS == DUE && millisOf(it) <= untilMillis)
        .mapToObj(due ->
            IntStream.concat(
                    IntStream.of((int) (millisOf(due) - fromMillis)),
                    OF_AUTHOR.stream().mapToInt(milestone -> millisTo(near, due, milestone)))
                .toArray())
        .toArray(int[][]::new);
  }

  private int millisTo(long[] sorted, long due, Milestone milestone) {
    for (long passage : sorted) {
      long millis = millisOf(passage) - millisOf(due);
      if (passage % KINDS == milestone.ordinal()
          && placeOf(passage) == placeOf(due)
          && millis >= -ROUNDING_MILLIS) {
        return (int) Math.max(0, millis);
      }
    }
    return UNSEEN;
  }

  private static int[] after(long fromMillis, long[] times) {
    return Arrays.stream(times)
        .mapToInt(at -> at == UNSEEN ? UNSEEN : (int) (at - fromMillis))
        .toArray();
  }

  private long millisOf(long passage) {
    return passage / KINDS / sensors.size();
  }

  private int placeOf(long passage) {
    return (int) (passage / KINDS % sensors.size());
  }
}
