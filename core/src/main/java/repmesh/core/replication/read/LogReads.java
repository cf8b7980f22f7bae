package repmesh.core.replication.read;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.MalformedException;
import repmesh.core.host.Machine;
import repmesh.core.host.Timing;
import repmesh.core.log.Head;
import repmesh.core.log.Page;
import repmesh.core.log.PageHeader;
import repmesh.core.log.PageStore;
import repmesh.core.log.StampedEntries;
import repmesh.core.log.StoredPage;
import repmesh.core.replication.Replication;
import repmesh.core.replication.finality.Finality;

/**
 * Clients' reads. Entries up to the final head need one holder's proof. Later ones, and the word
 * that the log ends, need a {@link MarkPoll}. A local read gives only pages that this disk holds,
 * and so needs no word on the end.
 */
final class LogReads {
  static final long TIMEOUT_MILLIS = 15_000;
  private static final int MAX_READS = 256;

  private final int self;
  private final Machine machine;
  private final PageStore pages;
  private final Finality finality;
  private final Replication replication;
  private final PageSearches searches;
  private final Expiry expiry;
  private final MarkPolls polls;
  private final Predicate<Page> isGenuine;
  private final List<Read> reads = new ArrayList<>();

  LogReads(
      int self,
      Machine machine,
      PageStore pages,
      Finality finality,
      Replication replication,
      PageSearches searches,
      Expiry expiry,
      MarkPolls polls,
      Predicate<Page> isGenuine) {
    this.isGenuine = isGenuine;
    this.self = self;
    this.machine = machine;
    this.pages = pages;
    this.finality = finality;
    this.replication = replication;
    this.searches = searches;
    this.expiry = expiry;
    this.polls = polls;
  }

  void read(int log, long fromSeq, int limit, boolean local, Consumer<Reading> done) {
    if (reads.size() >= MAX_READS) {
      done.accept(new Reading.Unavailable("too many reads are running; try again"));
    } else if (fromSeq >= PageHeader.LIMIT) {
      done.accept(new Reading.Entries(fromSeq, List.of()));
    } else {
      var read = new Read(log, fromSeq, limit, local, done);
      reads.add(read);
      read.proceed();
    }
  }

  /**
   * Finds where the log ends, as a read that has passed all its pages does. Answers once, with the
   * poll if there was one.
   */
  void findEnd(int log, BiConsumer<Anchor, @Nullable MarkPoll> done) {
    if (reads.size() >= MAX_READS) {
      done.accept(new Anchor(finality.finalHead(log), false), null);
      return;
    }
    var read = new Read(log, 1, 0, false, _ -> {});
    read.endFound = done;
    reads.add(read);
    read.proceed();
  }

  /** The logs in which a read waits for this node's mark to catch up. */
  List<Integer> lagging() {
    return reads.stream()
        .filter(read -> read.poll != null && read.poll.showsMore())
        .map(read -> read.log)
        .toList();
  }

  void tick() {
    List.copyOf(reads).forEach(Read::proceed);
  }

  /**
   * A poll that began before a read cannot tell it the end, so reads share the next, one a tick.
   */
  private void openPoll(int log) {
    List<Read> ofLog =
        reads.stream().filter(it -> it.log == log && it.stage == Stage.CHOOSING).toList();
    if (ofLog.stream()
        .noneMatch(it -> it.poll != null && it.poll.ageMillis() < Timing.TICK_MILLIS)) {
      List<Read> sharing = ofLog.stream().filter(it -> it.poll == null).toList();
      MarkPoll poll =
          polls.open(MarkPolls.Purpose.READ, log, Head.NONE, () -> sharing.forEach(Read::proceed));
      sharing.forEach(read -> read.poll = poll);
    }
  }

  /**
   * CHOOSING an anchor -> SEARCHING under it -> CHOOSING. Either -> DONE, or first to
   * FETCHING_BRANCHES if it fails locally, or in the log of a forked or retired key.
   */
  private enum Stage {
    CHOOSING,
    SEARCHING,
    FETCHING_BRANCHES,
    DONE
  }

  private final class Read {
    private final int log;
    private final long fromSeq;
    private final int limit;
    private final boolean local;
    private final Consumer<Reading> done;
    private final long deadlineMillis = machine.clock().uptimeMillis() + TIMEOUT_MILLIS;
    private final StampedEntries entries = new StampedEntries();
    private Stage stage = Stage.CHOOSING;
    private @Nullable MarkPoll poll;
    private @Nullable Anchor end;
    private @Nullable DisputedBranches branches;

