package repmesh.lab.sim.world;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import repmesh.core.wire.MessageType;

/**
 * A processor that counts a price for each piece of work, and takes that time only if it has been
 * slowed down. What comes meanwhile waits as at a real node: urgent answers go first, the rest take
 * turns with what can wait, and that is dropped once it is old.
 */
final class SimulatedCpu {
  // About what a real node takes: see journal/simulated-overload.md.
  static final long SIGNATURE_NANOS = 45_000;
  static final long TASK_NANOS = 20_000;
  static final long POLL_NANOS = 20_000;
  private static final long FRAME_NANOS = 50_000;
  private static final long BYTE_NANOS = 50;

  private static final long STALE_MILLIS = 3_000;

  private static final long TURN_MILLIS = 100;

  private record Work(int peer, int bytes, long sinceMillis, Runnable run) {}

  private final World world;
  private final Queue<Work> urgent = new ArrayDeque<>();
  private final Queue<Work> prompt = new ArrayDeque<>();
  private final Queue<Work> canWait = new ArrayDeque<>();
  private long messageMicros;
  private double slowdown;
  private long workNanos;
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

  /** Work takes so many times its price from now on. What it has begun is done by then. */
  void setSlowdown(double factor) {
    slowdown = factor;
    freeAtMicros = Math.min(freeAtMicros, 1_000 * world.nowMillis());
  }

  boolean isSlow() {
    return messageMicros > 0 || slowdown > 0;
  }

  /** The price of all that it has done. */
  long workNanos() {
    return workNanos;
  }

  void charge(long nanos) {
    workNanos += nanos;
    stayBusy((long) (slowdown * nanos / 1_000));
  }

  /** For a frame, sent or received. */
  void chargeFrame(int bytes) {
    charge(FRAME_NANOS + BYTE_NANOS * bytes);
    stayBusy(messageMicros);
  }

  private void stayBusy(long micros) {
    freeAtMicros = Math.max(freeAtMicros, 1_000 * world.nowMillis()) + micros;
  }

  void take(int peer, byte[] frame, Runnable work) {
    if (!isSlow() && !isTurnDue) {
      chargeFrame(frame.length);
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
        new Work(peer, frame.length, world.nowMillis(), work));
  }

  private void enqueue(Queue<Work> queue, Work work) {
    drainedMillis = prompt.isEmpty() ? world.nowMillis() : drainedMillis;
    queue.add(work);
    if (!isTurnDue) {
      turn();
    }
  }

  /** A turn ends, and the core is polled, once all has been read or the turn has had its time. */
  boolean putsOffAPoll() {
    long now = world.nowMillis();
    boolean isBusy = isSlow() && (isTurnDue || freeAtMicros / 1_000 > now);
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

  boolean hasUnread(int peer) {
    return !prompt.isEmpty() && prompt.stream().anyMatch(work -> work.peer == peer);
  }

  /** A link has closed, and what was unread goes with it. */
  void dropFramesOf(int peer) {
    List.of(urgent, prompt, canWait).forEach(queue -> queue.removeIf(work -> work.peer == peer));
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
      Work work = next().remove();
      chargeFrame(work.bytes);
      work.run.run();
    }
    isTurnDue = !isIdle();
    if (isTurnDue) {
      world.timeline().at(Math.min(freeAtMicros / 1_000, now + TURN_MILLIS), this::turn);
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
