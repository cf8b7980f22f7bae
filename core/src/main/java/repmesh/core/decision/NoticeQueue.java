package repmesh.core.decision;

import static repmesh.core.evidence.Stance.ATTACK;

import java.util.ArrayList;
import java.util.List;
import repmesh.core.log.Notice;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;

/** This node's notices, from when it wants them sent until they have come back in a page. */
final class NoticeQueue {
  /** A notice that has not come back by then was lost, and is wanted anew if it still matters. */
  static final long RESEND_MILLIS = 5_000;

  private record Wanted(Notice notice, long atMillis) {}

  private final SaltedMap<Topic, Wanted> recent;
  private final SaltedMap<Topic, Notice> ready;

  NoticeQueue(Salt salt) {
    recent = new SaltedMap<>(salt);
    ready = new SaltedMap<>(salt);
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
    while (!ready.isEmpty()) {
      recent.remove(ready.firstKey());
      ready.removeFirst();
    }
  }

  boolean hasReady() {
    return !ready.isEmpty();
  }

  List<Notice> take(int most) {
    var notices = new ArrayList<Notice>();
    while (!ready.isEmpty() && notices.size() < most) {
      notices.add(ready.removeFirst());
    }
    return notices;
  }

  void tick(long nowMillis) {
    while (!recent.isEmpty() && hasLapsed(recent.values().iterator().next(), nowMillis)) {
      ready.remove(recent.firstKey());
      recent.removeFirst();
    }
  }

  private static boolean hasLapsed(Wanted wanted, long nowMillis) {
    return Math.abs(nowMillis - wanted.atMillis) >= RESEND_MILLIS;
  }
}
