package repmesh.core.trust;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import repmesh.core.log.Prefix;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;
import repmesh.core.table.SaltedSet;

/**
 * The old verdicts on each prefix that has just been blocked or lifted. A liar can date its vote so
 * far back that it tips a prefix and is gone before a confirmation comes. So these are kept, and
 * scored as if they were {@link #SHIFT_MILLIS} younger, which is the same minute at every node.
 */
final class OldVotes {
  static final long SHIFT_MILLIS = 5 * Minutes.MILLIS;

  /** Only quorums add any, so liars alone cannot push theirs out. */
  private static final int MOST_KEPT = 1 << 19;

  /** In verdicts read. */
  private static final int WORK_PER_TICK = 30_000;

  private static final int WORK_PER_READING = 30;

  record Vote(int seat, boolean attack, long stampMillis) {}

  private record Kept(List<Vote> votes, long atMillis) {}

  private final Evidence evidence;
  private final SaltedSet<Prefix> unread;
  private final SaltedMap<Prefix, Kept> byPrefix;
  private int count;
  private int work;

  OldVotes(Evidence evidence, Salt salt) {
    this.evidence = evidence;
    this.unread = new SaltedSet<>(salt);
    this.byPrefix = new SaltedMap<>(salt);
  }

  void tipped(Prefix prefix) {
    if (unread.size() < MOST_KEPT) {
      unread.add(prefix);
    }
  }

  List<Vote> on(Prefix prefix) {
    Kept kept = byPrefix.isEmpty() ? null : byPrefix.get(prefix);
    return kept == null ? List.of() : kept.votes;
  }

  void forget(Prefix prefix, Predicate<Vote> test) {
    List<Vote> votes = on(prefix);
    if (!votes.isEmpty()) {
      count -= votes.size();
      votes.removeIf(test);
      count += votes.size();
      if (votes.isEmpty()) {
        byPrefix.remove(prefix);
      }
    }
  }

  /** {@code onKept} hears of each prefix whose votes have just been kept. */
  void tick(Consumer<Prefix> onKept, long nowMillis) {
    for (work = 0; work < WORK_PER_TICK && !unread.isEmpty(); work += WORK_PER_READING) {
      Prefix prefix = unread.removeFirst();
      read(prefix, nowMillis);
      if (!on(prefix).isEmpty()) {
        onKept.accept(prefix);
      }
    }
    while (!byPrefix.isEmpty()
        && (count > MOST_KEPT
            || Math.abs(nowMillis - byPrefix.firstEntry().getValue().atMillis)
                > Trust.REPLAY_MILLIS)) {
      count -= byPrefix.removeFirst().votes.size();
    }
  }

  private void read(Prefix prefix, long nowMillis) {
    List<Vote> before = on(prefix);
    var votes = new ArrayList<>(before);
    // Those that are still in the evidence come again, and those that are past scoring go.
    long goneMillis = nowMillis - Trust.REPLAY_MILLIS;
    votes.removeIf(
        vote -> vote.stampMillis > goneMillis || vote.stampMillis < goneMillis - SHIFT_MILLIS);
    evidence.forEachVerdict(
        prefix,
        (seat, attack, confidence, stampMillis) -> {
          work++;
          if (confidence > 0 && stampMillis < nowMillis - SHIFT_MILLIS) {
            votes.add(new Vote(seat, attack, stampMillis));
          }
        });
    count += votes.size() - before.size();
    byPrefix.remove(prefix);
    if (!votes.isEmpty()) {
      byPrefix.put(prefix, new Kept(votes, nowMillis));
    }
  }
}
