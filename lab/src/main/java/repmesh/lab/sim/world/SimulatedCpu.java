package repmesh.lab.sim.world;

import java.util.ArrayDeque;
import java.util.Queue;
import repmesh.core.wire.MessageType;

/**
 * A processor that takes a fixed time for each message, sent or received. What comes meanwhile
 * waits as at a real node: urgent answers go first, the rest take turns with what can wait, and
 * that is dropped once it is old.
 */
final class SimulatedCpu {
  private static final long STALE_MILLIS = 3_000;

  private static final long TURN_MILLIS = 100;

  private record Work(long sinceMillis, Runnable run) {}

  private final World world;
  private final Queue<Work> urgent = new ArrayDeque<>();
  private final Queue<Work> prompt = new ArrayDeque<>();
  private final Queue<Work> canWait = new ArrayDeque<>();
  private long messageMicros;
  private long freeAtMicros;
  private long polledMillis;
  private long drainedMillis;
  private boolean isTurnDue;
  private boolean wasPrompt;

  SimulatedCpu(World world) {
    this.world = world;
  }

  void setMessageMicros(long micros) {
    messageMicros = micros;
  }

  void charge() {
    freeAtMicros = Math.max(freeAtMicros, 1_000 * world.nowMillis()) + messageMicros;
  }

  void take(byte[] frame, Runnable work) {
    if (messageMicros == 0 && !isTurnDue) {
      work.run();
      return;
    }
    MessageType type = MessageType.of(frame);
    enqueue(
        switch (type == null ? MessageType.Urgency.PROMPT : type.urgency()) {
          case URGENT -> urgent;
          case PROMPT -> prompt;
          case BULK -> canWait;
        },
        work);
  }

  private void enqueue(Queue<Work> queue, Runnable work) {
    drainedMillis = prompt.isEmpty() ? world.nowMillis() : drainedMillis;
    queue.add(new Work(world.nowMillis(), work));
    if (!isTurnDue) {
      turn();
    }
  }

  /** A turn ends, and the core is polled, once all has been read or the turn has had its time. */
  boolean putsOffAPoll() {
    long now = world.nowMillis();
    boolean isBusy = messageMicros > 0 && (isTurnDue || freeAtMicros / 1_000 > now);
    if (isBusy && now - polledMillis < TURN_MILLIS) {
      return true;
    }
    polledMillis = now;
    return false;
  }

  /** As a real node counts it: since no prompt frame was left to read. */
  long backlogMillis() {
    return prompt.isEmpty() ? 0 : world.nowMillis() - drainedMillis;
  }

  /** The process has ended. */
  void clear() {
    urgent.clear();
    prompt.clear();
    canWait.clear();
  }

  private void turn() {
    isTurnDue = true;
    long now = world.nowMillis();
    while (!canWait.isEmpty() && now - canWait.element().sinceMillis > STALE_MILLIS) {
      canWait.remove();
    }
    while (freeAtMicros / 1_000 <= now && !isIdle()) {
      charge();
      next().remove().run.run();
    }
    isTurnDue = !isIdle();
    if (isTurnDue) {
      world.timeline().at(freeAtMicros / 1_000, this::turn);
    }
  }

  private boolean isIdle() {
    return urgent.isEmpty() && prompt.isEmpty() && canWait.isEmpty();
  }

  private Queue<Work> next() {
    if (!urgent.isEmpty()) {
      return urgent;
    }
    wasPrompt = canWait.isEmpty() || (!prompt.isEmpty() && !wasPrompt);
    return wasPrompt ? prompt : canWait;
  }
}
