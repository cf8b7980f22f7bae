package repmesh.core.evidence;

/**
 * What memory keeps of a prefix whose marks are on the disk. It packs into {@link #BITS} bits, and
 * one object serves for one tab after another.
 */
final class Tab {
  static final int BITS = 53;
  static final int MAX_BOUND = (1 << 16) - 1;

  /** The {@link #estimate} of one point of support. */
  static final int ONE_POINT = 1 << 12;

  private static final int MAX_ESTIMATE = (1 << 14) - 1;
  private static final int SITE_BITS = 7;
  private static final int SITE_MASK = (1 << SITE_BITS) - 1;
  private static final int THREE_SITES = (1 << (2 * SITE_BITS)) - 1;

  /** In the cellar's units, at least each tally of what it has seen, and the number of notices. */
  int bound;

  /** About its support. It counts repeats, and fades instead of expiring. */
  int estimate;

  /** How many times it has aged since its last mark. */
  int idle;

  /** Whether the bound covers all the prefix's marks, those from before the tab too. */
  boolean complete;

  /** Whether the last recount came out near the threshold, so another would tell little. */
  boolean near;

  boolean watched;
  boolean noticed;

  /** Up to two sites of accusers, or {@link #THREE_SITES}. */
  private int sites;

  /** The bound comes first, to be read without the rest. */
  static int boundOf(long packed) {
    return (int) packed & MAX_BOUND;
  }

  Tab unpack(long packed) {
    bound = boundOf(packed);
    estimate = (int) (packed >>> 16) & MAX_ESTIMATE;
    sites = (int) (packed >>> 30) & THREE_SITES;
    idle = (int) (packed >>> 44) & 31;
    complete = (packed >>> 49 & 1) != 0;
    near = (packed >>> 50 & 1) != 0;
    watched = (packed >>> 51 & 1) != 0;
    noticed = (packed >>> 52 & 1) != 0;
    return this;
  }

  long pack() {
    long flags = (complete ? 1 : 0) | (near ? 2 : 0) | (watched ? 4 : 0) | (noticed ? 8 : 0);
    return Math.min(bound, MAX_BOUND)
        | (long) Math.min(estimate, MAX_ESTIMATE) << 16
        | (long) sites << 30
        | (long) idle << 44
        | flags << 49;
  }

  void addSite(int site) {
    int code = 1 + site % (SITE_MASK - 1);
    if (code != (sites & SITE_MASK) && code != sites >>> SITE_BITS) {
      sites = sites > SITE_MASK ? THREE_SITES : sites << SITE_BITS | code;
    }
  }

  boolean suggestsWatch() {
    return sites == THREE_SITES && estimate >= ONE_POINT;
  }
}
