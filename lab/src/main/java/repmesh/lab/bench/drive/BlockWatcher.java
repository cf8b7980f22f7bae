package repmesh.lab.bench.drive;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import repmesh.lab.cluster.Api;
import repmesh.lab.cluster.ClusterException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Follows one node's stream of blocks, through restarts. A block is shown when it is read here. */
@SuppressWarnings("FutureReturnValueIgnored") // Any failure closes the connection.
final class BlockWatcher {
  private static final long BACK_OFF_MILLIS = 100;

  private final int sensor;
  private final Dialer dialer;
  private final Sightings sightings;
  private final RunClock clock;
  private final Executor background;
  private @Nullable String lastId;
  private volatile int openings;

  /** While the list of blocks is being fetched, the prefixes on which the stream knows better. */
  private volatile @Nullable Set<String> toldMeanwhile;

  BlockWatcher(
      int sensor, Dialer dialer, Sightings sightings, RunClock clock, Executor background) {
    this.sensor = sensor;
    this.dialer = dialer;
    this.sightings = sightings;
    this.clock = clock;
    this.background = background;
  }

  void connect() {
    dialer
        .dial(new Stream())
        .channel()
        .closeFuture()
        .addListener(_ -> {
          if (!dialer.loop().isShuttingDown()) {
            dialer.loop().schedule(this::connect, BACK_OFF_MILLIS, TimeUnit.MILLISECONDS);
          }
        });
  }

  boolean hasOpened() {
    return openings > 0;
  }

  String name() {
    return dialer.member().name();
  }

  /** The prefixes on which the node's list of blocks and its stream disagree. */
  Set<String> differences() {
    return sightings.differences(sensor, new Api(dialer.member()).blocks());
  }

  /** A node that has restarted cannot tell what changed while it was away, so its list is read. */
  private synchronized void catchUp() {
    while (!tryToCatchUp()) {
      clock.sleep(BACK_OFF_MILLIS);
    }
  }

  private boolean tryToCatchUp() {
    Set<String> told = ConcurrentHashMap.newKeySet();
    toldMeanwhile = told;
    try {
      Set<String> listed = new Api(dialer.member()).blocks();
      Set<String> differing = sightings.differences(sensor, listed);
      Runnable correct =
          () ->
              differing.stream()
                  .filter(prefix -> !told.contains(prefix))
                  .forEach(p -> sightings.saw(sensor, p, listed.contains(p), clock.millis()));
      dialer.loop().submit(correct).syncUninterruptibly();
      return true;
    } catch (ClusterException _) {
      return false;
    } finally {
      toldMeanwhile = null;
    }
  }

  private final class Stream extends SimpleChannelInboundHandler<HttpObject> {
    private String partLine = "";
    private @Nullable String id;

    @Override
    public void channelActive(ChannelHandlerContext context) {
      FullHttpRequest request =
          dialer.request(HttpMethod.GET, "/v1/events?states=block,local", Unpooled.EMPTY_BUFFER);
      if (lastId != null) {
        request.headers().set("Last-Event-ID", lastId);
      }
      context.writeAndFlush(request);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
      if (message instanceof HttpResponse response) {
        if (response.status().code() != 200) {
          context.close();
        } else {
          opened();
        }
      }
      if (message instanceof HttpContent content && context.channel().isOpen()) {
        read(partLine + content.content().toString(UTF_8), clock.millis());
      }
      if (message instanceof LastHttpContent) {
        context.close();
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }

    private void opened() {
      int before = openings;
      openings = before + 1;
      if (before > 0) {
        background.execute(BlockWatcher.this::catchUp);
      }
    }

    private void read(String text, long nowMillis) {
      int from = 0;
      for (int end = text.indexOf('\n'); end >= 0; end = text.indexOf('\n', from)) {
        if (text.startsWith("id:", from)) {
          id = text.substring(from + "id:".length(), end).strip();
        } else if (text.startsWith("data:", from)) {
          told(
              JsonMapper.shared().readTree(text.substring(from + "data:".length(), end)),
              nowMillis);
        } else if (end == from) {
          lastId = id == null ? lastId : id;
        }
        from = end + 1;
      }
      partLine = text.substring(from);
    }

    private void told(JsonNode data, long nowMillis) {
      String prefix = data.required("prefix").asString();
      Set<String> told = toldMeanwhile;
      if (told != null) {
        told.add(prefix);
      }
      String state = data.required("state").asString();
      if (state.equals("local")) {
        sightings.sawLocal(sensor, prefix, nowMillis);
      } else {
        sightings.saw(sensor, prefix, state.equals("block"), nowMillis);
      }
    }
  }
}
