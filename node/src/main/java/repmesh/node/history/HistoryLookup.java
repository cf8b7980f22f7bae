package repmesh.node.history;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import repmesh.core.decision.state.Block;
import repmesh.core.decision.state.State;
import repmesh.core.explain.PastState;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Rules;
import repmesh.core.status.Condition;
import repmesh.node.history.HistoryRecord.Became;
import repmesh.node.history.HistoryRecord.Decided;
import repmesh.node.history.HistoryRecord.Listed;
import repmesh.node.history.HistoryRecord.Watched;

/** Finds in the files what held for one prefix at one time. */
final class HistoryLookup {
  /** A start with a wrong clock, or one that fails, can leave files between those that matter. */
  private static final int FILES_TRIED = 3;

  private final Prefix asked;
  private final long atMillis;
  private final Map<Prefix, Decided> decided = new TreeMap<>();
  private final Set<PastState.Rule> listed = new TreeSet<>(PastState.Rule.ORDER);
  private final TreeSet<Integer> watchedLengths = new TreeSet<>();
  private Condition condition = Condition.SYNCING;

  /** Blocks that were recorded later, and had begun by then. */
  private final Map<Prefix, Decided> learnt = new TreeMap<>();

  private final Map<Prefix, Decided> unsure = new TreeMap<>();
  private Condition laterCondition = Condition.SYNCING;
  private long nextFreshMillis = Long.MAX_VALUE;
  private Rules rules;

  private HistoryLookup(Prefix asked, long atMillis, Rules rules) {
    this.asked = asked;
    this.atMillis = atMillis;
    this.rules = rules;
  }

  /** {@code rules} are those to assume for a time that no file covers. */
  static PastState find(Path folder, Prefix asked, long atMillis, Rules rules) throws IOException {
    List<HistoryFile> files = HistoryFile.allIn(folder);
    int later = (int) files.stream().filter(file -> file.startMillis() <= atMillis).count();
    var best = new HistoryLookup(asked, atMillis, rules);
    for (int i = later - 1; i >= Math.max(0, later - FILES_TRIED) && !best.wasFresh(); i--) {
      var lookup = new HistoryLookup(asked, atMillis, rules);
      HistoryFile.Extent extent = files.get(i).read(lookup::take, lookup::hasEnough);
      if (extent.untilMillis() > atMillis) {
        best = lookup;
        best.rules = extent.rules();
      }
    }
    for (int i = later; i < Math.min(files.size(), later + FILES_TRIED); i++) {
      if (!best.hasEnough(files.get(i).startMillis())) {
        best.takeLater(new Became(files.get(i).startMillis(), Condition.SYNCING));
        var _ = files.get(i).read(best::takeLater, best::hasEnough);
      }
    }
    return best.state();
  }

  private boolean wasFresh() {
    return condition == Condition.FRESH;
  }

  /** A node has recorded all the blocks, and renewed them, soon after it is fresh. */
  private boolean hasEnough(long coveredMillis) {
    return coveredMillis - Timing.PROMISE_MILLIS > (wasFresh() ? atMillis : nextFreshMillis);
  }

  private void take(HistoryRecord record) {
    if (record.atMillis() > atMillis) {
      takeLater(record);
      return;
    }
    switch (record) {
      case Became became -> {
        condition = became.condition();
        laterCondition = condition;
      }
      case Decided next when next.prefix().contains(asked) -> decided.put(next.prefix(), next);
      case Listed next when !next.isInForce() -> listed.remove(next.rule());
      case Listed next when next.rule().network().overlaps(asked) -> listed.add(next.rule());
      case Watched next when next.v6() == asked.v6() && next.length() < asked.length() -> {
        if (next.isAny()) {
          watchedLengths.add(next.length());
        } else {
          watchedLengths.remove(next.length());
        }
      }
      case Decided _, Listed _, Watched _ -> {}
    }
  }

  /** A node that is not fresh may show a block whose lift it has yet to hear of. */
  private void takeLater(HistoryRecord record) {
    if (record instanceof Became(long millis, Condition next)) {
      laterCondition = next;
      if (next == Condition.FRESH) {
        nextFreshMillis = Math.min(nextFreshMillis, millis);
      } else {
        unsure.clear();
      }
    } else if (record instanceof Decided next && next.prefix().contains(asked)) {
      unsure.remove(next.prefix());
      if (next.state() == State.BLOCK && heldThen(next.block())) {
        unsure.put(next.prefix(), next);
      }
    }
    if (laterCondition == Condition.FRESH && !unsure.isEmpty()) {
      unsure.forEach(learnt::putIfAbsent);
      unsure.clear();
    }
  }

  private boolean heldThen(@Nullable Block block) {
    return block != null && block.sinceMillis() <= atMillis && atMillis < block.untilMillis();
  }

  private PastState state() {
    if (condition == Condition.SYNCING) {
      // What held before a pause may have ended in it, even if it holds again after it.
      decided.values().stream()
          .filter(it -> it.state() == State.BLOCK)
          .forEach(it -> learnt.remove(it.prefix()));
      decided.clear();
      listed.clear();
    }
    learnt.forEach((prefix, later) -> {
      Decided then = decided.get(prefix);
      // An allow or a pause that a stale node had not heard of may have overridden the block.
      boolean isBetter =
          (then != null && then.state() == State.BLOCK)
              ? !heldThen(then.block())
              : condition == Condition.SYNCING;
      if (isBetter) {
        decided.put(prefix, later);
      }
    });
    return new PastState(
        atMillis,
        condition,
        rules,
        decided.values().stream()
            .filter(it -> it.state() != State.NONE)
            .map(it -> new PastState.Enforced(it.prefix(), it.state(), it.block()))
            .toList(),
        List.copyOf(listed),
        watchedLengths.stream().map(asked::widenedTo).toList());
  }
}
