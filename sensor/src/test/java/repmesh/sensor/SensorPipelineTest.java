package repmesh.sensor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.decision.state.Allowlist;
import repmesh.core.log.entry.Prefix;
import repmesh.sensor.detect.Detectors;
import repmesh.sensor.detect.Networks;
import repmesh.sensor.follow.LineSource;
import repmesh.sensor.read.Format;
import repmesh.sensor.report.DurableOutbox;
import repmesh.sensor.report.NodeApi;
import repmesh.sensor.report.Printout;

class SensorPipelineTest {
  private static final String SCAN =
      "[{\"prefix\":\"198.51.100.0/24\",\"stance\":\"attack\",\"category\":\"scan\",\"confidence\":0.7}]";

  @TempDir Path folder;

  private final StandInNode node;
  private final List<String> notes = new ArrayList<>();
  private @Nullable Path oldDir;

  SensorPipelineTest() throws IOException {
    node = new StandInNode();
  }

  @AfterEach
  void stopTheNode() {
    node.close();
  }

  @Test
  void nothingOfAFlowButTheVerdictLeavesTheSensor() throws Exception {
    append(
        probes("198.51.100.77", 0, 25) + probes("198.18.7.77", 0, 16) + probes("192.0.2.77", 0, 3));
    run();
    assertThat(node.posts()).extracting(StandInNode.Request::body).containsExactly(SCAN);
    assertThat(node.requests())
        .extracting(request -> request.path().replaceFirst("since=[-0-9T:.]+Z", "since=TIME"))
        .isSubsetOf(
            "/v1/clears?since=TIME&after=",
            "/v1/verdicts",
            "/v1/policy?unless=",
            "/v1/events?states=block,local,paused,denied,watch,limit,early",
            "/v1/suspicions",
            "/v1/prefixes/198.18.7.0/24");
    assertThat(
            node.requests().stream()
                .map(StandInNode.Request::whole)
                .collect(Collectors.joining())
                .replaceAll("since=[-0-9T:.]+Z", ""))
        .contains("Bearer token")
        .doesNotContain(".77", "203.0.113", "192.0.2", "refused", "9876543");
  }

  @Test
  void aSecondRunPostsNothingTwiceEvenIfTheScanGoesOn() throws Exception {
    append(probes("198.51.100.77", 0, 25));
    assertThat(run().records()).isEqualTo(25);
    append(probes("198.51.100.77", 25, 25));
    assertThat(run().records()).isEqualTo(25);
    assertThat(node.logged()).containsExactly(SCAN);
  }

  @Test
  void aLastingAttackIsToldAgainAfterFiveMinutesHoweverOftenTheSensorStarts() throws Exception {
    long beganMillis = System.currentTimeMillis() - 400_000;
    for (int minute = 0; minute <= 6; minute++) {
      append(
          probes("198.51.100.77", 25 * minute, 25)
              .replaceAll("(?m)^\\d+", String.valueOf(beganMillis + minute * 60_000L)));
      run();
      assertThat(node.logged()).as("minute %d", minute).hasSize(minute < 5 ? 1 : 2);
    }
  }

  @Test
  void soItIsIfTheSavedTimesAreLostAtEachStart() throws Exception {
    long beganMillis = System.currentTimeMillis() - 400_000;
    for (int minute = 0; minute <= 5; minute++) {
      append(
          probes("198.51.100.77", 25 * minute, 25)
              .replaceAll("(?m)^\\d+", String.valueOf(beganMillis + minute * 60_000L)));
      Files.deleteIfExists(folder.resolve("state.told"));
      run();
      assertThat(node.logged()).as("minute %d", minute).hasSize(minute < 5 ? 1 : 2);
    }
  }

  @Test
  void orIfTheyAreLostOnceAndTheFirstAlarmIsRotatedAway() throws Exception {
    long beganMillis = System.currentTimeMillis() - 400_000;
    for (int minute = 0; minute <= 6; minute++) {
      append(
          probes("198.51.100.77", 25 * minute, 25)
              .replaceAll("(?m)^\\d+", String.valueOf(beganMillis + minute * 60_000L)));
      run();
      assertThat(node.logged()).as("minute %d", minute).hasSize(minute < 5 ? 1 : 2);
      if (minute == 0) {
        Files.delete(folder.resolve("state.told"));
      }
      Files.move(log(), folder.resolve("flows.csv-2027010" + minute));
    }
  }

