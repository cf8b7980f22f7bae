package repmesh.core.untold;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import repmesh.core.host.Rations;
import repmesh.core.host.Self;
import repmesh.core.log.Allowance;
import repmesh.core.log.Excerpt;
import repmesh.core.log.News;
import repmesh.core.roster.Reporter;
import repmesh.core.wire.Message.Excerpts;

/**
 * Spreads excerpts over the links while there are no pages to carry them. A node sends on whatever
 * has added to its evidence, once, so liars cannot show one node alone what it then counts.
 */
final class ExcerptFlood {
  /** Liars can be 40% of the seats in reach, which leaves a node 10 honest copies on average. */
  private static final int COPIES = 16;

  /** For each tick, in {@link Excerpt#size}. In lone excerpts, all copies take 4 MB/s. */
  static final int BATCH_ITEMS = 1_600;

  /** What takes 10 s to send. */
  private static final int MOST_QUEUED_ITEMS = 200 * BATCH_ITEMS;

  /** No carrier's allowance pays, so each quoted log has a bucket: so much slower, and deeper. */
  private static final int RATE_DIVISOR = 32;

  private final Self self;
  private final ExcerptCounter counter;
  private final Needs needs;
  private final ArrayDeque<Excerpt> queue = new ArrayDeque<>();
  private final Int2LongMap paidUntilMillis = new Int2LongOpenHashMap();
  private int queuedItems;

  ExcerptFlood(Self self, ExcerptCounter counter, Needs needs) {
    this.self = self;
    this.counter = counter;
    this.needs = needs;
  }

  /** The other half of the queue is kept for the accusations that may complete a quorum. */
  boolean hasRoom() {
    return queuedItems < MOST_QUEUED_ITEMS / 2;
  }

  /** What cannot be sent on is not counted either. */
  void take(int peer, Excerpt excerpt) {
    int log = excerpt.header().reporter();
    long now = self.uptimeMillis();
    Allowance allowance = Allowance.toWrite(self.roster(), log);
    if (!wouldAdd(excerpt)) {
      return;
    }
    boolean isUrgent =
        excerpt.items().stream()
            .map(News.Item::prefix)
            .anyMatch(prefix -> needs.isWanted(prefix) && !needs.isBlocked(prefix));
    if (!(isUrgent ? queuedItems < MOST_QUEUED_ITEMS : hasRoom())
        || paidUntilMillis.get(log) - now > RATE_DIVISOR * allowance.burstMillis()) {
      self.count("excerpts_dropped");
      return;
    }
    if (!counter.count(excerpt, self.nowMillis())) {
      self.rations().charge(peer, Rations.SIGNATURE_BYTES);
      return;
    }
    paidUntilMillis.put(
        log,
        Math.max(paidUntilMillis.get(log), now)
            + (long) (excerpt.size() * allowance.itemMillis() * RATE_DIVISOR));
    // One that the evidence does not keep would be new each time that it came round.
    if (wouldAdd(excerpt)) {
      self.rations().charge(peer, Rations.SIGNATURE_BYTES);
      return;
    }
    queuedItems += excerpt.size();
    if (isUrgent) {
      queue.addFirst(excerpt);
    } else {
      queue.addLast(excerpt);
    }
  }

  void tick() {
    var batch = new ArrayList<Excerpt>();
    for (int items = 0; items < BATCH_ITEMS && !queue.isEmpty(); ) {
      Excerpt next = queue.removeFirst();
      batch.add(next);
      items += next.size();
      queuedItems -= next.size();
    }
    if (!batch.isEmpty()) {
      self.count("excerpts_flooded", batch.size());
      var message = new Excerpts(batch);
      drawPeers().forEach(peer -> self.send(peer, message));
    }
  }

  private List<Integer> drawPeers() {
    var linked =
        IntArrayList.toList(
            self.roster().seats().stream()
                .mapToInt(Reporter::number)
                .filter(seat -> seat != self.number() && self.isLinked(seat)));
    Collections.shuffle(linked, self.random());
    return linked.subList(0, Math.min(COPIES, linked.size()));
  }

  private boolean wouldAdd(Excerpt excerpt) {
    int log = excerpt.header().reporter();
    long stampMillis = excerpt.header().stampMillis();
    return excerpt.items().stream()
        .anyMatch(item ->
            item.confidence() > 0
                && needs.wouldAdd(item.prefix(), log, item.confidence(), stampMillis));
  }
}
