package repmesh.node.http;

/** Bytes of memory that all connections share. For the API's thread only. */
public final class Budget {
  private final long limitBytes;
  private long takenBytes;

  public Budget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Refuses with a 503 if there is no room. One taker alone always fits, or it never would. */
  public void take(long bytes) {
    checkRoomFor(bytes);
    takenBytes += bytes;
  }

  /** Refuses as {@link #take} would, so that no work is done for an answer that cannot be sent. */
  public void checkRoomFor(long bytes) {
    if (takenBytes > 0 && takenBytes + bytes > limitBytes) {
      throw Problem.unavailable("The node is busy with other requests and did not take this one.");
    }
  }

  public void giveBack(long bytes) {
    takenBytes -= bytes;
  }
}
