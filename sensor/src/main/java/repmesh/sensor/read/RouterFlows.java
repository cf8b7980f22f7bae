package repmesh.sensor.read;

import static repmesh.sensor.read.Packets.ACK;
import static repmesh.sensor.read.Packets.FIN;
import static repmesh.sensor.read.Packets.PSH;
import static repmesh.sensor.read.Packets.RST;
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
  private static final int BARE_SYN_BYTES = 44;
  private static final int V6_EXTRA_BYTES = 20;

  /** Bare packets that follow a SYN sooner than this are no retries: it was answered. */
  private static final int LEAST_RETRY_MILLIS = 400;

  private static final int BLANKS_BEFORE_CAVEAT = 20;
  static final int LEAST_FLOOD_PACKETS = 1_000;

  /** From this rate on, hardly any connection has both its first and its last packet sampled. */
  private static final int LEAST_TELLING_RATE = 8;

  private static final int LEAST_WHOLE_SESSIONS = 5;
  private static final int OTHERS_PER_WHOLE_SESSION = 8;

  private static final long LONGEST_ACTIVE_TIMEOUT_MILLIS = 30 * 60_000;

  private final Sampling sampling;
  private final Consumer<String> caveats;
  private final SeenFlows seen;
  private final int exporter;
  private final Proportion wholeAmongSampled = new Proportion();
  private long flaglessInARow;
  private long typelessInARow;
  private boolean sendsFirstFlagsOnly;

  /** {@code statedRate} is for records that state none. */
  public RouterFlows(int statedRate, Consumer<String> caveats) {
    this(statedRate, new SeenFlows(), SeenFlows.UNKNOWN_EXPORTER, caveats);
  }

  /** For one of several exporters, each with its own number, that may see the same packets. */
  public RouterFlows(int statedRate, SeenFlows seen, int exporter, Consumer<String> caveats) {
    this.seen = seen;
    this.exporter = exporter;
    sampling = new Sampling(statedRate, caveats);
    this.caveats = caveats;
  }

  public void read(RouterRecord stated, Consumer<Sighting> out) {
    read(stated, exporter, out);
  }

  /** Exporters with the same {@code device} share their interfaces. */
  public void read(RouterRecord stated, int device, Consumer<Sighting> out) {
    RouterRecord record = samplesWholeFlows(stated) ? stated.unsampled() : stated;
    if (record.packets() == 0 && record.flags() == 0) {
      caveats.accept("records that count no packets, such as a firewall's events, say nothing");
      return;
    }
    if (record.hidesFlows()) {
      caveats.accept(
          "attacks within tunnels are missed where a record shows only the outer header; export the inner one too, or sample longer headers");
    }
    Fate fate = fate(record);
    // A handshake and whatever follows it are never one packet.
    if (record.protocol() == RouterRecord.TCP
        && has(record.flags(), SYN | ACK)
        && samples(record) > 1
        && !record.isTunnelled()) {
      out.accept(
          new HalfSession(
              record.endMillis(),
              record.durationMillis(),
              record.source(),
              record.sourcePort(),
              record.destination(),
              record.port(),
              (record.flags() & (PSH | FIN)) != 0,
              startOf(record)));
    }
    if (fate != null) {
      Flow scaled = estimate(record, fate);
      // A reply accuses nobody, so it takes no room from the flows that could.
      Flow news = fate == Fate.REPLY ? scaled : seen.add(record, device, scaled);
      if (news != null && !mayBeASynAck(record, news)) {
        Flow marked = !news.fate().isFailure() && mayBeInduced(record) ? news.induced() : news;
        seen.copies().passLoginOnce(markedIfUntimed(record, marked), record.sourcePort(), out);
      }
    }
  }

  /** A stranger chooses its own port, so only the source's can show that the source is a client. */
  private static boolean mayBeInduced(RouterRecord record) {
    if (record.wrapping() == RouterRecord.Wrapping.TUNNEL
        || Ports.isUsualForServices(record.sourcePort())) {
      return true;
    }
    return record.protocol() == RouterRecord.TCP
        && (record.flags() == 0
            ? record.packets() == 0 || meanBytes(record) <= MAX_SYN_BYTES
            : !has(record.flags(), PSH));
  }

  /** The flow with its counts as they were on the wire, as far as the record shows them. */
  private Flow estimate(RouterRecord record, Fate fate) {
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
                Math.max(0, record.durationMillis()))
            .withPayload(!has(record.flags(), SYN | ACK) || has(record.flags(), PSH));
    if (record.durationMillis() < 0 || hasLostItsEnd(record, fate)) {
      flow = flow.untimed(LONGEST_ACTIVE_TIMEOUT_MILLIS, caveats);
    }
    Flow scaled =
        switch (record.sampling()) {
          case Sampling.UNSTATED -> sampling.estimate(flow);
          case Sampling.EACH_PACKET -> Sampling.scaled(flow, Sampling.UNKNOWN_RATE, 1);
          default -> Sampling.scaled(flow, record.sampling(), record.sampling());
        };
    if (scaled.isTooLargeForAnInstant()) {
      scaled = scaled.untimed(LONGEST_ACTIVE_TIMEOUT_MILLIS, caveats);
    }
    if (record.mayWrap()) {
      // A rate that is only guessed from the counts shows nothing if it divides a wrap too.
      boolean isSure =
          record.statesRate() || sampling.isStated() || Integer.bitCount(scaled.sampling()) > 1;
      scaled = scaled.unwrapped(isSure ? scaled.sampling() : 1, caveats);
    }
    return scaled;
  }

  /**
   * nfcapd 1.8 ends each of a firewall's records at its start, but a session takes a round trip.
   */
  private boolean hasLostItsEnd(RouterRecord record, Fate fate) {
    return exporter == SeenFlows.UNKNOWN_EXPORTER
        && record.durationMillis() == 0
        && fate.isSession()
        && samples(record) > 1;
  }

  private static Flow markedIfUntimed(RouterRecord record, Flow flow) {
    return record.durationMillis() < 0 && flow.isOneTry()
        ? flow.lastPart(Flow.LONGEST_LOGGED_MILLIS, 1)
        : flow;
  }

  private HalfSession.@Nullable Start startOf(RouterRecord record) {
    return exporter == SeenFlows.UNKNOWN_EXPORTER
            || record.statedEndMillis() == 0
            || record.durationMillis() < 0
        ? null
        : new HalfSession.Start(exporter, record.statedEndMillis() - (int) record.durationMillis());
  }

  /** A flood's victim answers forged SYNs with packets of a SYN's size, at any port. */
  private boolean mayBeASynAck(RouterRecord record, Flow flow) {
    return record.flags() == 0
        && flow.fate() == Fate.REFUSED
        && flow.samples() < LEAST_FLOOD_PACKETS
        && !Ports.isUsualForServices(record.port())
        && seen.copies().keepsToItsPort(flow, record.sourcePort());
  }

  /**
   * NetFlow v9 states a rate of flows as it does one of packets. Their counts are not to be scaled.
   */
  private boolean samplesWholeFlows(RouterRecord record) {
    if (record.sampling() < LEAST_TELLING_RATE) {
      return false;
    }
    if (record.protocol() == RouterRecord.TCP && has(record.flags(), ACK)) {
      wholeAmongSampled.add(has(record.flags(), SYN | FIN) && record.packets() > MAX_SYNS);
    }
    boolean doesSo =
        wholeAmongSampled.hits()
            >= LEAST_WHOLE_SESSIONS + wholeAmongSampled.misses() / OTHERS_PER_WHOLE_SESSION;
    if (doesSo) {
      caveats.accept("whole sessions come, so the stated rate is taken to be one of flows");
    }
    return doesSo;
  }

  /** Other protocols are tunnels and routing, whose speed says nothing. */
  private @Nullable Fate fate(RouterRecord record) {
    return switch (record.protocol()) {
      case RouterRecord.TCP -> ofTcp(record);
      case RouterRecord.UDP ->
          Ports.isDatagramAnswer(
                  record.sourcePort(), record.port(), record.packets(), record.bytes())
              ? null
              : Fate.ONE_WAY;
      case RouterRecord.ICMP, RouterRecord.ICMP6 -> ofIcmp(record);
      default -> null;
    };
  }

  private @Nullable Fate ofIcmp(RouterRecord record) {
    int type = Packets.icmpType(record.sourcePort(), record.port());
    typelessInARow = type == 0 ? typelessInARow + 1 : 0;
    if (typelessInARow == BLANKS_BEFORE_CAVEAT
        || (type == 0 && samples(record) >= LEAST_FLOOD_PACKETS)) {
      caveats.accept(
          "ICMP of type 0, or of no type, may be a reflector's answers and accuses nobody; to find ping floods, export the type");
    }
    return Packets.isPing(type) ? Fate.ONE_WAY : null;
  }

  private @Nullable Fate ofTcp(RouterRecord record) {
    flaglessInARow = record.flags() == 0 ? flaglessInARow + 1 : 0;
    if (flaglessInARow == BLANKS_BEFORE_CAVEAT) {
      caveats.accept("the records have no TCP flags, so tries are told from sessions by size");
    }
    if (Ports.isFtpData(record.sourcePort(), record.port())) {
      return null;
    }
    boolean isSampled = record.statesRate() ? record.sampling() != 1 : sampling.isSampled();
    Fate fate =
        record.flags() == 0
            ? bySize(record, isSampled)
            : (record.flags() & (SYN | ACK | RST | PSH | FIN)) == SYN
                ? ofSynAlone(record)
                : byFlags(record);
    // Among samples, every packet that is no SYN speaks for its sender.
    return isSampled && (fate == null || fate == Fate.ABORTED || fate == Fate.REPLY)
        ? Fate.PARTIAL
        : fate;
  }

  /**
   * RouterOS exports the flags of a flow's first packet, so there only sizes tell what followed.
   */
  private @Nullable Fate ofSynAlone(RouterRecord record) {
    long samples = samples(record);
    if (samples <= 1) {
      return Fate.REFUSED;
    }
    long size = meanBytes(record);
    boolean areAlike = record.bytes() % record.packets() == 0;
    if (areAlike
        && (samples >= LEAST_FLOOD_PACKETS
            || (size <= MAX_SYN_BYTES && size % Integer.BYTES == 0))) {
      return Fate.REFUSED;
    }
    if (size > MAX_SYN_BYTES) {
      if (samples < MAX_SYNS) {
        return Fate.REFUSED; // A SYN may carry data.
      }
      sendsFirstFlagsOnly = true;
      caveats.accept(
          "some records have only their first packet's TCP flags, so tries are told from sessions by size");
      return Fate.CLAIMED;
    }
    if (!sendsFirstFlagsOnly) {
      return Fate.REFUSED;
    }
    // Slow, small packets may be retries whose options change, or an idle session.
    return samples < MAX_SYNS
        ? Fate.ABORTED
        : record.durationMillis() >= samples * 1_000 ? null : Fate.CLAIMED;
  }

  private static long meanBytes(RouterRecord record) {
    return record.bytes() / record.packets() - (record.source().v6() ? V6_EXTRA_BYTES : 0);
  }

  /** With these sizes of options a packet is a SYN. One of 40, 52 or 64 bytes may be a bare ACK. */
  static boolean areSyns(RouterRecord record) {
    long size = meanBytes(record);
    return record.bytes() % record.packets() == 0
        && (size == BARE_SYN_BYTES || size == 48 || size == 60);
  }

  /**
   * Only a client sends a SYN and no ACK. Otherwise the ports tell. That is a guess, so unless the
   * source's port is a known service's, its session still speaks for it.
   */
  private static @Nullable Fate byFlags(RouterRecord record) {
    Fate fate = Packets.fate(record.flags(), 0);
    if (has(record.flags(), SYN | ACK) && !Ports.isClient(record.sourcePort(), record.port())) {
      return fate == Fate.CLAIMED && !Ports.isUsualForServices(record.sourcePort())
          ? Fate.REPLY
          : null;
    }
    return fate;
  }

  private @Nullable Fate bySize(RouterRecord record, boolean isSampled) {
    if (!Ports.isClient(record.sourcePort(), record.port()) || Ports.isEphemeral(record.port())) {
      // A server whose SYN-ACKs go to all ports looks like a scanner at those below its own.
      return isSampled || Ports.isEphemeral(record.sourcePort()) ? null : Fate.REPLY;
    }
    long samples = samples(record);
    long size = meanBytes(record);
    if (size == BARE_SYN_BYTES && !Ports.isUsualForServices(record.port())) {
      return Fate.ONE_WAY; // A flood's victim answers forged SYNs with that size, at any port.
    }
    boolean areSyns = areSyns(record);
    if (isSampled || samples < record.packets()) {
      return areSyns
          ? Fate.REFUSED
          : samples > MAX_SYNS && size > MAX_SYN_BYTES ? Fate.CLAIMED : Fate.PARTIAL;
    }
    if (samples > MAX_SYNS) {
      // A short session's mean size can be that of a SYN, but it is neither as slow as retries nor
      // as long as a flood.
      boolean areRetries = record.durationMillis() >= samples * 1_000;
      return areSyns && (areRetries || samples >= LEAST_FLOOD_PACKETS)
          ? Fate.REFUSED
          : Fate.CLAIMED;
    }
    if (size > MAX_SYN_BYTES) {
      return samples == MAX_SYNS ? Fate.CLAIMED : Fate.PARTIAL;
    }
    if (areSyns) {
      return Fate.REFUSED;
    }
    // It may as well be a keep-alive, so it counts only in a pattern that no client has.
    return samples > 1 && record.durationMillis() < LEAST_RETRY_MILLIS
        ? Fate.ABORTED
        : Fate.ONE_WAY;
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
