package repmesh.lab.bench.judge;

import static repmesh.lab.reference.Promises.BAND;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.bench.judge.Deliveries.Delivered;
import repmesh.lab.bench.judge.Findings.Breach;
import repmesh.lab.bench.judge.PrefixJudge.Context;
import repmesh.lab.bench.judge.PrefixJudge.PrefixView;
import repmesh.lab.bench.recording.BlockTimeline;
import repmesh.lab.bench.recording.Problems;
import repmesh.lab.bench.recording.Recording;
import repmesh.lab.bench.recording.Recording.BlocksWhenFresh;
import repmesh.lab.bench.recording.Recording.View;
import repmesh.lab.bench.recording.RunTerms;
import repmesh.lab.reference.Bar;
import repmesh.lab.reference.Ruling;
import repmesh.lab.reference.TraceReference;
import repmesh.lab.traffic.Trace;

/** Holds the recordings of a run against the reference. */
public final class Judge {
  private static final int FEWEST_TIMED = 1_000;

  /**
   * All that is known of a run. It kept its promises if nothing is {@code broken}.
   *
   * @param fromAcks of the prefixes that were wrong, with verdicts counted from the 200
   */
  record Judgement(
      Findings all,
      Findings fromAcks,
      SortedMap<String, Findings> byTag,
      Delivered deliveries,
      WeightBounds credibility,
      Outages outages,
      List<String> broken) {}

  private final Trace trace;
  private final RunTerms terms;
  private final List<Recording> recordings;
  private final List<View> views;
  private final Outages outages;
  private final Findings all = new Findings();
  private final SortedMap<String, Findings> byTag = new ConcurrentSkipListMap<>();

  public Judge(Trace trace, RunTerms terms, List<Recording> recordings) {
    this.trace = trace;
    this.terms = terms;
    this.recordings = recordings;
    views = gather(Recording::views);
    outages = new Outages(gather(Recording::outages), trace, terms.threshold());
  }

  /**
   * Once only.
   *
   * @param clockErrorMillis how far the drivers' clocks may be apart
   */
  public Judgement judge(long clockErrorMillis) {
    var credibility = new WeightBounds(trace, terms, gather(Recording::opinions));
    Delivered deliveries = play(credibility, clockErrorMillis, false);
    Findings fromAcks = judgeFromAcks(credibility, clockErrorMillis);
    return new Judgement(
        all, fromAcks, byTag, deliveries, credibility, outages, broken(deliveries, fromAcks));
  }

  /** A late mesh is late to acknowledge too. This tells that from a wrong answer. */
  private Findings judgeFromAcks(WeightBounds credibility, long clockErrorMillis) {
    if (all.toJudgeAgain.isEmpty()) {
      return new Findings();
    }
    Set<Prefix> wrong = all.toJudgeAgain.stream().map(Prefix::parse).collect(Collectors.toSet());
    var again = new Judge(trace, terms.judging(wrong::contains), recordings);
    again.play(credibility, clockErrorMillis, true);
    return again.all;
  }

  private Delivered play(WeightBounds credibility, long clockErrorMillis, boolean countsFromAcks) {
    TraceReference reference = reference(credibility);
    Delivered deliveries =
        Deliveries.play(
            trace, terms, outages, gather(Recording::setbacks), reference, countsFromAcks);
    long endMillis = recordings.stream().mapToLong(Recording::endMillis).max().orElseThrow();
    List<BlocksWhenFresh> lists = gather(Recording::blocksWhenFresh);
    var fresh = new FreshSpans(gather(recording -> recording.course().notFresh()));
    judgePrefixes(
        new Context(terms, outages, fresh, lists, endMillis, clockErrorMillis),
        reference.rulings());
    return deliveries;
  }