  @Test
  void aLineThatItsWriterHasNotFinishedIsLeftForTheNextRun() throws Exception {
    String scan = probes("198.51.100.77", 0, 20);
    append(scan.substring(0, scan.length() - 30));
    assertThat(run().records()).isEqualTo(19);
    append(scan.substring(scan.length() - 30));

    assertThat(run().records()).isEqualTo(1);
    assertThat(node.logged()).containsExactly(SCAN);
    assertThat(notes).singleElement().asString().contains("left for the next run");
  }

  @Test
  void aScanThatStraddlesARestartIsFound() throws Exception {
    append("src,dst,dst_port,state,at_ms\n");
    for (int run = 0; run < 2; run++) {
      assertThat(node.logged()).isEmpty();
      for (int i = 0; i < 10; i++) {
        append(
            "198.51.100.77,203.0.113.9,%d,refused,%d\n"
                .formatted(10 * run + i, System.currentTimeMillis()));
      }
      run();
    }
    assertThat(node.logged()).containsExactly(SCAN);
  }

  @Test
  void aBadLineIsCountedOnceAndReportedWithItsNumberAndTheRestGoesOn() throws Exception {
    append(probes("198.51.100.77", 0, 10) + "torn\n\n" + probes("198.51.100.77", 10, 10));
    assertThat(run().badLines()).isEqualTo(1);
    append("torn\n");
    assertThat(run().badLines()).isEqualTo(1);
    assertThat(notes)
        .containsExactly(
            "line 11 is skipped: it has 1 fields, not 8",
            "line 23 is skipped: it has 1 fields, not 8");
    assertThat(node.logged()).containsExactly(SCAN);
  }

  @Test
  void aByteOrderMarkIsNoPartOfTheFirstLine() throws Exception {
    append("\uFEFF" + probes("198.51.100.77", 0, 20));
    assertThat(run().badLines()).isZero();
    assertThat(node.logged()).containsExactly(SCAN);
  }

