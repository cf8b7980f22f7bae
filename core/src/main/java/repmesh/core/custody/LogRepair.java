package repmesh.core.custody;

import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.Hash;
import repmesh.core.custody.MissingRange.Limit;
import repmesh.core.custody.MissingRange.Span;
import repmesh.core.host.Self;
import repmesh.core.log.Header;
import repmesh.core.log.Page;
import repmesh.core.shelf.Vault;
import repmesh.core.wire.Message.Holding;

/**
 * The repair of one log: what is missing here, whom to ask, and when to say that it is done.
 *
 * <pre>
 * unverified  the end is known, and no page is missing                  repaired
 * unverified  every seat was asked, and what is missing is not to be had  repaired, short of copies
 * repaired    pages that are vouched for stay missing for a review        unverified
 * repaired    the node was not fresh, or the log's key has been retired   unverified
 * </pre>
 *
 * <p>The news tells where a live log ends, so one without gaps takes no message to verify. A few
 * new pages that are missing are asked of their author. Anything else takes an inventory.
 *
 * <p>Of a forker's log, only pages that are vouched for are fetched. They include what was
 * acknowledged before the fork, and since no honest witness takes more, nothing new.
 */
final class LogRepair {
  static final long REVIEW_MILLIS = 2_000;
  static final Span ALL = new Span(1, Long.MAX_VALUE);

  /**
   * The longest that pages which too few vouch for keep a log unverified while they keep coming,
   * and those for which only witnesses vouch at all. Liars can make up history for ever.
   */
  static final long PATIENCE_MILLIS = 3_600_000;

  /** After this, silent seats of an earlier roster are warned of and no longer waited for. */
  private static final long EARLIER_SEATS_MILLIS = 20_000;

  private static final long LEAST_AUDIT_MILLIS = 10_000;

  /** An inventory opens links, so a larger mesh takes them more seldom: 10 minutes at 3,000. */
  private static final long AUDIT_MILLIS_PER_SEAT = 200;

  /** A new inventory forgets what each source has denied, so it must leave time to ask them. */
  private static final long POLL_WHILE_FETCHING_MILLIS = 600_000;

  /** A holder that has just missed one page counts as none, so one poll proves little. */
  private static final int POLLS_TO_WARN = 2;

  private final Self self;
  private final Vault vault;
  private final Inventories inventories;
  private final Backfill backfill;
  private final IntPredicate isBarred;
  private final int log;
  private final long patientUntilMillis;
  private final long mayDialAllMillis;
  private final List<MissingRange> ranges = new ArrayList<>();
  private @Nullable MissingRange atAuthor;
  private @Nullable LogCopies copies;

  /** The pages that this node should hold. Only a keeper's are not all. */
  private Span kept = ALL;

  private boolean isWitness;

  private boolean isRepaired;
  private int unfinishedSyncs;
  private boolean wasRepaired;
  private boolean isRetired;
  private boolean isCheckingBranches;
  private boolean isSilent;

  /** The last page heard of, at the last review and at the one before. */
  private long heard = -1;

  private long heardStampMillis;

  /** The seats of an earlier roster have not said where the log ends, and patience has run out. */
  private boolean isEndDoubted;

  /** Too few offer some pages of a forker for them to be fetched, yet they may be honest. */
  private boolean refusesPages;

  private long doubtEndFromMillis = Long.MAX_VALUE;

  /** Later pages than this may be on their way. */
  private long due;

  /** A page up to this that is missing has been so for a review, and its author did not give it. */
  private long overdue;

  /** The value of {@link #heard} at which enough nodes said where the silent log ends. */
  private long endCheckedAt = -1;

  /** The last inventory was asked about the pages up to this. */
  private long polledUpTo;

  /** In that inventory, enough seats said that they have archived the pages up to this. */
  private long saidArchived;

  /** See {@link LogCopies#onceArchivedUpTo}. */
  private long onceArchived;

  /** How long this log has waited on the word of its witnesses alone, in all. */
  private long waitedOnWitnessesMillis;

  /** Inventories in a row, while unverified, that asked every seat and found the log's end. */
  private int fullPolls;

  private long reviewedMillis;
  private int reviewsWithVouchedMissing;
  private int pollsShortOfCopies;
  private long polledMillis;
  private long pollRestMillis;
  private long polledAllMillis = Long.MIN_VALUE / 2;

