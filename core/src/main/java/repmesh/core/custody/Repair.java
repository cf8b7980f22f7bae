package repmesh.core.custody;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import repmesh.core.custody.MissingRange.Span;
import repmesh.core.host.Every;
import repmesh.core.host.Self;
import repmesh.core.log.Header;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Reporter;
import repmesh.core.shelf.Vault;
import repmesh.core.wire.Message.AskInventory;
import repmesh.core.wire.Message.Inventory;

/**
 * Fills the gaps in the logs that this node keeps whole: its own, those it witnesses, those of
 * which it is a {@link Volunteer}, and those for which it has stood in for a while. It does the
 * same within its {@link KeptPages}. So a lost disk or a lost node costs no copy for long. It also
 * tells when that is done, since only then may the next disk be replaced.
 */
public final class Repair {
  /** How long a witness is away before the next in line takes over its history. */
  private static final long TAKE_OVER_MILLIS = 60_000;

  private final Self self;
  private final Vault vault;
  private final Fetcher fetcher;
  private final Witness witness;
  private final IntFunction<Header> heads;

  /** Until the node has followed every log to the present, the heads are not the ends. */
  private final BooleanSupplier hasAllHeads;

  private final BooleanSupplier isInTouch;
  private boolean hadAllHeads;

  private final Inventories inventories;

  /** Apart from those of a log's repair, which may be under way at the same time. */
  private final Inventories inventoriesToCheck;

  private final Backfill backfill;
  private final Every review = new Every(LogRepair.REVIEW_MILLIS);
  private final Every verify = new Every(200);
  private final Int2LongMap linkedAtMillis = new Int2LongOpenHashMap();
  private final Int2LongMap highestKept = new Int2LongOpenHashMap();

  private final Map<Integer, LogRepair> repairs = new TreeMap<>();
  private final Map<Integer, BranchCheck> branchChecks = new TreeMap<>();

  /**
   * The logs that it is first in line or a volunteer for. Any author can make it a stand-in, so not
   * those.
   */
  private final IntSet owed = new IntLinkedOpenHashSet();

  private final KeptPages kept;
  private final CheckedPages checked;
  private final Handover handover;
  private final Volunteer volunteer;

  /** The logs of which it had kept pages when it started, until it has all those again. */
  private final Map<Integer, RestoreCheck> toRestore = new TreeMap<>();

  /** The directory from which {@link #owed} follows, or null if this node has been out of touch. */
  private @Nullable Directory reviewed;

  private boolean isRecovered = true;
  private IntPredicate isPassedOver = _ -> false;

  /** {@code heads} gives the last page heard of a log, or its origin. */
  public Repair(
      Self self,
      Vault vault,
      Fetcher fetcher,
      Witness witness,
      IntFunction<Header> heads,
      BooleanSupplier isInTouch,
      BooleanSupplier hasAllHeads) {
    this.self = self;
    this.vault = vault;
    this.fetcher = fetcher;
    this.witness = witness;
    this.heads = heads;
    this.isInTouch = isInTouch;
    this.hasAllHeads = hasAllHeads;
    var age = new MeshAge(self, vault);
    this.inventories = new Inventories(self, vault, age);
    this.inventoriesToCheck = new Inventories(self, vault, age);
    this.backfill = new Backfill(self, vault, fetcher, new HistoryBudget(self, age));
    linkedAtMillis.defaultReturnValue(self.uptimeMillis());
    this.kept = new KeptPages(self, vault);
    witness.waitForListOf(kept);
    this.checked = new CheckedPages(self, vault, fetcher, witness::hasForked, inventoriesToCheck);
    this.handover = new Handover(self, vault, fetcher, kept);
    this.volunteer = new Volunteer(self);
    for (int log : kept.logs()) {
      toRestore.put(log, new RestoreCheck(self, vault, fetcher, log, requireNonNull(kept.of(log))));
    }
  }

  /** Logs of others that it fetches no page of. It is asked at each review. */
  public void passOver(IntPredicate logs) {
    isPassedOver = logs;
  }

  /** Hears of each page that an author leaves with this node. */
  public void witnessed(Header page) {
    kept.add(page);
    checked.witnessed(page);
  }

