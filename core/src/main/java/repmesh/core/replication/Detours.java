package repmesh.core.replication;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import repmesh.core.bytes.ByteReader;
import repmesh.core.gossip.Gossip;
import repmesh.core.host.Peers;
import repmesh.core.host.Signatures;
import repmesh.core.host.Timing;
import repmesh.core.log.Heartbeat;
import repmesh.core.membership.Membership;
import repmesh.core.roster.Reporter;
import repmesh.core.time.MeshClock;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/**
 * Carries pages and receipts through a third node, between two that hear each other but have no
 * link. Their origin signs them with rising stamps, so the third can only drop them.
 */
final class Detours {
  /**
   * Each receiver charges this node for what it passes on. This is a quarter of the least budget.
   */
  private static final int PASSED_BYTES_PER_MILLI = 16;

  private static final long BURST_MILLIS = 60_000;

  private record Arrival(int via, long stampMillis) {}

  private final Peers peers;
  private final Signatures signatures;
  private final Membership membership;
  private final MeshClock clock;
  private final Gossip gossip;
  private final RandomGenerator random;
  private final Map<Integer, Arrival> lastArrivals = new TreeMap<>();
  private final Map<Integer, Long> spentUntilMillis = new TreeMap<>();
  private long stampMillis;

  private int tries;

  Detours(
      Peers peers,
      Signatures signatures,
      Membership membership,
      MeshClock clock,
      Gossip gossip,
      RandomGenerator random) {
    this.peers = peers;
    this.signatures = signatures;
    this.membership = membership;
    this.clock = clock;
    this.gossip = gossip;
    this.random = random;
    peers.on(MessageType.FORWARD, Forward::read, this::onForward);
  }

  /**
   * Sends the page to those of the seats that are heard but not linked, through each that is in
   * turn.
   */
  void send(IntStream seats, Store page) {
    IntList unlinked =
        IntArrayList.toList(seats.filter(seat -> !peers.isUp(seat) && isHeard(seat)).sorted());
    if (unlinked.isEmpty()) {
      return;
    }
    int[] linked =
        membership.inForce().seats().stream()
            .mapToInt(Reporter::number)
            .filter(seat -> seat != peers.self() && peers.isUp(seat) && isHeard(seat))
            .toArray();
    if (linked.length > 0) {
      Collections.shuffle(unlinked, random);
      sendVia(
          linked[Math.floorMod(tries++, linked.length)],
          unlinked.subList(0, Math.min(unlinked.size(), Forward.MAX_TARGETS)),
          page);
    }
  }

  /** Sends a receipt over the link, and without one also back the way that the page came. */
  void answer(int author, Receipt receipt) {
    Arrival last = lastArrivals.get(author);
    if (last != null && !peers.isUp(author) && isRecent(last.stampMillis)) {
      sendVia(last.via, List.of(author), receipt);
    }
    peers.send(author, receipt);
  }

  private void sendVia(int via, List<Integer> to, Message message) {
    stampMillis = Math.max(stampMillis + 1, clock.nowMillis());
    byte[] frame = message.toFrame();
    byte[] signature =
        signatures.sign(Signatures.Use.FORWARD, Forward.subject(peers.self(), stampMillis, frame));
    peers.send(via, new Forward(peers.self(), stampMillis, frame, signature, to));
  }

  private void onForward(int peer, Forward forward) {
    MessageType type = MessageType.of(forward.frame());
    ByteReader.require(
        type == MessageType.STORE || type == MessageType.RECEIPT,
        "only pages and receipts are forwarded");
    ByteReader.require(
        forward.to().isEmpty() != (forward.origin() == peer), "a detour has one stop");
    Arrival last = lastArrivals.get(forward.origin());
    boolean isNew = last == null || last.stampMillis < forward.stampMillis();
    if (!(isNew || forward.origin() == peer)
        || !isRecent(forward.stampMillis())
        || !isGenuine(peer, forward)) {
      return;
    }
    if (forward.origin() == peer) {
      passOn(forward);
    } else {
      lastArrivals.put(forward.origin(), new Arrival(peer, forward.stampMillis()));
      if (peers.admit(forward.origin(), forward.frame().length)) {
        peers.receive(forward.origin(), forward.frame());
      }
    }
  }

  private void passOn(Forward forward) {
    long bytes = (long) forward.frame().length + Peers.SIGNATURE_BYTES;
    var onward =
        new Forward(
            forward.origin(),
            forward.stampMillis(),
            forward.frame(),
            forward.signature(),
            List.of());
    for (int node : new TreeSet<>(forward.to())) {
      if (node != peers.self()
          && node != forward.origin()
          && membership.directory().find(node) != null
          && peers.mayServe(forward.origin())
          && spendOn(node, bytes)) {
        peers.charge(forward.origin(), bytes);
        peers.send(node, onward);
      }
    }
  }

  private boolean spendOn(int node, long bytes) {
    long untilMillis =
        Math.max(spentUntilMillis.getOrDefault(node, 0L), clock.uptimeMillis())
            + bytes / PASSED_BYTES_PER_MILLI;
    boolean fits = untilMillis <= clock.uptimeMillis() + BURST_MILLIS;
    if (fits) {
      spentUntilMillis.put(node, untilMillis);
    }
    return fits;
  }

  private boolean isGenuine(int peer, Forward forward) {
    Reporter origin = membership.directory().find(forward.origin());
    peers.chargeSignatures(peer, 1);
    return origin != null
        && !origin.retired()
        && origin.number() != peers.self()
        && signatures.verify(
            origin.key(),
            Signatures.Use.FORWARD,
            Forward.subject(forward.origin(), forward.stampMillis(), forward.frame()),
            forward.signature());
  }

  private boolean isRecent(long millis) {
    return Math.abs(clock.nowMillis() - millis) < Timing.PROMISE_MILLIS;
  }

  private boolean isHeard(int seat) {
    Heartbeat newest = gossip.newest(seat);
    return newest != null
        && clock.nowMillis() - newest.stampMillis()
            <= Timing.HEARTBEAT_MILLIS + Timing.SPREAD_MILLIS;
  }
}
