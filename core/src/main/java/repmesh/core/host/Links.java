package repmesh.core.host;

import repmesh.core.roster.Directory;
import repmesh.core.wire.Message;

/**
 * Authenticated links to peers, who are named by reporter number. Messages keep their order, except
 * that others overtake those that {@link repmesh.core.wire.Wire#canWait}. What is sent may be lost
 * when a link fails or the peer is short of CPU, so the core asks again for whatever it needs.
 */
public interface Links {
  /**
   * Sends, dialling a seat first if there is no link. Never blocks and never calls the core back.
   * Drops the message if the peer's queue is full or it cannot be reached.
   */
  void send(int peer, Message message);

  boolean isUp(int peer);

  /** Whether so much is queued for the peer that bulk answers should be left out. */
  boolean isCongested(int peer);

  /** From now on, links are to those in {@code directory} who are not retired, and only those. */
  void admit(Directory directory);
}
