package repmesh.lab.sim.check;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Kind;
import repmesh.core.status.Condition;
import repmesh.lab.reference.Promises;
import repmesh.lab.sim.check.RosterHistory.SeatsInForce;
import repmesh.lab.sim.world.OpenedPage;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.SimulatedNetwork;
import repmesh.lab.sim.world.Watcher;
import repmesh.lab.sim.world.World;

/**
 * Who is connected and who is cut off, from the truth about the network. Liars help neither way: a
 * node is connected by honest seats alone, and cut off only if even liars make no majority for it.
 */
final class Reach implements Watcher {
  /** A process that has just started is not following yet. */
  private static final int START_MILLIS = 2_000;

  private final World world;
  private final RosterHistory rosters;
  private final CustodyCheck custody;
  private final Map<SimulatedMachine, Long> connectedSince = new HashMap<>();
  private final Map<SimulatedMachine, Long> widelyConnectedSince = new HashMap<>();
  private final Map<SimulatedMachine, Long> widelyLinkedSince = new HashMap<>();
  private final Map<SimulatedMachine, Map<SimulatedMachine, Silence>> silences = new HashMap<>();
  private final Map<SimulatedMachine, Long> inTouchMillis = new HashMap<>();
  private final Map<SimulatedMachine, Long> widelyInTouchMillis = new HashMap<>();
  private final Map<List<SimulatedMachine>, Long> lastApartMillis = new HashMap<>();
  private final Map<SimulatedMachine, Steady> steadiness = new HashMap<>();

  private final Set<SimulatedMachine> everFresh = new HashSet<>();

  /**
   * For each node and seat between which liars are the only way, the last page that they dropped.
   */
  private final Map<List<SimulatedMachine>, Long> withheld = new HashMap<>();

  /** For each node, when its connections of 10 s or more began, and when they were last seen. */
  private final Map<SimulatedMachine, NavigableMap<Long, Long>> connections = new HashMap<>();

  /** When an honest node was fresh. {@link FreshnessCheck} holds that to the network's truth. */
  private final NavigableSet<Long> ranMillis = new TreeSet<>();

  private record Steady(List<SimulatedMachine> holders, SeatsInForce seats, long sinceMillis) {}

  /**
   * Since when a node has had no answer to a question, and the last look at which it could ask one.
   */
  private record Silence(long sinceMillis, long askedMillis, boolean canAsk) {}

  Reach(World world, CustodyCheck custody, RosterHistory rosters) {
    this.rosters = rosters;
    this.world = world;
    this.custody = custody;
  }

  /** For how long the node has run, and reached a majority of the seats, all honest and up. */
  long connectedMillis(SimulatedMachine machine) {
    return world.nowMillis() - connectedSince.getOrDefault(machine, world.nowMillis());
  }

  /** The same, of so many seats that liars could not give as many to the other side of a cut. */
  long widelyConnectedMillis(SimulatedMachine machine) {
    return world.nowMillis() - widelyConnectedSince.getOrDefault(machine, world.nowMillis());
  }

  /** The same, even if the node and those seats read everything a moment late. */
  long widelyLinkedMillis(SimulatedMachine machine) {
    return world.nowMillis() - widelyLinkedSince.getOrDefault(machine, world.nowMillis());
  }

