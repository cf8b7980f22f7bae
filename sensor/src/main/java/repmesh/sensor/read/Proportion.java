package repmesh.sensor.read;

/** Counts hits and misses among the last thousand or so records. */
final class Proportion {
  private static final int MEMORY = 2_000;

  private int hits;
  private int misses;

  void add(boolean isHit) {
    hits += isHit ? 1 : 0;
    misses += isHit ? 0 : 1;
    if (hits + misses > MEMORY) {
      hits /= 2;
      misses /= 2;
    }
  }

  int hits() {
    return hits;
  }

  int misses() {
    return misses;
  }
}
