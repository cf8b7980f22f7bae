package repmesh.core.route;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import repmesh.core.host.Timing;

/**
 * The frames that a relay has for one node. The first after a lull go at once, but a cell's
 * receipts for a page wait for each other, since each seat syncs at a time of its own.
 */
public final class Gathering {
  private final List<TaggedFrame> frames = new ArrayList<>();
  private final long setGapMillis;
  private int awaitedReceipts;
  private long heldUntilMillis;
  private long quietUntilMillis;
  private long usedMillis;

  /** {@code setGapMillis} is the gap between pages that the operator or the mesh's size has set. */
  public Gathering(long setGapMillis) {
    this.setGapMillis = setGapMillis;
  }

  /** The node has sent a page, for which so many cellmates will give receipts. */
  public void await(int receipts, long uptimeMillis) {
    usedMillis = uptimeMillis;
    awaitedReceipts = heldUntilMillis == 0 ? receipts : awaitedReceipts;
  }

  public void add(TaggedFrame frame, boolean isCellReceipt, int seats, long uptimeMillis) {
    frames.add(frame);
    if (!isCellReceipt || --awaitedReceipts <= 0) {
      heldUntilMillis = 0;
      awaitedReceipts = 0;
    } else if (frames.size() == 1) {
      heldUntilMillis =
          uptimeMillis
              + Timing.syncGapMillis(seats)
              + Timing.forwardMillis(seats, setGapMillis) / 2;
    }
  }

  /** When to {@link #take} them, or {@link Long#MAX_VALUE} if there are none. */
  public long dueMillis() {
    return frames.isEmpty() ? Long.MAX_VALUE : Math.max(heldUntilMillis, quietUntilMillis);
  }

  public List<Forward> take(int seats, long uptimeMillis) {
    List<Forward> messages = Forward.all(true, List.copyOf(frames));
    frames.clear();
    awaitedReceipts = heldUntilMillis == 0 ? awaitedReceipts : 0;
    heldUntilMillis = 0;
    quietUntilMillis = uptimeMillis + Timing.forwardMillis(seats, setGapMillis);
    return messages;
  }

  boolean endsWith(byte[] frame) {
    return !frames.isEmpty() && Arrays.equals(frames.getLast().frame(), frame);
  }

  boolean isIdle(long uptimeMillis) {
    return frames.isEmpty()
        && uptimeMillis >= Math.max(quietUntilMillis, usedMillis + Timing.SPREAD_MILLIS);
  }
}
