package repmesh.core.gossip;

import static repmesh.core.host.Timing.NEVER;

import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import repmesh.core.table.Salt;
import repmesh.core.time.MeshClock;

/** A peer whose {@link ArrivalFeed} this node follows. It has at most one question open. */
final class Partner {
  /** Why a peer is a partner. It moves up this list as needed, and to the end when released. */
  enum Role {
    /** This node drew it at random. */
    DRAWN,
    /** It hears a seat that this node would not hear without it. */
    BRIDGE,
    /** It chose this node. Or a page at a node that nobody had drawn would never spread. */
    RETURNED
  }

  private record Question(long nonce, long meshMillis, long uptimeMillis, long askedMillis) {}

  private final int peer;
  private final PullQueue wanted = new PullQueue();
  private Role role;
  private int bridgedSeat = -1;
  private long neededMillis;
  private long drawnAtReach;
  private long cursor = ArrivalFeed.NO_CURSOR;
  private @Nullable Question open;
  private long sentMillis;
  private long roundTripMillis = -1;
  private long offeredMillis = NEVER;

  Partner(int peer, Role role) {
    this.peer = peer;
    this.role = role;
  }

  int peer() {
    return peer;
  }

  Role role() {
    return role;
  }

  PullQueue wanted() {
    return wanted;
  }

  void need(Role as, long nowMillis) {
    role = as.compareTo(role) < 0 ? as : role;
    neededMillis = as == role ? nowMillis : neededMillis;
  }

  /** The measure is the seats that were heard, times the links that were up. */
  void drawnAt(long reach) {
    drawnAtReach = reach;
  }

  long drawnAtReach() {
    return drawnAtReach;
  }

  /** It lingers while its successor is dialled, and stays if it has chosen this node. */
  void release(long nowMillis) {
    role = Role.RETURNED;
    neededMillis = nowMillis;
  }

  void bridge(int seat, long nowMillis) {
    bridgedSeat = seat;
    need(Role.BRIDGE, nowMillis);
  }

  int bridgedSeat() {
    return bridgedSeat;
  }

  long neededMillis() {
    return neededMillis;
  }

  /** Negative until it has answered. */
  long roundTripMillis() {
    return roundTripMillis;
  }

  boolean hasBeenAsked() {
    return open != null || offeredMillis != NEVER;
  }

  long unansweredMillis(long nowMillis) {
    return open == null ? 0 : nowMillis - open.askedMillis;
  }

  /** It has offered all that it had at this mesh time. */
  long offeredMillis() {
    return offeredMillis;
  }

  /** This node has all that the partner had at this mesh time. */
  long sweptMillis() {
    return Math.min(offeredMillis, wanted.oldestAfterMillis());
  }

  /** The next question, the last one again if it seems lost, or null. */
  GossipMessage.@Nullable Sweep ask(
      MeshClock clock, Patience patience, RandomGenerator random, ItemSums sums) {
    if (open == null && wanted.awaitsRelay()) {
      return null;
    } else if (open == null) {
      // Without a cursor, the partner says where every log ends.
      cursor = wanted.takeGivenUp() ? ArrivalFeed.NO_CURSOR : cursor;
      open =
          new Question(
              random.nextLong(), clock.nowMillis(), clock.uptimeMillis(), patience.nowMillis());
    } else if (!patience.hasTimedOut(sentMillis)) {
      return null;
    }
    sentMillis = patience.nowMillis();
    return new GossipMessage.Sweep(open.nonce, cursor, role != Role.RETURNED, sums);
  }

  /** An offer that does not fit in the queue is taken in part, and is asked for again. */
  void take(
      GossipMessage.Offer offer,
      Holdings holdings,
      int most,
      MeshClock clock,
      long nowMillis,
      Refill refill) {
    Question question = open;
    if (question == null || question.nonce != offer.nonce()) {
      return;
    }
    open = null;
    wanted.offeredOn(question.askedMillis);
    roundTripMillis = clock.uptimeMillis() - question.uptimeMillis;
    var salt = new Salt(offer.nonce());
    holdings.logs().index().loadAhead(offer.refs());
    for (ItemRef ref : offer.refs()) {
      if (!holdings.lacks(ref, salt) || refill.takesOver(peer, ref)) {
        refill.heardBy(peer, ref);
      } else if (wanted.size() < most) {
        wanted.add(ref, salt, offeredMillis, nowMillis, clock.nowMillis());
      } else {
        return;
      }
    }
    cursor = offer.cursor();
    offeredMillis = question.meshMillis;
  }
}
