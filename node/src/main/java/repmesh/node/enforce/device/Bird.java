package repmesh.node.enforce.device;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Prefix;
import repmesh.node.config.Enforcing;

/**
 * Announces the prefixes to BIRD as its BGP neighbour. Graceful restart makes BIRD the watchdog: it
 * keeps the routes for a lease after the node has gone, and then drops them by itself.
 */
public final class Bird implements Device {
  /** BIRD's own default. A node that is frozen for so long loses its routes. */
  private static final int LONGEST_HOLD_SECONDS = 240;

  private final Enforcing.ToBird target;
  private final int leaseSeconds;
  private Blackholes blackholes = new Blackholes();
  private @Nullable BgpSession session;

  private interface Talk {
    void over(BgpSession session) throws IOException;
  }

  public Bird(Enforcing.ToBird target, long leaseMillis) {
    this.target = target;
    this.leaseSeconds = (int) (leaseMillis / 1000);
  }

  @Override
  public void open(long nowMillis) throws IOException {
    int holdSeconds = Math.min(leaseSeconds, LONGEST_HOLD_SECONDS);
    int restartSeconds = Math.min(leaseSeconds, Bgp.LONGEST_RESTART_SECONDS);
    byte[] open = Bgp.open(target.as(), holdSeconds, restartSeconds);
    session = new BgpSession(blackholes);
    talk(bird -> bird.establish(target.address(), open, holdSeconds));
  }

  @Override
  public void change(List<Prefix> added, List<Prefix> removed, long nowMillis) throws IOException {
    added.forEach(prefix -> blackholes.block(prefix, nowMillis));
    removed.forEach(blackholes::lift);
    sendUpdate();
  }

  @Override
  public void sweep(Collection<Prefix> wanted) throws IOException {
    talk(bird -> {
      bird.send(Bgp.endOfRoutes(false));
      bird.send(Bgp.endOfRoutes(true));
    });
  }

  @Override
  public List<Prefix> takeLongerRoutes() {
    return blackholes.takeLongerRoutes();
  }

  /** Graceful restart keeps a route through the end of one session, but not of two. */
  @Override
  public boolean dropsStraysAtClose() {
    return true;
  }

  @Override
  public long tend(long nowMillis) throws IOException {
    long dueMillis;
    try {
      dueMillis = Objects.requireNonNull(session).tend();
    } catch (IOException e) {
      throw explain(e);
    }
    sendUpdate();
    return dueMillis;
  }

  @Override
  public @Nullable String complaint(long nowMillis) {
    return blackholes.complaint(nowMillis);
  }

  @Override
  public void close() {
    if (session != null) {
      session.close();
      session = null;
    }
    blackholes = new Blackholes();
  }

  private void sendUpdate() throws IOException {
    Blackholes.Update update = blackholes.takeUpdate();
    send(update.withdrawn(), Bgp::withdraw);
    send(update.announced(), (v6, some) -> Bgp.announce(target.as(), v6, some));
    send(update.replaced(), Bgp::withdraw);
  }

  private void send(List<Prefix> prefixes, BiFunction<Boolean, List<Prefix>, byte[]> update)
      throws IOException {
    for (boolean v6 : List.of(false, true)) {
      List<List<Prefix>> messages =
          prefixes.stream()
              .filter(prefix -> prefix.v6() == v6)
              .gather(Gatherers.windowFixed(Bgp.PREFIXES_PER_UPDATE))
              .toList();
      for (List<Prefix> some : messages) {
        talk(bird -> bird.send(update.apply(v6, some)));
      }
    }
  }

  private void talk(Talk talk) throws IOException {
    try {
      talk.over(Objects.requireNonNull(session));
    } catch (IOException e) {
      throw explain(e);
    }
  }

  private IOException explain(IOException cause) {
    return new IOException(
        "no BGP session with BIRD at %s (%s); see `birdc show protocols all repmesh`"
            .formatted(NetUtil.toSocketAddressString(target.address()), cause.getMessage()),
        cause);
  }
}
