package repmesh.core.replication;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.Hash;
import repmesh.core.gossip.PagePace;
import repmesh.core.host.Signatures;
import repmesh.core.host.Timing;
import repmesh.core.log.Allowance;
import repmesh.core.log.EvidenceBudget;
import repmesh.core.log.Page;
import repmesh.core.log.PageHeader;
import repmesh.core.log.Sections;
import repmesh.core.log.StoredPage;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.RequestKey;
import repmesh.core.membership.Membership;
import repmesh.core.roster.Roster;
import repmesh.core.time.MeshClock;

/**
 * Turns requests into pages. A request is queued, then signed, then answered. Until it is signed it
 * can be refused. After that it will appear, so the only answers are its numbers and "unknown".
 *
 * <p>A node is still fresh in the first seconds of a cut, and a signed page cannot be held back. So
 * a confirmation is signed only once W seats have been heard from since it was posted.
 */
final class Author {
  /** A stamp may run so far ahead of the mesh's time, which is well within what readers take. */
  private static final long AHEAD_MILLIS = Timing.SPREAD_MILLIS / 2;

  private final int self;
  private final Signatures signatures;
  private final Membership membership;
  private final MeshClock clock;
  private final TailFile file;
  private final Rounds rounds;
  private final TailWindow window;
  private final Acknowledgements acknowledgements;
  private final Supplier<Sections> sections;
  private final BooleanSupplier isFresh;
  private final LongSupplier heardMillis;
  private final PostQueue queue;
  private final Backpressure backpressure;
  private final PagePace pace;
  private final FormerRequests formerRequests;
  private final Consumer<List<Entry>> signing;
  private long pageMillis = Long.MIN_VALUE;
  private @Nullable EvidenceBudget budget;

  Author(
      int self,
      Signatures signatures,
      Membership membership,
      MeshClock clock,
      TailFile file,
      Rounds rounds,
      TailWindow window,
      Acknowledgements acknowledgements,
      PostQueue queue,
      Backpressure backpressure,
      PagePace pace,
      FormerRequests formerRequests,
      Consumer<List<Entry>> signing,
      Supplier<Sections> sections,
      BooleanSupplier isFresh,
      LongSupplier heardMillis) {
    this.self = self;
    this.signatures = signatures;
    this.membership = membership;
    this.clock = clock;
    this.file = file;
    this.rounds = rounds;
    this.window = window;
    this.acknowledgements = acknowledgements;
    this.queue = queue;
    this.backpressure = backpressure;
    this.pace = pace;
    this.formerRequests = formerRequests;
    this.signing = signing;
    this.sections = sections;
    this.isFresh = isFresh;
    this.heardMillis = heardMillis;
  }

  /** {@code knowsLog} is false while the log may have pages, and so keys, that this node lacks. */
  void post(Post post, boolean knowsLog, boolean canBeScored) {
    if (joinsEarlierTry(post)) {
      return;
    }
    if (queue.hasRivalOf(post)) {
      post.answer(new Outcome.KeyReused());
      return;
    }
    boolean mayAppear = post.key() != null && (!knowsLog || queue.hasTryOf(post));
    int entries = queue.entries() + queue.heldEntries() + post.entries().size();
    long waitMillis = allowanceWaitMillis(nextStampMillis(), entries);
    if (post.confirms() && !isFresh.getAsBoolean()) {
      post.answer(new Outcome.NotFresh(mayAppear));
    } else if (waitMillis <= 0 && canBeScored && queue.hasRoomFor(post) && keepsUpWith(post)) {
      if (post.confirms()) {
        queue.hold(post, clock.nowMillis());
      } else {
        queue.add(post);
      }
    } else if (mayAppear) {
      post.answer(new Outcome.NotDurable("too many entries are waiting for a page"));
    } else if (waitMillis > 0) {
      post.answer(new Outcome.OverAllowance(waitMillis));
    } else {
      post.answer(new Outcome.Overloaded(PostQueue.BACKLOG_MILLIS));
    }
  }

  /** Whether a request with that key has been signed, by this seat's key or an earlier one. */
  boolean hasLogged(@Nullable RequestKey key) {
    return (key != null && file.requests().pageOf(key) > 0) || formerRequests.has(key);
  }

  /** For how long the last page's stamp keeps this node from signing another. */
  long aheadMillis() {
    return Math.max(0, file.tail().last().stampMillis() - clock.nowMillis() - AHEAD_MILLIS);
  }

  /** Returns the requests that have waited too long, and leaves them to be answered. */
  List<Post> tick() {
    long uptimeMillis = clock.uptimeMillis();
    List<Post> late = new ArrayList<>(queue.timeOutHeld(uptimeMillis));
    queue.release(heardMillis.getAsLong(), post -> hasLogged(post.key()), uptimeMillis);
    late.addAll(queue.remove(post -> post.hasTimedOut(uptimeMillis)));
    return late;
  }

