package repmesh.sensor.read;

import static repmesh.sensor.read.Packets.ACK;
import static repmesh.sensor.read.Packets.FIN;
import static repmesh.sensor.read.Packets.PSH;
import static repmesh.sensor.read.Packets.SYN;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import repmesh.sensor.read.Flow.Fate;

/**
 * What a router's records mean. Each is one direction of a flow, and does not say which. So no flow
 * from here is completed.
 */
public final class RouterFlows {
  private static final int MAX_SYNS = 3;
  private static final int MAX_SYN_BYTES = 80;
  private static final int V6_EXTRA_BYTES = 20;

  /** Bare packets that follow a SYN sooner than this are no retries: it was answered. */
  private static final int LEAST_RETRY_MILLIS = 400;

  private static final int FLAGLESS_BEFORE_CAVEAT = 20;
  private static final int LEAST_STREAM_PACKETS = 20;
  private static final long LONGEST_ACTIVE_TIMEOUT_MILLIS = 30 * 60_000;

  private final Sampling sampling;
  private final Consumer<String> caveats;
  private long flaglessInARow;

  /** {@code statedRate} is for records that state none. */
  public RouterFlows(int statedRate, Consumer<String> caveats) {
    sampling = new Sampling(statedRate, caveats);
    this.caveats = caveats;
  }

  public void read(RouterRecord record, Consumer<Sighting> out) {
    if (record.packets() == 0 && record.flags() == 0) {
      caveats.accept("records that count no packets, such as a firewall's events, say nothing");
      return;
    }
    Fate fate = fate(record);
    // A handshake and whatever follows it are never one packet.
    if (record.protocol() == RouterRecord.TCP
        && has(record.flags(), SYN | ACK)
        && samples(record) > 1) {
      out.accept(
          new HalfSession(
              record.endMillis(),
              Math.max(0, record.durationMillis()),
              record.source(),
              record.sourcePort(),
              record.destination(),
              record.port(),
              (record.flags() & (PSH | FIN)) != 0));
    }
    if (fate != null) {
      var flow =
          new Flow(
              record.endMillis(),
              record.source(),
              record.destination(),
              record.protocol() == RouterRecord.TCP || record.protocol() == RouterRecord.UDP
                  ? record.port()
                  : 0,
              fate,
              record.packets(),
              record.bytes(),
              durationMillis(record, fate));
      out.accept(
          record.statesRate()
              ? Sampling.scaled(flow, record.sampling(), record.sampling())
              : sampling.estimate(flow));
    }
  }

  /** Only its rate tells a flood from a long call, so one of unknown length is taken to be slow. */
  private long durationMillis(RouterRecord record, Fate fate) {
    if (record.durationMillis() >= 0
        || fate != Fate.ONE_WAY
        || record.packets() < LEAST_STREAM_PACKETS) {
      return Math.max(0, record.durationMillis());
    }
    caveats.accept("some records lack a start or an end, so UDP floods in them may be missed");
    return LONGEST_ACTIVE_TIMEOUT_MILLIS;
  }

  /** Other protocols are tunnels and routing, whose speed says nothing. */
  private @Nullable Fate fate(RouterRecord record) {
    return switch (record.protocol()) {
      case RouterRecord.TCP -> ofTcp(record);
      case RouterRecord.UDP ->
          Ports.isDatagramAnswer(record.sourcePort(), record.port()) ? null : Fate.ONE_WAY;
      case RouterRecord.ICMP, RouterRecord.ICMP6 ->
          Packets.isPing(record.port() >> 8) ? Fate.ONE_WAY : null;
      default -> null;
    };
  }

  private @Nullable Fate ofTcp(RouterRecord record) {
    flaglessInARow = record.flags() == 0 ? flaglessInARow + 1 : 0;
    if (flaglessInARow == FLAGLESS_BEFORE_CAVEAT) {
      caveats.accept("the records have no TCP flags, so tries are told from sessions by size");
    }
    if (Ports.isFtpData(record.sourcePort(), record.port())) {
      return null;
    }
    boolean isSampled = record.statesRate() ? record.sampling() > 1 : sampling.isSampled();
    Fate fate =
        record.flags() == 0
            ? bySize(record, isSampled)
            : byFlags(record.flags(), record.sourcePort() > record.port());
    // Among samples, every packet that is no SYN speaks for its sender.
    return isSampled && (fate == null || fate == Fate.ABORTED) ? Fate.PARTIAL : fate;
  }

  /**
   * Only a client sends a SYN and no ACK. Otherwise the client is the side with the higher port.
   */
  private static @Nullable Fate byFlags(int flags, boolean hasHigherPort) {
    return has(flags, SYN | ACK) && !hasHigherPort ? null : Packets.fate(flags, 0);
  }

  private @Nullable Fate bySize(RouterRecord record, boolean isSampled) {
    if (record.sourcePort() <= record.port() || Ports.isEphemeral(record.port())) {
      // A server whose SYN-ACKs go to all ports looks like a scanner at those below its own.
      return isSampled || Ports.isEphemeral(record.sourcePort()) ? null : Fate.REPLY;
    }
    long samples = samples(record);
    long size = record.bytes() / record.packets() - (record.source().v6() ? V6_EXTRA_BYTES : 0);
    // With these sizes of options a packet is a SYN. One of 40, 52 or 64 bytes may be a bare ACK.
    boolean areSyns =
        record.bytes() % record.packets() == 0 && (size == 44 || size == 48 || size == 60);
    if (isSampled || samples < record.packets()) {
      return areSyns
          ? Fate.REFUSED
          : samples > MAX_SYNS && size > MAX_SYN_BYTES ? Fate.CLAIMED : Fate.PARTIAL;
    }
    if (samples > MAX_SYNS) {
      // A short session's mean size can be that of a SYN, but it is neither as slow as retries nor
      // as long as a flood.
      boolean areRetries = record.durationMillis() >= samples * 1_000;
      return areSyns && (areRetries || samples >= 1_000) ? Fate.REFUSED : Fate.CLAIMED;
    }
    if (size > MAX_SYN_BYTES) {
      return samples == MAX_SYNS ? Fate.CLAIMED : Fate.PARTIAL;
    }
    return samples > 1 && !areSyns && record.durationMillis() < LEAST_RETRY_MILLIS
        ? Fate.ABORTED
        : Fate.REFUSED;
  }

  private long samples(RouterRecord record) {
    return record.statesRate()
        ? record.packets()
        : record.packets()
            / sampling.appliedRate(
                record.packets(), record.bytes(), Math.max(0, record.durationMillis()));
  }

  private static boolean has(int flags, int all) {
    return (flags & all) == all;
  }
}
