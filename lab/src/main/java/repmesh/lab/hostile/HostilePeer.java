package repmesh.lab.hostile;

import java.util.Collection;
import java.util.function.Consumer;
import repmesh.core.MeshNode;
import repmesh.core.host.Host;
import repmesh.core.host.Links;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Signer;
import repmesh.core.wire.Message;
import repmesh.lab.hostile.Tactic.Route;

/** Stands between an honest node and its machine. Every call is on the node's thread. */
public final class HostilePeer {
  /** The most time between calls of {@link #tick}. What the node sends waits for the next. */
  public static final int TICK_MILLIS = 20;

  private final Host real;
  private final Means means;
  private final Orders orders;
  private final Route outward;
  private final Route inward;

  /** {@code spareKey} is any key that is not in the mesh. */
  public HostilePeer(
      Host real, Signer spareKey, Collection<Trick> tricks, Pact pact, Sockets sockets) {
    this.real = real;
    means = new Means(real, spareKey, pact, sockets);
    orders = new Orders(means);
    Route node = (peer, message) -> means.node().receive(peer, message);
    Route out = (peer, message) -> orders.send(peer, message, means::send);
    Route in = (peer, message) -> orders.receive(peer, message, node);
    for (Trick trick : tricks) {
      Tactic tactic = trick.tactic(means);
      Route outOnward = out;
      Route inOnward = in;
      out = (peer, message) -> tactic.send(peer, message, outOnward);
      in = (peer, message) -> tactic.receive(peer, message, inOnward);
    }
    outward = out;
    inward = in;
  }

  /** The host to build the honest node on. */
  public Host host() {
    return new Host(
        real.clock(),
        new Tapped(),
        real.disk(),
        real.besideKey(),
        real.signer(),
        real.verifier(),
        real.random());
  }

  /** Comes before the first {@link #receive} or {@link #tick}. */
  public void attach(MeshNode node) {
    means.attach(node);
  }

  /** Takes the place of the node's own {@code receive}. */
  public void receive(int peer, Message message) {
    switch (message) {
      case Message.Relay relay -> relay.pages().forEach(means::overhear);
      case Message.Hold hold -> means.overhear(hold.draft().page().bulletin());
      default -> {}
    }
    inward.pass(peer, message);
  }

  /** Tells of every verdict, confirmation and notice that a trick makes. */
  public void onClaim(Consumer<Claim> referee) {
    means.onClaim(referee);
  }

  /** Does as one line of a script says. */
  public void obey(String order) {
    orders.obey(order);
  }

  public void tick() {
    means.runTimers();
  }

  private final class Tapped implements Links {
    /** Tactics may call the node, so they wait until it is no longer in the middle of a call. */
    @Override
    public void send(int peer, Message message) {
      means.later(0, () -> outward.pass(peer, message));
    }

    @Override
    public boolean isUp(int peer) {
      return real.links().isUp(peer);
    }

    @Override
    public boolean isCongested(int peer) {
      return real.links().isCongested(peer);
    }

    @Override
    public void admit(Directory directory) {
      real.links().admit(directory);
    }
  }
}
