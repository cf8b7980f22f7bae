package repmesh.core.host;

/** Says when something that recurs is due. It is due at once the first time. */
public final class Every {
  private final long periodMillis;
  private long dueMillis;

  public Every(long periodMillis) {
    this.periodMillis = periodMillis;
  }

  /** True once per period. */
  public boolean isDue(long uptimeMillis) {
    if (uptimeMillis < dueMillis) {
      return false;
    }
    dueMillis = uptimeMillis + periodMillis;
    return true;
  }

  public long dueMillis() {
    return dueMillis;
  }
}
