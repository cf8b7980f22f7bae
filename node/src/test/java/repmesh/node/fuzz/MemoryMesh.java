package repmesh.node.fuzz;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import repmesh.core.MeshNode;
import repmesh.core.bytes.MalformedException;
import repmesh.core.decision.State;
import repmesh.core.host.BesideKey;
import repmesh.core.host.Clock;
import repmesh.core.host.Host;
import repmesh.core.host.Links;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Directory;
import repmesh.core.roster.SignedRoster;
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
  final Signatures keys = new Signatures();

  long bytesBetweenNodes;

  /** From the first node to the seat that the caller plays, and to guests. */
  long bytesToOthers;

  /** Of the first node's last question to any of those. */
  long lastRequest;

  private final List<MemoryDisk> disks = new ArrayList<>();
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private long steps;

  /** Unless it {@code speaks}, the last seat is left for the caller to play. */
  MemoryMesh(boolean lastSeatSpeaks) {

    for (int seat = 0; seat < (lastSeatSpeaks ? Cast.SEATS : Cast.LIAR); seat++) {
      var disk = new MemoryDisk(tasks::add);
      disks.add(disk);
      var random = new SplittableRandom(seat);
      var host =
          new Host(
              this,
              new Wires(seat),
              disk,
              BesideKey.inMemory(),
              keys.signer(Cast.key(seat)),
              keys,
              random);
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

  /** Hands a node a frame that may be anything, as a link does. */
  void deliver(int from, int to, byte[] frame) {
    if (nodes.get(to).admit(from, frame.length)) {
      Message message;
      try {
        message = Wire.decode(frame);
      } catch (MalformedException _) {
        return;
      }
      nodes.get(to).receive(from, message);
    }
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
  public void enrolled(SignedRoster roster) {}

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
        bytesBetweenNodes += frame.length;
        tasks.add(() -> {
          if (nodes.get(peer).admit(seat, frame.length)) {
            nodes.get(peer).receive(seat, Wire.decode(frame));
          }
        });
      } else if (seat == 0) {
        bytesToOthers += frame.length;
        lastRequest =
            switch (message) {
              case Message.AskSummary ask -> ask.request();
              case Message.AskChanges ask -> ask.request();
              case Message.Fetch fetch -> fetch.request();
              default -> lastRequest;
            };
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
