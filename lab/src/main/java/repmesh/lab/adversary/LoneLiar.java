package repmesh.lab.adversary;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.MeshCore;
import repmesh.core.bytes.MalformedException;
import repmesh.core.host.Machine;
import repmesh.core.host.PeerLinks;
import repmesh.core.host.Signatures;
import repmesh.core.log.PageHeader;
import repmesh.core.log.PageStore;
import repmesh.core.log.StoredPage;
import repmesh.core.log.entry.Entry;
import repmesh.core.replication.Outcome;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Signer;

/**
 * A liar in a process of its own, with only the moves that it is given. Its accomplices' keys serve
 * only to sign the votes in its certificates. Without tricks it is honest until its first order.
 */
public final class LoneLiar {
  private final Machine real;
  private final List<Trick> tricks;
  private final List<Signer> accomplices;
  private final Pact pact;
  private final HostileSockets sockets;
  private final PageStore disk;
  private PeerLinks links;
  private @Nullable MeshCore core;
  private @Nullable LyingSeat seat;

  public LoneLiar(
      Machine real,
      List<Trick> tricks,
      List<Signer> accomplices,
      Pact pact,
      HostileSockets sockets) {
    this.accomplices = accomplices;
    this.real = real;
    this.tricks = tricks;
    this.pact = pact;
    this.sockets = sockets;
    disk = new PageStore(real.disk().vault());
    links = real.links();
  }

  /** The machine to build the honest core on. */
  public Machine machine() {
    return new Machine(
        real.clock(),
        new Tapped(),
        real.disk(),
        real.claims(),
        real.keyFolder(),
        real.signer(),
        real.verifier(),
        real.tagging(),
        real.random());
  }

  /** Comes before any call below. */
  public void attach(MeshCore honest) {
    core = honest;
    if (!tricks.isEmpty()) {
      var _ = captured();
    }
  }

  public void tick() {
    if (seat != null) {
      seat.tick();
    }
  }

  /** Hears a frame, and tells whether the core inside gets it. */
  public boolean lets(int peer, byte[] frame) {
    try {
      return seat == null || seat.lets(peer, frame);
    } catch (MalformedException _) {
      // Another liar has garbled it.
      return false;
    }
  }

  /**
   * Takes a client's request, or the core inside would fork the log and forfeit the seat's vote.
   */
  public boolean takes(List<Entry> entries, Consumer<Outcome> done) {
    if (seat != null && tricks.isEmpty()) {
      done.accept(new Outcome.NotDurable("it writes only what it is ordered to"));
    } else if (seat != null) {
      PageHeader page = seat.post(entries);
      done.accept(new Outcome.Acknowledged(page.firstSeq(), page.nextSeq() - 1));
    }
    return seat != null;
  }

  /** {@code lab/promises/README.md} lists the orders. */
  public void obey(String order) {
    LyingSeat liar = captured();
    if (order.startsWith("bridge ")) {
      // Liars that each drew what to carry would leak what the most generous of them does.
      var sides =
          Stream.of(order.split(" ", -1))
              .skip(1)
              .collect(Collectors.toMap(Integer::valueOf, _ -> 1));
      liar.accomplice().adversary().bridge(new Bridge(sides, Bridge.Load.NOTHING, false));
    } else {
      liar.obey(order);
    }
  }

  private LyingSeat captured() {
    if (seat == null) {
      MeshCore honest = Objects.requireNonNull(core);
      int self = honest.directory().placeOf(real.signer().key()).number();
      var key = new Signatures(honest.roster().roster().meshId(), real.signer(), real.verifier());
      var adversary = new Adversary(real.random(), real.clock()::wallMillis, _ -> {}, Set.of());
      for (Signer other : accomplices) {
        Reporter place = honest.directory().find(other.key());
        if (place != null) {
          adversary.steal(
              place.number(),
              new Signatures(honest.roster().roster().meshId(), other, real.verifier()));
        }
      }
      seat = adversary.capture(self, key, past(self), tricks, pact);
      links = seat.tap(real.links(), real.disk(), sockets);
      seat.attach(honest, () -> true);
    }
    return seat;
  }

  /** The seat's log, as far as this disk has it from page 1. */
  private List<PageHeader> past(int self) {
    var headers = new ArrayList<PageHeader>();
    for (StoredPage next; (next = disk.get(self, headers.size() + 1L)) != null; ) {
      headers.add(next.page().header());
    }
    return headers;
  }

  private final class Tapped implements PeerLinks {
    @Override
    public void send(int peer, byte[] frame) {
      links.send(peer, frame);
    }

    @Override
    public boolean isUp(int peer) {
      return links.isUp(peer);
    }

    @Override
    public boolean isCongested(int peer) {
      return links.isCongested(peer);
    }

    @Override
    public void admit(Directory directory) {
      links.admit(directory);
    }
  }
}
