package repmesh.core.decision;

import static repmesh.core.evidence.Stance.NEVER;

import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.Prefix;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;

/**
 * The prefixes that this node's own sensor has accused with some confidence. An accusation stands
 * until it expires, or until there is a newer quorum of clears.
 */
final class OwnAccusations {
  /** Verdicts count here even if they cannot be logged, so the allowance does not bound them. */
  private static final int CAPACITY = 1_000_000;

  private final int leastConfidence;
  private final Map<Prefix, Accusation> accusations;

  /** Verdicts that are told late, or read back, come in any order. */
  private final TimerQueue<Accusation> byEnd = new TimerQueue<>();

  private boolean usesLog;

  private static final class Accusation extends TimerQueue.Timer {
    final Prefix prefix;
    long postedMillis = NEVER;
    long loggedMillis = NEVER;
    long clearedMillis = NEVER;
    long diesMillis;
    long loggedDiesMillis;
    long postedDiesMillis;

    Accusation(Prefix prefix) {
      this.prefix = prefix;
    }
  }

  OwnAccusations(int leastConfidence, Salt salt) {
    this.accusations = new SaltedMap<>(salt);
    this.leastConfidence = leastConfidence;
  }

  /** A verdict that the sensor has posted since the node started. */
  void posted(Prefix prefix, int confidence, long postedMillis, long diesMillis) {
    if (confidence >= leastConfidence) {
      Accusation held = keep(prefix, diesMillis);
      held.postedMillis = Math.max(held.postedMillis, postedMillis);
      held.postedDiesMillis = Math.max(held.postedDiesMillis, diesMillis);
    }
  }

  /** The log's stamps stay, since they never rest on a guess of the time. */
  void redate(Prefix prefix, long byMillis) {
    Accusation held = accusations.get(prefix);
    if (held != null && held.postedDiesMillis != 0) {
      held.postedMillis = held.postedMillis == NEVER ? NEVER : held.postedMillis + byMillis;
      held.postedDiesMillis += byMillis;
      held.diesMillis = Math.max(held.postedDiesMillis, held.loggedDiesMillis);
      byEnd.schedule(held, held.diesMillis);
    }
  }

  /** What was posted then has turned out to be in the log already, which knows its real age. */
  void retract(Prefix prefix, long postedMillis) {
    Accusation held = accusations.get(prefix);
    if (held != null && held.postedMillis == postedMillis) {
      held.postedMillis = NEVER;
    }
  }

  /** A verdict from this node's own log. */
  void logged(Prefix prefix, int confidence, long stampMillis, long diesMillis) {
    if (confidence >= leastConfidence) {
      Accusation held = keep(prefix, diesMillis);
      held.loggedMillis = Math.max(held.loggedMillis, stampMillis);
      held.loggedDiesMillis = Math.max(held.loggedDiesMillis, diesMillis);
    }
  }

  /** From now on, verdicts that are known only from the log count too. */
  void useLog() {
    usesLog = true;
  }

  /** Notes the time of the prefix's latest quorum of clears. */
  void cleared(Prefix prefix, long quorumMillis) {
    Accusation held = accusations.get(prefix);
    if (held != null) {
      held.clearedMillis = quorumMillis;
    }
  }

  /** Whether there is an accusation, standing or not. */
  boolean knows(Prefix prefix) {
    return accusations.containsKey(prefix);
  }

  /** As between quorums, a tie goes to the accusation. */
  boolean stands(Prefix prefix) {
    Accusation held = accusations.get(prefix);
    return held != null && madeMillis(held) != NEVER && madeMillis(held) >= held.clearedMillis;
  }

  /** The standing accusation, from its latest verdict until that expires. */
  @Nullable Block block(Prefix prefix) {
    Accusation held = accusations.get(prefix);
    return held != null && stands(prefix)
        ? new Block(prefix, madeMillis(held), held.diesMillis)
        : null;
  }

  Set<Prefix> prefixes() {
    return accusations.keySet();
  }

  /** The oldest sighting, if it is time for it to go. */
  @Nullable Prefix overdue(long nowMillis) {
    Accusation oldest = accusations.isEmpty() ? null : byEnd.due(TimerQueue.NOT_DUE);
    return oldest != null && isOver(oldest, nowMillis) ? oldest.prefix : null;
  }

  void expire(Prefix prefix, long nowMillis) {
    Accusation held = accusations.get(prefix);
    if (held != null && isOver(held, nowMillis)) {
      accusations.remove(prefix);
      byEnd.schedule(held, TimerQueue.NOT_DUE);
    }
  }

  /** A cut can keep a verdict out of the log for minutes, so its stamp is only the second best. */
  private long madeMillis(Accusation held) {
    return held.postedMillis == NEVER && usesLog ? held.loggedMillis : held.postedMillis;
  }

  private Accusation keep(Prefix prefix, long diesMillis) {
    Accusation held = accusations.computeIfAbsent(prefix, _ -> new Accusation(prefix));
    if (diesMillis > held.diesMillis) {
      held.diesMillis = diesMillis;
      byEnd.schedule(held, diesMillis);
    }
    return held;
  }

  private boolean isOver(Accusation held, long nowMillis) {
    return held.diesMillis <= nowMillis || accusations.size() > CAPACITY;
  }
}
