package repmesh.node.net;

import repmesh.core.wire.Wire;

/**
 * Frames keep their order within a priority, and one that is prompt overtakes those that can wait.
 */
enum Priority {
  PROMPT,
  CAN_WAIT;

  static Priority of(byte[] frame) {
    return Wire.canWait(frame) ? CAN_WAIT : PROMPT;
  }
}
