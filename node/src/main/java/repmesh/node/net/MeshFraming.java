package repmesh.node.net;

import repmesh.mesh.wire.MessageType;

/** The frames of {@link MessageType}. */
public final class MeshFraming implements Framing {
  @Override
  public String protocol() {
    return MessageType.PROTOCOL;
  }

  @Override
  public Priority priorityOf(byte[] frame) {
    MessageType type = MessageType.of(frame);
    return switch (type == null ? MessageType.Urgency.PROMPT : type.urgency()) {
      case URGENT -> Priority.URGENT;
      case PROMPT -> Priority.PROMPT;
      case BULK -> Priority.CAN_WAIT;
    };
  }

  @Override
  public String kindOf(byte[] frame) {
    return String.valueOf(MessageType.of(frame));
  }
}
