package repmesh.core.decision;

import org.jspecify.annotations.Nullable;
import repmesh.core.log.Prefix;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;
import repmesh.core.wire.Message.AskChanges;
import repmesh.core.wire.Message.Changes;
import repmesh.core.wire.Message.Cursor;

/** How far this node has read one peer's decisions. Times are this node's uptime. */
final class PeerFeed {
  private static final long LONG_AGO = Long.MIN_VALUE / 2;

  /**
   * What has been read of a peer's table.
   *
   * @param readMillis every change that the peer had made by then has been read
   * @param currentMillis the peer said that those were all that there was to decide until then
   * @param isAssured it said that it knows this of the whole mesh, and of the whole past
   * @param countedMillis the mesh time up to which it said that it has missed no quorum
   */
  record Progress(long readMillis, long currentMillis, boolean isAssured, long countedMillis) {
    static final Progress NONE = new Progress(LONG_AGO, LONG_AGO, false, 0);
  }

  final int seat;

  /** How many of its rows are in the {@link Attestations}. */
  int attested;

  /**
   * Those of them that would change a prefix's state, oldest first, each with the progress from
   * before it came.
   */
  final SaltedMap<Prefix, Progress> differences;

  private Cursor cursor = Cursor.START;
  private Progress progress = Progress.NONE;

  /** What the cursor and the progress become once a reading of several answers has ended. */
  private long nextSerial;

  private Progress nextProgress = Progress.NONE;
  private long informedSinceMillis = Long.MAX_VALUE;
  private @Nullable AskChanges open;
  private long askedMillis = LONG_AGO;
  private long sentMillis = LONG_AGO;
  private boolean isBusy;
  private boolean isRecounting;
  private boolean isBack;

  /** How many of its waits to be borne out have ended in vain, since it last kept up. */
  private int rewinds;

  PeerFeed(int seat, Salt salt) {
    this.seat = seat;
    this.differences = new SaltedMap<>(salt);
  }

  Progress progress() {
    return progress;
  }

  /** The progress up to which this node holds all that the peer does. */
  Progress settled() {
    return differences.isEmpty() ? progress : differences.values().iterator().next();
  }

  /** In mesh time: from when the peer would have learned of any quorum. */
  long informedSinceMillis() {
    return informedSinceMillis;
  }

  /** Whether it has said since that uptime that its recount has yet to end. */
  boolean isRecounting(long sinceMillis) {
    return isRecounting && progress.readMillis() >= sinceMillis;
  }

  /** Whether it has been away, and cannot yet know what was decided meanwhile. */
  boolean isBack() {
    return isBack;
  }

  /** Whether a reading of several answers is under way. */
  boolean isReading() {
    return cursor.resumeAfter() != null;
  }

  /** Whether to ask now, given how long to wait after an answer and for one. */
  boolean isDue(long periodMillis, long timeoutMillis, long uptimeMillis) {
    // A member that is slow to answer is asked no more often than one that is quick.
    return open != null
        ? uptimeMillis - sentMillis >= Math.max(timeoutMillis, periodMillis)
        : isBusy || uptimeMillis - Math.min(askedMillis, sentMillis) >= periodMillis;
  }

  /** The serial after which the present reading began. */
  long serial() {
    return cursor.serial();
  }

  /** Each wait is twice the last, until it is longer than the others take to get as far. */
  boolean endsItsWait(long firstWaitMillis, long uptimeMillis) {
    boolean isOver = (uptimeMillis - sentMillis) >> rewinds >= firstWaitMillis;
    rewinds += isOver ? 1 : 0;
    return isOver;
  }

  /** It has room for more rows. That shows nothing until it has been read to the end. */
  void hasRoom() {
    rewinds = isBusy ? rewinds : 0;
  }

  /** The rows after that serial are about to be forgotten, and are to be read again. */
  void rewind(long serial) {
    progress = settled();
    cursor = new Cursor(cursor.epoch(), Math.min(serial, cursor.serial()), null);
    open = null;
    isBusy = true;
  }

  /** The question may have been lost with the last link. */
  void linkUp() {
    sentMillis = LONG_AGO;
  }

  /**
   * A question that is still open is put again as it was, so that a slow answer still counts. Not
   * under other {@code seats}, which decide who may answer.
   */
  AskChanges ask(long request, int limit, byte[] lone, long seats, long uptimeMillis) {
    if (open == null || open.seats() != seats) {
      open = new AskChanges(request, cursor, limit, lone, seats);
      askedMillis = uptimeMillis;
    }
    sentMillis = uptimeMillis;
    return open;
  }

  /** The most rows that this answer may hold, or 0 if it was not asked for. */
  int limitOf(Changes answer) {
    return open != null && open.request() == answer.request() ? open.limit() : 0;
  }

  /** Whether the peer has started anew, so that what it said before no longer stands. */
  boolean isNewEpoch(Changes answer) {
    return answer.next().epoch() != cursor.epoch();
  }

  /** Moves on, after the rows of an answer that was asked for have been taken. */
  void advance(Changes answer, boolean isBusy) {
    Cursor next = answer.next();
    if (isNewEpoch(answer)) {
      cursor = new Cursor(next.epoch(), 0, null);
    }
    // What changes while a long reading goes on may lie before its place, and is left to the next.
    if (cursor.resumeAfter() == null) {
      nextSerial = next.serial();
      nextProgress =
          new Progress(
              askedMillis,
              askedMillis - answer.lagMillis(),
              answer.isAssured(),
              answer.countedMillis());
    }
    if (next.resumeAfter() == null) {
      progress = nextProgress;
    }
    long serial = next.resumeAfter() == null ? nextSerial : cursor.serial();
    this.isBusy = isBusy || isReading() || next.resumeAfter() != null;
    cursor = new Cursor(next.epoch(), serial, next.resumeAfter());
    informedSinceMillis = answer.informedSinceMillis();
    isRecounting = answer.isRecounting();
    isBack = answer.isBack();

    open = null;
  }
}
