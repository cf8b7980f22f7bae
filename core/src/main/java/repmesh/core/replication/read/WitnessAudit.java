package repmesh.core.replication.read;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Diagnostics;
import repmesh.core.host.Every;
import repmesh.core.host.Shelf;
import repmesh.core.log.KeyRetention;
import repmesh.core.log.Page;
import repmesh.core.log.PageStore;
import repmesh.core.log.StoredPage;
import repmesh.core.membership.Membership;
import repmesh.core.replication.Replication;

/**
 * Spot checks. A receipt is only a claim, so an author asks its witnesses in turn for a page at
 * random. Any holder may archive what is older than the {@link KeyRetention}, so only newer pages
 * are owed.
 */
final class WitnessAudit {
  private static final long CHECK_MILLIS = 5_000;

  /** A page is owed once it has been stored for so many checks, since repair takes time. */
  private static final int SETTLING_CHECKS = 6;

  /** In a row. A witness that was wiped has until its next turn. */
  private static final int FAILURES = 2;

  private final int self;
  private final Membership membership;
  private final PageStore pages;
  private final Replication replication;
  private final Sources sources;
  private final PageSearches searches;
  private final Expiry expiry;
  private final RandomGenerator random;
  private final Diagnostics diagnostics;
  private final Every checks = new Every(CHECK_MILLIS);
  private final Deque<Long> storedPages = new ArrayDeque<>();
  private final Int2IntOpenHashMap failures = new Int2IntOpenHashMap();
  private int turn;

  /** Whether the check before was passed. */
  private boolean wasShown;

  WitnessAudit(
      int self,
      Membership membership,
      PageStore pages,
      Replication replication,
      Sources sources,
      PageSearches searches,
      Expiry expiry,
      RandomGenerator random,
      Diagnostics diagnostics) {
    this.self = self;
    this.membership = membership;
    this.pages = pages;
    this.replication = replication;
    this.sources = sources;
    this.searches = searches;
    this.expiry = expiry;
    this.random = random;
    this.diagnostics = diagnostics;
  }

  /** Only while the node is fresh. */
  void tick(long uptimeMillis) {
    if (!checks.isDue(uptimeMillis)) {
      return;
    }
    storedPages.add(replication.storedThrough());
    long settled = storedPages.size() > SETTLING_CHECKS ? storedPages.remove() : 0;
    IntList witnesses = sources.witnesses(self);
    turn = (turn + 1) % witnesses.size();
    int witness = witnesses.getInt(turn);
    Page page = settled > 0 && witness != self && canAnswer(witness) ? drawOwed(settled) : null;
    if (page != null) {
      diagnostics.count("spot_checks");
      searches.findAt(witness, page, found -> judge(witness, !found.pages().isEmpty()));
    }
  }

  private @Nullable Page drawOwed(long settled) {
    StoredPage last = pages.get(self, replication.head().number());
    for (long back = random.nextLong(Math.min(settled, Shelf.VOLUME_PAGES)) + 1;
        last != null && back > 0;
        back /= 2) {
      StoredPage drawn = pages.get(self, settled + 1 - back);
      if (drawn != null
          && drawn.page().stampMillis() >= expiry.latestMillis()
          && last.page().stampMillis() - drawn.page().stampMillis() < KeyRetention.MILLIS) {
        return drawn.page();
      }
    }
    return null;
  }

  /** Slow storing excuses a witness only if others fail too, since it may be the cause itself. */
  private void judge(int witness, boolean hasShown) {
    if (hasShown) {
      failures.remove(witness);
    } else if (canAnswer(witness) && (wasShown || !replication.isSlow())) {
      diagnostics.count("spot_checks_failed");
      if (failures.addTo(witness, 1) + 1 == FAILURES) {
        diagnostics.warn(
            membership.directory().get(witness).name()
                + " does not show pages of this node's log that it should keep; check its disk");
      }
    }
    wasShown = hasShown;
  }

  /** A stand-in for each witness that is merely slow would add to an overload. */
  private boolean canAnswer(int witness) {
    return !sources.isBehind() && sources.isInReach(witness);
  }
}
