package repmesh.core.certification;

import static repmesh.core.host.Timing.NEVER;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.credibility.CertifiedDebts;
import repmesh.core.credibility.ConfirmedQuorums;
import repmesh.core.credibility.Credibility;
import repmesh.core.credibility.LateOutcome;
import repmesh.core.credibility.LateScores;
import repmesh.core.evidence.Stance;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Rules;

/**
 * The certified quorums of confirmers. They must outlast the history, so those that still matter
 * are stated again, and then their own certificate bears them out.
 */
final class CertifiedOutcomes {
  /** So many of the last day are kept only to tell where the next on their prefix begins. */
  private static final int MOST_RECENT = 8_192;

  /** So many are kept whomever they judge, and older ones for as long as a debt rests on them. */
  private static final int NEWEST_THAT_JUDGE = 4_096;

  /** With those that are left to lapse, and without those that judge. */
  private static final int MOST_HELD = 32_768;

  private static final Comparator<Finding.Confirmed> BY_PREFIX =
      Comparator.comparing(Finding.Confirmed::prefix)
          .thenComparingLong(Finding.Confirmed::millis)
          .thenComparingLong(Finding.Confirmed::fromMillis)
          .thenComparing(Finding.Confirmed::truth)
          .thenComparing(Finding.Confirmed::isNarrow);

  private final NavigableMap<Finding.Confirmed, Long> statedMillis = new TreeMap<>(BY_PREFIX);
  private final NavigableSet<Finding.Confirmed> newestFirst =
      new TreeSet<>(
          Comparator.comparingLong(Finding.Confirmed::millis).reversed().thenComparing(BY_PREFIX));
  private final Set<Finding.Confirmed> toRestate = new TreeSet<>(BY_PREFIX);
  private final Set<Finding.Confirmed> toLapse = new TreeSet<>(BY_PREFIX);
  private final ConfirmedQuorums seen;
  private final LateScores scores;

  private final long restateMillis;

  /** Quorums before this time may be forgotten, and with them what they have scored. */
  private long rememberedMillis = NEVER;

  private int judging;
  private long reviewedMinute;
  private long version;

  CertifiedOutcomes(Rules rules, Credibility credibility) {
    seen = credibility.quorums();
    scores = credibility.lateScores();
    scores.findErrorsOnlyUnder(part -> wideMillisOver(part) != Long.MAX_VALUE);
    restateMillis = restateMillis(rules);
  }

  /** Half of the history. */
  static long restateMillis(Rules rules) {
    return Math.max(rules.lifeMillis() + rules.holdMillis(), rules.memoryMillis()) / 2;
  }

  /** Changes whenever {@link #outcomes} do. */
  long version() {
    return version;
  }

  /**
   * Each runs up to its quorum, and has a lead-in, so that the seats which share a mistake are
   * never cut apart.
   */
  Stream<LateOutcome> outcomes() {
    return statedMillis.keySet().stream()
        .filter(it -> !it.isNarrow() || !hasWidened(it))
        .map(CertifiedOutcomes::outcomeOf)
        .filter(outcome -> !outcome.wasPromptFor(outcome.fromMillis()))
        .flatMap(it -> it.truth() == Stance.CLEAR ? Stream.of(it.leadIn(), it) : Stream.of(it));
  }

  void certified(Finding.Confirmed finding, long turnMillis) {
    statedMillis.merge(finding, turnMillis, Math::max);
    toRestate.remove(finding);
    version += newestFirst.add(finding) ? 1 : 0;
  }

  /** Not one that is left to lapse, since to endorse it would state it again. */
  boolean holds(Finding.Confirmed finding) {
    return statedMillis.containsKey(finding) && !toLapse.contains(finding);
  }

  boolean isNew(Finding.Confirmed finding, long turnMillis) {
    Long stated = statedMillis.get(finding);
    return stated != null
        ? turnMillis - stated >= restateMillis
        : statedMillis.size() - judging < MOST_HELD
            && finding.millis() > rememberedMillis
            && finding.millis() > lastMillisBefore(finding) + Timing.PROMISE_MILLIS;
  }

  Stream<Finding> toClaim(long turnMillis) {
    return Stream.concat(
        toRestate.stream(), seen.due(turnMillis).map(own -> finding(own, own.millis())));
  }

  /**
   * Hardly less than this node has seen, since a shorter stretch would take the right one's place.
   */
  boolean bearsOut(Finding.Confirmed finding, long turnMillis) {
    if (statedMillis.containsKey(finding)) {
      return toRestate.contains(finding);
    }
    ConfirmedQuorums.Seen own = seen.dueOn(finding.prefix(), turnMillis);
    return own != null
        && finding.millis() <= own.millis()
        && finding.millis() >= own.millis() - Timing.PROMISE_MILLIS
        && finding.equals(finding(own, finding.millis()));
  }

