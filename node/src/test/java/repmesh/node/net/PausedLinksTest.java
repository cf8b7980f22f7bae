package repmesh.node.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import repmesh.core.wire.Message;
import repmesh.core.wire.Wire;

class PausedLinksTest {
  private final PausedLinks paused = new PausedLinks();

  @Test
  void whileTurnsAreOnTimeEveryLinkIsRead() {
    withLinks(links -> {
      paused.turned(false);
      links.forEach(paused::read);

      assertThat(links).allMatch(PausedLinksTest::isRead);
    });
  }

  @Test
  void whileTheyAreLateTheLinksThatBringUrgentAnswersAreAndTheOthersTakeTurns() {
    withLinks(links -> {
      paused.asked(links.get(5));
      paused.turned(true);
      links.forEach(paused::read);
      paused.asked(links.get(9));
      paused.turned(true);

      assertThat(links)
          .filteredOn(PausedLinksTest::isRead)
          .containsExactly(links.get(0), links.get(5), links.get(9));

      assertThat(paused.turned(false)).isTrue();
      assertThat(paused.turned(false)).isFalse();
      assertThat(links).allMatch(PausedLinksTest::isRead);
    });
  }

  @Test
  void aLinkThatIsLeftUnreadIsNotTakenForSilent() {
    withLinks(links -> {
      Link link = links.getFirst();
      link.stage = Link.Stage.UP;
      paused.turned(true);
      paused.read(link);
      for (int millis = 0; millis < 10_000; millis += Link.TICK_MILLIS) {
        link.tick();
      }

      assertThat(link.isExpired()).isFalse();
    });
  }

  @Test
  void aKeepAliveThatWaitsItsTurnDoesNotKeepALinkFromBeingRead() {
    withLinks(links -> {
      Link link = links.getFirst();
      byte[] large =
          RawPeer.frame(
              Wire.encode(new Message.Changes(0, Message.Cursor.START, new byte[100_000], 0, 0)));
      link.channel()
          .pipeline()
          .fireChannelRead(Unpooled.wrappedBuffer(RawPeer.frame(Link.KEEP_ALIVE), large));
      assertThat(isRead(link)).isFalse();

      link.takeFrame(Priority.URGENT);

      assertThat(isRead(link)).isTrue();
    });
  }

  private static boolean isRead(Link link) {
    return link.channel().config().isAutoRead();
  }

  private static void withLinks(Consumer<List<Link>> test) {
    try (var thread = new CoreThread(_ -> {})) {
      Runnable onItsThread =
          () -> {
            List<Link> links =
                Stream.generate(() ->
                        new Link(
                            Transport.newSocket(),
                            1,
                            true,
                            new LinkTest(),
                            MessageLinks.FRAMING,
                            new Traffic()))
                    .limit(2 * PausedLinks.RESUMED_PER_TURN)
                    .toList();
            links.forEach(link -> {
              var _ = thread.loop().register(link.channel());
            });
            test.accept(links);
          };
      CompletableFuture.runAsync(onItsThread, thread).join();
    }
  }
}