    /** Whether the log could go on beyond that end, as it was found. */
    private boolean awaitsAuthor;

    /** Set if only the end is sought. */
    private @Nullable BiConsumer<Anchor, @Nullable MarkPoll> endFound;

    /** The first end of its own log that this node has been sure of since the read began. */
    private @Nullable Head ownHead;

    /** The last page that is known to have none of the entries that are still wanted. */
    private Head passed = Head.NONE;

    /** A final head that nobody shows, as if it is archived. The entries may lie beyond it. */
    private long unshown;

    /** The anchors of the last search, and of the one that gave the last page. None if final. */
    private Head searchedFrom = Head.NONE;

    private Head passedFrom = Head.NONE;

    Read(int log, long fromSeq, int limit, boolean local, Consumer<Reading> done) {
      this.log = log;
      this.fromSeq = fromSeq;
      this.limit = limit;
      this.local = local;
      this.done = done;
      noteOwnHead();
    }

    void proceed() {
      if (stage != Stage.DONE
          && endFound == null
          && (machine.clock().uptimeMillis() >= deadlineMillis
              || (branches != null && branches.isDone()))) {
        fail();
      }
      if (stage != Stage.CHOOSING) {
        return;
      }
      if (endFound != null) {
        seekEnd(endFound);
        return;
      }
      if (entries.size() >= limit || (local && diskEndsHere())) {
        succeed();
        return;
      }
      Anchor anchor = end != null ? end : chooseAnchor();
      if (anchor.isEnd() && end == null) {
        awaitsAuthor = !local && finality.awaitsAuthor(log);
        end = anchor;
        closePoll();
      }
      if (anchor.head().number() > Math.max(passed.number(), unshown)) {
        search(anchor.head());
      } else if (anchor.isEnd() && passed.number() >= unshown && awaitsAuthor) {
        failForAuthor();
      } else if (anchor.isEnd() && passed.number() >= unshown) {
        succeed();
      } else if (anchor.isEnd() || (poll != null && poll.ageMillis() >= MarkPolls.TIMEOUT_MILLIS)) {
        fail();
      }
    }

    private void seekEnd(BiConsumer<Anchor, @Nullable MarkPoll> found) {
      passed = finality.finalHead(log);
      Anchor anchor = chooseAnchor();
      long ageMillis = machine.clock().uptimeMillis() - deadlineMillis + TIMEOUT_MILLIS;
      if (anchor.isEnd() || ageMillis >= MarkPolls.TIMEOUT_MILLIS) {
        succeed();
        found.accept(anchor, poll);
      }
    }

    private Anchor chooseAnchor() {
      Head settled = finality.finalHead(log);
      if (isAhead(settled)) {
        return new Anchor(settled, false);
      }
      noteOwnHead();
      if (log == self && ownHead != null && knowsOwnEnd(ownHead)) {
        return new Anchor(ownHead, true);
      }
      Head proved = log == self ? replication.provable() : finality.provedHead(log);
      if (endFound == null && isAhead(proved)) {
        return new Anchor(proved, false);
      }
      if (poll == null) {
        openPoll(log);
      }
      if (poll == null) {
        return new Anchor(settled, false);
      }
      Head stored = finality.onLine(log, Math.max(settled.number(), poll.proved()));
      if (stored == null) {
        return new Anchor(settled, false);
      }
      return new Anchor(stored, poll.end() <= stored.number());
    }

    private boolean isAhead(Head head) {
      return head.number() > Math.max(passed.number(), unshown);
    }

    private void noteOwnHead() {
      if (ownHead == null && (local || replication.knowsItsEnd())) {
        ownHead = replication.head();
      }
    }

    /** An author that may write has had the mesh's word on its end, and has signed the rest. */
    private boolean knowsOwnEnd(Head ownHead) {
      return finality.mark(log).number() <= replication.head().number()
          && ownHead.equals(finality.onLine(log, ownHead.number()))
          && Math.max(replication.provable().number(), finality.finalHead(log).number())
              >= ownHead.number()
          && (local || replication.obstacle() == null);
    }

    private boolean diskEndsHere() {
      long next = pages.shelf().ceiling(log, passed.number() + 1);
      if (next == 0 || (!entries.isEmpty() && next > passed.number() + 1)) {
        return true;
      }
      StoredPage last = pages.get(log, pages.shelf().highest(log));
      return last != null
          && last.page().header().nextSeq() <= nextSeq()
          && last.page().head().equals(finality.onLine(log, last.page().number()));
    }

