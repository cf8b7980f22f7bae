package repmesh.node.net;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.ServerChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.MalformedException;
import repmesh.node.config.Address;

/**
 * Listens, connects, and starts handshakes. What is slow runs on other threads, with dials apart
 * from accepted connections, so that a flood of those delays neither links nor dials.
 */
final class Sockets implements AutoCloseable {
  /** TCP would next try after 1 s and 3 s. A new dial finds a healed cut sooner. */
  private static final int CONNECT_MILLIS = 1000;

  private final EventLoop loop;
  private final Tls tls;
  private final InetSocketAddress listen;
  private final ExecutorService dialWorker = workers("dial", 1, 2 * DialPlan.MAX_IN_FLIGHT);
  private final ExecutorService acceptWorker = workers("accept", 1, PendingHandshakes.PLACES);
  private final ExecutorService lookups = workers("lookup", 4, 2 * DialPlan.MAX_IN_FLIGHT);
  private @Nullable Channel server;

  Sockets(EventLoop loop, Tls tls, InetSocketAddress listen) {
    this.loop = loop;
    this.tls = tls;
    this.listen = listen;
  }

  /**
   * Blocks, so it is not for the core's thread. Nothing is accepted before {@link #setAccepting}.
   */
  InetSocketAddress bind(Consumer<SocketChannel> accepted) throws IOException {
    ChannelFactory<ServerChannel> serverSockets = Transport::newServerSocket;
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loop)
            .channelFactory(serverSockets)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.AUTO_READ, false)
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    accepted.accept(channel);
                  }
                })
            .bind(listen)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "cannot listen to peers on %s (%s); free the port or change peers.listen"
              .formatted(NetUtil.toSocketAddressString(listen), bound.cause().getMessage()),
          bound.cause());
    }
    server = bound.channel();
    return (InetSocketAddress) server.localAddress();
  }

  void setAccepting(boolean accepts) {
    if (server != null) {
      server.config().setAutoRead(accepts);
    }
  }

  /** Null if the process is out of sockets. */
  @Nullable SocketChannel open() {
    try {
      SocketChannel channel = Transport.newSocket();
      channel.config().setConnectTimeoutMillis(CONNECT_MILLIS);
      var _ = loop.register(channel);
      return channel;
    } catch (ChannelException _) {
      return null;
    }
  }

  /** Connects to {@code host:port}, and starts the handshake. */
  void dial(Link link, String address, Consumer<Throwable> failed) {
    try {
      Address to = Address.parse(address);
      boolean literal = NetUtil.createByteArrayFromIpAddressString(to.host()) != null;
      var _ =
          CompletableFuture.supplyAsync(to::resolve, literal ? Runnable::run : lookups)
              .whenCompleteAsync(
                  (remote, failure) -> {
                    if (failure != null) {
                      failed.accept(failure);
                    } else {
                      connect(link, remote, failed);
                    }
                  },
                  loop);
    } catch (MalformedException | RejectedExecutionException e) {
      failed.accept(e);
    }
  }

  void answer(Link link) {
    link.secure(tls.newHandler(false, link.stepsOn(acceptWorker)));
  }

  @Override
  public void close() {
    if (server != null) {
      var _ = server.close();
    }
    List.of(dialWorker, acceptWorker, lookups).forEach(ExecutorService::shutdownNow);
  }

  /** Dials from the address it listens on, so that a firewall sees one address for the node. */
  private void connect(Link link, InetSocketAddress remote, Consumer<Throwable> failed) {
    InetSocketAddress from =
        listen.getAddress().isAnyLocalAddress()
            ? null
            : new InetSocketAddress(listen.getAddress(), 0);
    link.channel()
        .connect(remote, from)
        .addListener(connected -> {
          if (connected.isSuccess()) {
            link.secure(tls.newHandler(true, link.stepsOn(dialWorker)));
          } else {
            failed.accept(connected.cause());
          }
        });
  }

  private static ExecutorService workers(String name, int threads, int maxQueued) {
    var pool =
        new ThreadPoolExecutor(
            threads,
            threads,
            10,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(maxQueued),
            new DefaultThreadFactory(name, true));
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }
}
