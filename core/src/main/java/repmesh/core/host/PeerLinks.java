package repmesh.core.host;

import repmesh.core.roster.Directory;

/**
 * Authenticated links to peers, who are named by reporter number. Frames of one urgency keep their
 * order. Any may be lost, so the core asks again for whatever it needs.
 */
public interface PeerLinks {
  /**
   * Sends, dialling a seat first if there is no link. Never blocks, never calls the core back, and
   * never changes the frame. Drops it if the peer's queue is full or it cannot be reached.
   */
  void send(int peer, byte[] frame);

  boolean isUp(int peer);

  /** Whether so much is queued for the peer that bulk answers should be left out. */
  boolean isCongested(int peer);

  /** For how long there have been frames that the core has yet to be given, bulk ones aside. */
  default long backlogMillis() {
    return 0;
  }

  /** Whether some of those frames are this peer's. */
  default boolean hasUnread(int peer) {
    return backlogMillis() > 0;
  }

  /** Whether blocks wait for urgent answers, so that the sockets should be read often. */
  default void hurry(boolean isSo) {}

  /** From now on, links are to those whom {@code directory} admits, and only those. */
  void admit(Directory directory);
}
