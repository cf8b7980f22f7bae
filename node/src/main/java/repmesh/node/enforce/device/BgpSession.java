package repmesh.node.enforce.device;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;

/** One connection to a BGP peer, whose routes it ignores. No call waits long for the peer. */
final class BgpSession {
  private static final int PATIENCE_MILLIS = 10_000;
  private static final int KEEPALIVES_PER_HOLD = 4;
  private static final int LONGEST_MESSAGE_BYTES = 4_096;
  private static final int READS_PER_CALL = 64;

  private final SocketChannel socket;
  private final Selector selector;
  private final ByteBuffer input = ByteBuffer.allocate(4 * LONGEST_MESSAGE_BYTES);
  private long holdMillis;
  private long heardMillis;
  private long keepAliveAtMillis;
  private boolean established;

  BgpSession() throws IOException {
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
    read();
    long nowMillis = Uptime.millis();
    if (holdMillis == 0) {
      return Long.MAX_VALUE;
    }
    if (nowMillis - heardMillis > holdMillis) {
      throw new IOException("it has been silent for the whole hold time");
    }
    if (nowMillis >= keepAliveAtMillis) {
      keepAliveAtMillis = nowMillis + holdMillis / KEEPALIVES_PER_HOLD;
      send(Bgp.keepAlive());
    }
    return keepAliveAtMillis;
  }

  /** Sends no notification, since one would make the peer drop the routes. */
  void close() {
    try (selector) {
      socket.close();
    } catch (IOException _) {
      // It is closed all the same.
    }
  }

  private void read() throws IOException {
    for (int i = 0; i < READS_PER_CALL; i++) {
      int count = socket.read(input);
      if (count == 0) {
        return;
      }
      if (count < 0) {
        throw new IOException("it closed the connection");
      }
      heardMillis = Uptime.millis();
      takeWholeMessages(input.flip());
      input.compact();
    }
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
      take(in.get(start + 18), in.slice(start + Bgp.HEADER_BYTES, length - Bgp.HEADER_BYTES));
      in.position(start + length);
    }
  }

  private void take(int type, ByteBuffer body) throws IOException {
    if (type == Bgp.OPEN && body.remaining() >= 5) {
      holdMillis = Math.min(holdMillis, body.getChar(3) * 1000L);
      send(Bgp.keepAlive());
    } else if (type == Bgp.KEEPALIVE) {
      established = true;
    } else if (type == Bgp.NOTIFICATION && body.remaining() >= 2) {
      throw new IOException(
          "it ended the session with error %d/%d".formatted(body.get(0), body.get(1)));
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
