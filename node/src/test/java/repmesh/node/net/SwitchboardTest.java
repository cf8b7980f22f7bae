package repmesh.node.net;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.node.net.Station.eventually;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The patience with slow handshakes. The test gives the ticks. */
class SwitchboardTest implements Switchboard.Listener {
  private final Neighbourhood mesh = new Neighbourhood(3);
  private final CoreThread thread = new CoreThread(_ -> {});
  private final Switchboard board;

  SwitchboardTest() throws IOException {
    mesh.silence(IntStream.of(1));
    var listen = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    board = new Switchboard(thread, mesh.key(0), mesh.directory(), listen, this, new Traffic());
  }

  @AfterEach
  void stop() throws Exception {
    CompletableFuture.runAsync(board::close, thread).join();
    thread.close();
    mesh.close();
  }

  @Test
  void aPeerThatWasTooSlowIsGivenTwiceAsLong() {
    assertThat(secondsThatADialLasts()).isEqualTo(8);
    assertThat(secondsThatADialLasts()).isEqualTo(16);
    assertThat(secondsThatADialLasts()).isEqualTo(32);
  }

  @Test
  void anAcceptedConnectionOutlastsTheLongestDial() throws IOException {
    InetSocketAddress address = board.bind();
    board.setAccepting(true);
    mesh.keep(RawPeer.connect(address));
    eventually(() -> onCore(() -> !board.links().isEmpty()));

    assertThat(secondsUntilNoLinkIsLeft()).isEqualTo(64);
  }

  private int secondsThatADialLasts() {
    eventually(() ->
        onCore(() -> {
          board.want(Objects.requireNonNull(board.peer(1)), true);
          board.dial(false);
          return board.links().stream().anyMatch(link -> link.channel().isActive());
        }));
    return secondsUntilNoLinkIsLeft();
  }

  private int secondsUntilNoLinkIsLeft() {
    int ticks = 0;
    while (ticks < 1_000 && onCore(() -> !board.links().isEmpty())) {
      CompletableFuture.runAsync(board::tick, thread).join();
      ticks = onCore(() -> board.links().stream().mapToInt(Link::waitedTicks).max()).orElse(ticks);
    }
    return ticks * Link.TICK_MILLIS / 1_000;
  }

  private <T> T onCore(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, thread).join();
  }

  @Override
  public void up(Peer peer) {}

  @Override
  public void down(Peer peer) {}

  @Override
  public void readable(Peer peer) {}

  @Override
  public void writable(Peer peer) {}
}
