package repmesh.node.net;

/** What all links together have carried, and what they hold in memory now. */
final class Traffic {
  /** More than a large mesh brings during the longest rest, or a node that rests falls behind. */
  private static final int TURN_BYTES = 1 << 20;

  long turns;
  long bytesIn;
  long bytesInAtLastTurn;
  long bytesOut;
  long writes;
  long messagesIn;

  /** By the tags of their kinds. */
  final long[] messagesOut = new long[1 << Byte.SIZE];

  final long[] messageBytesOut = new long[1 << Byte.SIZE];
  long messagesDropped;
  long messagesShed;
  long linksMade;
  long dialsFailed;
  long connectionsRefused;
  long linksClosedForCause;

  /** Received and not yet handed to the core, parts of frames too. */
  long heldInBytes;

  /** Queued, on a link or for one, and not yet handed to a socket. */
  long heldOutBytes;

  /** See {@link Network#hurry}. */
  boolean isHurried;

  /** Liars can send urgent frames on all their links at once. */
  boolean hasRoomForUrgentReads() {
    return bytesIn - bytesInAtLastTurn < 3L * TURN_BYTES;
  }

  boolean hasReadEnoughForATurn() {
    return bytesIn - bytesInAtLastTurn >= (isHurried ? TURN_BYTES / 8 : TURN_BYTES);
  }
}
