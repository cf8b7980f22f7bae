package repmesh.core.gossip;

/** A budget that refills with time. It starts full, and the last purchase may overdraw it. */
final class TokenBucket {
  private double used;
  private long usedAtMillis;

  boolean hasAny(long uptimeMillis, double perMilli, double capacity) {
    used = Math.max(0, used - (uptimeMillis - usedAtMillis) * perMilli);
    usedAtMillis = uptimeMillis;
    return used < capacity;
  }

  long usedAtMillis() {
    return usedAtMillis;
  }

  void spend(long tokens) {
    used += (double) tokens;
  }
}
