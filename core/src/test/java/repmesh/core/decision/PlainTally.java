package repmesh.core.decision;

import java.util.HashMap;
import java.util.List;
import repmesh.core.evidence.Stance;
import repmesh.core.trust.Weights;

/** The pool's rules for one prefix, as plainly as they can be put. It forgets nothing. */
record PlainTally(List<Verdict> verdicts, int[] weights, long lifeMillis) {
  record Verdict(int seat, boolean attack, int confidence, long stampMillis) {}

  /** The tally of the verdicts stamped from one time up to another. */
  long tally(boolean attack, long fromMillis, long toMillis) {
    var highest = new HashMap<Integer, Integer>();
    for (Verdict next : verdicts) {
      if (next.attack == attack && next.stampMillis >= fromMillis && next.stampMillis < toMillis) {
        highest.merge(next.seat, next.confidence, Math::max);
      }
    }
    return highest.entrySet().stream()
        .mapToLong(entry -> (long) weights[entry.getKey()] * entry.getValue())
        .sum();
  }

  double support(boolean attack, long nowMillis) {
    return tally(attack, nowMillis - lifeMillis + 1, Long.MAX_VALUE)
        / (100.0 * Weights.FULL * weights.length);
  }

  /** The latest stamp from which one life of verdicts reaches so many percent. */
  long quorumMillis(boolean attack, int percent) {
    long bar = (long) percent * Weights.FULL * weights.length;
    return verdicts.stream()
        .mapToLong(Verdict::stampMillis)
        .filter(stamp -> tally(attack, stamp, stamp + lifeMillis) >= bar)
        .max()
        .orElse(Stance.NEVER);
  }

  boolean isBlocked() {
    long attackMillis = quorumMillis(true, 21);
    return attackMillis != Stance.NEVER && attackMillis >= quorumMillis(false, 21);
  }
}
