package repmesh.core.custody;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import repmesh.core.host.Self;
import repmesh.core.log.Body;
import repmesh.core.log.Header;
import repmesh.core.log.KeyWindow;
import repmesh.core.log.Page;
import repmesh.core.log.RequestKey;
import repmesh.core.log.SealedHeader;
import repmesh.core.shelf.Vault;
import repmesh.core.table.Salt;

/**
 * Which page holds the request with an idempotency key. The keys are in the log itself, so after a
 * start they are read back from its end, from other nodes if this disk has lost it. The same pass
 * finds the entries that were never told.
 */
final class RequestKeys {
  private static final int MAX_KEYS = 250_000;

  /** How long seats that do not answer are waited for, if all the others lack a page. */
  private static final long SILENT_SEATS_MILLIS = 3_600_000;

  private static final int PAGES_PER_STEP = 256;

  /** A source that takes longer over a step is left for the next, until all have proved slow. */
  private static final long FIRST_PATIENCE_MILLIS = 200;

  private final Self self;
  private final Vault vault;
  private final Fetcher fetcher;
  private final Telling telling;
  private final Salt salt;
  private final Long2LongLinkedOpenHashMap pageByKey = new Long2LongLinkedOpenHashMap();

  /** The keys in the drafts of the next page, withdrawn ones too. */
  private final List<RequestKey> drafted = new ArrayList<>();

  private boolean hasDrafted;

  /** Whether a page of this life's own making is sealed. No older draft can follow that one. */
  private boolean isPastEarlierLives;

  /** The newest page not yet read back, or 0 when all that matter are. */
  private long unread;

  private long unreadStampMillis;
  private long unreadNextSeq;
  private long readBackMillis;

  /**
   * The seats that lack the page {@link #wanted}, and have given what they have of those before.
   */
  private final IntSet lacking = new IntOpenHashSet();

  private long wanted;
  private long lackedSinceMillis;

  /**
   * Pages from this one on that are not here are nowhere, so no retry could be in the log twice.
   */
  private long lostFrom = Long.MAX_VALUE;

  private final KeyDigest digest;
  private Header last;

  private int attempt;
  private boolean fetching;
  private long patienceMillis = FIRST_PATIENCE_MILLIS;

  /** Whether a witness has given a whole step since the first of them was last asked. */
  private boolean hasSource;

  /** Whether all the witnesses have once been asked in vain. */
  private boolean witnessesFailed;

  /** {@code last} is the end of the log. */
  RequestKeys(Self self, Vault vault, Fetcher fetcher, Telling telling, Header last) {
    this.telling = telling;
    this.self = self;
    this.salt = Salt.draw(self.random());
    this.vault = vault;
    this.fetcher = fetcher;
    this.unread = last.number();
    this.unreadStampMillis = last.stampMillis();
    this.unreadNextSeq = last.nextSeq();
    this.last = last;
    this.digest = new KeyDigest(self, last);
  }

  /** Whether {@link #pageOf} would know the key if it were in the log. */
  boolean knowsAbout(RequestKey key) {
    return isComplete() || (digest.covers(unreadNextSeq) && !digest.had(key));
  }

  boolean isComplete() {
    return unread == 0;
  }

  /** The number of the page that probably holds the key, or 0 if none does. */
  long pageOf(RequestKey key) {
    return pageByKey.get(keyOf(key));
  }

  /**
   * Whether a request with the key is in the log, or in a draft that a recovery could still find.
   * Any draft can be, until another page is sealed in its place.
   */
  boolean mayAppear(RequestKey key) {
    return !isPastEarlierLives || !isComplete() || pageOf(key) != 0 || drafted.contains(key);
  }

  /** Deals with a request whose key is in the log already, and says whether it was one. */
  boolean answerAsRetry(Post post, Acknowledgements acknowledgements) {
    RequestKey key = post.key();
    long number = key == null ? 0 : pageOf(key);
    if (number == 0) {
      return false;
    }
    Page page = vault.get(self.number(), number);
    if (page == null) {
      fetchUpTo(number);
      post.answer(new Outcome.NotDurable("this node is fetching the page that holds the request"));
      return true;
    }
    Body body = page.openBody();
    Body.Request request =
        body.requests().stream().filter(r -> r.key().equals(key)).findFirst().orElse(null);
    if (request == null) {
      return false;
    }
    if (body.entries()
        .subList(request.offset(), request.offset() + request.count())
        .equals(post.entries())) {
      post.foundIn(page.header(), request.offset());
      acknowledgements.awaitAgain(page, post);
    } else {
      post.answer(new Outcome.KeyReused());
    }
    return true;
  }

  /** This life has made a new draft with these requests. */
  void drafted(Body body) {
    hasDrafted = true;
    body.requests().forEach(request -> drafted.add(request.key()));
  }

  /** See {@link KeyDigest#recentWith}. */
  KeyDigest.Keys recentWith(Page next) {
    return digest.recentWith(next);
  }

  void sealed(Page page) {
    isPastEarlierLives = hasDrafted;
    drafted.clear();
    last = page.header();
    for (Body.Request request : page.openBody().requests()) {
      pageByKey.putAndMoveToLast(keyOf(request.key()), page.header().number());
      digest.sealed(request.key());
    }
    while (pageByKey.size() > MAX_KEYS) {
      pageByKey.removeFirstLong();
    }
  }

