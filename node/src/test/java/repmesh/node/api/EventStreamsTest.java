package repmesh.node.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static repmesh.core.decision.state.State.BLOCK;
import static repmesh.core.decision.state.State.NONE;
import static repmesh.core.decision.state.State.WATCH;
import static repmesh.node.http.RawClient.head;
import static repmesh.node.http.Served.await;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Prefix;
import repmesh.core.status.Condition;
import repmesh.node.api.EventStreams.Start;
import repmesh.node.http.Answer;
import repmesh.node.http.Budget;
import repmesh.node.http.Limits;
import repmesh.node.http.RawClient;
import repmesh.node.http.RawClient.Event;
import repmesh.node.http.Route;
import repmesh.node.http.Served;
import repmesh.node.http.Server;

final class EventStreamsTest {
  @Test
  void tellsOfEnteringAndLeavingTheChosenStatesOnly() throws IOException {
    var events = new Events(() -> 1_000);
    try (var feed = new Feed(events)) {
      RawClient client = feed.subscribe(new Start(0, null));
      events.changed(prefix(1), NONE, WATCH);
      events.changed(prefix(1), WATCH, BLOCK);
      assertThat(client.event().data().toString())
          .isEqualTo(
              "{\"prefix\":\"0.0.1.0/24\",\"state\":\"block\",\"stale\":false,\"time\":\"1970-01-01T00:00:01.000Z\"}");

      events.conditionChanged(Condition.STALE);
      events.changed(prefix(2), NONE, WATCH);
      events.changed(prefix(1), BLOCK, NONE);
      Event left = client.event();
      assertThat(left.summary()).isEqualTo("0.0.1.0/24 none");
      assertThat(left.data().get("stale").asBoolean()).isTrue();
      assertThat(events.positionOf(left.id())).hasValue(4);
    }
  }

  @Test
  void anyStateThatIsInDoubtIsToldAsStale() throws IOException {
    var events = new Events(() -> 1_000);
    events.takeDoubtsFrom(prefix(1)::equals);
    try (var feed = new Feed(events)) {
      RawClient client = feed.subscribe(new Start(0, null));
      events.changed(prefix(1), BLOCK, State.DENIED);
      events.changed(prefix(2), BLOCK, State.DENIED);
      assertThat(client.event().data().get("stale").asBoolean()).isTrue();
      assertThat(client.event().data().get("stale").asBoolean()).isFalse();
    }
  }

  @Test
  void aStreamThatTrailsAFreshNodeByMoreThanThePromiseSaysStaleUntilItHasCaughtUp()
      throws IOException {
    var nanos = new AtomicLong();
    var events = new Events(10_000, () -> 1_000, nanos::get);
    events.conditionChanged(Condition.FRESH);
    events.freshFor(7_000);
    try (var feed = new Feed(events)) {
      RawClient client = feed.subscribe(new Start(0, null));
      feed.served.onApiThread(() -> {
        IntStream.range(0, 1_000).forEach(i -> events.changed(prefix(i), NONE, BLOCK));
        events.changed(prefix(0), BLOCK, NONE);
        nanos.addAndGet(SECONDS.toNanos(8));
        events.freshFor(7_000);
        return true;
      });
      assertThat(client.event().data().get("stale").asBoolean()).isTrue();
      for (int i = 1; i < 1_000; i++) {
        client.event();
      }
      assertThat(client.event().data().get("stale").asBoolean()).isFalse();

      RawClient ofHistory = feed.subscribe(new Start(0, null));
      assertThat(ofHistory.event().data().get("stale").asBoolean()).isFalse();
    }
  }

  @Test
  void changesThatNobodyAskedForDoNotTakeAStreamsTurn() {
    var events = new Events(() -> 1_000);
    IntStream.range(0, 4_000).forEach(i -> events.changed(prefix(i), NONE, WATCH));
    events.changed(prefix(0), BLOCK, NONE);
    var streams = new EventStreams(events, Runnable::run, new Budget(0));
    var answer = (Answer.Streamed) streams.open(Set.of(BLOCK), new Start(0, null));

    assertThat(answer.source().next()).asString(US_ASCII).contains("none");
  }

  @Test
  void aWholeBurstCanBeReplayed() throws IOException {
    var events = new Events(() -> 1_000);
    for (int i = 0; i < 400_000; i++) {
      events.changed(prefix(i), NONE, WATCH);
      events.changed(prefix(i), WATCH, BLOCK);
    }
    try (var feed = new Feed(events)) {
      RawClient client = feed.subscribe(new Start(0, null));
      for (int i = 0; i < 400_000; i++) {
        assertThat(client.paragraph().contains(prefix(i).toString())).isTrue();
      }
    }
  }

  @Test
  void aLongReplayLetsOtherRequestsIn() throws IOException {
    var events = new Events(() -> 1_000);
    IntStream.range(0, 1_000_000).forEach(i -> events.changed(prefix(i), NONE, WATCH));
    var server = new Server(Limits.DEFAULT);
    var streams = new EventStreams(events, server, new Budget(0));
    var other = new CompletableFuture<RawClient>();
    Route.Handler replay =
        _ -> {
          ask(other.join(), "/other");
          return completedFuture(streams.open(Set.of(BLOCK), new Start(0, null)));
        };
    Route.Handler keepAlive =
        _ -> {
          streams.keepAlive();
          return completedFuture(Answer.object(_ -> {}));
        };
    events.changed(prefix(0), WATCH, BLOCK);
    try (var served =
        new Served(server, List.of(Route.get("/replay", replay), Route.get("/other", keepAlive)))) {
      other.complete(served.connect());
      RawClient client = served.connect().send(head("GET", "/replay"));
      client.replyHead();
      assertThat(client.paragraph())
          .as("ahead of the replay's one block")
          .isEqualTo(": keep-alive");
      assertThat(client.paragraph()).contains("block");
      assertThat(client.paragraph()).isEqualTo(": caught up");
    }
  }

