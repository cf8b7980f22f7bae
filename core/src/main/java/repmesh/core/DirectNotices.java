package repmesh.core;

import java.util.List;
import java.util.function.IntToLongFunction;
import repmesh.core.decision.DecisionEngine;
import repmesh.core.host.Rations;
import repmesh.core.host.Self;
import repmesh.core.log.News;
import repmesh.core.wire.Message.Notices;

/**
 * Sends this seat's notices over its links, while it writes no page to carry them and too few
 * others do to end an agreement. A notice is only its sender's word, so it needs no seal, and an
 * agreement allows for liars who give theirs to some nodes alone.
 *
 * @param stampMillis of the last page that is here of each log
 */
record DirectNotices(Self self, DecisionEngine decisions, IntToLongFunction stampMillis) {
  /** Two heartbeats. */
  private static final long SILENT_MILLIS = 4_000;

  /** No allowance pays for these, and each can have a prefix reviewed. */
  private static final int NOTICE_BYTES = 16 * Rations.ITEM_BYTES;

  void tick() {
    if (decisions.hasNotices() && !writes(self.number()) && tooFewWrite()) {
      var notices = new Notices(decisions.takeNotices(News.MAX_ITEMS));
      self.roster().seats().forEach(seat -> self.send(seat.number(), notices));
    }
  }

  void take(int peer, Notices sent) {
    self.rations().charge(peer, (long) NOTICE_BYTES * sent.notices().size());
    decisions.count(peer, self.nowMillis(), new News(List.of(), sent.notices()), self.nowMillis());
  }

  /**
   * An agreement takes 2f + 1 seats, and f of those that write may be liars. One may always be
   * sunk.
   */
  private boolean tooFewWrite() {
    return self.roster().seats().stream().filter(seat -> writes(seat.number())).count()
        <= Math.max(1, 3L * self.roster().liarsAtMost());
  }

  private boolean writes(int seat) {
    return self.nowMillis() - stampMillis.applyAsLong(seat)
        < self.queueing().stretch(SILENT_MILLIS) + self.queueing().newsGraceMillis();
  }
}
