package repmesh.lab.sim.check;

import static repmesh.lab.sim.check.RosterHistory.SKEW_MILLIS;

import it.unimi.dsi.fastutil.objects.Object2DoubleOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Rules;
import repmesh.lab.reference.Promises;
import repmesh.lab.sim.check.RosterHistory.SeatsInForce;
import repmesh.lab.sim.client.ClientRequest;
import repmesh.lab.sim.client.Clients;
import repmesh.lab.sim.world.OpenedPage;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.World;

/**
 * The right answers, worked out plainly from what clients posted. Weights and the roster differ
 * between nodes and over time, so it gives bounds: what must be blocked under every roster in force
 * even at the worst weights, and what may be under any one at the best weights, with all that liars
 * have said. The votes and the count of seats always come from the same roster.
 */
final class Reference implements Clients.Listener {
  private static final long NEVER = Long.MIN_VALUE;

  /** A weight that a node has left may count until the certificates of that time are due. */
  private static final long REWEIGH_MILLIS = BlockCheck.PROMISED_MILLIS + SKEW_MILLIS;

  private record Vote(ClientRequest request, int reporter, boolean attack, double confidence) {}

  private record Side(Prefix prefix, boolean attack, List<Vote> cast) {}

  private record Accusation(int reporter, Prefix prefix) {}

  private final World world;
  private final Rules rules;
  private final Map<Prefix, List<Vote>> votes = new HashMap<>();
  private final Object2DoubleOpenHashMap<Prefix> accusedSums = new Object2DoubleOpenHashMap<>();
  private final Object2DoubleOpenHashMap<Prefix> clearedSums = new Object2DoubleOpenHashMap<>();
  private final Set<Prefix> watched = new LinkedHashSet<>();
  private final Map<Prefix, Long> lastLoggedMillis = new HashMap<>();
  private final Set<Accusation> signed = new HashSet<>();
  private final Set<Integer> blunderers = new HashSet<>();
  private final VerdictReach reach;
  private final RosterHistory rosters;
  private final WeightHistory weights;
  private final Lies lies;
  private final UnseenSleep sleep;
  private boolean hasPolicy;

  Reference(
      World world,
      RosterHistory rosters,
      VerdictReach reach,
      WeightHistory weights,
      Lies lies,
      UnseenSleep sleep) {
    this.sleep = sleep;
    this.weights = weights;
    this.lies = lies;
    this.reach = reach;
    this.world = world;
    this.rules = world.rules();
    this.rosters = rosters;
  }

  @Override
  public void posted(ClientRequest request) {
    if (!request.machine().isGuest()) {
      request.entries().forEach(entry -> count(request, entry));
    }
    if (request.entries().size() > 1) {
      watched.add(request.entries().getLast().prefix());
    }
  }

  private void count(ClientRequest request, Entry entry) {
    if (entry.kind() == Kind.CONFIRM_BENIGN) {
      votesOn(entry.prefix()).stream()
          .filter(Vote::attack)
          .forEach(vote -> blunderers.add(world.seatOf(vote.request.machine())));
    }
    if (entry.kind() != Kind.CONFIRM_ATTACK) {
      (entry.kind() == Kind.ATTACK ? accusedSums : clearedSums)
          .addTo(entry.prefix(), entry.confidence() / 100.0);
      int reporter = request.machine().number();
      votes
          .computeIfAbsent(entry.prefix(), _ -> new ArrayList<>())
          .add(
              new Vote(request, reporter, entry.kind() == Kind.ATTACK, entry.confidence() / 100.0));
    }
  }

  /** An honest page has reached a disk. Its accusations earn a hold, whoever tells them. */
  void logged(OpenedPage page) {
    for (Entry entry : page.stated().get()) {
      if (entry.kind() == Kind.ATTACK && votes.containsKey(entry.prefix())) {
        lastLoggedMillis.put(entry.prefix(), world.nowMillis());
        signed.add(new Accusation(page.place().reporter(), entry.prefix()));
      }
    }
  }

  /** May be called in the middle of a call to the node. */
  void weighAs(SimulatedMachine machine, boolean decides) {
    weights.shown(machine.core().standings(), decides, world.nowMillis());
  }

  /** Whether an honest node has confirmed benign what the seat had accused. */
  boolean hasBlundered(int seat) {
    return blunderers.contains(seat);
  }

  /** The last of each request: the rest are markers and bulk, which only add load. */
  Set<Prefix> prefixes() {
    return watched;
  }

