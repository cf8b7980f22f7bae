package repmesh.core.gossip;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.function.IntPredicate;
import repmesh.core.host.Peers;
import repmesh.core.host.Timing;

/**
 * Tells a node that is slow from one that liars flood while they delay its relay. Links are read in
 * fair turns, so frames go on waiting on a link only if it brings more than its share. A liar can
 * do that with junk, but not with news: its relay would then be on time.
 */
final class RelayLinks {
  private static final long MEAN_TICKS = Timing.SPREAD_MILLIS / Timing.TICK_MILLIS;

  /** An honest link also carries claims, offers and answers. */
  private static final int MOST_BYTES_PER_NEWS = 8;

  /** Each figure fades over the time of the mean. */
  private static final class Link {
    long countedBytes;
    double bytes;
    double newsBytes;
    double waitingTicks;

    Link(long countedBytes) {
      this.countedBytes = countedBytes;
    }
  }

  private final Peers peers;
  private final Int2ObjectMap<Link> links = new Int2ObjectOpenHashMap<>();

  RelayLinks(Peers peers) {
    this.peers = peers;
  }

  void broughtNews(int peer, int bytes) {
    links.computeIfAbsent(peer, _ -> new Link(peers.bytesFrom(peer))).newsBytes += bytes;
  }

  /** Once in each tick. Tells whether frames mostly wait on some link that brings news. */
  boolean review(IntPredicate hasUnread) {
    double kept = 1 - 1.0 / MEAN_TICKS;
    boolean newsWaits = false;
    for (Int2ObjectMap.Entry<Link> each : links.int2ObjectEntrySet()) {
      Link link = each.getValue();
      long bytes = peers.bytesFrom(each.getIntKey());
      link.bytes = kept * (link.bytes + (double) (bytes - link.countedBytes));
      link.countedBytes = bytes;
      link.newsBytes *= kept;
      link.waitingTicks = kept * link.waitingTicks + (hasUnread.test(each.getIntKey()) ? 1 : 0);
      newsWaits |=
          2 * link.waitingTicks > MEAN_TICKS && MOST_BYTES_PER_NEWS * link.newsBytes > link.bytes;
    }
    return newsWaits;
  }
}
