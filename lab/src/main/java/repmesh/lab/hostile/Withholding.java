package repmesh.lab.hostile;

import java.util.List;
import java.util.function.Predicate;
import repmesh.core.log.Bulletin;
import repmesh.core.log.Relayed;
import repmesh.core.log.Sequel;
import repmesh.core.wire.Message;
import repmesh.core.wire.Message.Heads;
import repmesh.core.wire.Message.Pulled;
import repmesh.core.wire.Message.Relay;

/** A relay that keeps things back. */
final class Withholding {
  /** Timeouts are round numbers. */
  private static final List<Integer> TIMEOUTS =
      List.of(100, 200, 250, 300, 400, 500, 750, 1_000, 1_500, 2_000, 3_000, 5_000);

  private Withholding() {}

  static boolean carriesNews(Message message) {
    return message instanceof Relay || message instanceof Pulled;
  }

  /** Drops all pages of others, or only those with something to tell, or some at random. */
  static Tactic dropPages(Means means) {
    Predicate<Relayed> drops =
        means.anyOf(List.of(_ -> true, Withholding::hasEntries, _ -> means.random().nextBoolean()));
    return new Tactic() {
      @Override
      public void send(int peer, Message message, Route onward) {
        onward.pass(
            peer,
            switch (message) {
              case Relay relay -> new Relay(kept(relay.pages()));
              case Pulled pulled -> new Pulled(kept(pulled.bulletins()), pulled.served());
              default -> message;
            });
      }

      private <P extends Relayed> List<P> kept(List<P> pages) {
        return pages.stream()
            .filter(it -> it.reporter() == means.self() || !drops.test(it))
            .toList();
      }
    };
  }

  static Tactic delay(Means means, Predicate<Message> delays) {
    int millis = (int) (means.anyOf(TIMEOUTS) * means.random().nextDouble(0.7, 0.95));
    return new Tactic() {
      @Override
      public void send(int peer, Message message, Route onward) {
        means.later(delays.test(message) ? millis : 0, () -> onward.pass(peer, message));
      }
    };
  }

  static Tactic eclipse(Means means) {
    return new Tactic() {
      @Override
      public void send(int peer, Message message, Route onward) {
        onward.pass(peer, peer == means.pact().victim() ? hollow(message) : message);
      }
    };
  }

  /** Passes on true pages under bad seals or none, where the next page's seal covers for it. */
  static Tactic spoilSeals(Means means) {
    return new Tactic() {
      @Override
      public void send(int peer, Message message, Route onward) {
        onward.pass(
            peer,
            message instanceof Pulled(List<Bulletin> pages, int served)
                ? new Pulled(pages.stream().map(page -> spoiled(page, pages)).toList(), served)
                : message);
      }

      private Bulletin spoiled(Bulletin page, List<Bulletin> all) {
        if (page.needsItsSeal()
            || all.stream()
                .noneMatch(it -> it.reporter() == page.reporter() && it.number() > page.number())) {
          return page;
        }
        return means.random().nextBoolean()
            ? page.unsealed()
            : new Bulletin(page.header(), page.news(), all.getLast().seal());
      }
    };
  }

  private static boolean hasEntries(Relayed page) {
    return switch (page) {
      case Bulletin whole -> whole.header().entryCount() > 0;
      case Sequel sequel -> sequel.entryCount() > 0;
    };
  }

  private static Message hollow(Message message) {
    return switch (message) {
      case Relay _ -> new Relay(List.of());
      case Pulled pulled -> new Pulled(List.of(), pulled.served());
      case Heads heads -> new Heads(heads.salt(), List.of(), false, heads.papersDigest(), false);
      case Message.Papers _ -> new Message.Papers(null, List.of(), List.of());
      case Message.Fetched fetched -> new Message.Fetched(fetched.request(), List.of());
      default -> message;
    };
  }
}
