package repmesh.core.sync;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.decision.DecisionLane;
import repmesh.core.host.Every;
import repmesh.core.host.Self;
import repmesh.core.log.Header;
import repmesh.core.quorum.Rules;

/**
 * The mesh time up to which this node holds every quorum that was ever complete. Being current
 * moves that on, unless there is a <i>gap</i>: a quorum may have been completed since, whose oldest
 * verdict has left the evidence. Only members that have got further close a gap, or a recount.
 */
public final class CountedUntil {
  private static final String NAME = "counted";
  private static final long SAVE_MILLIS = 10_000;

  private final Self self;
  private final Rules rules;
  private final DecisionLane lane;
  private final Int2LongMap oldestMillisByLog = new Int2LongOpenHashMap();
  private final Every save = new Every(SAVE_MILLIS);

  /** Of the whole mesh, or 0 if this node has never known. */
  private long wideMillis;

  /** Of the seats that it reaches, which may be a bare majority. */
  private long reachedMillis;

  /** An honest seat wrote a page by then. Known only while nothing has been counted. */
  private long meshRanMillis = Long.MAX_VALUE;

  private int mostSeats;

  /** How many seats counted at the last look, and when that was last seen to have fallen. */
  private int seats;

  private long shrankMillis;
  private boolean isWide;
  private boolean hasRecord;
  private boolean hasSentNotices;
  private boolean withholdsALift;

  /** What is saved next. It is a period old, so the decisions that it speaks for are saved. */
  private long toSaveMillis;

  private long savedMillis = -1;

  CountedUntil(Self self, Rules rules, DecisionLane lane) {
    this.self = self;
    this.rules = rules;
    this.lane = lane;
    this.mostSeats = self.roster().seatsMadeBy(Long.MAX_VALUE);
    this.seats = mostSeats;
    byte[] saved = self.disk().load(NAME);
    if (saved != null) {
      var in = new ByteReader(saved);
      hasRecord = true;
      wideMillis = in.number();
      mostSeats = in.integer();
      seats = in.integer();
      shrankMillis = in.number();
      toSaveMillis = wideMillis;
    }
  }

  /** A page has been followed. It shows how old the mesh is at least. */
  public void heard(Header page) {
    if (wideMillis == 0 && self.directory().get(page.reporter()).isSeated()) {
      long millis = page.number() == 1 ? page.stampMillis() : page.previousStampMillis();
      oldestMillisByLog.mergeLong(page.reporter(), millis, Math::min);
    }
  }

  /** Whether a wide majority is in reach, so that a recount can speak for the whole mesh. */
  public boolean isWide() {
    return isWide;
  }

  /** Whether a recount with the seats in reach would close a gap. */
  public boolean wantsARecount() {
    return hasAGapAfter(isWide ? wideMillis : reachedMillis);
  }

  /** Whether it may lack a quorum that even a bare majority would owe. */
  public boolean hasAGapWithinReach() {
    return hasAGapAfter(reachedMillis);
  }

  /** The oldest time of a quorum that may have been missed, and still holds. */
  public long firstMissedMillis() {
    return firstMissedAfter(isWide ? wideMillis : reachedMillis);
  }

  /** The tally finds any quorum that is later than this. */
  public long lastMissedMillis() {
    return self.nowMillis() - rules.tellableMillis();
  }

  /** The largest roster since the gap began. By a smaller one, old verdicts would weigh more. */
  public int mostSeats() {
    return mostSeats;
  }

  /** The mesh time since which no more seats have counted than do now. */
  public long shrankMillis() {
    return shrankMillis;
  }

  /** A recount has ended, and the node has tallied all through it. */
  public void recounted(boolean wasWide) {
    reachedMillis = self.nowMillis() - Lag.MOST_LAG_MILLIS;
    wideMillis = wasWide ? Math.max(wideMillis, reachedMillis) : wideMillis;
  }

  /** Whether a node that had counted up to that time, and no further, would have a gap. */
  public boolean hasAGapAfter(long millis) {
    boolean isANewMesh = millis == 0 && meshRanMillis > lastMissedMillis();
    return !isANewMesh && firstMissedAfter(millis) < lastMissedMillis();
  }

