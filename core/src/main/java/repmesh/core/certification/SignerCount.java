package repmesh.core.certification;

import java.util.BitSet;
import repmesh.core.membership.Quorums;
import repmesh.core.roster.Roster;

/**
 * Finds the findings that enough seats vouch for, of which W - 2f have not forked. Debts and forks
 * keep at most f seats, or the forkers, under full weight, so the others hold 20% of all
 * credibility.
 */
final class SignerCount {
  private final BitCounter all;
  private final BitCounter unforked;

  SignerCount(int findings, Roster roster, int needed) {
    all = new BitCounter(findings, needed);
    unforked = new BitCounter(findings, leastUnforked(roster));
  }

  static int leastUnforked(Roster roster) {
    return Math.max(1, Quorums.certificate(roster) - mostForked(roster));
  }

  /** To count none would let a liar void a certificate by forking afterwards. */
  static int mostForked(Roster roster) {
    return Math.max(1, roster.liarsAtMost());
  }

  /** Tells whether {@link #enough} may now give more. */
  boolean add(BitSet mask, boolean hasForked) {
    boolean hasGained = all.add(mask);
    return (!hasForked && unforked.add(mask)) || hasGained;
  }

  BitSet enough() {
    BitSet enough = all.enough();
    enough.and(unforked.enough());
    return enough;
  }
}
