package repmesh.node.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import repmesh.node.logbook.Logbook;
import repmesh.node.net.CpuWait;
import repmesh.node.net.PendingHandshakes;

/** The API's thread, its listening sockets and its connections. */
@SuppressWarnings("FutureReturnValueIgnored")
public // Timers and channels end with the thread.
final class Server implements Executor, AutoCloseable {
  private static final Logbook LOG = Logbook.of(Server.class);

  /** Not epoll: when a client ends its input, that reads all of it, whatever the throttle says. */
  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("api", true), NioIoHandler.newFactory());

  private final EventLoop loop = group.next();
  private final List<Channel> listeners = new CopyOnWriteArrayList<>();
  private final Set<Connection> connections = new LinkedHashSet<>();

  /** Those over TLS that have shown no token. Each can tie up an answer by not reading it. */
  private final PendingHandshakes<Connection> strangers =
      new PendingHandshakes<>(Connection::hasHadItsChance);

  /** The same on loopback, where an address tells nothing, oldest first. */
  private final SequencedSet<Connection> localStrangers = new LinkedHashSet<>();

  /** Those whose last token may only read. */
  private final Set<Connection> readers = new LinkedHashSet<>();

  /** Bouncers that poll, or take a long list. Newer strangers do not push them out. */
  private final Set<Connection> sheltered = new LinkedHashSet<>();

  private final PostPause pause = new PostPause(new CpuWait(), System.nanoTime());
  private final Limits limits;
  private final Budget requests;
  private final Budget readersRequests;

  public Server(Limits limits) {
    this.limits = limits;
    this.requests = new Budget(limits.requestBytes());
    this.readersRequests = new Budget(limits.readerBytes());
    everyTicks(1, () -> List.copyOf(connections).forEach(Connection::tick));
  }

  /** Returns the address that was bound. If none could be, the server is closed. */
  public InetSocketAddress listen(InetSocketAddress address, Router router, IntConsumer statusSent)
      throws IOException {
    return listen(address, null, router, statusSent);
  }

  /** The same, with TLS unless {@code https} is null. All listeners share the limits. */
  public InetSocketAddress listen(
      InetSocketAddress address, @Nullable Https https, Router router, IntConsumer statusSent)
      throws IOException {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(group)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.SO_BACKLOG, limits.connections())
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    accept(channel, https, router, statusSent);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      close();
      throw new IOException(
          "the API cannot listen on %s:%d (%s): stop what uses that port, or configure another"
              .formatted(address.getHostString(), address.getPort(), bound.cause().getMessage()),
          bound.cause());
    }
    listeners.add(bound.channel());
    return (InetSocketAddress) bound.channel().localAddress();
  }

  public void everyTicks(int ticks, Runnable task) {
    long millis = ticks * limits.tickMillis();
    Runnable survivor =
        () -> {
          // A task that throws would never be run again, and nothing would say so.
          try {
            task.run();
          } catch (RuntimeException | Error e) {
            LOG.error("a bug: a timer of the API failed", e);
          }
        };
    loop.scheduleWithFixedDelay(survivor, millis, millis, TimeUnit.MILLISECONDS);
  }

  /** On any thread: posts that are read within so long are in time for the next page. */
  public void expectPageIn(long millis) {
    pause.expectPageAt(System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis));
  }

  public int connectionCount() {
    return connections.size();
  }

  @Override
  public void execute(Runnable task) {
    try {
      loop.execute(task);
    } catch (RejectedExecutionException _) {
      // The core outlives the API, and may answer a client whose connection has been closed.
    }
  }

  @Override
  public void close() {
    // On its own thread, which is then not in the middle of accepting, and never accepts again.
    execute(() -> {
      listeners.forEach(Channel::close);
      group.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    });
    group.terminationFuture().awaitUninterruptibly(2, TimeUnit.SECONDS);
  }

  private void accept(
      SocketChannel channel, @Nullable Https https, Router router, IntConsumer statusSent) {
    // Half the room is kept from other machines, so that they cannot shut out the local sensor.
    if (connections.size() >= limits.connections() / (https == null ? 1 : 2)) {
      channel.close();
      return;
    }
    var connection = new Connection(channel, router, limits, statusSent, new Rooms(), pause);
    connections.add(connection);
    channel
        .closeFuture()
        .addListener(_ -> {
          connections.remove(connection);
          strangers.leave(connection);
          localStrangers.remove(connection);
          readers.remove(connection);
          sheltered.remove(connection);
        });
    if (https != null) {
      channel.pipeline().addLast(https.newHandler(channel.alloc()));
    }
    connection.start();
    Connection loser =
        https == null
            ? enterLocally(connection)
            : strangers.enter(connection, channel.remoteAddress().getAddress());
    if (loser != null) {
      loser.drop();
    }
  }

  /** Returns the connection to close for lack of room. */
  private @Nullable Connection enterLocally(Connection newcomer) {
    localStrangers.add(newcomer);
    return localStrangers.size() > limits.lesserConnections() ? localStrangers.removeFirst() : null;
  }

  private final class Rooms implements Connection.Admission {
    @Override
    public boolean shelter(Connection connection) {
      if (sheltered.size() < limits.lesserConnections()) {
        sheltered.add(connection);
        strangers.leave(connection);
        localStrangers.remove(connection);
      }
      return sheltered.contains(connection);
    }

    /** Read tokens have connections and memory of their own, and take none from the sensor. */
    @Override
    public Budget admit(Connection connection, Access access) {
      if (access != Access.READ) {
        readers.remove(connection);
      } else if (readers.add(connection) && readers.size() > limits.lesserConnections()) {
        readers.remove(connection);
        throw Problem.unavailable("Too many connections with a read token are open. Close some.");
      }
      strangers.leave(connection);
      localStrangers.remove(connection);
      return access == Access.READ ? readersRequests : requests;
    }
  }
}
