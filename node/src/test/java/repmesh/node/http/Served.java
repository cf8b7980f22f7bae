package repmesh.node.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import repmesh.node.config.Tokens;

/** A real server on loopback, with routes of a test's choosing. */
public final class Served implements AutoCloseable {
  public static final Tokens TOKENS =
      new Tokens(
          List.of(RawClient.TOKEN, "another-token"),
          List.of("sensor-token"),
          List.of("read-token"));

  private final Server server;
  private final InetSocketAddress address;
  private final List<RawClient> clients = new ArrayList<>();

  public Served(Server server, List<Route> routes) throws IOException {
    this.server = server;
    var router = new Router(TOKENS, routes);
    address =
        server.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), router, _ -> {});
  }

  public static void await(String what, BooleanSupplier condition) {
    long deadline = System.nanoTime() + SECONDS.toNanos(60);
    while (!condition.getAsBoolean()) {
      assertThat(deadline - System.nanoTime()).as("time left until " + what).isPositive();
      LockSupport.parkNanos(MILLISECONDS.toNanos(5));
    }
  }

  InetSocketAddress address() {
    return address;
  }

  public RawClient connect() throws IOException {
    clients.add(new RawClient(address));
    return clients.getLast();
  }

  public <T> T onApiThread(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, server).join();
  }

  int connectionCount() {
    return onApiThread(server::connectionCount);
  }

  @Override
  public void close() throws IOException {
    for (RawClient client : clients) {
      client.close();
    }
    server.close();
  }
}
