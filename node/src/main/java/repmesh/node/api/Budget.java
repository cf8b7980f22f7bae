package repmesh.node.api;

/** Bytes of memory that all connections share. For the API's thread only. */
final class Budget {
  private final long limitBytes;
  private long takenBytes;

  Budget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Refuses with a 503 if there is no room. One taker alone always fits, or it never would. */
  void take(long bytes) {
    if (takenBytes > 0 && takenBytes + bytes > limitBytes) {
      throw Problem.unavailable("The node is busy with other requests and did not take this one.");
    }
    takenBytes += bytes;
  }

  void giveBack(long bytes) {
    takenBytes -= bytes;
  }
}
