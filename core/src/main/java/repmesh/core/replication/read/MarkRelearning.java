package repmesh.core.replication.read;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import repmesh.core.host.Every;
import repmesh.core.log.Head;
import repmesh.core.log.PageStore;
import repmesh.core.log.StoredPage;
import repmesh.core.membership.Membership;
import repmesh.core.replication.LostReceipts;
import repmesh.core.replication.finality.Finality;
import repmesh.core.replication.finality.SavedMark;
import repmesh.core.roster.Reporter;

/** Polls the seats for each log whose mark or receipts this node has lost, or has never had. */
final class MarkRelearning {
  private final Membership membership;
  private final Finality finality;
  private final LostReceipts lost;
  private final MarkPolls polls;
  private final Map<Integer, MarkPoll> asking = new TreeMap<>();
  private final Deque<Integer> unasked = new ArrayDeque<>();

  /** These may be split for good. */
  private final Every forkedLogs = new Every(3 * MarkPolls.TIMEOUT_MILLIS);

  MarkRelearning(Membership membership, Finality finality, LostReceipts lost, MarkPolls polls) {
    this.lost = lost;
    this.membership = membership;
    this.finality = finality;
    this.polls = polls;
  }

  /** Marks are kept under a key's id, so those of a new key begin at what the disk proves. */
  void markFromDisk(PageStore pages, IntFunction<Head> savedFinalHead) {
    for (Reporter author : membership.directory().reporters()) {
      int log = author.number();
      if (finality.mark(log).number() == 0 && (author.retired() || !finality.hasLearnt(log))) {
        Head settled = savedFinalHead.apply(log);
        finality.adopt(log, settled);
        long end = pages.shelf().firstMissing(log, settled.number() + 1) - 1;
        StoredPage last =
            end > settled.number() && !(membership.hasForked(log) && finality.hasLearnt(log))
                ? pages.get(log, end)
                : null;
        if (last != null) {
          finality.resume(log, new SavedMark(last.page().head()));
        }
      }
    }
  }

  /** Finds the logs that are left. */
  void review(long uptimeMillis) {
    if (unasked.isEmpty()) {
      boolean asksOfForks = forkedLogs.isDue(uptimeMillis);
      membership.directory().reporters().stream()
          .map(Reporter::number)
          .filter(log -> isOpen(log) && (asksOfForks || !membership.hasForked(log)))
          .forEach(unasked::add);
    }
  }

  void tick() {
    asking.values().removeIf(this::settle);
    while (!unasked.isEmpty() && polls.hasBudget()) {
      int log = unasked.remove();
      if (isOpen(log) && !asking.containsKey(log)) {
        asking.put(log, polls.open(MarkPolls.Purpose.RELEARNING, log, Head.NONE, () -> {}));
      }
    }
  }

  /** The logs of which others have marked more. */
  List<Integer> lagging() {
    return asking.values().stream().filter(MarkPoll::showsMore).map(MarkPoll::log).toList();
  }

  private boolean isOpen(int log) {
    return !finality.hasLearnt(log) || (lost.of(log) && !membership.hasForked(log));
  }

  /** Tells whether the poll is over. */
  private boolean settle(MarkPoll poll) {
    int log = poll.log();
    boolean isLate = poll.ageMillis() >= MarkPolls.TIMEOUT_MILLIS;
    if (!finality.hasLearnt(log) && (isLate || !poll.showsMore()) && poll.leavesNoOtherLine()) {
      finality.learn(log);
    }
    boolean makesGood = lost.of(log) && (poll.end() != Long.MAX_VALUE || poll.isUnanimous());
    if (makesGood) {
      finality.syncMarks(() -> lost.madeGood(log));
    }
    boolean isOver = isLate || makesGood || !isOpen(log);
    if (isOver) {
      polls.close(poll);
    }
    return isOver;
  }
}
