package repmesh.core.replication;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.function.IntPredicate;
import repmesh.core.gossip.Gossip;
import repmesh.core.host.Clock;
import repmesh.core.host.Peers;
import repmesh.core.membership.LogQuorums;
import repmesh.core.route.Router;

/**
 * The author's side of the second path. While a page has too few marks to be acknowledged, it asks
 * every seat for a receipt once that page is final there.
 */
final class FinalRequests {
  private final Peers peers;
  private final Router router;
  private final Clock clock;
  private final Gossip gossip;
  private final Placement placement;
  private final ReceiptTally tally;

  /** A page that is not provable, if any is, and since when it has waited. */
  private long waitingPage;

  private long waitingSinceMillis;
  private long askedPage;
  private long askedMillis;
  private long dueMillis;
  private int repeats;

  FinalRequests(
      Peers peers,
      Router router,
      Clock clock,
      Gossip gossip,
      Placement placement,
      ReceiptTally tally) {
    this.peers = peers;
    this.router = router;
    this.clock = clock;
    this.gossip = gossip;
    this.placement = placement;
    this.tally = tally;
  }

  /**
   * If marks seem to be only slow, it waits for W of them, and at a node that is behind for as long
   * as a post can. More questions would add to an overload.
   *
   * @param markedPage the last page that has W marks
   */
  void review(long lastPage, long markedPage, long patienceMillis) {
    long provable = tally.provable().number();
    if (lastPage <= provable) {
      return;
    }
    long nowMillis = clock.uptimeMillis();
    if (waitingPage <= provable) {
      waitingPage = lastPage;
      waitingSinceMillis = nowMillis;
      askedMillis = nowMillis;
      repeats = 0;
    }
    boolean isLate =
        markedPage > provable
            && nowMillis - waitingSinceMillis
                >= (gossip.isBehind() ? Post.TIMEOUT_MILLIS : patienceMillis)
                    + gossip.congestedWaitMillis();
    // Where no answer could come in a post's time, asking early would only keep the mesh late.
    boolean mayAskEarly = gossip.congestedWaitMillis() < Post.TIMEOUT_MILLIS;
    boolean wasLate = tally.tookFinalHeads() && !gossip.isBehind();
    if (nowMillis >= dueMillis
        && (isLate || (mayAskEarly && (wasLate || hearsTooFewToAcknowledge())))) {
      // The question stands meanwhile, so only one that may be lost is soon repeated.
      int gaps = repeats == 0 && !wasLate ? 1 : 2;
      dueMillis = nowMillis + gaps * Router.GAP_MILLIS + gossip.congestedWaitMillis();
      askedPage = lastPage;
      if (isLate) {
        long page = waitingPage;
        router.timedOut(seat -> !tally.hasMarked(seat, page), askedMillis, repeats);
      }
      askedMillis = nowMillis;
      router.ask(others(seat -> !tally.hasAsFinal(seat, lastPage)), question(), repeats++);
      // It may be the next maker itself.
      peers.send(peers.self(), question());
    }
  }

  /** The seat may have lost its question. */
  void linkUp(int peer) {
    if (askedPage > tally.provable().number()) {
      router.ask(IntList.of(peer), question(), 0);
    }
  }

  /** Who keeps a page from being provable, if one has waited so long. */
  IntList awaited(long forMillis) {
    if (waitingPage <= tally.provable().number()
        || clock.uptimeMillis() - waitingSinceMillis < forMillis) {
      return IntList.of();
    }
    return others(seat -> !tally.hasMarked(seat, waitingPage));
  }

  /** With fewer than W, no head can turn final either. */
  private boolean hearsTooFewToAcknowledge() {
    IntList seats = placement.order();
    long heard = seats.intStream().filter(it -> it == peers.self() || !gossip.isSilent(it)).count();
    var quorums = new LogQuorums(seats.size());
    return heard >= quorums.toProve() && heard < quorums.toAcknowledge();
  }

  private AskFinal question() {
    return new AskFinal(tally.page(askedPage));
  }

  private IntList others(IntPredicate test) {
    return IntArrayList.toList(
        placement.order().intStream().filter(seat -> seat != peers.self()).filter(test).sorted());
  }
}
