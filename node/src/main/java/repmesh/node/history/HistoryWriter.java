package repmesh.node.history;

import static repmesh.core.host.Timing.NEVER;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.decision.state.Block;
import repmesh.core.decision.state.State;
import repmesh.core.explain.PastState;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Rules;
import repmesh.core.status.Condition;
import repmesh.core.table.CompactMap;
import repmesh.node.crypto.NodeSalt;
import repmesh.node.history.HistoryRecord.Became;
import repmesh.node.history.HistoryRecord.Decided;
import repmesh.node.history.HistoryRecord.Listed;
import repmesh.node.history.HistoryRecord.Watched;

/** Turns changes into files that can each be read alone, and deletes the oldest. For one thread. */
final class HistoryWriter {
  static final long DAY_MILLIS = 86_400_000;
  static final long KEPT_MILLIS = 90 * DAY_MILLIS;
  static final long MAX_BYTES = 4L << 30;
  private static final long LEAST_FILE_BYTES = 4 << 20;

  /** A file grows to this many times what it starts with, which bounds the share of repeats. */
  private static final int GROWTH = 4;

  /** An idle node says this often that it still runs. */
  private static final long IDLE_MILLIS = 10_000;

  private final Path folder;
  private final Rules rules;
  private final long maxBytes;

  /** A {@link Decided} that is in force, in half the memory. With no block, its times are NEVER. */
  private record Held(Prefix prefix, State state, long sinceMillis, long untilMillis) {
    static Held of(Decided decided) {
      Block block = decided.block();
      return new Held(
          decided.prefix(),
          decided.state(),
          block == null ? NEVER : block.sinceMillis(),
          block == null ? NEVER : block.untilMillis());
    }

    Decided at(long millis) {
      Block block = untilMillis == NEVER ? null : new Block(prefix, sinceMillis, untilMillis);
      return new Decided(millis, prefix, state, block);
    }
  }

  private final Map<Prefix, Held> decided = new CompactMap<>(NodeSalt.SALT);
  private final Set<PastState.Rule> listed = new TreeSet<>(PastState.Rule.ORDER);

  /** Also holds records that are replaced since, until they are most of it. */
  private final PriorityQueue<Held> byEnd =
      new PriorityQueue<>(Comparator.comparingLong(Held::untilMillis));

  private final Map<Integer, Watched> watched = new TreeMap<>();
  private final List<HistoryRecord> unwritten = new ArrayList<>();
  private Condition condition = Condition.SYNCING;
  private @Nullable HistoryFile file;
  private long roomBytes;
  private long triedMillis;
  private long deletableBeforeMillis;

  HistoryWriter(Path folder, Rules rules, long maxBytes) {
    this.folder = folder;
    this.rules = rules;
    this.maxBytes = maxBytes;
  }

  void add(Decided next) {
    Held held = Held.of(next);
    if (next.state() == State.NONE) {
      decided.remove(next.prefix());
    } else {
      decided.put(next.prefix(), held);
    }
    if (next.state() == State.BLOCK && next.block() != null) {
      byEnd.add(held);
    }
    if (byEnd.size() > decided.size() * 3 / 2 + 1_000) {
      byEnd.removeIf(old -> !isCurrent(old));
    }
    unwritten.add(next);
  }

  void add(Watched next) {
    watched.compute(Watched.slot(next.v6(), next.length()), (_, _) -> next.isAny() ? next : null);
    unwritten.add(next);
  }

  void became(long atMillis, Condition next) {
    condition = next;
    unwritten.add(new Became(atMillis, next));
  }

  /** Takes all the allows and denies that are in force from then on. */
  void list(long atMillis, List<PastState.Rule> inForce) {
    var next = new TreeSet<>(PastState.Rule.ORDER);
    next.addAll(inForce);
    listed.stream()
        .filter(rule -> !next.contains(rule))
        .forEach(rule -> unwritten.add(new Listed(atMillis, rule, false)));
    listed.retainAll(next);
    next.stream()
        .filter(listed::add)
        .forEach(rule -> unwritten.add(new Listed(atMillis, rule, true)));
  }

  /** Changes were lost, so the file ends where it is. The caller adds each decision again. */
  void startOver() {
    decided.clear();
    byEnd.clear();
    file = null;
  }

  /**
   * The blocks whose recorded end has passed, each once. Recording only these again, and not every
   * renewal, still leaves a quorum on record that bears out each moment of a block.
   */
  List<Prefix> outlived(long nowMillis, int most) {
    var prefixes = new ArrayList<Prefix>();
    while (!byEnd.isEmpty() && byEnd.element().untilMillis <= nowMillis && prefixes.size() < most) {
      Held next = byEnd.remove();
      if (isCurrent(next)) {
        prefixes.add(next.prefix());
      }
    }
    return prefixes;
  }

  /** Only the core knows how much time has really passed. Records go a whole file at a time. */
  void expire(long beforeMillis) {
    deletableBeforeMillis = beforeMillis;
  }

  boolean hasFile() {
    return file != null;
  }

  /** Whether a write is worth its cost. One that failed is not tried again at once. */
  boolean isDue(long nowMillis) {
    if (file == null) {
      unwritten.clear();
    }
    return !unwritten.isEmpty() || Math.abs(nowMillis - triedMillis) >= IDLE_MILLIS;
  }

  /** All that happened before {@code nowMillis} must have been added. */
  void write(long nowMillis) throws IOException {
    HistoryFile open = nowMillis < triedMillis ? null : file;
    file = null;
    if (open == null && condition == Condition.SYNCING) {
      return;
    }
    triedMillis = nowMillis;
    if (open != null) {
      roomBytes -= open.append(unwritten.iterator(), nowMillis);
    }
    unwritten.clear();
    file =
        open == null || roomBytes <= 0 || nowMillis - open.startMillis() >= DAY_MILLIS
            ? begin(nowMillis)
            : open;
  }

  private HistoryFile begin(long nowMillis) throws IOException {
    prune();
    // Made as they are written, since a list of them would double the memory.
    Stream<HistoryRecord> all =
        Stream.concat(
            Stream.concat(
                listed.stream().map(rule -> new Listed(nowMillis, rule, true)),
                decided.values().stream().map(it -> it.at(nowMillis))),
            Stream.concat(
                watched.values().stream()
                    .map(it -> new Watched(nowMillis, it.v6(), it.length(), true)),
                Stream.of(new Became(nowMillis, condition))));
    HistoryFile next = HistoryFile.create(folder, nowMillis, rules);
    try {
      roomBytes = Math.max(LEAST_FILE_BYTES, (GROWTH - 1) * next.append(all.iterator(), nowMillis));
    } catch (IOException e) {
      Files.deleteIfExists(next.path());
      throw e;
    }
    return next;
  }

  private void prune() throws IOException {
    long bytes = 0;
    boolean isTooOld = false;
    for (HistoryFile old : HistoryFile.allIn(folder).reversed()) {
      long size = Files.size(old.path());
      bytes += size;
      if (isTooOld || bytes > maxBytes || size == 0) {
        Files.delete(old.path());
      }
      isTooOld = old.startMillis() <= deletableBeforeMillis;
    }
  }

  private boolean isCurrent(Held record) {
    return record.equals(decided.get(record.prefix()));
  }
}
