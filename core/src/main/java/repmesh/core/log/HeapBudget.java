package repmesh.core.log;

/**
 * How a node's heap is shared out. A sixth is for what has a small bound of its own, and for the
 * collector. Blocks and confirmations take what they need of the rest, and the evidence gives way
 * to them, since it alone can be read from the disk again. journal/heap-budget.md has the
 * measurements.
 */
public final class HeapBudget {
  /** A prefix with a quorum: what is certified of it, its block, and its row in the history. */
  public static final int BLOCK_BYTES = 288;

  /** What each block is allowed for enforcers' copies, since no node knows the others' configs. */
  public static final int USUAL_COPY_BYTES = 176;

  /** A finding in a claim, and its repeats while it is in flight. */
  public static final int FINDING_BYTES = 56;

  /** A claim that is held, besides its encoding. */
  public static final int CLAIM_BYTES = 640;

  /** A quorum that awaits its certificate. */
  public static final int FOUND_BYTES = 104;

  public static final int LIFT_BYTES = 320;

  /** What a node keeps of its own sensor's accusation of a prefix. */
  public static final int ACCUSATION_BYTES = 176;

  /** The heap on a machine of 1 GiB. */
  private static final long LEAST_USUAL_BYTES = 768L << 20;

  private HeapBudget() {}

  /** With less, a node of that roster does not start. */
  public static long leastHeapBytes(EvidenceBudget budget) {
    return heapFor(budget.bytes());
  }

  /**
   * The heap that a node with this one may assume of all. Where the roster states little, honest
   * posts on their way can overrun the room by far, so it also counts on the least usual machine.
   */
  public static long commonHeapBytes(EvidenceBudget budget, long heapBytes) {
    return Math.min(heapBytes, Math.max(leastHeapBytes(budget), LEAST_USUAL_BYTES));
  }

  /** The least heap that has so much room for evidence. */
  public static long heapFor(long evidenceBytes) {
    return Math.ceilDiv(evidenceBytes, 3) * 4;
  }

  /** What the evidence may take of such a heap, while blocks and confirmations take little. */
  public static long evidenceRoomIn(long heapBytes) {
    return heapBytes / 4 * 3;
  }

  /** The same, while those take so much. Some is always left, or nothing could be lifted. */
  public static long evidenceRoomIn(long heapBytes, long takenBytes) {
    return Math.clamp(heapBytes / 6 * 5 - takenBytes, heapBytes / 256, evidenceRoomIn(heapBytes));
  }

  /**
   * What posts may fill with blocks. Every node holds every block, so it follows the roster, and a
   * larger heap adds nothing.
   */
  public static long blockRoom(EvidenceBudget budget, long heapBytes) {
    return budget.bytesToFill(evidenceRoomIn(heapBytes)) / 4 * 3;
  }
}
