package repmesh.lab.sim.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import repmesh.core.bytes.ByteReader;
import repmesh.core.custody.Outcome;
import repmesh.core.log.Entry;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Page;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.trust.Standing;
import repmesh.lab.sim.client.Clients;
import repmesh.lab.sim.client.Request;
import repmesh.lab.sim.world.Machine;
import repmesh.lab.sim.world.World;

/**
 * The right answers, worked out plainly from what clients posted. Weights and the roster differ
 * between nodes and over time, so it gives bounds: what must be blocked even at the lowest weights
 * that any node has shown, and what may be blocked if every seat weighs 1 and every liar joins in.
 */
final class Reference implements Clients.Listener {
  /** Room for honest clocks to differ. */
  private static final int SKEW_MILLIS = 2_000;

  private record Vote(Request request, int seat, boolean attack, double confidence) {}

  private final World world;
  private final Rules rules;
  private final Map<Prefix, List<Vote>> votes = new HashMap<>();
  private final Set<Prefix> watched = new LinkedHashSet<>();
  private final Map<Prefix, Long> lastToldMillis = new HashMap<>();
  private final Map<Integer, Double> lowestWeights = new HashMap<>();
  private final Set<Integer> blunderers = new HashSet<>();
  private final Map<Request, Long> islandedUntilMillis = new HashMap<>();
  private int fewestSeats = Integer.MAX_VALUE;
  private int mostSeats;

  Reference(World world) {
    this.world = world;
    this.rules = world.rules();
    worldChanged();
  }

  @Override
  public void posted(Request request) {
    if (!request.machine().isGuest()) {
      request.entries().forEach(entry -> count(request, entry));
    }
    if (request.entries().size() > 1) {
      watched.add(request.entries().getLast().prefix());
    }
  }

  private void count(Request request, Entry entry) {
    if (entry.kind() == Kind.CONFIRM_BENIGN) {
      votesOn(entry.prefix()).stream()
          .filter(Vote::attack)
          .forEach(vote -> blunderers.add(vote.seat));
    }
    if (entry.kind() != Kind.CONFIRM_ATTACK) {
      int seat = world.roster().roster().rows().get(request.machine().number()).seat();
      votes
          .computeIfAbsent(entry.prefix(), _ -> new ArrayList<>())
          .add(new Vote(request, seat, entry.kind() == Kind.ATTACK, entry.confidence() / 100.0));
    }
  }

  /** An honest page has reached a disk. */
  void told(Page page) {
    for (News.Item item : ByteReader.decode(page.news(), News::read).items()) {
      if (item.kind() == Kind.ATTACK && votes.containsKey(item.prefix())) {
        lastToldMillis.put(item.prefix(), world.nowMillis());
      }
    }
  }

  void weighed(List<Standing> standings) {
    for (Standing standing : standings) {
      double weight = standing.probation() ? 0 : standing.credibility();
      lowestWeights.merge(standing.reporter().seat(), weight, Math::min);
    }
  }

  /** Whether an honest node has confirmed benign what the seat had accused. */
  boolean hasBlundered(int seat) {
    return blunderers.contains(seat);
  }

  /**
   * Above 16 seats, a minority island with a node in most cells can acknowledge. The rest cannot be
   * held to those verdicts until the island is back.
   */
  @Override
  public Clients.Answer reached(Request request) {
    return outcome -> {
      if (outcome instanceof Outcome.Acknowledged
          && request.acknowledgedMillis() == world.nowMillis()
          && world.witnessesOf(request.machine()).size() < world.seats().size()
          && isOnAnIsland(request.machine())) {
        islandedUntilMillis.put(request, Long.MAX_VALUE);
      }
    };
  }

  void worldChanged() {
    islandedUntilMillis.replaceAll((request, until) ->
        isOnAnIsland(request.machine()) ? until : Math.min(until, world.nowMillis()));
    int seats = world.roster().roster().seatCount();
    fewestSeats = Math.min(fewestSeats, seats);
    mostSeats = Math.max(mostSeats, seats);
  }

