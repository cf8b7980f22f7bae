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
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import repmesh.lab.cluster.Api;
import repmesh.lab.cluster.ClusterException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Follows one node's stream of blocks, through restarts. A block is shown when it is read here.
 *
 * <p>What a restart has undone is dated from the stream's opening if the node marks its state
 * stale. A busy node takes seconds to send that again, and may have turned fresh by then.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Any failure closes the connection.
final class BlockWatcher {
  private static final long BACK_OFF_MILLIS = 100;
  private static final String RESEND_ID = "0";

  private final int sensor;
  private final Dialer dialer;
  private final Sightings sightings;
  private final FreshnessPoll freshness;
  private final RunClock clock;
  private final Executor background;
  private String lastId = RESEND_ID;
  private volatile boolean hasOpened;

  BlockWatcher(
      int sensor,
      Dialer dialer,
      Sightings sightings,
      FreshnessPoll freshness,
      RunClock clock,
      Executor background) {
    this.sensor = sensor;
    this.dialer = dialer;
    this.sightings = sightings;
    this.freshness = freshness;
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
    return hasOpened;
  }

  String name() {
    return dialer.member().name();
  }

  /**
   * The prefixes on which the node's list of blocks and its stream disagree. Either can overtake
   * the other, so one is let off if the stream changes it meanwhile and a second list agrees.
   *
   * @param patienceMillis how long the stream may trail the list
   */
  Set<String> differences(long patienceMillis) {
    var api = new Api(dialer.member());
    Set<String> before = sightings.blocks(sensor);
    Set<String> differing = sightings.differences(sensor, api.blocks());
    if (!differing.isEmpty()) {
      Predicate<String> hasChanged = p -> sightings.shows(sensor, p) != before.contains(p);
      clock.await(() -> differing.stream().allMatch(hasChanged), patienceMillis);
      Set<String> still = sightings.differences(sensor, api.blocks());
      differing.removeIf(prefix -> hasChanged.test(prefix) && !still.contains(prefix));
    }
    return differing;
  }

  private final class Stream extends SimpleChannelInboundHandler<HttpObject> {
    /** What the node enforced before it began to send its state again, and has not named yet. */
    private final Set<String> unconfirmed = new HashSet<>();

    private String partLine = "";
    private @Nullable String id;
    private long openedMillis;

    /** Since when the node counts as lacking what its state does not name. */
    private long lackedMillis;

    @Override
    public void channelActive(ChannelHandlerContext context) {
      FullHttpRequest request =
          dialer.request(HttpMethod.GET, "/v1/events?states=block,local", Unpooled.EMPTY_BUFFER);
      if (hasOpened()) {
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
          opened(response);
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

    private void opened(HttpResponse response) {
      hasOpened = true;
      openedMillis = clock.millis();
      lackedMillis = openedMillis;
      if (RESEND_ID.equals(response.headers().get("Last-Event-ID"))) {
        unconfirmed.addAll(sightings.enforced(sensor));
        background.execute(this::checkForEmptyState);
      }
    }

    /** The state ends with the first event that has a real id, so an empty one has no end. */
    private void checkForEmptyState() {
      while (true) {
        try {
          if (new Api(dialer.member()).blocks().isEmpty()) {
            dialer.loop().execute(this::endIfSilent);
          }
          return;
        } catch (ClusterException _) {
          clock.sleep(BACK_OFF_MILLIS);
        }
      }
    }

    private void endIfSilent() {
      if (id == null) {
        endResend();
      }
    }

    private void endResend() {
      unconfirmed.forEach(prefix -> sightings.saw(sensor, prefix, false, lackedMillis));
      unconfirmed.clear();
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
      String state = data.required("state").asString();
      boolean isResent = RESEND_ID.equals(id);
      boolean isStale = data.required("stale").asBoolean();
      freshness.event(sensor, isStale, nowMillis);
      lackedMillis = isStale ? lackedMillis : nowMillis;
      boolean isUndone = isResent && isStale && sightings.hasShown(sensor, prefix);
      long atMillis = isUndone ? openedMillis : nowMillis;
      if (state.equals("local")) {
        sightings.sawLocal(sensor, prefix, atMillis);
      } else {
        sightings.saw(sensor, prefix, state.equals("block"), atMillis);
      }
      unconfirmed.remove(prefix);
      if (!isResent) {
        endResend();
      }
    }
  }
}