  /** No block must hold any more, as far as this can tell. */
  void leaveToThePolicy() {
    hasPolicy = true;
  }

  /** Whether verdicts acknowledged by {@code acknowledgedMillis} make a block that still holds. */
  boolean mustBlock(Prefix prefix, long acknowledgedMillis) {
    return !hasPolicy && mustLead(prefix, true, acknowledgedMillis, _ -> false);
  }

  /** Whether those verdicts make a quorum of clears that is newer than any quorum of accusers. */
  boolean mustLift(Prefix prefix, long acknowledgedMillis) {
    return mustLead(prefix, false, acknowledgedMillis, _ -> false);
  }

  /** The same, of a quorum that needs no liar, or that the other seats cannot have outdone. */
  boolean mustLiftSafely(
      Prefix prefix, long acknowledgedMillis, Predicate<SimulatedMachine> isInReach) {
    return mustLead(
        prefix, false, acknowledgedMillis, from -> !cannotBeOutdone(prefix, from, isInReach));
  }

  /** Whether the seats out of reach and those that have accused since then are no quorum. */
  private boolean cannotBeOutdone(
      Prefix prefix, long clearedMillis, Predicate<SimulatedMachine> isInReach) {
    var accusers = new HashMap<Integer, Double>();
    votesOn(prefix).stream()
        .filter(vote -> vote.attack && latestLoggedMillis(vote) + SKEW_MILLIS >= clearedMillis)
        .forEach(vote -> accusers.merge(vote.reporter, vote.confidence, Math::max));
    return rosters.since(world.nowMillis() - BlockCheck.PROMISED_MILLIS).stream()
        .allMatch(seats ->
            seats.seats().stream()
                    .mapToDouble(seat ->
                        isInReach.test(world.machine(seat)) ? accusers.getOrDefault(seat, 0.0) : 1)
                    .sum()
                < rules.threshold() * seats.count() - 1e-9);
  }

  /** {@code needsSpareSeats}: whether a quorum of that time must do without any f of its seats. */
  private boolean mustLead(
      Prefix prefix, boolean attack, long acknowledgedMillis, LongPredicate needsSpareSeats) {
    long lifeMillis = rules.lifeMillis() - SKEW_MILLIS;
    if (areTooFew((attack ? accusedSums : clearedSums).getDouble(prefix))) {
      return false;
    }
    var newer = new ArrayList<>(votesOn(prefix));
    newer.removeIf(vote ->
        vote.attack != attack
            || world.nowMillis() >= vote.request.postedMillis() + lifeMillis + rules.holdMillis());
    if (areTooFew(newer)) {
      return false;
    }
    long rivalMillis = latestQuorumMillis(prefix, !attack, 0);
    newer.removeIf(vote ->
        vote.request.postedMillis() - SKEW_MILLIS <= rivalMillis
            || reach.sinceMillis(vote.request) > acknowledgedMillis
            || !counts(vote));
    if (areTooFew(newer)) {
      return false;
    }
    for (Vote oldest : newer) {
      long from = oldest.request.postedMillis();
      boolean withoutLiars = needsSpareSeats.test(from);
      var confidences = new HashMap<Integer, Double>();
      for (Vote vote : newer) {
        if (vote.request.postedMillis() >= from
            && reach.sinceMillis(vote.request) <= from + lifeMillis) {
          confidences.merge(vote.reporter, vote.confidence, Math::max);
        }
      }
      long countedMillis =
          Math.min(acknowledgedMillis, from + lifeMillis - BlockCheck.PROMISED_MILLIS);
      if (rosters.since(countedMillis).stream()
          .allMatch(seats ->
              mustReach(confidences, seats, from, withoutLiars ? seats.liarsAtMost() : 0))) {
        return true;
      }
    }
    return false;
  }

  private boolean counts(Vote vote) {
    return vote.request.machine().isHonest() && !world.isRetired(vote.request.machine());
  }

  /** Spares the full calculation: even at full weight they are no quorum of the smallest roster. */
  private boolean areTooFew(List<Vote> cast) {
    double sum = 0;
    for (Vote vote : cast) {
      sum += vote.confidence;
    }
    return areTooFew(sum);
  }

  private boolean areTooFew(double confidences) {
    return confidences + 1e-9 < rules.threshold() * rosters.fewestSeats();
  }