  /** Works once a minute, and so at the same time as other nodes. */
  void review(long floorMillis, long nowMillis) {
    if (nowMillis / CertifiedDebts.MINUTE_MILLIS == reviewedMinute) {
      return;
    }
    reviewedMinute = nowMillis / CertifiedDebts.MINUTE_MILLIS;
    if (statedMillis.values().removeIf(stated -> stated < floorMillis)) {
      newestFirst.retainAll(statedMillis.keySet());
      version++;
    }
    toRestate.clear();
    toLapse.clear();
    rememberedMillis = NEVER;
    int recent = 0;
    var kept = new ArrayList<Finding.Confirmed>();
    for (Finding.Confirmed held : newestFirst) {
      long ageMillis = nowMillis - held.millis();
      boolean isRecent = ageMillis < LateOutcome.DAY_MILLIS && recent < MOST_RECENT;
      if (isRecent) {
        rememberedMillis = ++recent == MOST_RECENT ? held.millis() : NEVER;
      }
      if (isRecent || (ageMillis < LateOutcome.LIFE_MILLIS && mayJudge(held))) {
        kept.add(held);
      } else {
        toLapse.add(held);
      }
    }
    // Until its own scores are settled, a node lets none lapse that may judge.
    int newest = scores.isSettled() ? recent + NEWEST_THAT_JUDGE : kept.size();
    BitSet needed =
        kept.size() <= newest
            ? new BitSet()
            : scores.neededAmong(
                kept.stream().map(CertifiedOutcomes::outcomeOf).toList(), newest, nowMillis);
    judging = 0;
    for (int place = 0; place < kept.size(); place++) {
      if (place >= newest && !needed.get(place)) {
        toLapse.add(kept.get(place));
        continue;
      }
      judging += place >= recent ? 1 : 0;
      if (isNew(kept.get(place), nowMillis)) {
        toRestate.add(kept.get(place));
      }
    }
    if (statedMillis.size() - judging >= MOST_HELD && scores.isSettled()) {
      makeRoom();
    }
  }

  void clear() {
    statedMillis.clear();
    newestFirst.clear();
    toRestate.clear();
    toLapse.clear();
    judging = 0;
    version++;
  }

  /** A burst gives up its own quorums first. None is new again, being too old to remember. */
  private void makeRoom() {
    newestFirst.stream()
        .filter(toLapse::contains)
        .limit(statedMillis.size() - judging - MOST_HELD / 2)
        .forEach(statedMillis::remove);
    newestFirst.retainAll(statedMillis.keySet());
    version++;
  }

  private boolean mayJudge(Finding.Confirmed held) {
    return !scores.isSettled() || !scores.judgedBy(outcomeOf(held)).isEmpty();
  }

  private static LateOutcome outcomeOf(Finding.Confirmed it) {
    return new LateOutcome(
        it.prefix(), it.truth(), it.fromMillis(), it.millis(), it.millis(), false);
  }

  /** A verdict that agrees with a quorum of the last minutes is not wrong if the prefix changes. */
  private Finding.Confirmed finding(ConfirmedQuorums.Seen own, long millis) {
    long afterMillis = Math.max(millis - LateOutcome.DAY_MILLIS, rememberedMillis);
    Finding.Confirmed last = lastBefore(own.prefix(), own.truth(), own.isNarrow());
    if (last != null && last.millis() >= afterMillis) {
      afterMillis =
          last.truth() == own.truth()
              ? last.millis()
              : Math.min(millis, last.millis() + ConfirmedQuorums.CHANGE_MILLIS);
    }
    return new Finding.Confirmed(
        own.truth(),
        own.prefix(),
        (own.isChange() ? millis : afterMillis) + 1,
        millis,
        own.isNarrow());
  }

  private long lastMillisBefore(Finding.Confirmed next) {
    Finding.Confirmed last = lastBefore(next.prefix(), next.truth(), next.isNarrow());
    return last == null ? NEVER : last.millis();
  }

  /** A wide quorum covers the time of narrow ones again, or liars could take it with those. */
  private Finding.@Nullable Confirmed lastBefore(Prefix prefix, Stance truth, boolean isNarrow) {
    Finding.Confirmed last =
        statedMillis.floorKey(new Finding.Confirmed(Stance.ATTACK, prefix, 0, Long.MAX_VALUE));
    for (; last != null && last.prefix().equals(prefix); last = statedMillis.lowerKey(last)) {
      if (isNarrow
          || !last.isNarrow()
          || last.truth() != truth
          || last.fromMillis() > last.millis()) {
        return last;
      }
    }
    return null;
  }

  /** Whether more seats joined it within minutes, so that a wide quorum has taken its place. */
  private boolean hasWidened(Finding.Confirmed narrow) {
    return wideMillisOver(outcomeOf(narrow)) <= narrow.millis() + ConfirmedQuorums.PROMPT_MILLIS;
  }

  /** The time of the first wide quorum that agrees and reaches back to it, or the highest long. */
  private long wideMillisOver(LateOutcome part) {
    Prefix prefix = part.prefix();
    Finding.Confirmed next =
        statedMillis.ceilingKey(
            new Finding.Confirmed(Stance.ATTACK, prefix, NEVER, part.toMillis()));
    for (; next != null && next.prefix().equals(prefix); next = statedMillis.higherKey(next)) {
      if (!next.isNarrow()
          && next.truth() == part.truth()
          && next.fromMillis() <= part.toMillis()) {
        return next.millis();
      }
    }
    return Long.MAX_VALUE;
  }
}
