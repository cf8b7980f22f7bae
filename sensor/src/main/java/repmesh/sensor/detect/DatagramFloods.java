package repmesh.sensor.detect;

import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Prefix;
import repmesh.sensor.read.Flow;
import repmesh.sensor.read.Ports;

/**
 * Finds prefixes that pour UDP or pings on one host. Video, logs and tunnels also go one way, so
 * only the rate tells, and what looks like one of those needs a far higher one.
 */
final class DatagramFloods {
  private static final long PACKETS_PER_SECOND = 20_000;
  private static final int LENIENCE_FOR_STREAMS = 10;
  private static final int LEAST_STREAM_PACKET_BYTES = 1_000;
  private static final int LEAST_STREAM_PACKETS_PER_SECOND = 10;
  private static final int QUIC = 443;
  private static final int NO_COUNT = 0;

  /** Some logs give durations in whole seconds, which would make a shorter burst look faster. */
  private static final long LEAST_TIMED_MILLIS = 3_000;

  private static final class Count extends Recent.Reusable {
    long sinceMillis;
    long startMillis;
    long endMillis;
    long samples;
    long packets;
    int lastPort;
    boolean areTimed;
    final SampledPorts sampledPorts = new SampledPorts();

    /** Left out of {@code packets}, since their samples may be of streams. */
    long excusedPackets;

    @Override
    void reset() {
      samples = 0;
    }
  }

  private final Recent<FloodKey, Count> counts = new Recent<>(FloodKey.ROOM, Count::new, () -> {});

  /** Takes datagrams that are not known to be answered. */
  @Nullable Detection weigh(Prefix suspect, Flow flow, long sinceMillis) {
    if (Ports.isTunnel(flow.port())) {
      return null;
    }
    var key = new FloodKey(suspect, flow.destination().hashCode());
    Count count = counts.use(key, flow.atMillis(), sinceMillis);
    if (count.samples == 0
        || Math.abs(flow.atMillis() - count.sinceMillis) > FloodKey.WINDOW_MILLIS) {
      count.sinceMillis = flow.atMillis();
      count.startMillis = flow.atMillis();
      count.endMillis = flow.atMillis();
      count.samples = 0;
      count.packets = 0;
      count.excusedPackets = 0;
      count.sampledPorts.clear();
      count.areTimed = true;
      count.lastPort = flow.port();
    }
    long packets =
        flow.packets() / (isLikeAStream(flow, count.lastPort) ? LENIENCE_FOR_STREAMS : 1);
    count.startMillis = Math.min(count.startMillis, flow.atMillis() - flow.durationMillis());
    count.endMillis = Math.max(count.endMillis, flow.atMillis());
    count.samples += flow.samples();
    count.packets += packets;
    if (flow.isSampled() && flow.port() != QUIC && packets < flow.packets()) {
      count.sampledPorts.add(flow);
      count.excusedPackets += flow.packets() - packets;
    }
    long total = count.packets + (count.sampledPorts.isSpray() ? count.excusedPackets : 0);
    count.lastPort = flow.port();
    count.areTimed &= flow.durationMillis() >= LEAST_TIMED_MILLIS && !flow.isSampled();
    // Records with no times of their own come in batches, so they may be of the whole window.
    long spanMillis =
        Math.max(count.areTimed ? 0 : FloodKey.WINDOW_MILLIS, count.endMillis - count.startMillis);
    return isFlood(flow.samples(), packets, flow.durationMillis())
            || isFlood(count.samples, total, spanMillis)
        ? key.alarm(count.firstUsedMillis, flow.atMillis())
        : null;
  }

  private static boolean isLikeAStream(Flow flow, int lastPort) {
    // A spray over all ports sends few packets to each. Samples show that only together.
    boolean keepsToItsPort =
        flow.port() == lastPort
            || flow.isSampled()
            || flow.packets()
                >= LEAST_STREAM_PACKETS_PER_SECOND * Math.max(1, flow.durationMillis() / 1000);
    long packetBytes = flow.bytes() / Math.max(1, flow.packets());
    return flow.port() == QUIC
        || (keepsToItsPort
            && !Ports.isPrivileged(flow.port())
            && (packetBytes >= LEAST_STREAM_PACKET_BYTES || flow.bytes() == NO_COUNT));
  }

  private static boolean isFlood(long samples, long packets, long millis) {
    return samples >= FloodKey.LEAST_SAMPLES
        && packets >= FloodKey.LEAST_PACKETS
        && packets >= PACKETS_PER_SECOND * (millis / 1000.0);
  }
}