  void readBack() {
    readSomePages();
    if (isComplete() || unreadStampMillis <= self.nowMillis() - telling.recallMillis()) {
      telling.recalledAll();
    }
    saveDigestIfDue();
  }

  private void saveDigestIfDue() {
    if (digest.isDue(last) && (isComplete() || digest.covers(unreadNextSeq))) {
      LongStream read = pageByKey.keySet().longStream().map(salt::unmix);
      digest.save(
          last,
          isComplete()
              ? read
              : LongStream.concat(
                  read, digest.loaded().filter(key -> !pageByKey.containsKey(salt.mix(key)))));
    }
  }

  private void readSomePages() {
    for (int step = 0; step < PAGES_PER_STEP && unread > 0; step++) {
      Page page = vault.get(self.number(), unread);
      if (readBackMillis >= KeyWindow.MILLIS
          || pageByKey.size() >= MAX_KEYS
          || (page == null && vault.isArchived(self.number(), unread))) {
        unread = 0;
      } else if (page == null && witnessesFailed && unreadHasNoEntries()) {
        unread--;
      } else if (page == null && unread >= lostFrom) {
        readBackMillis += KeyWindow.LONGEST_PAUSE_MILLIS / 10;
        unread--;
      } else if (page == null) {
        fetchUpTo(unread);
        return;
      } else {
        page.openBody()
            .requests()
            .forEach(request -> pageByKey.putAndMoveToFirst(keyOf(request.key()), unread));
        if (unreadStampMillis > self.nowMillis() - telling.recallMillis()
            && !Author.isPassedOver(self, page.header())) {
          telling.recall(page, self.uptimeMillis());
        }
        unread = page.header().firstSeq() == 1 ? 0 : unread - 1;
        unreadStampMillis = page.header().previousStampMillis();
        readBackMillis += KeyWindow.millisOf(page.header());
        unreadNextSeq = page.header().firstSeq();
      }
    }
  }

  /** Such a page goes to the witnesses alone, who may all be liars. It holds no key. */
  private boolean unreadHasNoEntries() {
    return unreadNextSeq == 1
        || !vault.pagesWithEntries(self.number(), unreadNextSeq - 1, 1).isEmpty();
  }

  /** Gets this node's own pages back, from the last gap before {@code number} up to it. */
  void fetchUpTo(long number) {
    if (fetching) {
      return;
    }
    fetching = true;
    long gap = vault.firstMissing(self.number(), Math.max(1, number - PAGES_PER_STEP + 1));
    // Pages after an older gap can fill every answer, so a step that is stuck starts at its own
    // gap.
    SealedHeader before = witnessesFailed ? vault.before(self.number(), number) : null;
    long from = Math.min(number, Math.max(gap, before == null ? 0 : before.header().number() + 1));
    long askedMillis = self.uptimeMillis();
    int source = fetcher.source(self.number(), attempt);
    Consumer<List<Page>> take =
        pages -> {
          fetching = false;
          List<Page> gained =
              pages.stream().filter(it -> !vault.has(self.number(), it.header().number())).toList();
          gained.forEach(vault::put);
          chooseSource(
              Vault.isFull(gained) || vault.firstMissing(self.number(), from) > number,
              self.uptimeMillis() - askedMillis);
          if (!pages.isEmpty()) {
            readBack();
          }
        };
    fetcher.pages(
        source,
        self.number(),
        from,
        (int) (number - from + 1),
        pages -> {
          if (number == unread) {
            noteAnswer(source, from, pages);
          }
          take.accept(pages);
        },
        () -> take.accept(List.of()));
  }

  private void noteAnswer(int source, long from, List<Page> pages) {
    if (wanted != unread) {
      wanted = unread;
      lacking.clear();
      lackedSinceMillis = self.uptimeMillis();
    }
    if (!Vault.isFull(pages) && pages.stream().noneMatch(it -> it.header().number() == unread)) {
      lacking.add(source);
    }
    int seats = self.roster().seatCount();
    long denials =
        self.roster().seats().stream().filter(it -> lacking.contains(it.number())).count();
    boolean hasWaited = self.uptimeMillis() - lackedSinceMillis > SILENT_SEATS_MILLIS;
    if (denials == seats || (hasWaited && denials > seats / 2 + self.roster().liarsAtMost())) {
      lostFrom = from;
    }
  }

  /**
   * Requests wait for this, so it stays with a source that is whole and prompt. Each dead one costs
   * a timeout, and most seats other than the witnesses have nothing to give.
   */
  private void chooseSource(boolean wasWhole, long tookMillis) {
    hasSource |= wasWhole;
    if (wasWhole && tookMillis <= patienceMillis) {
      return;
    }
    attempt = attempt % fetcher.allSources() + 1;
    witnessesFailed |= !hasSource && attempt == fetcher.likelySources();
    if (hasSource && attempt == fetcher.likelySources()) {
      attempt = 1;
      hasSource = false;
      patienceMillis = Math.min(2 * patienceMillis, Fetcher.TIMEOUT_MILLIS);
    }
  }

  private long keyOf(RequestKey key) {
    return salt.mix(key.high());
  }
}
