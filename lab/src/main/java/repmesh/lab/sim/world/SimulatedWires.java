package repmesh.lab.sim.world;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import repmesh.node.net.SendQueue;

/** Shares each machine's bandwidth evenly among the links that have bytes to send, as TCP does. */
final class SimulatedWires {
  private static final int STEP_MILLIS = 10;
  private static final int PACKET_BYTES = 1_400;

  /** What a frame takes on the wire besides itself: its length, and the headers of TLS and TCP. */
  static final int FRAME_BYTES = 60;

  /** What a real node has handed to its socket, and can no longer reorder or drop. */
  private static final int SOCKET_BYTES = 32 << 10;

  /** The promises excuse a node whose frames take longer than this. */
  private static final int MILD_DELAY_MILLIS = 600;

  /** One way of one link. */
  final class Flow {
    private final SimulatedMachine from;
    private final SimulatedMachine to;
    private final Consumer<byte[]> sent;
    private final Queue<byte[]> socket = new ArrayDeque<>();
    private SendQueue queue = new SendQueue();
    private long unsentBytes;
    private long firstSentBytes;
    private long reviewMillis;

    /** What is left of the bytes that were waiting at {@code timedMillis}. */
    private long timedBytes;

    private long timedMillis;

    /** {@code sent} takes each frame as its last byte leaves. */
    Flow(SimulatedMachine from, SimulatedMachine to, Consumer<byte[]> sent) {
      this.from = from;
      this.to = to;
      this.sent = sent;
    }

    void send(byte[] frame) {
      if (socket.isEmpty() && from.bytesPerSecond() == 0 && to.bytesPerSecond() == 0) {
        sent.accept(frame);
      } else if (queue.bytes() < SendQueue.MAX_BYTES) {
        queue.add(frame);
        fillSocket();
        activate(this);
      }
    }

    boolean isCongested() {
      return queue.bytes() > SendQueue.CONGESTED_BYTES;
    }

    void clear() {
      queue = new SendQueue();
      socket.clear();
      unsentBytes = 0;
      firstSentBytes = 0;
      timedBytes = 0;
    }

    private void fillSocket() {
      for (byte[] next; unsentBytes < SOCKET_BYTES && (next = queue.poll()) != null; ) {
        socket.add(next);
        unsentBytes += next.length + FRAME_BYTES;
      }
    }

    private void review() {
      if (world.nowMillis() >= reviewMillis) {
        reviewMillis = world.nowMillis() + SendQueue.REVIEW_MILLIS;
        queue.dropOutdated();
      }
      if (timedBytes <= 0 || !world.network().carries(from, to)) {
        timedBytes = unsentBytes + queue.bytes();
        timedMillis = world.nowMillis();
      } else if (world.nowMillis() - timedMillis > MILD_DELAY_MILLIS) {
        from.noteLongDelay();
        to.noteLongDelay();
      }
    }

    private boolean sendPacket() {
      long room = Math.min(leftOf(from, sentBytes), leftOf(to, receivedBytes));
      if (socket.isEmpty() || room <= 0 || !world.network().carries(from, to)) {
        return false;
      }
      long bytes = Math.min(Math.min(room, PACKET_BYTES), unsentBytes);
      sentBytes.mergeLong(from.number(), bytes, Long::sum);
      receivedBytes.mergeLong(to.number(), bytes, Long::sum);
      unsentBytes -= bytes;
      firstSentBytes += bytes;
      while (!socket.isEmpty() && firstSentBytes >= socket.element().length + FRAME_BYTES) {
        firstSentBytes -= socket.element().length + FRAME_BYTES;
        sent.accept(socket.remove());
      }
      fillSocket();
      timedBytes = socket.isEmpty() ? 0 : timedBytes - bytes;
      return true;
    }
  }

  private final World world;

  /** The one that has waited longest first. */
  private final ObjectLinkedOpenHashSet<Flow> active = new ObjectLinkedOpenHashSet<>();

  /** By machine, in this step. */
  private final Int2LongMap sentBytes = new Int2LongOpenHashMap();

  private final Int2LongMap receivedBytes = new Int2LongOpenHashMap();

  SimulatedWires(World world) {
    this.world = world;
  }

  private void activate(Flow flow) {
    if (active.isEmpty()) {
      world.timeline().after(STEP_MILLIS, this::step);
    }
    active.add(flow);
  }

  private void step() {
    sentBytes.clear();
    receivedBytes.clear();
    active.forEach(Flow::review);
    for (Queue<Flow> turns = new ArrayDeque<>(active); !turns.isEmpty(); ) {
      Flow flow = turns.remove();
      if (flow.sendPacket()) {
        active.addAndMoveToLast(flow);
        turns.add(flow);
      }
    }
    active.removeIf(flow -> flow.socket.isEmpty());
    if (!active.isEmpty()) {
      world.timeline().after(STEP_MILLIS, this::step);
    }
  }

  private static long leftOf(SimulatedMachine machine, Int2LongMap usedBytes) {
    return machine.bytesPerSecond() == 0
        ? Long.MAX_VALUE
        : Math.ceilDiv(machine.bytesPerSecond() * STEP_MILLIS, 1_000)
            - usedBytes.get(machine.number());
  }
}
