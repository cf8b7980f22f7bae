package repmesh.node.net;

import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.DecoderException;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.MalformedException;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Key;
import repmesh.core.roster.Reporter;
import repmesh.core.wire.MessageType;
import repmesh.node.crypto.Ed25519;
import repmesh.node.logbook.Logbook;
import repmesh.node.net.Link.Stage;

/**
 * Makes and ends links, and keeps at most one to each peer. The end that accepts a connection
 * decides its fate, once the handshake has shown who dialled:
 *
 * <pre>
 * accepted before the present link came up          it is left over: close it
 * our dial is secured too, and our number is lower  ours wins: the peer will close its own
 * otherwise                                         keep it, in place of any link or dial
 * </pre>
 */
final class Switchboard implements Link.Owner, AutoCloseable {
  private static final Logbook LOG = Logbook.of(Switchboard.class);

  /** Hears of the links that are up. */
  interface Listener {
    void up(Peer peer);

    void down(Peer peer);

    void readable(Peer peer);

    void writable(Peer peer);
  }

  private final CoreThread thread;
  private final Key self;
  private final Listener listener;
  private final Traffic traffic;
  private final Tls tls;
  private final Sockets sockets;
  private final DialPlan plan = new DialPlan();
  private final PendingHandshakes<Link> lobby =
      new PendingHandshakes<>(link -> link.waitedTicks() * Link.TICK_MILLIS > 2000);
  private final Set<Link> links = new LinkedHashSet<>();
  private final Int2ObjectMap<Peer> peers = new Int2ObjectLinkedOpenHashMap<>();
  private long lastSerial;

  /** Read by the threads that do handshakes. */
  private volatile Directory directory;

  Switchboard(
      CoreThread thread,
      Ed25519 key,
      Directory directory,
      InetSocketAddress listen,
      Listener listener,
      Traffic traffic) {
    this.thread = thread;
    this.self = key.key();
    this.directory = directory;
    this.listener = listener;
    this.traffic = traffic;
    this.tls =
        new Tls(
            key,
            MessageType.PROTOCOL,
            directory.roster().meshId(),
            other -> admitted(find(other)) != null);
    this.sockets = new Sockets(thread.loop(), tls, listen);
  }

  InetSocketAddress bind() throws IOException {
    return sockets.bind(this::accepted);
  }

  void setAccepting(boolean accepts) {
    sockets.setAccepting(accepts);
  }

  /** Links to those who are no longer admitted end at the next tick. */
  void admit(Directory next) {
    directory = next;
  }

  /** Null unless there may be a link to that number. */
  @Nullable Peer peer(int number) {
    return admitted(directory.find(number)) == null
        ? null
        : peers.computeIfAbsent(number, _ -> new Peer(number, traffic));
  }

  boolean isUp(int number) {
    Peer peer = peers.get(number);
    return peer != null && peer.link != null;
  }

  Collection<Peer> peers() {
    return peers.values();
  }

  Collection<Link> links() {
    return links;
  }

  /** Sees to it that a dial starts after the frames that are queued for the peer. */
  void want(Peer peer, boolean urgent) {
    if (peer.dial == null) {
      plan.want(peer.number, urgent);
    } else {
      peer.urgent |= urgent;
    }
  }

  /** Starts the dials that are due, and returns the uptime at which more will be. */
  long dial(boolean isLate) {
    if (isLate) {
      plan.turnWasLate(thread.uptimeMillis());
    }
    for (int number : plan.start(thread.uptimeMillis())) {
      dial(Objects.requireNonNull(peers.get(number)));
    }
    return plan.dueMillis();
  }

  void tick() {
    for (Link link : List.copyOf(links)) {
      link.tick();
      Peer peer = link.peer;
      if (peer != null && link == peer.dial && link.isExpired()) {
        peer.handshakeTicks = Math.min(2 * peer.handshakeTicks, Link.LONGEST_HANDSHAKE_TICKS);
      }
      if (link.isExpired() || (peer != null && peer(peer.number) == null)) {
        drop(link);
      } else if (peer != null && link == peer.dial && link.ageTicks() > 1 && !link.hasAnswered()) {
        plan.unanswered(peer.number);
        thread.wake();
      }
    }
    Reporter own = find(self);
    if (own != null) {
      List<Link> up = links.stream().filter(link -> link.stage == Stage.UP).toList();
      LinkBudget.surplus(up, LinkBudget.of(directory, own), Link::unusedMillis).forEach(this::drop);
    }
  }

  /** Closes the link of a peer that broke the rules. */
  void dismiss(Link link, String offence) {
    traffic.linksClosedForCause++;
    if (link.peer != null) {
      LOG.warn("closed the link to {}: {}", directory.get(link.peer.number).name(), offence);
    }
    drop(link);
  }

  @Override
  public void secured(Link link, SSLEngine engine) {
    Peer peer;
    try {
      Reporter who = find(tls.peerKey(engine));
      peer = who == null ? null : peer(who.number());
      if (peer == null || (link.dialled && peer != link.peer)) {
        throw new SSLHandshakeException("another key answers at that address");
      }
    } catch (SSLException e) {
      broken(link, e);
      return;
    }
    if (!link.dialled) {
      link.peer = peer;
      judge(link, peer);
    }
  }

