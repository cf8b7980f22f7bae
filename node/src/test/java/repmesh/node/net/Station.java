package repmesh.node.net;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import repmesh.core.roster.Directory;
import repmesh.core.wire.Message;
import repmesh.node.crypto.Ed25519;

/** A real network on its own thread, with a record of what it tells its core. */
final class Station implements Network.Receiver, AutoCloseable {
  /** Generous, because no test here is about speed. */
  static final Duration PATIENCE = Duration.ofSeconds(30);

  record Heard(int peer, Message message) {}

  final CompletableFuture<Throwable> death = new CompletableFuture<>();
  final Queue<String> linkEvents = new ConcurrentLinkedQueue<>();
  final Queue<Heard> heard = new ConcurrentLinkedQueue<>();
  final AtomicInteger turns = new AtomicInteger();
  volatile BiConsumer<Integer, Message> onMessage = (peer, m) -> heard.add(new Heard(peer, m));

  volatile IntPredicate admits = _ -> true;

  private final CoreThread thread = new CoreThread(death::complete);
  private final Network network;

  Station(Ed25519 key, Directory directory, InetSocketAddress listen) throws IOException {
    network = new Network(thread, key, directory, listen);
    run(links -> links.start(this, this::poll));
  }

  static void eventually(Callable<Boolean> condition) {
    await().atMost(PATIENCE).pollInterval(Duration.ofMillis(5)).until(condition);
  }

  private long poll() {
    turns.incrementAndGet();
    return Long.MAX_VALUE;
  }

  InetSocketAddress address() {
    return network.address();
  }

  <T> T ask(Function<Network, T> question) {
    return CompletableFuture.supplyAsync(() -> question.apply(network), thread).join();
  }

  void run(Consumer<Network> work) {
    CompletableFuture.runAsync(() -> work.accept(network), thread).join();
  }

  void send(int peer, Message message) {
    run(links -> links.send(peer, message.toFrame()));
  }

  boolean isUp(int peer) {
    return ask(links -> links.isUp(peer));
  }

  long count(String name) {
    return Objects.requireNonNull(ask(Network::counts).get(name));
  }

  List<Message> from(int peer) {
    return heard.stream().filter(h -> h.peer() == peer).map(Heard::message).toList();
  }

  @Override
  public void linkUp(int peer) {
    linkEvents.add("up " + peer);
  }

  @Override
  public void linkDown(int peer) {
    linkEvents.add("down " + peer);
  }

  @Override
  public boolean admit(int peer, int frameBytes) {
    return admits.test(frameBytes);
  }

  @Override
  public void receive(int peer, byte[] frame) {
    onMessage.accept(peer, Blob.decode(frame));
  }

  @Override
  public void close() {
    run(Network::close);
    thread.close();
  }
}
