package repmesh.core.custody;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Self;
import repmesh.core.log.Header;
import repmesh.core.log.Page;
import repmesh.core.log.SealedHeader;
import repmesh.core.shelf.Vault;
import repmesh.core.wire.Message.Fetched;

/**
 * Checks that the pages which filled a log's gaps are the ones that its holders have. A captured
 * key can seal its whole history again, and a page is fetched by its number alone.
 *
 * <p>A live log needs no check, since its pages lead up to the news. If an inventory of a silent
 * one names another page, the holders are asked for the last, and so prove the fork. A forked one
 * is gone through run by run: the holders vote on the last page of each, whose hashes cover the
 * rest, and a run that loses is fetched again. So are pages that the other branch has kept out.
 *
 * <p>Liars can be most of the holders. So where holders differ, only a branch that the witnesses
 * {@linkplain LogWitnesses#prove prove} counts, and pages that this disk had before are never
 * replaced. With no such branch the node warns, and stops vouching for what it has fetched.
 */
final class BranchCheck {
  /** Then it warns, until the next inventory. */
  private static final int MOST_FAILURES = 5;

  private final Self self;
  private final Vault vault;
  private final Fetcher fetcher;
  private final IntPredicate hasForked;
  private final Intake intake;
  private final int log;

  /** The pages to check: from the first that was missing, to the end when the gaps were filled. */
  private final long from;

  private long to = Long.MAX_VALUE;
  private long next;
  private boolean isForked;
  private boolean isDone;

  /** Whether the pages have passed before. A later fork then casts no doubt on them. */
  private boolean hasPassed;

  private boolean isInDoubt;
  private boolean isBusy;
  private int source;
  private int failures;
  private @Nullable LogCopies copies;

  /** One version of a page, and the seats that have shown it. */
  private record Version(Page page, IntList holders) {}

  /** {@code wasKeeper} is whether this disk has taken pages of the log on its author's word. */
  BranchCheck(
      Self self, Vault vault, Fetcher fetcher, IntPredicate hasForked, int log, boolean wasKeeper) {
    this.self = self;
    this.vault = vault;
    this.fetcher = fetcher;
    this.hasForked = hasForked;
    this.intake = Intake.ofRepairs(self, vault);
    this.log = log;
    if (!vault.hasNotedChecked(log)) {
      vault.noteChecked(log, passedUpTo(self, vault, log));
    }
    byte[] saved = self.disk().load(name(log));
    this.from =
        Math.min(
            saved == null && wasKeeper ? 1 : vault.firstMissingAtStart(log),
            saved == null || saved.length == 0
                ? Long.MAX_VALUE
                : ByteReader.decode(saved, ByteReader::number));
    restart();
    noteFork();
  }

  /** How far the pages that were here at the start had passed such a check. */
  static long passedUpTo(Self self, Vault vault, int log) {
    byte[] saved = self.disk().load(name(log));
    if (saved == null) {
      return 0;
    }
    long from = saved.length == 0 ? Long.MAX_VALUE : ByteReader.decode(saved, ByteReader::number);
    return Math.min(from, vault.firstMissingAtStart(log)) - 1;
  }

  /**
   * A new witness, or one with a new disk, has its pages on the word of the author or of whoever
   * answered first. Liars could outnumber the honest with its vote, so it has none before its
   * check.
   */
  void noteFork() {
    if (isFirstCheck() && hasForked.test(log)) {
      vault.doubtFrom(log, next);
    }
  }

  private boolean isFirstCheck() {
    return from == 1 && !hasPassed && log != self.number();
  }

  /** Whether there is nothing more to wait for. */
  boolean hasEnded() {
    return (isDone || isInDoubt) && isForked == hasForked.test(log);
  }

  boolean isInDoubt() {
    return isInDoubt;
  }