  @Test
  void oldRecordsArePrintedByADryRunAndNeverPosted() throws Exception {
    append(probes("198.51.100.77", 0, 25).replaceAll("(?m)^\\d+", "1700000000000"));
    assertThat(run().oldRecords()).isEqualTo(25);
    assertThat(node.requests()).noneMatch(request -> request.method().equals("POST"));
    assertThat(notes).anyMatch(note -> note.contains("time zone"));

    var printed = new StringWriter();
    new SensorPipeline(Networks.usual(), new Printout(new PrintWriter(printed)), notes::add)
        .dryRun(new RecordSource.Log(Format.FLOWS, LineSource.open(log(), false, null)));
    assertThat("[" + printed.toString().strip() + "]").isEqualTo(SCAN);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10, 200})
  void aLogThatAPowerCutLeftShorterPostsNothingTwiceAndAllThatIsNew(int lostLines)
      throws Exception {
    String earlier = String.valueOf(System.currentTimeMillis() - 60_000);
    String synced = probes("198.51.100.77", 0, 25).replaceAll("(?m)^\\d+", earlier);
    append(synced + probes("10.0.0.1", 0, lostLines).replaceAll("(?m)^\\d+", earlier));
    run();
    Files.writeString(log(), synced + probes("192.0.2.77", 0, 20));
    run();
    assertThat(node.logged()).containsExactly(SCAN, SCAN.replace("198.51.100", "192.0.2"));
  }

  @Test
  void anotherLogInTheSameFileIsNewThoughItsRecordsAreOlder() throws Exception {
    String older = probes("192.0.2.77", 0, 25);
    append(probes("198.51.100.77", 0, 30));
    run();
    Files.writeString(log(), older);
    run();
    assertThat(node.logged()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"flows.csv.1", "flows.csv.old", "flows.csv.1.gz", "flows-20270108.csv.gz"})
  void whatIsWrittenAndRotatedAfterARunOnAnEmptyLogIsRead(String name) throws Exception {
    append(probes("192.0.2.77", 0, 25));
    rotateTo(folder.resolve("flows-20270107.csv.gz"));
    run();
    append(probes("198.51.100.77", 0, 20));
    rotateTo(folder.resolve(name));
    append(probes("10.0.0.1", 0, 1));
    run();
    assertThat(node.logged()).containsExactly(SCAN);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100})
  void anArchiveInADatedFolderBelowTheOldDirIsRead(int linesRead, @TempDir Path archive)
      throws Exception {
    oldDir = archive;
    append(probes("10.0.0.1", 0, linesRead));
    run();
    append(probes("198.51.100.77", 0, 20));
    rotateTo(
        Files.createDirectory(archive.resolve("2027-01-08"))
            .resolve("flows.19:00:00-20:00:00.csv.gz"));
    append(probes("10.0.0.2", 0, 1));
    run();
    assertThat(node.logged()).containsExactly(SCAN);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ".gz"})
  void aScanThatStraddlesRotationsAndRestartsIsFound(String ending) throws Exception {
    for (int file = 0; file < 4; file++) {
      append(probes("198.51.100.77", 5 * file, 5));
      run();
      rotateTo(folder.resolve("flows.csv-2027010" + file + ending));
    }
    assertThat(node.logged()).containsExactly(SCAN);
  }

  @ParameterizedTest
  @ValueSource(strings = {"192.0.2.0/24", "192.0.2.77/32"})
  void nothingIsPostedUntilThePolicyIsKnownAndThenNothingThatItAllows(String allowed)
      throws Exception {
    node.answerPolicyWith(503);
    append(probes("192.0.2.77", 0, 25) + probes("198.51.100.77", 0, 25));
    try (var threads = Executors.newSingleThreadExecutor()) {
      Future<Figures> figures = threads.submit(this::run);
      await().until(() -> Files.exists(folder.resolve("state")));
      node.answerPolicyWith(200, allowed);
      assertThat(figures.get().waiting()).isZero();
    }
    assertThat(node.logged()).containsExactly(SCAN);
  }

  @Test
  void whatIsFoundWhileTheNodeIsAwayWaitsForItsPolicy() throws Exception {
    node.answerPolicyWith(200, "198.51.100.1/32");
    append(probes("198.18.7.77", 0, 25));
    try (var threads = Executors.newSingleThreadExecutor();
        var outbox = new DurableOutbox(node.api(), folder.resolve("state"), _ -> {})) {
      var pipeline = new SensorPipeline(Networks.usual(), outbox, _ -> {});
      LineSource feed = LineSource.open(log(), oldDir, true, false, null, _ -> {});
      var _ =
          threads.submit(
              () -> pipeline.run(new RecordSource.Log(Format.FLOWS, feed), node.api(), false));
      try {
        await().until(() -> node.logged().size() == 1);
        node.answerPolicyWith(503);
        long before = policyPolls();
        await().until(() -> policyPolls() >= before + 2);
        append(probes("192.0.2.77", 0, 25) + probes("198.51.100.77", 0, 25));
        await().until(() -> Files.readString(folder.resolve("state")).contains("198.51.100.0/24"));
        node.answerPolicyWith(200, "198.51.100.1/32", "192.0.2.77/32");
        await().until(() -> node.logged().size() > 1);
      } finally {
        pipeline.stop();
        threads.close();
      }
    }
    assertThat(node.logged().stream().skip(1)).containsExactly(SCAN);
  }

  @Test
  void aVerdictThatTheNodeHasNotTakenYetGivesWayToANewAllow() throws Exception {
    node.answerPostsWith(429);
    append(probes("192.0.2.77", 0, 25) + probes("198.51.100.77", 0, 25));
    try (var threads = Executors.newSingleThreadExecutor()) {
      Future<Figures> figures = threads.submit(this::run);
      await().until(() -> !node.posts().isEmpty());
      node.answerPolicyWith(200, "192.0.2.0/24");
      await().until(() -> node.posts().getLast().body().equals(SCAN));
      // The node has logged the first body after all, and only that can be acknowledged.
      node.refuseOtherBodies();
      node.answerPostsWith(200);
      assertThat(figures.get().waiting()).isZero();
    }
    assertThat(notes).noneMatch(note -> note.contains("gave up"));
    assertThat(node.posts().getLast().body()).isEqualTo(node.posts().getFirst().body());
    assertThat(node.posts().stream().map(StandInNode.Request::key).distinct()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "false,true", "true,true"})
  void aVerdictThatWaitedForTheNodeUndoesNoLift(boolean wasTried, boolean isByClears)
      throws Exception {
    node.answerPostsWith(429);
    node.answerPolicyWith(wasTried ? 200 : 503);
    append(
        (probes("192.0.2.77", 0, 25) + probes("198.51.100.77", 0, 25))
            .replaceAll("(?m)^\\d+", String.valueOf(System.currentTimeMillis() - 60_000)));
    try (var threads = Executors.newSingleThreadExecutor()) {
      Future<Figures> figures = threads.submit(this::run);
      await()
          .until(() -> wasTried ? !node.posts().isEmpty() : Files.exists(folder.resolve("state")));
      if (isByClears) {
        node.clear("192.0.2.0/24", Instant.now().minusSeconds(30));
      } else {
        node.lift("192.0.2.0/24", Instant.now().minusSeconds(30));
      }
      node.answerPolicyWith(200);
      await().until(() -> node.logged().contains(SCAN));
      node.answerPostsWith(200);
      assertThat(figures.get().waiting()).isZero();
    }
    assertThat(node.logged()).hasSize(wasTried ? 2 : 1);
  }

  @Test
  void aRestartDropsNoHeldVerdictOnAPartnersNeighbour() throws Exception {
    node.answerPolicyWith(200, "198.51.100.1/32");
    append(probes("198.18.7.77", 0, 25));
    try (var threads = Executors.newSingleThreadExecutor();
        var outbox = new DurableOutbox(node.api(), folder.resolve("state"), _ -> {})) {
      var pipeline = new SensorPipeline(Networks.usual(), outbox, _ -> {});
      LineSource feed = LineSource.open(log(), oldDir, true, false, null, _ -> {});
      var source = new RecordSource.Log(Format.FLOWS, feed);
      var _ = threads.submit(() -> pipeline.run(source, node.api(), false));
      try {
        await().until(() -> node.logged().size() == 1);
        node.answerPolicyWith(503);
        long before = policyPolls();
        await().until(() -> policyPolls() >= before + 2);
        append(probes("192.0.2.77", 0, 25) + probes("198.51.100.77", 0, 25));
        await().until(() -> Files.readString(folder.resolve("state")).contains("198.51.100.0/24"));
      } finally {
        pipeline.stop();
        threads.close();
      }
    }
    node.answerPolicyWith(200, "198.51.100.1/32", "192.0.2.77/32");
    run();
    assertThat(node.logged().stream().skip(1)).containsExactly(SCAN);
  }

  @Test
  void norDoesAStartWhileTheNodeIsDown() throws Exception {
    node.answerPolicyWith(200, "198.51.100.1/32");
    append(probes("198.18.7.77", 0, 25));
    run();
    node.answerPolicyWith(503);
    append(probes("198.51.100.77", 0, 25));
    try (var threads = Executors.newSingleThreadExecutor()) {
      var second = threads.submit(() -> run());
      await().until(() -> Files.readString(folder.resolve("state")).contains("198.51.100.0/24"));
      node.answerPolicyWith(200, "198.51.100.1/32");
      second.get();
    }
    assertThat(node.logged().stream().skip(1)).containsExactly(SCAN);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.0.0.0/0", "198.51.100.77/32 2020-01-01T00:00:00Z"})
  void anAllowThatEndedWhileTheSensorWasOffHidesNoAttack(String allow) throws Exception {
    node.answerPolicyWith(200, allow);
    append("");
    run();
    node.answerPolicyWith(503);
    append(probes("198.51.100.77", 0, 25) + probes("198.18.7.77", 0, 25));
    try (var threads = Executors.newSingleThreadExecutor()) {
      long before = policyPolls();
      var second = threads.submit(() -> run());
      await().until(() -> second.isDone() || policyPolls() >= before + 3);
      node.answerPolicyWith(200);
      second.get();
    }
    assertThat(node.logged().toString()).contains("198.51.100.0/24");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aScanThatWasSparedDoesNotMuteTheNext(boolean restarts) throws Exception {
    node.answerPolicyWith(restarts ? 200 : 503, "198.51.100.0/24");
    append(probes("198.51.100.77", 0, 25) + probes("198.18.7.77", 0, 25));
    if (restarts) {
      run();
      node.answerPolicyWith(200);
      run();
      append(probes("198.51.100.78", 100, 25));
      run();
    } else {
      try (var threads = Executors.newSingleThreadExecutor();
          var outbox = new DurableOutbox(node.api(), folder.resolve("state"), _ -> {})) {
        var pipeline = new SensorPipeline(Networks.usual(), outbox, _ -> {});
        var source =
            new RecordSource.Log(
                Format.FLOWS, LineSource.open(log(), oldDir, true, false, null, _ -> {}));
        var _ = threads.submit(() -> pipeline.run(source, node.api(), false));
        try {
          await()
              .ignoreExceptions()
              .until(() -> Files.readString(folder.resolve("state")).contains("198.18.7.0/24"));
          node.answerPolicyWith(200, "198.51.100.0/24");
          await().until(() -> node.logged().size() == 1);
          node.answerPolicyWith(200);
          long before = policyPolls();
          await().until(() -> policyPolls() >= before + 2);
          append(probes("198.51.100.78", 100, 25) + probes("192.0.2.77", 0, 25));
          await().until(() -> node.logged().toString().contains("192.0.2.0/24"));
        } finally {
          pipeline.stop();
          threads.close();
        }
      }
    }
    assertThat(node.logged().toString())
        .containsOnlyOnce("198.51.100.0/24")
        .containsOnlyOnce("198.18.7.0/24");
  }

  @Test
  void heldVerdictsSpareTheSixToFourFormOfAnAllow() throws Exception {
    node.answerPolicyWith(503);
    append(probes("2002:c633:6407::1", 0, 25) + probes("198.18.7.77", 0, 25));
    try (var threads = Executors.newSingleThreadExecutor()) {
      var running = threads.submit(() -> run());
      await()
          .ignoreExceptions()
          .until(() -> Files.readString(folder.resolve("state")).contains("2002:c633"));
      node.answerPolicyWith(200, "198.51.100.0/24");
      running.get();
    }
    assertThat(node.logged().toString()).contains("198.18.7.0/24").doesNotContain("2002:");
  }

  @Test
  void aFirstRunDropsOnlyTheHeldVerdictsThatAnAllowedAddressHadAPartIn() throws Exception {
    node.answerPolicyWith(503);
    append(probes("192.0.2.77", 0, 25) + probes("198.51.100.77", 0, 25));
    try (var threads = Executors.newSingleThreadExecutor()) {
      var running = threads.submit(() -> run());
      await()
          .ignoreExceptions()
          .until(() -> Files.readString(folder.resolve("state")).contains("198.51.100.0/24"));
      node.answerPolicyWith(200, "198.51.100.1/32", "192.0.2.77/32");
      running.get();
    }
    assertThat(node.logged()).containsExactly(SCAN);
  }

  @Test
  void whatOtherOptionsSparedDoesNotCountAsTold() throws Exception {
    Networks usual = Networks.usual();
    var partner = new Allowlist(List.of(Prefix.parse("198.51.100.0/24")));
    append(probes("198.51.100.77", 0, 25) + probes("198.18.7.77", 0, 25));
    runWith(new Networks(usual.home(), partner, usual.honeypots(), 24, 48));
    run();
    append(probes("198.51.100.77", 100, 25) + probes("198.18.7.77", 100, 25));
    run();
    assertThat(node.logged().toString())
        .containsOnlyOnce("198.51.100.0/24")
        .containsOnlyOnce("198.18.7.0/24");
  }

  @Test
  void aBacklogThatNewOptionsFoundCountsAsToldAfterAKill() throws Exception {
    Networks usual = Networks.usual();
    var partner = new Allowlist(List.of(Prefix.parse("192.0.2.0/24")));
    String earlier = String.valueOf(System.currentTimeMillis() - 60_000);
    append(
        (probes("192.0.2.77", 0, 25) + probes("198.18.7.77", 0, 25))
            .replaceAll("(?m)^\\d+", earlier));
    runWith(new Networks(usual.home(), partner, usual.honeypots(), 24, 48));
    append(probes("198.51.100.77", 0, 25));
    byte[] timesAtTheKill;
    try (var outbox = new DurableOutbox(node.api(), folder.resolve("state"), notes::add)) {
      LineSource feed = LineSource.open(log(), oldDir, false, false, outbox.bookmark(), notes::add);
      new SensorPipeline(usual, outbox, notes::add)
          .run(new RecordSource.Log(Format.FLOWS, feed), node.api(), true);
      timesAtTheKill = Files.readAllBytes(folder.resolve("state.told"));
    }
    Files.write(folder.resolve("state.told"), timesAtTheKill);
    append(probes("198.51.100.77", 100, 25) + probes("192.0.2.77", 100, 25));
    run();
    assertThat(node.logged().toString())
        .containsOnlyOnce("198.51.100.0/24")
        .containsOnlyOnce("192.0.2.0/24");
  }

  @Test
  void aServiceInUseStaysSparedAfterARestartThoughTheLogIsGone() throws Exception {
    long usedMillis = System.currentTimeMillis() - 1_800_000;
    append(
        DryRun.lines(
            20, i -> "%d,10.0.0.%d,198.51.100.8,443,completed,9,900,5".formatted(usedMillis, i)));
    run();
    Files.delete(log());
    append(probes("198.51.100.77", 0, 25) + probes("192.0.2.77", 0, 25));
    run();
    assertThat(node.logged().toString()).contains("192.0.2.0/24").doesNotContain("198.51.100");
  }

  @Test
  void aTraceOutlastsARestart() throws Exception {
    append(probes("198.18.7.77", 0, 16));
    run();
    run();
    assertThat(node.requests())
        .filteredOn(request -> request.path().equals("/v1/prefixes/198.18.7.0/24"))
        .hasSize(2);
  }

  @Test
  void theAgeOfRecordsIsJudgedOnceTheyHaveCome() throws Exception {
    var writer = new PipedOutputStream();
    var source = new RecordSource.Log(Format.FLOWS, LineSource.of(new PipedInputStream(writer)));
    Networks usual = Networks.usual();
    try (Input input = Input.open(source, usual, new Detectors(usual), null, notes::add);
        writer) {
      assertThat(input.poll(Duration.ZERO, () -> fail("nothing has come"))).isNull();
      writer.write(probes("198.51.100.77", 0, 1).getBytes(StandardCharsets.UTF_8));
      writer.close();
      while (!input.isAtEnd()) {
        input.poll(Duration.ofMillis(50), () -> Long.MAX_VALUE);
      }
      assertThat(input.counts().oldRecords()).isOne();
      assertThat(input.counts().timelyRecords()).as("what shows the node that it works").isZero();
    }
  }

  private long policyPolls() {
    return node.requests().stream().filter(next -> next.path().startsWith("/v1/policy")).count();
  }

  @Test
  void aTokenThatMayNotReadThePolicyStopsTheSensor() throws Exception {
    node.answerPolicyWith(401);
    append(probes("198.51.100.77", 0, 25));
    assertThatThrownBy(this::run).hasMessageContaining("the token");
  }

  private void rotateTo(Path file) throws IOException {
    if (file.toString().endsWith(".gz")) {
      try (var out = new GZIPOutputStream(Files.newOutputStream(file))) {
        Files.copy(log(), out);
      }
      Files.delete(log());
    } else {
      Files.move(log(), file);
    }
    append("");
  }

  private Figures run() throws IOException, InterruptedException {
    return runWith(Networks.usual());
  }

  private Figures runWith(Networks networks) throws IOException, InterruptedException {
    NodeApi api = node.api();
    try (var outbox = new DurableOutbox(api, folder.resolve("state"), notes::add)) {
      LineSource feed = LineSource.open(log(), oldDir, false, false, outbox.bookmark(), notes::add);
      return new SensorPipeline(networks, outbox, notes::add)
          .run(new RecordSource.Log(Format.FLOWS, feed), api, true);
    }
  }

  private static String probes(String source, int firstPort, int count) {
    return IntStream.range(firstPort, firstPort + count)
        .mapToObj(port ->
            "%d,%s,203.0.113.9,%d,refused,1,9876543,0\n"
                .formatted(System.currentTimeMillis(), source, port))
        .collect(Collectors.joining());
  }

  private Path log() {
    return folder.resolve("flows.csv");
  }

  private void append(String text) throws IOException {
    Files.writeString(log(), text, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
  }
}
