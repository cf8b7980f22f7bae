package repmesh.core.pool;

import static repmesh.core.evidence.Stance.ATTACK;
import static repmesh.core.evidence.Stance.CLEAR;
import static repmesh.core.evidence.Stance.NEVER;

import org.jspecify.annotations.Nullable;
import repmesh.core.evidence.Cabinet;
import repmesh.core.evidence.Dossier;
import repmesh.core.evidence.Stance;
import repmesh.core.log.Entry;
import repmesh.core.log.Notice;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.quorum.Scales;
import repmesh.core.trust.Weights;

/**
 * Spares a starting node the reading of evidence that could not change an answer. A block that it
 * has adopted can only be lifted by clears, so it counts those as it replays them. Prefixes share
 * the counters, so a count may be too high but never too low.
 */
final class Reprieve {
  private static final int MOST_COUNTERS = 1 << 19;
  private static final int MEMORY_PER_COUNTER = 128;

  private final Rules rules;
  private final Cabinet cabinet;
  private final Scales scales;
  private final Judge judge;

  /** Null once the pool has opened. */
  private char @Nullable [] clears;

  Reprieve(Rules rules, Cabinet cabinet, Scales scales, Judge judge, long memoryBytes) {
    this.rules = rules;
    this.cabinet = cabinet;
    this.scales = scales;
    this.judge = judge;
    int seats = scales.seats().count();
    long useful = Math.min(memoryBytes / MEMORY_PER_COUNTER, 256L * seats);
    clears = new char[Math.clamp(useful, 1, MOST_COUNTERS)];
  }

  void count(Prefix prefix, Stance stance) {
    if (stance == CLEAR) {
      add(prefix, 1);
    }
  }

  /** A quorum that others have called may rest on verdicts that never came here. */
  void count(Notice notice) {
    if (!notice.attack()) {
      add(notice.prefix(), Character.MAX_VALUE);
    }
  }

  /**
   * Puts off the case's review until any node's is due, if that is safe, and says whether it was.
   */
  boolean grant(Case open, long nowMillis) {
    if (clears == null
        || !open.isBlocked()
        || open.quorumMillis(CLEAR) != NEVER
        || open.quorumMillis(ATTACK) <= nowMillis - rules.lifeMillis()) {
      return false;
    }
    Dossier dossier = cabinet.find(open.prefix);
    int count = clears[indexOf(open.prefix, clears)];
    long shortfall =
        scales.seats().floor()
            - scales.highestSince(NEVER).granted()
            - (long) count * Entry.CERTAIN * Weights.FULL;
    if (dossier == null || !dossier.isShelved() || count == Character.MAX_VALUE || shortfall <= 0) {
      return false;
    }
    judge.adjourn(open, dossier, shortfall, nowMillis);
    return true;
  }

  void end() {
    clears = null;
  }

  private void add(Prefix prefix, int more) {
    if (clears != null) {
      int index = indexOf(prefix, clears);
      clears[index] = (char) Math.min(Character.MAX_VALUE, clears[index] + more);
    }
  }

  private static int indexOf(Prefix prefix, char[] counters) {
    return (int) (Docket.rank(prefix) % counters.length);
  }
}
