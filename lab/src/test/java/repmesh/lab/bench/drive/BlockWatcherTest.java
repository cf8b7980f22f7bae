package repmesh.lab.bench.drive;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import repmesh.lab.bench.recording.BlockTimeline;
import repmesh.lab.bench.recording.BlockTimeline.Showing;
import repmesh.lab.cluster.Member;

/** The test plays a node that blocks {@link #KEPT} and {@link #OTHER}. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BlockWatcherTest {
  private static final String KEPT = "198.51.100.0/24";
  private static final String OTHER = "203.0.113.0/24";
  private static final String NEW = "192.0.2.0/24";
  private static final long PATIENCE_MILLIS = 20_000;

  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final ExecutorService background = Executors.newSingleThreadExecutor();
  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final BlockingQueue<HttpExchange> streamRequests = new LinkedBlockingQueue<>();
  private final BlockingQueue<HttpExchange> listRequests = new LinkedBlockingQueue<>();
  private final Sightings sightings = new Sightings(List.of(0));
  private final RunClock clock = new RunClock();
  private final BlockWatcher watcher;
  private HttpExchange stream;

  BlockWatcherTest() throws Exception {
    server.createContext("/v1/events", streamRequests::add);
    server.createContext("/v1/blocks", listRequests::add);
    server.start();
    URI api = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    var member = new Member("sensor-0", "site-0", "id", 0, api, "token", "", Path.of(""));
    watcher =
        new BlockWatcher(
            0, new Dialer(loops.next(), member), sightings, new FreshnessPoll(), clock, background);
    watcher.connect();
    stream = open("a-0");
    tell("a-1", KEPT, "block", false);
    tell("a-2", OTHER, "block", false);
    await(OTHER, Showing.ALL);
  }

  @AfterEach
  void stop() {
    background.shutdownNow();
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    server.stop(0);
  }

  @Test
  void aBlockThatARestartLostIsGoneFromWhenTheStreamOpens() throws Exception {
    long killedMillis = clock.millis();
    HttpExchange slowList = restart();
    long freshMillis = passAMoment();

    answer(slowList, KEPT);
    awaitBackground();
    tell("b-0", KEPT, "block", true);
    tell("b-1", OTHER, "block", true);
    tell("b-2", NEW, "block", true);
    await(NEW, Showing.ALL);

    assertThat(timeline(OTHER).steps()).hasSize(3);
    assertThat(timeline(OTHER).millisOf(1)).isBetween(killedMillis, freshMillis);
    assertThat(timeline(OTHER).millisOf(2)).isGreaterThan(freshMillis);
    assertThat(timeline(KEPT).steps()).hasSize(1);
  }

  @Test
  void soIsALostLiftOrCertificateButANewBlockIsTimedWhenItIsRead() throws Exception {
    tell("a-3", OTHER, "none", false);
    await(OTHER, Showing.NONE);
    restart();
    long freshMillis = passAMoment();

    tell("0", OTHER, "block", true);
    tell("0", KEPT, "local", true);
    tell("0", NEW, "block", true);
    await(NEW, Showing.ALL);

    assertThat(timeline(OTHER).at(freshMillis)).isEqualTo(Showing.ALL);
    assertThat(timeline(KEPT).at(freshMillis)).isEqualTo(Showing.NONE);
    assertThat(timeline(NEW).at(freshMillis)).isEqualTo(Showing.NONE);
  }

  @Test
  void whatAFreshNodeSendsAgainIsTimedWhenItIsRead() throws Exception {
    tell("a-3", OTHER, "none", false);
    await(OTHER, Showing.NONE);
    restart();
    long freshMillis = passAMoment();

    tell("0", OTHER, "block", false);
    await(OTHER, Showing.ALL);

    assertThat(timeline(OTHER).at(freshMillis)).isEqualTo(Showing.NONE);
  }

  @Test
  void soIsWhatItLeavesOut() throws Exception {
    restart();
    long freshMillis = passAMoment();

    tell("b-0", KEPT, "block", false);
    await(OTHER, Showing.NONE);

    assertThat(timeline(OTHER).millisOf(1)).isGreaterThan(freshMillis);
  }

  @Test
  void aNodeThatComesBackWithNothingHasLostAllItsBlocks() throws Exception {
    answer(restart());

    await(KEPT, Showing.NONE);
    await(OTHER, Showing.NONE);
  }

  @Test
  void aListDoesNotMakeUpForAnEventThatIsMissingAfterARestart() throws Exception {
    answer(restart(), KEPT, OTHER, NEW);
    awaitBackground();
    tell("0", KEPT, "block", false);
    tell("b-0", OTHER, "block", false);

    assertThat(finish(compare(0), KEPT, OTHER, NEW)).containsExactly(NEW);
  }

  @Test
  void aBlockThatOvertakesTheLastListIsNoDifference() throws Exception {
    Future<Set<String>> comparing = compare(PATIENCE_MILLIS);
    HttpExchange slowList = listRequests.take();
    tell("a-3", NEW, "block", true);
    await(NEW, Showing.ALL);
    answer(slowList, KEPT, OTHER);

    assertThat(finish(comparing, KEPT, OTHER, NEW)).isEmpty();
  }

  @Test
  void unlessTheNextListLacksItToo() throws Exception {
    Future<Set<String>> comparing = compare(PATIENCE_MILLIS);
    HttpExchange slowList = listRequests.take();
    tell("a-3", NEW, "block", true);
    await(NEW, Showing.ALL);
    answer(slowList, KEPT, OTHER);

    assertThat(finish(comparing, KEPT, OTHER)).containsExactly(NEW);
  }

  @Test
  void aListThatNoEventExplainsDiffersEvenIfTheNextIsRight() throws Exception {
    Future<Set<String>> comparing = compare(0);
    answer(listRequests.take(), KEPT, NEW);

    assertThat(finish(comparing, KEPT, OTHER)).containsExactlyInAnyOrder(OTHER, NEW);
  }

  private HttpExchange open(String id) throws Exception {
    HttpExchange request = streamRequests.take();
    request.getResponseHeaders().set("Last-Event-ID", id);
    request.sendResponseHeaders(200, 0);
    request.getResponseBody().flush();
    return request;
  }

  /** Returns the request for the list, which shows that the watcher has seen the stream open. */
  private HttpExchange restart() throws Exception {
    stream.close();
    stream = open("0");
    return listRequests.take();
  }

  private void tell(String id, String prefix, String state, boolean isStale) throws IOException {
    String event =
        "id: %s\ndata: {\"prefix\":\"%s\",\"state\":\"%s\",\"stale\":%b}\n\n"
            .formatted(id, prefix, state, isStale);
    stream.getResponseBody().write(event.getBytes(US_ASCII));
    stream.getResponseBody().flush();
  }

  private static void answer(HttpExchange request, String... prefixes) throws IOException {
    String list =
        Stream.of(prefixes)
            .map(prefix -> "{\"prefix\":\"" + prefix + "\"}")
            .collect(joining(",", "{\"blocks\":[", "]}"));
    request.getResponseHeaders().set("Content-Type", "application/json");
    request.sendResponseHeaders(200, 0);
    request.getResponseBody().write(list.getBytes(US_ASCII));
    request.close();
  }

  private Future<Set<String>> compare(long patienceMillis) {
    return background.submit(() -> watcher.differences(patienceMillis));
  }

  /** Answers any further requests with this list. */
  private Set<String> finish(Future<Set<String>> comparing, String... prefixes) throws Exception {
    while (!comparing.isDone()) {
      HttpExchange request = listRequests.poll(10, TimeUnit.MILLISECONDS);
      if (request != null) {
        answer(request, prefixes);
      }
    }
    return comparing.get();
  }

  private void awaitBackground() throws Exception {
    background.submit(() -> {}).get();
  }

  private long passAMoment() {
    long nowMillis = clock.millis();
    clock.sleepUntil(nowMillis + 1);
    return nowMillis;
  }

  private void await(String prefix, Showing showing) {
    assertThat(
            clock.await(() -> timeline(prefix).at(BlockTimeline.NEVER) == showing, PATIENCE_MILLIS))
        .isTrue();
  }

  private BlockTimeline timeline(String prefix) {
    return new BlockTimeline(sightings.view(List.of()).changes().getOrDefault(prefix, new long[0]));
  }
}
