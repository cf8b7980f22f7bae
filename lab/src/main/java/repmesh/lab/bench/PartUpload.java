package repmesh.lab.bench;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import repmesh.lab.cluster.Member;

/** Sends a host's part to a {@link PartCollector}. */
public final class PartUpload {
  private static final int TRIES = 5;
  private static final Duration PAUSE = Duration.ofSeconds(2);

  /** All hosts send at once, to one. */
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private final URI collector;

  /** Made before the run, so that a bad address shows then. */
  public PartUpload(URI collector) {
    if (!"http".equals(collector.getScheme()) || collector.getHost() == null) {
      throw new IllegalArgumentException(collector + " is not like http://judge:7398");
    }
    this.collector = collector;
  }

  /** {@code node} is any of this host's. */
  public void send(Path part, Member node) throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(collector)
            .header("Authorization", PartCollector.BEARER + node.token())
            .timeout(PATIENCE)
            .PUT(BodyPublishers.ofFile(part))
            .build();
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      if (statusOf(client, request, part) != HttpURLConnection.HTTP_NO_CONTENT) {
        throw new IOException(
            "%s refused %s; is its --cluster the same plan?".formatted(collector, part));
      }
    }
  }

  private static int statusOf(HttpClient client, HttpRequest request, Path part)
      throws IOException, InterruptedException {
    for (int tried = 1; ; tried++) {
      try {
        return client.send(request, BodyHandlers.discarding()).statusCode();
      } catch (IOException e) {
        if (tried == TRIES) {
          throw new IOException(
              "cannot reach `bench collect` at %s; copy %s to it".formatted(request.uri(), part),
              e);
        }
        Thread.sleep(PAUSE);
      }
    }
  }
}