  public void setHasSentNotices(boolean has) {
    hasSentNotices = has;
  }

  /** While it does, the node says stale, and closes nobody's gap. */
  public void setWithholdsALift(boolean withholds) {
    withholdsALift = withholds;
  }

  boolean withholdsALift() {
    return withholdsALift;
  }

  /** Whether this node has yet to say what its recount finds. */
  boolean isRecounting() {
    return wantsARecount() && !hasSentNotices;
  }

  /** What it tells its peers. */
  long millis() {
    return self.isSureOfTheTime() && !isAhead() && !withholdsALift ? wideMillis : 0;
  }

  boolean hasAGap() {
    return hasAGapAfter(wideMillis);
  }

  /** Takes the uptimes up to which the node is current, and a wide majority has answered it. */
  void measure(long currentMillis, long wideAnsweredMillis) {
    if (!hasRecord) {
      // The disk is new, or from a version that kept no record.
      hasRecord = true;
      wideMillis = self.lastStampMillis();
      toSaveMillis = wideMillis;
    }
    if (!self.isSureOfTheTime()) {
      return;
    }
    long now = self.nowMillis();
    isWide = self.uptimeMillis() - wideAnsweredMillis <= Lag.PROMISED_MILLIS;
    if (isAhead()) {
      wideMillis = 1;
      reachedMillis = 1;
    }
    wideMillis = Math.min(now, Math.max(wideMillis, lane.countedMillis()));
    reachedMillis = Math.min(now, Math.max(reachedMillis, wideMillis));
    if (wideMillis == 0) {
      meshRanMillis =
          oldestMillisByLog
              .values()
              .longStream()
              .sorted()
              .skip(self.roster().liarsAtMost())
              .findFirst()
              .orElse(Long.MAX_VALUE);
      long ownMillis = self.lastStampMillis();
      meshRanMillis = ownMillis == 0 ? meshRanMillis : Math.min(meshRanMillis, ownMillis);
    }
    mostSeats = Math.max(mostSeats, self.roster().seatCount());
    if (!hasAGapAfter(reachedMillis)) {
      reachedMillis = Math.max(reachedMillis, ifRecent(currentMillis));
    }
    if (!hasAGap()) {
      long widelyCurrentMillis = Math.min(currentMillis, wideAnsweredMillis);
      wideMillis = Math.max(wideMillis, ifRecent(widelyCurrentMillis));
      mostSeats = now - wideMillis <= Lag.MOST_LAG_MILLIS ? self.roster().seatCount() : mostSeats;
    }
    if (self.roster().seatCount() != seats) {
      shrankMillis = self.roster().seatCount() < seats ? now : shrankMillis;
      seats = self.roster().seatCount();
      save(savedMillis < 0 ? toSaveMillis : savedMillis);
    }
    if (save.isDue(self.uptimeMillis())) {
      if (toSaveMillis != savedMillis) {
        save(toSaveMillis);
      }
      toSaveMillis = wideMillis;
    }
  }

  /** What was counted by a time that the mesh has not reached says nothing of this one. */
  private boolean isAhead() {
    return wideMillis > self.nowMillis() + Rules.MOST_AHEAD_MILLIS;
  }

  /** In mesh time, or 0. Peers that have never been current give a lag of weeks. */
  private long ifRecent(long uptimeMillis) {
    return self.uptimeMillis() - uptimeMillis < Lag.AWAY_MILLIS
        ? self.timeAtStart() + uptimeMillis
        : 0;
  }

  private void save(long millis) {
    if (self.disk().failure() == null) {
      savedMillis = millis;
      var out = new ByteWriter();
      out.number(millis);
      out.number(mostSeats);
      out.number(seats);
      out.number(shrankMillis);
      self.disk().save(NAME, out.toBytes());
      self.disk().syncWithin(SAVE_MILLIS, () -> {});
    }
  }

  private long firstMissedAfter(long millis) {
    return Math.max(
        0, Math.max(millis, self.nowMillis() - rules.holdMillis()) - rules.lifeMillis());
  }
}
