package repmesh.lab.rig;

import java.util.random.RandomGenerator;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;

/**
 * Accusations of prefixes that are named once. They are no part of the trace, so a block of one is
 * a false block.
 */
final class Flood {
  /** The top byte of an IPv6 range that generated traces leave alone. */
  private static final long RANGE = 0x2c;

  private Flood() {}

  static Entry draw(RandomGenerator random) {
    var prefix = new Prefix(true, RANGE << 56 | random.nextLong() >>> 8, 0, 64);
    return new Entry(Kind.ATTACK, prefix, Category.OTHER, Entry.CERTAIN);
  }
}
