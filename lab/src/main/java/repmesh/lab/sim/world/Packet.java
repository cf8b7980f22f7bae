package repmesh.lab.sim.world;

import repmesh.core.wire.Message;

/** What a link carries. */
sealed interface Packet {
  /** Of the second core. It has no size unless it travelled as bytes. */
  record Decoded(Message message, int bytes) implements Packet {}

  /** Of the third core. */
  record Encoded(byte[] frame) implements Packet {}
}
