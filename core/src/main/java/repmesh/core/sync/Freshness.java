package repmesh.core.sync;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import repmesh.core.gossip.Gossip;
import repmesh.core.host.Every;
import repmesh.core.host.Self;
import repmesh.core.roster.Roster;
import repmesh.core.wire.Message;

/**
 * Tells whether this node's answers can be relied on.
 *
 * <pre>
 * syncing, stale  caught up, and level      fresh
 * syncing, fresh  cut off for 30 s          stale
 * syncing, fresh  evidence lost on the disk stale
 * fresh           reading, but 7 s behind   stale
 * fresh           starved, and 8 s behind   stale
 * </pre>
 *
 * <p>It counts seats, not links: a site that hears only itself is cut off.
 */
public final class Freshness {
  private static final long STALE_MILLIS = 30_000;

  /** Longer than a heartbeat and a round of probes, with room to spare. */
  private static final long IN_TOUCH_MILLIS = 6_000;

  /** A longer silence may hide a block that is overdue, so levelling ends in a new catch-up. */
  private static final long OVERDUE_MILLIS = 10_000;

  /** Leaves room for the logs that are further behind than most. */
  private static final long STARVED_MILLIS = OVERDUE_MILLIS - 2_000;

  private static final long SPREAD_MILLIS = 1_500;
  private static final long COMPARE_MILLIS = 4_000;
  private static final long LONGEST_PAUSE_MILLIS = 3_600_000;
  private static final int COMPARED_BYTES_PER_MILLI = 20;

  private final Self self;
  private final Gossip gossip;
  private final Probes probes;
  private final CatchUp.Learner learner;
  private final Consumer<Condition> onChange;
  private final Alignment alignment;
  private final SilentSeats silentSeats;
  private final Starvation starvation;
  private final Every review = new Every(200);
  private final Arrears arrears = new Arrears();
  private final Levelling levelling = new Levelling();
  private final ReturningSeats returning = new ReturningSeats();
  private Condition condition = Condition.SYNCING;

  /** What the node says of itself. While it is {@link Levelling}, that is what it said before. */
  private Condition shown = Condition.SYNCING;

  private @Nullable CatchUp catchUp;
  private double inTouchAtStart;
  private long heardMillis = Long.MIN_VALUE / 2;

  /** The uptime up to which most logs were whole here, at the last review. */
  private long readMillis = Long.MIN_VALUE / 2;

  /** The same, for what the pool has also had a turn to decide on. */
  private long decidedMillis = Long.MIN_VALUE / 2;

  private int nextSlice = CatchUp.FIRST_SLICE;
  private Roster roster;
  private long recheckAtMillis = Long.MAX_VALUE;

  /** Until when a starting node was known to be within reach of the mesh. */
  private long startedMillis;

  public Freshness(
      Self self,
      Gossip gossip,
      Probes probes,
      CatchUp.Learner learner,
      Consumer<Condition> onChange) {
    this.self = self;
    this.gossip = gossip;
    this.probes = probes;
    this.learner = learner;
    this.onChange = onChange;
    this.alignment = new Alignment(self, probes, learner);
    this.silentSeats = new SilentSeats(self, gossip, probes);
    this.roster = self.roster();
    this.startedMillis = self.uptimeMillis();
    this.starvation = new Starvation(startedMillis);
    levelling.rest(startedMillis);
  }

  public Condition condition() {
    lapse();
    return shown;
  }

  /** Whether the node has been reading as fast as it can for a while, and is still far behind. */
  public boolean isOverloaded() {
    return condition() == Condition.STALE && arrears.areAnOverload();
  }

  /** Turns stale if it is time to. After a long pause this must come before anything is decided. */
  public void lapse() {
    if (self.uptimeMillis() - Math.max(heardMillis, startedMillis) >= STALE_MILLIS
        || (condition == Condition.FRESH && arrears.areTooLong())
        || (shown == Condition.FRESH && isBehindByItsOwnFault())
        || !learner.isWhole()) {
      become(Condition.STALE);
    }
  }

  /** Whether the seat has a heartbeat, or has answered in place of one. */
  public boolean isPresent(int seat) {
    return self.nowMillis() - silentSeats.wholeMillis(seat) <= OVERDUE_MILLIS;
  }

  public void askLastPage(int peer, Message.AskLastPage ask) {
    silentSeats.answer(peer, ask);
  }

  public void lastPage(int peer, Message.LastPage last) {
    silentSeats.take(peer, last);
  }

  public void snapshot(int peer, Message.Snapshot snapshot) {
    alignment.take(peer, snapshot);
    if (catchUp != null) {
      catchUp.take(peer, snapshot);
    }
  }

  public void linkUp(int peer) {
    silentSeats.linkUp(peer);
    if (catchUp != null) {
      catchUp.ask(peer);
    }
  }

  public void tick() {
    starvation.tick(self.uptimeMillis());
    lapse();
    catchUp();
    long now = self.uptimeMillis();
    if (condition != shown && now - heardMillis > OVERDUE_MILLIS) {
      become(shown);
    } else if (condition != shown && levelling.isOver(learner.delayMillis(), now)) {
      show(condition);
    }
  }

