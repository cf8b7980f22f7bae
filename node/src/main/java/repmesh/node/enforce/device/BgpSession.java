package repmesh.node.enforce.device;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.List;
import repmesh.node.config.Neighbour;

/** One session with a BGP peer. No call waits long for the peer. */
final class BgpSession {
  private static final int KEEPALIVES_PER_HOLD = 4;
  private static final int READS_PER_CALL = 64;

  private final Bgp.Kind kind;
  private final Blackholes blackholes;
  private final BgpConnection connection = new BgpConnection();
  private final ByteBuf input = Unpooled.buffer();
  private BgpInput.Offers offers = new BgpInput.Offers(List.of(), false);
  private long holdMillis;
  private long heardMillis;
  private long keepAliveAtMillis;
  private boolean established;

  /** {@code blackholes} hears of the peer's routes. */
  BgpSession(Bgp.Kind kind, Blackholes blackholes) {
    this.kind = kind;
    this.blackholes = blackholes;
  }

  void establish(Neighbour peer, int holdSeconds, int restartSeconds) throws IOException {
    holdMillis = holdSeconds * 1000L;
    connection.connect(peer);
    send(Bgp.open(kind, peer.as(), holdSeconds, restartSeconds));
    long deadlineMillis = Uptime.millis() + BgpConnection.PATIENCE_MILLIS;
    while (!established) {
      if (Uptime.millis() > deadlineMillis || !read(deadlineMillis - Uptime.millis())) {
        throw BgpConnection.silence();
      }
    }
  }

  /** A peer may end the session over a family that it has not offered. */
  boolean takes(boolean v6) {
    return offers.families().contains(Bgp.family(v6) << 16 | kind.number());
  }

  void send(byte[] message) throws IOException {
    connection.send(message);
  }

  /** Listens, and shows that this end is alive. Returns when to call again at the latest. */
  long tend() throws IOException {
    int reads = 0;
    while (reads < READS_PER_CALL && read(0)) {
      reads++;
    }
    long nowMillis = Uptime.millis();
    if (holdMillis == 0) {
      return reads > 0 ? nowMillis : Long.MAX_VALUE;
    }
    if (nowMillis - heardMillis > holdMillis) {
      throw new IOException("it has been silent for the whole hold time");
    }
    if (nowMillis >= keepAliveAtMillis) {
      keepAliveAtMillis = nowMillis + holdMillis / KEEPALIVES_PER_HOLD;
      send(Bgp.keepAlive());
    }
    return reads > 0 ? nowMillis : keepAliveAtMillis;
  }

  /** Sends no notification, since one would make the peer drop the routes. */
  void close() {
    connection.close();
  }

  /** Returns whether anything came, so that more may follow. */
  private boolean read(long withinMillis) throws IOException {
    byte[] bytes = connection.receive(withinMillis);
    if (bytes == null) {
      return false;
    }
    heardMillis = Uptime.millis();
    input.discardReadBytes().writeBytes(bytes);
    while (input.readableBytes() >= Bgp.HEADER_BYTES) {
      int start = input.readerIndex();
      int length = input.getUnsignedShort(start + 16);
      if (input.getLong(start) != -1 || length < Bgp.HEADER_BYTES || length > Bgp.LONGEST_BYTES) {
        throw new IOException("what answers there does not speak BGP");
      }
      if (input.readableBytes() < length) {
        break;
      }
      int type = input.skipBytes(Bgp.HEADER_BYTES - 1).readByte();
      try {
        take(type, input.readSlice(length - Bgp.HEADER_BYTES));
      } catch (IndexOutOfBoundsException e) {
        throw new IOException("it sent a malformed message", e);
      }
    }
    return true;
  }

  private void take(int type, ByteBuf body) throws IOException {
    switch (type) {
      case Bgp.OPEN -> {
        holdMillis = Math.min(holdMillis, body.getUnsignedShort(3) * 1000L);
        offers = BgpInput.offers(body);
        if (!takes(false) && !takes(true)) {
          throw new IOException("it takes no " + kind.words());
        }
        if (!offers.hasLongAs()) {
          throw new IOException("it does not offer four-byte AS numbers");
        }
        send(Bgp.keepAlive());
      }
      case Bgp.KEEPALIVE -> established = true;
      case Bgp.UPDATE -> {
        if (kind == Bgp.Kind.BLACKHOLE) {
          BgpInput.update(
              body,
              route -> blackholes.routeAnnounced(route, heardMillis),
              blackholes::routeWithdrawn);
        }
      }
      case Bgp.NOTIFICATION ->
          throw new IOException(
              "it ended the session with error %d/%d".formatted(body.getByte(0), body.getByte(1)));
      default -> {}
    }
  }
}
