package repmesh.node.enforce.device;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.socket.SocketChannel;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;
import repmesh.node.config.Neighbour;
import repmesh.node.net.Transport;

/** A TCP connection for one thread that waits. It is Netty's, since Java's cannot be signed. */
final class BgpConnection {
  static final int PATIENCE_MILLIS = 10_000;

  /** Of 64 KiB at most. */
  private static final int MOST_UNREAD = 64;

  private static final byte[] END = new byte[0];

  private final EventLoopGroup thread = Transport.newThread("bgp");
  private final SocketChannel socket = Transport.newSocket();
  private final BlockingQueue<byte[]> unread = new LinkedBlockingQueue<>();

  private final class Reader extends SimpleChannelInboundHandler<ByteBuf> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
      unread.add(ByteBufUtil.getBytes(bytes));
      throttle();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      unread.add(END);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      var _ = context.close();
    }
  }

  void connect(Neighbour neighbour) throws IOException {
    socket.pipeline().addLast(new Reader());
    socket.config().setTcpNoDelay(true);
    await(thread.register(socket));
    String password = neighbour.password();
    if (password != null) {
      sign(neighbour, password);
    }
    await(socket.connect(neighbour.address()));
  }

  void send(byte[] message) throws IOException {
    await(socket.writeAndFlush(Unpooled.wrappedBuffer(message)));
  }

  /** The next bytes, or null if none come in that time. */
  byte @Nullable [] receive(long withinMillis) throws IOException {
    byte[] bytes;
    try {
      bytes = unread.poll(withinMillis, MILLISECONDS);
    } catch (InterruptedException e) {
      throw stopping(e);
    }
    if (Arrays.equals(bytes, END)) {
      throw new IOException("it closed the connection");
    }
    if (!socket.config().isAutoRead()) {
      thread.execute(this::throttle);
    }
    return bytes;
  }

  void close() {
    if (socket.isRegistered()) {
      var _ = socket.close().awaitUninterruptibly(PATIENCE_MILLIS);
    }
    var _ = thread.shutdownGracefully(0, 0, MILLISECONDS);
  }

  static IOException silence() {
    return new IOException("it did not answer in " + PATIENCE_MILLIS / 1000 + " s");
  }

  private void throttle() {
    socket.config().setAutoRead(unread.size() < MOST_UNREAD);
  }

  private void sign(Neighbour neighbour, String password) throws IOException {
    var keys = Map.of(neighbour.address().getAddress(), password.getBytes(US_ASCII));
    String refusal = "this system cannot sign TCP with MD5, which a password needs";
    try {
      if (!socket.config().setOption(EpollChannelOption.TCP_MD5SIG, keys)) {
        throw new IOException(refusal);
      }
    } catch (ChannelException e) {
      throw new IOException(refusal, e);
    }
  }

  private static void await(ChannelFuture step) throws IOException {
    try {
      if (!step.await(PATIENCE_MILLIS)) {
        throw silence();
      }
    } catch (InterruptedException e) {
      throw stopping(e);
    }
    if (!step.isSuccess()) {
      throw new IOException(
          Objects.requireNonNullElse(step.cause().getMessage(), "it closed the connection")
              .replaceAll("^.*failed(?: with error\\S*)?: |: /.*$", ""),
          step.cause());
    }
  }

  private static IOException stopping(InterruptedException cause) {
    Thread.currentThread().interrupt();
    return new IOException("the node is stopping", cause);
  }
}
