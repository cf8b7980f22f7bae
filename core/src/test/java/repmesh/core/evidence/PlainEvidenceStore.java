package repmesh.core.evidence;

import static repmesh.core.host.Timing.NEVER;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Rules;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;

/** What {@link EvidenceStore} must do, in plain lists. */
final class PlainEvidenceStore {
  private record Verdict(int reporter, Stance stance, int confidence, long stampMillis) {}

  private static final class PrefixEvidence {
    final List<Verdict> verdicts = new ArrayList<>();
    final long[] alertAfterMillis = {NEVER, NEVER};
  }

  private final Rules rules;
  private final SaltedMap<Prefix, PrefixEvidence> prefixes;
  private final NavigableSet<Prefix> changed = new TreeSet<>();
  private final NavigableSet<Prefix> watched = new TreeSet<>();
  private Weights weights;
  private long horizonMillis = NEVER;

  PlainEvidenceStore(Rules rules, Weights weights, Salt salt) {
    this.rules = rules;
    this.weights = weights;
    this.prefixes = new SaltedMap<>(salt);
  }

  void file(int reporter, long stampMillis, List<Entry> entries) {
    for (Entry entry : entries) {
      if (stampMillis >= horizonMillis
          && entry.kind() != Kind.CONFIRM_ATTACK
          && entry.confidence() > 0) {
        Stance stance = entry.kind() == Kind.ATTACK ? Stance.ATTACK : Stance.CLEAR;
        PrefixEvidence held = prefixes.computeIfAbsent(entry.prefix(), _ -> new PrefixEvidence());
        if (held.verdicts.stream().noneMatch(verdict -> verdict.stance == stance)) {
          held.alertAfterMillis[stance.ordinal()] = NEVER;
        }
        held.verdicts.add(new Verdict(reporter, stance, entry.confidence(), stampMillis));
        changed.add(entry.prefix());
      }
    }
  }

  void weigh(Weights next) {
    weights = next;
    changed.addAll(prefixes.keySet());
  }

  void alertAfter(Prefix prefix, Stance stance, long quorumMillis) {
    PrefixEvidence held = prefixes.get(prefix);
    if (held != null) {
      held.alertAfterMillis[stance.ordinal()] = quorumMillis;
      changed.add(prefix);
    }
  }

  long quorumMillis(Prefix prefix, Stance stance, Weights weights, long bar) {
    List<Verdict> newestFirst =
        verdictsOn(prefix).stream()
            .filter(verdict -> verdict.stance == stance)
            .sorted(Comparator.comparingLong(Verdict::stampMillis).reversed())
            .toList();
    if (tally(newestFirst, weights) < bar) {
      return NEVER;
    }
    for (Verdict first : newestFirst) {
      List<Verdict> life =
          newestFirst.stream()
              .filter(verdict ->
                  verdict.stampMillis >= first.stampMillis
                      && verdict.stampMillis < first.stampMillis + rules.lifeMillis())
              .toList();
      if (tally(life, weights) >= bar) {
        return first.stampMillis;
      }
    }
    return NEVER;
  }

  Support support(Prefix prefix, long nowMillis) {
    List<Verdict> attacks = live(prefix, Stance.ATTACK, nowMillis);
    return new Support(
        weights.share(tally(attacks, weights)),
        weights.share(tally(live(prefix, Stance.CLEAR, nowMillis), weights)),
        sitesOf(attacks));
  }

  void forEachVerdict(Prefix prefix, EvidenceStore.Visitor visitor) {
    for (Verdict verdict : verdictsOn(prefix)) {
      visitor.verdict(verdict.reporter, verdict.stance, verdict.confidence, verdict.stampMillis);
    }
  }

  long horizonMillis() {
    return horizonMillis;
  }

  void expire(long horizonMillis) {
    if (horizonMillis > this.horizonMillis) {
      this.horizonMillis = horizonMillis;
      prefixes
          .values()
          .forEach(held -> held.verdicts.removeIf(verdict -> verdict.stampMillis < horizonMillis));
      prefixes.values().removeIf(held -> held.verdicts.isEmpty());
    }
  }

  boolean step(long nowMillis, EvidenceStore.Listener listener) {
    changed.addAll(watched);
    for (int left = changed.size(); left > 0; left--) {
      alert(changed.removeFirst(), nowMillis, listener);
    }
    return !changed.isEmpty();
  }

  private void alert(Prefix prefix, long nowMillis, EvidenceStore.Listener listener) {
    List<Verdict> attacks = live(prefix, Stance.ATTACK, nowMillis);
    boolean isWatched = tally(attacks, weights) >= weights.watchBar() && sitesOf(attacks) >= 3;
    if (isWatched ? watched.add(prefix) : watched.remove(prefix)) {
      listener.watched(prefix, isWatched);
    }
    for (Stance stance : Stance.values()) {
      PrefixEvidence held = prefixes.get(prefix);
      long quorumMillis = quorumMillis(prefix, stance, weights, weights.findBar());
      if (held != null && quorumMillis > held.alertAfterMillis[stance.ordinal()]) {
        held.alertAfterMillis[stance.ordinal()] = Long.MAX_VALUE;
        listener.quorum(prefix, stance, quorumMillis);
      }
    }
  }

  private List<Verdict> verdictsOn(Prefix prefix) {
    PrefixEvidence held = prefixes.get(prefix);
    return held == null ? List.of() : List.copyOf(held.verdicts);
  }

  private List<Verdict> live(Prefix prefix, Stance stance, long nowMillis) {
    return verdictsOn(prefix).stream()
        .filter(verdict ->
            verdict.stance == stance && nowMillis < verdict.stampMillis + rules.lifeMillis())
        .toList();
  }

  private int sitesOf(List<Verdict> verdicts) {
    return (int)
        verdicts.stream()
            .filter(verdict -> weights.of(verdict.reporter) > 0)
            .map(verdict -> weights.roster().rows().get(verdict.reporter).site())
            .distinct()
            .count();
  }

  private static long tally(List<Verdict> verdicts, Weights weights) {
    var highest = new TreeMap<Integer, Long>();
    verdicts.forEach(verdict ->
        highest.merge(
            verdict.reporter, (long) weights.of(verdict.reporter) * verdict.confidence, Math::max));
    return highest.values().stream().mapToLong(Long::longValue).sum();
  }
}
