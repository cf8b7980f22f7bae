package repmesh.core.credibility;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.evidence.EvidenceStore;
import repmesh.core.evidence.Stance;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Reporter;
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

  /** About a megabyte. */
  private static final int MOST_SAVED = 1 << 17;

  private static final int WORK_PER_MILLI = 600;
  private static final int WORK_PER_PREFIX = 30;

  record Verdict(int reporter, Stance stance, long stampMillis) {
    static Verdict read(ByteReader in) {
      return new Verdict(
          Reporter.readNumber(in), in.flag() ? Stance.ATTACK : Stance.CLEAR, in.number());
    }

    void write(ByteWriter out) {
      out.number(reporter);
      out.flag(stance == Stance.ATTACK);
      out.number(stampMillis);
    }
  }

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

  /** Those of the newest tips that {@code isOpen} picks. */
  void write(ByteWriter out, BiPredicate<Prefix, Verdict> isOpen) {
    int newer = count;
    for (Map.Entry<Prefix, Kept> each : byPrefix.entrySet()) {
      Kept kept = each.getValue();
      newer -= kept.verdicts.size();
      List<Verdict> open =
          newer < MOST_SAVED
              ? kept.verdicts.stream().filter(it -> isOpen.test(each.getKey(), it)).toList()
              : List.of();
      if (!open.isEmpty()) {
        out.flag(true);
        each.getKey().write(out);
        out.number(kept.atMillis);
        out.list(open, Verdict::write);
      }
    }
    out.flag(false);
  }

  /** Before the first step. */
  void restore(ByteReader in) {
    while (in.flag()) {
      Prefix prefix = Prefix.read(in);
      long atMillis = in.number();
      var verdicts = new ArrayList<>(in.list(MOST_KEPT, Verdict::read));
      count += verdicts.size();
      byPrefix.put(prefix, new Kept(verdicts, atMillis));
    }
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