  private void judgePrefixes(Context context, Map<Prefix, Ruling> rulings) {
    Set<String> shown = ConcurrentHashMap.newKeySet();
    views.parallelStream()
        .flatMap(view -> Stream.concat(Stream.of(view.changes()), view.apart().stream()))
        .forEach(changes -> shown.addAll(changes.keySet()));
    Set<String> listed = ConcurrentHashMap.newKeySet();
    context.lists().parallelStream().forEach(list -> listed.addAll(list.prefixes()));
    // Nearly all prefixes are never allowed, shown or listed. One view then tells all.
    List<PrefixView> anyView = viewsOf("").subList(0, 1);
    var noLists =
        new Context(
            terms,
            context.outages(),
            context.fresh(),
            List.of(),
            context.endMillis(),
            context.clockErrorMillis());
    List.copyOf(rulings.keySet()).parallelStream()
        .forEach(prefix -> {
          Ruling ruling = Objects.requireNonNull(rulings.get(prefix));
          String name = prefix.toString();
          boolean matters =
              shown.remove(name)
                  || listed.contains(name)
                  || ruling.phases(context.endMillis()).size() > 1;
          if (terms.judged().test(prefix)) {
            Findings ofTag = byTag.computeIfAbsent(ruling.label().tag(), _ -> new Findings());
            List<Findings> findings = List.of(all, ofTag);
            PrefixJudge judge =
                matters
                    ? new PrefixJudge(
                        context, name, ruling, viewsOf(name), sampleOf(name), findings)
                    : new PrefixJudge(noLists, name, ruling, anyView, List.of(), findings);
            judge.judge();
          }
        });
    shown.stream()
        .filter(name -> terms.judged().test(Prefix.parse(name)))
        .forEach(name -> {
          String example = name + ", which no seat accused";
          all.add(Breach.FALSE_BLOCKS, 0, example);
          all.addAtFreshNode(Breach.FALSE_BLOCKS, name, example);
        });
  }

  /** A verdict near the end of its life, or a block near the end of its hold, may go either way. */
  private TraceReference reference(WeightBounds credibility) {
    int seats = trace.seatCount();
    double threshold = terms.threshold();
    return new TraceReference(
        new Bar(seats, threshold, shortened(terms.lifeMillis()), credibility::atLeast),
        new Bar(
            seats,
            threshold - BAND,
            terms.lifeMillis() + RunTerms.DEADLINE_MILLIS,
            credibility::atMost),
        shortened(terms.holdMillis()));
  }

  private static long shortened(long millis) {
    return Math.max(millis / 2, millis - RunTerms.DEADLINE_MILLIS);
  }

  private List<PrefixView> viewsOf(String prefix) {
    var seen = new ArrayList<PrefixView>();
    for (View view : views) {
      BlockTimeline together = timeline(view.changes(), prefix);
      BlockTimeline enforced = timeline(view.enforced(), prefix);
      boolean isApart = together.steps().length == 0 && !view.apart().isEmpty();
      for (int i = 0; i < Math.max(1, view.apart().size()); i++) {
        BlockTimeline own = isApart ? timeline(view.apart().get(i), prefix) : together;
        seen.add(new PrefixView(view.sensors().get(i), own, enforced));
      }
    }
    return seen;
  }

  /** A view for each node, or none if the prefix is not in the sample. */
  private List<PrefixView> sampleOf(String prefix) {
    var seen = new ArrayList<PrefixView>();
    for (View view : View.isSampled(prefix) ? views : List.<View>of()) {
      for (int i = 0; i < view.sampled().size(); i++) {
        BlockTimeline own = timeline(view.sampled().get(i), prefix);
        seen.add(new PrefixView(view.sensors().get(i), own, own));
      }
    }
    return seen;
  }

  private static BlockTimeline timeline(Map<String, long[]> changes, String prefix) {
    long[] steps = changes.get(prefix);
    return steps == null ? BlockTimeline.EMPTY : new BlockTimeline(steps);
  }

  private List<String> broken(Delivered deliveries, Findings fromAcks) {
    var broken = new ArrayList<>(all.breachesInWords(fromAcks));
    var problems = new Problems();
    gather(Recording::problems).forEach(problems::add);
    broken.addAll(problems.list());
    long overdue = outages.overdue().stream().map(Recording.Outage::sensor).distinct().count();
    if (overdue > 0) {
      broken.add(overdue + " of the nodes were not fresh 20 s after a fault");
    }
    if (terms.benchmark() && deliveries.unacknowledged() > 0) {
      broken.add(deliveries.unacknowledged() + " honest entries were never acknowledged");
    }
    if (terms.benchmark() && all.toBlock.count() < FEWEST_TIMED) {
      broken.add("only " + all.toBlock.count() + " blocks were timed");
    }
    return broken;
  }

  private <T> List<T> gather(Function<Recording, List<T>> part) {
    return recordings.stream().flatMap(recording -> part.apply(recording).stream()).toList();
  }
}