  /**
   * Either at the lowest weights that any node has shown of late, or whatever has been shown: only
   * as many seats as can be liars, or one, are ever under full weight, and those may be the most
   * useful.
   */
  private boolean mustReach(
      Map<Integer, Double> confidences, SeatsInForce seats, long fromMillis, int spareSeats) {
    long sinceMillis = fromMillis - REWEIGH_MILLIS;
    List<Map.Entry<Integer, Double>> counting =
        confidences.entrySet().stream().filter(vote -> seats.has(vote.getKey())).toList();
    double bar = rules.threshold() * seats.count() + spareSeats;
    return counting.stream()
                .mapToDouble(
                    vote -> vote.getValue() * weights.lowestSince(vote.getKey(), sinceMillis))
                .sum()
            >= bar
        || counting.stream()
                .map(Map.Entry::getValue)
                .sorted(Comparator.reverseOrder())
                .skip(Math.max(1, seats.liarsAtMost()))
                .mapToDouble(Double::doubleValue)
                .sum()
            >= bar;
  }

  /** Whether a block can still rest on a quorum of some roster that was in force since then. */
  boolean mayBlock(SimulatedMachine machine, Prefix prefix, long sinceMillis) {
    return latestQuorumMillis(prefix, true, sinceMillis) > expiredMillis(machine, prefix);
  }

  /** A quorum from before this time holds no block any more. */
  private long expiredMillis() {
    return world.nowMillis() - rules.lifeMillis() - rules.holdMillis() - SKEW_MILLIS;
  }

  private long expiredMillis(SimulatedMachine machine, Prefix prefix) {
    long sleptMillis = sleep.millisSince(firstVoteMillis(prefix));
    return expiredMillis()
        - (sleptMillis > 0 && machine.core().isInDoubt(prefix) ? sleptMillis : 0);
  }

  boolean mayHaveEnded(Prefix prefix) {
    return mayHaveExpired(prefix) || mayBeLifted(prefix);
  }

  /** Liars can backdate their part of a quorum by a whole life, so then only the hold is sure. */
  boolean mayHaveExpired(Prefix prefix) {
    boolean hasLiars = world.everSeated().stream().anyMatch(seat -> !seat.isHonest());
    long lastsMillis = rules.holdMillis() + (hasLiars ? 0 : rules.lifeMillis()) - SKEW_MILLIS;
    return hasPolicy || world.nowMillis() >= firstVoteMillis(prefix) + lastsMillis;
  }

  /** Whether some quorum of accusers may be as new as some quorum of clears. */
  boolean mayOutdoAClear(Prefix prefix) {
    long attackMillis = latestQuorumMillis(prefix, true, 0) + SKEW_MILLIS;
    long backdatedMillis = lies.mostSupport(prefix, false) > 0 ? rules.lifeMillis() : 0;
    return votesOn(prefix).stream()
        .anyMatch(
            vote -> !vote.attack && vote.request.postedMillis() - backdatedMillis <= attackMillis);
  }

  /** Clears lift nothing that is newer, and no block is older than every accusation. */
  boolean mayBeLifted(Prefix prefix) {
    long clearMillis = latestQuorumMillis(prefix, false, 0);
    if (clearMillis == NEVER) {
      return false;
    }
    long accusedMillis =
        votesOn(prefix).stream()
            .filter(Vote::attack)
            .mapToLong(vote -> vote.request.postedMillis())
            .reduce(lies.earliestAccusedMillis(prefix), Math::min);
    return clearMillis + SKEW_MILLIS >= accusedMillis;
  }

  /** Whether a quorum needs accusations that stayed out of reach for a life, while the mesh ran. */
  boolean needsUnreachedVerdicts(Prefix prefix, SimulatedMachine finder, long foundMillis) {
    var rest = new HashMap<Integer, Double>();
    // A liar may have shown its vote to that node alone.
    boolean hasUnreached =
        lies.mostSupport(prefix, true) > 0
            && reach.stayedOutOfReach(finder, foundMillis, Long.MAX_VALUE);
    for (Vote vote : votesOn(prefix)) {
      if (vote.attack && !vote.request.wasRefused()) {
        if (reach.stayedOutOfReach(vote.request)) {
          hasUnreached = true;
        } else if (counts(vote) && signed.contains(new Accusation(vote.reporter, prefix))) {
          rest.merge(vote.reporter, vote.confidence, Math::max);
        }
      }
    }
    long fromMillis = firstVoteMillis(prefix);
    return hasUnreached
        && !rosters.since(fromMillis).stream()
            .allMatch(seats -> mustReach(rest, seats, fromMillis, 0));
  }

