package repmesh.core.migration;

import static repmesh.core.host.Timing.NEVER;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import repmesh.core.certification.CarriedFindings;
import repmesh.core.credibility.CertifiedDebts;
import repmesh.core.evidence.Weights;
import repmesh.core.host.Shelf;
import repmesh.core.log.Page;
import repmesh.core.log.PageStore;
import repmesh.core.log.StoredPage;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;

/**
 * Disk versions 6 to 8 saved a lift only some seconds after its clears were acknowledged. So the
 * conversion tallies the last pages' verdicts on each saved block that has a newer clear.
 */
record OldClears(Roster roster, Rules rules) {
  private record Vote(int seat, long stampMillis, Entry entry) {}

  /** The pages of one disk that bear on that. A key that has forked weighs nothing. */
  List<Page> pagesIn(PageStore pages, CarriedFindings saved, IntPredicate hasForked) {
    Map<Prefix, Long> blocks = blocksIn(saved);
    long fromMillis =
        Math.max(
            blocks.values().stream().min(Long::compare).orElse(Long.MAX_VALUE),
            saved.countedMillis() - rules.lifeMillis() - CertifiedDebts.MINUTE_MILLIS);
    List<Integer> logs =
        roster.seats().stream().map(Reporter::number).filter(it -> !hasForked.test(it)).toList();
    var cleared = new TreeSet<Prefix>();
    Consumer<Page> noteClears =
        page ->
            page.validEntries().stream()
                .filter(it -> it.kind() == Kind.CLEAR)
                .map(Entry::prefix)
                .filter(it -> page.stampMillis() > blocks.getOrDefault(it, Long.MAX_VALUE))
                .forEach(cleared::add);
    logs.forEach(log -> forEachSince(fromMillis, pages, log, noteClears));
    var found = new ArrayList<Page>();
    Consumer<Page> keep =
        page -> {
          if (page.validEntries().stream().anyMatch(it -> cleared.contains(it.prefix()))) {
            found.add(page);
          }
        };
    if (!cleared.isEmpty()) {
      logs.forEach(log -> forEachSince(fromMillis, pages, log, keep));
    }
    return found;
  }

  /** Those findings, with the lifts that the pages make. Newer accusations there still win. */
  CarriedFindings tally(CarriedFindings saved, Stream<Page> pages) {
    Map<Prefix, Long> blocks = blocksIn(saved);
    var votes = new TreeMap<Prefix, List<Vote>>();
    pages.forEach(page -> {
      for (Entry entry : page.validEntries()) {
        if (page.stampMillis() > blocks.getOrDefault(entry.prefix(), Long.MAX_VALUE)) {
          votes
              .computeIfAbsent(entry.prefix(), _ -> new ArrayList<>())
              .add(new Vote(page.reporter(), page.stampMillis(), entry));
        }
      }
    });
    Weights weights = saved.weights(roster, rules);
    var quorums = new ArrayList<CarriedFindings.Times>();
    for (CarriedFindings.Times times : saved.quorums()) {
      List<Vote> cast = votes.getOrDefault(times.prefix(), List.of());
      long clearMillis = quorumMillis(cast, Kind.CLEAR, weights);
      quorums.add(
          clearMillis > quorumMillis(cast, Kind.ATTACK, weights)
              ? new CarriedFindings.Times(times.prefix(), times.attackMillis(), clearMillis)
              : times);
    }
    return new CarriedFindings(saved.countedMillis(), quorums, saved.debts());
  }

  /** The latest time from which one life of those verdicts reaches the threshold, or NEVER. */
  private long quorumMillis(List<Vote> cast, Kind kind, Weights weights) {
    List<Vote> votes =
        cast.stream()
            .filter(it -> it.entry.kind() == kind)
            .sorted(Comparator.comparingLong(Vote::stampMillis).reversed())
            .toList();
    var confidences = new TreeMap<Integer, TreeMap<Integer, Integer>>();
    long support = 0;
    int newest = 0;
    for (Vote oldest : votes) {
      support += count(oldest, 1, confidences, weights);
      while (votes.get(newest).stampMillis - oldest.stampMillis >= rules.lifeMillis()) {
        support += count(votes.get(newest++), -1, confidences, weights);
      }
      if (support >= weights.findBar()) {
        return oldest.stampMillis;
      }
    }
    return NEVER;
  }

  /** A seat counts once, at its highest confidence. Returns what the support gains. */
  private static long count(
      Vote vote, int times, Map<Integer, TreeMap<Integer, Integer>> confidences, Weights weights) {
    TreeMap<Integer, Integer> ofSeat =
        confidences.computeIfAbsent(vote.seat, _ -> new TreeMap<>(Map.of(0, 1)));
    int before = ofSeat.lastKey();
    ofSeat.merge(vote.entry.confidence(), times, (a, b) -> a + b == 0 ? null : a + b);
    return (long) weights.of(vote.seat) * (ofSeat.lastKey() - before);
  }

  /** The time of each block's quorum. */
  private static Map<Prefix, Long> blocksIn(CarriedFindings saved) {
    var blocks = new TreeMap<Prefix, Long>();
    saved.quorums().stream()
        .filter(it -> it.attackMillis() != NEVER && it.attackMillis() >= it.clearMillis())
        .forEach(it -> blocks.put(it.prefix(), it.attackMillis()));
    return blocks;
  }

  private static void forEachSince(long millis, PageStore pages, int log, Consumer<Page> visitor) {
    Page last = pages.lastLegacy(log);
    long number = last == null ? 0 : last.number();
    for (; number > 0; number = heldBefore(pages.shelf(), log, number)) {
      StoredPage stored = pages.get(log, number);
      if (stored != null && stored.page().stampMillis() < millis) {
        return;
      } else if (stored != null) {
        visitor.accept(stored.page());
      }
    }
  }

  /** Or 0. A gap can be of any length, so this bisects. */
  private static long heldBefore(Shelf shelf, int log, long number) {
    long low = 0;
    long high = number - 1;
    for (long probe = high; low < high; probe = (low + high + 1) / 2) {
      long held = shelf.ceiling(log, probe);
      if (held > 0 && held < number) {
        low = held;
      } else {
        high = probe - 1;
      }
    }
    return low;
  }
}
