package repmesh.node.net;

/** What the links know of a protocol. A frame may be empty, or of an unknown kind. */
public interface Framing {
  /** Names the protocol in the TLS handshake. */
  String protocol();

  Priority priorityOf(byte[] frame);

  /** For metrics, and only of frames that this node has made. */
  String kindOf(byte[] frame);

  /** Whether the link that carries it is to be read first when the node is short of CPU. */
  default boolean hasAnUrgentAnswer(byte[] frame) {
    return false;
  }

  /** Whether a dial that it needs goes before others. */
  default boolean dialsFirst(byte[] frame) {
    return priorityOf(frame) != Priority.CAN_WAIT;
  }
}
