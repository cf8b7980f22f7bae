package repmesh.core.credibility;

import static repmesh.core.host.Timing.NEVER;

import java.util.BitSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.evidence.EvidenceStore;
import repmesh.core.evidence.Stance;
import repmesh.core.host.Every;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;

/** The quorums of confirmers that this node has seen, and that may judge older verdicts too. */
public final class ConfirmedQuorums {
  /** Verdicts of so long before a quorum are scored from the evidence. */
  public static final long PROMPT_MILLIS = Minutes.JUDGED_MILLIS - Minutes.MILLIS;

  /** For so long a quorum shields the verdicts that agree with it from an opposite one. */
  public static final long CHANGE_MILLIS = Minutes.JUDGED_MILLIS;

  /**
   * Confirmations from this time on make a quorum.
   *
   * @param oppositeMillis the time of an earlier quorum for the other outcome, or NEVER
   * @param isNarrow whether it may owe its quorum to liars
   */
  public record Seen(
      Prefix prefix, Stance truth, long millis, long oppositeMillis, boolean isNarrow) {
    public boolean isChange() {
      return oppositeMillis != NEVER;
    }
  }

  private static final class Held {
    final Seen seen;

    /** NEVER until its accusers are counted, and the highest long if they were too many. */
    long dueMillis = NEVER;

    /** When they were counted, which after an outage is long after the quorum. */
    long countedMillis = Long.MAX_VALUE;

    Held(Seen seen) {
      this.seen = seen;
    }

    boolean isDue(long nowMillis) {
      return dueMillis != NEVER && dueMillis <= nowMillis;
    }
  }

  private final EvidenceStore evidence;

  /** No more than two fillings of the {@link ConfirmationTable} have quorums. */
  private final SaltedMap<Prefix, Held> byPrefix;

  private final Every reviews = new Every(1_000);

  ConfirmedQuorums(EvidenceStore evidence, Salt salt) {
    this.evidence = evidence;
    byPrefix = new SaltedMap<>(salt);
  }

  public Stream<Seen> due(long nowMillis) {
    return byPrefix.values().stream().filter(held -> held.isDue(nowMillis)).map(held -> held.seen);
  }

  public @Nullable Seen dueOn(Prefix prefix, long nowMillis) {
    Held held = byPrefix.get(prefix);
    return held != null && held.isDue(nowMillis) ? held.seen : null;
  }

  void saw(Prefix prefix, long attackMillis, long benignMillis, Predicate<Stance> isNarrow) {
    long millis = Math.max(attackMillis, benignMillis);
    Held held = byPrefix.get(prefix);
    long oppositeMillis = Math.min(attackMillis, benignMillis);
    Stance truth = millis == attackMillis ? Stance.ATTACK : Stance.CLEAR;
    var seen = new Seen(prefix, truth, millis, oppositeMillis, isNarrow.test(truth));
    if (held == null
        || held.seen.millis != millis
        || held.seen.oppositeMillis < oppositeMillis
        || (held.seen.isNarrow && !seen.isNarrow)) {
      byPrefix.put(prefix, new Held(seen));
    }
  }

  void review(Seats seats, long nowMillis) {
    if (reviews.isDue(nowMillis)) {
      byPrefix.values().removeIf(held -> nowMillis - held.countedMillis > 2 * PROMPT_MILLIS);
      for (Held held : byPrefix.values()) {
        if (held.dueMillis == NEVER && nowMillis - held.seen.millis >= Outcomes.SLACK_MILLIS) {
          held.dueMillis = dueMillis(held.seen, seats);
          held.countedMillis = nowMillis;
        }
      }
    }
  }

  /**
   * Most quorums answer a recent accusation. Those wait for each other, so that one search serves
   * many. They cannot be left out, or one liar's repeats would shield the old verdicts of all. One
   * with more accusers than can lie needs no record: a later outcome finds them all, and excuses
   * them.
   */
  private long dueMillis(Seen seen, Seats seats) {
    long sinceMillis =
        Math.max(seen.millis + Outcomes.SLACK_MILLIS - PROMPT_MILLIS, seen.oppositeMillis);
    var accusers = new BitSet();
    evidence.forEachVerdict(
        seen.prefix,
        (reporter, stance, _, stampMillis) -> {
          if (stance == Stance.ATTACK
              && reporter < seats.rows()
              && stampMillis > sinceMillis
              && stampMillis <= seen.millis + Outcomes.SLACK_MILLIS) {
            accusers.set(seats.seatOf(reporter));
          }
        });
    if (seats.areTooManyToBeLiars(accusers)) {
      return Long.MAX_VALUE;
    }
    return accusers.isEmpty() || seen.isChange()
        ? seen.millis
        : Math.ceilDiv(seen.millis, PROMPT_MILLIS) * PROMPT_MILLIS;
  }
}
