package repmesh.sensor.read;

import static repmesh.sensor.read.Packets.ACK;
import static repmesh.sensor.read.Packets.FIN;
import static repmesh.sensor.read.Packets.PSH;
import static repmesh.sensor.read.Packets.RST;
import static repmesh.sensor.read.Packets.SYN;

import java.time.ZoneId;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.Prefix;
import repmesh.sensor.read.Flow.Fate;

/**
 * nfdump's records. Each is one direction of a flow, and does not say which. So no flow from here
 * is completed.
 */
final class NfdumpReader implements LogReader {
  private static final int MAX_SYNS = 3;
  private static final int MAX_SYN_BYTES = 80;
  private static final int FIRST_EPHEMERAL_PORT = 32_768;

  /** Bare packets that follow a SYN sooner than this are no retries: it was answered. */
  private static final int LEAST_RETRY_MILLIS = 400;

  private final NfdumpLayouts layouts = new NfdumpLayouts();
  private final Times times;

  NfdumpReader(ZoneId localZone) {
    times = new Times(localZone);
  }

  @Override
  public boolean read(String line, Consumer<Sighting> out) {
    return layouts.read(line.strip(), row -> record(row, out));
  }

  @Override
  public @Nullable String header() {
    return layouts.header();
  }

  private void record(Row row, Consumer<Sighting> out) {
    long startMillis = times.millis(row, "ts");
    long endMillis =
        row.find("te") != null && row.find("td") == null
            ? times.millis(row, "te")
            : startMillis + row.millis("td");
    long durationMillis = Math.max(0, endMillis - startMillis);
    Prefix source = row.address("sa");
    Prefix destination = row.address("da");
    String protocol = row.text("pr");
    boolean isTcp = protocol.equals("TCP") || protocol.equals("6");
    boolean hasPorts = isTcp || protocol.equals("UDP") || protocol.equals("17");
    int sourcePort = hasPorts ? row.port("sp") : 0;
    int port = hasPorts ? row.port("dp") : 0;
    long packets = row.count("ipkt");
    long bytes = row.count("ibyt");
    String letters = row.find("flg");
    Fate fate;
    if (!isTcp) {
      fate = Packets.isAnswer(sourcePort, port) ? null : Fate.ONE_WAY;
    } else if (letters == null) {
      fate = bySize(sourcePort, port, packets, bytes, durationMillis);
    } else {
      int flags = Packets.flags(letters);
      // A handshake and whatever follows it are never one packet.
      if (has(flags, SYN | ACK) && packets > 1) {
        boolean wentOn = (flags & (PSH | FIN)) != 0;
        out.accept(
            new HalfSession(
                endMillis, durationMillis, source, sourcePort, destination, port, wentOn));
      }
      fate = byFlags(flags, sourcePort > port);
    }
    if (fate != null) {
      out.accept(
          new Flow(endMillis, source, destination, port, fate, packets, bytes, durationMillis));
    }
  }

  /**
   * Only a client sends a SYN and no ACK. Otherwise the client is the side with the higher port.
   */
  private static @Nullable Fate byFlags(int flags, boolean hasHigherPort) {
    if (!has(flags, SYN)) {
      return null;
    }
    if (!has(flags, ACK)) {
      return has(flags, RST) ? Fate.ABORTED : Fate.REFUSED;
    }
    if (!hasHigherPort) {
      return null;
    }
    if ((flags & (PSH | FIN)) != 0) {
      return Fate.CLAIMED;
    }
    return has(flags, RST) ? Fate.ABORTED : null;
  }

  private static @Nullable Fate bySize(
      int sourcePort, int port, long packets, long bytes, long millis) {
    if (sourcePort <= port || port >= FIRST_EPHEMERAL_PORT) {
      return null;
    }
    if (packets > MAX_SYNS || bytes > packets * MAX_SYN_BYTES) {
      return Fate.CLAIMED;
    }
    return packets > 1 && millis < LEAST_RETRY_MILLIS ? Fate.ABORTED : Fate.REFUSED;
  }

  private static boolean has(int flags, int all) {
    return (flags & all) == all;
  }
}
