package repmesh.lab.adversary.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import repmesh.core.MeshCore;
import repmesh.core.host.Clock;
import repmesh.core.host.Machine;
import repmesh.core.log.entry.Entry;
import repmesh.core.replication.Outcome;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Signer;
import repmesh.lab.adversary.LoneLiar;
import repmesh.lab.adversary.Pact;
import repmesh.lab.adversary.Trick;
import repmesh.node.Tap;
import repmesh.node.config.Config;
import repmesh.node.config.KeyFile;

/**
 * Turns a real node hostile. Liars that are started together act together without a word: their
 * victim is the roster's first row, and they strike when the clock next passes a round time.
 */
public final class HostileTap implements Tap {
  private static final long STRIKE_EVERY_MILLIS = 10_000;
  private static final int TICK_MILLIS = 20;
  private static final int FLOOD_PER_SECOND = 2_000;

  private final List<Trick> tricks;
  private final List<Signer> accomplices;
  private final RealSockets sockets;
  private @Nullable Parts parts;
  private @Nullable LoneLiar liar;

  private record Parts(Consumer<String> obey, Runnable tick, Executor coreThread) {}

  public HostileTap(Config config, List<Trick> tricks, List<Path> accompliceKeys) {
    accomplices = accompliceKeys.stream().<Signer>map(KeyFile::read).toList();
    this.tricks = List.copyOf(tricks);
    sockets = new RealSockets(config.peerListen().getAddress());
  }

  /** Once the node has started: takes orders, one to a line, until they end. */
  public void obey(InputStream orders) {
    Parts made = Objects.requireNonNull(parts);
    var lines = new BufferedReader(new InputStreamReader(orders, UTF_8)).lines();
    Thread.ofPlatform()
        .daemon()
        .start(() -> lines.forEach(line -> made.coreThread.execute(() -> made.obey.accept(line))));
  }

  @Override
  public Machine machine(Machine real, Executor coreThread) {
    liar = new LoneLiar(real, tricks, accomplices, pact(real.clock()), sockets);
    parts = new Parts(liar::obey, liar::tick, coreThread);
    return liar.machine();
  }

  @Override
  public void attach(MeshCore core) {
    Objects.requireNonNull(liar).attach(core);
    begin(core.directory());
  }

  @Override
  public boolean lets(int peer, byte[] frame) {
    return Objects.requireNonNull(liar).lets(peer, frame);
  }

  @Override
  public boolean takes(List<Entry> entries, Consumer<Outcome> done) {
    return Objects.requireNonNull(liar).takes(entries, done);
  }

  private Pact pact(Clock clock) {
    long strikeMillis = (clock.wallMillis() / STRIKE_EVERY_MILLIS + 2) * STRIKE_EVERY_MILLIS;
    return new Pact(0, strikeMillis, FLOOD_PER_SECOND, Long.MAX_VALUE);
  }

  private void begin(Directory directory) {
    Parts made = Objects.requireNonNull(parts);
    sockets.know(directory);
    var _ =
        Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory())
            .scheduleWithFixedDelay(
                () -> made.coreThread.execute(made.tick), 0, TICK_MILLIS, TimeUnit.MILLISECONDS);
  }
}
