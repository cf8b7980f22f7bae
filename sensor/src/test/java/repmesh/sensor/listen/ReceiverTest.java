package repmesh.sensor.listen;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import repmesh.core.decision.state.Allowlist;
import repmesh.core.log.entry.Prefix;

@Timeout(60)
class ReceiverTest {
  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0);

  @Test
  void whatAnUnlistedAddressSendsIsOnlyCounted() throws Exception {
    try (Receiver receiver = Receiver.open(ANY_PORT, listing("192.0.2.1/32"));
        DatagramChannel sender = DatagramChannel.open()) {
      sender.send(ByteBuffer.wrap(Exports.bytes(Exports.netflow5(0, 0))), receiver.address());
      await().until(() -> receiver.unlisted() == 1);
      assertThat(receiver.poll(Duration.ZERO)).isEmpty();
    }
  }

  @Test
  void aSensorThatIsBehindDropsAndCountsAndThenTakesMore() throws Exception {
    try (Receiver receiver = Receiver.open(ANY_PORT, listing("127.0.0.1/32"));
        DatagramChannel sender = DatagramChannel.open()) {
      while (receiver.overflowed() == 0) {
        sender.send(ByteBuffer.allocate(60_000), receiver.address());
      }
      while (receiver.poll(Duration.ofMillis(10)).stream()
          .noneMatch(next -> next.bytes().limit() == 60_001)) {
        sender.send(ByteBuffer.allocate(60_001), receiver.address());
      }
      assertThat(receiver.unlisted()).isZero();
    }
  }

  @Test
  void whatWaitedThroughAPauseIsSpreadOverIt() throws Exception {
    var resumed = new CompletableFuture<Long>();
    var looks = new AtomicInteger();
    LongSupplier clock = () -> looks.getAndIncrement() == 0 ? 0 : resumed.join();
    try (Receiver receiver = Receiver.open(ANY_PORT, listing("127.0.0.1/32"), clock);
        DatagramChannel sender = DatagramChannel.open()) {
      for (int i = 0; i < 20; i++) {
        sender.send(ByteBuffer.allocate(1), receiver.address());
      }
      resumed.complete(100_000L);
      var came = new ArrayList<Datagram>();
      while (came.size() < 20) {
        came.addAll(receiver.poll(Duration.ofSeconds(1)));
      }
      assertThat(came.subList(0, 10))
          .extracting(Datagram::atMillis)
          .startsWith(0L)
          .doesNotHaveDuplicates()
          .isSorted();
    }
  }

  private static Allowlist listing(String exporter) {
    return new Allowlist(List.of(Prefix.parse(exporter)));
  }
}