  /** Call it before each tick and each page. A node that was away may have missed the true ones. */
  public void setReachesAMajority(boolean reaches) {
    checked.setReachesAMajority(reaches);
  }

  /** Most seats have answered questions that were asked at that uptime or later. */
  public void reachedAMajority(long askedMillis) {
    if (reviewed != null && hadAllHeads) {
      checked.unsettled().advance(askedMillis);
    }
  }

  /** A local read puts any later page to the holders, even one that is checked. */
  public long settledUpTo(int log) {
    return checked.unsettled().settledUpTo(log);
  }

  /** See {@link Author.KeeperListener}. */
  public void given(IntList keepers, long number, Runnable onceListed) {
    kept.give(keepers, number, onceListed);
  }

  /** Call it again whenever the witnesses may have changed. */
  public void forked(int log) {
    if (branchChecks.containsKey(log) || kept.isInTheRoster(log)) {
      branchCheckOf(log).noteFork();
    }
  }

  public void askInventory(int peer, AskInventory ask) {
    inventories.serve(peer, ask);
  }

  public void inventory(int peer, Inventory inventory) {
    inventories.take(peer, inventory);
    inventoriesToCheck.take(peer, inventory);
  }

  /**
   * Whether this node has found the end of its own log. Until it has, the seats that it cannot
   * reach could be all that hold its last pages, so it is not repaired, and warns of that log.
   */
  public void setRecovered(boolean recovered) {
    if (recovered && !isRecovered) {
      unverify();
    }
    isRecovered = recovered;
  }

  public void tick() {
    if (!canWork()) {
      unverify();
      return;
    }
    if (hasAllHeads.getAsBoolean() && !hadAllHeads) {
      unverify();
    }
    hadAllHeads = hasAllHeads.getAsBoolean();
    if (review.isDue(self.uptimeMillis()) || !hasReviewedTheRoster()) {
      review();
    }
    inventories.tick();
    inventoriesToCheck.tick();
    backfill.tick();
    if (verify.isDue(self.uptimeMillis())) {
      owed.forEach(this::verify);
      toRestore.entrySet().removeIf(it -> isRestored(it.getKey(), it.getValue()));
      if (isRecovered && repairOf(self.number()).isRepaired()) {
        handover.advance();
      }
    }
  }

  /** For when no news waits. Returns the uptime at which there is more to do. */
  public long pollWhileIdle() {
    return reviewed == null ? Long.MAX_VALUE : backfill.poll();
  }

  public RepairStatus status() {
    boolean isChecked = hasReviewedTheRoster() && canWork() && hadAllHeads;
    boolean lacksOnlyItsEnd =
        !isRecovered && isChecked && owed.intStream().allMatch(this::isRepaired);
    int logsLeft =
        (int)
            owed.intStream()
                .filter(log -> !isRepaired(log) || (!isRecovered && log == self.number()))
                .count();
    var shortOfCopies = new ArrayList<Integer>();
    owed.intStream()
        .filter(log ->
            repairOf(log).isShortOfCopies()
                || branchCheckOf(log).isInDoubt()
                || (log == self.number()
                    && (lacksOnlyItsEnd || handover.isDue() || reachesTooFewDisks())))
        .forEach(shortOfCopies::add);
    for (var entry : toRestore.entrySet()) {
      int log = entry.getKey();
      RestoreCheck check = entry.getValue();
      LogRepair repair = owed.contains(log) ? null : repairs.get(log);
      logsLeft += repair == null || (repair.isRepaired() && check.hasEnded()) ? 0 : 1;
      if (repair != null && (repair.isShortOfCopies() || check.isContested())) {
        shortOfCopies.add(log);
      }
    }
    return new RepairStatus(isChecked && isRecovered && logsLeft == 0, logsLeft, shortOfCopies);
  }

  /** A node that is out of touch takes no inventory, but its links may show what one would find. */
  private boolean reachesTooFewDisks() {
    if (isInTouch.getAsBoolean() || vault.highest(self.number()) == 0) {
      return false;
    }
    long linked =
        self.directory().reporters().stream()
            .filter(it -> it.number() != self.number() && self.isLinked(it.number()))
            .count();
    return 1 + linked < Round.COPIES;
  }