  LogRepair(
      Self self,
      Vault vault,
      Inventories inventories,
      Backfill backfill,
      IntPredicate isBarred,
      int log) {
    this.self = self;
    this.vault = vault;
    this.inventories = inventories;
    this.backfill = backfill;
    this.isBarred = isBarred;
    this.log = log;
    this.polledMillis = self.uptimeMillis();
    this.mayDialAllMillis = polledMillis + self.diallingMillis();
    this.patientUntilMillis = polledMillis + PATIENCE_MILLIS;
  }

  /** Call it before each review. */
  void keep(Span pages, boolean asWitness) {
    isWitness = asWitness;
    if (pages.from() < kept.from()) {
      unverify();
    }
    kept = pages;
  }

  /** Only once a power loss would no longer take the pages away again. */
  boolean isRepaired() {
    return isRepaired && unfinishedSyncs == 0;
  }

  boolean isShortOfCopies() {
    return isEndDoubted
        || refusesPages
        || pollsShortOfCopies == POLLS_TO_WARN
        || (!believesWitnesses() && ranges.stream().anyMatch(this::isOnlyWitnessed));
  }

  boolean hasGap() {
    return lacksUpTo(end());
  }

  /** Null unless the log is silent, and enough nodes have since said what they hold of it. */
  @Nullable LogCopies copiesAtEnd() {
    boolean isOfSilence = isSilent && polledUpTo == Long.MAX_VALUE;
    return isOfSilence && copies != null && copies.enoughAnswered() ? copies : null;
  }

  /** Whether a {@link BranchCheck} waits for {@link #copiesAtEnd}. */
  void setCheckingBranches(boolean checking) {
    isCheckingBranches = checking;
  }

  /** Forgets what was known, since pages may have been sealed that this node did not hear of. */
  void unverify() {
    stop();
    isRepaired = false;
    copies = null;
    heard = -1;
    endCheckedAt = -1;
    fullPolls = 0;
    doubtEndFromMillis = Long.MAX_VALUE;
    waitedOnWitnessesMillis = 0;
    pollRestMillis = 0;
  }

  void stop() {
    inventories.cancel(log);
    ranges.forEach(MissingRange::cancel);
    ranges.clear();
    askAuthorFor(null);
  }

  /** {@code head} is the last page heard of. If the log is silent, it may go further. */
  void review(Header head, boolean silent) {
    if (!isRetired && self.directory().get(log).retired()) {
      // It may have sealed pages whose news never came.
      isRetired = true;
      unverify();
    }
    // Where a log ends does not matter once it has gone past the pages that are kept.
    long last = Math.min(head.number(), kept.to());
    isSilent = (silent || isRetired || isBarred.test(log)) && last < kept.to();
    // Only a log that was whole gets a review's time for new pages to arrive.
    due = isRepaired ? heard : last;
    heard = last;
    heardStampMillis = head.stampMillis();
    isEndDoubted &= isSilent;
    noteNewGap();
    if (isBarred.test(log)) {
      askAuthorFor(null);
      ranges.forEach(this::restrictForFork);
    }
    ranges.forEach(range -> range.trim(vault));
    if (ranges.stream().anyMatch(this::isOnlyWitnessed)) {
      waitedOnWitnessesMillis += self.uptimeMillis() - reviewedMillis;
    }
    reviewedMillis = self.uptimeMillis();
    boolean lacksVouchedPages = ranges.stream().anyMatch(this::isToBeHad);
    reviewsWithVouchedMissing = lacksVouchedPages ? reviewsWithVouchedMissing + 1 : 0;
    isRepaired &= reviewsWithVouchedMissing < 2;
    verify();
    if (!inventories.isPolling(log)) {
      pollIfDue();
    }
    overdue = end();
  }

  /** Says that the log is repaired if it now is. */
  void verify() {
    countAsACopyIfArchived();
    if (isRepaired || heard < 0 || !(isEndKnown() || hasPolledEnough())) {
      return;
    }
    ranges.forEach(range -> range.trim(vault));
    if (ranges.stream().anyMatch(this::isWorthWaitingFor)) {
      return;
    }
    boolean hasGap = lacksUpTo(end());
    if (hasGap && !hasPolledEnough() && !hasAskedEveryoneForTheGaps()) {
      return;
    }
    isRepaired = true;
    fullPolls = 0;
    unfinishedSyncs++;
    self.disk().syncSoon(() -> unfinishedSyncs--);
    wasRepaired = true;
    boolean leavesPages = hasGap || ranges.stream().anyMatch(this::isBeingFetched);
    if (leavesPages && copies != null && areTooFew(copies)) {
      pollsShortOfCopies = POLLS_TO_WARN;
    }
  }

