package repmesh.core.membership;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import repmesh.core.host.Machine;
import repmesh.core.host.Peers;
import repmesh.core.host.Timing;
import repmesh.core.membership.MembershipMessage.AskPlaces;
import repmesh.core.membership.MembershipMessage.Places;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.Key;
import repmesh.core.roster.RefusedException;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Verifier;
import repmesh.core.wire.MessageType;

/**
 * Settles which key has a guest's place, since a captured sponsor can give it to a second one.
 *
 * <p>A node goes by the invitation that it saw first, until W seats hold one, or over f have
 * settled on one. Any two W share an honest seat, so all settle on the same.
 */
final class GuestPlaces {
  /** The answers of one round about one place. */
  private static final class Votes {
    final BitSet voters = new BitSet();
    final Map<Key, Integer> holding = new TreeMap<>();
    final Map<Key, Integer> settled = new TreeMap<>();
  }

  private final Peers peers;
  private final SavedMembership saved;
  private final Terms terms;
  private final Verifier verifier;
  private final RandomGenerator random;
  private final Consumer<List<Invitation>> settle;

  private final Map<Integer, Votes> open = new TreeMap<>();

  /** Linked seats are last, and are asked first. */
  private final List<Integer> unasked = new ArrayList<>();

  private long askedUptimeMillis;
  private long pauseMillis;

  GuestPlaces(
      Peers peers,
      SavedMembership saved,
      Terms terms,
      Machine machine,
      Consumer<List<Invitation>> settle) {
    this.peers = peers;
    this.saved = saved;
    this.terms = terms;
    this.verifier = machine.verifier();
    this.random = machine.random();
    this.settle = settle;
    peers.on(MessageType.ASK_PLACES, AskPlaces::read, this::answer);
    peers.on(MessageType.PLACES, Places::read, this::count);
  }

  /** A new place does not wait as long as one that its sponsor has split evenly. */
  void invited() {
    pauseMillis = Math.min(pauseMillis, Timing.SPREAD_MILLIS);
  }

  void tick(long uptimeMillis) {
    if (saved.unsettledPlaces().isEmpty() || terms.proof() == null) {
      return;
    }
    if (open.isEmpty() || (unasked.isEmpty() && uptimeMillis - askedUptimeMillis >= pauseMillis)) {
      beginRound();
    }
    for (int i = 0; i < DigestFlood.ASKS_PER_TICK && !unasked.isEmpty(); i++) {
      peers.send(unasked.removeLast(), new AskPlaces(List.copyOf(open.keySet())));
      askedUptimeMillis = uptimeMillis;
    }
  }

  private void beginRound() {
    Roster roster = terms.inForce();
    pauseMillis =
        open.isEmpty()
            ? Timing.SPREAD_MILLIS
            : Math.min(2 * pauseMillis, 1_000L * roster.seatCount());
    var places = new ArrayList<>(saved.unsettledPlaces());
    Collections.shuffle(places, random);
    open.clear();
    places.stream().limit(AskPlaces.MOST).forEach(place -> open.put(place, new Votes()));
    unasked.clear();
    roster.seats().forEach(seat -> unasked.add(seat.number()));
    Collections.shuffle(unasked, random);
    unasked.sort(Comparator.comparing(peers::isUp));
  }

  private void answer(int peer, AskPlaces ask) {
    if (!peers.mayServe(peer)) {
      return;
    }
    var settled = new ArrayList<Invitation>();
    var unsettled = new ArrayList<Invitation>();
    for (int place : ask.places()) {
      Invitation held = saved.directory().invitation(place);
      if (held != null) {
        (saved.unsettledPlaces().contains(place) ? unsettled : settled).add(held);
      }
    }
    var answer = new Places(settled, unsettled);
    peers.charge(peer, answer.toFrame().length);
    peers.send(peer, answer);
  }

  private void count(int peer, Places theirs) {
    if (open.isEmpty()
        || terms.inForce().seats().stream().noneMatch(seat -> seat.number() == peer)) {
      return;
    }
    var decided = new ArrayList<Invitation>();
    try {
      theirs.settled().stream().filter(it -> decides(peer, it, true)).forEach(decided::add);
      theirs.unsettled().stream().filter(it -> decides(peer, it, false)).forEach(decided::add);
    } catch (RefusedException _) {
      peers.penalize(peer);
    }
    if (!decided.isEmpty()) {
      settle.accept(decided);
    }
  }

  /** Only the deciding invitation is kept, so only its signature is checked. */
  private boolean decides(int peer, Invitation invitation, boolean isSettled) {
    Votes votes = open.get(invitation.number());
    if (votes == null || votes.voters.get(peer)) {
      return false;
    }
    votes.voters.set(peer);
    int holding = votes.holding.merge(invitation.key(), 1, Integer::sum);
    int settled = votes.settled.merge(invitation.key(), isSettled ? 1 : 0, Integer::sum);
    Roster roster = terms.inForce();
    if (holding < Quorums.wide(roster) && settled <= roster.liarsAtMost()) {
      return false;
    }
    invitation.check(saved.roster().roster(), verifier);
    open.remove(invitation.number());
    return true;
  }
}
