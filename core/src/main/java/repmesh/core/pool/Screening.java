package repmesh.core.pool;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/**
 * Makes the bounds of many shelved dossiers exact, in one reading of their bucket. Liars who are
 * nearly a quorum can make every prefix that they flood look warm, and a reading for each would
 * cost the square of the flood.
 */
final class Screening {
  private record Suspect(Dossier dossier, Int2IntMap highestByRun) {}

  private final Long2ObjectMap<Suspect> byKey = new Long2ObjectOpenHashMap<>();

  void suspect(long key, Dossier shelved) {
    byKey.put(key, new Suspect(shelved, new Int2IntOpenHashMap(2)));
  }

  void take(long key, long mark) {
    Suspect suspect = byKey.get(key);
    if (suspect != null && !Mark.isNotice(mark)) {
      suspect.highestByRun.mergeInt(Mark.run(mark), Mark.grade(mark), Math::max);
    }
  }

  /** Every mark of the bucket has been taken. */
  void finish() {
    byKey.values().forEach(suspect -> suspect.dossier.rebound(suspect.highestByRun));
  }
}
