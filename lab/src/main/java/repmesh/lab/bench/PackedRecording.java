package repmesh.lab.bench;

import java.io.IOException;
import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.bench.recording.BlockTimeline;
import repmesh.lab.bench.recording.BlockTimeline.Showing;
import repmesh.lab.bench.recording.Recording;
import repmesh.lab.bench.recording.Recording.BlocksWhenFresh;
import repmesh.lab.bench.recording.Recording.Fate;
import repmesh.lab.bench.recording.Recording.Opinion;
import repmesh.lab.bench.recording.Recording.Setback;
import repmesh.lab.bench.recording.Recording.View;
import repmesh.lab.bench.recording.TimeSpent;
import repmesh.lab.traffic.ScatteredPrefixes;

/**
 * A recording in a few bytes for each block, with nothing lost. Hundreds of hosts each see every
 * block, and all that they record has to be brought to one place.
 *
 * @param rest the recording without its steps, listed prefixes, setbacks, weights and milestones
 * @param strangers the prefixes that no generated trace of the seed can name
 */
record PackedRecording(Recording rest, List<String> strangers, Map<String, byte[]> columns) {
  private static final int STRANGER = -1;

  /** A list of blocks, as a bit for each of the host's prefixes. */
  private static final class Listed extends AbstractSet<String> {
    private final Map<String, Integer> rows;
    private final BitSet bits = new BitSet();

    Listed(Map<String, Integer> rows, Columns.In column) {
      this.rows = rows;
      IntStream.range(0, rows.size()).forEach(row -> bits.set(row, column.nextNear(0) == 1));
    }

    @Override
    public boolean contains(Object prefix) {
      Integer row = rows.get(prefix);
      return row != null && bits.get(row);
    }

    @Override
    public Iterator<String> iterator() {
      return rows.keySet().stream().filter(this::contains).iterator();
    }

    @Override
    public int size() {
      return bits.cardinality();
    }
  }

  private record Row(String prefix, long firstStep, int number) {}

  static PackedRecording of(Recording whole, long seed) throws IOException {
    var columns = new Columns(Map.of());
    List<Row> rows = rowsOf(whole, new ScatteredPrefixes(seed));
    columns.out("sizes").add(rows.size());
    for (Row row : rows) {
      int kind = row.number() < ScatteredPrefixes.PLANNED ? 0 : 1;
      columns.out("kinds").addNear(0, kind);
      columns.out("numbers" + kind).add(row.number());
    }
    List<Row> sampledRows = rows.stream().filter(row -> View.isSampled(row.prefix())).toList();
    var views = new ArrayList<View>();
    for (View view : whole.views()) {
      put(columns, "changes", rows, view.changes());
      put(columns, "enforced", rows, view.enforced());
      putByNode(columns, "apart", rows, view.apart());
      putByNode(columns, "sampled", sampledRows, view.sampled());
      views.add(new View(view.sensors(), Map.of(), Map.of(), List.of(), List.of()));
    }
    var lists = new ArrayList<BlocksWhenFresh>();
    for (BlocksWhenFresh list : whole.blocksWhenFresh()) {
      Columns.Out listed = columns.out("listed");
      rows.forEach(row -> listed.addNear(0, list.prefixes().contains(row.prefix()) ? 1 : 0));
      lists.add(new BlocksWhenFresh(list.fromMillis(), list.untilMillis(), Set.of()));
    }
    putSetbacks(columns, whole.setbacks());
    List<Opinion> opinions = putOpinions(columns, whole.opinions());
    TimeSpent time = PackedMilestones.put(columns, whole.course().time());
    return new PackedRecording(
        whole.with(views, lists, List.of(), opinions, time),
        rows.stream().filter(row -> row.number() == STRANGER).map(Row::prefix).toList(),
        columns.compressed());
  }

  Recording unpack(long seed) {
    var in = new Columns(columns);
    var addresses = new ScatteredPrefixes(seed);
    var rows = new LinkedHashMap<String, Integer>();
    Iterator<String> named = strangers.iterator();
    for (long left = in.in("sizes").next(); left > 0; left--) {
      int number = (int) in.in("numbers" + in.in("kinds").nextNear(0)).next();
      // Every host names the same prefixes.
      rows.put(
          number == STRANGER ? named.next() : addresses.of(number).toString().intern(),
          rows.size());
    }
    List<String> sampledRows = rows.keySet().stream().filter(View::isSampled).toList();
    var views = new ArrayList<View>();
    for (View view : rest.views()) {
      Map<String, long[]> changes = take(in, "changes", rows.keySet());
      Map<String, long[]> enforced = take(in, "enforced", rows.keySet());
      List<Map<String, long[]>> apart = takeByNode(in, "apart", rows.keySet());
      List<Map<String, long[]>> sampled = takeByNode(in, "sampled", sampledRows);
      views.add(new View(view.sensors(), changes, enforced, apart, sampled));
    }
    var lists = new ArrayList<BlocksWhenFresh>();
    for (BlocksWhenFresh list : rest.blocksWhenFresh()) {
      lists.add(
          new BlocksWhenFresh(
              list.fromMillis(), list.untilMillis(), new Listed(rows, in.in("listed"))));
    }
    return rest.with(
        views,
        lists,
        takeSetbacks(in),
        takeOpinions(in),
        PackedMilestones.take(in, rest.course().time()));
  }

