package repmesh.core.evidence;

import org.assertj.core.util.introspection.FieldSupport;
import repmesh.core.MeshCore;
import repmesh.core.host.Timing;
import repmesh.core.log.EvidenceBudget;
import repmesh.core.roster.Reporter;

/** Lets the tests of other packages fill a node's evidence without gigabytes. */
public final class SmallEvidence {
  private SmallEvidence() {}

  /** As if a flood had taken the room for records. */
  static void crowd(EvidenceStore store) {
    FieldSupport.EXTRACTION.fieldValue("sealer", Sealer.class, store).limitTo(0);
  }

  /** As if the loaded runs were so large that the pass over them had not ended yet. */
  public static void owePassOverLoadedRuns(MeshCore core) {
    Passes passes = FieldSupport.EXTRACTION.fieldValue("passes", Passes.class, storeOf(core));
    passes.advanceTo(Timing.NEVER);
    passes.reweigh(Weights.ANY_TALLY, 0, true);
  }

  public static void limit(MeshCore core, long bytes) {
    storeOf(core).limitTo(bytes);
  }

  /** As if that budget had always held, and the seats beyond it were liars. */
  public static void shareOut(MeshCore core, EvidenceBudget budget) {
    storeOf(core).shareOut(budget.shareOf(0), budget.shareOf(Reporter.FIRST_GUEST));
  }

  public static Weights weightsOf(MeshCore core) {
    return FieldSupport.EXTRACTION.fieldValue("certification.tallies.weights", Weights.class, core);
  }

  public static EvidenceStore storeOf(MeshCore core) {
    return FieldSupport.EXTRACTION.fieldValue("certification.evidence", EvidenceStore.class, core);
  }
}
