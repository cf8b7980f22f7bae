package repmesh.core.decision;

import static repmesh.core.evidence.Stance.NEVER;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToIntFunction;
import repmesh.core.evidence.PrefixEvidence;
import repmesh.core.log.Entry;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.quorum.Scale;
import repmesh.core.quorum.Scales;
import repmesh.core.quorum.Seats;
import repmesh.core.roster.Reporter;

/**
 * Finds the renewals that were complete before some of their accusers were retired, and that no
 * node could count then. Without them liars could top up older clears.
 *
 * <p>It weighs only verdicts from before the change, on the roster of that time, and at no lower
 * bar than the present one. It never begins a block.
 */
final class RetiredAccusers {
  /** Those keys counted here until that time. */
  private record Change(BitSet keys, int seats, long stoodMillis, long takenMillis) {}

  private record Accusation(int seat, int confidence, long millis) {}

  private final Rules rules;
  private final Scales scales;
  private final List<Change> changes = new ArrayList<>();
  private ToIntFunction<Reporter> credibility = _ -> 0;
  private UnreadEntries unread = UnreadEntries.NONE;

  RetiredAccusers(Rules rules, Scales scales) {
    this.rules = rules;
    this.scales = scales;
  }

  void setCredibility(ToIntFunction<Reporter> credibility) {
    this.credibility = credibility;
  }

  void setUnreadEntries(UnreadEntries unread) {
    this.unread = unread;
  }

  /** Those keys are known to have counted until that time, and some may have ceased to. */
  void seatsChanged(BitSet before, long stoodMillis, long nowMillis) {
    Seats seats = scales.seats();
    if (before.length() <= seats.limit() && !before.stream().allMatch(seats::has)) {
      changes.add(
          new Change((BitSet) before.clone(), before.cardinality(), stoodMillis, nowMillis));
    }
  }

  /** A page that turns up long after its key was retired may be a thief's, and dated back. */
  void followed(int log, long nowMillis) {
    if (!changes.isEmpty() && scales.isCurrent() && !scales.seats().has(log)) {
      changes.stream()
          .filter(change -> nowMillis - change.takenMillis > HoldTimes.ROUND_MILLIS)
          .forEach(change -> change.keys.clear(log));
    }
  }

  void tick(long nowMillis) {
    changes.removeIf(change -> Math.abs(nowMillis - change.stoodMillis) > rules.memoryMillis());
  }

  /** The time of the newest such renewal of the block, or {@code NEVER}. */
  long renewalMillis(Quorums held, PrefixEvidence evidence) {
    long newestMillis = NEVER;
    for (Change change : changes) {
      if (change.stoodMillis > held.attackMillis()) {
        long millis = quorumMillis(change, held.attackMillis() + 1, new BitSet(), evidence);
        newestMillis = Math.max(newestMillis, millis);
      }
    }
    return newestMillis;
  }

  /** Whether what retired keys left untold may outdo the clears. If so, it has that read. */
  boolean mayOutdo(Prefix prefix, long clearMillis, PrefixEvidence evidence) {
    boolean may = false;
    for (Change change : changes) {
      if (change.stoodMillis >= clearMillis) {
        var window = new UnreadEntries.Window(prefix, clearMillis, change.stoodMillis);
        var doubted = new BitSet();
        change.keys.stream()
            .filter(log -> !scales.seats().has(log) && unread.mayAccuse(log, window))
            .forEach(doubted::set);
        if (!doubted.isEmpty() && quorumMillis(change, clearMillis, doubted, evidence) != NEVER) {
          doubted.stream().forEach(log -> unread.read(log, window));
          may = true;
        }
      }
    }
    return may;
  }

  /** Assumes a certain accusation of each doubted log, from just before the change. */
  private long quorumMillis(
      Change change, long sinceMillis, BitSet doubted, PrefixEvidence evidence) {
    long fromMillis = Math.max(sinceMillis, change.stoodMillis - rules.lifeMillis() + 1);
    var accusations = new ArrayList<Accusation>();
    doubted.stream()
        .forEach(log -> accusations.add(new Accusation(log, Entry.CERTAIN, change.stoodMillis)));
    evidence.forEachVerdict((seat, attack, confidence, millis) -> {
      if (attack && change.keys.get(seat) && millis >= fromMillis && millis <= change.stoodMillis) {
        accusations.add(new Accusation(seat, confidence, millis));
      }
    });
    Seats seats = scales.seats();
    if (accusations.stream().allMatch(it -> seats.has(it.seat))) {
      return NEVER;
    }
    accusations.sort(Comparator.comparingLong(Accusation::millis).reversed());
    Scale then = scales.asOf(change.stoodMillis - rules.lifeMillis(), scales.current());
    long bar =
        Math.ceilDiv(seats.threshold() * Math.max(change.seats, seats.count()), seats.count());
    var counted = new int[seats.limit()];
    long sum = 0;
    for (Accusation one : accusations) {
      int gain = Math.max(0, one.confidence - counted[one.seat]);
      counted[one.seat] += gain;
      sum += (long) gain * (seats.has(one.seat) ? then.of(one.seat) : weightOfRetired(one.seat));
      if (sum >= bar) {
        return one.millis;
      }
    }
    return NEVER;
  }

  private int weightOfRetired(int key) {
    Reporter row = scales.seats().roster().rows().get(key);
    return row.retired() && !scales.hasForked(key) ? credibility.applyAsInt(row) : 0;
  }
}