  /** Only a roster that the mesh has left can have so many. */
  boolean isAccusedByAQuorumOfLiars(Prefix prefix, SeatsInForce seats) {
    return seats.seats().stream().mapToDouble(seat -> lies.confidence(seat, prefix, true)).sum()
        >= lowestBar(seats);
  }

  /** Whether the last honest accusation is so old that no block can still rest on it. */
  boolean hasRunOut(SimulatedMachine machine, Prefix prefix) {
    return lastLoggedMillis.getOrDefault(prefix, world.nowMillis())
        < expiredMillis(machine, prefix);
  }

  /** The same, at a node that does not mark the block. */
  boolean hasRunOut(Prefix prefix) {
    return lastLoggedMillis.getOrDefault(prefix, world.nowMillis()) < expiredMillis();
  }

  private long firstVoteMillis(Prefix prefix) {
    List<Vote> all = votesOn(prefix);
    return all.isEmpty() ? 0 : all.getFirst().request.postedMillis();
  }

  /**
   * The latest time that a quorum can have, under any roster in force since then. Every quorum has
   * an honest verdict in it, and is no newer than its oldest.
   */
  private long latestQuorumMillis(Prefix prefix, boolean attack, long sinceMillis) {
    var cast = new ArrayList<>(votesOn(prefix));
    cast.removeIf(vote -> vote.attack != attack || vote.request.wasRefused());
    if (cast.isEmpty()) {
      return NEVER;
    }
    cast.sort((one, other) -> Long.compare(latestLoggedMillis(other), latestLoggedMillis(one)));
    var side = new Side(prefix, attack, cast);
    List<SeatsInForce> inForce = rosters.since(sinceMillis);
    double mostSupport = lies.mostSupport(prefix, attack);
    for (int i = 0; i < cast.size(); i++) {
      mostSupport += cast.get(i).confidence;
      long fromMillis = latestLoggedMillis(cast.get(i));
      // Votes of the same moment count for each other, so the earlier ones get another try.
      for (int same = i; same >= 0 && latestLoggedMillis(cast.get(same)) == fromMillis; same--) {
        for (SeatsInForce seats : inForce) {
          if (mostSupport >= lowestBar(seats) - 1e-9 && mayBeQuorum(side, cast.get(same), seats)) {
            return fromMillis;
          }
        }
      }
    }
    return NEVER;
  }

  private double lowestBar(SeatsInForce seats) {
    return (rules.threshold() - Promises.BAND) * seats.count() - 1e-9;
  }

  /** One that has not been acknowledged may have been logged just now. */
  private long latestLoggedMillis(Vote vote) {
    return Math.min(vote.request.acknowledgedMillis(), world.nowMillis());
  }

  /** Seats captured later are no excuse: liars are never a quorum of an earlier, smaller roster. */
  private boolean mayBeQuorum(Side side, Vote oldest, SeatsInForce seats) {
    long fromMillis = latestLoggedMillis(oldest);
    long weighedMillis = oldest.request.postedMillis() - REWEIGH_MILLIS;
    long untilMillis =
        Math.min(fromMillis + rules.lifeMillis() + SKEW_MILLIS, rosters.lastMillis(seats));
    var support = new HashMap<Integer, Double>();
    for (Vote vote : side.cast) {
      if (seats.weighs(vote.reporter)
          && latestLoggedMillis(vote) >= fromMillis
          && vote.request.postedMillis() <= untilMillis) {
        double weight = weights.highestSince(vote.reporter, weighedMillis);
        support.merge(vote.reporter, vote.confidence * weight, Math::max);
      }
    }
    double liars =
        seats.seats().stream()
            .filter(seat -> seats.weighs(seat) && !world.isHonest(seat))
            .mapToObj(seat -> {
              double said = lies.confidence(seat, side.prefix, side.attack);
              double weight = weights.highestSince(seat, weighedMillis);
              return Math.max(0, said * weight - support.getOrDefault(seat, 0.0));
            })
            .sorted(Comparator.reverseOrder())
            .limit(seats.liarsAtMost())
            .mapToDouble(Double::doubleValue)
            .sum();
    return sum(support) + liars >= lowestBar(seats);
  }

  private List<Vote> votesOn(Prefix prefix) {
    return votes.getOrDefault(prefix, List.of());
  }

  private static double sum(Map<Integer, Double> support) {
    return support.values().stream().mapToDouble(Double::doubleValue).sum();
  }
}
