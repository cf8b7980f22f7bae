package repmesh.core.replication;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.PageHeader;
import repmesh.core.log.PageStore;
import repmesh.core.log.StoredPage;
import repmesh.core.log.entry.RequestKey;

/** The requests whose entries are signed. Each gets its numbers once its page is stored. */
final class Acknowledgements {
  private static final int MAX_ENTRIES = 2 * TailWindow.PAGES * PageHeader.MAX_ENTRIES;

  private record Signed(Post post, long page, long firstSeq, long stampMillis) {}

  private record Retry(Post post, long page) {}

  private final int self;
  private final PageStore pages;
  private final TailFile file;
  private final Rounds rounds;
  private final WantedPages wanted;
  private final LongPredicate hasExpired;
  private final LongPredicate isArchived;
  private final BooleanSupplier isFresh;
  private final Deque<Signed> signed = new ArrayDeque<>();

  /** These wait for their page to be on this node's disk, which a wipe may have taken. */
  private final Deque<Retry> retries = new ArrayDeque<>();

  private long roundsSeen;
  private int entries;

  Acknowledgements(
      int self,
      PageStore pages,
      TailFile file,
      Rounds rounds,
      WantedPages wanted,
      LongPredicate hasExpired,
      LongPredicate isArchived,
      BooleanSupplier isFresh) {
    this.self = self;
    this.pages = pages;
    this.file = file;
    this.rounds = rounds;
    this.wanted = wanted;
    this.hasExpired = hasExpired;
    this.isArchived = isArchived;
    this.isFresh = isFresh;
  }

  /** Of the requests whose pages are not stored. The wait for a final head is no backlog. */
  int unstoredEntries() {
    int unstored = entries;
    for (Signed request : signed) {
      if (!isStored(request)) {
        break;
      }
      unstored -= request.post.entries().size();
    }
    return unstored;
  }

  @Nullable Post oldestUnstored() {
    for (Signed request : signed) {
      if (!isStored(request)) {
        return request.post;
      }
    }
    return null;
  }

  private boolean isStored(Signed request) {
    return rounds.isStored(request.page);
  }

  void await(Post post, long page, long firstSeq, long stampMillis) {
    entries += post.entries().size();
    signed.add(new Signed(post, page, firstSeq, stampMillis));
  }

  /** An earlier try is in that page. Disks may have been lost since, so it is stored again. */
  void awaitRetry(Post post, long page) {
    entries += post.entries().size();
    var retry = new Retry(post, page);
    if (isBarred(post)) {
      answer(post, new Outcome.NotFresh(true));
    } else if (entries > MAX_ENTRIES) {
      answer(post, new Outcome.NotDurable("too many retries are waiting"));
    } else if (!find(retry)) {
      retries.add(retry);
    }
  }

  /** Answers those whose pages have been stored since the last call. */
  void poll() {
    if (roundsSeen == rounds.completed()) {
      return;
    }
    roundsSeen = rounds.completed();
    sweep(retries, this::find);
    sweep(
        signed,
        it -> {
          boolean isStored = isStored(it) && it.page <= rounds.provable().number();
          if (isStored) {
            answerStored(it);
          }
          return isStored;
        });
  }

  private void answerStored(Signed request) {
    Post post = request.post;
    if (isBarred(post)) {
      answer(
          post,
          new Outcome.NotDurable("this node turned stale after it had signed the confirmation"));
    } else {
      long lastSeq = request.firstSeq + post.entries().size() - 1;
      boolean isExpired = hasExpired.test(request.stampMillis);
      answer(post, new Outcome.Acknowledged(request.firstSeq, lastSeq, isExpired));
    }
  }

  /** Gives up the requests that have waited too long, and returns those still to be answered. */
  List<Post> expire(long uptimeMillis) {
    sweep(retries, it -> find(it) || expires(it, uptimeMillis));
    retries.stream()
        .map(Retry::page)
        .distinct()
        .limit(WantedPages.MAX_FOR_EACH_LOG)
        .forEach(this::fetch);
    List<Signed> late = signed.stream().filter(it -> it.post.hasTimedOut(uptimeMillis)).toList();
    signed.removeIf(it -> it.post.hasTimedOut(uptimeMillis));
    for (Signed request : late) {
      entries -= request.post.entries().size();
      rounds.awaitRetry(request.page);
    }
    return late.stream().map(Signed::post).toList();
  }

  /** False while the page is not at hand. */
  private boolean find(Retry retry) {
    if (!rounds.hasRoomFor(retry.page)) {
      return false;
    }
    StoredPage stored = pages.getWhole(self, retry.page);
    if (stored == null) {
      return isArchived.test(retry.page) && answerFromIndex(retry);
    }
    Post post = retry.post;
    for (StoredPage.Request request : stored.requests()) {
      int offset = request.offset();
      if (request.key().equals(post.key())
          && stored
              .page()
              .entries()
              .subList(offset, offset + request.count())
              .equals(post.entries())) {
        PageHeader header = stored.page().header();
        signed.add(new Signed(post, retry.page, header.firstSeq() + offset, header.stampMillis()));
        rounds.begin(stored, null);
        return true;
      }
    }
    answer(post, new Outcome.KeyReused());
    return true;
  }

  /** An archived page is in its operator's care, so it is not stored again. */
  private boolean answerFromIndex(Retry retry) {
    Post post = retry.post;
    RequestKey key = Objects.requireNonNull(post.key());
    RequestIndex.Logged logged = file.requests().find(key);
    if (logged == null || logged.firstSeq() == 0) {
      return false;
    }
    if (logged.digest() == RequestIndex.digestOf(key, post.entries())) {
      answerStored(new Signed(post, retry.page, logged.firstSeq(), 0));
    } else {
      answer(post, new Outcome.KeyReused());
    }
    return true;
  }

  private void fetch(long page) {
    if (page <= rounds.storedThrough()
        && !pages.isArchived(self, page)
        && pages.getWhole(self, page) == null) {
      wanted.add(new WantedPages.Wanted(self, page, pages::put));
    }
  }

  private boolean expires(Retry retry, long uptimeMillis) {
    boolean isLate = retry.post.hasTimedOut(uptimeMillis);
    if (isLate) {
      String reason =
          "an earlier try is in page "
              + retry.page
              + (retry.page > rounds.storedThrough()
                  ? ", which waits for earlier ones to be stored"
                  : ", which is not on this disk");
      answer(retry.post, new Outcome.NotDurable(reason));
    }
    return isLate;
  }

  private boolean isBarred(Post post) {
    return post.confirms() && !isFresh.getAsBoolean();
  }

  private void answer(Post post, Outcome outcome) {
    entries -= post.entries().size();
    post.answer(outcome);
  }

  /** Like {@code removeIf}, but a client that is answered may post again at once. */
  private static <T> void sweep(Deque<T> waiting, Predicate<T> isDone) {
    for (int left = waiting.size(); left > 0; left--) {
      T next = waiting.remove();
      if (!isDone.test(next)) {
        waiting.add(next);
      }
    }
  }
}