  /** In the order in which they were blocked, so that neighbours have like times and numbers. */
  private static List<Row> rowsOf(Recording whole, ScatteredPrefixes addresses) {
    var firstSteps = new HashMap<String, Long>();
    for (View view : whole.views()) {
      Stream.concat(Stream.of(view.changes()), view.apart().stream())
          .forEach(
              all -> all.forEach((prefix, steps) -> firstSteps.merge(prefix, steps[0], Math::min)));
    }
    Stream.concat(
            whole.views().stream().map(view -> view.enforced().keySet()),
            whole.blocksWhenFresh().stream().map(BlocksWhenFresh::prefixes))
        .flatMap(Set::stream)
        .forEach(prefix -> firstSteps.putIfAbsent(prefix, BlockTimeline.NEVER));
    var rows = new ArrayList<Row>();
    firstSteps.forEach(
        (prefix, step) -> rows.add(new Row(prefix, step, numberOf(prefix, addresses))));
    rows.sort(Comparator.comparingLong(Row::firstStep).thenComparingInt(Row::number));
    return rows;
  }

  private static int numberOf(String name, ScatteredPrefixes addresses) {
    Prefix prefix = Prefix.parse(name);
    return prefix.toString().equals(name) ? addresses.numberOf(prefix).orElse(STRANGER) : STRANGER;
  }

  private static void putByNode(
      Columns columns, String name, List<Row> rows, List<Map<String, long[]>> byNode) {
    columns.out("sizes").add(byNode.size());
    byNode.forEach(ofNode -> put(columns, name, rows, ofNode));
  }

  private static List<Map<String, long[]>> takeByNode(
      Columns columns, String name, Collection<String> rows) {
    var byNode = new ArrayList<Map<String, long[]>>();
    for (long left = columns.in("sizes").next(); left > 0; left--) {
      byNode.add(take(columns, name, rows));
    }
    return byNode;
  }

  private static void put(Columns columns, String name, List<Row> rows, Map<String, long[]> all) {
    Columns.Out counts = columns.out(name);
    for (Row row : rows) {
      var timeline = new BlockTimeline(all.getOrDefault(row.prefix(), BlockTimeline.EMPTY.steps()));
      counts.addNear(0, timeline.steps().length);
      for (int i = 0; i < timeline.steps().length; i++) {
        columns.out(name + i).add(timeline.millisOf(i));
        columns
            .out("showings")
            .addNear(
                0, timeline.steps()[i] - BlockTimeline.step(timeline.millisOf(i), Showing.NONE));
      }
    }
  }

  private static Map<String, long[]> take(Columns columns, String name, Collection<String> rows) {
    var all = new HashMap<String, long[]>();
    Columns.In counts = columns.in(name);
    for (String prefix : rows) {
      int count = (int) counts.nextNear(0);
      if (count > 0) {
        var steps = new long[count];
        Arrays.setAll(
            steps,
            i ->
                columns
                    .in("showings")
                    .nextNear(BlockTimeline.step(columns.in(name + i).next(), Showing.NONE)));
        all.put(prefix, steps);
      }
    }
    return all;
  }

  private static void putSetbacks(Columns columns, List<Setback> setbacks) {
    columns.out("sizes").add(setbacks.size());
    long next = 0;
    for (Setback setback : setbacks) {
      columns.out("sensors").add(setback.sensor());
      columns.out("verdicts").add(setback.verdicts() ? 1 : 0);
      columns.out("firsts").addNear(next, setback.first());
      columns.out("counts").addNear(0, setback.count());
      columns.out("fates").add(List.of(Fate.values()).indexOf(setback.fate()));
      columns.out("settled").add(setback.atMillis());
      next = setback.first() + setback.count();
    }
  }

  private static List<Setback> takeSetbacks(Columns columns) {
    var setbacks = new ArrayList<Setback>();
    long next = 0;
    for (long left = columns.in("sizes").next(); left > 0; left--) {
      var setback =
          new Setback(
              (int) columns.in("sensors").next(),
              columns.in("verdicts").next() == 1,
              columns.in("firsts").nextNear(next),
              (int) columns.in("counts").nextNear(0),
              Fate.values()[(int) columns.in("fates").next()],
              columns.in("settled").next());
      setbacks.add(setback);
      next = setback.first() + setback.count();
    }
    return setbacks;
  }

  /** Returns them without their weights, which seldom change from one round to the next. */
  private static List<Opinion> putOpinions(Columns columns, List<Opinion> opinions) {
    var before = new int[opinions.isEmpty() ? 0 : opinions.getFirst().lowest().length];
    columns.out("sizes").add(before.length);
    Columns.Out lowest = columns.out("lowest");
    Columns.Out highest = columns.out("highest");
    for (Opinion opinion : opinions) {
      for (int seat = 0; seat < before.length; seat++) {
        lowest.addNear(before[seat], opinion.lowest()[seat]);
        highest.addNear(opinion.lowest()[seat], opinion.highest()[seat]);
      }
      before = opinion.lowest();
    }
    return opinions.stream().map(o -> new Opinion(o.atMillis(), new int[0], new int[0])).toList();
  }

  private List<Opinion> takeOpinions(Columns columns) {
    var before = new int[(int) columns.in("sizes").next()];
    Columns.In lowest = columns.in("lowest");
    Columns.In highest = columns.in("highest");
    var opinions = new ArrayList<Opinion>();
    for (Opinion round : rest.opinions()) {
      var opinion = new Opinion(round.atMillis(), new int[before.length], new int[before.length]);
      for (int seat = 0; seat < before.length; seat++) {
        opinion.lowest()[seat] = (int) lowest.nextNear(before[seat]);
        opinion.highest()[seat] = (int) highest.nextNear(opinion.lowest()[seat]);
      }
      opinions.add(opinion);
      before = opinion.lowest();
    }
    return opinions;
  }
}
