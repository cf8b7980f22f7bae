package repmesh.node.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import java.io.ByteArrayOutputStream;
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

  private enum Step {
    READING,
    WAITING,
    RUNNING,
    ANSWERED
  }

  private final HttpRequest head;
  private final Limits limits;
  private final Budget budget;
  private final Runnable onAnswer;
  private ByteArrayOutputStream body = new ByteArrayOutputStream(0);
  private Step step = Step.READING;
  private Router.@Nullable Match match;
  private @Nullable Answer answer;
  private long takenBytes;
  private boolean last;

  Exchange(HttpRequest head, Limits limits, Budget budget, Runnable onAnswer) {
    this.head = head;
    this.limits = limits;
    this.budget = budget;
    this.onAnswer = onAnswer;
    this.last = !HttpUtil.isKeepAlive(head);
  }

  void route(Router router, Access access) {
    match = router.match(head);
    access.checkAllows(match.route());
    checkSize(HttpUtil.getContentLength(head, 0L));
    int bytes = OVERHEAD_BYTES + head.uri().length();
    for (Map.Entry<String, String> header : head.headers()) {
      bytes += header.getKey().length() + header.getValue().length();
    }
    take(bytes);
  }

  /** The body of a refused request is dropped as it comes. */
  void append(ByteBuf content) {
    if (step == Step.READING && content.isReadable()) {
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
    var request = new Request(match.subject(), match.query(), head.headers(), body.toByteArray());
    body = new ByteArrayOutputStream(0);
    CompletableFuture<Answer> outcome;
    try {
      outcome = match.route().handler().handle(request);
    } catch (RuntimeException e) {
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
    stop();
    discard(answer);
    answer = null;
  }

  /** No request after this one is taken on its connection. */
  void makeLast() {
    last = true;
  }

  boolean isLast() {
    return last;
  }

  boolean isPost() {
    return head.method().equals(HttpMethod.POST);
  }

  boolean isReading() {
    return step == Step.READING;
  }

  /** Whether its route has it, and ought to answer within seconds. */
  boolean expectsAnswer() {
    return step == Step.RUNNING && match != null && !match.route().lengthy();
  }

  HttpRequest head() {
    return head;
  }

  @Nullable Answer answer() {
    return answer;
  }

  private void routeAnswered(Answer given) {
    giveBack();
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
    if (step == Step.READING || step == Step.WAITING) {
      giveBack();
      body = new ByteArrayOutputStream(0);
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
    budget.take(bytes);
    takenBytes += bytes;
  }

  private void giveBack() {
    budget.giveBack(takenBytes);
    takenBytes = 0;
  }

  private static void discard(@Nullable Answer unsent) {
    if (unsent instanceof Answer.Streamed streamed) {
      streamed.source().close();
    }
  }
}
