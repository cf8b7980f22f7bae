package repmesh.core.guest;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import repmesh.core.guest.PlaceMessage.AskPlaces;
import repmesh.core.guest.PlaceMessage.Places;
import repmesh.core.host.Machine;
import repmesh.core.host.Peers;
import repmesh.core.host.Timing;
import repmesh.core.membership.Membership;
import repmesh.core.membership.Quorums;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.Key;
import repmesh.core.roster.RefusedException;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Verifier;
import repmesh.core.route.Router;
import repmesh.core.wire.MessageType;

/**
 * Settles which key has a guest's place, since a captured sponsor can give it to a second one.
 *
 * <p>A node goes by the invitation that it saw first, until W seats hold one, or over f have
 * settled on one. Any two W share an honest seat, so all settle on the same.
 */
public final class GuestPlaces {
  /** The answers of one round about one place. */
  private static final class Votes {
    final BitSet voters = new BitSet();
    final Map<Key, Integer> holding = new TreeMap<>();
    final Map<Key, Integer> settled = new TreeMap<>();
  }

  /** Every node asks every seat, so all are asked as often as this one asks. */
  private static final int ASKS_PER_TICK = 4;

  private final Peers peers;
  private final Membership membership;
  private final Router router;
  private final Verifier verifier;
  private final RandomGenerator random;

  private final Map<Integer, Votes> open = new TreeMap<>();

  /** Cell by cell, so that a tick's questions share a packet. The last are asked first. */
  private final IntList unasked = new IntArrayList();

  private Set<Integer> unsettledAtRound = Set.of();
  private int rounds;
  private long askedUptimeMillis;
  private long pauseMillis;

  public GuestPlaces(Machine machine, Peers peers, Membership membership, Router router) {
    this.peers = peers;
    this.membership = membership;
    this.router = router;
    this.verifier = machine.verifier();
    this.random = machine.random();
    peers.on(MessageType.ASK_PLACES, AskPlaces::read, this::answer);
    peers.on(MessageType.PLACES, Places::read, this::count);
  }

  public void tick(long uptimeMillis) {
    if (membership.unsettledPlaces().isEmpty() || membership.term() == 0) {
      return;
    }
    if (open.isEmpty() || (unasked.isEmpty() && hasPaused(uptimeMillis - askedUptimeMillis))) {
      beginRound();
    }
    if (!unasked.isEmpty()) {
      IntList next = unasked.subList(Math.max(0, unasked.size() - ASKS_PER_TICK), unasked.size());
      router.ask(new IntArrayList(next), new AskPlaces(List.copyOf(open.keySet())), rounds);
      next.clear();
      askedUptimeMillis = uptimeMillis;
    }
  }

  /** A new place does not wait as long as one that its sponsor has split evenly. */
  private boolean hasPaused(long millis) {
    if (!unsettledAtRound.containsAll(membership.unsettledPlaces())) {
      pauseMillis = Math.min(pauseMillis, Timing.SPREAD_MILLIS);
    }
    return millis >= pauseMillis;
  }

  private void beginRound() {
    Roster roster = membership.inForce();
    rounds++;
    pauseMillis =
        open.isEmpty()
            ? Timing.SPREAD_MILLIS
            : Math.min(2 * pauseMillis, 1_000L * roster.seatCount());
    unsettledAtRound = new TreeSet<>(membership.unsettledPlaces());
    var places = new ArrayList<>(membership.unsettledPlaces());
    Collections.shuffle(places, random);
    open.clear();
    places.stream().limit(AskPlaces.MOST).forEach(place -> open.put(place, new Votes()));
    Cells cells = membership.directory().cells();
    int firstCell = random.nextInt(cells.count());
    unasked.clear();
    roster.seats().stream()
        .sorted(Comparator.comparingInt(seat -> (cells.cellOf(seat) + firstCell) % cells.count()))
        .forEach(seat -> unasked.add(seat.number()));
  }

  private void answer(int peer, AskPlaces ask) {
    if (!peers.mayServe(peer)) {
      return;
    }
    var settled = new ArrayList<Invitation>();
    var unsettled = new ArrayList<Invitation>();
    for (int place : ask.places()) {
      Invitation held = membership.directory().invitation(place);
      if (held != null) {
        (membership.isUnsettled(place) ? unsettled : settled).add(held);
      }
    }
    var answer = new Places(settled, unsettled);
    peers.charge(peer, answer.toFrame().length);
    router.answer(peer, answer);
  }

  private void count(int peer, Places theirs) {
    if (open.isEmpty()
        || membership.inForce().seats().stream().noneMatch(seat -> seat.number() == peer)) {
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
      membership.settle(decided);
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
    Roster roster = membership.inForce();
    if (holding < Quorums.wide(roster) && settled <= roster.liarsAtMost()) {
      return false;
    }
    invitation.check(membership.newest().roster(), verifier);
    open.remove(invitation.number());
    return true;
  }
}
