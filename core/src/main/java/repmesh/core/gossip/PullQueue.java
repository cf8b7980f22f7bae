package repmesh.core.gossip;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import repmesh.core.host.Timing;
import repmesh.core.roster.Reporter;
import repmesh.core.table.Salt;

/** What one partner has offered and this node lacks. It has at most one pull open. */
final class PullQueue {
  private static final long NOT_PULLED = Long.MIN_VALUE / 2;

  /**
   * An item that was refused, as one just too far ahead is, is pulled again for so many timeouts.
   */
  private static final int TIMEOUTS = 6;

  /** The items in a first pull. Each full answer allows four times as many. */
  private static final int LEAST_WINDOW = 64;

  private static final class Want {
    final ItemRef ref;
    final Salt salt;
    final long afterMillis;
    final long offeredMillis;

    /** The partner may make up any stamp, but the item was there by the time of its offer. */
    final long stampMillis;

    long pulledMillis = NOT_PULLED;

    /** Its time runs from here: from its offer, or the last wait for the relay before its turn. */
    long sinceMillis;

    boolean hasHadItsTurn;

    Want(ItemRef ref, Salt salt, long afterMillis, long offeredMillis, long meshMillis) {
      this.ref = ref;
      this.salt = salt;
      this.afterMillis = afterMillis;
      this.offeredMillis = offeredMillis;
      stampMillis = Math.min(ref.stampMillis(), meshMillis);
      sinceMillis = offeredMillis;
    }
  }

  private final Deque<Want> wants = new ArrayDeque<>();
  private List<Want> open = List.of();
  private long answeredUntilMillis = NOT_PULLED;
  private long failedMillis = NOT_PULLED;
  private int window = LEAST_WINDOW;
  private boolean awaitsRelay;
  private boolean hasGivenUpPages;
  private long awaitedRelayMillis = NOT_PULLED;

  /**
   * @param afterMillis a mesh time at which the partner did not offer it yet
   */
  void add(ItemRef ref, Salt salt, long afterMillis, long nowMillis, long meshMillis) {
    wants.add(new Want(ref, salt, afterMillis, nowMillis, meshMillis));
  }

  int size() {
    return wants.size();
  }

  long oldestAfterMillis() {
    return wants.isEmpty() ? Long.MAX_VALUE : wants.element().afterMillis;
  }

  /** Whether the partner has lately answered every pull. */
  boolean isReliable(Patience patience) {
    return failedMillis + Timing.PROMISE_MILLIS < patience.nowMillis();
  }

  /** Whether since the last call it has given up a page that nothing else would bring. */
  boolean takeGivenUp() {
    boolean had = hasGivenUpPages;
    hasGivenUpPages = false;
    return had;
  }

  /** Whether the next item to pull is likely to be among the frames that wait. */
  boolean awaitsRelay() {
    return awaitsRelay;
  }

  /**
   * What to pull now. On its way it takes out what has come, from anyone, or never will. It goes no
   * further than it pulls, so a long queue costs no more than a short one.
   */
  List<ItemRef> next(
      Holdings holdings, Patience patience, Predicate<ItemRef> mayPull, Consumer<ItemRef> done) {
    long nowMillis = patience.nowMillis();
    giveUpIfUnanswered(patience);
    window = holdings.logs().isBehind() ? LEAST_WINDOW : window;
    int room = open.isEmpty() ? window : 0;
    // A partner that has lately failed to serve is left until the others have.
    boolean isReliable = isReliable(patience);
    long expiredMillis = nowMillis - TIMEOUTS * patience.timeoutMillis();
    var pulled = new ArrayList<Want>();
    awaitsRelay = false;
    for (Iterator<Want> rest = wants.iterator(); rest.hasNext() && !awaitsRelay; ) {
      Want want = rest.next();
      if (!want.hasHadItsTurn) {
        want.sinceMillis = Math.max(want.sinceMillis, awaitedRelayMillis);
      }
      boolean lacks = holdings.lacks(want.ref, want.salt);
      if (want.sinceMillis < expiredMillis || !lacks) {
        hasGivenUpPages |= lacks && wouldStayUnknown(want.ref, holdings.logs());
        rest.remove();
        done.accept(want.ref);
      } else if (pulled.size() == room) {
        break;
      } else if (holdings.logs().isUnread(want.ref.reporter(), want.ref.stampMillis())
          && !holdings.logs().backlog().isOverdue(want.stampMillis)) {
        awaitsRelay = true;
        awaitedRelayMillis = nowMillis;
      } else {
        want.hasHadItsTurn = true;
        if ((isReliable || patience.isLate(want.offeredMillis))
            && patience.hasTimedOut(want.pulledMillis)
            && mayPull.test(want.ref)) {
          want.pulledMillis = nowMillis;
          pulled.add(want);
        }
      }
    }
    open = room == 0 ? open : pulled;
    return pulled.stream().map(want -> want.ref).toList();
  }

  /** A link keeps its order, so no answer to a pull from before this question is still to come. */
  void offeredOn(long askedMillis) {
    answeredUntilMillis = askedMillis;
  }

  void answered(int count) {
    open.stream().skip(count).forEach(want -> want.pulledMillis = NOT_PULLED);
    window = count < window ? window : Math.min(4 * window, GossipMessage.MAX_ITEMS);
    open = List.of();
  }

  /**
   * The refill seeks only pages below a head that it knows. A new partner lists all heads, but a
   * node that is behind draws none. A guest's page decides nothing, and may be another key's.
   */
  private static boolean wouldStayUnknown(ItemRef ref, HeardLogs logs) {
    return logs.isBehind()
        && !Reporter.isGuest(ref.reporter())
        && ref.number() > logs.of(ref.reporter()).highest();
  }

  private void giveUpIfUnanswered(Patience patience) {
    if (!open.isEmpty()
        && patience.isLate(open.getFirst().pulledMillis)
        && answeredUntilMillis > open.getFirst().pulledMillis) {
      failedMillis = patience.nowMillis();
      open = List.of();
    }
  }
}
