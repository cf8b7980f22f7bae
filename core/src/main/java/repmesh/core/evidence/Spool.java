package repmesh.core.evidence;

import java.util.ArrayDeque;
import repmesh.core.host.Scratch;
import repmesh.core.quorum.Rules;

/** The scratch room as all cellars share it: drops what is old, and knows if something is lost. */
final class Spool {
  private static final long STEP_MILLIS = 5_000;

  private final Scratch scratch;
  private final long keepMillis;
  private final long[] chunk = new long[Scratch.MAX_WORDS];
  private final ArrayDeque<Milestone> milestones = new ArrayDeque<>();
  private long endPosition;
  private long lostUntilMillis;
  private long chunksRead;

  /** Everything before the position was written by then. */
  private record Milestone(long position, long millis) {}

  Spool(Scratch scratch, Rules rules) {
    this.scratch = scratch;
    this.keepMillis = rules.memoryMillis() + Mark.AHEAD_MILLIS;
  }

  /** A buffer for one chunk, to be used at once. */
  long[] chunk() {
    return chunk;
  }

  /** Writes a chunk, and returns its position. */
  long write(long[] words, int length) {
    long position = scratch.append(words, length);
    endPosition = position + 1;
    return position;
  }

  /** Reads into the {@link #chunk}, unless what was written then is too old to matter, or lost. */
  boolean read(long position, int length, long writtenMillis, long nowMillis) {
    if (isOver(writtenMillis, nowMillis)) {
      return false;
    }
    chunksRead++;
    if (scratch.read(position, chunk, length)) {
      return true;
    }
    lostUntilMillis = Math.max(lostUntilMillis, writtenMillis + keepMillis);
    return false;
  }

  boolean isOver(long writtenMillis, long nowMillis) {
    return writtenMillis + keepMillis <= nowMillis;
  }

  void tick(long nowMillis) {
    if (milestones.isEmpty() || nowMillis >= milestones.getLast().millis + STEP_MILLIS) {
      milestones.addLast(new Milestone(endPosition, nowMillis));
    }
    // The extra step allows for a clock that is set back a little.
    while (!milestones.isEmpty() && isOver(milestones.getFirst().millis + STEP_MILLIS, nowMillis)) {
      scratch.dropBefore(milestones.removeFirst().position);
    }
  }

  /** False from when evidence was found missing until it would have been forgotten anyway. */
  boolean isWhole(long nowMillis) {
    return nowMillis >= lostUntilMillis;
  }

  long chunksRead() {
    return chunksRead;
  }
}
