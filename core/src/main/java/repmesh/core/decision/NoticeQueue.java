package repmesh.core.decision;

import static repmesh.core.evidence.Stance.ATTACK;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import repmesh.core.log.Notice;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;

/**
 * This node's notices, from when it wants them sent until they have come back in a page.
 *
 * <p>It sends no more in the time of an agreement than other nodes hold of one seat, or the last
 * would push the first out uncounted. All seats send in one order, so those that go are the same.
 */
final class NoticeQueue {
  /** A notice that has not come back by then was lost, and is wanted anew if it still matters. */
  static final long RESEND_MILLIS = 5_000;

  private record Wanted(Notice notice, long atMillis) {}

  private final SaltedMap<Topic, Wanted> recent;
  private final TreeMap<Topic, Notice> ready =
      new TreeMap<>(Comparator.comparing(Topic::prefix).thenComparing(Topic::stance));
  private final IntSupplier mostOpen;

  /** When each notice of the last {@link HoldTimes#ROUND_MILLIS} was sent. */
  private final LongArrayFIFOQueue sentMillis = new LongArrayFIFOQueue();

  private long lastMillis;

  NoticeQueue(IntSupplier mostOpen, Salt salt) {
    recent = new SaltedMap<>(salt);
    this.mostOpen = mostOpen;
  }

  /** Returns when to say so again. */
  long want(Topic topic, long quorumMillis, long nowMillis) {
    Wanted last = recent.get(topic);
    if (last == null || quorumMillis > last.notice.quorumMillis() || hasLapsed(last, nowMillis)) {
      var notice =
          new Notice(topic.prefix(), topic.stance() == ATTACK, quorumMillis, topic.seats());
      last = new Wanted(notice, nowMillis);
      recent.putAndMoveToLast(topic, last);
      ready.put(topic, last.notice);
    }
    return last.atMillis + RESEND_MILLIS;
  }

  /** A review wants again those that still hold. */
  void dropUnsent() {
    ready.keySet().forEach(recent::remove);
    ready.clear();
  }

  boolean hasReady() {
    return !ready.isEmpty() && sentMillis.size() < mostOpen.getAsInt();
  }

  List<Notice> take(int most) {
    var notices = new ArrayList<Notice>();
    while (hasReady() && notices.size() < most) {
      notices.add(ready.pollFirstEntry().getValue());
      sentMillis.enqueue(lastMillis);
    }
    return notices;
  }

  void tick(long nowMillis) {
    lastMillis = nowMillis;
    while (!sentMillis.isEmpty()
        && Math.abs(nowMillis - sentMillis.firstLong()) >= HoldTimes.ROUND_MILLIS) {
      sentMillis.dequeueLong();
    }
    while (!recent.isEmpty() && hasLapsed(recent.values().iterator().next(), nowMillis)) {
      ready.remove(recent.firstKey());
      recent.removeFirst();
    }
  }

  private static boolean hasLapsed(Wanted wanted, long nowMillis) {
    return Math.abs(nowMillis - wanted.atMillis) >= RESEND_MILLIS;
  }
}
