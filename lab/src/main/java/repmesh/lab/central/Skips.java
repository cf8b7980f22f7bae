package repmesh.lab.central;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The decisions that CrowdSec never gave to a bouncer. Its cursor is a time, and a decision that is
 * stamped before a poll but stored after it falls behind the cursor. Decisions are numbered as they
 * are stored, so a gap in the numbers shows it.
 */
final class Skips {
  private final Map<Long, String> prefixes = new HashMap<>();
  private final long[] lastIds;
  private long count;

  Skips(int seats) {
    lastIds = new long[seats];
  }

  /**
   * To be told each seat's decisions in order of number.
   *
   * @return the prefixes that other seats were given, and this one should have been by now
   */
  synchronized List<String> before(int seat, long id, String prefix) {
    prefixes.put(id, prefix);
    var skipped = new ArrayList<String>();
    for (long lost = lastIds[seat] + 1; lost < id; lost++) {
      if (prefixes.containsKey(lost)) {
        skipped.add(prefixes.get(lost));
      }
    }
    lastIds[seat] = Math.max(lastIds[seat], id);
    count += skipped.size();
    return skipped;
  }

  synchronized long count() {
    return count;
  }
}
