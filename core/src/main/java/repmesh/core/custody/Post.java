package repmesh.core.custody;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.Entry;
import repmesh.core.log.Header;
import repmesh.core.log.RequestKey;

/** A client's request to log entries, until it has its one answer. */
final class Post {
  /** Under the five seconds that the API promises, by more than a tick. */
  private static final long TIMEOUT_MILLIS = 4_500;

  private final List<Entry> entries;
  private final @Nullable RequestKey key;
  private final long deadlineMillis;
  private final LongConsumer ifLogged;
  private @Nullable Consumer<Outcome> done;
  private long firstSeq;
  private int pagesAwaited = 1;
  private Runnable onceAcknowledged = () -> {};

  Post(
      List<Entry> entries,
      @Nullable String key,
      long uptimeMillis,
      Consumer<Outcome> done,
      LongConsumer ifLogged) {
    this.entries = entries;
    this.key = key == null ? null : RequestKey.of(key);
    this.deadlineMillis = uptimeMillis + TIMEOUT_MILLIS;
    this.done = done;
    this.ifLogged = ifLogged;
  }

  List<Entry> entries() {
    return entries;
  }

  @Nullable RequestKey key() {
    return key;
  }

  boolean confirms() {
    return entries.stream().anyMatch(entry -> !entry.kind().isVerdict());
  }

  void placeAt(long seq) {
    firstSeq = seq;
  }

  /** An earlier try has put the entries in that page. */
  void foundIn(Header page, int offset) {
    placeAt(page.firstSeq() + offset);
    ifLogged.accept(page.stampMillis());
  }

  void awaitAnotherPage(Runnable acknowledged) {
    pagesAwaited++;
    onceAcknowledged = acknowledged;
  }

  /** A page that it waits for is durable. */
  void acknowledge() {
    if (--pagesAwaited == 0 && !isAnswered()) {
      onceAcknowledged.run();
      answer(new Outcome.Acknowledged(firstSeq, firstSeq + entries.size() - 1));
    }
  }

  /** Gives up if it is time to, and says whether the client has its answer. */
  boolean expire(long uptimeMillis, String reason) {
    if (uptimeMillis >= deadlineMillis) {
      answer(new Outcome.NotDurable(reason));
    }
    return isAnswered();
  }

  boolean isAnswered() {
    return done == null;
  }

  void answer(Outcome outcome) {
    Consumer<Outcome> client = done;
    done = null;
    if (client != null) {
      client.accept(outcome);
    }
  }
}
