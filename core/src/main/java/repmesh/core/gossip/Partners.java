package repmesh.core.gossip;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Every;
import repmesh.core.host.Peers;
import repmesh.core.host.Timing;
import repmesh.core.membership.Membership;
import repmesh.core.roster.Reporter;
import repmesh.core.time.MeshClock;

/**
 * Whom this node sweeps. The drawn ones are private, so liars cannot take their places, and one is
 * replaced every few seconds. While seats are silent, linked peers are asked for them, which finds
 * a lone bridge, and frees a node whose partners all lie.
 */
final class Partners {
  private static final int DRAWN = 6;
  private static final long DIAL_MILLIS = 1_000;
  private static final long LINGER_MILLIS = Timing.PROMISE_MILLIS / 2;
  private static final int REVIEWS_PER_ROTATION = 40;
  private static final int PEERS_PROBED = 16;
  private static final int SEATS_PROBED = 8;

  private final Peers peers;
  private final Membership membership;
  private final MeshClock clock;
  private final HeardLogs logs;
  private final Patience patience;
  private final RandomGenerator random;
  private final LinkedHashMap<Integer, Partner> partners = new LinkedHashMap<>();

  /** In the order in which they are probed. */
  private final LinkedHashSet<Integer> linked = new LinkedHashSet<>();

  private final Every hurry = new Every(Timing.SPREAD_MILLIS);

  Partners(
      Peers peers,
      Membership membership,
      MeshClock clock,
      HeardLogs logs,
      Patience patience,
      RandomGenerator random) {
    this.peers = peers;
    this.membership = membership;
    this.clock = clock;
    this.logs = logs;
    this.patience = patience;
    this.random = random;
  }

  Collection<Partner> all() {
    return partners.values();
  }

  @Nullable Partner find(int peer) {
    return partners.get(peer);
  }

  long[] roundTrips() {
    return drawn().mapToLong(Partner::roundTripMillis).filter(millis -> millis >= 0).toArray();
  }

  IntList drawnAndLinked() {
    return IntArrayList.toList(drawn().mapToInt(Partner::peer).filter(peers::isUp));
  }

  void chosenBy(int peer) {
    add(peer, Partner.Role.RETURNED);
  }

  /** A pull has brought a new heartbeat of the seat. A bridge stays while it brings that seat's. */
  void fetched(int peer, int seat, boolean wasSilent) {
    Partner partner = find(peer);

    if (wasSilent || (partner != null && partner.bridgedSeat() == seat)) {
      add(peer, Partner.Role.BRIDGE).bridge(seat, patience.nowMillis());
    }
  }

  void linkUp(int peer) {
    linked.addFirst(peer);
  }

  void linkDown(int peer) {
    linked.remove(peer);
    partners.remove(peer);
  }

  void review() {
    partners.values().removeIf(this::isSpent);
    var heard = new IntArrayList();
    var silent = new IntArrayList();
    long nowMillis = clock.nowMillis();
    for (int seat : membership.directory().roster().seatNumbers()) {
      if (seat != peers.self()) {
        (logs.isSilent(seat, nowMillis) ? silent : heard).add(seat);
      }
    }
    long reach = (long) heard.size() * linked.size();
    if (!logs.isBehind()) {
      rotate(reach);
    }
    draw(heard, DRAWN - drawn().count(), reach);
    if (drawnAndLinked().size() < DRAWN / 2) {
      // Most seats are out of reach. Liars can link to everyone, so this is no way to draw them
      // all.
      draw(
          IntArrayList.toList(
              linked.stream().mapToInt(peer -> peer).filter(peer -> !Reporter.isGuest(peer))),
          DRAWN / 2,
          reach);
    }
    probe(silent);
  }

  /**
   * Partners that were drawn from far fewer seats go first, as after a start or a cut, or the two
   * sides would go on sweeping only themselves. So does one that is slow, but seldom, since a new
   * partner costs a list of all logs.
   */
  private void rotate(long reach) {
    long nowMillis = patience.nowMillis();
    drawn()
        .filter(partner -> 3 * partner.drawnAtReach() < 2 * reach)
        .findFirst()
        .or(() ->
            drawn()
                .filter(partner ->
                    partner.unansweredMillis(nowMillis) > DIAL_MILLIS + patience.timeoutMillis()
                        && hurry.isDue(nowMillis))
                .findFirst())
        .or(() -> drawn().findFirst().filter(_ -> random.nextInt(REVIEWS_PER_ROTATION) == 0))
        .ifPresent(partner -> {
          partner.release(nowMillis);
          partners.putLast(partner.peer(), partner);
        });
  }

  private boolean isSpent(Partner partner) {
    long nowMillis = patience.nowMillis();
    long idleMillis = nowMillis - partner.neededMillis();
    long waitMillis =
        peers.isUp(partner.peer()) ? LINGER_MILLIS : DIAL_MILLIS + patience.timeoutMillis();
    return partner.unansweredMillis(nowMillis) > waitMillis
        || switch (partner.role()) {
          case DRAWN -> false;
          case BRIDGE -> idleMillis > LINGER_MILLIS;
          case RETURNED -> idleMillis > DIAL_MILLIS + patience.timeoutMillis();
        };
  }

  private void draw(IntList seats, long count, long reach) {
    for (long left = count; left > 0 && !seats.isEmpty(); ) {
      int seat = seats.removeInt(random.nextInt(seats.size()));
      Partner partner = find(seat);
      if (partner == null || partner.role() != Partner.Role.DRAWN) {
        add(seat, Partner.Role.DRAWN).drawnAt(reach);
        left--;
      }
    }
  }

  private void probe(IntList silent) {
    var refs = new ArrayList<ItemRef>();
    while (refs.size() < SEATS_PROBED && !silent.isEmpty()) {
      int seat = silent.removeInt(random.nextInt(silent.size()));
      long sinceMillis =
          Math.max(logs.of(seat).newestMillis() + 1, clock.nowMillis() - Timing.PROMISE_MILLIS);
      refs.add(ItemRef.heartbeat(seat, sinceMillis));
    }
    if (!refs.isEmpty()) {
      List<Integer> next =
          linked.stream().filter(peer -> find(peer) == null).limit(PEERS_PROBED).toList();
      next.forEach(linked::addLast);
      peers.send(new IntArrayList(next), new GossipMessage.Pull(refs));
    }
  }

  private Partner add(int peer, Partner.Role role) {
    Partner partner = partners.computeIfAbsent(peer, _ -> new Partner(peer, role));
    partner.need(role, patience.nowMillis());
    return partner;
  }

  private Stream<Partner> drawn() {
    return all().stream().filter(partner -> partner.role() == Partner.Role.DRAWN);
  }
}
