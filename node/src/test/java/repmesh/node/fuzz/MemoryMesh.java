package repmesh.node.fuzz;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import repmesh.core.MeshCore;
import repmesh.core.bytes.ByteReader;
import repmesh.core.certification.ClaimMessage;
import repmesh.core.decision.Decisions;
import repmesh.core.decision.state.State;
import repmesh.core.host.Clock;
import repmesh.core.host.KeyFolder;
import repmesh.core.host.Machine;
import repmesh.core.host.PeerLinks;
import repmesh.core.host.SegmentLog;
import repmesh.core.host.SideRecord;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Rules;
import repmesh.core.roster.SignedRoster;
import repmesh.core.status.Condition;
import repmesh.core.wire.MessageType;
import repmesh.node.crypto.X25519Tagging;

/** The {@link FuzzSeats} as real nodes on one thread. It runs the same way every time. */
public final class MemoryMesh implements Clock, MeshCore.Listener {
  static final long STEP_MILLIS = Timing.TICK_MILLIS;

  /** A frame that the last seat sent. */
  record Said(long step, int to, byte[] frame) {}

  final List<MeshCore> nodes = new ArrayList<>();
  final List<Said> said = new ArrayList<>();
  final FuzzSignatures keys = new FuzzSignatures();

  long bytesBetweenNodes;

  /** From the first node to the seat that the caller plays, and to guests. */
  long bytesToOthers;

  /** What makes a liar's frame fit: the newest claim, and the ids of the first node's questions. */
  private final Map<String, Object> overheard = new TreeMap<>();

  private final List<MemoryDisk> disks = new ArrayList<>();
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private Decisions.Listener changes = (_, _, _) -> {};
  private long steps;
  private boolean isOverheard = true;

  /** Unless it {@code speaks}, the last seat is left for the caller to play. */
  MemoryMesh(boolean lastSeatSpeaks) {

    for (int seat = 0; seat < (lastSeatSpeaks ? FuzzSeats.SEATS : FuzzSeats.LIAR); seat++) {
      var disk = new MemoryDisk(tasks::add);
      disks.add(disk);
      var random = new SplittableRandom(seat);
      var host =
          new Machine(
              this,
              new Wires(seat),
              disk,
              new NoSegments(),
              keyFolder(),
              keys.signer(FuzzSeats.key(seat)),
              keys,
              new X25519Tagging(),
              random);
      nodes.add(new MeshCore(host, Rules.DEFAULT, FuzzSeats.SIGNED, null, this));
    }
    for (int seat = 0; seat < nodes.size(); seat++) {
      for (int peer = 0; peer < FuzzSeats.SEATS; peer++) {
        if (peer != seat) {
          nodes.get(seat).linkUp(peer);
        }
      }
    }
  }

  /** A node that has stopped syncing, and whose time then stands still. */
  public static MeshCore startedNode(Decisions.Listener changes) {
    var mesh = new MemoryMesh(true);
    mesh.changes = changes;
    while (mesh.nodes.getFirst().condition() == Condition.SYNCING) {
      mesh.run(1);
    }
    return mesh.nodes.getFirst();
  }

  /** All that the last seat says in a short, honest life with a few verdicts in it. */
  static List<Said> honestTraffic() {
    var mesh = new MemoryMesh(true);
    mesh.run(10);
    mesh.nodes.forEach(node -> node.post(FuzzSeats.VERDICTS, "key", _ -> {}));
    mesh.run(10);
    mesh.nodes.getLast().read(0, 1, 10, false, _ -> {});
    mesh.nodes.getFirst().read(FuzzSeats.LIAR, 1, 10, false, _ -> {});
    mesh.run(2);
    return mesh.said;
  }

  /** Hands a node a frame that may be anything, as a link does. */
  void deliver(int from, int to, byte[] frame) {
    if (nodes.get(to).admit(from, frame.length)) {
      nodes.get(to).receive(from, frame);
    }
  }

  /** Ends the overhearing, which would count as the nodes' work. */
  Map<String, Object> takeOverheard() {
    isOverheard = false;
    return overheard;
  }

  long storedBytes() {
    return disks.stream().mapToLong(MemoryDisk::bytes).sum();
  }

  void run(int count) {
    for (int i = 0; i < count; i++, steps++) {
      do {
        for (Runnable task; (task = tasks.poll()) != null; ) {
          task.run();
        }
        for (MeshCore node : nodes) {
          if (node.poll() <= uptimeMillis()) {
            node.poll();
          }
        }
      } while (!tasks.isEmpty());
    }
  }

  @Override
  public long uptimeMillis() {
    return steps * STEP_MILLIS;
  }

  @Override
  public long wallMillis() {
    return FuzzSeats.START_MILLIS + uptimeMillis();
  }

  @Override
  public void changed(Prefix prefix, State from, State to) {
    changes.changed(prefix, from, to);
  }

  @Override
  public void conditionChanged(Condition condition) {}

  @Override
  public void enrolled(SignedRoster roster) {}

  @Override
  public void warn(String message) {}

  @Override
  public void caughtUp() {}

  private void overhear(byte[] frame) {
    var in = new ByteReader(frame);
    in.skip(1);
    switch (MessageType.of(frame)) {
      case SWEEP, ASK_REFILL -> overheard.put("nonce", in.fixed64());
      case ASK_PROOF, ASK_MARK, ASK_SCAN -> overheard.put("id", in.fixed64());
      case CLAIM -> overheard.put("claim", ClaimMessage.SignedClaim.read(in).claim().id());
      case null, default -> {}
    }
  }

  /** That of a new key, which has only an empty tail. */
  private KeyFolder keyFolder() {
    var missing = new Unread(null, tasks::add);
    return new KeyFolder(
        new Unread(new byte[0], tasks::add),
        missing,
        missing,
        missing,
        missing,
        missing,
        missing,
        new MemoryDisk(tasks::add),
        new NoSegments(),
        missing,
        missing);
  }

  /** No node starts twice, so nothing that is saved is read again. */
  private record Unread(byte @Nullable [] load, Executor later) implements SideRecord {
    @Override
    public void save(byte[] value, Runnable whenDurable) {
      later.execute(whenDurable);
    }

    @Override
    public @Nullable String failure() {
      return null;
    }
  }

  private static final class NoSegments implements SegmentLog {
    @Override
    public void append(long segment, byte[] record) {}

    @Override
    public void replay(Consumer<byte[]> visitor) {}

    @Override
    public void dropBefore(long segment) {}
  }

  private final class Wires implements PeerLinks {
    private final int seat;

    Wires(int seat) {
      this.seat = seat;
    }

    @Override
    public void send(int peer, byte[] frame) {
      if (seat == FuzzSeats.LIAR) {
        said.add(new Said(steps, peer, frame));
      }
      if (peer < nodes.size()) {
        bytesBetweenNodes += frame.length;
        tasks.add(() -> deliver(seat, peer, frame));
      } else if (seat == 0) {
        bytesToOthers += frame.length;
        if (isOverheard) {
          overhear(frame);
        }
      }
    }

    @Override
    public boolean isUp(int peer) {
      return peer < FuzzSeats.SEATS;
    }

    @Override
    public boolean isCongested(int peer) {
      return false;
    }

    @Override
    public void admit(Directory directory) {}
  }
}
