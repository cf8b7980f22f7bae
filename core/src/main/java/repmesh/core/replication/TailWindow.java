package repmesh.core.replication;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Clock;
import repmesh.core.log.Head;
import repmesh.core.log.PageStore;
import repmesh.core.log.Sections;
import repmesh.core.log.StoredPage;
import repmesh.core.membership.Membership;

/**
 * Hands the tail's pages to {@link Rounds} in their order, a few at a time. A page that has to wait
 * for that is relayed at once, so the seats in reach pool it though nobody can acknowledge it.
 */
final class TailWindow {
  /** On their way at once, however long the oldest has waited. */
  static final int PAGES = 4;

  /** While its posts still wait. A slow receipt then does not hold up the next verdicts. */
  private static final int NEW_PAGES = 12;

  /** Each page of a backlog that is stored lets two more go, up to so many. */
  private static final int MOST_PAGES = 32;

  private static final long SLOW_PACE_MILLIS = Rounds.MAX_PACE_MILLIS / 2;

  /** All seats together. Most seats handle each such page, besides the new ones. */
  private static final double MESH_BACKLOG_PAGES_PER_MILLI = 8;

  private final Clock clock;
  private final Membership membership;
  private final TailFile file;
  private final Rounds rounds;
  private final PageStore pages;
  private @Nullable Head resumed;
  private long begunThrough;
  private long storedThrough;
  private int room = PAGES;
  private double paidUntilMillis;

  /** The tail may go further, while it is being saved or follows the log. */
  private long lastPage;

  TailWindow(Clock clock, Membership membership, TailFile file, Rounds rounds, PageStore pages) {
    this.clock = clock;
    this.membership = membership;
    this.file = file;
    this.rounds = rounds;
    this.pages = pages;
  }

  /** Sends a tail that an earlier run has signed, unless this run has sent just that. */
  void resume() {
    Tail tail = file.tail();
    if (tail.head().equals(resumed)) {
      return;
    }
    resumed = tail.pages().isEmpty() ? null : tail.head();
    lastPage = tail.head().number();
    storedThrough = tail.storedThrough();
    begunThrough = storedThrough;
    rounds.resumeAfter(storedThrough);
    tail.pages().forEach(this::keep);
    rounds.signed(tail.head());
    poll();
  }

  long storedThrough() {
    return rounds.storedThrough();
  }

  boolean hasBacklog() {
    return lastPage - rounds.storedThrough() > PAGES && isFull();
  }

  /** Whether the next page would have to wait for the earlier ones. */
  boolean isFull() {
    int most = rounds.waitedMillis() < Post.TIMEOUT_MILLIS ? NEW_PAGES : PAGES;
    return begunThrough < lastPage || begunThrough - rounds.storedThrough() >= most;
  }

  /** The log's next page is synced. */
  void send(StoredPage stored, Sections sections) {
    if (isFull()) {
      keep(stored);
      rounds.sendAhead(stored, sections);
    } else {
      begunThrough++;
      rounds.begin(stored, sections);
    }
    lastPage++;
  }

  /** A backlog goes as fast as the mesh stores it without growing slow. */
  void poll() {
    long newlyStored = rounds.storedThrough() - storedThrough;
    storedThrough = rounds.storedThrough();
    if (begunThrough >= lastPage || rounds.paceMillis() > SLOW_PACE_MILLIS) {
      room = PAGES;
    } else {
      room = Math.clamp(room + newlyStored, PAGES, MOST_PAGES);
    }
    double gapMillis = membership.inForce().seatCount() / MESH_BACKLOG_PAGES_PER_MILLI;
    long nowMillis = clock.uptimeMillis();
    paidUntilMillis = Math.max(paidUntilMillis, nowMillis - room * gapMillis);
    while (begunThrough < Math.min(storedThrough + room, lastPage)
        && paidUntilMillis < nowMillis
        && file.tail().storedThrough() <= begunThrough) {
      paidUntilMillis += gapMillis;
      rounds.begin(Objects.requireNonNull(file.tail().page(++begunThrough)), null);
    }
  }

  /** Nodes that miss the page fetch it from this disk. One that has marked it says so at once. */
  private void keep(StoredPage stored) {
    int self = stored.page().reporter();
    long number = stored.page().number();
    if (pages.shelf().firstMissing(self, number) == number && !pages.isArchived(self, number)) {
      pages.put(stored);
    }
    rounds.signed(stored.page().head());
  }
}
