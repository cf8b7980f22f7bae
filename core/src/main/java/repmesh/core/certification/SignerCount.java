package repmesh.core.certification;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import repmesh.core.membership.Quorums;
import repmesh.core.roster.Roster;

/**
 * Finds the findings that enough seats vouch for, of which W - 2f have not forked. Debts and forks
 * keep at most f seats, or the forkers, under full weight, so the others hold 20% of all
 * credibility.
 */
final class SignerCount {
  final Roster roster;
  private final int leastUnforked;
  private final Part vouched;
  private final Part counted;
  private final Part named;
  private final Part whole;

  /** One mask of each seat's support. */
  private final class Part {
    private final int needed;
    private final BitCounter all;

    /** Null while it would equal the other. */
    private @Nullable BitCounter unforked;

    Part(int findings, Backing backing) {
      needed = backing.seats(roster);
      all = new BitCounter(findings, roster.rows().size());
    }

    boolean add(long[] before, long[] after, boolean hasForked) {
      if (hasForked && unforked == null) {
        unforked = new BitCounter(all);
      }
      boolean hasGained = all.add(before, after, needed);
      return (unforked != null && !hasForked && unforked.add(before, after, leastUnforked))
          || hasGained;
    }
  }

  SignerCount(int findings, Roster roster) {
    this.roster = roster;
    leastUnforked = leastUnforked(roster);
    vouched = new Part(findings, Backing.TRUE);
    counted = new Part(findings, Backing.COUNTED);
    named = new Part(findings, Backing.NAMED);
    whole = new Part(findings, Backing.ENDORSED);
  }

  static int leastUnforked(Roster roster) {
    return Math.max(1, Quorums.certificate(roster) - mostForked(roster));
  }

  /** To count none would let a liar void a certificate by forking afterwards. */
  static int mostForked(Roster roster) {
    return Math.max(1, roster.liarsAtMost());
  }

  /** Counts what one seat's support has gained, and tells whether more may be certified now. */
  boolean add(SeatSupport before, SeatSupport after, boolean hasForked) {
    var _ = vouched.add(before.vouched(), after.vouched(), hasForked);
    boolean hasGained = counted.add(before.counted(), after.counted(), hasForked);
    hasGained |= named.add(before.named(), after.named(), hasForked);
    return whole.add(before.whole(), after.whole(), hasForked) || hasGained;
  }

  BitSet with(Backing backing) {
    Part part =
        switch (backing) {
          case TRUE -> vouched;
          case LISTED, COUNTED -> counted;
          case ENDORSED -> whole;
          case NAMED, SPREAD -> named;
        };
    BitSet enough = part.all.atLeast(backing.seats(roster));
    if (part.unforked != null) {
      enough.and(part.unforked.atLeast(leastUnforked));
    }
    return enough;
  }

  BitSet certified() {
    var certified = new BitSet();
    Backing.CERTIFYING.forEach(backing -> certified.or(with(backing)));
    return certified;
  }
}
