package repmesh.core.host;

import repmesh.core.wire.Message;

/** Takes what comes from peers, on the core's thread. If a method throws, that link is closed. */
public interface Inbox {
  /** See {@link SpareTime#favoursTheLane}. */
  default boolean favoursTheLane() {
    return true;
  }

  void linkUp(int peer);

  void linkDown(int peer);

  /**
   * Charges the peer for a frame, before anything is spent on decoding it. If this says false, the
   * frame is dropped.
   */
  boolean admit(int peer, int frameBytes);

  /** The message of a frame that has just been admitted. */
  void receive(int peer, Message message);
}
