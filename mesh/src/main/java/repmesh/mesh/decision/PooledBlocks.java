package repmesh.mesh.decision;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import repmesh.core.decision.Block;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedSet;
import repmesh.mesh.certification.Certification;
import repmesh.mesh.certification.FoundAttacks;
import repmesh.mesh.certification.Freshness;
import repmesh.mesh.certification.QuorumTimes;

/** The blocks that rest on a quorum, certified or found here. Only a fresh node ends one early. */
final class PooledBlocks {
  /**
   * @param isFirm false while liars could still make it lapse. It is then enforced as local
   */
  record Shown(Prefix prefix, long quorumMillis, long sinceMillis, boolean isFirm) {}

  private final Rules rules;
  private final Certification certification;
  private final NavigableMap<Prefix, Shown> byPrefix = new TreeMap<>();
  private final NavigableSet<Shown> byEnd =
      new TreeSet<>(Comparator.comparingLong(Shown::quorumMillis).thenComparing(Shown::prefix));

  /** Shown for longer than anything bears out now, until the node can be sure of that. */
  private final Set<Prefix> doubted;

  PooledBlocks(Rules rules, Certification certification, Salt salt) {
    this.rules = rules;
    this.certification = certification;
    this.doubted = new SaltedSet<>(salt);
  }

  @Nullable Shown get(Prefix prefix) {
    return byPrefix.get(prefix);
  }

  Collection<Shown> after(@Nullable Prefix prefix) {
    return (prefix == null ? byPrefix : byPrefix.tailMap(prefix, false)).values();
  }

  Block blockOf(Shown shown) {
    return new Block(shown.prefix, shown.sinceMillis, QuorumTimes.endOf(shown.quorumMillis, rules));
  }

  /** Those whose time is up, unless they have been renewed. */
  List<Prefix> ended(long nowMillis) {
    return byEnd.stream()
        .takeWhile(shown -> QuorumTimes.endOf(shown.quorumMillis, rules) <= nowMillis)
        .map(Shown::prefix)
        .toList();
  }

  List<Prefix> doubted() {
    return List.copyOf(doubted);
  }

  /** {@code isTallied}: whether every quorum in the evidence has been found. */
  void review(Prefix prefix, long nowMillis, boolean isTallied) {
    Shown before = byPrefix.get(prefix);
    Shown after = borneOut(prefix, before, nowMillis);
    doubted.remove(prefix);
    if (before != null
        && (after == null || after.quorumMillis < before.quorumMillis)
        && !mayEnd(before, nowMillis, isTallied)) {
      doubted.add(prefix);
      after =
          after == null
              ? before
              : new Shown(prefix, before.quorumMillis, before.sinceMillis, after.isFirm);
    }
    if (before != null) {
      byEnd.remove(before);
    }
    if (after == null) {
      byPrefix.remove(prefix);
    } else {
      byPrefix.put(prefix, after);
      byEnd.add(after);
    }
  }

  private @Nullable Shown borneOut(Prefix prefix, @Nullable Shown before, long nowMillis) {
    QuorumTimes times = certification.certified(prefix);
    FoundAttacks.Found found = certification.attacks().of(prefix);
    boolean isCertified = times.blocks(rules, nowMillis);
    boolean wasFirm = before != null && before.isFirm;
    long sinceMillis =
        before != null
            ? before.sinceMillis
            : Math.min(nowMillis, isCertified ? times.sinceMillis() : nowMillis);
    if (found != null && times.blocksWith(found.quorumMillis(), rules, nowMillis)) {
      return new Shown(
          prefix, found.quorumMillis(), sinceMillis, isCertified || wasFirm || found.isFirm());
    }
    return isCertified ? new Shown(prefix, times.attackMillis(), sinceMillis, true) : null;
  }

  /** Without a clear, the node must have looked for the quorum in whole evidence. */
  private boolean mayEnd(Shown shown, long nowMillis, boolean isTallied) {
    Freshness freshness = certification.freshness();
    boolean isCleared = shown.quorumMillis < certification.certified(shown.prefix).clearMillis();
    return nowMillis >= QuorumTimes.endOf(shown.quorumMillis, rules)
        || (freshness.isFresh() && (isCleared || (freshness.isWhole() && isTallied)));
  }
}
