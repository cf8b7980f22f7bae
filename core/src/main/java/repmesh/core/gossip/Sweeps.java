package repmesh.core.gossip;

import static repmesh.core.host.Timing.NEVER;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import repmesh.core.host.Peers;
import repmesh.core.host.Timing;
import repmesh.core.table.Salt;
import repmesh.core.time.MeshClock;
import repmesh.core.wire.MessageType;

/**
 * Anti-entropy. A sweep asks each partner what it has got since the last, and pulls what this node
 * lacks. It is over once nothing is lacking, or after a timeout: a partner that offers what it
 * never serves is not in reach. Time alone ends none, so a node that cannot send sweeps nothing.
 */
final class Sweeps {
  private static final long PERIOD_MILLIS = 2 * Timing.TICK_MILLIS;
  private static final int SWEEPS_PER_SET_GAP = 3;

  /** Shared by the partners that this node did not draw, of whom there may be any number. */
  private static final int MAX_WANTED = 1 << 17;

  private static final int MAX_WANTED_OF_ONE = MAX_WANTED / 8;

  /**
   * What a drawn partner may use in each period besides its share, which greedy liars can shrink.
   * They cannot choose to be drawn.
   */
  private static final int DRAWN_BYTES = 1 << 20;

  private record Sweep(long meshMillis, long startMillis) {}

  private final Peers peers;
  private final MeshClock clock;
  private final Holdings holdings;
  private final ItemIntake intake;
  private final Refill refill;
  private final Partners partners;
  private final Patience patience;
  private final RandomGenerator random;
  private final Salt salt;
  private final Deque<Sweep> open = new ArrayDeque<>();

  /** When each item was first pulled from anyone, by its salted key, the oldest first. */
  private final LinkedHashMap<Long, Long> pulledMillis = new LinkedHashMap<>();

  private long sweptMillis = NEVER;
  private long waitedMillis = PERIOD_MILLIS;

  /** No sweep times out unless all partners could be asked for what it lacks. */
  private long behindMillis;

  Sweeps(
      Peers peers,
      MeshClock clock,
      Holdings holdings,
      ItemIntake intake,
      Refill refill,
      Partners partners,
      Patience patience,
      RandomGenerator random) {
    this.peers = peers;
    this.clock = clock;
    this.holdings = holdings;
    this.intake = intake;
    this.refill = refill;
    this.partners = partners;
    this.patience = patience;
    this.random = random;
    salt = Salt.draw(random);
    peers.on(MessageType.OFFER, GossipMessage.Offer::read, this::onOffer);
    peers.on(MessageType.PULLED, GossipMessage.Pulled::read, this::onPulled);
  }

  /** This node has what its partners had by then, or knows of it and has left it to the refill. */
  long sweptMillis() {
    return sweptMillis;
  }

  void round() {
    if (holdings.logs().isBehind()) {
      behindMillis = patience.nowMillis();
    }
    while (!pulledMillis.isEmpty()
        && pulledMillis.sequencedValues().getFirst() + 2 * patience.timeoutMillis()
            < patience.nowMillis()) {
      pulledMillis.pollFirstEntry();
    }
    partners.all().forEach(this::pull);
    while (!open.isEmpty() && isOver(open.element())) {
      sweptMillis = open.remove().meshMillis - ArrivalFeed.FLIGHT_MILLIS;
    }
    open.removeIf(sweep -> sweep.startMillis + Timing.PROMISE_MILLIS < patience.nowMillis());
    if (isDue()) {
      partners.review();
      open.add(new Sweep(clock.nowMillis(), patience.nowMillis()));
      ItemSums sums =
          holdings.feed().sums(random.nextLong(), clock.nowMillis(), clock.uptimeMillis());
      for (Partner partner : partners.all()) {
        if (partner.role() == Partner.Role.DRAWN) {
          peers.refund(partner.peer(), DRAWN_BYTES);
        }
        GossipMessage.Sweep sweep = partner.ask(clock, patience, random, sums);
        if (sweep != null) {
          peers.send(partner.peer(), sweep);
        }
      }
    }
  }

  private boolean isDue() {
    Backlog backlog = holdings.logs().backlog();
    waitedMillis += backlog.ticksPerRound() * Timing.TICK_MILLIS;
    long usualMillis =
        Math.clamp(
            holdings.logs().pace().setMillis() / SWEEPS_PER_SET_GAP,
            PERIOD_MILLIS,
            2 * PERIOD_MILLIS);
    boolean isDue =
        waitedMillis
            >= (backlog.isBehind() ? periodWhileBehind(backlog.ownLagMillis()) : usualMillis);
    waitedMillis = isDue ? 0 : waitedMillis;
    return isDue;
  }