  /** The last of each request: the rest are markers and bulk, which only add load. */
  Set<Prefix> prefixes() {
    return watched;
  }

  /** Whether verdicts acknowledged by {@code acknowledgedMillis} make a block that still holds. */
  boolean mustBlock(Prefix prefix, long acknowledgedMillis) {
    return mustLead(prefix, true, acknowledgedMillis);
  }

  /** Whether those verdicts make a quorum of clears that is newer than any quorum of accusers. */
  boolean mustLift(Prefix prefix, long acknowledgedMillis) {
    return mustLead(prefix, false, acknowledgedMillis);
  }

  private boolean mustLead(Prefix prefix, boolean attack, long acknowledgedMillis) {
    long rivalMillis =
        mayBeQuorum(prefix, !attack) ? latestQuorumMillis(prefix, !attack) : Long.MIN_VALUE;
    List<Vote> newer =
        votesOn(prefix).stream()
            .filter(vote -> vote.attack == attack)
            .filter(vote -> vote.request.postedMillis() - SKEW_MILLIS > rivalMillis)
            .filter(vote -> inReachMillis(vote.request) <= acknowledgedMillis)
            .filter(vote -> !world.isRetired(vote.request.machine()))
            .toList();
    long lifeMillis = rules.lifeMillis() - slackMillis();
    for (Vote oldest : newer) {
      long from = oldest.request.postedMillis();
      var support = new HashMap<Integer, Double>();
      for (Vote vote : newer) {
        if (vote.request.postedMillis() >= from
            && inReachMillis(vote.request) <= from + lifeMillis) {
          double weight = lowestWeights.getOrDefault(vote.seat, 0.0);
          support.merge(vote.seat, weight * vote.confidence, Math::max);
        }
      }
      if (sum(support) >= rules.threshold() * mostSeats
          && world.nowMillis() < from + lifeMillis + rules.holdMillis()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Every quorum has an honest verdict in it, so none is newer than the last of those. One that has
   * not been acknowledged may yet be logged at any time.
   */
  private long latestQuorumMillis(Prefix prefix, boolean attack) {
    return votesOn(prefix).stream()
        .filter(vote -> vote.attack == attack && !vote.request.wasRefused())
        .mapToLong(vote -> vote.request.acknowledgedMillis())
        .reduce(Long.MIN_VALUE, Math::max);
  }

  boolean mayBlock(Prefix prefix) {
    return mayBeQuorum(prefix, true);
  }

  /** Whether the last honest accusation is so old that no block can still rest on it. */
  boolean hasRunOut(Prefix prefix) {
    long told = lastToldMillis.getOrDefault(prefix, world.nowMillis());
    return world.nowMillis() > told + rules.lifeMillis() + rules.holdMillis() + slackMillis();
  }

  private long inReachMillis(Request request) {
    return islandedUntilMillis.getOrDefault(request, request.acknowledgedMillis());
  }

  private boolean isOnAnIsland(Machine machine) {
    List<Machine> seats = world.seats();
    return 2 * seats.stream().filter(seat -> world.network().joins(machine, seat)).count()
        <= seats.size();
  }

  private boolean mayBeQuorum(Prefix prefix, boolean attack) {
    var support = new HashMap<Integer, Double>();
    votesOn(prefix).stream()
        .filter(vote -> vote.attack == attack && !vote.request.wasRefused())
        .forEach(vote -> support.merge(vote.seat, vote.confidence, Math::max));
    long liars = world.seats().stream().filter(seat -> !seat.isHonest()).count();
    return sum(support) + liars >= (rules.threshold() - 0.01) * fewestSeats - 1e-9;
  }

  /** The pool may keep time in twelfths of the life. */
  private long slackMillis() {
    return rules.lifeMillis() / 12 + SKEW_MILLIS;
  }

  private List<Vote> votesOn(Prefix prefix) {
    return votes.getOrDefault(prefix, List.of());
  }

  private static double sum(Map<Integer, Double> support) {
    return support.values().stream().mapToDouble(Double::doubleValue).sum();
  }
}
