package repmesh.node.api;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import repmesh.node.http.RawClient;

/**
 * Times the console in a real browser at full size. It is not part of the everyday suite:
 *
 * <pre>
 * scripts/mvn -q -pl node -am test -Dquick -Dtest=ConsoleBench \
 *     -Dsurefire.failIfNoSpecifiedTests=false
 * </pre>
 */
final class ConsoleBench {
  private static final int BLOCKS = 400_000;
  private static final int REQUEST = 5_000;
  private static final int ROUNDS = 5;

  @TempDir Path folder;

  @Test
  void blocks() throws IOException {
    try (var browser = new Browser();
        var mesh = new SmallMesh(folder, 3)) {
      mesh.startAll();
      String console = mesh.url(2) + "#token=read-token";
      browser.open(console);
      browser.see("#block-list", "Nothing");
      for (int first = 0; first < BLOCKS; first += REQUEST) {
        mesh.say("attack", SmallMesh.prefixes(first, REQUEST), first / REQUEST % 2);
      }
      browser.see("#block-count", "400,000");
      reportPage("after the burst", browser);
      for (int round = 0; round < ROUNDS; round++) {
        browser.open(console);
        browser.see("#block-list li", rows -> rows.hasSize(100));
        report("from navigation to the list", browser.number("performance.now()"));
        time(
            "narrowing to a /16",
            () -> {
              browser.enter("#within", "10.3.0.0/16");
              browser.see("#block-count", "256 in");
            });
        String address = "10.3." + round + ".7";
        time(
            "a search, to the decision",
            () -> {
              browser.enter("#subject", address);
              browser.see("#why h2", "/24 BLOCKED");
            });
      }
      browser.open("about:blank");
      compareStalls(mesh.client(2));
    }
  }

  @Test
  void reporters() throws IOException {
    try (var browser = new Browser();
        var mesh = new SmallMesh(folder, 1, 2_999)) {
      mesh.start(0);
      for (int round = 0; round < ROUNDS; round++) {
        browser.open(mesh.url(0) + "#token=read-token");
        browser.see("#reporter-count", "3,000");
        report("from navigation to 3,000 reporters", browser.number("performance.now()"));
      }
      reportPage("with 3,000 reporters", browser);
      browser.open("about:blank");
      for (String path : List.of("/v1/status", "/v1/mesh", "/v1/reporters", "/metrics")) {
        reportMedian(mesh.client(0), path);
      }
    }
  }

  /** The ways in which a console could get its blocks, by how long each keeps others waiting. */
  private static void compareStalls(CheckedClient client) throws IOException {
    for (int round = 0; round < ROUNDS; round++) {
      for (String request :
          List.of(
              RawClient.head("GET", "/v1/blocks/newest"),
              RawClient.head("GET", "/v1/blocks"),
              RawClient.head("GET", "/v1/events?states=block", "Last-Event-ID: 0"))) {
        try (RawClient asker = client.connect()) {
          asker.send(request);
          report("longest wait for the core in " + request.split(" ", 3)[1], stall(client, asker));
        }
      }
    }
  }

  private static long stall(CheckedClient client, RawClient asker) throws IOException {
    var answered = new CompletableFuture<RawClient.Reply>();
    Thread.startVirtualThread(() -> {
      try {
        answered.complete(asker.replyHead());
      } catch (IOException e) {
        answered.completeExceptionally(e);
      }
    });
    long longestNanos = 0;
    try (RawClient probe = client.connect()) {
      while (!answered.isDone()) {
        long startNanos = System.nanoTime();
        probe.send(RawClient.head("GET", "/v1/status")).reply();
        longestNanos = Math.max(longestNanos, System.nanoTime() - startNanos);
      }
    }
    answered.join();
    return TimeUnit.NANOSECONDS.toMillis(longestNanos);
  }

  private static void reportMedian(CheckedClient client, String path) throws IOException {
    var micros = new long[101];
    try (RawClient asker = client.connect()) {
      for (int i = 0; i < micros.length; i++) {
        long startNanos = System.nanoTime();
        asker.send(RawClient.head("GET", path)).reply();
        micros[i] = TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos);
      }
    }
    Arrays.sort(micros);
    System.out.println(path + ", the median answer: " + micros[micros.length / 2] + " us");
  }

  private static void reportPage(String when, Browser browser) {
    System.out.printf(
        "%s: %d elements, %d MiB of script heap%n",
        when,
        browser.number("document.querySelectorAll('*').length"),
        browser.number("performance.memory.usedJSHeapSize") >> 20);
  }

  private static void time(String what, Runnable work) {
    long startNanos = System.nanoTime();
    work.run();
    report(what, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
  }

  private static void report(String what, long millis) {
    System.out.println(what + ": " + millis + " ms");
  }
}
