package repmesh.sensor.read;

import static repmesh.sensor.read.Packets.ACK;
import static repmesh.sensor.read.Packets.FIN;
import static repmesh.sensor.read.Packets.PSH;
import static repmesh.sensor.read.Packets.RST;
import static repmesh.sensor.read.Packets.SYN;

/**
 * nProbe counts the answers in elements 23 and 24, and then has the flags of both directions in
 * element 6. Routers count the same packets there, on their way out. With no such count, only one
 * packet that is both a SYN and a reset shows it.
 */
public final class MergedFlags {
  private MergedFlags() {}

  /** The record with its source's own flags, if all that the source sent was SYNs. */
  public static RouterRecord apply(RouterRecord record, long outPackets, long outBytes) {
    if (record.protocol() != RouterRecord.TCP
        || (record.flags() & (SYN | ACK | PSH | FIN)) != (SYN | ACK)) {
      return record;
    }
    boolean isOnePacket = record.packets() == 1;
    boolean hasAnswers =
        (outPackets > 0 && outPackets != record.packets())
            || (outPackets > 0 && outBytes > 0 && outBytes != record.bytes())
            || (isOnePacket && (record.flags() & RST) != 0);
    // A flood's victim sends SYN-ACKs and gets resets, which merge to the same flags.
    boolean isClient =
        Ports.isClient(record.sourcePort(), record.port())
            && (Ports.isUsualForServices(record.port()) || Ports.isEphemeral(record.sourcePort()));
    return hasAnswers && isClient && (isOnePacket || RouterFlows.areSyns(record))
        ? record.withFlags(SYN)
        : record;
  }
}