  /**
   * Where those that have archived are too few to prove it, a witness that has all that any seat
   * gives counts as a copy on their word. It goes on looking for the rest.
   */
  private void countAsACopyIfArchived() {
    if (isWitness
        && copies != null
        && (saidArchived > vault.gapFreeUpTo(log) || onceArchived > vault.copyUpTo(log))
        && copies.enoughAnswered()
        && copies.allWereAsked()) {
      ranges.forEach(range -> range.trim(vault));
      if (ranges.stream().noneMatch(this::isBeingFetched)) {
        vault.noteSaidArchived(log, saidArchived);
        if (onceArchived > vault.copyUpTo(log)) {
          vault.noteOnceArchived(log, onceArchived);
        }
      }
    }
  }

  private void noteNewGap() {
    long from = firstMissing(overdue + 1);
    long end = end();
    if (from > end) {
      askAuthorFor(null);
    } else if (isSilent || log == self.number() || end - from >= Vault.MAX_RUN_PAGES) {
      overdue = end;
    } else {
      var all = Int2ObjectMaps.singleton(log, new Holding(log, from, 0, end, Hash.NONE));
      askAuthorFor(new MissingRange(log, from, end, 1, false, all));
    }
  }

  private void askAuthorFor(@Nullable MissingRange range) {
    if (atAuthor != null) {
      atAuthor.cancel();
    }
    atAuthor = range;
    if (range != null) {
      backfill.add(range);
    }
  }

  private void pollIfDue() {
    long now = self.uptimeMillis();
    long auditMillis =
        Math.max(LEAST_AUDIT_MILLIS, AUDIT_MILLIS_PER_SEAT * self.roster().seatCount());
    boolean hasGap = lacksUpTo(overdue);
    boolean lacksAnswers = isCheckingBranches && isSilent && copiesAtEnd() == null;
    boolean hasDoubt =
        hasGap
            || lacksAnswers
            || !isEndKnown()
            || isEndDoubted
            || pollsShortOfCopies > 0
            || !ranges.stream().allMatch(MissingRange::isDone);
    pollRestMillis = hasDoubt ? pollRestMillis : 0;
    // An author counts the copies of its log. While it is silent, its witnesses do.
    boolean isAudited = isSilent || log == self.number();
    long restMillis =
        ranges.stream().anyMatch(this::isBeingFetched)
            ? POLL_WHILE_FETCHING_MILLIS
            : hasDoubt ? pollRestMillis : isAudited ? auditMillis : Long.MAX_VALUE;
    // A seat that has never been heard may only be starting.
    if (now - polledMillis - 4 * self.queueing().backoffMillis() < restMillis
        || (heard == 0 && now < mayDialAllMillis)) {
      return;
    }
    boolean asksAgain = pollRestMillis > 0;
    // A log that has no news may be at none of its witnesses, if they are new. And an author that
    // lies can make a gap at any time, which must not have every seat asked each time.
    boolean everySeat =
        isRepaired
            ? asksAgain
                && (hasGap || isEndDoubted || lacksAnswers)
                && now - polledAllMillis >= auditMillis
            : asksAgain || (!wasRepaired && (heard == 0 || isRetired));
    polledAllMillis = everySeat ? now : polledAllMillis;
    polledMillis = now;
    pollRestMillis = hasDoubt ? Math.clamp(2 * pollRestMillis, REVIEW_MILLIS / 2, auditMillis) : 0;
    long heardThen = heard;
    long upTo = isSilent ? Long.MAX_VALUE : Math.max(heard, end());
    inventories.poll(log, everySeat, found -> take(found, heardThen, upTo));
  }

  private void take(LogCopies found, long heardThen, long upTo) {
    ranges.forEach(MissingRange::cancel);
    ranges.clear();
    refusesPages = false;
    copies = found;
    vault.noteArchived(log, found.archivedUpTo());
    saidArchived = found.saidArchivedUpTo();
    onceArchived = found.onceArchivedUpTo(vault);
    polledUpTo = upTo;
    if (found.enoughAnswered()) {
      checkEnd(found, heardThen);
    }
    boolean isFull = found.enoughAnswered() && found.allWereAsked() && endCheckedAt == heardThen;
    fullPolls = isFull && !isRepaired ? fullPolls + 1 : 0;
    pollsShortOfCopies = areTooFew(found) ? Math.min(POLLS_TO_WARN, pollsShortOfCopies + 1) : 0;
    for (MissingRange range : found.ranges(Math.min(upTo, kept.to()))) {
      range.startAt(kept.from());
      range.trim(vault);
      // Liars may be most of the witnesses. A disk that has lost nothing has no history to fetch.
      if (!found.isSurelyHeldUpTo(range.to())) {
        range.limitTo(wasRepaired ? Limit.INTAKE : Limit.HISTORY);
      }
      if (isBarred.test(log)) {
        restrictForFork(range);
      }
      ranges.add(range);
      backfill.add(range);
    }
  }

