package repmesh.core.telling;

/** A cell that is too small to leave anything untold. */
public final class NoCell implements Cell {
  @Override
  public boolean leavesUntold() {
    return false;
  }

  @Override
  public boolean announce(int fingerprint) {
    return false;
  }

  @Override
  public boolean isWithinBound(int fingerprint, long stampMillis) {
    return false;
  }
}
