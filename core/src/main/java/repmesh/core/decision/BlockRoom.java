package repmesh.core.decision;

import static repmesh.core.log.HeapBudget.BLOCK_BYTES;
import static repmesh.core.log.HeapBudget.FINDING_BYTES;
import static repmesh.core.log.HeapBudget.USUAL_COPY_BYTES;

import java.util.List;
import java.util.function.Function;
import repmesh.core.certification.QuorumTimes;
import repmesh.core.host.Timing;
import repmesh.core.log.EvidenceBudget;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Rules;

/**
 * Refuses the posts whose blocks the mesh could not hold. Every node holds the same blocks, so what
 * this node has taken shows what is left at all of them.
 *
 * <pre>
 * taken        a seat may accuse new prefixes
 * under 3/4    at any rate
 * under 7/8    at a sensor's usual rate
 * under all    so slowly that the last eighth lasts until the oldest blocks end
 * all          not at all
 * </pre>
 *
 * A block can always be cleared, and renewed in time.
 */
public final class BlockRoom {
  /** From this share of the room on, a flood gets 429. */
  public static final double SHORT = 0.75;

  private static final double NEARLY_FULL = 0.875;
  private static final int NEW_PREFIX_BYTES = BLOCK_BYTES + USUAL_COPY_BYTES + FINDING_BYTES;
  private static final double CERTAIN = 100;

  private final Rules rules;
  private final Function<Prefix, QuorumTimes> certified;
  private double share;

  /** What this seat's posts may cost in a millisecond. */
  private double bytesPerMilli = Double.POSITIVE_INFINITY;

  // Two token buckets, so that one large request does not keep small ones out for minutes.
  private double owedForSmall;
  private double owedForLarge;
  private long owedAtMillis;

  public BlockRoom(Rules rules, Function<Prefix, QuorumTimes> certified) {
    this.rules = rules;
    this.certified = certified;
  }

  public void review(long takenBytes, long roomBytes, long uptimeMillis) {
    share = (double) takenBytes / roomBytes;
    double usual = EvidenceBudget.USUAL_PER_SECOND / 1_000.0 * NEW_PREFIX_BYTES;
    // If every seat posts a certain verdict, that makes 1 / threshold blocks at any size of mesh.
    double lasting = (1 - NEARLY_FULL) * roomBytes / rules.spanMillis() * rules.threshold() / 2;
    if (share < SHORT) {
      bytesPerMilli = Double.POSITIVE_INFINITY;
    } else if (share < NEARLY_FULL) {
      bytesPerMilli = usual;
    } else {
      bytesPerMilli = share < 1 ? Math.min(usual, lasting) : 0;
    }
    double paid = bytesPerMilli * Math.max(1, uptimeMillis - owedAtMillis);
    owedForSmall = Math.max(0, Math.min(owedForSmall, burst()) - paid);
    owedForLarge = Math.max(0, owedForLarge - paid);
    owedAtMillis = uptimeMillis;
  }

  /** How much of the room is taken. It passes 1 if verdicts that were in time still make blocks. */
  public double share() {
    return share;
  }

  /** The bytes that such entries may add, weighted by their confidence. 0 while there is room. */
  public double costOf(List<Entry> entries, long nowMillis) {
    return share < SHORT
        ? 0
        : entries.stream()
            .filter(entry -> entry.kind().isVerdict())
            .mapToDouble(entry -> bytesOf(entry, nowMillis) * entry.confidence() / CERTAIN)
            .sum();
  }

  public boolean admits(double cost) {
    return cost == 0
        || (isSmall(cost) ? owedForSmall + cost <= burst() : share < 1 && owedForLarge == 0);
  }

  /** For what it has just admitted, unless that was a retry, or was refused after all. */
  public void charge(double cost) {
    if (isSmall(cost)) {
      owedForSmall += cost;
    } else {
      owedForLarge += cost;
    }
  }

  private boolean isSmall(double cost) {
    return cost <= burst() / 2;
  }

  /** One verdict is always a small request, however small the room. */
  private double burst() {
    return bytesPerMilli == 0
        ? 0
        : Math.max(bytesPerMilli * Timing.PROMISE_MILLIS, 2 * NEW_PREFIX_BYTES);
  }

  private int bytesOf(Entry entry, long nowMillis) {
    QuorumTimes times = certified.apply(entry.prefix());
    if (!times.blocks(nowMillis)) {
      // A quorum of clears is kept as long as a block, even if it lifts none.
      return NEW_PREFIX_BYTES;
    }
    boolean isHalfOver = times.endMillis() - nowMillis <= nowMillis - times.attackMillis();
    return entry.kind() == Kind.CLEAR || isHalfOver ? 0 : FINDING_BYTES;
  }
}
