package repmesh.core.recount;

import static repmesh.core.evidence.Stance.NEVER;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import repmesh.core.evidence.PrefixEvidence;
import repmesh.core.log.Entry;
import repmesh.core.quorum.Scale;
import repmesh.core.quorum.Scales;
import repmesh.core.quorum.Seats;
import repmesh.core.trust.Weights;

/**
 * Finds a lift that every connected node owed, whatever the unread pages hold: honest clears were a
 * quorum, and nothing can have outdone them within the promised time. Later accusations make a new
 * block, which comes with the holders of its pages like any other.
 *
 * <p>Clears that need a liar will not do, since liars can date theirs back.
 */
final class OwedLift {
  /** Every lift is owed within this. */
  private static final long PROMISED_MILLIS = 10_000;

  /** Each try costs a tally, so those of one second are taken together. */
  private static final long STEP_MILLIS = 1_000;

  private record Verdict(int seat, int confidence, long millis) {}

  /** On these weights, the honest are a quorum by themselves at this bar. */
  private record HonestQuorum(Scale scale, long bar) {}

  private final Scales scales;
  private final ShortLogs shortLogs;
  private final long lifeMillis;
  private final long endMillis;
  private final List<HonestQuorum> honestQuorums;

  /**
   * If an acknowledged page is unread, those of its holders who were heard are liars. That leaves
   * only so many to be among the unheard.
   */
  OwedLift(
      Scales scales,
      ShortLogs shortLogs,
      PastVerdicts.Span span,
      long lifeMillis,
      int fewestHonestHolders) {
    this.scales = scales;
    this.shortLogs = shortLogs;
    this.lifeMillis = lifeMillis;
    this.endMillis = span.endMillis();
    Seats seats = scales.seats();
    BitSet heard = seats.numbers();
    heard.andNot(shortLogs.unheard());
    long unheardLiars =
        (long) Math.max(0, shortLogs.unheard().cardinality() - fewestHonestHolders) * Weights.FULL
            // To hide a page with a seat that has fallen takes less of their credibility.
            + heard.stream().mapToLong(seat -> Weights.FULL - scales.wordOf(seat)).sum();
    long bar = Math.ceilDiv(seats.threshold() * span.seats(), seats.count());
    honestQuorums =
        List.of(
            new HonestQuorum(scales.current(), bar + seats.beyondTheLiars() - seats.threshold()),
            new HonestQuorum(scales.current().without(heard), bar + unheardLiars * Entry.CERTAIN));
  }

  /** The time of the newest such quorum of clears, or {@code NEVER}. */
  long clearMillis(PrefixEvidence evidence) {
    var clears = new ArrayList<Verdict>();
    var accusations = new ArrayList<Verdict>();
    evidence.forEachVerdict((seat, attack, confidence, millis) ->
        (attack ? accusations : clears).add(new Verdict(seat, confidence, millis)));
    clears.sort(Comparator.comparingLong(Verdict::millis));
    long newestMillis = NEVER;
    for (HonestQuorum quorum : honestQuorums) {
      long nextMillis = Long.MIN_VALUE;
      for (int first = 0; first < clears.size(); first++) {
        long fromMillis = clears.get(first).millis();
        if (fromMillis >= nextMillis) {
          nextMillis = fromMillis + STEP_MILLIS;
          long wholeMillis = completedMillis(clears.subList(first, clears.size()), quorum);
          if (wholeMillis != NEVER
              && !mayHaveBeenOutdone(accusations, fromMillis, wholeMillis + PROMISED_MILLIS)) {
            newestMillis = Math.max(newestMillis, fromMillis);
          }
        }
      }
    }
    return newestMillis;
  }

  /** When these clears, oldest first, reached the bar within a life of the first. */
  private long completedMillis(List<Verdict> clears, HonestQuorum quorum) {
    var counted = new int[scales.seats().limit()];
    long sum = 0;
    for (Verdict clear : clears) {
      if (clear.millis() - clears.getFirst().millis() >= lifeMillis) {
        break;
      }
      sum += gain(clear, quorum.scale(), counted);
      if (sum >= quorum.bar()) {
        return clear.millis();
      }
    }
    return NEVER;
  }

  private boolean mayHaveBeenOutdone(List<Verdict> accusations, long fromMillis, long untilMillis) {
    BitSet unread = shortLogs.unreadBy(untilMillis);
    long sum = unread.stream().mapToLong(scales::wordOf).sum() * Entry.CERTAIN;
    var counted = new int[scales.seats().limit()];
    // The evidence drops a repeat that lies between two others, so one of those stands for it.
    var hadAccused = new BitSet();
    accusations.stream()
        .filter(one -> one.millis() <= untilMillis)
        .forEach(one -> hadAccused.set(one.seat()));
    hadAccused.andNot(unread);
    for (Verdict one : accusations) {
      if (hadAccused.get(one.seat())
          && one.millis() >= fromMillis
          && one.millis() <= untilMillis + lifeMillis) {
        sum += gain(one, scales.current(), counted);
      }
    }
    return untilMillis > endMillis || sum >= scales.seats().floor();
  }

  /** A seat counts once, at its highest confidence. */
  private static long gain(Verdict verdict, Scale scale, int[] counted) {
    if (scale.of(verdict.seat()) == 0 || verdict.confidence() <= counted[verdict.seat()]) {
      return 0;
    }
    int more = verdict.confidence() - counted[verdict.seat()];
    counted[verdict.seat()] = verdict.confidence();
    return (long) scale.of(verdict.seat()) * more;
  }
}
