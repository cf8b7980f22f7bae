package repmesh.node.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import repmesh.core.wire.MessageType;

/** The timeouts that are too long to wait for, counted in ticks. */
class LinkTest implements Link.Owner {
  @Test
  void aHandshakeGetsEightSecondsHoweverMuchItTrickles() {
    assertThat(millisUntilExpired(Link.Stage.OPENING, _ -> {})).isBetween(8_000, 8_250);
  }

  @Test
  void aHandshakeThatWaitsForThisNodesOwnWorkerNeverExpires() {
    var queue = new ArrayList<Runnable>();
    Consumer<Link> queueAStep =
        link -> {
          if (queue.isEmpty()) {
            link.stepsOn(queue::add).execute(() -> {});
          }
        };
    assertThat(millisUntilExpired(Link.Stage.OPENING, queueAStep)).isEqualTo(60_000);
  }

  @Test
  void noArithmeticIsSpentOnALinkThatClosedWhileItWaited() {
    var queue = new ArrayList<Runnable>();
    var ran = new ArrayList<Link>();
    millisUntilExpired(
        Link.Stage.OPENING,
        link -> {
          if (queue.isEmpty()) {
            link.stepsOn(queue::add).execute(() -> ran.add(link));
            link.close();
          }
        });

    queue.getFirst().run();
    assertThat(ran).isEmpty();
  }

  @Test
  void keepAlivesAloneHoldALinkForThirtySeconds() {
    assertThat(millisUntilExpired(Link.Stage.UP, _ -> {})).isBetween(30_000, 30_250);
  }

  @Test
  void aLinkInUseStays() {
    assertThat(millisUntilExpired(Link.Stage.UP, Link::used)).isEqualTo(60_000);
  }

  @Test
  void aPeerMayBeSilentForFourSeconds() {
    var link = new Link(Transport.newSocket(), 1, true, this, new Traffic());
    link.stage = Link.Stage.UP;

    int ticks = 0;
    for (; !link.isExpired(); ticks++) {
      link.tick();
    }

    assertThat(ticks * Link.TICK_MILLIS).isEqualTo(4_250);
  }

  @Test
  void aKeepAliveIsDueAfterASecondEvenIfThatHadOneTick() {
    var link = new Link(Transport.newSocket(), 1, true, this, new Traffic());
    link.stage = Link.Stage.UP;

    link.tick();

    assertThat(link.needsKeepAlive(750)).isFalse();
    assertThat(link.needsKeepAlive(1_000)).isTrue();
  }

  @Test
  void aKeepAliveThatWaitsItsTurnDoesNotKeepALinkFromBeingRead() {
    byte[] large = RawPeer.frame(new Blob(MessageType.CLAIMS, new byte[100_000]).toFrame());
    millisUntilExpired(
        Link.Stage.UP,
        link -> {
          link.channel()
              .pipeline()
              .fireChannelRead(Unpooled.wrappedBuffer(RawPeer.frame(Link.KEEP_ALIVE), large));
          assertThat(link.channel().config().isAutoRead()).isFalse();
          link.takeFrame(Priority.URGENT);
          assertThat(link.channel().config().isAutoRead()).isTrue();
          link.close();
        });
  }

  /** Gives the link a keep-alive before every tick, for a minute at most. */
  private int millisUntilExpired(Link.Stage stage, Consumer<Link> eachTick) {
    try (var thread = new CoreThread(_ -> {})) {
      return CompletableFuture.supplyAsync(
              () -> {
                var link = new Link(Transport.newSocket(), 1, true, this, new Traffic());
                var _ = thread.loop().register(link.channel());
                link.stage = stage;
                int millis = 0;
                for (;
                    millis < 60_000 && link.stage == stage && !link.isExpired();
                    millis += Link.TICK_MILLIS) {
                  link.channel().pipeline().fireChannelRead(Unpooled.copyInt(0));
                  link.takeFrame(Priority.PROMPT);
                  eachTick.accept(link);
                  link.tick();
                }
                return millis;
              },
              thread)
          .join();
    }
  }

  @Override
  public void secured(Link link, SSLEngine engine) {}

  @Override
  public void readable(Link link) {}

  @Override
  public void writable(Link link) {}

  @Override
  public void broken(Link link, @Nullable Throwable cause) {}
}
