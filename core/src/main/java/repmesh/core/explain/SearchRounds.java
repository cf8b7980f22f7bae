package repmesh.core.explain;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import repmesh.core.host.Clock;
import repmesh.core.host.Peers;
import repmesh.core.log.Page;
import repmesh.core.replication.read.StoredLogs;

/**
 * Runs searches at the logs' holders. A holder can hide a page but not invent one, so each round
 * takes what is missing to other holders. Each holder has one question at a time.
 */
final class SearchRounds {
  static final long ROUND_MILLIS = 60_000;
  static final long SLICE_MILLIS = 3_000;
  private static final int MAX_ROUNDS = 5;

  /** What a search needs of its node. */
  record Context(
      Peers peers,
      Clock clock,
      RandomGenerator random,
      StoredLogs logs,
      Predicate<Page> isGenuine) {}

  /** A holder's searches, of which the first is asked. */
  private record Asked(long id, long dueMillis, Deque<LogSearch> searches) {}

  private final Context context;
  private final BiConsumer<Page, Statement> found;
  private final Map<Integer, Asked> byHolder = new TreeMap<>();
  private int rounds;
  private int begun;
  private long roundEndMillis;

  SearchRounds(Context context, BiConsumer<Page, Statement> found) {
    this.context = context;
    this.found = found;
  }

  /** Begins a round, unless rounds or holders have run out. */
  void begin(List<LogSearch> searches) {
    if (rounds++ >= MAX_ROUNDS) {
      return;
    }
    roundEndMillis = context.clock.uptimeMillis() + ROUND_MILLIS;
    var queues = new TreeMap<Integer, Deque<LogSearch>>();
    for (LogSearch search : searches) {
      search
          .moveOn(context.logs.likelyHolders(search.log()))
          .ifPresent(holder -> queues.computeIfAbsent(holder, _ -> new ArrayDeque<>()).add(search));
    }
    queues.forEach(this::ask);
    begun += running();
  }

  int begun() {
    return begun;
  }

  int running() {
    return byHolder.values().stream().mapToInt(asked -> asked.searches.size()).sum();
  }

  /** A holder that is late loses all its searches of this round. */
  void tick() {
    byHolder.values().removeIf(asked -> context.clock.uptimeMillis() >= asked.dueMillis);
  }

  void answered(int holder, Scanned slice) {
    Asked asked = byHolder.get(holder);
    if (asked == null || asked.id != slice.id()) {
      return;
    }
    byHolder.remove(holder);
    LogSearch search = asked.searches.remove();
    Page page = slice.page();
    int confidence = 0;
    if (page != null) {
      context.peers.chargeSignatures(holder, 1);
      Statement said = context.isGenuine.test(page) ? search.soughtIn(page).orElse(null) : null;
      if (said == null) {
        context.peers.penalize(holder);
        return;
      }
      found.accept(page, said);
      confidence = said.confidence();
    }
    if (search.advance(slice, confidence)) {
      asked.searches.add(search);
    }
    if (!asked.searches.isEmpty()) {
      ask(holder, asked.searches);
    }
  }

  private void ask(int holder, Deque<LogSearch> searches) {
    long id = context.random.nextLong();
    // The limit is for liars that drag on. This node may have every log to scan.
    long limitMillis = holder == context.peers.self() ? Long.MAX_VALUE : roundEndMillis;
    long dueMillis = Math.min(limitMillis, context.clock.uptimeMillis() + SLICE_MILLIS);
    byHolder.put(holder, new Asked(id, dueMillis, searches));
    LogSearch next = searches.element();
    context.peers.send(holder, next.ask(id, context.logs.lastKnownPage(next.log())));
  }
}
