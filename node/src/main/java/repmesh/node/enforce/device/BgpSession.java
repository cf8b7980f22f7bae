package repmesh.node.enforce.device;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;

/** One connection to a BGP peer. No call waits long for the peer. */
final class BgpSession {
  private static final int PATIENCE_MILLIS = 10_000;
  private static final int KEEPALIVES_PER_HOLD = 4;
  private static final int LONGEST_MESSAGE_BYTES = 4_096;
  private static final int READS_PER_CALL = 64;

  private final Blackholes blackholes;
  private final SocketChannel socket;
  private final Selector selector;
  private final ByteBuffer input = ByteBuffer.allocate(4 * LONGEST_MESSAGE_BYTES);
  private long holdMillis;
  private long heardMillis;
  private long keepAliveAtMillis;
  private boolean established;

  /** {@code blackholes} hears of the peer's routes. */
  BgpSession(Blackholes blackholes) throws IOException {
    this.blackholes = blackholes;
    socket = SocketChannel.open();
    selector = Selector.open();
  }

  void establish(InetSocketAddress peer, byte[] open, int holdSeconds) throws IOException {
    holdMillis = holdSeconds * 1000L;
    socket.setOption(StandardSocketOptions.TCP_NODELAY, true);
    socket.socket().connect(peer, PATIENCE_MILLIS);
    socket.configureBlocking(false);
    send(open);
    long deadlineMillis = Uptime.millis() + PATIENCE_MILLIS;
    while (!established) {
      await(SelectionKey.OP_READ, deadlineMillis);
      read();
    }
  }

  void send(byte[] message) throws IOException {
    var rest = ByteBuffer.wrap(message);
    long deadlineMillis = Uptime.millis() + PATIENCE_MILLIS;
    for (socket.write(rest); rest.hasRemaining(); socket.write(rest)) {
      await(SelectionKey.OP_WRITE, deadlineMillis);
    }
  }

  /** Listens, and shows that this end is alive. Returns when to call again at the latest. */
  long tend() throws IOException {
    boolean hasMore = read();
    long nowMillis = Uptime.millis();
    if (holdMillis == 0) {
      return hasMore ? nowMillis : Long.MAX_VALUE;
    }
    if (nowMillis - heardMillis > holdMillis) {
      throw new IOException("it has been silent for the whole hold time");
    }
    if (nowMillis >= keepAliveAtMillis) {
      keepAliveAtMillis = nowMillis + holdMillis / KEEPALIVES_PER_HOLD;
      send(Bgp.keepAlive());
    }
    return hasMore ? nowMillis : keepAliveAtMillis;
  }

  /** Sends no notification, since one would make the peer drop the routes. */
  void close() {
    try (selector) {
      socket.close();
    } catch (IOException _) {
      // It is closed all the same.
    }
  }

  /** Returns whether anything came, so that more may follow. */
  private boolean read() throws IOException {
    for (int i = 0; i < READS_PER_CALL; i++) {
      int count = socket.read(input);
      if (count == 0) {
        return i > 0;
      }
      if (count < 0) {
        throw new IOException("it closed the connection");
      }
      heardMillis = Uptime.millis();
      takeWholeMessages(input.flip());
      input.compact();
    }
    return true;
  }

  private void takeWholeMessages(ByteBuffer in) throws IOException {
    while (in.remaining() >= Bgp.HEADER_BYTES) {
      int start = in.position();
      int length = in.getChar(start + 16);
      if (in.getLong(start) != -1 || length < Bgp.HEADER_BYTES || length > LONGEST_MESSAGE_BYTES) {
        throw new IOException("what answers there does not speak BGP");
      }
      if (in.remaining() < length) {
        return;
      }
      ByteBuffer body = in.slice(start + Bgp.HEADER_BYTES, length - Bgp.HEADER_BYTES);
      try {
        take(in.get(start + 18), Unpooled.wrappedBuffer(body));
      } catch (IndexOutOfBoundsException e) {
        throw new IOException("it sent a malformed message", e);
      }
      in.position(start + length);
    }
  }

  private void take(int type, ByteBuf body) throws IOException {
    switch (type) {
      case Bgp.OPEN -> {
        holdMillis = Math.min(holdMillis, body.getUnsignedShort(3) * 1000L);
        send(Bgp.keepAlive());
      }
      case Bgp.KEEPALIVE -> established = true;
      case Bgp.UPDATE ->
          BgpInput.update(
              body,
              route -> blackholes.routeAnnounced(route, heardMillis),
              blackholes::routeWithdrawn);
      case Bgp.NOTIFICATION ->
          throw new IOException(
              "it ended the session with error %d/%d".formatted(body.getByte(0), body.getByte(1)));
      default -> {}
    }
  }

  private void await(int readiness, long deadlineMillis) throws IOException {
    socket.register(selector, readiness);
    long leftMillis = deadlineMillis - Uptime.millis();
    if (leftMillis <= 0 || selector.select(_ -> {}, leftMillis) == 0) {
      throw new IOException("it did not answer in " + PATIENCE_MILLIS / 1000 + " s");
    }
  }
}
