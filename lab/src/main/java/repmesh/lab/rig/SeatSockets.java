package repmesh.lab.rig;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Timing;
import repmesh.core.roster.Key;
import repmesh.core.wire.MessageType;
import repmesh.node.config.Address;
import repmesh.node.net.Tls;

/**
 * Listens and dials for every simulated seat, at its own address and under its own key. When both
 * ends dial at once, the real node closes one of the two.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Whatever fails closes its channel.
final class SeatSockets implements AutoCloseable {
  private static final long REDIAL_MILLIS = 400;
  private static final int MOST_WAITING = 16;

  /** A real peer closes a link whose keep-alive is so long overdue. */
  private static final long SILENCE_MILLIS = 3_000;

  private static final WriteBufferWaterMark CONGESTED =
      new WriteBufferWaterMark(512 << 10, 512 << 10);

  private static final class Station {
    final Tls tls;
    final InetSocketAddress address;
    final List<SeatConnection> lines = new ArrayList<>();
    final List<Consumer<SeatConnection>> waiting = new ArrayList<>();
    @Nullable Channel server;
    long redialAtMillis;

    Station(Tls tls, InetSocketAddress address) {
      this.tls = tls;
      this.address = address;
    }
  }

  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("rig-wire"), NioIoHandler.newFactory());
  private final ExecutorService handshakes =
      Executors.newFixedThreadPool(2, new DefaultThreadFactory("rig-tls", true));
  private final EventLoop loop = group.next();
  private final RigSeats cast;
  private final TimedExecutor wire;
  private final List<Station> stations;
  private final SeatConnection.Listener listener;
  private final BitSet linked = new BitSet();

  SeatSockets(RigSeats cast, RigHealth pulse, SeatConnection.Listener listener) {
    this.cast = cast;
    this.wire = new TimedExecutor(loop, pulse.wireLate, pulse);
    this.listener = listener;
    Key nodeKey = cast.key(cast.node).key();
    stations =
        IntStream.range(0, cast.seats())
            .mapToObj(seat ->
                new Station(
                    new Tls(cast.key(seat), MessageType.PROTOCOL, cast.meshId(), nodeKey::equals),
                    Address.parse(cast.directory.get(seat).address()).resolve()))
            .toList();
  }

  /** The thread on which all lines are used. */
  TimedExecutor wire() {
    return wire;
  }

  void start() {
    wire.after(0, () -> cast.simulated().forEach(this::listen));
  }

  /** The seats die after one delay, and start again after the other. */
  void crash(List<Integer> seats, long killMillis, long restartMillis, IntConsumer restarted) {
    for (int seat : seats) {
      wire.after(
          killMillis,
          () -> {
            cast.setAlive(seat, false);
            hangUp(seat);
          });
      wire.after(
          restartMillis,
          () -> {
            cast.setAlive(seat, true);
            listen(seat);
            restarted.accept(seat);
          });
    }
  }

  @Override
  public void close() {
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    handshakes.shutdownNow();
  }

  private void listen(int seat) {
    Station station = stations.get(seat);
    var bound =
        new ServerBootstrap()
            .group(loop)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(opener(seat, false))
            .bind(station.address);
    station.server = bound.channel();
    bound.addListener(done -> {
      if (!done.isSuccess()) {
        wire.pulse().problem("the rig cannot listen (is `ulimit -n` too low?): " + done.cause());
      }
    });
  }

  /** As when its process is killed. */
  private void hangUp(int seat) {
    Station station = stations.get(seat);
    if (station.server != null) {
      station.server.close();
    }
    List.copyOf(station.lines).forEach(SeatConnection::close);
  }

  void send(int seat, byte[] frame) {
    call(seat, line -> line.send(frame));
  }

  /** Uses the seat's line, dialling first if there is none. Does nothing if that fails. */
  void call(int seat, Consumer<SeatConnection> use) {
    Station station = stations.get(seat);
    for (SeatConnection line : station.lines.reversed()) {
      if (line.isUp()) {
        use.accept(line);
        return;
      }
    }
    if (!cast.isAlive(seat) || station.waiting.size() == MOST_WAITING) {
      return;
    }
    if (station.lines.isEmpty() && cast.clock.uptimeMillis() >= station.redialAtMillis) {
      station.redialAtMillis = cast.clock.uptimeMillis() + REDIAL_MILLIS;
      new Bootstrap()
          .group(loop)
          .channel(NioSocketChannel.class)
          .handler(opener(seat, true))
          .connect(
              stations.get(cast.node).address,
              new InetSocketAddress(station.address.getAddress(), 0));
    }
    if (!station.lines.isEmpty()) {
      station.waiting.add(use);
    }
  }

  private ChannelInitializer<Channel> opener(int seat, boolean dialled) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        open(seat, channel, dialled);
      }
    };
  }

  private void open(int seat, Channel channel, boolean dialled) {
    Station station = stations.get(seat);
    var events = new Events(station);
    var line =
        new SeatConnection(
            seat, channel, dialled, cast.oneWayMillis(seat, cast.node), wire, events);
    station.lines.add(line);
    long keepAliveMillis = Timing.KEEP_ALIVE_MILLIS;
    channel.config().setWriteBufferWaterMark(CONGESTED);
    channel.closeFuture().addListener(_ -> events.down(line));
    channel
        .pipeline()
        .addLast(
            new IdleStateHandler(
                keepAliveMillis + SILENCE_MILLIS, keepAliveMillis, 0, TimeUnit.MILLISECONDS),
            station.tls.newHandler(dialled, handshakes),
            // A real node writes all that one turn has for a peer at once.
            new FlushConsolidationHandler(MOST_WAITING, true),
            new LengthFieldBasedFrameDecoder(
                MessageType.MAX_FRAME_BYTES + Integer.BYTES, 0, Integer.BYTES, 0, Integer.BYTES),
            line);
  }

  private final class Events implements SeatConnection.Listener {
    private final Station station;

    Events(Station station) {
      this.station = station;
    }

    @Override
    public void up(SeatConnection line) {
      linked.set(line.seat);
      wire.pulse().mostLinks.accumulateAndGet(linked.cardinality(), Math::max);
      listener.up(line);
      List<Consumer<SeatConnection>> waited = List.copyOf(station.waiting);
      station.waiting.clear();
      waited.forEach(use -> use.accept(line));
    }

    void down(SeatConnection line) {
      station.lines.remove(line);
      if (station.lines.isEmpty()) {
        linked.clear(line.seat);
        station.waiting.clear();
      }
    }

    @Override
    public void receive(SeatConnection line, byte[] frame) {
      if (line.isUp()) {
        listener.receive(line, frame);
      }
    }
  }
}
