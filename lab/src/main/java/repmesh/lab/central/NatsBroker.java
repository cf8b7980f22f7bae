package repmesh.lab.central;

import io.nats.client.Connection;
import io.nats.client.ErrorListener;
import io.nats.client.JetStream;
import io.nats.client.JetStreamApiException;
import io.nats.client.Nats;
import io.nats.client.Options;
import io.nats.client.api.StorageType;
import io.nats.client.api.StreamConfiguration;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeoutException;

/**
 * One NATS server and a {@link NatsScorer}. A stream on disk keeps the verdicts and acknowledges
 * them. The scorer and the subscribers use plain subscriptions, which are the fastest kind.
 */
public final class NatsBroker extends Sandboxed {
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private final List<Connection> connections = new ArrayList<>();

  private NatsBroker() throws IOException {
    super("nats");
  }

  /**
   * Returns once the scorer hears verdicts.
   *
   * @param root where the Debian package was unpacked
   */
  public static Central start(Path root, int seats) throws IOException, InterruptedException {
    var broker = new NatsBroker();
    return broker.startedBy(() -> {
      broker.startServer(root.toAbsolutePath().resolve("usr/sbin/nats-server"));
      broker.startScorer(seats);
    });
  }

  @Override
  public Reporter reporter(int seat) throws IOException, InterruptedException {
    JetStream stream = connect().jetStream();
    return entries -> {
      try {
        stream.publish(NatsScorer.VERDICTS + seat, NatsScorer.encode(entries));
      } catch (JetStreamApiException e) {
        throw new IOException("NATS refused verdicts: " + e.getMessage(), e);
      }
    };
  }

  @Override
  public void subscribe(int seat, Subscriber subscriber) throws IOException, InterruptedException {
    Connection connection = connect();
    connection
        .createDispatcher(blocks -> NatsScorer.tell(blocks, subscriber))
        .subscribe(NatsScorer.BLOCKS);
    try {
      connection.flush(PATIENCE);
    } catch (TimeoutException e) {
      throw new IOException("NATS does not answer a subscriber", e);
    }
  }

  @Override
  public void close() throws IOException {
    try (sandbox) {
      for (Connection connection : connections) {
        connection.close();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void startServer(Path program) throws IOException, InterruptedException {
    sandbox.write(
        "nats.conf",
        """
        listen: "%s"
        jetstream { store_dir: "." }
        """
            .formatted(address.getAuthority()));
    sandbox.start(Map.of("GOGC", "400"), program.toString(), "--config", "nats.conf");
    try {
      sandbox
          .await(this::connect)
          .jetStreamManagement()
          .addStream(
              StreamConfiguration.builder()
                  .name("verdicts")
                  .subjects(NatsScorer.VERDICTS + "*")
                  .storageType(StorageType.File)
                  .build());
    } catch (JetStreamApiException e) {
      throw new IOException("NATS refused a stream: " + e.getMessage(), e);
    }
  }

  private void startScorer(int seats) throws IOException, InterruptedException {
    sandbox.start(
        Map.of(),
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "-XX:+UseParallelGC",
        "-cp",
        System.getProperty("java.class.path"),
        NatsScorer.class.getName(),
        address.toString(),
        Integer.toString(seats));
    Connection connection = connect();
    sandbox.await(() -> {
      if (connection.request(NatsScorer.READY, new byte[0], PATIENCE) == null) {
        throw new IOException("the scorer does not answer");
      }
      return connection;
    });
  }

  /** The client's own log is off: what goes wrong shows as a missing block or acknowledgement. */
  private Connection connect() throws IOException, InterruptedException {
    Connection connection =
        Nats.connect(
            Options.builder()
                .server(address.toString())
                .connectionTimeout(PATIENCE)
                .errorListener(new ErrorListener() {})
                .build());
    connections.add(connection);
    return connection;
  }
}
