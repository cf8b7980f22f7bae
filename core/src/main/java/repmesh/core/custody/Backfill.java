package repmesh.core.custody;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import repmesh.core.custody.MissingRange.Limit;
import repmesh.core.custody.MissingRange.Span;
import repmesh.core.host.Rations;
import repmesh.core.host.Self;
import repmesh.core.log.Page;
import repmesh.core.shelf.Vault;

/**
 * Fetches missing ranges from all their sources at once, one request at a time from each.
 *
 * <p>Ranges that are vouched for go as fast as the answers come and the disk syncs, those with the
 * fewest copies first. The others may be the last copy of an honest log, or made up. They take
 * turns, have fetches of their own so that neither kind waits for the other, and are held to {@link
 * Intake#ofRepairs}. So are those for which only witnesses vouch, beyond a {@link HistoryBudget}.
 *
 * <p>Pages that are not vouched for may also be nowhere, which is known only once every source has
 * denied every gap. Empty answers cost next to nothing, so sources that give them go side by side.
 */
final class Backfill {
  private static final int VOUCHED_FETCHES = 8;
  private static final int UNVOUCHED_FETCHES = 4;

  /** Less than a source's ration refills by, or it would refuse this node's pulls of news too. */
  private static final long SOURCE_BYTES_PER_MILLI = 6_000;

  /** For a source, after an answer that changed nothing. */
  private static final long REST_MILLIS = 250;

  /** For a range, after an answer with more than its log's intake admits. */
  private static final long INTAKE_REST_MILLIS = 1_000;

  /** A source's rest doubles with each timeout. After this many in a row, nobody waits for it. */
  private static final int MAX_TIMEOUTS = 5;

  private final Self self;
  private final Vault vault;
  private final Fetcher fetcher;
  private final Intake intake;
  private final HistoryBudget budget;
  private final Int2ObjectMap<Source> sources = new Int2ObjectOpenHashMap<>();
  private final List<MissingRange> vouched = new ArrayList<>();
  private final List<MissingRange> unvouched = new ArrayList<>();
  private final List<Transfer> transfers = new ArrayList<>();

  /** Whether a fetch could start that could not at the last look. */
  private boolean mayStartMore;

  private static final class Source {
    boolean isBusy;
    int timeouts;
    long restUntilMillis;

    /** Of its last answer. One that has not been tried comes first. */
    double bytesPerMilli = Double.MAX_VALUE;
  }

  /** A fetch. It keeps its place until its pages are on the disk, and its source has rested. */
  private static final class Transfer {
    final MissingRange range;
    final int peer;
    final Span pages;
    final long startMillis;
    boolean isAnswered;
    long endMillis = Long.MAX_VALUE;

    Transfer(MissingRange range, int peer, Span pages, long startMillis) {
      this.range = range;
      this.peer = peer;
      this.pages = pages;
      this.startMillis = startMillis;
    }

    /** One answer holds no more than this, so another source may be asked for the rest. */
    long reservedUpTo() {
      return Math.min(pages.to(), pages.from() + Vault.MAX_RUN_PAGES - 1);
    }
  }

  Backfill(Self self, Vault vault, Fetcher fetcher, HistoryBudget budget) {
    this.self = self;
    this.vault = vault;
    this.fetcher = fetcher;
    this.budget = budget;
    this.intake = Intake.ofRepairs(self, vault);
  }

  void add(MissingRange range) {
    (range.isVouchedFor() ? vouched : unvouched).add(range);
    vouched.sort(Comparator.comparingInt(MissingRange::copies));
    mayStartMore = true;
  }

  /** Starts one fetch at most, so that a node that is never idle still gets somewhere. */
  void tick() {
    endTransfers();
    mayStartMore = startOne();
  }

  /** Starts all the fetches that can be, and returns the uptime at which more can. */
  long poll() {
    endTransfers();
    while (mayStartMore) {
      mayStartMore = startOne();
    }
    long dueMillis = Long.MAX_VALUE;
    for (Transfer transfer : transfers) {
      dueMillis = Math.min(dueMillis, transfer.endMillis);
    }
    return dueMillis;
  }

  boolean isResponsive(int peer) {
    return source(peer).timeouts < MAX_TIMEOUTS;
  }

  private void endTransfers() {
    for (int i = transfers.size() - 1; i >= 0; i--) {
      if (transfers.get(i).endMillis <= self.uptimeMillis()) {
        source(transfers.remove(i).peer).isBusy = false;
        mayStartMore = true;
      }
    }
  }

  private boolean startOne() {
    vouched.removeIf(MissingRange::isDone);
    unvouched.removeIf(MissingRange::isDone);
    long vouchedFetches = transfers.stream().filter(it -> it.range.isVouchedFor()).count();
    boolean hasRoom =
        transfers.stream().filter(it -> !it.range.isVouchedFor() && !gaveNothing(it.peer)).count()
            < UNVOUCHED_FETCHES;
    for (int i = 0; i < unvouched.size(); i++) {
      if (start(unvouched.get(i), peer -> isFree(peer) && (hasRoom || gaveNothing(peer)))) {
        unvouched.add(unvouched.remove(i));
        return true;
      }
    }
    return vouchedFetches < VOUCHED_FETCHES
        && vouched.stream().anyMatch(range -> start(range, this::isFree));
  }

