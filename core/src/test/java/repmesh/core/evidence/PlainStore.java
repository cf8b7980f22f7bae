package repmesh.core.evidence;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.quorum.Scale;
import repmesh.core.quorum.Scales;
import repmesh.core.roster.Reporter;

/** What {@link EvidenceStore} must answer: it keeps every verdict, and tries every window. */
final class PlainStore {
  private final Rules rules;
  private final Scales scales;
  private final Map<Prefix, List<Verdict>> byPrefix = new TreeMap<>();

  record Verdict(Stance stance, int reporter, int confidence, long stampMillis) {}

  PlainStore(Rules rules, Scales scales) {
    this.rules = rules;
    this.scales = scales;
  }

  void add(Prefix prefix, Verdict verdict) {
    byPrefix.computeIfAbsent(prefix, _ -> new ArrayList<>()).add(verdict);
  }

  List<Prefix> prefixes() {
    return List.copyOf(byPrefix.keySet());
  }

  List<Verdict> held(Prefix prefix, Stance stance, long nowMillis) {
    return byPrefix.getOrDefault(prefix, List.of()).stream()
        .filter(verdict -> verdict.stance == stance)
        .filter(verdict -> verdict.stampMillis >= nowMillis - rules.memoryMillis())
        .toList();
  }

  boolean isWatched(Prefix prefix, long nowMillis) {
    List<Verdict> attacks = held(prefix, Stance.ATTACK, nowMillis);
    return live(attacks, nowMillis) >= scales.seats().onePoint()
        && liveSites(attacks, nowMillis) >= 3;
  }

  static int bound(List<Verdict> verdicts) {
    return highest(verdicts, Long.MIN_VALUE, Long.MAX_VALUE).entrySet().stream()
        .filter(seat -> !Reporter.isGuest(seat.getKey()))
        .mapToInt(Map.Entry::getValue)
        .sum();
  }

  long live(List<Verdict> verdicts, long nowMillis) {
    return tally(verdicts, scales.current(), nowMillis - rules.lifeMillis() + 1, Long.MAX_VALUE);
  }

  int liveSites(List<Verdict> attacks, long nowMillis) {
    var sites = new TreeSet<Integer>();
    highest(attacks, nowMillis - rules.lifeMillis() + 1, Long.MAX_VALUE)
        .forEach((seat, most) -> {
          if (scales.current().of(seat) * most > 0) {
            sites.add(scales.seats().siteOf(seat));
          }
        });
    return sites.size();
  }

  long peak(List<Verdict> verdicts, Scale scale, long afterMillis) {
    return starts(verdicts, afterMillis)
        .map(start -> tally(verdicts, scale, start, start + rules.lifeMillis()))
        .max()
        .orElse(scale.granted());
  }

  long quorumMillis(List<Verdict> verdicts, Scale scale, long bar, long afterMillis) {
    return starts(verdicts, afterMillis)
        .filter(start -> tally(verdicts, scale, start, start + rules.lifeMillis()) >= bar)
        .max()
        .orElse(Stance.NEVER);
  }

  static long tally(List<Verdict> verdicts, Scale scale, long fromMillis, long untilMillis) {
    return scale.granted()
        + highest(verdicts, fromMillis, untilMillis).entrySet().stream()
            .mapToLong(seat -> (long) scale.of(seat.getKey()) * seat.getValue())
            .sum();
  }

  /** A window that starts elsewhere holds no more than the next that starts at a stamp. */
  private static LongStream starts(List<Verdict> verdicts, long afterMillis) {
    return verdicts.stream().mapToLong(Verdict::stampMillis).filter(start -> start > afterMillis);
  }

  private static Map<Integer, Integer> highest(
      List<Verdict> verdicts, long fromMillis, long untilMillis) {
    var highest = new TreeMap<Integer, Integer>();
    for (Verdict verdict : verdicts) {
      if (verdict.stampMillis >= fromMillis && verdict.stampMillis < untilMillis) {
        highest.merge(verdict.reporter, verdict.confidence, Math::max);
      }
    }
    return highest;
  }
}
