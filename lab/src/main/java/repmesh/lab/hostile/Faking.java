package repmesh.lab.hostile;

import java.util.List;
import repmesh.core.wire.Message;
import repmesh.core.wire.Message.Echo;
import repmesh.core.wire.Message.Head;
import repmesh.core.wire.Message.Heads;
import repmesh.core.wire.Message.LastPage;

/** False signs of time and of life. */
final class Faking {
  private static final List<Long> CLOCK_ERRORS =
      List.of(-3_600_000L, -600_000L, -1_500L, 1_500L, 600_000L, 1L << 50);
  private static final List<Long> HEAD_ERRORS = List.of(1L, 2L, 1_000L, 1L << 47);

  private Faking() {}

  static Tactic clock(Means means) {
    long errorMillis = means.anyOf(CLOCK_ERRORS);
    return new Tactic() {
      @Override
      public void send(int peer, Message message, Route onward) {
        onward.pass(
            peer,
            message instanceof Echo echo
                ? new Echo(
                    echo.nonce(),
                    echo.wallMillis() + errorMillis,
                    echo.wallMillis() + errorMillis,
                    echo.wallMillis() + errorMillis)
                : message);
      }
    };
  }

  static Tactic heartbeats(Means means) {
    means.every(
        200,
        () -> {
          int peer = means.anyOf(List.of(means.pact().victim(), means.anyOf(means.peers())));
          means.send(peer, new Echo(means.random().nextLong(), means.wallMillis(), 0));
          List<Head> heads = means.peers().stream().map(log -> falseHead(means, log)).toList();
          means.send(
              peer,
              new Heads(means.random().nextLong(), heads, false, means.random().nextLong(), false));
        });
    return new Tactic() {
      @Override
      public void send(int peer, Message message, Route onward) {
        // An empty log is whole everywhere, and one that ends in the future is whole nowhere.
        long stampMillis = peer == means.pact().victim() ? 0 : means.wallMillis() + 600_000;
        onward.pass(
            peer,
            message instanceof LastPage last
                ? new LastPage(last.askedMillis(), stampMillis, 0)
                : message);
      }
    };
  }

  private static Head falseHead(Means means, int log) {
    long number = means.node().lastPage(log) + means.anyOf(HEAD_ERRORS);
    return new Head(log, number, means.random().nextInt(1 << 8));
  }
}
