package repmesh.core.replication;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.PageStore;
import repmesh.core.log.StoredPage;
import repmesh.core.log.entry.RequestKey;

/**
 * Answers the retries of requests that an earlier key of this seat has signed. Nobody takes a page
 * from a retired key, so for one that was still under way only a read of that log tells.
 */
final class FormerRequests {
  private record Found(FormerLog log, RequestIndex.Logged request) {}

  private static final Outcome UNKNOWN =
      new Outcome.NotDurable("an earlier try may be in the log of this seat's earlier key");

  private final List<FormerLog> logs;
  private final PageStore pages;
  private final UnansweredRequests unanswered;
  private final Replication.ProvedEntries proved;
  private final BooleanSupplier isFresh;

  /** By log, the first page that has proved to be no part of it. */
  private final Map<Integer, Long> firstVoidPages = new TreeMap<>();

  /** By the number of their read. There are no more than reads may run. */
  private final Map<Long, Post> waiting = new TreeMap<>();

  private long reads;

  FormerRequests(
      List<FormerLog> logs,
      PageStore pages,
      UnansweredRequests unanswered,
      Replication.ProvedEntries proved,
      BooleanSupplier isFresh) {
    this.logs = logs;
    this.pages = pages;
    this.unanswered = unanswered;
    this.proved = proved;
    this.isFresh = isFresh;
  }

  boolean has(RequestKey key) {
    return find(key) != null;
  }

  /**
   * Tells whether the post is such a retry. If so it gets its answer, or else {@code logAnew} runs,
   * once the old log has proved to lack it.
   */
  boolean takes(Post post, Runnable logAnew) {
    RequestKey key = post.key();
    Found found = key == null ? null : find(key);
    if (key == null || found == null) {
      return false;
    }
    if (found.request.firstSeq() == 0) {
      post.answer(UNKNOWN);
    } else if (found.request.digest() != RequestIndex.digestOf(key, post.entries())) {
      post.answer(new Outcome.KeyReused());
    } else if (wasStored(found)) {
      acknowledge(post, found);
    } else {
      read(post, found, logAnew);
    }
    return true;
  }

  void expire(long uptimeMillis) {
    List<Post> late = waiting.values().stream().filter(it -> it.hasTimedOut(uptimeMillis)).toList();
    waiting.values().removeIf(it -> it.hasTimedOut(uptimeMillis));
    late.forEach(post -> post.answer(UNKNOWN));
  }

  private @Nullable Found find(RequestKey key) {
    for (FormerLog log : logs) {
      RequestIndex.Logged request = log.requests().find(key);
      if (request != null
          && request.page() < firstVoidPages.getOrDefault(log.number(), Long.MAX_VALUE)) {
        return new Found(log, request.firstSeq() == 0 ? fromPage(log, request) : request);
      }
    }
    return null;
  }

  /** An old file has only the page's number. */
  private RequestIndex.Logged fromPage(FormerLog log, RequestIndex.Logged bare) {
    StoredPage stored = pages.getWhole(log.number(), bare.page());
    return stored == null
        ? bare
        : RequestIndex.requestsIn(stored).stream()
            .filter(it -> it.key() == bare.key())
            .findFirst()
            .orElse(bare);
  }

  private boolean wasStored(Found found) {
    long page = found.request.page();
    return page <= unanswered.answeredThrough(found.log)
        || found.log.tail().unstored().stream().noneMatch(it -> it.page().number() == page);
  }

  private void read(Post post, Found found, Runnable logAnew) {
    long read = reads++;
    waiting.put(read, post);
    proved.read(
        found.log.number(),
        found.request.firstSeq(),
        post.entries().size(),
        entries -> {
          boolean isVoid = entries.isPresent() && !post.entries().equals(entries.get());
          if (isVoid) {
            firstVoidPages.merge(found.log.number(), found.request.page(), Math::min);
          }
          if (waiting.remove(read) == null) {
            return;
          }
          if (isVoid) {
            logAnew.run();
          } else if (entries.isPresent()) {
            acknowledge(post, found);
          } else {
            post.answer(UNKNOWN);
          }
        });
  }

  private void acknowledge(Post post, Found found) {
    if (post.confirms() && !isFresh.getAsBoolean()) {
      post.answer(new Outcome.NotFresh(true));
      return;
    }
    long firstSeq = found.request.firstSeq();
    var numbers = new Outcome.Acknowledged(firstSeq, firstSeq + post.entries().size() - 1);
    // A retired key's verdicts have no life left, whatever their time.
    unanswered.acknowledge(post.inLogOf(found.log.author()), 0, numbers);
  }
}