  @Override
  public void readable(Link link) {
    Peer peer = link.peer;
    if (peer != null && link.stage == Stage.SECURED && link.dialled) {
      bringUp(link, peer);
    }
    if (peer != null && link.stage == Stage.UP) {
      listener.readable(peer);
    } else if (link.stage != Stage.CLOSED) {
      dismiss(link, "it spoke before the link was up");
    }
  }

  @Override
  public void writable(Link link) {
    if (link.peer != null && link.stage == Stage.UP) {
      listener.writable(link.peer);
    }
  }

  @Override
  public void broken(Link link, @Nullable Throwable failure) {
    if ((failure != null && thread.endsNode(failure)) || link.stage == Stage.CLOSED) {
      drop(link);
      return;
    }
    Throwable cause = failure instanceof DecoderException ? failure.getCause() : failure;
    if (cause instanceof MalformedException) {
      dismiss(link, String.valueOf(cause.getMessage()));
      return;
    }
    if (cause instanceof SSLHandshakeException) {
      if (link.dialled && link.peer != null) {
        plan.refused(link.peer.number);
      }
      LOG.warn(
          "no link with {}: {}. Do both have the same mesh, roster and version?",
          link.channel().remoteAddress(),
          cause.getMessage());
    }
    drop(link);
  }

  @Override
  public void close() {
    sockets.close();
    links.stream().toList().forEach(Link::close);
  }

  private void accepted(SocketChannel channel) {
    InetSocketAddress from = channel.remoteAddress();
    Link link = newLink(channel, false);
    link.handshakeTicks = Link.LONGEST_HANDSHAKE_TICKS;
    Link loser = from == null ? link : lobby.enter(link, from.getAddress());
    if (loser != null) {
      traffic.connectionsRefused++;
      drop(loser);
    }
    if (loser != link) {
      sockets.answer(link);
    }
  }

  private void dial(Peer peer) {
    peer.framesAtDial = peer.outbox.added();
    peer.urgent = false;
    SocketChannel channel = sockets.open();
    if (channel == null) {
      dialFailed(peer);
      return;
    }
    Link link = newLink(channel, true);
    link.peer = peer;
    link.handshakeTicks = peer.handshakeTicks;
    peer.dial = link;
    sockets.dial(link, directory.get(peer.number).address(), cause -> broken(link, cause));
  }

  private Link newLink(SocketChannel channel, boolean dialled) {
    var link = new Link(channel, ++lastSerial, dialled, this, traffic);
    links.add(link);
    return link;
  }

  private void judge(Link link, Peer peer) {
    Reporter own = find(self);
    boolean oursWins = own != null && own.number() < peer.number;
    if (peer.link != null && link.serial <= peer.linkedAtSerial) {
      drop(link);
    } else if (oursWins && peer.dial != null && peer.dial.stage == Stage.SECURED) {
      // Closing it now could fail the peer's dial, and lose its frames, before ours reaches it.
      drop(peer.rival);
      peer.rival = link;
    } else {
      bringUp(link, peer);
    }
  }

  private void bringUp(Link link, Peer peer) {
    Link dial = peer.dial;
    peer.dial = null;
    if (dial != link) {
      drop(dial);
    }
    drop(peer.rival);
    drop(peer.link);
    lobby.leave(link);
    plan.linked(peer.number);
    link.stage = Stage.UP;
    link.used();
    peer.link = link;
    peer.linkedAtSerial = lastSerial;
    peer.handshakeTicks = Link.HANDSHAKE_TICKS;
    traffic.linksMade++;
    if (!link.dialled) {
      peer.outbox.add(Link.KEEP_ALIVE);
    }
    listener.up(peer);
  }

  private void drop(@Nullable Link link) {
    if (link == null || link.stage == Stage.CLOSED) {
      return;
    }
    links.remove(link);
    lobby.leave(link);
    link.close();
    Peer peer = link.peer;
    if (peer == null) {
      return;
    }
    if (link == peer.link) {
      peer.link = null;
      peer.outbox.clear();
      listener.down(peer);
    } else if (link == peer.dial) {
      peer.dial = null;
      drop(peer.rival);
      dialFailed(peer);
    } else if (link == peer.rival) {
      peer.rival = null;
    }
  }

  /** Frames that were queued during the dial get one of their own. */
  private void dialFailed(Peer peer) {
    traffic.dialsFailed++;
    peer.outbox.dropFirst(peer.framesAtDial);
    plan.ended(peer.number);
    if (!peer.outbox.isEmpty()) {
      plan.want(peer.number, peer.urgent);
    }
    thread.wake();
  }

  private @Nullable Reporter find(Key key) {
    return directory.find(key);
  }

  private @Nullable Reporter admitted(@Nullable Reporter who) {
    return who == null || !directory.admits(who) || who.key().equals(self) ? null : who;
  }
}
