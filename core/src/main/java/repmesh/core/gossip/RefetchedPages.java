package repmesh.core.gossip;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Peers;
import repmesh.core.log.Page;

/**
 * Gives a reader that walks down one log the pages which this node has heard. Those that its disk
 * has lost, or had no room for, are fetched again from the likely holders in turn.
 */
final class RefetchedPages {
  private record Question(int holder, long nonce, PageGap gap, long askedMillis) {}

  private final Peers peers;
  private final Holdings holdings;
  private final ItemIntake intake;
  private final LikelyHolders holders;
  private final Patience patience;
  private final RandomGenerator random;

  /** The unread rest of the last answer, by number. */
  private final Map<Long, Page> fetched = new TreeMap<>();

  private int log = -1;
  private IntList toAsk = new IntArrayList();
  private @Nullable Question question;

  RefetchedPages(
      Peers peers,
      Holdings holdings,
      ItemIntake intake,
      LikelyHolders holders,
      Patience patience,
      RandomGenerator random) {
    this.peers = peers;
    this.holdings = holdings;
    this.intake = intake;
    this.holders = holders;
    this.patience = patience;
    this.random = random;
  }

  /** Null while the page is being fetched, which only further calls keep going. */
  @Nullable Page get(int reporter, long number) {
    if (reporter != log) {
      log = reporter;
      fetched.clear();
      toAsk.clear();
      question = null;
    }
    Page page = fetched.remove(number);
    page = page != null ? page : holdings.highestIn(new PageGap(log, number, number));
    if (page == null && (question == null || patience.hasTimedOut(question.askedMillis))) {
      ask(new PageGap(log, 1, number));
    }
    return page;
  }

  /** An answer without the page is waited out, so that retries are paced. */
  void answered(int peer, GossipMessage.Refilled answer) {
    Question asked = question;
    if (asked == null || asked.holder != peer || asked.nonce != answer.nonce()) {
      return;
    }
    fetched.clear();
    for (Page page : answer.pages()) {
      if (asked.gap.contains(page) && intake.isGenuine(peer, page.signed())) {
        fetched.put(page.number(), page);
      }
    }
    question = fetched.containsKey(asked.gap.last()) ? null : asked;
  }

  private void ask(PageGap gap) {
    if (toAsk.isEmpty()) {
      toAsk = holders.of(log, _ -> false);
      toAsk.rem(peers.self());
    }
    if (toAsk.isEmpty()) {
      return;
    }
    var next = new Question(toAsk.removeInt(0), random.nextLong(), gap, patience.nowMillis());
    question = next;
    if (holders.mayAsk(next.holder, next.askedMillis)) {
      long sinceMillis = holdings.logs().sinceMillis(log);
      peers.send(next.holder, new GossipMessage.AskRefill(next.nonce, sinceMillis, List.of(gap)));
    }
  }
}
