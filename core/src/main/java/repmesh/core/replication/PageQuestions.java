package repmesh.core.replication;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import repmesh.core.gossip.Gossip;
import repmesh.core.host.Clock;
import repmesh.core.host.Peers;
import repmesh.core.host.Timing;
import repmesh.core.log.Head;
import repmesh.core.log.Page;
import repmesh.core.log.PageStore;
import repmesh.core.log.StoredPage;
import repmesh.core.membership.Membership;
import repmesh.core.replication.finality.Finality;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Holders;
import repmesh.core.route.Router;
import repmesh.core.table.LongByReporter;
import repmesh.core.wire.MessageType;

/**
 * Gives receipts for the pages that their authors have not sent to this seat: those that its cell
 * relays, and those that it is asked about by their heads.
 */
final class PageQuestions {
  /** A question can overtake its page, which waits for a bundle. */
  private static final long WAIT_MILLIS = 2 * Timing.TICK_MILLIS;

  private record Question(AskReceipt ask, long dueMillis) {}

  private final Clock clock;
  private final Peers peers;
  private final Membership membership;
  private final PageStore pages;
  private final Gossip gossip;
  private final Router router;
  private final Finality finality;
  private final Holder holder;
  private final MarkReceipts marks;
  private final LongByReporter relayedThrough = new LongByReporter();

  /** The logs of which it is known whether this node is one of those holders, and where it is. */
  private final BitSet placed = new BitSet();

  private final BitSet held = new BitSet();
  private @Nullable Holders holders;

  /** By log, those whose pages have yet to come. */
  private final Map<Integer, List<Question>> open = new TreeMap<>();

  PageQuestions(
      Clock clock,
      Peers peers,
      Membership membership,
      PageStore pages,
      Gossip gossip,
      Router router,
      Finality finality,
      Holder holder,
      MarkReceipts marks) {
    this.clock = clock;
    this.peers = peers;
    this.membership = membership;
    this.pages = pages;
    this.gossip = gossip;
    this.router = router;
    this.finality = finality;
    this.holder = holder;
    this.marks = marks;
    peers.on(MessageType.ASK_RECEIPT, AskReceipt::read, this::onAsk);
  }

  /** A page that gossip has heard, and that a seat of this node's cell has now relayed. */
  void relayed(Page page) {
    int log = page.reporter();
    Directory directory = membership.directory();
    if (page.number() <= relayedThrough.get(log) || !directory.get(peers.self()).isSeated()) {
      return;
    }
    relayedThrough.put(log, page.number());
    if (isHolderOf(log)) {
      holder.keep(page);
    } else {
      marks.await(log, page.head());
    }
    List<Question> questions = open.get(log);
    if (questions != null) {
      questions.removeIf(it -> settle(log, it.ask));
    }
  }

  /** A page that waits to be read is not lacking. */
  void tick() {
    boolean mayBeUnread = gossip.isBehind();
    open.forEach((log, questions) ->
        questions.removeIf(it -> {
          if (settle(log, it.ask)) {
            return true;
          }
          boolean isDue =
              clock.uptimeMillis() >= it.dueMillis + (mayBeUnread ? Timing.SPREAD_MILLIS : 0);
          if (isDue) {
            lacks(log, it.ask.page());
          }
          return isDue;
        }));
    open.values().removeIf(List::isEmpty);
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean isHolderOf(int log) {
    if (holders != membership.directory().holders()) {
      holders = membership.directory().holders();
      placed.clear();
    }
    if (!placed.get(log)) {
      placed.set(log);
      held.set(log, membership.directory().holders().includes(peers.self(), log));
    }
    return held.get(log);
  }

  private void onAsk(int log, AskReceipt ask) {
    if (ask.keeps() && holder.confirm(log, ask.page())) {
      return;
    }
    boolean hasMark = ask.page().number() <= finality.mark(log).number();
    Page kept = ask.keeps() && hasMark ? onDisk(log, ask.page()) : null;
    if (kept != null) {
      holder.keep(kept);
    } else if (!settle(log, ask)) {
      marks.await(log, ask.page());
      List<Question> questions = open.computeIfAbsent(log, _ -> new ArrayList<>());
      if (hasMark || questions.size() == MarkReceipts.MAX_AWAITED) {
        lacks(log, ask.page());
      } else {
        questions.add(new Question(ask, clock.uptimeMillis() + WAIT_MILLIS));
      }
    } else if (!ask.keeps()) {
      marks.await(log, ask.page());
    }
  }

  /** Keeps the page if that is asked. False while this node lacks what the receipt takes. */
  private boolean settle(int log, AskReceipt ask) {
    if (!ask.keeps()) {
      return ask.page().number() <= finality.mark(log).number();
    }
    Page page = gossip.heardPage(log, ask.page().number());
    if (page == null || !page.head().equals(ask.page())) {
      return false;
    }
    peers.charge(log, page.content().length / Holder.READ_BYTES_PER_BYTE);
    holder.keep(page);
    return true;
  }

  private @Nullable Page onDisk(int log, Head head) {
    StoredPage stored = pages.get(log, head.number());
    if (stored == null) {
      return null;
    }
    peers.charge(log, stored.page().content().length);
    return stored.page().head().equals(head) ? stored.page() : null;
  }

  private void lacks(int log, Head page) {
    router.answer(log, new Receipt(page, Receipt.Synced.NOTHING));
  }
}