  /** Call it once the gaps are filled. {@code latest} is null unless the log is silent. */
  @SuppressWarnings("ReferenceEquality")
  void advance(@Nullable LogCopies latest) {
    to = to == Long.MAX_VALUE ? vault.highest(log) : to;
    if (isBusy) {
      return;
    }
    if (isForked != hasForked.test(log)) {
      restart();
    }
    failures = isInDoubt && latest != copies ? 0 : failures;
    copies = latest;
    if (isDone || failures >= MOST_FAILURES) {
      return;
    }
    if (isForked && latest != null && vault.firstMissing(log, next) <= latest.vouchedUpTo()) {
      to = Math.max(to, latest.vouchedUpTo());
    }
    if (next > to
        || log == self.number()
        || (!isForked && (latest == null || !latest.contradict(vault)))) {
      finish();
    } else if (latest != null) {
      checkNextRun(latest);
    }
  }

  /** A restart of the node must not end the check, so the disk says that one is due. */
  private void restart() {
    isForked = hasForked.test(log);
    isDone = false;
    isInDoubt = false;
    next = from;
    source = self.number();
    failures = 0;
    self.disk().save(name(log), ByteWriter.encode(out -> out.number(from)));
  }

  private void finish() {
    boolean leavesUnchecked = isForked && isFirstCheck() && next <= to;
    isDone = true;
    hasPassed = true;
    isInDoubt = false;
    // What lies beyond the checked pages and does not go on from them is of the other branch.
    SealedHeader beyond = isForked ? vault.after(log, next - 1) : null;
    long stray =
        beyond == null || (!leavesUnchecked && vault.fitsAfterEarlierPages(beyond.header()))
            ? 0
            : beyond.header().number();
    vault.doubtFrom(log, stray);
    self.disk()
        .save(name(log), stray == 0 ? new byte[0] : ByteWriter.encode(out -> out.number(stray)));
  }

  private void checkNextRun(LogCopies found) {
    long end = Math.min(to, found.vouchedUpTo());
    long first = vault.ceiling(log, isForked ? next : Math.max(next, end));
    long missing = vault.firstMissing(log, next);
    if (isForked && missing <= end && (first == 0 || missing < first)) {
      first = missing;
    }
    if (first == 0 || first > end) {
      finish();
    } else {
      checkRun(first, end, found);
    }
  }

  private void checkRun(long first, long end, LogCopies found) {
    int[] holders = found.holdersUpTo(first).filter(hasForked.negate()).toArray();
    if (source == self.number() && !vault.has(log, first) && holders.length > 0) {
      source = holders[self.random().nextInt(holders.length)];
    }
    // The holders may differ from some page after the capture on, so a run that fails is cut short.
    int limit = (int) Math.min(end - first + 1, Math.max(1, Vault.MAX_RUN_PAGES >> (2 * failures)));
    isBusy = true;
    if (source == self.number()) {
      vote(chain(vault.pagesFrom(log, first, limit), first), found);
    } else {
      fetcher.pages(source, log, first, limit, pages -> vote(chain(pages, first), found));
    }
  }

  private void vote(List<Page> run, LogCopies found) {
    long last = run.isEmpty() ? 0 : run.getLast().header().number();
    int[] voters = found.holdersUpTo(last).filter(hasForked.negate()).toArray();
    if (run.isEmpty() || voters.length == 0) {
      fail(self.number());
      return;
    }
    var vote = new Vote(run, found, voters.length);
    for (int voter : voters) {
      fetcher.page(voter, log, last, answer -> vote.take(voter, answer), vote::count);
    }
  }

  private final class Vote {
    private final List<Page> run;
    private final LogCopies found;
    private final int voters;
    private final List<Version> versions = new ArrayList<>();

    /** By voter that has shown the run's last page, how far it has checked its own copy. */
    private final Int2LongMap checkedUpTo = new Int2LongOpenHashMap();

    /** Only their word proves a page. The others may have it from the thief. */
    private final IntSet vouchers = new IntOpenHashSet();

    private int counted;
    private int answered;
    private boolean isOver;