  private void catchUp() {
    long now = self.uptimeMillis();
    boolean fresh = condition == Condition.FRESH;
    if (fresh) {
      alignment.tick();
    }
    if (!roster.equals(self.roster())) {
      // A sample of the old roster may hold too many liars. And the last pages of a retired key
      // come only by catching up, once others have them.
      roster = self.roster();
      alignment.postpone();
      recheckAtMillis = now + SPREAD_MILLIS;
      nextSlice = CatchUp.FIRST_SLICE;
      catchUp = null;
    }
    if (now - heardMillis > IN_TOUCH_MILLIS) {
      breakOff(now - heardMillis);
    }
    if (review.isDue(now)) {
      review(now);
    }
    if ((fresh && now < recheckAtMillis && !returning.haveReturned())
        || now - heardMillis > IN_TOUCH_MILLIS
        || !learner.isWhole()) {
      return;
    }
    if (catchUp == null) {
      boolean takesAll = !fresh || comparesBlocks() || returning.haveReturned();
      catchUp =
          new CatchUp(
              self, gossip, learner, nextSlice, takesAll ? learner.lastPart() : CatchUp.HEADS);
      inTouchAtStart = probes.shareAnsweredSince(now - IN_TOUCH_MILLIS);
    }
    if (catchUp.advance()) {
      // Seats that answer probes and nothing else must not bring on one comparison after another.
      catchUp
          .answeredShare()
          .ifPresent(share -> returning.compared(fresh ? Math.max(share, inTouchAtStart) : share));
      long nextMillis = nextCheckMillis(catchUp.honestBytes(), now);
      recheckAtMillis =
          Math.min(now < recheckAtMillis ? recheckAtMillis : Long.MAX_VALUE, nextMillis);
      catchUp = null;
      decidedMillis = fresh ? decidedMillis : readMillis;
      nextSlice = CatchUp.FIRST_SLICE;
      become(Condition.FRESH);
    }
  }

  private void review(long now) {
    long answered = probes.majorityAnsweredMillis();
    returning.inTouch(probes.shareAnsweredSince(now - IN_TOUCH_MILLIS), now);
    if (shown == Condition.FRESH
        || (condition != Condition.FRESH && now - answered > IN_TOUCH_MILLIS)) {
      levelling.rest(now);
    }
    long byPages = self.roster().reachedByMost(seat -> gossip.logs().stampMillis(seat.number()));
    long stamp = silentSeats.extend(byPages);
    if (stamp > byPages) {
      learner.wholeUntil(stamp);
    }
    if (learner.isCurrent()) {
      decidedMillis = readMillis;
    }
    if (gossip.isFollowing() && self.knowsTheTime()) {
      readMillis = now - (self.nowMillis() - stamp);
      heardMillis = Math.max(heardMillis, Math.min(answered, readMillis));
    }
    arrears.reached(stamp, self.nowMillis() - stamp, now);
    // A node that works through a backlog has no recent pages yet, but is not cut off.
    if (condition == Condition.SYNCING && (arrears.haveMovedAt(now) || !gossip.isFollowing())) {
      startedMillis = Math.max(startedMillis, answered);
    }
  }

  /** Only a node that has been listening all along can tell that it is cut off, and wait 30 s. */
  private boolean isBehindByItsOwnFault() {
    long now = self.uptimeMillis();
    return now - decidedMillis >= STARVED_MILLIS && starvation.lastMillis(now) > decidedMillis;
  }

  /**
   * What was learned before a break says nothing of what happened during it, so heads and
   * credibility are asked for again. The blocks that a short break hides are in the news, as they
   * are for a fresh node. Adopting them all is work enough to cause the next break.
   */
  private void breakOff(long silenceMillis) {
    if (silenceMillis >= STALE_MILLIS || comparesBlocks()) {
      nextSlice = CatchUp.FIRST_SLICE;
    } else if (catchUp != null) {
      nextSlice = catchUp.nextSlice();
    }
    catchUp = null;
  }

  /**
   * Where one seat weighs several points, nodes can part over a block in ways that notices do not
   * mend. Such a mesh is also small enough to compare its blocks again and again.
   */
  private boolean comparesBlocks() {
    return self.roster().seatCount() <= self.profile().mostSeatsToCompare();
  }

  private long nextCheckMillis(long snapshotBytes, long now) {
    long pauseMillis =
        Math.clamp(snapshotBytes / COMPARED_BYTES_PER_MILLI, COMPARE_MILLIS, LONGEST_PAUSE_MILLIS);
    return comparesBlocks() ? now + pauseMillis : Long.MAX_VALUE;
  }

  private void become(Condition next) {
    if (condition != next) {
      condition = next;
      nextSlice = CatchUp.FIRST_SLICE;
      alignment.postpone();
      learner.setFresh(next == Condition.FRESH);
      if (next != Condition.FRESH) {
        show(next);
      }
    }
  }

  private void show(Condition next) {
    if (shown != next) {
      shown = next;
      onChange.accept(next);
    }
  }
}
