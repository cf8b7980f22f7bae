package repmesh.core.untold;

import java.util.BitSet;
import repmesh.core.log.Excerpt;

/**
 * Accusations in one part of a page that the mesh should have heard.
 *
 * @param dueMillis since when their reporter had to tell them
 * @param urgent false if they can only lengthen a hold
 * @param wanted whether told support calls for them; if not, their cell's bound may
 * @param near whether that support is more than liars can give
 */
record Owed(
    long page, BitSet offsets, long dueMillis, boolean urgent, boolean wanted, boolean near) {
  static final int PART_ENTRIES = Excerpt.MAX_ENTRIES;

  Owed(long page, BitSet offsets, long dueMillis, boolean urgent, boolean wanted) {
    this(page, offsets, dueMillis, urgent, wanted, false);
  }

  /** The same at every holder, and different for each part of a log. */
  long part() {
    return page * PART_ENTRIES + offsets.nextSetBit(0) / PART_ENTRIES;
  }
}