  /** Just often enough to keep a watermark of use, and seldom once it is too late for that. */
  private static long periodWhileBehind(long lagMillis) {
    return Math.clamp(
        lagMillis * lagMillis / Timing.HEARTBEAT_MILLIS,
        Timing.SPREAD_MILLIS / 2,
        Timing.PROMISE_MILLIS);
  }

  private boolean isOver(Sweep sweep) {
    long offered = countPartners(partner -> partner.offeredMillis() >= sweep.meshMillis);
    long swept = countPartners(partner -> partner.sweptMillis() >= sweep.meshMillis);
    // One that has only just chosen this node has no part in the sweeps so far.
    long all = countPartners(Partner::hasBeenAsked);
    // A node that is behind gives up a few partners, but no offer of one that serves.
    long serving =
        countPartners(partner ->
            partner.offeredMillis() >= sweep.meshMillis
                && partner.sweptMillis() < sweep.meshMillis
                && partner.wanted().isReliable(patience));
    boolean mostWillDo =
        serving == 0
            && 2 * swept > all
            && (patience.hasTimedOut(sweep.startMillis)
                || (holdings.logs().isBehind()
                    && clock.nowMillis() - sweep.meshMillis >= Timing.SPREAD_MILLIS));
    return offered > 0
        && (swept >= all
            || mostWillDo
            || patience.hasTimedOut(Math.max(sweep.startMillis, behindMillis)));
  }

  private long countPartners(Predicate<Partner> such) {
    return partners.all().stream().filter(such).count();
  }

  private void onOffer(int peer, GossipMessage.Offer offer) {
    Partner partner = partners.find(peer);
    if (partner != null) {
      int most =
          partner.role() == Partner.Role.DRAWN
              ? MAX_WANTED_OF_ONE
              : Math.clamp(
                  MAX_WANTED / partners.all().size(),
                  GossipMessage.MAX_ITEMS / 4,
                  MAX_WANTED_OF_ONE);
      partner.take(offer, holdings, most, clock, patience.nowMillis(), refill);
      pull(partner);
    }
  }

  private void onPulled(int peer, GossipMessage.Pulled pulled) {
    for (Item item : pulled.items()) {
      boolean wasSilent = holdings.logs().isSilent(item.reporter());
      if (intake.take(peer, item, ItemIntake.Source.FETCHED) && item.sections() != null) {
        partners.fetched(peer, item.reporter(), wasSilent);
      }
    }
    Partner partner = partners.find(peer);
    if (partner != null) {
      partner.wanted().answered(pulled.answered());
      pull(partner);
    }
  }

  private void pull(Partner partner) {
    if (partner.wanted().size() == 0
        || !holdings.logs().backlog().mayAsk()
        || holdings.logs().skipsAhead()) {
      return;
    }
    peers.charge(partner.peer(), partner.wanted().size());
    List<ItemRef> refs =
        partner
            .wanted()
            .next(holdings, patience, this::mayPull, ref -> refill.heardBy(partner.peer(), ref));
    if (!refs.isEmpty()) {
      peers.send(partner.peer(), new GossipMessage.Pull(refs));
    }
  }

  /**
   * From one partner first. If that is late, from all, so any number of liars cost one wait. A node
   * that is behind asks one at a time.
   */
  private boolean mayPull(ItemRef ref) {
    // Any newer heartbeat will do, so all offers of one are the same item.
    long stampMillis =
        ref.sort() == ItemRef.Sort.HEARTBEAT
            ? holdings.logs().of(ref.reporter()).newestMillis()
            : ref.stampMillis();
    long key = salt.mix(salt.mix(ref.reporter(), stampMillis), ref.number());
    Long firstMillis = pulledMillis.putIfAbsent(key, patience.nowMillis());
    if (firstMillis == null || !(holdings.logs().isBehind() || holdings.logs().hasJustSkipped())) {
      return firstMillis == null || patience.isLate(firstMillis);
    }
    if (patience.hasTimedOut(firstMillis)) {
      pulledMillis.putLast(key, patience.nowMillis());
    }
    return patience.hasTimedOut(firstMillis);
  }
}
