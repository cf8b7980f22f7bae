package repmesh.sensor.report;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import repmesh.core.decision.state.Allowlist;
import repmesh.core.host.Timing;

/** The tries at posting one batch. */
final class Delivery {
  private static final long FIRST_PAUSE_MILLIS = 250;
  private static final long LONGEST_PAUSE_MILLIS = 10_000;

  /** How one try ended. A status of 0 is no answer. */
  record Answer(int status, String detail, long retryAfterMillis) {
    /** No retry cures these. */
    void requireAccess() throws IOException {
      if (status == 401 || status == 403 || status == 404 || status == 405) {
        throw new IOException(detail + " Check the address of the API, and the token.");
      }
    }
  }

  final OutgoingBatch batch;

  /** Whether forged packets could have caused it. */
  final boolean isForgeable;

  private int status;
  private @Nullable Long nodeBackMillis;
  private boolean isShortened;
  private boolean isLogged;
  private @Nullable CompletableFuture<Answer> sent;
  private long pauseMillis;
  private long dueMillis;

  Delivery(OutgoingBatch batch) {
    this.batch = batch;
    this.isForgeable = Boolean.TRUE.equals(batch.forgeable());
  }

  /** Its answers were not saved. It may have had a 503, and then must hold no newer one back. */
  static Delivery ofEarlierRun(OutgoingBatch batch) {
    var delivery = new Delivery(batch);
    if (!batch.awaitsPolicy()) {
      delivery.status = 503;
      delivery.pauseMillis = 1;
    }
    return delivery;
  }

  boolean isUnderWay() {
    return sent != null;
  }

  /** Whether the last answer was a 429. */
  boolean isOverAllowance() {
    return status == 429;
  }

  /** Whether the last answer was a 503. The node counts such a batch, and pools it if it can. */
  boolean isUnacknowledged() {
    return status == 503;
  }

  boolean isRetry() {
    return pauseMillis > 0;
  }

  /** A time further off than any pause means that the clock was set back. */
  boolean isDue(long nowMillis) {
    return sent == null
        && !batch.awaitsPolicy()
        && (nowMillis >= dueMillis || dueMillis - nowMillis > pauseMillis);
  }

  /** The node answers again after a silence. A batch waits for that only once. */
  void nodeIsBack(long nowMillis) {
    if (nodeBackMillis == null && nowMillis - batch.madeMillis() > Timing.PROMISE_MILLIS) {
      nodeBackMillis = nowMillis;
    }
  }

  /**
   * A late batch could undo a lift that its node has yet to fetch. But a node that has not caught
   * up in time is cut off, and needs the batch for its own decisions.
   */
  boolean mustWait(Outlet.Lifts lifts, long nowMillis) {
    return nodeBackMillis != null
        && Math.abs(nowMillis - nodeBackMillis) < PolicyPartners.CATCHING_UP_MILLIS
        && !lifts.areAllKnown();
  }

  /**
   * Leaves out what has been allowed or lifted since the batch was made, under the same key. A node
   * that has logged the whole batch refuses that, and is then asked for the whole again, to
   * acknowledge it.
   */
  void send(NodeApi node, Allowlist allowed, Outlet.Lifts lifts) throws IOException {
    String whole = batch.text();
    String body = isLogged ? whole : batch.textOutside(allowed, lifts);
    isShortened = !body.equals(whole);
    if (isShortened && body.equals("[]")) {
      sent = CompletableFuture.completedFuture(new Answer(200, "", 0));
      return;
    }
    HttpRequest request =
        node.request(batch.path())
            .header("Content-Type", "application/json")
            .header("Idempotency-Key", batch.key())
            .POST(BodyPublishers.ofString(body))
            .build();
    sent =
        node.sendAsync(request)
            .thenApply(Delivery::answer)
            .exceptionally(_ -> new Answer(0, "no answer from " + node, 0));
  }

  /** The answer, once, if it has come. The next try is then due after a pause. */
  @Nullable Answer takeAnswer(long nowMillis) {
    if (sent == null || !sent.isDone()) {
      return null;
    }
    Answer answer = sent.join();
    sent = null;
    if (isShortened && answer.status() == 422) {
      isLogged = true;
      return null;
    }
    status = answer.status();
    long backOffMillis = Math.clamp(2 * pauseMillis, FIRST_PAUSE_MILLIS, LONGEST_PAUSE_MILLIS);
    pauseMillis = Math.max(backOffMillis, answer.retryAfterMillis());
    dueMillis = nowMillis + pauseMillis;
    return answer;
  }

  static Answer answer(HttpResponse<String> response) {
    String detail = NodeApi.field(response.body(), "detail");
    String seconds = response.headers().firstValue("Retry-After").orElse("");
    return new Answer(
        response.statusCode(),
        ("the node answered " + response.statusCode() + ". " + detail).strip(),
        seconds.matches("\\d{1,3}") ? Long.parseLong(seconds) * 1000 : 0);
  }
}
