package repmesh.core.evidence;

import org.assertj.core.util.introspection.FieldSupport;
import repmesh.core.MeshCore;

/** Lets the tests of other packages fill a node's evidence without gigabytes. */
public final class SmallEvidence {
  private SmallEvidence() {}

  /** As if a flood had taken the room for records. */
  static void crowd(EvidenceStore store) {
    FieldSupport.EXTRACTION.fieldValue("filer", VerdictFiler.class, store).limitTo(0);
  }

  public static void limit(MeshCore core, long bytes) {
    FieldSupport.EXTRACTION
        .fieldValue("certification.evidence", EvidenceStore.class, core)
        .limitTo(bytes);
  }
}
