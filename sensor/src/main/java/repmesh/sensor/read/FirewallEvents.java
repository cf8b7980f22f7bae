package repmesh.sensor.read;

import org.jspecify.annotations.Nullable;

/** What a record means that a firewall has marked with an event (IANA's element 233). */
public final class FirewallEvents {
  private static final int CREATED = 1;
  private static final int DENIED = 3;

  // The reasons that an ASA gives.
  private static final int BY_INGRESS_RULE = 1_001;
  private static final int BY_EGRESS_RULE = 1_002;
  private static final int NO_SYN = 1_004;

  private static final int V4_SYN_BYTES = 60;
  private static final int V6_SYN_BYTES = 80;

  private FirewallEvents() {}

  /** The record as a router would have exported it, or null if it shows no try and no session. */
  public static @Nullable RouterRecord apply(RouterRecord record, long event, long reason) {
    if (event == CREATED && record.packets() + record.flags() > 0) {
      return null; // That is only its first packet. Its outcome comes later.
    }
    if (event != DENIED) {
      return record;
    }
    if (reason == NO_SYN) {
      return null; // The late packets of a session that the firewall has forgotten.
    }
    if (record.packets() > 0) {
      return record;
    }
    // A denial is of one packet. With no reason given, it may be a server's late answer.
    boolean isTcp = record.protocol() == RouterRecord.TCP;
    boolean isSyn = isTcp && (reason == BY_INGRESS_RULE || reason == BY_EGRESS_RULE);
    boolean mayBeAnAnswer =
        isTcp
            ? !isSyn && !Ports.isClient(record.sourcePort(), record.port())
            : Ports.sendsLargeAnswers(record.sourcePort());
    if (record.flags() == 0 && mayBeAnAnswer) {
      return null;
    }
    return record.withPacket(
        record.flags() == 0 && isSyn ? Packets.SYN : record.flags(),
        record.source().v6() ? V6_SYN_BYTES : V4_SYN_BYTES);
  }
}
