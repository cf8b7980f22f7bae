package repmesh.sensor.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Prefix;
import repmesh.sensor.detect.Detectors;
import repmesh.sensor.detect.EndedBlocks.Level;
import repmesh.sensor.detect.Networks;
import repmesh.sensor.read.Alert;
import repmesh.sensor.read.Flow;
import repmesh.sensor.read.Format;
import repmesh.sensor.read.LogReader;
import repmesh.sensor.read.Sighting;

/** The detectors, with a follower of a stand-in for a node. */
class EndedBlocksTest {
  private static final Prefix SOURCE = Prefix.parse("198.51.100.7/32");
  private static final Prefix SERVER = Prefix.parse("203.0.113.5/32");
  private static final Prefix NETWORK = SOURCE.widenedTo(24);
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private final long beforeMillis = System.currentTimeMillis() - 50_000;
  private final Detectors detectors = new Detectors(Networks.usual());
  private final HttpServer node;

  /** For each request for events: a mark if it is a resend, and then the prefix's states. */
  private final Queue<List<String>> streams = new ConcurrentLinkedQueue<>();

  private final AtomicInteger emptyStreams = new AtomicInteger();
  private volatile String interventions = "";
  private volatile String decision = "{'state':'block'}";
  private volatile String clears = "";
  private volatile boolean isStale;
  private volatile long meshAheadMillis;
  private final AtomicInteger polls = new AtomicInteger();
  private int port;

  // Only the server's one thread uses these.
  private String lastSentId = "";
  private int sentEvents;

  EndedBlocksTest() throws IOException {
    node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext("/", it -> answer(it, decision));
    node.createContext(
        "/v1/policy",
        it ->
            answerPoll(
                it,
                "{'stale':"
                    + isStale
                    + ",'tag':'','entries':[],'clears_position':'"
                    + clears.length()
                    + "','mesh_time':'"
                    + Instant.ofEpochMilli(now() + meshAheadMillis)
                    + "','interventions':["
                    + interventions
                    + "]}"));
    node.createContext("/v1/clears", it -> answer(it, "{'stale':false,'clears':[" + clears + "]}"));
    node.createContext("/v1/events", this::stream);
    node.start();
  }

  @AfterEach
  void stop() {
    node.stop(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"block", "local", "paused"})
  void theEndOfABlockWakesNoEvidenceFromBeforeIt(String state) throws InterruptedException {
    assertThat(fail(18, beforeMillis, detectors::see)).isEmpty();
    follow(List.of(state, "watch"));
    assertThat(detectors.answerTheMesh(now())).isEmpty();

    assertThat(fail(25, beforeMillis, detectors::see)).as("late records").isEmpty();
    assertThat(fail(19, now(), detectors::see)).isEmpty();
    assertThat(fail(1, now(), detectors::see)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"block watch", "block none", "block local", "early watch"})
  void anAttackThatGoesOnAfterItIsToldAgainOnce(String states) throws InterruptedException {
    assertThat(alert(beforeMillis)).hasSize(1);
    follow(List.of(states.split(" ", -1)));
    assertThat(alert(now())).hasSize(1);
    assertThat(alert(now())).isEmpty();
  }

  @Test
  void soItIsIfTheBlockEndedWhileTheNodeRestarted() throws InterruptedException {
    assertThat(alert(beforeMillis)).hasSize(1);
    streams.add(List.of("block"));
    follow(List.of("resend"));
    assertThat(alert(now())).hasSize(1);
  }

  @Test
  void aBlockThatOutlastsTheRestartHasNotEnded() throws InterruptedException {
    assertThat(alert(beforeMillis)).hasSize(1);
    streams.add(List.of("watch", "local", "block"));
    follow(List.of("resend", "block"));
    assertThat(alert(now())).isEmpty();
  }

  @Test
  void liarsWhoBeginAndEndWatchesAndEarlyBlocksTakeNoEvidenceAway() throws InterruptedException {
    assertThat(fail(10, beforeMillis, detectors::see)).isEmpty();
    follow(List.of("watch", "none", "early", "watch"));
    assertThat(fail(10, now(), detectors::see)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "'prefix':'198.51.100.0/24',"})
  void aLiftFromBeforeTheSensorsStartHoldsToo(String prefix) throws InterruptedException {
    interventions =
        "{%s'kind':'lift','since':'%s'}"
            .formatted(prefix, Instant.ofEpochMilli(beforeMillis + 25_000));
    assertThat(alert(beforeMillis)).hasSize(1);
    follow(List.of("watch"));
    fail(18, beforeMillis, detectors::seeAgain);
    detectors.secondLook().watched(SOURCE.widenedTo(24));
    assertThat(detectors.answerTheMesh(now())).isEmpty();
    assertThat(alert(now())).hasSize(1);
  }

