package repmesh.lab.bench.drive;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import repmesh.lab.traffic.Event;

/**
 * Posts one sensor's verdicts, or its confirmations. Requests are pipelined on one connection, so
 * none waits for an earlier answer. After a failure it tries one request at a time until the node
 * takes it, so that a node is not stormed as it comes back. For its event loop only.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the connection.
final class Poster {
  private static final int MOST_ENTRIES = 5_000;
  private static final int MOST_UNANSWERED = 4_000;
  private static final int MOST_WAITING = 2_000_000;
  private static final int MOST_ANSWER_BYTES = 1 << 16;
  private static final long PATIENCE_MILLIS = 30_000;
  private static final long BACK_OFF_MILLIS = 200;

  private final RunClock clock;
  private final Receipts receipts;
  private final String keyPrefix = UUID.randomUUID().toString().substring(19);
  private final ArrayDeque<Event> waiting = new ArrayDeque<>();
  private final ArrayDeque<Batch> unanswered = new ArrayDeque<>();
  private final ArrayDeque<Batch> toRetry = new ArrayDeque<>();
  private @Nullable Dialer dialer;
  private @Nullable Channel channel;
  private long batched;
  private boolean limping;
  private long nextTryMillis = Long.MIN_VALUE;

  Poster(RunClock clock, Receipts receipts) {
    this.clock = clock;
    this.receipts = receipts;
  }

  /** Until its node exists, a poster only collects. */
  void aim(Dialer at) {
    dialer = at;
  }

  void add(Event event) {
    if (waiting.size() == MOST_WAITING) {
      receipts.givenUp(nextBatch());
    }
    waiting.add(event);
  }

  boolean isIdle() {
    return waiting.isEmpty() && unanswered.isEmpty() && toRetry.isEmpty();
  }

  /** Sends what can be sent. To be called after adding, and now and then for the retries. */
  void flush() {
    long nowMillis = clock.millis();
    if (dialer == null || isIdle() || nowMillis < nextTryMillis) {
      return;
    }
    if (channel == null) {
      connect(dialer);
    } else if (!unanswered.isEmpty()
        && nowMillis - unanswered.peek().sentMillis > PATIENCE_MILLIS) {
      channel.close();
    } else if (channel.isActive()) {
      while (unanswered.size() < (limping ? 1 : MOST_UNANSWERED)
          && !(toRetry.isEmpty() && waiting.isEmpty())) {
        Batch batch = toRetry.isEmpty() ? nextBatch() : toRetry.remove();
        batch.sentMillis = nowMillis;
        unanswered.add(batch);
        channel.write(request(dialer, batch), channel.voidPromise());
      }
      channel.flush();
    }
  }

  void giveUp() {
    dialer = null;
    lostConnection();
    toRetry.forEach(receipts::givenUp);
    toRetry.clear();
    while (!waiting.isEmpty()) {
      receipts.givenUp(nextBatch());
    }
  }

  private Batch nextBatch() {
    List<Event> events = new ArrayList<>();
    while (!waiting.isEmpty() && events.size() < MOST_ENTRIES) {
      events.add(waiting.remove());
    }
    var batch = new Batch(batched, events);
    batched += events.size();
    return batch;
  }

  private FullHttpRequest request(Dialer to, Batch batch) {
    FullHttpRequest request =
        to.request(
            HttpMethod.POST,
            batch.isVerdicts() ? "/v1/verdicts" : "/v1/confirmations",
            ByteBufUtil.writeAscii(ByteBufAllocator.DEFAULT, batch.json()));
    request
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
        .set("Idempotency-Key", keyPrefix + "-" + batch.first);
    return request;
  }

  private void connect(Dialer to) {
    var dialing = to.dial(new HttpObjectAggregator(MOST_ANSWER_BYTES), new Answers());
    channel = dialing.channel();
    channel.closeFuture().addListener(_ -> lostConnection());
    dialing.addListener(_ -> flush());
  }

  private void lostConnection() {
    channel = null;
    while (!unanswered.isEmpty()) {
      Batch batch = unanswered.remove();
      batch.mayBeLogged = true;
      retry(batch);
    }
    nextTryMillis = clock.millis() + BACK_OFF_MILLIS;
  }

  private void answered(Batch batch, int status, String body) {
    if (status == 200) {
      receipts.acknowledged(batch, body);
      if (limping) {
        limping = false;
        flush();
      }
    } else if (status == 429 || status >= 500) {
      batch.throttled |= status == 429;
      batch.mayBeLogged |= status != 429;
      retry(batch);
    } else {
      receipts.rejected(batch, status, body);
    }
  }

  private void retry(Batch batch) {
    batch.failed = true;
    toRetry.add(batch);
    limping = true;
    nextTryMillis = clock.millis() + BACK_OFF_MILLIS;
  }

  private final class Answers extends SimpleChannelInboundHandler<FullHttpResponse> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
      Batch batch = unanswered.poll();
      if (batch != null) {
        answered(batch, response.status().code(), response.content().toString(UTF_8));
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
