package repmesh.node.net;

import org.jspecify.annotations.Nullable;

/**
 * What is known of one reporter across its links. There is at most one for each in the directory.
 */
final class Peer {
  /** An honest peer takes minutes to owe this much. */
  private static final int CREDIT_BYTES = 64 << 10;

  final int number;

  /** Frames for its link, or for the link that is being dialled. */
  final Outbox outbox;

  /** The link that the core knows of. */
  @Nullable Link link;

  /** The last serial given out when {@link #link} came up. */
  long linkedAtSerial;

  /** Our dial in flight. */
  @Nullable Link dial;

  /** Its dial, which has lost to ours and is left open until ours is answered. */
  @Nullable Link rival;

  /** How many frames its outbox had been given when the dial began. They are lost if it fails. */
  long framesAtDial;

  /** Whether an urgent frame was queued since the dial began. */
  boolean urgent;

  /** How long the next dial waits for it. A peer that was too slow is given longer. */
  int handshakeTicks = Link.HANDSHAKE_TICKS;

  boolean awaitsFlush;

  /** Ticks since the outbox was last seen empty. */
  int backlogTicks;

  /** The price of what was read from it and never reached the core. A new link forgives nothing. */
  long debtBytes;

  Peer(int number, Traffic traffic) {
    this.number = number;
    this.outbox = new Outbox(traffic);
  }

  boolean mustPay() {
    return debtBytes >= CREDIT_BYTES;
  }

  /** How much memory its outbox has tied up, and for how long. */
  long burden() {
    return outbox.bytes() * (backlogTicks + 1);
  }
}
