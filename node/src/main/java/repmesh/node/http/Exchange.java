package repmesh.node.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import repmesh.node.logbook.Logbook;

/**
 * One request on its way to an answer.
 *
 * <pre>
 * READING  the body is complete            WAITING
 * WAITING  its turn has come               RUNNING
 * RUNNING  its route has answered          ANSWERED
 * any      it is refused, or closed        ANSWERED
 * </pre>
 */
final class Exchange {
  private static final Logbook LOG = Logbook.of(Exchange.class);

  /** What a request costs beyond its text, so that many small ones are bounded too. */
  private static final int OVERHEAD_BYTES = 1_024;

  /** The same for each header, and each value in the query. */
  private static final int FIELD_BYTES = 192;

  private enum Step {
    READING,
    WAITING,
    RUNNING,
    ANSWERED
  }

  private final Request.Client client;
  private final Limits limits;
  private final Runnable onAnswer;
  private HttpRequest head;
  private ByteArrayOutputStream body = new ByteArrayOutputStream(0);
  private Step step = Step.READING;
  private Router.@Nullable Match match;
  private @Nullable Answer answer;
  private boolean isLengthy;
  private boolean keepsBody;
  private boolean mayReport;
  private @Nullable Budget budget;
  private long takenBytes;
  private boolean isWithRoute;
  private boolean isClosed;
  private boolean last;
  private boolean hasInputEnded;

  Exchange(HttpRequest head, Request.Client client, Limits limits, Runnable onAnswer) {
    this.head = head;
    this.client = client;
    this.limits = limits;
    this.onAnswer = onAnswer;
    this.last = !HttpUtil.isKeepAlive(head);
  }

  /** Pays for its place in the line, which it keeps until it is closed, even if it is refused. */
  void chargeTo(Budget payer) {
    payer.take(OVERHEAD_BYTES);
    budget = payer;
  }

  void route(Router router, Access access) {
    match = router.match(head);
    isLengthy = match.route().lengthy();
    keepsBody = !match.route().open() && !head.method().equals(HttpMethod.GET);
    mayReport = access != Access.READ;
    access.checkAllows(match.route());
    checkSize(HttpUtil.getContentLength(head, 0L));
    int bytes = head.uri().length();
    for (List<String> values : match.query().values()) {
      bytes += FIELD_BYTES * values.size();
    }
    for (Map.Entry<String, String> header : head.headers()) {
      bytes += FIELD_BYTES + header.getKey().length() + header.getValue().length();
    }
    take(bytes);
  }

  /** The body of a GET, of an open route or of a refused request, is dropped as it comes. */
  void append(ByteBuf content) {
    if (step == Step.READING && content.isReadable() && keepsBody) {
      checkSize((long) body.size() + content.readableBytes());
      take(content.readableBytes());
      body.writeBytes(ByteBufUtil.getBytes(content));
    }
  }

  void endBody() {
    if (step == Step.READING) {
      step = Step.WAITING;
    }
  }

  /** Hands a complete request to its route, unless that has been done. */
  void run() {
    if (step != Step.WAITING || match == null) {
      return;
    }
    step = Step.RUNNING;
    isWithRoute = true;
    var request =
        new Request(
            match.subject(),
            match.query(),
            head.headers(),
            body.toByteArray(),
            mayReport,
            client,
            this::presence);
    body = new ByteArrayOutputStream(0);
    CompletableFuture<Answer> outcome;
    try {
      outcome = match.route().handler().handle(request);
    } catch (RuntimeException | Error e) {
      outcome = CompletableFuture.failedFuture(e);
    }
    var _ = outcome.exceptionally(this::explain).thenAccept(this::routeAnswered);
  }

  void refuse(Problem problem) {
    if (step != Step.ANSWERED) {
      stop();
      answer = problem.toAnswer();
      onAnswer.run();
    }
  }

  /** The answer has been sent, or never will be. */
  void close() {
    isClosed = true;
    stop();
    discard(answer);
    answer = null;
  }

  /** No request after this one is taken on its connection. */
  void makeLast() {
    last = true;
  }

  void inputEnded() {
    hasInputEnded = true;
  }

  boolean isLast() {
    return last;
  }

  /** Whether a budget bounds it, so that more requests may queue behind it. */
  boolean isCharged() {
    return budget != null;
  }

  boolean isPost() {
    return head.method().equals(HttpMethod.POST);
  }

  boolean isReading() {
    return step == Step.READING;
  }

  boolean isRunning() {
    return step == Step.RUNNING;
  }

  /** The route for which it waits, or null if it has run or is refused. */
  @Nullable Route awaitedRoute() {
    return step == Step.WAITING && match != null ? match.route() : null;
  }

  /** Whether its route has it, and ought to answer within seconds. */
  boolean expectsAnswer() {
    return step == Step.RUNNING && !isLengthy;
  }

  /** Once there is an answer, only its method and its version are left. */
  HttpRequest head() {
    return head;
  }

  @Nullable Answer answer() {
    return answer;
  }

  private Presence presence() {
    if (step == Step.ANSWERED) {
      return Presence.GONE;
    }
    return hasInputEnded ? Presence.UNSURE : Presence.WAITING;
  }

  private void routeAnswered(Answer given) {
    isWithRoute = false;
    release();
    if (step == Step.ANSWERED) {
      discard(given);
    } else {
      step = Step.ANSWERED;
      answer = given;
      onAnswer.run();
    }
  }

  /** A running request keeps its share of the budget, since the core still holds its entries. */
  private void stop() {
    if (!isWithRoute) {
      release();
    }
    step = Step.ANSWERED;
  }

  private Answer explain(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (cause instanceof Problem problem) {
      return problem.toAnswer();
    }
    LOG.error("{} {} failed; please report this", head.method(), head.uri(), cause);
    return new Problem(500, "The node failed at this request. Its log says why.").toAnswer();
  }

  private void checkSize(long bytes) {
    if (bytes > limits.bodyBytes()) {
      throw new Problem(
          413, "The body is over %d bytes. Split the request.".formatted(limits.bodyBytes()));
    }
  }

  private void take(int bytes) {
    if (budget != null) {
      budget.take(bytes);
      takenBytes += bytes;
    }
  }

  /** Lets go of all that the client sent, and gives back its price. */
  private void release() {
    head =
        new DefaultHttpRequest(
            head.protocolVersion(), head.method(), "", EmptyHttpHeaders.INSTANCE);
    match = null;
    body = new ByteArrayOutputStream(0);
    if (budget != null) {
      budget.giveBack(takenBytes + (isClosed ? OVERHEAD_BYTES : 0));
      budget = isClosed ? null : budget;
    }
    takenBytes = 0;
  }

  private static void discard(@Nullable Answer unsent) {
    if (unsent instanceof Answer.Streamed streamed) {
      streamed.source().close();
    }
  }
}
