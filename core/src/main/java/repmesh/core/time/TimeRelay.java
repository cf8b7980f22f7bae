package repmesh.core.time;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import repmesh.core.host.Clock;
import repmesh.core.host.Every;
import repmesh.core.host.Machine;
import repmesh.core.host.Peers;
import repmesh.core.host.Signatures;
import repmesh.core.host.Timing;
import repmesh.core.membership.Membership;
import repmesh.core.membership.Quorums;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Reporter;
import repmesh.core.wire.MessageType;

/**
 * Asks seats for the time that this node has no link to, and passes on such questions of others. An
 * answer is signed with its question's nonce, so a relay can only drop it or delay it a little.
 */
final class TimeRelay {
  private static final long ROUND_MILLIS = 500;

  /** Seats without a link are mostly down or in reach of their cell, so few are walked to. */
  private static final int LEAST_QUESTIONS = 16;

  private static final int QUESTIONS_PER_ANSWER = 4;

  /** Beyond this each peer has only its share. The next node charges the relay for it all. */
  private static final int SERVED_PER_ROUND = 4_096;

  private static final int DIALS_PER_UNLINKED_CELL = 8;

  /** A walk goes through random neighbours, at up to eight times the cost. */
  private record Question(long askedMillis, boolean isWalk) {}

  private final Clock clock;
  private final RandomGenerator random;
  private final Peers peers;
  private final Signatures signatures;
  private final Membership membership;
  private final TimePoll poll;
  private final Supplier<Echo> ownEcho;
  private final Every rounds = new Every(ROUND_MILLIS);
  private final Map<Long, Question> questionsByNonce = new TreeMap<>();

  /** The seats that have lately answered through their cell, and when. They need no walk. */
  private final Map<Integer, Long> reachedMillisBySeat = new TreeMap<>();

  private final Map<Integer, Integer> servedByPeer = new TreeMap<>();

  /** As of this round's start. */
  private List<Integer> linked = List.of();

  /** The last round's start at which this node was not asking all seats, or else its first. */
  private long calmMillis = Long.MAX_VALUE;

  private int served;

  /** By how many answers this round's walks have outdone the cells. */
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
      questionsByNonce.values().removeIf(this::isTooOld);
      reachedMillisBySeat.values().removeIf(it -> nowMillis - it > Timing.PROMISE_MILLIS);
      servedByPeer.clear();
      served = 0;
      linked = otherSeats(peers::isUp);
      if (lacksTheTime && poll.isAskingAll()) {
        ask(nowMillis);
      }
      calmMillis = poll.isAskingAll() ? Math.min(calmMillis, nowMillis) : nowMillis;
      answers = 0;
    }
  }

  /**
   * Asks each seat over a link that this node has anyway, or else through one to that seat's cell.
   * Those relays may all lie, so a node that {@code dialsAll} asks none. Returns the seats that
   * need not be asked again soon.
   */
  IntList probe(IntList seats, boolean dialsAll) {
    Directory directory = membership.directory();
    Cells cells = directory.cells();
    var direct = new IntArrayList();
    var onTheirWay = new IntArrayList();
    var relays = new TreeMap<Integer, Integer>();
    int[] dials = new int[cells.count()];
    long nonce = random.nextLong();
    Collections.shuffle(seats, random);
    for (int seat : seats) {
      int cell = cells.cellOf(directory.get(seat));
      if (dialsAll
          || peers.isUp(seat)
          || isCellmate(seat)
          || seat == cells.witness(cell, peers.self())) {
        direct.add(seat);
        continue;
      }
      int relay = relays.computeIfAbsent(cell, this::relayIn);
      questionsByNonce.put(nonce, new Question(clock.uptimeMillis(), false));
      peers.send(relay, new RelayedProbe(peers.self(), seat, nonce, List.of()));
      if (peers.isUp(relay) || !poll.isAskingAll()) {
        onTheirWay.add(seat);
      } else if (dials[cell]++ < dialsPerUnlinkedCell()) {
        direct.add(seat);
      }
    }
    peers.send(direct, new Probe(clock.uptimeMillis()));
    direct.intStream().filter(peers::isUp).forEach(onTheirWay::add);
    return onTheirWay;
  }

  /**
   * At a start of all, no cell has a link until the first handshakes end. To dial more seats for
   * that would only delay those, so a large mesh begins with none.
   */
  private long dialsPerUnlinkedCell() {
    long askingMillis = Math.max(ROUND_MILLIS, clock.uptimeMillis() - calmMillis);
    return Math.min(DIALS_PER_UNLINKED_CELL, askingMillis / (2 * poll.askingAllMillis()));
  }

  /** The first linked seat of the cell's line, since another's link would then never close. */
  private int relayIn(int cell) {
    Cells cells = membership.directory().cells();
    int linkedSeat = cells.firstInLine(cell, peers.self(), peers::isUp);
    return linkedSeat >= 0 ? linkedSeat : cells.witness(cell, peers.self());
  }

  private boolean isCellmate(int seat) {
    Directory directory = membership.directory();
    Reporter other = directory.find(seat);
    return other != null
        && directory.cells().cellOf(other) == directory.cells().cellOf(directory.get(peers.self()));
  }

  private void ask(long nowMillis) {
    var unlinked =
        new ArrayList<>(
            otherSeats(seat -> !peers.isUp(seat) && !reachedMillisBySeat.containsKey(seat)));
    if (linked.isEmpty() || unlinked.isEmpty()) {
      return;
    }
    long nonce = random.nextLong();
    questionsByNonce.put(nonce, new Question(nowMillis, true));
    Collections.shuffle(unlinked, random);
    int count =
        Math.min(unlinked.size(), LEAST_QUESTIONS + QUESTIONS_PER_ANSWER * Math.max(0, answers));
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
      peers.send(peer, RelayedEcho.sign(signatures, probe, ownEcho.get()));
    } else if (probe.path().getLast() == peer
        && probe.relays().size() < RelayedProbe.MOST_RELAYS
        && mayServe(peer)) {
      passOn(peer, probe.through(peers.self()));
    }
  }

  /** One copy, whose sender pays for the longest way. Through most links, enough seats answer. */
  private void passOn(int peer, RelayedProbe probe) {
    if (peers.isUp(probe.seat()) || (probe.relays().size() == 1 && isCellmate(probe.seat()))) {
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
    Question question = questionsByNonce.get(probe.nonce());
    Reporter seat = membership.directory().find(probe.seat());
    if (question == null || isTooOld(question) || seat == null || peers.isUp(probe.seat())) {
      return;
    }
    peers.chargeSignatures(peer, 1);
    if (answer.isSignedBy(seat.key(), signatures)) {
      answers += question.isWalk ? 1 : -1;
      if (!question.isWalk) {
        reachedMillisBySeat.put(probe.seat(), clock.uptimeMillis());
      }
      poll.take(probe.seat(), answer.echo().askedAt(question.askedMillis));
    }
  }

  private boolean mayServe(int peer) {
    int share = Math.ceilDiv(SERVED_PER_ROUND, membership.directory().roster().seatCount());
    boolean isWithinShare = servedByPeer.merge(peer, 1, Integer::sum) <= share;
    return ++served <= SERVED_PER_ROUND || isWithinShare;
  }

  private boolean isTooOld(Question question) {
    return clock.uptimeMillis() - question.askedMillis > Timing.SPREAD_MILLIS;
  }
}
