package repmesh.lab.hostile.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import repmesh.core.MeshNode;
import repmesh.core.host.Host;
import repmesh.core.host.Inbox;
import repmesh.core.wire.Message;
import repmesh.lab.hostile.HostilePeer;
import repmesh.lab.hostile.Pact;
import repmesh.lab.hostile.Trick;
import repmesh.node.Tap;
import repmesh.node.config.Config;
import repmesh.node.crypto.Ed25519;

/**
 * Turns a real node hostile. Liars that are started together act together without a word: their
 * victim is the roster's first row, and they strike when the clock next passes a round time.
 */
public final class HostileTap implements Tap {
  private static final long STRIKE_EVERY_MILLIS = 10_000;
  private static final int FLOOD_PER_SECOND = 2_000;

  private final Config config;
  private final List<Trick> tricks;
  private @Nullable Parts parts;

  private record Parts(HostilePeer peer, RealSockets sockets, Executor coreThread) {}

  public HostileTap(Config config, List<Trick> tricks) {
    this.config = config;
    this.tricks = List.copyOf(tricks);
  }

  /** Once the node has started: takes orders, one to a line, until they end. */
  public void obey(InputStream orders) {
    Parts made = Objects.requireNonNull(parts);
    var lines = new BufferedReader(new InputStreamReader(orders, UTF_8)).lines();
    Thread.ofPlatform()
        .daemon()
        .start(() -> lines.forEach(line -> made.coreThread.execute(() -> made.peer.obey(line))));
  }

  @Override
  public Host host(Host real, Executor coreThread) {
    long strikeMillis = (real.clock().wallMillis() / STRIKE_EVERY_MILLIS + 2) * STRIKE_EVERY_MILLIS;
    var pact =
        new Pact(0, strikeMillis, FLOOD_PER_SECOND, Long.MAX_VALUE, config.rules().memoryMillis());
    var sockets = new RealSockets(config.peerListen().getAddress());
    parts =
        new Parts(
            new HostilePeer(real, Ed25519.generate(), tricks, pact, sockets), sockets, coreThread);
    return parts.peer.host();
  }

  @Override
  public Inbox inbox(MeshNode core) {
    Parts made = Objects.requireNonNull(parts);
    made.peer.attach(core);
    made.sockets.know(core.directory());
    var _ =
        Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory())
            .scheduleWithFixedDelay(
                () -> made.coreThread.execute(made.peer::tick),
                0,
                HostilePeer.TICK_MILLIS,
                TimeUnit.MILLISECONDS);
    return new Inbox() {
      @Override
      public void linkUp(int peer) {
        core.linkUp(peer);
      }

      @Override
      public void linkDown(int peer) {
        core.linkDown(peer);
      }

      @Override
      public boolean admit(int peer, int frameBytes) {
        return core.admit(peer, frameBytes);
      }

      @Override
      public void receive(int peer, Message message) {
        made.peer.receive(peer, message);
      }
    };
  }
}