    private void search(Head anchor) {
      stage = Stage.SEARCHING;
      searchedFrom = anchor.equals(finality.finalHead(log)) ? Head.NONE : anchor;
      var span = new Span(Span.Unit.ENTRIES, nextSeq(), limit - entries.size());
      PageSearches.Reach reach =
          entries.isEmpty() ? PageSearches.Reach.ALL_FROM_NEAREST : PageSearches.Reach.ALL;
      searches.find(
          new PageSearches.Query(log, anchor, span, reach, _ -> true),
          found -> found(anchor, found));
    }

    private void found(Head anchor, PageSearches.Found found) {
      if (stage == Stage.DONE) {
        return;
      }
      stage = Stage.CHOOSING;
      if (found.afterExpired() != null) {
        finish(new Reading.Expired(found.afterExpired().firstSeq(), expiry.beforeMillis()));
      } else if (found.pages().isEmpty() && unshown == 0 && found.stuckAt() == anchor.number()) {
        unshown = anchor.number();
      } else if (found.pages().isEmpty()) {
        fail();
      }
      // A local read compares each page with this disk's.
      int most = local && pages.shelf().isSlow() ? Prover.SLOW_BATCH_PAGES : Integer.MAX_VALUE;
      for (StoredPage stored : found.pages().stream().limit(most).toList()) {
        if (stage == Stage.CHOOSING && entries.size() < limit) {
          take(stored.page());
          passedFrom = searchedFrom;
        }
      }
      proceed();
    }

    private void take(Page page) {
      long skipped = nextSeq() - page.header().firstSeq();
      if (skipped >= page.header().entryCount()) {
        passed = page.head();
      } else if (!entries.isEmpty() && !follows(page)) {
        fail();
      } else if (local && !pages.holds(page)) {
        succeed();
      } else {
        try {
          page.entries().stream()
              .skip(skipped)
              .limit(limit - entries.size())
              .forEach(entry -> entries.append(entry, page.stampMillis()));
          passed = page.head();
        } catch (MalformedException _) {
          fail();
        }
      }
    }

    /** A search skips old pages that have no entries, and then the anchors must be on one line. */
    private boolean follows(Page page) {
      return page.number() <= passed.number() + 1
          ? page.header().previous().equals(passed.hash())
          : passedFrom.equals(searchedFrom) || passedFrom.equals(Head.NONE);
    }

    private long nextSeq() {
      return fromSeq + entries.size();
    }

    private void succeed() {
      if (local && entries.size() < limit && machine.disk().mayHidePages()) {
        fail();
      } else {
        finish(new Reading.Entries(fromSeq, entries));
      }
    }

    private void fail() {
      if (stage == Stage.CHOOSING
          && poll != null
          && end == null
          && (local || finality.mayBeStolen(log))
          && machine.clock().uptimeMillis() < deadlineMillis) {
        stage = Stage.FETCHING_BRANCHES;
        branches = new DisputedBranches(nextSeq(), limit - entries.size());
        if (local) {
          fetchFromDisk(branches, poll);
        } else {
          branches.fetch(poll, passed, searches, isGenuine);
        }
        return;
      }
      finish(
          new Reading.Unavailable(
              "the nodes within reach do not bear out entry %d, nor that the log ends before it"
                  .formatted(nextSeq()),
              new Reading.Entries(fromSeq, entries),
              branches == null ? List.of() : branches.found()));
    }

    private void failForAuthor() {
      String reason =
          ("a roster was forced, and the seats that were lost may have acknowledged entry %d; the"
                  + " log's author has not shown the others where it ends. Start that node, or see"
                  + " the runbook")
              .formatted(nextSeq());
      finish(new Reading.Unavailable(reason, new Reading.Entries(fromSeq, entries), List.of()));
    }

    private void fetchFromDisk(DisputedBranches unproved, MarkPoll marks) {
      long from = Math.max(passed.number() + 1, pages.shelf().ceiling(log, passed.number() + 1));
      long number = Math.max(pages.shelf().firstMissing(log, from) - 1, 1);
      StoredPage last = pages.get(log, number);
      if (last != null) {
        unproved.fetchOwn(log, last.page().head(), marks.marksOf(number), searches);
      }
    }

    private void finish(Reading reading) {
      stage = Stage.DONE;
      reads.remove(this);
      closePoll();
      done.accept(reading);
    }

    private void closePoll() {
      if (poll != null
          && reads.stream().noneMatch(it -> it.end == null && Objects.equals(it.poll, poll))) {
        polls.close(poll);
      }
    }
  }
}