  /** Asks the quickest source that may be asked. */
  private boolean start(MissingRange range, IntPredicate mayAsk) {
    long now = self.uptimeMillis();
    if (range.isResting(now) || range.sources().intStream().noneMatch(mayAsk)) {
      return false;
    }
    range.trim(vault);
    List<Integer> free =
        range
            .sources()
            .intStream()
            .filter(mayAsk)
            .boxed()
            .sorted(Comparator.comparingDouble(peer -> -source(peer).bytesPerMilli))
            .toList();
    for (int peer : free) {
      Span pages = nextToAsk(range, peer);
      if (pages.from() <= pages.to()) {
        ask(new Transfer(range, peer, pages, now));
        return true;
      }
    }
    return false;
  }

  /** The source's first run of pages that are neither here nor on their way. May be empty. */
  private Span nextToAsk(MissingRange range, int peer) {
    int log = range.log();
    Span span = range.spanOf(peer);
    // A denial counts only in order, so it is wasted on a gap that skips one asked of another.
    boolean maySkip = range.isVouchedFor() || !gaveNothing(peer);
    List<Transfer> underWay =
        transfers.stream()
            .filter(it -> maySkip && it.range.log() == log && !it.isAnswered)
            .sorted(Comparator.comparingLong(it -> it.pages.from()))
            .toList();
    long from = span.from();
    long to = span.to();
    for (Transfer other : underWay) {
      if (other.pages.from() > from) {
        to = Math.min(to, other.pages.from() - 1);
      } else if (other.reservedUpTo() >= from) {
        from = vault.firstMissing(log, other.reservedUpTo() + 1);
      }
    }
    long held = vault.ceiling(log, from);
    return new Span(from, held == 0 ? to : Math.min(to, held - 1));
  }

  private void ask(Transfer transfer) {
    source(transfer.peer).isBusy = true;
    transfers.add(transfer);
    Span span = transfer.pages;
    // No honest log has a longer gap than this limit, so an empty answer denies the whole span.
    fetcher.pages(
        transfer.peer,
        transfer.range.log(),
        span.from(),
        Math.clamp(span.to() - span.from() + 1, 1, Integer.MAX_VALUE),
        pages -> answered(transfer, pages),
        () -> timedOut(transfer));
  }

  private void answered(Transfer transfer, List<Page> pages) {
    long now = self.uptimeMillis();
    MissingRange range = transfer.range;
    long bytes = pages.stream().mapToLong(page -> page.weight() + Rations.SIGNATURE_BYTES).sum();
    Source source = source(transfer.peer);
    source.timeouts = 0;
    source.bytesPerMilli = bytes / (now - transfer.startMillis + 1.0);
    transfer.isAnswered = true;
    mayStartMore = true;
    long restedMillis = transfer.startMillis + bytes / SOURCE_BYTES_PER_MILLI;
    if (store(range, transfer.peer, pages)) {
      self.disk().syncSoon(() -> transfer.endMillis = restedMillis);
      return;
    }
    transfer.endMillis = restedMillis;
    if (!pages.isEmpty() || !range.denied(transfer.peer, transfer.pages)) {
      source.restUntilMillis = now + REST_MILLIS;
    }
  }

  private void timedOut(Transfer transfer) {
    Source source = source(transfer.peer);
    source.timeouts = Math.min(source.timeouts + 1, MAX_TIMEOUTS);
    source.bytesPerMilli = 0;
    source.restUntilMillis = self.uptimeMillis() + (REST_MILLIS << source.timeouts);
    transfer.isAnswered = true;
    transfer.endMillis = 0;
  }

  /** Returns whether any page was new. */
  private boolean store(MissingRange range, int peer, List<Page> pages) {
    boolean gained = false;
    for (Page page : pages) {
      long number = page.header().number();
      if (vault.has(range.log(), number) || vault.isArchived(range.log(), number)) {
        continue;
      }
      if (!vault.hasPlaceFor(page.header())) {
        // The fork is proved. Only a BranchCheck may prefer the source's branch to this disk's.
        range.dropSources(source -> source == peer);
        break;
      }
      if (!admits(range.limit(), page)) {
        range.restUntil(self.uptimeMillis() + INTAKE_REST_MILLIS);
        break;
      }
      vault.put(page);
      self.count("pages_repaired");
      gained = true;
    }
    if (gained && range.limit() == Limit.HISTORY) {
      budget.save(range.log());
    }
    return gained;
  }

  /** A page is opened last, since a few bytes can stand for thousands of items. */
  private boolean admits(Limit limit, Page page) {
    return switch (limit) {
      case NONE -> page.isWellFormed();
      case HISTORY ->
          intake.admits(page)
              || (!vault.opensAVolume(page.header()) && budget.admits(page) && page.isWellFormed());
      case INTAKE -> intake.admits(page);
    };
  }

  /** Whether the last fetch from it brought no page. */
  private boolean gaveNothing(int peer) {
    return source(peer).bytesPerMilli == 0;
  }

  private boolean isFree(int peer) {
    Source source = source(peer);
    return !source.isBusy && self.uptimeMillis() >= source.restUntilMillis;
  }

  private Source source(int peer) {
    return sources.computeIfAbsent(peer, _ -> new Source());
  }
}
