package repmesh.core.custody;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Self;
import repmesh.core.log.Header;
import repmesh.core.log.SealedHeader;
import repmesh.core.roster.Reporter;
import repmesh.core.shelf.Vault;

/**
 * Finds how far this disk has a log on more than another's word. A page is stored on its seal, and
 * a thief of the key can seal the past again. So a node vouches only for an unbroken run from the
 * log's start, and for any other page a read must ask the holders, even a local one.
 *
 * <pre>
 * it leads to news that has stood for a while with no fork   checked, and the log is followed
 * the same, but the run is old or has been set back          only if most witnesses have it whole
 * the log is followed, and its author brings the next page   checked at once
 * the node starts, or is out of reach of most seats          no log is followed
 * the log is silent, and more name its end than can be liars checked, unless anyone names another
 * the log has forked                                         only a {@link BranchCheck} goes on
 * </pre>
 */
final class CheckedPages {
  /** Time for nodes to compare the news, and so to prove a fork in it. */
  static final long STANDING_MILLIS = 2_000;

  /** No node has forgotten news that is newer, so none has followed a log across it unseen. */
  private static final long RECENT_MILLIS = 10_000;

  private final Self self;
  private final Vault vault;
  private final IntPredicate hasForked;
  private final Fetcher fetcher;
  private final Inventories inventories;
  private final UnsettledPages unsettled;
  private final Int2ObjectMap<Progress> byLog = new Int2ObjectOpenHashMap<>();
  private boolean reachesAMajority;

  private static final class Progress {
    boolean isFollowed;

    /** A page of the news that the vault led to, or 0; and since when. */
    long reached;

    long reachedMillis;

    /** Most witnesses have said that they have the log up to this page, with no gap. */
    long sharedUpTo;

    /** The last inventory that was compared, and how far the vault went then. */
    @Nullable LogCopies copies;

    long comparedUpTo;

    /** The last inventory that was used to settle pages. */
    @Nullable LogCopies settledBy;
  }

  CheckedPages(
      Self self, Vault vault, Fetcher fetcher, IntPredicate hasForked, Inventories inventories) {
    this.self = self;
    this.fetcher = fetcher;
    this.inventories = inventories;
    this.unsettled = new UnsettledPages(self, vault, hasForked);
    this.vault = vault;
    this.hasForked = hasForked;
    for (Reporter reporter : self.directory().reporters()) {
      int log = reporter.number();
      // A disk from before the note was kept must still show its pages with nobody in reach.
      long passed = vault.hasNotedChecked(log) ? 0 : BranchCheck.passedUpTo(self, vault, log);
      if (passed > 0) {
        vault.noteChecked(log, passed);
      }
    }
  }

  void setReachesAMajority(boolean reaches) {
    reachesAMajority = reaches;
    if (!reaches) {
      byLog.clear();
      unsettled.noteCut();
    }
  }

  UnsettledPages unsettled() {
    return unsettled;
  }

  /** Hears of each page that an author leaves with this node. */
  void witnessed(Header page) {
    int log = page.reporter();
    Progress progress = byLog.get(log);
    if (progress != null
        && progress.isFollowed
        && page.number() == vault.checkedUpTo(log) + 1
        && !hasForked.test(log)) {
      checkUpTo(log, progress, page.number());
    }
  }

