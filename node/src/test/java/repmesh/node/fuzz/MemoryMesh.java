package repmesh.node.fuzz;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import repmesh.core.MeshNode;
import repmesh.core.host.Clock;
import repmesh.core.host.Host;
import repmesh.core.host.Links;
import repmesh.core.log.Prefix;
import repmesh.core.pool.State;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Directory;
import repmesh.core.sync.Condition;
import repmesh.core.wire.Message;
import repmesh.core.wire.Wire;

/** The {@link Cast} as real nodes on one thread. It runs the same way every time. */
final class MemoryMesh implements Clock, MeshNode.Listener {
  static final long STEP_MILLIS = 100;

  /** A frame that the last seat sent. */
  record Said(long step, int to, byte[] frame) {}

  final List<MeshNode> nodes = new ArrayList<>();
  final List<Said> said = new ArrayList<>();
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private long steps;

  /** Unless it {@code speaks}, the last seat is left for the caller to play. */
  MemoryMesh(boolean lastSeatSpeaks) {
    var keys = new Signatures();
    for (int seat = 0; seat < (lastSeatSpeaks ? Cast.SEATS : Cast.LIAR); seat++) {
      var disk = new MemoryDisk(tasks::add);
      var random = new SplittableRandom(seat);
      var host = new Host(this, new Wires(seat), disk, keys.signer(Cast.key(seat)), keys, random);
      nodes.add(new MeshNode(host, Rules.DEFAULT, Cast.SIGNED, null, this));
    }
    for (int seat = 0; seat < nodes.size(); seat++) {
      for (int peer = 0; peer < Cast.SEATS; peer++) {
        if (peer != seat) {
          nodes.get(seat).linkUp(peer);
        }
      }
    }
  }

  /** All that the last seat says in a short, honest life with a few verdicts in it. */
  static List<Said> honestTraffic() {
    var mesh = new MemoryMesh(true);
    mesh.run(10);
    mesh.nodes.forEach(node -> node.post(Cast.VERDICTS, "key", _ -> {}));
    mesh.run(10);
    mesh.nodes.getLast().read(0, 1, 10, false, _ -> {});
    mesh.nodes.getFirst().read(Cast.LIAR, 1, 10, false, _ -> {});
    mesh.run(2);
    return mesh.said;
  }

  void run(int count) {
    for (int i = 0; i < count; i++, steps++) {
      do {
        for (Runnable task; (task = tasks.poll()) != null; ) {
          task.run();
        }
        for (MeshNode node : nodes) {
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
    return Cast.START_MILLIS + uptimeMillis();
  }

  @Override
  public void changed(Prefix prefix, State from, State to) {}

  @Override
  public void conditionChanged(Condition condition) {}

  @Override
  public void warn(String message) {}

  private final class Wires implements Links {
    private final int seat;

    Wires(int seat) {
      this.seat = seat;
    }

    @Override
    public void send(int peer, Message message) {
      byte[] frame = Wire.encode(message);
      if (seat == Cast.LIAR) {
        said.add(new Said(steps, peer, frame));
      }
      if (peer < nodes.size()) {
        tasks.add(() -> {
          if (nodes.get(peer).admit(seat, frame.length)) {
            nodes.get(peer).receive(seat, Wire.decode(frame));
          }
        });
      }
    }

    @Override
    public boolean isUp(int peer) {
      return peer < Cast.SEATS;
    }

    @Override
    public boolean isCongested(int peer) {
      return false;
    }

    @Override
    public void admit(Directory directory) {}
  }
}