  /** Signs a page if one is due, and returns the uptime at which one may be. */
  long poll() {
    backpressure.stored(rounds.storedEntries(), clock.uptimeMillis());
    boolean isDue =
        queue.entries() > 0 && !file.isSaving() && clock.uptimeMillis() >= pageDueMillis();
    if ((isDue || queue.heldEntries() > 0) && !isFresh.getAsBoolean()) {
      queue.removeConfirmations().stream()
          .filter(post -> !joinsEarlierTry(post))
          .forEach(post -> post.answer(new Outcome.NotFresh(false)));
    }
    if (queue.entries() == 0 || file.isSaving()) {
      return Long.MAX_VALUE;
    }
    if (isDue) {
      pageMillis = clock.uptimeMillis();
      makePage();
    }
    return pageDueMillis();
  }

  private boolean keepsUpWith(Post post) {
    Post signed = acknowledgements.oldestUnstored();
    Post oldest = signed != null ? signed : Objects.requireNonNullElse(queue.peek(), post);
    return backpressure.admits(
        post.entries().size(),
        queue.entries() + acknowledgements.unstoredEntries(),
        clock.uptimeMillis() - oldest.arrivedMillis(),
        gapMillis(),
        clock.uptimeMillis());
  }

  long pageDueMillis() {
    boolean isFull = queue.entries() >= PageHeader.MAX_ENTRIES / 2;
    long paceMillis = isFull ? 0 : Math.min(rounds.paceMillis(), Rounds.PATIENCE_MILLIS);
    return pageMillis
        + Math.max(gapMillis(), window.isFull() ? Rounds.MAX_PACE_MILLIS : paceMillis);
  }

  private long gapMillis() {
    return pace.pageMillis(allowance());
  }

  private void makePage() {
    PageHeader last = file.tail().last();
    long stampMillis = nextStampMillis();
    var entries = new ArrayList<Entry>();
    var requests = new TreeMap<Long, StoredPage.Request>();
    var repeats = new ArrayList<Post>();
    for (Post post = queue.peek(); post != null; post = queue.peek()) {
      int size = entries.size() + post.entries().size();
      if (size > PageHeader.MAX_ENTRIES || allowanceWaitMillis(stampMillis, size) > 0) {
        break;
      }
      RequestKey key = post.key();
      if (post.mayPrecedeKey() && !formerRequests.isRead()) {
        break;
      }
      queue.removeFirst();
      if (key != null
          && (requests.containsKey(key.high()) || hasLogged(key) || formerRequests.mayHide(post))) {
        repeats.add(post);
        continue;
      }
      if (key != null) {
        requests.put(
            key.high(), new StoredPage.Request(key, entries.size(), post.entries().size()));
        signing.accept(post.entries());
      }
      acknowledgements.await(post, last.number() + 1, last.nextSeq() + entries.size(), stampMillis);
      entries.addAll(post.entries());
    }
    if (!entries.isEmpty()) {
      sign(
          stampMillis,
          entries,
          requests.values().stream()
              .sorted(Comparator.comparingInt(StoredPage.Request::offset))
              .toList());
    }
    for (Post post : repeats) {
      if (!joinsEarlierTry(post)) {
        post.answer(new Outcome.NotDurable(FormerRequests.DOUBT));
      }
    }
  }

  private void sign(long stampMillis, List<Entry> entries, List<StoredPage.Request> requests) {
    Tail tail = file.tail();
    byte[] content = Page.encode(entries);
    var header =
        new PageHeader(
            self,
            tail.head().number() + 1,
            tail.last().stampMillis(),
            stampMillis,
            allowance().after(tail.last().usage(), stampMillis, entries.size()),
            tail.last().nextSeq(),
            entries.size(),
            tail.head().hash(),
            tail.ancestry().next(),
            Hash.of(content),
            StoredPage.hashOf(requests),
            new byte[0]);
    Sections said = sections.get();
    var stored = new StoredPage(Page.sign(signatures, header, content, said), requests);
    file.append(List.of(stored), rounds.storedThrough(), () -> window.send(stored, said));
  }

  private boolean joinsEarlierTry(Post post) {
    RequestKey key = post.key();
    long page = key == null ? 0 : file.requests().pageOf(key);
    if (page > 0) {
      acknowledgements.awaitRetry(post, page);
    }
    return page > 0 || formerRequests.answers(post, isFresh);
  }

  private long nextStampMillis() {
    return Math.max(clock.nowMillis(), file.tail().last().stampMillis() + 1);
  }

  private long allowanceWaitMillis(long stampMillis, int entries) {
    return allowance().waitMillis(file.tail().last().usage(), stampMillis, entries);
  }

  private Allowance allowance() {
    Roster roster = membership.inForce();
    if (budget == null || !budget.isOf(roster)) {
      budget = new EvidenceBudget(roster);
    }
    return budget.allowanceOf(self, membership.directory().roster());
  }
}