  @Test
  void anIdThatIsTooOldOrOfAnotherRunCannotBeResumedFrom() {
    var events = new Events(10, () -> 1_000, System::nanoTime);
    IntStream.range(0, 15).forEach(i -> events.changed(prefix(i), NONE, BLOCK));
    assertThat(events.positionOf(events.idOf(5))).hasValue(5);
    assertThat(List.of(events.idOf(4), events.idOf(16), new Events(() -> 1_000).idOf(5), "0", "x"))
        .allSatisfy(id -> assertThat(events.positionOf(id)).isEmpty());
  }

  @Test
  void onlyTheLastEventOfAResendCanBeResumedFrom() throws IOException {
    var events = new Events(() -> 1_000);
    List<Change> state =
        IntStream.range(0, 600)
            .mapToObj(i -> new Change(prefix(i), NONE, BLOCK, false, false, 0))
            .toList();
    try (var feed = new Feed(events)) {
      events.changed(prefix(0), BLOCK, NONE);
      RawClient client = feed.subscribe(new Start(0, state));
      for (int i = 0; i < 600; i++) {
        Event event = client.event();
        assertThat(event.summary()).isEqualTo(prefix(i) + " block");
        assertThat(events.positionOf(event.id()).isPresent()).isEqualTo(i == 599);
      }
      assertThat(client.event().summary()).isEqualTo("0.0.0.0/24 none");
    }
  }

  @Test
  void aReaderThatIsOvertakenIsDroppedRatherThanSkipped() throws IOException {
    var events = new Events(10, () -> 1_000, System::nanoTime);
    try (var feed = new Feed(events)) {
      RawClient client = feed.subscribe(new Start(0, null));
      feed.served.onApiThread(() -> {
        IntStream.range(0, 11).forEach(i -> events.changed(prefix(i), NONE, BLOCK));
        return true;
      });
      assertThatThrownBy(client::event).isInstanceOf(EOFException.class);
    }
  }

  @Test
  void aQuietStreamIsKeptAliveAndForgottenWhenItsClientLeaves() throws IOException {
    try (var feed = new Feed(new Events(() -> 1_000))) {
      RawClient client = feed.subscribe(new Start(0, null));
      feed.served.onApiThread(() -> {
        feed.streams.keepAlive();
        return true;
      });
      assertThat(client.paragraph()).isEqualTo(": keep-alive");
      client.close();
      await("it is forgotten", () -> feed.served.onApiThread(feed.streams::count) == 0);
    }
  }

  @Test
  void readersWhoTakeEveryStreamAndAllTheirMemoryLeaveTheSensorItsOwn() throws IOException {
    var server = new Server(Limits.DEFAULT);
    var answers = new Budget(0);
    answers.take(1);
    var streams = new EventStreams(new Events(() -> 1_000), server, answers);
    var resend = new Start(0, List.of(new Change(prefix(1), NONE, BLOCK, false, false, 0)));
    Route.Handler follow =
        request ->
            completedFuture(
                request.mayReport()
                    ? streams.openForSensor(Set.of(BLOCK), resend)
                    : streams.open(Set.of(BLOCK), new Start(0, null)));
    try (var served = new Served(server, List.of(Route.get("/", follow)))) {
      String asReader = head("GET", "/").replace(RawClient.TOKEN, "read-token");
      for (int i = 0; i <= 256; i++) {
        assertThat(served.connect().send(asReader).replyHead().status())
            .isEqualTo(i < 256 ? 200 : 503);
      }

      RawClient sensor = served.connect().send(asReader.replace("read-token", "sensor-token"));
      assertThat(sensor.replyHead().status()).isEqualTo(200);
      assertThat(sensor.event().summary()).isEqualTo(prefix(1) + " block");
    }
  }

  @Test
  void aStreamIsForgottenWhenItsClientLeavesEvenIfItAskedForMore() throws IOException {
    try (var feed = new Feed(new Events(() -> 1_000))) {
      RawClient client = feed.subscribe(new Start(0, null));
      client.send(head("GET", "/").repeat(10)).close();
      await("it is forgotten", () -> feed.served.onApiThread(feed.streams::count) == 0);
    }
  }

  private static void ask(RawClient client, String path) {
    try {
      client.send(head("GET", path));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Prefix prefix(int number) {
    return Prefix.v4(number << 8, 24);
  }

  /** Streams of block events, from wherever the test says. */
  private static final class Feed implements AutoCloseable {
    final Server server = new Server(Limits.DEFAULT);
    final EventStreams streams;
    final Served served;
    volatile Start start = new Start(0, null);

    Feed(Events events) throws IOException {
      streams = new EventStreams(events, server, new Budget(0));
      served =
          new Served(
              server,
              List.of(Route.get("/", _ -> completedFuture(streams.open(Set.of(BLOCK), start)))));
    }

    RawClient subscribe(Start from) throws IOException {
      start = from;
      RawClient client = served.connect().send(head("GET", "/"));
      assertThat(client.replyHead().header("Content-Type")).isEqualTo("text/event-stream");
      return client;
    }

    @Override
    public void close() throws IOException {
      served.close();
    }
  }
}
