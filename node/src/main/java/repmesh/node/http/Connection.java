package repmesh.node.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.MalformedException;
import repmesh.node.logbook.Logbook;

/**
 * One client's requests, answered in the order they came.
 *
 * <p>A POST runs as soon as it is read, so that pipelined verdicts share a page. But it waits for
 * earlier ones of another route, since only a route keeps its own in order. A GET runs when all
 * before it are answered, so it sees their effect, and one long answer is held at a time. Nothing
 * behind a GET is parsed until it is answered, so a client that may only read has one request in
 * memory at a time.
 *
 * <p>While a client has several posts unanswered, its next ones gather for a {@link PostPause}.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, which we hear.
final class Connection extends SimpleChannelInboundHandler<HttpObject> {
  private static final Logbook LOG = Logbook.of(Connection.class);
  private static final AtomicLong COUNT = new AtomicLong();

  /** Decides what a connection may take up, by the token that it shows. */
  interface Admission {
    /** Returns the budget for one request, or refuses it with a {@link Problem}. */
    Budget admit(Connection connection, Access access);

    /** It has no token, but a route has checked its key, and sends it a long answer. */
    boolean shelter(Connection connection);
  }

  private final SocketChannel channel;
  private final Router router;
  private final Limits limits;
  private final IntConsumer statusSent;
  private final Admission admission;
  private final PostPause pause;
  private final long number = COUNT.incrementAndGet();
  private final RequestDecoder decoder = new RequestDecoder(this::nextInput, this::throttle);
  private final ArrayDeque<Exchange> unanswered = new ArrayDeque<>();
  private final ArrayDeque<Exchange> postsToRun = new ArrayDeque<>();
  private @Nullable Route lastPosted;
  private @Nullable Exchange incoming;
  private @Nullable Source streaming;
  private boolean showedToken;
  private boolean showedKey;
  private boolean mayReport;
  private boolean takesRequests = true;
  private boolean clientFinished;
  private boolean sendScheduled;
  private boolean isGathering;
  private int ticksReading;
  private int ticksStalled;

  Connection(
      SocketChannel channel,
      Router router,
      Limits limits,
      IntConsumer statusSent,
      Admission admission,
      PostPause pause) {
    this.pause = pause;
    this.channel = channel;
    this.router = router;
    this.limits = limits;
    this.statusSent = statusSent;
    this.admission = admission;
  }

  /** Takes over the channel, above TLS if there is any. */
  void start() {
    SocketReads.limit(channel, () -> mayReport);
    channel.pipeline().addLast(decoder, new HttpResponseEncoder(), this);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
    if (part instanceof HttpRequest head && takesRequests) {
      incoming =
          new Exchange(
              head,
              new Request.Client(channel.remoteAddress().getAddress(), number),
              limits,
              this::sendSoon);
      unanswered.add(incoming);
      ticksReading = 0;
    }
    Exchange exchange = incoming;
    if (exchange == null) {
      return;
    }
    try {
      read(exchange, part);
    } catch (Problem problem) {
      // A client that waits to be asked for its body may or may not send it after a refusal.
      if (!showedToken || HttpUtil.is100ContinueExpected(exchange.head())) {
        exchange.makeLast();
      }
      exchange.refuse(problem);
    }
    takesRequests &= !exchange.isLast();
    if (exchange.equals(unanswered.peek()) && exchange.isReading()) {
      ticksStalled = 0;
    }
    if (part instanceof LastHttpContent) {
      incoming = null;
      exchange.endBody();
      if (exchange.isPost()) {
        postsToRun.add(exchange);
        runPosts();
      } else {
        sendSoon();
      }
    }
    throttle();
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (!isGathering && incoming == null && unanswered.size() > 1) {
      isGathering = true;
      throttle();
      long nanos = pause.nanos(System.nanoTime());
      channel.eventLoop().schedule(this::endGathering, nanos, TimeUnit.NANOSECONDS);
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    sendSoon();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      clientFinished = true;
      unanswered.forEach(Exchange::inputEnded);
      refuseIncoming(Problem.badRequest("The request ended before its body did."));
      sendSoon();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    unanswered.forEach(Exchange::close);
    unanswered.clear();
    postsToRun.clear();
    streaming = null;
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause.getCause() instanceof MalformedException) {
      drop();
      return;
    }
    if (!(cause instanceof IOException || cause.getCause() instanceof SSLException)) {
      LOG.warn("Closed the API connection from {}: {}", channel.remoteAddress(), cause.toString());
    }
    channel.close();
  }

  /** Gives up on whichever side has been slow for too long. */
  void tick() {
    if (incoming != null && channel.config().isAutoRead() && ++ticksReading > limits.slowTicks()) {
      refuseIncoming(new Problem(408, "The body came too slowly. Nothing was taken."));
    }
    boolean idle = unanswered.isEmpty() && takesRequests && (showedToken || showedKey);
    if (++ticksStalled <= (idle ? limits.idleTicks() : limits.slowTicks())) {
      return;
    }
    Exchange first = unanswered.peek();
    if (first != null && first.expectsAnswer() && channel.isWritable()) {
      first.refuse(Problem.unavailable("The node did not answer in time. The outcome is unknown."));
    } else if (first == null || streaming != null || !channel.isWritable()) {
      channel.close();
    }
  }

  /** Whether a whole tick has passed with nothing sent to it. */
  boolean hasHadItsChance() {
    return ticksStalled > 1;
  }

  /** Closes beneath TLS, which would wait for the client to take its goodbye. */
  void drop() {
    ChannelHandlerContext socket = channel.pipeline().firstContext();
    if (socket != null) {
      socket.close();
    }
  }

  private void runPosts() {
    while (!postsToRun.isEmpty()) {
      Route route = postsToRun.element().awaitedRoute();
      if (route != null && !route.equals(lastPosted)) {
        if (unanswered.stream().anyMatch(Exchange::isRunning)) {
          return;
        }
        lastPosted = route;
      }
      postsToRun.remove().run();
    }
  }

  private void read(Exchange exchange, HttpObject part) {
    if (part.decoderResult().isFailure()) {
      exchange.makeLast();
      throw Problem.badRequest(
          "This is not well-formed HTTP, or its headers are too long or too many.");
    }
    if (part instanceof HttpRequest head) {
      exchange.route(router, admit(exchange, head));
      if (HttpUtil.is100ContinueExpected(head) && unanswered.size() == 1) {
        channel.writeAndFlush(
            new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
      }
    }
    if (part instanceof HttpContent content) {
      exchange.append(content.content());
    }
  }

  /**
   * Without a token, a connection is good for one request to an open route. Those are answered at
   * once and need no budget, so that a probe is never refused for what others hold.
   */
  private Access admit(Exchange exchange, HttpRequest head) {
    if (!router.isOpen(head)) {
      Access access = router.checkToken(head);
      showedToken = true;
      mayReport = access != Access.READ;
      try {
        exchange.chargeTo(admission.admit(this, access));
      } catch (Problem noRoom) {
        if (!mayReport) {
          exchange.makeLast();
        }
        throw noRoom;
      }
      return access;
    }
    showedKey = router.knowsKey(head) && admission.shelter(this);
    if (!showedToken && !showedKey) {
      exchange.makeLast();
    }
    return Access.READ;
  }

  /** Only posts that are paid for may queue up. After the last request, input is drained. */
  private RequestDecoder.Input nextInput() {
    if (incoming != null) {
      return RequestDecoder.Input.PARSE;
    }
    if (!takesRequests || !channel.isActive()) {
      return RequestDecoder.Input.DISCARD;
    }
    Exchange newest = unanswered.peekLast();
    boolean mayQueue = newest == null || (mayReport && newest.isPost() && newest.isCharged());
    return mayQueue && channel.isWritable() && unanswered.size() < limits.pipelined()
        ? RequestDecoder.Input.PARSE
        : RequestDecoder.Input.HOLD;
  }

  /** Nothing is read from a client that is not taking its answers, or whose input still waits. */
  private void throttle() {
    boolean takesAnswers = channel.isWritable() || channel.isOutputShutdown();
    boolean gathers = isGathering && !unanswered.isEmpty();
    channel.config().setAutoRead(takesAnswers && !decoder.isHolding() && !gathers);
  }

  private void endGathering() {
    isGathering = false;
    throttle();
  }

  private void refuseIncoming(Problem problem) {
    takesRequests = false;
    if (incoming != null) {
      incoming.makeLast();
      incoming.refuse(problem);
      incoming = null;
    }
    sendSoon();
  }

  /** Answers that are ready in the same turn of the loop share one flush. */
  private void sendSoon() {
    if (!sendScheduled && !channel.eventLoop().isShuttingDown()) {
      sendScheduled = true;
      channel.eventLoop().execute(this::send);
    }
  }

  /** Scheduled, not queued: the loop reads no socket for as long as its queue keeps filling. */
  private void sendNextTurn() {
    sendScheduled = true;
    channel.eventLoop().schedule(this::send, 0, TimeUnit.NANOSECONDS);
  }

  private void send() {
    sendScheduled = false;
    runPosts();
    while (channel.isActive() && channel.isWritable() && !unanswered.isEmpty()) {
      if (!sendFirst(unanswered.element())) {
        break;
      }
      unanswered.remove().close();
    }
    channel.flush();
    if (decoder.isHolding() && nextInput() != RequestDecoder.Input.HOLD) {
      channel.eventLoop().schedule(this::resume, 0, TimeUnit.NANOSECONDS);
    }
    throttle();
    boolean done = !takesRequests && unanswered.isEmpty();
    if (clientFinished && streaming != null && streaming.isEndless()) {
      channel.close();
    } else if (done && channel.isActive()) {
      channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> finish());
    }
  }

  /** In a turn of its own, so that a client with many requests waiting takes turns with others. */
  private void resume() {
    ChannelHandlerContext context = channel.pipeline().context(decoder);
    if (context != null) {
      decoder.resume(context);
      throttle();
    }
  }

  /** Closing with input unread would reset the connection, and could cost the client its answer. */
  private void finish() {
    if (clientFinished) {
      channel.close();
    } else if (!channel.isOutputShutdown()) {
      SslHandler tls = channel.pipeline().get(SslHandler.class);
      if (tls == null) {
        channel.shutdownOutput();
      } else {
        tls.closeOutbound().addListener(_ -> channel.shutdownOutput());
      }
    }
  }

  /** Writes what there is of an answer, and tells whether that was all of it. */
  private boolean sendFirst(Exchange exchange) {
    exchange.run();
    return switch (exchange.answer()) {
      case null -> false;
      case Answer.Whole whole -> {
        writeWhole(exchange, whole);
        yield true;
      }
      case Answer.Streamed streamed -> writePiece(exchange, streamed);
    };
  }

  private void writeWhole(Exchange exchange, Answer.Whole whole) {
    boolean headOnly = exchange.head().method().equals(HttpMethod.HEAD);
    var response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(whole.status()),
            headOnly ? Unpooled.EMPTY_BUFFER : Unpooled.wrappedBuffer(whole.body()));
    HttpUtil.setContentLength(response, whole.body().length);
    writeHead(exchange, response, whole.contentType(), whole.headers());
  }

  /** One piece a turn, so that other clients are served between pieces. */
  private boolean writePiece(Exchange exchange, Answer.Streamed streamed) {
    Source source = streamed.source();
    if (streaming == null) {
      streaming = source;
      if (!showedToken) {
        admission.shelter(this);
      }
      var response = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
      boolean isChunked = !exchange.head().protocolVersion().equals(HttpVersion.HTTP_1_0);
      HttpUtil.setTransferEncodingChunked(response, isChunked);
      // Nothing behind an endless answer would get its own, and draining shows when the client
      // left.
      if (!isChunked || source.isEndless()) {
        exchange.makeLast();
        takesRequests = false;
      }
      writeHead(exchange, response, streamed.contentType(), streamed.headers());
      source.open(this::sendSoon);
    }
    byte[] piece = source.next();
    if (piece != null) {
      if (piece.length > 0) {
        write(new DefaultHttpContent(Unpooled.wrappedBuffer(piece)));
      }
      sendNextTurn();
    }
    if (!source.isFinished()) {
      return false;
    }
    write(LastHttpContent.EMPTY_LAST_CONTENT);
    streaming = null;
    return true;
  }

  private void writeHead(
      Exchange exchange, HttpResponse response, String contentType, Map<String, String> headers) {
    response.headers().set(HttpHeaderNames.CONTENT_TYPE, contentType);
    headers.forEach(response.headers()::set);
    if (exchange.isLast()) {
      response.headers().set(HttpHeaderNames.CONNECTION, "close");
    } else if (!exchange.head().protocolVersion().isKeepAliveDefault()) {
      response.headers().set(HttpHeaderNames.CONNECTION, "keep-alive");
    }
    statusSent.accept(response.status().code());
    write(response);
  }

  private void write(HttpObject part) {
    ticksStalled = 0;
    channel.write(part);
  }
}