  private void verify(int log) {
    LogRepair repair = repairOf(log);
    repair.verify();
    if (repair.isRepaired()) {
      branchCheckOf(log).advance(repair.copiesAtEnd());
    }
    repair.setCheckingBranches(!branchCheckOf(log).hasEnded());
    if (hadAllHeads) {
      Header head = heads.apply(log);
      checked.advance(log, isSilent(head) ? 0 : head.number(), repair.copiesAtEnd());
    }
  }

  private boolean isRestored(int log, RestoreCheck check) {
    LogRepair repair = repairs.get(log);
    if (repair == null) {
      return false;
    }
    repair.verify();
    if (!hadAllHeads || !repair.isRepaired()) {
      return false;
    }
    check.advance();
    return check.hasEnded()
        && !check.isContested()
        && !repair.hasGap()
        && !repair.isShortOfCopies();
  }

  private boolean isRepaired(int log) {
    return repairOf(log).isRepaired() && branchCheckOf(log).hasEnded();
  }

  private void unverify() {
    if (reviewed != null) {
      reviewed = null;
      repairs.values().forEach(LogRepair::unverify);
    }
  }

  private boolean canWork() {
    return isInTouch.getAsBoolean() && self.disk().failure() == null;
  }

  /** New guests can wait for the next review, or a liar could have one made at every tick. */
  @SuppressWarnings("ReferenceEquality")
  private boolean hasReviewedTheRoster() {
    return reviewed != null && reviewed.witnessGroups() == self.directory().witnessGroups();
  }

  private void review() {
    long now = self.uptimeMillis();
    reviewed = self.directory();
    int cell = self.witnessGroup();
    Cells cells = reviewed.witnessGroups();
    cells
        .members(cell)
        .intStream()
        .filter(self::isLinked)
        .forEach(member -> linkedAtMillis.put(member, now));
    owed.clear();
    volunteer.noteRoster();
    for (Reporter reporter : reviewed.reporters()) {
      int log = reporter.number();
      boolean isOwed =
          log == self.number()
              || (hadAllHeads && volunteer.keeps(reporter, heads, this::isSilent))
              || cells.firstInLine(
                      cell, log, member -> now - linkedAtMillis.get(member) < TAKE_OVER_MILLIS)
                  == self.number();
      Span pages =
          isOwed || witness.servedMillis(log) > TAKE_OVER_MILLIS ? LogRepair.ALL : keptOf(log);
      if (pages != null && (log == self.number() || !isPassedOver.test(log))) {
        if (isOwed) {
          owed.add(log);
          branchCheckOf(log);
        }
        // A forker's news may be of a branch that nobody holds, so only the holders tell its end.
        Header head = witness.isBarred(log) ? Header.origin(log) : heads.apply(log);
        if (head.number() > vault.highest(log)) {
          witness.sealFromNews(log);
        }
        repairOf(log).keep(pages, log != self.number() && kept.isInTheRoster(log));
        repairOf(log).review(head, isSilent(head));
      } else if (repairs.containsKey(log)) {
        repairs.remove(log).stop();
      }
    }
  }

  /**
   * The list reaches far past the last page that came, and only a node that may have lost that page
   * needs the rest. Or one slow receipt would have a stand-in fetch every new page for minutes.
   */
  private @Nullable Span keptOf(int log) {
    Span span = kept.of(log);
    if (span == null || toRestore.containsKey(log)) {
      return span;
    }
    long last = highestKept.mergeLong(log, vault.highest(log), Math::max);
    return new Span(span.from(), Math.clamp(last, span.from(), Math.max(span.from(), span.to())));
  }

  /** In a slow mesh every log is late, and an inventory of each would open a link to every seat. */
  private boolean isSilent(Header head) {
    long patienceMillis =
        self.queueing().stretch(Fetcher.SILENCE_MILLIS) + self.queueing().slowPeerMillis();
    return head.stampMillis() < self.nowMillis() - patienceMillis;
  }

  private BranchCheck branchCheckOf(int log) {
    return branchChecks.computeIfAbsent(
        log,
        _ -> new BranchCheck(self, vault, fetcher, witness::hasForked, log, kept.of(log) != null));
  }

  private LogRepair repairOf(int log) {
    return repairs.computeIfAbsent(
        log, _ -> new LogRepair(self, vault, inventories, backfill, witness::isBarred, log));
  }
}
