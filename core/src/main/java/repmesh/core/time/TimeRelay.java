package repmesh.core.time;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Clock;
import repmesh.core.host.Every;
import repmesh.core.host.Machine;
import repmesh.core.host.Peers;
import repmesh.core.host.Signatures;
import repmesh.core.host.Timing;
import repmesh.core.membership.Membership;
import repmesh.core.membership.Quorums;
import repmesh.core.roster.Reporter;
import repmesh.core.wire.MessageType;

/**
 * Asks seats for the time that this node has no link to, and passes on such questions of others. An
 * answer is signed with its question's nonce, so a relay can only drop it or delay it a little.
 */
final class TimeRelay {
  private static final long ROUND_MILLIS = 500;

  /** Seats without a link are mostly down, so only answers make a round larger. */
  private static final int LEAST_QUESTIONS = 16;

  private static final int QUESTIONS_PER_ANSWER = 4;

  /** Beyond this each peer has only its share. The next node charges the relay for it all. */
  private static final int SERVED_PER_ROUND = 1_024;

  private final Clock clock;
  private final RandomGenerator random;
  private final Peers peers;
  private final Signatures signatures;
  private final Membership membership;
  private final TimePoll poll;
  private final Supplier<Echo> ownEcho;
  private final Every rounds = new Every(ROUND_MILLIS);
  private final Map<Long, Long> askedMillisByNonce = new TreeMap<>();
  private final Map<Integer, Integer> servedByPeer = new TreeMap<>();

  /** As of this round's start. */
  private List<Integer> linked = List.of();

  private int served;
  private int answers;

  TimeRelay(
      Machine machine,
      Peers peers,
      Signatures signatures,
      Membership membership,
      TimePoll poll,
      Supplier<Echo> ownEcho) {
    this.clock = machine.clock();
    this.random = machine.random();
    this.peers = peers;
    this.signatures = signatures;
    this.membership = membership;
    this.poll = poll;
    this.ownEcho = ownEcho;
    peers.on(MessageType.RELAYED_PROBE, RelayedProbe::read, this::onProbe);
    peers.on(MessageType.RELAYED_ECHO, RelayedEcho::read, this::onEcho);
  }

  void tick(boolean lacksTheTime) {
    long nowMillis = clock.uptimeMillis();
    if (rounds.isDue(nowMillis)) {
      askedMillisByNonce.values().removeIf(this::isTooOld);
      servedByPeer.clear();
      served = 0;
      linked = otherSeats(peers::isUp);
      if (lacksTheTime && poll.isAskingAll()) {
        ask(nowMillis);
      }
      answers = 0;
    }
  }

  private void ask(long nowMillis) {
    var unlinked = new ArrayList<>(otherSeats(seat -> !peers.isUp(seat)));
    if (linked.isEmpty() || unlinked.isEmpty()) {
      return;
    }
    long nonce = random.nextLong();
    askedMillisByNonce.put(nonce, nowMillis);
    Collections.shuffle(unlinked, random);
    int count = Math.min(unlinked.size(), LEAST_QUESTIONS + QUESTIONS_PER_ANSWER * answers);
    for (int seat : unlinked.subList(0, count)) {
      peers.send(
          linked.get(random.nextInt(linked.size())),
          new RelayedProbe(peers.self(), seat, nonce, List.of()));
    }
  }

  private void onProbe(int peer, RelayedProbe probe) {
    // At a relay this is for the signature and the bytes that the question will cause.
    peers.chargeSignatures(peer, 2);
    if (probe.seat() == peers.self()) {
      Echo echo = ownEcho.get();
      byte[] signature = signatures.sign(Signatures.Use.TIME, subject(probe, echo));
      peers.send(peer, new RelayedEcho(probe, echo, signature));
    } else if (probe.path().getLast() == peer
        && probe.relays().size() < RelayedProbe.MOST_RELAYS
        && mayServe(peer)) {
      passOn(peer, probe.through(peers.self()));
    }
  }

  /** One copy, whose sender pays for the longest way. Through most links, enough seats answer. */
  private void passOn(int peer, RelayedProbe probe) {
    if (peers.isUp(probe.seat())) {
      peers.send(probe.seat(), probe);
    } else if (linked.size() + 1 < Quorums.majority(membership.directory().roster())) {
      var next = new ArrayList<>(linked);
      next.removeAll(probe.path());
      if (!next.isEmpty()) {
        peers.chargeSignatures(peer, RelayedProbe.MOST_RELAYS - probe.relays().size());
        peers.send(next.get(random.nextInt(next.size())), probe);
      }
    }
  }

  private List<Integer> otherSeats(Predicate<Integer> test) {
    return membership.directory().roster().seats().stream()
        .map(Reporter::number)
        .filter(seat -> seat != peers.self() && test.test(seat))
        .toList();
  }

  private void onEcho(int peer, RelayedEcho answer) {
    RelayedProbe probe = answer.probe();
    List<Integer> path = probe.path();
    int place = path.indexOf(peers.self());
    int sender = place + 1 < path.size() ? path.get(place + 1) : probe.seat();
    if (place == 0) {
      take(peer, probe, answer);
    } else if (place > 0 && sender == peer && peers.isUp(path.get(place - 1)) && mayServe(peer)) {
      peers.send(path.get(place - 1), answer);
    }
  }

  /** A forgery costs no penalty, since honest relays pass answers on unchecked. */
  private void take(int peer, RelayedProbe probe, RelayedEcho answer) {
    Long askedMillis = askedMillisByNonce.get(probe.nonce());
    Reporter seat = membership.directory().find(probe.seat());
    if (askedMillis == null || isTooOld(askedMillis) || seat == null || peers.isUp(probe.seat())) {
      return;
    }
    peers.chargeSignatures(peer, 1);
    if (signatures.verify(
        seat.key(), Signatures.Use.TIME, subject(probe, answer.echo()), answer.signature())) {
      answers++;
      poll.take(probe.seat(), answer.echo().askedAt(askedMillis));
    }
  }

  private boolean mayServe(int peer) {
    int share = Math.ceilDiv(SERVED_PER_ROUND, membership.directory().roster().seatCount());
    boolean isWithinShare = servedByPeer.merge(peer, 1, Integer::sum) <= share;
    return ++served <= SERVED_PER_ROUND || isWithinShare;
  }

  private boolean isTooOld(long askedMillis) {
    return clock.uptimeMillis() - askedMillis > Timing.SPREAD_MILLIS;
  }

  private static Consumer<ByteWriter> subject(RelayedProbe probe, Echo echo) {
    return out -> {
      probe.write(out);
      echo.write(out);
    };
  }
}