    Vote(List<Page> run, LogCopies found, int voters) {
      this.run = run;
      this.found = found;
      this.voters = voters;
      versions.add(new Version(run.getLast(), new IntArrayList()));
    }

    void take(int voter, Fetched answer) {
      answered++;
      for (Page page : answer.pages()) {
        if (answer.vouchesFor(page)) {
          vouchers.add(voter);
        }
        if (page.header().equals(run.getLast().header())) {
          checkedUpTo.put(voter, answer.checkedUpTo());
        }
        if (versions.stream().noneMatch(it -> it.page().header().equals(page.header()))) {
          versions.add(new Version(page, new IntArrayList()));
        }
        versions.stream()
            .filter(it -> it.page().header().equals(page.header()))
            .forEach(it -> it.holders().add(voter));
      }
      count();
    }

    void count() {
      counted++;
      var witnesses = new LogWitnesses(self.directory(), log, () -> hasForked.test(log));
      Version proved =
          versions.stream()
              .filter(it ->
                  witnesses.prove(seat -> it.holders().contains(seat) && vouchers.contains(seat)))
              .findFirst()
              .orElse(null);
      if (!isOver && (counted == voters || proved != null)) {
        isOver = true;
        decide(proved);
      }
      if (isOver) {
        noteChecked(witnesses);
      }
    }

    /** The run's last page stands for all before it on this disk. Late answers count too. */
    private void noteChecked(LogWitnesses witnesses) {
      Header last = run.getLast().header();
      long upTo = Math.min(last.number(), witnesses.provedUpTo(checkedUpTo));
      if (upTo > vault.checkedUpTo(log)
          && vault.firstMissing(log, 1) > last.number()
          && vault.hash(log, last.number()).equals(last.hash())) {
        vault.noteChecked(log, upTo);
      }
    }

    private void decide(@Nullable Version proved) {
      Version ours = versions.getFirst();
      if (ours.equals(proved)) {
        keep(run, true);
      } else if (proved != null) {
        fail(proved.holders().getInt(self.random().nextInt(proved.holders().size())));
      } else if (versions.size() > 1) {
        fail(self.number());
        if (isInDoubt && !hasPassed) {
          vault.doubtFrom(log, next);
        }
      } else if (found.areMostWitnesses(ours.holders()::contains)
          || (answered == voters && source == self.number())) {
        keep(run, false);
      } else {
        fail(self.number());
      }
    }
  }

  private void keep(List<Page> run, boolean isProved) {
    for (Page page : run) {
      Page held = vault.get(log, page.header().number());
      if (held == null
          ? !vault.isArchived(log, page.header().number())
          : !held.header().equals(page.header())) {
        if (!(isProved
            ? vault.fitsAfterEarlierPages(page.header()) && page.isWellFormed()
            : vault.hasPlaceFor(page.header()) && intake.admits(page))) {
          fail(self.number());
          return;
        }
        vault.put(page);
        self.count("pages_replaced");
      }
      next = page.header().number() + 1;
    }
    failures = 0;
    if (source == self.number()) {
      isBusy = false;
    } else {
      source = self.number();
      self.disk().syncSoon(() -> isBusy = false);
    }
  }

  private void fail(int nextSource) {
    source = nextSource;
    isBusy = false;
    isInDoubt |= ++failures >= MOST_FAILURES;
  }

  /** The pages from {@code first} on, as far as each names the one before. */
  private static List<Page> chain(List<Page> pages, long first) {
    int count = pages.isEmpty() || pages.getFirst().header().number() != first ? 0 : 1;
    while (count > 0 && count < pages.size() && follows(pages.get(count), pages.get(count - 1))) {
      count++;
    }
    return pages.subList(0, count);
  }

  private static boolean follows(Page page, Page before) {
    return page.header().follows(before.header(), before.header().hash());
  }

  private static String name(int log) {
    return "unchecked-" + log;
  }
}
