package repmesh.core.sync;

/**
 * Tells a node that cannot keep up from one that is cut off. Both hold old pages, but this one
 * keeps taking newer ones. It is connected, so it owes each block within 10 s, and may not wait for
 * 30 before it says that it is behind.
 */
final class Arrears {
  private static final long OLD_MILLIS = 7_000;

  /** A short cut or pause is made up for in less. */
  private static final long LASTING_MILLIS = 2_000;

  /** No cut or pause takes this long to make up for, unless the node has little time to spare. */
  private static final long OVERLOAD_MILLIS = 10_000;

  /** An overload ends only here, or the node would stay on the edge of it. */
  private static final long RELIEVED_MILLIS = 2_500;

  /** With no newer page for this long, the node is cut off instead. */
  private static final long STILL_MILLIS = 3_000;

  /** A longer gap between two looks is the node's own pause, and says nothing of a cut. */
  private static final long LOOK_MILLIS = 300;

  private long stampMillis;
  private long lookedMillis;
  private long stillMillis;
  private long movedMillis = Long.MIN_VALUE / 2;
  private long sinceMillis;
  private boolean isOld;
  private boolean isOverload;

  /** Most seats have a page here from {@code stampMillis} or later, which was so long ago. */
  void reached(long stampMillis, long ageMillis, long uptimeMillis) {
    stillMillis += Math.min(uptimeMillis - lookedMillis, LOOK_MILLIS);
    lookedMillis = uptimeMillis;
    if (stampMillis <= this.stampMillis) {
      return;
    }
    if (!isOld || stillMillis > STILL_MILLIS) {
      sinceMillis = uptimeMillis;
    }
    isOld = ageMillis > OLD_MILLIS;
    isOverload |= isOld && uptimeMillis - sinceMillis >= OVERLOAD_MILLIS;
    isOverload &= ageMillis > RELIEVED_MILLIS;
    movedMillis = uptimeMillis;
    stillMillis = 0;
    this.stampMillis = stampMillis;
  }

  /** Whether the node took newer pages when it was last told of any. */
  boolean haveMovedAt(long uptimeMillis) {
    return movedMillis == uptimeMillis;
  }

  boolean areAnOverload() {
    return isOverload;
  }

  boolean areTooLong() {
    return isOld && movedMillis - sinceMillis >= LASTING_MILLIS;
  }
}
