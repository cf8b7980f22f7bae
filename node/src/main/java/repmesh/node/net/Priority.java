package repmesh.node.net;

import repmesh.core.wire.MessageType;

/** Frames keep their order within a priority, and overtake those of a later one. */
public enum Priority {
  URGENT,
  PROMPT,
  CAN_WAIT;

  /** A frame may be empty, or of an unknown kind. */
  static Priority of(byte[] frame) {
    MessageType type = MessageType.of(frame);
    return switch (type == null ? MessageType.Urgency.PROMPT : type.urgency()) {
      case URGENT -> URGENT;
      case PROMPT -> PROMPT;
      case BULK -> CAN_WAIT;
    };
  }
}
