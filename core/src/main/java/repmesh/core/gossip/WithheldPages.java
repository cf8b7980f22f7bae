package repmesh.core.gossip;

import static repmesh.core.host.Timing.NEVER;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Deque;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Every;
import repmesh.core.host.Timing;
import repmesh.core.log.Heartbeat;
import repmesh.core.membership.Membership;
import repmesh.core.membership.Quorums;
import repmesh.core.roster.Roster;
import repmesh.core.time.MeshClock;

/**
 * Tells up to when this node has the pages that W seats have heard. Any W include an honest seat of
 * those that acknowledged a page, so liars who bridge a cut cannot keep that page back unnoticed. A
 * seat that states a page which nobody has only fails to count, as if it were silent.
 */
public final class WithheldPages {
  private record Stated(long stampMillis, NewestPages pages) {}

  private static final class Seat {
    /** Oldest first. Their windows overlap. */
    final Deque<Stated> unmet = new ArrayDeque<>(1);

    long metMillis = NEVER;
  }

  private final HeardLogs logs;
  private final Membership membership;
  private final MeshClock clock;
  private final long lifeMillis;
  private final Int2ObjectMap<Seat> seats = new Int2ObjectOpenHashMap<>();
  private final Every reviews = new Every(Timing.HEARTBEAT_MILLIS);
  private long startedMillis = NEVER;
  private long rosterVersion;

  /** The gaps up to then are the node's own doing. */
  private long missedUntilMillis = NEVER;

  private long noneUntilMillis = NEVER;

  WithheldPages(HeardLogs logs, Membership membership, MeshClock clock, long lifeMillis) {
    this.logs = logs;
    this.membership = membership;
    this.clock = clock;
    this.lifeMillis = lifeMillis;
  }

  /** No page that was acknowledged by this time has been kept from this node. */
  public long noneUntilMillis() {
    return noneUntilMillis;
  }

  /** What this seat's heartbeat says. */
  public byte[] section() {
    if (startedMillis == NEVER) {
      return new byte[0];
    }
    Roster roster = membership.directory().roster();
    return ByteWriter.encode(
        NewestPages.of(logs, roster.rows(), startedMillis, clock.nowMillis())::write);
  }

  /**
   * Only while the time is known.
   *
   * @param keepsUp otherwise the node lacks pages anyway, and goes by the others' watermarks
   */
  public void tick(boolean keepsUp) {
    long nowMillis = clock.nowMillis();
    startedMillis = startedMillis == NEVER ? nowMillis : startedMillis;
    long version = membership.directory().roster().version();
    // A new roster's allowance may bar pages that others have taken.
    if (!keepsUp || version != rosterVersion) {
      rosterVersion = version;
      missedUntilMillis = nowMillis;
      noneUntilMillis = nowMillis;
      seats.clear();
    } else if (reviews.isDue(nowMillis)
        || nowMillis - noneUntilMillis > Timing.PROMISE_MILLIS / 2) {
      Roster roster = membership.inForce();
      noneUntilMillis =
          Math.max(noneUntilMillis, Quorums.reachedBy(Quorums.wide(roster), roster, this::review));
    }
  }

  /** Returns the last time at which the seat is known to have had no page that this node lacks. */
  private long review(int number) {
    Heartbeat newest = logs.of(number).newest();
    Seat seat = seats.computeIfAbsent(number, _ -> new Seat());
    if (newest == null || newest.stampMillis() == seat.metMillis) {
      return seat.metMillis;
    }
    NewestPages pages = NewestPages.in(newest.sections());
    if (pages == null) {
      return newest.stampMillis();
    }
    // A seat that has started again may have lost the only copy.
    seat.unmet.removeIf(it ->
        it.pages.startedMillis() != pages.startedMillis()
            || clock.nowMillis() - it.stampMillis > lifeMillis);
    while (!seat.unmet.isEmpty() && seat.unmet.element().pages.areAllIn(logs, missedUntilMillis)) {
      seat.metMillis = seat.unmet.remove().stampMillis;
    }
    if (seat.unmet.isEmpty() && pages.areAllIn(logs, missedUntilMillis)) {
      seat.metMillis = newest.stampMillis();
    } else if (seat.unmet.isEmpty()
        || newest.stampMillis() - seat.unmet.getLast().stampMillis
            >= NewestPages.WINDOW_MILLIS / 3) {
      seat.unmet.add(new Stated(newest.stampMillis(), pages));
    }
    return seat.metMillis;
  }
}
