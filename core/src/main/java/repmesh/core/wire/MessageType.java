package repmesh.core.wire;

import org.jspecify.annotations.Nullable;

/** Every message of the protocol. A frame is a tag byte and a message. No tag is ever reused. */
public enum MessageType {
  // Time: 0 to 9.
  PROBE(0, Urgency.URGENT),
  ECHO(1, Urgency.URGENT),
  RELAYED_PROBE(2, Urgency.URGENT),
  RELAYED_ECHO(3, Urgency.URGENT),

  // Membership: 10 to 19.
  MEMBERSHIP_DIGEST(10, Urgency.PROMPT),
  MEMBERSHIP_UPDATE(11, Urgency.PROMPT),
  ASK_MEMBERSHIP(12, Urgency.PROMPT),
  ASK_PLACES(13, Urgency.PROMPT),
  PLACES(14, Urgency.PROMPT),
  CLOSING(15, Urgency.PROMPT),
  ASK_CLOSING(16, Urgency.PROMPT),

  // Gossip: 20 to 39.
  RELAY(20, Urgency.PROMPT),
  SWEEP(21, Urgency.PROMPT),
  OFFER(22, Urgency.PROMPT),
  PULL(23, Urgency.PROMPT),
  PULLED(24, Urgency.PROMPT),
  ASK_REFILL(25, Urgency.PROMPT),
  REFILL(26, Urgency.BULK),
  ASK_RUN_KEYS(35, Urgency.PROMPT),

  // Writing a log: 40 to 49.
  STORE(40, Urgency.PROMPT),
  RECEIPT(41, Urgency.PROMPT),
  ASK_RECEIPT(44, Urgency.PROMPT),
  ASK_END(42, Urgency.PROMPT),
  LOG_END(43, Urgency.PROMPT),
  FORWARD(46, Urgency.PROMPT),
  ASK_FINAL(49, Urgency.PROMPT),

  // Final heads, reads and repair: 50 to 69.
  CHECKPOINT(50, Urgency.PROMPT),
  ASK_CHECKPOINT(51, Urgency.PROMPT),
  ASK_PROOF(52, Urgency.PROMPT),
  PROOF(53, Urgency.BULK),
  ASK_MARK(54, Urgency.PROMPT),
  MARK(55, Urgency.PROMPT),

  // Ceilings: 110 to 119.
  ASK_CEILING(110, Urgency.PROMPT),
  CEILING(111, Urgency.PROMPT),

  // Explanations: 70 to 79.
  ASK_SCAN(70, Urgency.PROMPT),
  SCANNED(71, Urgency.BULK),

  // Certification: 80 to 89.
  CLAIM(80, Urgency.URGENT),
  ASK_CLAIMS(81, Urgency.URGENT),
  CLAIMS(82, Urgency.URGENT),
  ASK_CERTIFICATES(83, Urgency.URGENT),
  CERTIFICATE(84, Urgency.URGENT),
  ASK_SIGNED_CLAIM(85, Urgency.URGENT),

  // Late outcomes: 100 to 109.
  ASK_FINDS(100, Urgency.PROMPT),
  FINDS(101, Urgency.BULK),

  // Policy: 90 to 99.
  POLICY_DIGEST(90, Urgency.PROMPT),
  ASK_POLICY(91, Urgency.PROMPT),
  POLICY_CHANGES(92, Urgency.PROMPT);

  /** Names the protocol in the TLS handshake. New messages and fields do not change it. */
  public static final String PROTOCOL = "repmesh/23";

  public static final int MAX_FRAME_BYTES = 8 << 20;

  /** More urgent frames overtake others, and a node that is short of CPU drops the bulk. */
  public enum Urgency {
    URGENT,
    PROMPT,
    BULK
  }

  private static final @Nullable MessageType[] BY_TAG = new MessageType[256];

  static {
    for (MessageType type : values()) {
      BY_TAG[type.tag] = type;
    }
  }

  private final int tag;
  private final Urgency urgency;

  MessageType(int tag, Urgency urgency) {
    this.tag = tag;
    this.urgency = urgency;
  }

  /** Null for a message of a later version, which is skipped. */
  public static @Nullable MessageType of(byte[] frame) {
    return frame.length == 0 ? null : BY_TAG[frame[0] & 0xff];
  }

  public int tag() {
    return tag;
  }

  public Urgency urgency() {
    return urgency;
  }

  /** Whether it may be large, and is replaced or asked for again within seconds if it is late. */
  public boolean isPerishable() {
    return urgency == Urgency.BULK || this == CLAIM || this == CLAIMS || this == CERTIFICATE;
  }
}
