package repmesh.core.decision;

import static repmesh.core.evidence.Stance.ATTACK;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import repmesh.core.log.Notice;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;
import repmesh.core.table.SaltedSet;

/**
 * This node's notices, from when it wants them sent until they have come back in a page.
 *
 * <p>Other nodes hold only a seat's newest notices. So a new one waits until that which it would
 * push out has been carried, or has had the time of an agreement. All seats send in one order, so
 * those that go are the same.
 */
final class NoticeQueue {
  /** A notice that has not come back by then was lost, and is wanted anew if it still matters. */
  static final long RESEND_MILLIS = 5_000;

  private record Wanted(Notice notice, long atMillis) {}

  private final SaltedMap<Topic, Wanted> recent;
  private final TreeMap<Topic, Notice> ready =
      new TreeMap<>(Comparator.comparing(Topic::prefix).thenComparing(Topic::stance));
  private final IntSupplier mostOpen;

  /** The notices of the last {@link HoldTimes#ROUND_MILLIS}, in the order that others drop them. */
  private final SaltedMap<Topic, Wanted> sent;

  /** Those of them that have been carried. */
  private final SaltedSet<Topic> carried;

  private long lastMillis;

  NoticeQueue(IntSupplier mostOpen, Salt salt) {
    recent = new SaltedMap<>(salt);
    sent = new SaltedMap<>(salt);
    carried = new SaltedSet<>(salt);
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
    // Nor is one said again that may have been backed under other seats or weights.
    sent.clear();
    carried.clear();
  }

  /** Enough seats have backed a quorum of that time. */
  void carried(Topic topic, long quorumMillis) {
    Wanted last = sent.isEmpty() ? null : sent.get(topic);
    if (last != null && quorumMillis >= last.notice.quorumMillis()) {
      carried.add(topic);
    }
  }

  boolean hasReady() {
    return !ready.isEmpty()
        && (sent.size() < mostOpen.getAsInt()
            || carried.contains(sent.firstKey())
            || 2 * carried.size() >= sent.size());
  }

  List<Notice> take(int most) {
    var notices = new ArrayList<Notice>();
    while (hasReady() && notices.size() < most) {
      if (sent.size() < mostOpen.getAsInt()) {
        var next = ready.pollFirstEntry();
        sent.putAndMoveToLast(next.getKey(), new Wanted(next.getValue(), lastMillis));
        carried.remove(next.getKey());
        notices.add(next.getValue());
      } else if (carried.remove(sent.firstKey())) {
        sent.removeFirst();
      } else {
        // Said again it is the newest, so a few that liars leave open do not hold up the rest.
        notices.add(sent.getAndMoveToLast(sent.firstKey()).notice);
      }
    }
    return notices;
  }

  void tick(long nowMillis) {
    lastMillis = nowMillis;
    while (!sent.isEmpty()
        && Math.abs(nowMillis - sent.values().iterator().next().atMillis)
            >= HoldTimes.ROUND_MILLIS) {
      carried.remove(sent.firstKey());
      sent.removeFirst();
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