  /** The first moment since then from which the node was connected for 10 s, or the far future. */
  long firstConnectedMillis(SimulatedMachine machine, long sinceMillis) {
    return connections.getOrDefault(machine, new TreeMap<>()).entrySet().stream()
        .filter(span -> span.getValue() >= sinceMillis + BlockCheck.PROMISED_MILLIS)
        .mapToLong(span -> Math.max(span.getKey(), sinceMillis))
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  /** The first moment by which the mesh had run for so long since then, or the far future. */
  long hadRunMillis(long sinceMillis, long forMillis) {
    long leftMillis = forMillis;
    long lastMillis = sinceMillis;
    for (long millis : ranMillis.tailSet(sinceMillis)) {
      leftMillis -= Math.min(millis - lastMillis, Referee.ROUND_MILLIS);
      lastMillis = millis;
      if (leftMillis <= 0) {
        return millis;
      }
    }
    return Long.MAX_VALUE;
  }

  /** An honest page has reached its first disk. */
  void published(OpenedPage page) {
    if (world.listedSeats().stream().allMatch(SimulatedMachine::isHonest)) {
      return;
    }
    SimulatedMachine author = world.machine(page.place().reporter());
    boolean clears = page.entries().get().stream().anyMatch(it -> it.kind() == Kind.CLEAR);
    for (SimulatedMachine machine : world.honestMembers()) {
      if (!world.adversary().passesOnPage(author.number(), machine.number(), clears)) {
        withheld.put(List.of(machine, author), page.place().number());
      }
    }
  }

  @Override
  public void conditionChanged(SimulatedMachine machine, Condition condition) {
    if (machine.isHonest() && condition == Condition.FRESH) {
      ranMillis.add(world.nowMillis());
    }
  }

  /**
   * For how long the same honest seats with sound disks, and enough of them, have been in reach.
   */
  long steadyMillis(SimulatedMachine machine) {
    Steady steady = steadiness.get(machine);
    return steady == null ? 0 : world.nowMillis() - steady.sinceMillis;
  }

  /**
   * The longest time up to now in which the node has reached no more than half the seats, by its
   * own roster at each moment.
   */
  long cutOffMillis(SimulatedMachine machine) {
    return world.nowMillis() - inTouchMillis.getOrDefault(machine, world.nowMillis());
  }

  /** The same for so few that liars could give as many to the other side of a cut. */
  long narrowMillis(SimulatedMachine machine) {
    return world.nowMillis() - widelyInTouchMillis.getOrDefault(machine, world.nowMillis());
  }

  /** Whether the node may have reached the seat at any moment since then. */
  boolean hasReached(SimulatedMachine machine, SimulatedMachine seat, long sinceMillis) {
    Silence silence = silences.getOrDefault(machine, Map.of()).get(seat);
    return silence == null || silence.sinceMillis >= sinceMillis;
  }

  /** For how long it has reached no more than so many of the seats. */
  private long reachesAtMostMillis(SimulatedMachine machine, SeatsInForce seats, int most) {
    Map<SimulatedMachine, Silence> bySeat = silences.getOrDefault(machine, Map.of());
    long[] lengths =
        seats.seats().stream()
            .mapToObj(number -> bySeat.get(world.machine(number)))
            .mapToLong(silence -> silence == null ? 0 : world.nowMillis() - silence.sinceMillis)
            .sorted()
            .toArray();
    return lengths[most];
  }

  /** For the last 10 s, or for as much of that as the node has been up. */
  boolean hasBeenInReach(SimulatedMachine machine, SimulatedMachine seat) {
    long sinceMillis =
        Math.max(machine.startedMillis(), world.nowMillis() - BlockCheck.PROMISED_MILLIS);
    return lastApartMillis.getOrDefault(List.of(machine, seat), -1L) < sinceMillis;
  }

  void measure() {
    List<SimulatedMachine> seats = world.everSeated();
    List<SimulatedMachine> present = world.listedSeats().stream().filter(this::isPresent).toList();
    SeatsInForce newest = rosters.newest();
    // The mesh admits no retired key.
    connectedSince.keySet().removeIf(world::isRetired);
    withheld
        .keySet()
        .removeIf(pair ->
            world.network().joins(pair.getFirst(), pair.getLast())
                || world
                    .adversary()
                    .passesOnPage(pair.getLast().number(), pair.getFirst().number(), false));
    for (SimulatedMachine machine : world.honestMembers()) {
      // The promises hold a node that is short of CPU, or long delayed, only to what it says fresh.
      List<SimulatedMachine> linked =
          present.stream()
              .filter(seat -> !machine.mayBeLate() && !seat.mayBeLate() && canLink(machine, seat))
              .toList();
      if (machine.keepsUp()) {
        everFresh.add(machine);
      }
      // A new node's own roster may still wait for the seats of the one before.
      SeatsInForce inForce =
          machine.isUp() && everFresh.contains(machine)
              ? rosters.at(machine)
              : rosters.lastInEffect();
      List<SimulatedMachine> reached =
          linked.stream().filter(seat -> seat.lateMillis() == 0).toList();
      if (areWide(linked, newest) && areWide(linked, inForce)) {
        widelyLinkedSince.putIfAbsent(machine, world.nowMillis());
      } else {
        widelyLinkedSince.remove(machine);
      }
      if (machine.isRunning()
          && machine.lateMillis() == 0
          && areMost(reached, newest)
          && areMost(reached, inForce)) {
        connectedSince.putIfAbsent(machine, world.nowMillis());
      } else {
        connectedSince.remove(machine);
      }
      if (connectedSince.containsKey(machine)
          && areWide(reached, newest)
          && areWide(reached, inForce)) {
        widelyConnectedSince.putIfAbsent(machine, world.nowMillis());
      } else {
        widelyConnectedSince.remove(machine);
      }
      if (connectedMillis(machine) >= BlockCheck.PROMISED_MILLIS) {
        connections
            .computeIfAbsent(machine, _ -> new TreeMap<>())
            .put(world.nowMillis() - connectedMillis(machine), world.nowMillis());
      }
      if (machine.keepsUp()) {
        ranMillis.add(world.nowMillis());
      }
      measureSteadiness(machine, reached, newest);
      // Each silence is timed from the first look that found it, so none is overstated.
      Map<SimulatedMachine, Silence> bySeat =
          silences.computeIfAbsent(machine, _ -> new HashMap<>());
      for (SimulatedMachine seat : seats) {
        if (!machine.isUp() || reaches(machine, seat)) {
          bySeat.remove(seat);
        } else {
          lastApartMillis.put(List.of(machine, seat), world.nowMillis());
          bySeat.put(seat, prolong(bySeat.get(seat), machine, seat));
        }
        if (bySeat.containsKey(seat) && hearsThroughALiar(machine, seat)) {
          bySeat.remove(seat);
        }
      }
      long cutOffMillis = 0;
      long narrowMillis = 0;
      if (machine.isUp()) {
        SeatsInForce own = rosters.at(machine);
        cutOffMillis = reachesAtMostMillis(machine, own, own.count() / 2);
        narrowMillis = reachesAtMostMillis(machine, own, (own.count() + own.liarsAtMost()) / 2);
      }
      widelyInTouchMillis.merge(machine, world.nowMillis() - narrowMillis, Math::max);
      inTouchMillis.merge(machine, world.nowMillis() - cutOffMillis, Math::max);
    }
  }

  /**
   * When a cut one way gives way to a cut the other way, questions that got out during the first
   * are answered during the second, if the link has lasted.
   */
  private Silence prolong(
      @Nullable Silence silence, SimulatedMachine machine, SimulatedMachine seat) {
    long now = world.nowMillis();
    boolean canAsk = world.network().carries(machine, seat);
    if (silence == null) {
      return new Silence(now, now, canAsk);
    }
    long askedMillis = silence.canAsk ? now : silence.askedMillis;
    boolean isAnswered =
        !canAsk
            && world.network().carries(seat, machine)
            && now - silence.sinceMillis <= SimulatedNetwork.SILENCE_MILLIS;
    return new Silence(isAnswered ? askedMillis : silence.sinceMillis, askedMillis, canAsk);
  }

  private void measureSteadiness(
      SimulatedMachine machine, List<SimulatedMachine> reached, SeatsInForce newest) {
    List<SimulatedMachine> holders =
        reached.stream().filter(seat -> seat.disk().isSound()).toList();
    if (!machine.isRunning()
        || !machine.disk().isSound()
        || holders.stream().filter(seat -> newest.has(seat.number())).count()
            < Math.max(CustodyCheck.COPIES, Promises.wideMajority(newest.count()))
        || !newest.equals(rosters.at(machine))) {
      steadiness.remove(machine);
      return;
    }
    Steady was = steadiness.get(machine);
    if (was == null || !was.holders.equals(holders) || !was.seats.equals(newest)) {
      steadiness.put(machine, new Steady(holders, newest, world.nowMillis()));
    }
  }

  private boolean areMost(List<SimulatedMachine> reached, SeatsInForce seats) {
    return 2 * reached.stream().filter(seat -> seats.has(seat.number())).count() > seats.count();
  }

  private boolean areWide(List<SimulatedMachine> reached, SeatsInForce seats) {
    return 2 * reached.stream().filter(seat -> seats.has(seat.number())).count()
        > seats.count() + seats.liarsAtMost();
  }

  /** Being unable to write is not being absent. */
  private boolean isPresent(SimulatedMachine seat) {
    return seat.isHonest()
        && seat.isRunning()
        && (world.nowMillis() - seat.startedMillis() >= START_MILLIS || writes(seat));
  }

  /** A node admits only the keys that it has heard of. */
  private boolean canLink(SimulatedMachine one, SimulatedMachine other) {
    return reaches(one, other) && knows(one, other) && knows(other, one);
  }

  private static boolean knows(SimulatedMachine machine, SimulatedMachine peer) {
    return machine.core().directory().find(peer.number()) != null;
  }

  private boolean writes(SimulatedMachine seat) {
    return seat.disk().failure() == null
        && seat.core().status().writable()
        && custody.holdsItsTail(seat);
  }

  private boolean reaches(SimulatedMachine from, SimulatedMachine to) {
    return from.isRunning() && to.isRunning() && world.network().joins(from, to);
  }

  /**
   * Relayed heartbeats end a cut only while no page of that seat is kept back. A liar may replay
   * one later.
   */
  private boolean hearsThroughALiar(SimulatedMachine machine, SimulatedMachine seat) {
    return machine.isRunning()
        && seat.isRunning()
        && world.adversary().passesOnHeartbeats(seat.number(), machine.number())
        && withheld.getOrDefault(List.of(machine, seat), 0L)
            <= machine.core().lastPage(seat.number())
        && world.listedSeats().stream()
            .anyMatch(liar -> !liar.isHonest() && reaches(machine, liar) && reaches(liar, seat));
  }
}
