package repmesh.lab.sim.world;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import repmesh.core.gossip.GossipMessage;
import repmesh.core.host.PeerLinks;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Reporter;
import repmesh.core.wire.MessageType;

/**
 * One process's links, which behave as TCP does. A cut stalls what is in flight. If it heals in
 * time all arrives; if not, the end that hears nothing closes, and what was in flight is lost.
 */
final class SimulatedLinks implements PeerLinks {
  private static final int REDIAL_MILLIS = 1_500;
  private static final int HANDSHAKE_TRIPS = 4;
  private static final int CONGESTED_FRAMES = 256;
  private static final int MAX_FRAMES = 4_096;

  /** A message on its way, or with none, word that the other end has closed. */
  private record Frame(long dueMillis, byte @Nullable [] packet) {}

  /** This process's end of a link. */
  private final class End {
    final Queue<Frame> inbound = new ArrayDeque<>();
    final SimulatedLinks far;
    final SimulatedWires.Flow outbound;
    End other = this;
    boolean open = true;
    long heardMillis = world.nowMillis();
    long lastDueMillis;

    End(SimulatedLinks far) {
      this.far = far;
      outbound = world.wires().new Flow(machine, far.machine, packet -> other.carry(packet));
    }

    void carry(byte @Nullable [] packet) {
      long delay = world.network().delayMillis(far.machine, machine);
      lastDueMillis = Math.max(lastDueMillis, world.nowMillis() + delay);
      inbound.add(new Frame(lastDueMillis, packet));
      world.timeline().at(lastDueMillis, this::deliver);
    }

    void deliver() {
      while (open
          && !inbound.isEmpty()
          && inbound.element().dueMillis <= world.nowMillis()
          && machine.isRunning()
          && world.nowMillis() >= deafUntilMillis
          && world.network().carries(far.machine, machine)) {
        byte[] packet = inbound.remove().packet;
        heardMillis = world.nowMillis();
        if (packet == null) {
          close(this);
        } else {
          machine.receive(far.machine, packet);
        }
      }
    }
  }

  private final World world;
  private final SimulatedMachine machine;
  private final Int2ObjectMap<End> ends = new Int2ObjectLinkedOpenHashMap<>();

  /** What waits for each dial that is under way. */
  private final Int2ObjectMap<List<byte[]>> dialling = new Int2ObjectLinkedOpenHashMap<>();

  private @Nullable Directory directory;
  private long deafUntilMillis;

  SimulatedLinks(World world, SimulatedMachine machine) {
    this.world = world;
    this.machine = machine;
  }

  @Override
  public void send(int peer, byte[] frame) {
    if (frame.length > MessageType.MAX_FRAME_BYTES) {
      throw new IllegalArgumentException("a frame of " + frame.length + " bytes is too large");
    }
    machine.signedPages().sent(frame);
    carry(peer, frame);
  }

  private void carry(int peer, byte[] packet) {
    End end = ends.get(peer);
    if (end != null) {
      if (end.other.inbound.size() < MAX_FRAMES) {
        end.outbound.send(packet);
      }
    } else if (admits(peer) && !Reporter.isGuest(peer)) {
      List<byte[]> waiting = dialling.get(peer);
      if (waiting == null) {
        waiting = new ArrayList<>();
        dialling.put(peer, waiting);
        dial(world.machine(peer));
      }
      if (waiting.size() < MAX_FRAMES) {
        waiting.add(packet);
      }
    }
  }

  @Override
  public boolean isUp(int peer) {
    return ends.containsKey(peer);
  }

  @Override
  public boolean isCongested(int peer) {
    End end = ends.get(peer);
    return end != null
        && (end.other.inbound.size() > CONGESTED_FRAMES || end.outbound.isCongested());
  }

  @Override
  public long backlogMillis() {
    return machine.cpu().backlogMillis();
  }

  @Override
  public boolean hasUnread(int peer) {
    return machine.cpu().hasUnread(peer);
  }

  @Override
  public void admit(Directory directory) {
    this.directory = directory;
    machine.after(0, this::keepAlive);
  }

  /** Stands for the keep-alives and retransmissions of the last while. */
  void keepAlive() {
    for (End end : new ArrayList<>(ends.values())) {
      end.deliver();
      SimulatedMachine peer = end.far.machine;
      if (end.other.open && peer.isRunning() && world.network().carries(peer, machine)) {
        end.heardMillis = world.nowMillis();
      }
      boolean isSilent = world.nowMillis() - end.heardMillis >= SimulatedNetwork.SILENCE_MILLIS;
      if (isSilent || !admits(peer.number())) {
        close(end);
      }
    }
  }

  /** Breaks every link, as a firewall that forgets its connections does. */
  void reset() {
    new ArrayList<>(ends.values()).forEach(this::close);
  }

  void stopReading(int millis) {
    deafUntilMillis = world.nowMillis() + millis;
  }

  void redial(int peer) {
    End end = ends.get(peer);
    if (end != null) {
      close(end);
      send(peer, GossipMessage.Relay.EMPTY.toFrame());
    }
  }

  /**
   * The process is gone, and on each link, with the given odds, what it had not got out yet. Its
   * peers are told only if the machine still has power.
   */
  void abandon(boolean powerLost, double odds) {
    for (End end : ends.values()) {
      end.open = false;
      end.outbound.clear();
      if (world.network().chance(odds)) {
        end.other.inbound.removeIf(frame -> frame.dueMillis > world.nowMillis());
      }
      if (!powerLost) {
        end.other.carry(null);
      }
    }
    ends.clear();
  }

  private void dial(SimulatedMachine peer) {
    machine.after(
        (long) HANDSHAKE_TRIPS * world.network().delayMillis(machine, peer),
        () -> {
          SimulatedLinks far = peer.links();
          if (!isUp(peer.number())
              && peer.isRunning()
              && world.network().joins(machine, peer)
              && admits(peer.number())
              && far.admits(machine.number())) {
            connect(far);
          }
          if (isUp(peer.number())) {
            dialling.remove(peer.number());
          } else {
            machine.after(REDIAL_MILLIS, () -> dialling.remove(peer.number()));
          }
        });
  }

  private void connect(SimulatedLinks far) {
    End replaced = far.ends.get(machine.number());
    if (replaced != null) {
      far.close(replaced);
    }
    End here = new End(far);
    End there = far.new End(this);
    here.other = there;
    there.other = here;
    open(here);
    far.open(there);
  }

  private void open(End end) {
    int peer = end.far.machine.number();
    ends.put(peer, end);
    List<byte[]> waiting = dialling.get(peer);
    if (waiting != null) {
      waiting.forEach(packet -> carry(peer, packet));
      waiting.clear();
    }
    machine.run(program -> program.linkUp(peer));
  }

  private void close(End end) {
    if (end.open) {
      int peer = end.far.machine.number();
      end.open = false;
      ends.remove(peer);
      end.outbound.clear();
      machine.cpu().dropFramesOf(peer);
      end.other.carry(null);
      machine.run(program -> program.linkDown(peer));
    }
  }

  private boolean admits(int peer) {
    Reporter reporter = directory == null ? null : directory.find(peer);
    return directory != null && directory.admits(reporter) && peer != machine.number();
  }
}
