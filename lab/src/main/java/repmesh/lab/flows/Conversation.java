package repmesh.lab.flows;

/**
 * What really passed between an outside host and one of the carrier's, before any log describes it.
 *
 * @param packets the outside host's: SYNs, datagrams, or for a session those between its handshake
 *     and its close
 * @param packetBytes the size of each of them
 */
record Conversation(
    Course course,
    int source,
    int sourcePort,
    int host,
    int port,
    int packets,
    int packetBytes,
    int millis) {
  /** How it went. */
  enum Course {
    /** A handshake, data both ways and a close. */
    SESSION,
    /** A SYN that a reset answers. */
    REJECTED,
    /** SYNs with no answer. */
    DROPPED,
    /** A SYN that is accepted, and then a reset. */
    HUNG_UP,
    /** A SYN-ACK, for a SYN that somebody forged in the host's name. */
    BACKSCATTER,
    ANSWERED_UDP,
    UNANSWERED_UDP,
    ANSWERED_PING
  }
}
