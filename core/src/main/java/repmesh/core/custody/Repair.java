package repmesh.core.custody;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import repmesh.core.host.Every;
import repmesh.core.host.Self;
import repmesh.core.log.Header;
import repmesh.core.log.Page;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Reporter;
import repmesh.core.shelf.Vault;

/**
 * Fills the gaps in the logs that this node keeps whole: its own, those it witnesses, and those for
 * which it has stood in for a while. So a lost disk or a lost node costs no copy for long.
 */
public final class Repair {
  /** How long a witness is away before the next in line takes over its history. */
  private static final long TAKE_OVER_MILLIS = 60_000;

  private static final long FIRST_REST_MILLIS = 2_000;
  private static final long MAX_REST_MILLIS = 600_000;
  private static final int MAX_FETCHES = 4;

  private final Self self;
  private final Vault vault;
  private final Fetcher fetcher;
  private final Witness witness;
  private final IntFunction<Header> heads;
  private final Intake intake;
  private final Every review = new Every(2_000);
  private final Int2ObjectMap<Duty> duties = new Int2ObjectOpenHashMap<>();
  private final Int2LongMap linkedAtMillis = new Int2LongOpenHashMap();
  private final Set<Duty> queue = new LinkedHashSet<>();
  private int fetches;
  private long rosterVersion;

  /** The repair of one log. */
  private static final class Duty {
    final int log;

    /** The highest page known to exist at the last review. Later ones may be on their way. */
    long known;

    /** Gaps below this could not be filled in the present pass. */
    long floor = 1;

    /** The head at which the log fell silent, once others have been asked if it goes further. */
    long checkedEnd = -1;

    /** The misses that were answers. Silence says nothing of where a log ends. */
    int denials;

    boolean fetching;
    int attempt;
    int misses;
    long restMillis = FIRST_REST_MILLIS;
    long restUntilMillis;

    Duty(int log) {
      this.log = log;
    }
  }

  /** {@code heads} gives the last page heard of a log, or its origin. */
  public Repair(
      Self self, Vault vault, Fetcher fetcher, Witness witness, IntFunction<Header> heads) {
    this.self = self;
    this.vault = vault;
    this.fetcher = fetcher;
    this.witness = witness;
    this.heads = heads;
    this.intake = Intake.ofRepairs(self);
    linkedAtMillis.defaultReturnValue(self.uptimeMillis());
  }

  public void tick() {
    if (review.isDue(self.uptimeMillis()) && self.disk().failure() == null) {
      review();
    }
    work();
  }

  private void review() {
    long now = self.uptimeMillis();
    if (rosterVersion != self.roster().version()) {
      // A key that has been retired may have sealed pages whose news never came.
      rosterVersion = self.roster().version();
      duties.values().forEach(duty -> duty.checkedEnd = -1);
    }
    int cell = self.cell();
    Cells cells = self.directory().cells();
    cells
        .members(cell)
        .intStream()
        .filter(self::isLinked)
        .forEach(member -> linkedAtMillis.put(member, now));
    for (Reporter reporter : self.directory().reporters()) {
      int log = reporter.number();
      if (log == self.number()
          || witness.servedMillis(log) > TAKE_OVER_MILLIS
          || cells.firstInLine(
                  cell, log, member -> now - linkedAtMillis.get(member) < TAKE_OVER_MILLIS)
              == self.number()) {
        Duty duty = duties.computeIfAbsent(log, Duty::new);
        if (duty.floor > 1 && !hasGap(duty)) {
          startOver(duty);
        }
        if (!duty.fetching && now >= duty.restUntilMillis && hasGap(duty)) {
          witness.sealFromNews(log);
          queue.add(duty);
        }
        duty.known = heads.apply(log).number();
      }
    }
  }

  private boolean hasGap(Duty duty) {
    if (witness.isBarred(duty.log)) {
      return false;
    }
    Header head = heads.apply(duty.log);
    boolean endUnknown = duty.checkedEnd != head.number() && fetcher.mayGoOn(head);
    return endUnknown
        || vault.firstMissing(duty.log, duty.floor)
            < Math.max(duty.known + 1, vault.highest(duty.log));
  }

  private void work() {
    while (fetches < MAX_FETCHES && !queue.isEmpty()) {
      Duty duty = queue.iterator().next();
      queue.remove(duty);
      long from = vault.firstMissing(duty.log, duty.floor);
      long next = vault.ceiling(duty.log, from);
      int limit = next == 0 ? Vault.MAX_RUN_PAGES : Math.clamp(next - from, 1, Vault.MAX_RUN_PAGES);
      fetches++;
      duty.fetching = true;
      fetcher.pages(
          fetcher.source(duty.log, duty.attempt),
          duty.log,
          from,
          limit,
          pages -> {
            duty.denials += pages.isEmpty() ? 1 : 0;
            fetched(duty, pages, from, limit);
          },
          () -> fetched(duty, List.of(), from, limit));
    }
  }

  private void fetched(Duty duty, List<Page> pages, long from, int limit) {
    fetches--;
    duty.fetching = false;
    take(duty, pages, from, limit);
    work();
  }

  private void take(Duty duty, List<Page> pages, long from, int limit) {
    for (Page page : pages) {
      if (!intake.admits(page)) {
        return;
      }
      if (!vault.has(duty.log, page.header().number())) {
        vault.put(page);
        self.count("pages_repaired");
      }
    }
    if (!pages.isEmpty()) {
      self.disk().syncSoon(() -> {});
    }
    // A source that gives a little at a time must not be able to hold the repair up.
    duty.attempt += pages.size() < limit ? 1 : 0;
    duty.misses = vault.has(duty.log, from) ? 0 : duty.misses + 1;
    boolean mayNotExist = from > Math.max(duty.known, vault.highest(duty.log));
    if (duty.misses >= (mayNotExist ? fetcher.likelySources() : fetcher.allSources())) {
      giveUp(duty, from);
    } else if (hasGap(duty)) {
      queue.add(duty);
    }
    if (!queue.contains(duty)) {
      duty.attempt = 0;
      duty.misses = 0;
      duty.denials = 0;
    }
  }

  /** Goes on after a gap that nobody could fill; from the end, rests and starts over. */
  private void giveUp(Duty duty, long from) {
    long next = vault.ceiling(duty.log, from);
    duty.floor = Math.max(1, next);
    if (next == 0 && 2 * duty.denials > self.directory().cells().count()) {
      duty.checkedEnd = heads.apply(duty.log).number();
    }
    if (next == 0) {
      startOver(duty);
    }
  }

  private void startOver(Duty duty) {
    duty.floor = 1;
    duty.restUntilMillis = hasGap(duty) ? self.uptimeMillis() + duty.restMillis : 0;
    duty.restMillis =
        hasGap(duty) ? Math.min(2 * duty.restMillis, MAX_REST_MILLIS) : FIRST_REST_MILLIS;
  }
}