  @Test
  void soDoesAQuorumOfClears() throws InterruptedException {
    decision = "{'state':'watch'}";
    clearAt(beforeMillis + 25_000);
    fail(18, beforeMillis, detectors::seeAgain);
    follow(List.of());
    assertThat(detectors.answerTheMesh(now())).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "'prefix':'198.51.100.0/24',"})
  void aLiftOfWhichNoEventTellsVoidsTracesUnreadRecordsAndWhatWasTold(String prefix)
      throws InterruptedException {
    fail(18, beforeMillis, detectors::see);
    assertThat(alert(beforeMillis)).hasSize(1);
    try (var _ = follower()) {
      long startedMillis = now();
      await().until(() -> now() > startedMillis);
      interventions =
          "{%s'kind':'lift','since':'%s'}".formatted(prefix, Instant.ofEpochMilli(now()));
      int before = polls.get();
      await().atMost(PATIENCE).until(() -> polls.get() > before + 2);
    }
    detectors.secondLook().watched(NETWORK);
    assertThat(detectors.answerTheMesh(now())).isEmpty();
    assertThat(fail(25, beforeMillis, detectors::see)).isEmpty();
    assertThat(alert(now())).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 120_000, -120_000})
  void aLiftIsDatedByOurClockWhateverTheMeshsTime(long aheadMillis) throws InterruptedException {
    meshAheadMillis = aheadMillis;
    interventions =
        "{'kind':'lift','since':'%s'}".formatted(Instant.ofEpochMilli(beforeMillis + aheadMillis));
    follower().close();
    assertThat(alert(beforeMillis - 20_000)).isEmpty();
    assertThat(alert(now())).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"-50,0", "1,1"})
  void aSessionCountsByItsEndAndNotByWhenSuricataLogsIt(int endedSeconds, int verdicts) {
    detectors.endedBlocks().lifted(NETWORK, beforeMillis);
    LogReader reader = Format.EVE.reader(SERVER::equals);
    for (int i = 0; i < 20; i++) {
      reader.read(
          ("{'timestamp':'%s','event_type':'flow','src_ip':'198.51.100.7','src_port':%d,'dest_ip':'203.0.113.5',"
                  + "'dest_port':22,'proto':'TCP','flow':{'pkts_toserver':14,'pkts_toclient':16,'bytes_toserver':2600,"
                  + "'end':'%s','age':2},'tcp':{'tcp_flags_ts':'1b','tcp_flags_tc':'1b'}}")
              .formatted(
                  Instant.ofEpochMilli(now()),
                  40_000 + i,
                  Instant.ofEpochMilli(beforeMillis).plusSeconds(endedSeconds))
              .replace('\'', '"'),
          detectors::see);
    }
    assertThat(detectors.conclude()).hasSize(verdicts);
  }

  @Test
  void clearsFromBeforeTheStartDelayNoReport() throws InterruptedException {
    clearAt(beforeMillis + 25_000);
    assertThat(alert(beforeMillis)).hasSize(1);
    follower().close();
    assertThat(alert(now())).hasSize(1);
    assertThat(alert(now())).isEmpty();
  }

  @Test
  void norDoThoseThatTheNodeMissedWakeATrace() throws InterruptedException {
    fail(18, beforeMillis, detectors::see);
    detectors.secondLook().answered(NETWORK, false);
    clearAt(beforeMillis + 25_000);
    follow(List.of("resend", "watch"));
    assertThat(detectors.answerTheMesh(now())).isEmpty();
  }

  @Test
  void withNoClearsSuchATraceIsReported() throws InterruptedException {
    fail(18, beforeMillis, detectors::see);
    detectors.secondLook().answered(NETWORK, false);
    follow(List.of("resend", "watch"));
    assertThat(detectors.answerTheMesh(now())).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 120_000, -120_000})
  void unreadRecordsCountFromTheClearsOn(long aheadMillis) throws InterruptedException {
    meshAheadMillis = aheadMillis;
    clearAt(beforeMillis + aheadMillis);
    follower().close();
    assertThat(fail(25, beforeMillis - 20_000, detectors::see)).isEmpty();
    assertThat(fail(19, now(), detectors::see)).isEmpty();
    assertThat(fail(1, now(), detectors::see)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"1,true", "19,true", "20,false"})
  void aWaitingVerdictIsVoidIfItNeedsRecordsFromBeforeALift(int newer, boolean isVoid) {
    fail(19, beforeMillis, detectors::see);
    assertThat(fail(1, now(), detectors::see)).hasSize(1);
    long madeMillis = now();
    assertThat(fail(newer - 1, now(), detectors::see)).isEmpty();

    detectors.endedBlocks().lifted(NETWORK, beforeMillis + 25_000);

    assertThat(detectors.isLifted(NETWORK, Category.SCAN, madeMillis)).isEqualTo(isVoid);
    assertThat(fail(20, now(), detectors::see)).as("an attack that goes on").hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"1,0", "100,5"})
  void butNotIfTheyCameInTheSecondOfALiftThatWasKnown(int afterMillis, int driftMillis) {
    long liftedMillis = beforeMillis / 1_000 * 1_000 + 500;
    detectors.endedBlocks().lifted(NETWORK, liftedMillis);
    assertThat(fail(20, liftedMillis + afterMillis, detectors::see)).hasSize(1);
    detectors
        .endedBlocks()
        .heardTime(beforeMillis, beforeMillis + driftMillis, beforeMillis + driftMillis);
    assertThat(detectors.isLifted(NETWORK, Category.SCAN, now())).isFalse();
  }

  /** To the follower, a step of its clock looks like one of the mesh's time. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aClockThatWasAheadAsABlockEndedMutesNothing(boolean isLift) throws InterruptedException {
    meshAheadMillis = -7_200_000;
    if (isLift) {
      interventions =
          "{'kind':'lift','since':'%s'}".formatted(Instant.ofEpochMilli(now() + meshAheadMillis));
    }
    try (var _ = followerOf(isLift ? List.of() : List.of("block", "none"))) {
      assertThat(alert(beforeMillis)).isEmpty();

      interventions = "";
      meshAheadMillis = 0;
      awaitANewPoll();
      assertThat(alert(beforeMillis)).hasSize(1);
    }
  }

  @ParameterizedTest
  @CsvSource({"90,false", "60,true"})
  void aWaitingVerdictGoesOutIfALaterAlertBearsItOut(int confidence, boolean isVoid) {
    assertThat(alert(beforeMillis)).hasSize(1);
    detectors.see(new Alert(now(), SOURCE, SERVER, Category.EXPLOIT, confidence));
    assertThat(detectors.conclude()).isEmpty();

    detectors.endedBlocks().lifted(NETWORK, beforeMillis + 25_000);

    assertThat(detectors.isLifted(NETWORK, Category.EXPLOIT, beforeMillis)).isEqualTo(isVoid);
  }

  @Test
  void soDoesOneOnAFloodThatBeganJustAfterALift() {
    assertThat(flood(beforeMillis)).hasSize(1);
    detectors.endedBlocks().lifted(NETWORK, beforeMillis - 1_000);
    assertThat(detectors.isLifted(NETWORK, Category.DDOS, now())).isFalse();
  }

  @Test
  void aFloodThatOutlastsAnEarlyBlockIsToldAgainOnce() {
    assertThat(flood(beforeMillis)).hasSize(1);
    detectors.endedBlocks().heard(NETWORK, Level.EARLY, beforeMillis);
    detectors.endedBlocks().heard(NETWORK, Level.FREE, beforeMillis + 1_000);
    assertThat(flood(beforeMillis + 2_000)).hasSize(1);
    assertThat(flood(beforeMillis + 3_000)).isEmpty();
  }

  @Test
  void aNodeThatGoesBackToAReleaseWithNoListOfClearsIsStillFollowed() throws Exception {
    var api =
        new NodeApi(
            URI.create("http://127.0.0.1:" + node.getAddress().getPort()), "", NodeApi.plainHttp());
    var dates = new ClearDates(api, detectors.endedBlocks());
    dates.catchUp("a.1", now());
    node.removeContext("/v1/clears");
    node.removeContext("/");
    assertThatCode(() -> dates.catchUp("", now())).doesNotThrowAnyException();
  }

  @Test
  void inACutAnOldTraceWaitsTenSecondsAtMost() throws InterruptedException {
    fail(18, beforeMillis, detectors::see);
    decision = "{'state':'watch'}";
    isStale = true;
    follow(List.of("watch"));
    long nowMillis = now();
    assertThat(detectors.answerTheMesh(nowMillis)).isEmpty();
    assertThat(detectors.answerTheMesh(nowMillis + 10_000)).hasSize(1);
  }

  @Test
  void anOldTraceWaitsWhileTheNodeMayLackALift() throws InterruptedException {
    fail(18, beforeMillis, detectors::see);
    decision = "{'state':'watch'}";
    isStale = true;
    try (var _ = followerOf(List.of("watch"))) {
      long nowMillis = now();
      assertThat(detectors.answerTheMesh(nowMillis)).isEmpty();

      isStale = false;
      awaitANewPoll();
      assertThat(detectors.answerTheMesh(nowMillis)).hasSize(1);
    }
  }

  @ParameterizedTest
  @CsvSource({"0.12,1", "0.3,0"})
  void aPauseHidesNoWatch(double support, int verdicts) throws InterruptedException {
    fail(18, beforeMillis, detectors::see);
    detectors.secondLook().answered(NETWORK, false);
    decision = "{'state':'paused','support':%s}".formatted(support);
    follow(List.of("paused"));
    assertThat(detectors.answerTheMesh(now())).hasSize(verdicts);
  }

  @Test
  void norDoesItsEndTakeTheEvidenceOfAnEarlyBlockAway() throws InterruptedException {
    fail(10, beforeMillis, detectors::see);
    follow(List.of("paused", "early"));
    assertThat(fail(10, now(), detectors::see)).hasSize(1);
  }

  private void clearAt(long millis) {
    clears =
        "{'prefix':'192.0.2.0/24','time':'%1$s'},{'prefix':'198.51.100.0/24','time':'%1$s'}"
            .formatted(Instant.ofEpochMilli(millis));
  }

  /** Once it has read the policy. That takes under 20 s, which bounds the error of its dates. */
  private NodeFollower follower() throws InterruptedException {
    URI address = URI.create("http://127.0.0.1:" + node.getAddress().getPort());
    var follower =
        new NodeFollower(
            new NodeApi(address, "token", NodeApi.plainHttp()),
            detectors.secondLook(),
            detectors.suspicions(),
            detectors.vouching(),
            detectors.endedBlocks(),
            _ -> {});
    await().atMost(PATIENCE).until(() -> follower.allowedByPolicy() != null);
    return follower;
  }

  private void answerPoll(HttpExchange exchange, String body) throws IOException {
    polls.incrementAndGet();
    answer(exchange, body);
  }

  /** Until the follower has heard all, which shows when it asks for more. */
  private void follow(List<String> last) throws InterruptedException {
    followerOf(last).close();
  }

  private NodeFollower followerOf(List<String> last) throws InterruptedException {
    streams.add(last);
    NodeFollower follower = follower();
    await()
        .atMost(PATIENCE)
        .until(() -> emptyStreams.get() > 0 && !detectors.secondLook().hasQuestions());
    return follower;
  }

  /** Until one that began from now on has been taken in. */
  private void awaitANewPoll() {
    int before = polls.get();
    await().atMost(PATIENCE).until(() -> polls.get() > before + 2);
  }

  /** Like a node, it sends events again until a request names the last of them. */
  private void stream(HttpExchange exchange) throws IOException {
    if (lastSentId.equals(exchange.getRequestHeaders().getFirst("Last-Event-ID"))) {
      streams.remove();
      lastSentId = "";
    }
    List<String> states = streams.peek();
    var text = new StringBuilder();
    if (states == null) {
      emptyStreams.incrementAndGet();
    } else {
      if (states.contains("resend")) {
        exchange.getResponseHeaders().add("Last-Event-ID", "0");
        exchange.getResponseHeaders().add("Resent-Events", String.valueOf(states.size() - 1));
      }
      for (String state : states) {
        if (!state.equals("resend")) {
          lastSentId = "a-" + ++sentEvents;
          text.append(
              "id: %s\ndata: {'prefix':'198.51.100.0/24','state':'%s'}\n\n"
                  .formatted(lastSentId, state));
        }
      }
      if (text.isEmpty()) {
        streams.remove();
      }
    }
    answer(exchange, text.toString());
  }

  private static void answer(HttpExchange exchange, String body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(200, 0);
      exchange.getResponseBody().write(body.replace('\'', '"').getBytes(UTF_8));
    }
  }

  private List<Entry> fail(int tries, long atMillis, Consumer<Sighting> sensor) {
    for (int i = 0; i < tries; i++) {
      sensor.accept(new Flow(atMillis, SOURCE, SERVER, 200 + port++, Flow.Fate.REFUSED, 1, 44, 0));
    }
    return detectors.conclude();
  }

  private List<Entry> flood(long atMillis) {
    for (int i = 0; i < 400; i++) {
      detectors.see(new Flow(atMillis, SOURCE, SERVER, 443, Flow.Fate.REFUSED, 1, 60, 0));
    }
    return detectors.conclude();
  }

  private List<Entry> alert(long atMillis) {
    detectors.see(new Alert(atMillis, SOURCE, SERVER, Category.EXPLOIT, 90));
    return detectors.conclude();
  }

  private static long now() {
    return System.currentTimeMillis();
  }
}
