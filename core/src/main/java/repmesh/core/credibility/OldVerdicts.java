package repmesh.core.credibility;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import repmesh.core.evidence.EvidenceStore;
import repmesh.core.evidence.Stance;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;
import repmesh.core.table.SaltedSet;

/**
 * The old verdicts on each prefix that has just been blocked or lifted. A liar can date its verdict
 * so far back that it tips a prefix and is gone before a confirmation comes. So these are kept, and
 * scored as if they were {@link #SHIFT_MINUTES} younger, which is the same minute at every node.
 */
final class OldVerdicts {
  private static final int SHIFT_MINUTES = 5;
  static final long SHIFT_MILLIS = SHIFT_MINUTES * Minutes.MILLIS;

  /** Only quorums add any, so liars alone cannot push theirs out. */
  private static final int MOST_KEPT = 1 << 19;

  private static final int WORK_PER_MILLI = 600;
  private static final int WORK_PER_PREFIX = 30;

  record Verdict(int reporter, Stance stance, long stampMillis) {}

  private record Kept(List<Verdict> verdicts, long atMillis) {}

  private final EvidenceStore evidence;
  private final SaltedSet<Prefix> unread;
  private final SaltedMap<Prefix, Kept> byPrefix;
  private final WorkBudget budget = new WorkBudget(WORK_PER_MILLI);
  private int count;

  OldVerdicts(EvidenceStore evidence, Salt salt) {
    this.evidence = evidence;
    this.unread = new SaltedSet<>(salt);
    this.byPrefix = new SaltedMap<>(salt);
  }

  void tipped(Prefix prefix) {
    if (unread.size() < MOST_KEPT) {
      unread.add(prefix);
    }
  }

  List<Verdict> on(Prefix prefix) {
    Kept kept = byPrefix.get(prefix);
    return kept == null ? List.of() : kept.verdicts;
  }

  void forget(Prefix prefix, Predicate<Verdict> test) {
    List<Verdict> verdicts = on(prefix);
    if (!verdicts.isEmpty()) {
      count -= verdicts.size();
      verdicts.removeIf(test);
      count += verdicts.size();
    }
  }

  /**
   * {@code onKept} hears of each prefix whose verdicts have just been kept. Tells whether there is
   * more to do now.
   */
  boolean step(long nowMillis, Consumer<Prefix> onKept) {
    long allowed = budget.forStep(nowMillis);
    long work = 0;
    while (work < allowed && !unread.isEmpty()) {
      Prefix prefix = unread.removeFirst();
      work += WORK_PER_PREFIX + read(prefix, nowMillis);
      if (!on(prefix).isEmpty()) {
        onKept.accept(prefix);
      }
    }
    budget.spend(work);
    while (!byPrefix.isEmpty()
        && (count > MOST_KEPT
            || byPrefix.firstEntry().getValue().atMillis < evidence.horizonMillis())) {
      count -= byPrefix.removeFirst().verdicts.size();
    }
    return work >= WorkBudget.PER_STEP;
  }

  /** Returns how many verdicts it looked at. */
  private int read(Prefix prefix, long nowMillis) {
    List<Verdict> before = on(prefix);
    var verdicts = new ArrayList<>(before);
    // Those that are still in the evidence come again, and those that are past scoring go.
    long horizonMillis = evidence.horizonMillis();
    verdicts.removeIf(verdict ->
        verdict.stampMillis >= horizonMillis || verdict.stampMillis < horizonMillis - SHIFT_MILLIS);
    int[] seen = {0};
    evidence.forEachVerdict(
        prefix,
        (reporter, stance, _, stampMillis) -> {
          seen[0]++;
          if (stampMillis < nowMillis - SHIFT_MILLIS) {
            verdicts.add(new Verdict(reporter, stance, stampMillis));
          }
        });
    count += verdicts.size() - before.size();
    byPrefix.remove(prefix);
    if (!verdicts.isEmpty()) {
      byPrefix.put(prefix, new Kept(verdicts, nowMillis));
    }
    return seen[0];
  }
}
