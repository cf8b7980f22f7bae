package repmesh.node.net;

import repmesh.core.wire.Wire;

/** Frames keep their order within a priority, and overtake those of a later one. */
enum Priority {
  URGENT,
  PROMPT,
  CAN_WAIT;

  static Priority of(byte[] frame) {
    if (Wire.isUrgent(frame)) {
      return URGENT;
    }
    return Wire.canWait(frame) ? CAN_WAIT : PROMPT;
  }
}