  /**
   * For a node that has followed every log to the present.
   *
   * @param liveHead the last page of news, or 0 if the log is silent
   * @param copies what the holders of a silent log have
   */
  @SuppressWarnings("ReferenceEquality")
  void advance(int log, long liveHead, @Nullable LogCopies copies) {
    if (!reachesAMajority || log == self.number()) {
      return;
    }
    Progress progress = byLog.computeIfAbsent(log, _ -> new Progress());
    if (!hasForked.test(log)) {
      holdIfPassedOver(log, progress);
    }
    if (copies != null && copies != progress.settledBy) {
      progress.settledBy = copies;
      settleWhatTheWitnessesName(log, copies);
    }
    if (hasForked.test(log)) {
      return;
    }
    long checked = unsettled.isHeld(log) ? unsettled.settledUpTo(log) : vault.checkedUpTo(log);
    if (progress.isFollowed && checked >= vault.highest(log)) {
      return;
    }
    long whole = vault.wholeUpTo(log);
    long now = self.uptimeMillis();
    if (progress.reached == 0 || whole < progress.reached) {
      progress.reached = whole >= liveHead ? liveHead : 0;
      progress.reachedMillis = now;
    } else if (now - progress.reachedMillis >= self.queueing().stretch(STANDING_MILLIS)) {
      if (progress.sharedUpTo < progress.reached && mayHaveBeenLeapt(log, checked)) {
        askTheWitnesses(log, progress);
      } else {
        // Pages beyond the news are on the word of whoever gave them.
        checkUpTo(log, progress, Math.min(whole, Math.max(progress.reached, liveHead)));
        progress.isFollowed = true;
        progress.reached = 0;
      }
    }
    if (copies != null
        && whole > checked
        && (copies != progress.copies || whole != progress.comparedUpTo)) {
      progress.copies = copies;
      progress.comparedUpTo = whole;
      long shared = copies.nameWhatIsNotIn(vault) ? 0 : Math.min(whole, copies.sharedUpTo(vault));
      progress.sharedUpTo = Math.max(progress.sharedUpTo, shared);
      checkUpTo(log, progress, shared);
    }
  }

  /**
   * No wait settles a forker's pages, but the witnesses can name them while nobody names another.
   */
  private void settleWhatTheWitnessesName(int log, LogCopies copies) {
    if (unsettled.settledUpTo(log) >= vault.checkedUpTo(log) || copies.nameWhatIsNotIn(vault)) {
      return;
    }
    long shared = Math.min(vault.checkedUpTo(log), copies.sharedUpTo(vault));
    IntSet holders = IntOpenHashSet.toSet(copies.holdersUpTo(shared));
    holders.add(self.number());
    if (new LogWitnesses(self.directory(), log, () -> hasForked.test(log), true)
        .areEnough(holders::contains)) {
      unsettled.settle(log, shared);
    }
  }

  /**
   * Nobody compares news that is passed over, so waiting would settle such pages unseen. They stay
   * checked, or a thief could have every witness take back its word for a true page.
   */
  private void holdIfPassedOver(int log, Progress progress) {
    long passedOver = self.setBackOf(log).first() - 1;
    if (!unsettled.isHeld(log)
        && unsettled.settledUpTo(log) < Math.min(passedOver, vault.checkedUpTo(log))
        && progress.sharedUpTo < passedOver) {
      unsettled.hold(log);
      progress.isFollowed = false;
      progress.reached = 0;
    }
  }

  /**
   * News goes on across pages that are too old to matter or are passed over. A thief's news then
   * contradicts nothing that the others hold, though it leads back to another branch. The thief
   * chooses its own stamps, so only that of the last checked page shows how old the others are.
   */
  private boolean mayHaveBeenLeapt(int log, long checked) {
    SealedHeader first = vault.after(log, checked);
    return self.setBackOf(log).first() > checked
        || (first != null
            && first.header().previousStampMillis() < self.nowMillis() - RECENT_MILLIS);
  }

  private void askTheWitnesses(int log, Progress progress) {
    if (inventories.isPolling(log)) {
      return;
    }
    long number = progress.reached;
    inventories.poll(
        log,
        false,
        found -> {
          // Fetching the page that a seat names proves the fork, if it is the truth.
          found
              .namingWhatIsNotIn(vault)
              .forEach(seat -> fetcher.pages(seat, log, found.gapFreeUpTo(seat), 1, _ -> {}));
          IntSet holders = IntOpenHashSet.toSet(found.holdersUpTo(number));
          holders.add(self.number());
          if (new LogWitnesses(self.directory(), log, () -> false).areMost(holders::contains)) {
            progress.sharedUpTo = number;
            progress.reachedMillis =
                found.nameWhatIsNotIn(vault) ? self.uptimeMillis() : progress.reachedMillis;
          } else {
            progress.reached = 0;
          }
        });
  }

  private void checkUpTo(int log, Progress progress, long number) {
    if (unsettled.isHeld(log)
        && Math.min(number, progress.sharedUpTo) >= self.setBackOf(log).first() - 1) {
      unsettled.release(log);
    }
    if (number > vault.checkedUpTo(log)) {
      unsettled.noteMore(log);
      vault.noteChecked(log, number);
    }
  }
}
