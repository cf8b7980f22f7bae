package repmesh.mesh.credibility;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import repmesh.core.log.Entry;
import repmesh.core.log.Prefix;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Reporter;
import repmesh.core.table.Salt;
import repmesh.core.trust.Conduct;
import repmesh.core.trust.Standing;
import repmesh.mesh.evidence.EvidenceStore;
import repmesh.mesh.evidence.Weights;

/** This node's own estimate of each debt. It is never saved or sent, and moves no weight itself. */
@SuppressWarnings("UnusedVariable") // Outline only.
public final class Credibility {
  /**
   * @param weights those in force
   */
  public Credibility(
      EvidenceStore evidence,
      CertifiedDebts certified,
      Supplier<Directory> directory,
      Supplier<Weights> weights,
      IntPredicate hasForked,
      Salt salt) {}

  /**
   * Takes the confirmations of one page, after its verdicts were filed. Pages come in any order.
   */
  public void heard(int reporter, long stampMillis, List<Entry> entries, long nowMillis) {}

  /** The prefix has just been blocked or lifted, so its verdicts must answer for that. */
  public void tipped(Prefix prefix) {}

  /**
   * Does a few milliseconds of scoring, and tells whether there is more. Nothing is scored while
   * the evidence is not whole, and then it starts again from the certified debts.
   */
  public boolean step(long nowMillis, boolean isWhole) {
    return false;
  }

  /** Every confirmation heard by this time has been scored, or NEVER. Evidence waits for it. */
  public long scoredUntilMillis() {
    return Long.MAX_VALUE;
  }

  /** The level of each account whose debt is worth certifying. Not to be changed. */
  public Int2IntMap estimates() {
    return new Int2IntOpenHashMap();
  }

  /** Every seat and guest that is not retired. A seat's credibility is its weight in force. */
  public List<Standing> standings() {
    return List.of();
  }

  public Conduct conduct(Reporter reporter) {
    return new Conduct(0, 0, 0, 0, 0, null);
  }

  /** How many errors each seat has lately been excused, since more seats made them than can lie. */
  public double sharedErrors() {
    return 0;
  }
}