  /** A forker is no source, since it would hand out another branch under the same numbers. */
  private void restrictForFork(MissingRange range) {
    range.dropSources(isBarred);
    if (range.limit() == Limit.INTAKE) {
      range.trim(vault);
      refusesPages |= !range.isDone();
      range.cancel();
    }
  }

  /** Liars can be most of an earlier roster, so its seats are not waited for for long. */
  private void checkEnd(LogCopies found, long heardThen) {
    Page last = isSilent ? vault.get(log, vault.highest(log)) : null;
    long stampMillis = Math.max(heardStampMillis, last == null ? 0 : last.header().stampMillis());
    if (!isSilent || !found.mayMissPagesAfter(stampMillis)) {
      endCheckedAt = heardThen;
      isEndDoubted = false;
    } else if (found.allWereAsked() && !isRepaired) {
      doubtEndFromMillis = Math.min(doubtEndFromMillis, self.uptimeMillis() + EARLIER_SEATS_MILLIS);
      if (self.uptimeMillis() >= doubtEndFromMillis) {
        endCheckedAt = heardThen;
        isEndDoubted = true;
      }
    }
  }

  /** Goes by pages that are known to exist, or a liar could raise the alarm with a claim. */
  private boolean areTooFew(LogCopies found) {
    long end = isSilent ? end() : due;
    long accountedFor = Math.max(found.vouchedUpTo(), vault.onceArchived(log));
    return found.copiedUpTo(Round.COPIES, vault) < end
        || (isRepaired && firstMissing(accountedFor + 1) <= end);
  }

  private boolean isWorthWaitingFor(MissingRange range) {
    boolean isPatient = !wasRepaired && self.uptimeMillis() < patientUntilMillis;
    boolean isBelieved =
        range.isVouchedFor() && (range.limit() == Limit.NONE || believesWitnesses());
    return (isBeingFetched(range) && (isBelieved || isPatient)) || isToBeHad(range);
  }

  private boolean believesWitnesses() {
    return waitedOnWitnessesMillis < PATIENCE_MILLIS;
  }

  /** Whether its pages are vouched for and missing, and all who still offer them could be liars. */
  private boolean isOnlyWitnessed(MissingRange range) {
    return copies != null
        && range.isVouchedFor()
        && !range.isDone()
        && (range.limit() != Limit.NONE || !copies.outnumberLiars(range.sources()::contains));
  }

  private boolean isBeingFetched(MissingRange range) {
    return range.sources().intStream().anyMatch(backfill::isResponsive);
  }

  private boolean isToBeHad(MissingRange range) {
    return copies != null
        && range.isVouchedFor()
        && !range.isDone()
        && (!isOnlyWitnessed(range)
            || (believesWitnesses()
                && (copies.outnumberLiars(range.sources()::contains)
                    || copies.areMostWitnesses(range.sources()::contains))));
  }

  private boolean hasAskedEveryoneForTheGaps() {
    return copies != null
        && copies.enoughAnswered()
        && copies.allWereAsked()
        && (polledUpTo >= end() || firstMissing(polledUpTo + 1) > end());
  }

  /**
   * A lying author can move the end and leave a gap during every inventory, but what it seals after
   * a full one is no copy that this disk lost. A log that can still become whole gets a second.
   */
  private boolean hasPolledEnough() {
    return fullPolls >= (lacksUpTo(endCheckedAt) ? 1 : 2);
  }

  private boolean isEndKnown() {
    return !isSilent || endCheckedAt == heard;
  }

  private boolean lacksUpTo(long number) {
    return firstMissing(1) <= number;
  }

  private long firstMissing(long from) {
    return vault.firstMissing(log, Math.max(from, kept.from()));
  }

  /** The highest page that is known to exist, and that should be here by now. */
  private long end() {
    return Math.min(kept.to(), Math.max(due, vault.highest(log)));
  }
}
