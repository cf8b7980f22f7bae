package repmesh.lab.sim.check;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.stream.Stream;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.status.Condition;
import repmesh.lab.reference.Promises;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.World;

/**
 * Which seats have counted together, and until when. It reads a roster's rows for itself: a seat
 * counts from the time in its row until it is retired.
 */
final class RosterHistory {
  /** Room for honest clocks to differ. */
  static final int SKEW_MILLIS = 2_000;

  /**
   * The seats that count under one roster at one time, each by the number of its key.
   *
   * @param retired those that weigh nothing, since a roster that still waits has retired them
   */
  record SeatsInForce(BitSet seats, BitSet retired) {
    static SeatsInForce of(Roster roster, long millis) {
      var seats = new BitSet();
      for (Reporter row : roster.rows()) {
        if (!row.retired() && row.countsFromMillis() <= World.EPOCH_MILLIS + millis) {
          seats.set(row.number());
        }
      }
      return new SeatsInForce(seats, new BitSet());
    }

    boolean has(int reporter) {
      return seats.get(reporter);
    }

    boolean weighs(int reporter) {
      return has(reporter) && !retired.get(reporter);
    }

    int count() {
      return seats.cardinality();
    }

    int liarsAtMost() {
      return Promises.mostLiars(count());
    }
  }

  private final World world;
  private final Map<SeatsInForce, Long> lastMillis = new LinkedHashMap<>();
  private final SequencedSet<SeatsInForce> tookEffect = new LinkedHashSet<>();
  private int fewestSeats = Integer.MAX_VALUE;

  RosterHistory(World world) {
    this.world = world;
    tookEffect.add(newest());
    measure();
  }

  /** A node that is syncing decides nothing, so its roster is in force nowhere. */
  void measure() {
    var rosters = new LinkedHashMap<Long, Roster>();
    rosters.put(world.roster().roster().version(), world.roster().roster());
    for (SimulatedMachine machine : world.honestMembers()) {
      if (machine.isRunning() && machine.core().condition() != Condition.SYNCING) {
        rosters.put(rosterOf(machine).version(), rosterOf(machine));
        noteInForce(machine);
      }
      if (machine.keepsUp()) {
        tookEffect.add(at(machine));
      }
    }
    note(lastInEffect());
    rosters.values().forEach(this::record);
  }

  /** May be called in the middle of a call to the node. */
  void decidesNow(SimulatedMachine machine) {
    record(rosterOf(machine));
    noteInForce(machine);
  }

  /** The last that a fresh node has gone by. It stays in force while all are down. */
  SeatsInForce lastInEffect() {
    return tookEffect.getLast();
  }

  SeatsInForce newest() {
    return SeatsInForce.of(world.roster().roster(), world.nowMillis());
  }

  /**
   * A roster, or a seat's date, waits until W are ready. {@link RosterCheck} holds the node to both
   * ends of that wait.
   */
  SeatsInForce at(SimulatedMachine machine) {
    var seats = new BitSet();
    var retired = new BitSet();
    List<Reporter> rows = rosterOf(machine).rows();
    for (Reporter seat : machine.core().rosterInForce().seats()) {
      seats.set(seat.number());
      retired.set(seat.number(), rows.get(seat.number()).retired());
    }
    return new SeatsInForce(seats, retired);
  }

  /** Those that the operator or an honest node has gone by at any time since then. */
  List<SeatsInForce> since(long millis) {
    var inForce = new ArrayList<SeatsInForce>();
    lastMillis.forEach((seats, last) -> {
      if (last + Referee.ROUND_MILLIS >= millis) {
        inForce.add(seats);
      }
    });
    return inForce;
  }

  int fewestSeats() {
    return fewestSeats;
  }

  /** The latest time at which a node may have gone by them, as far as is known yet. */
  long lastMillis(SeatsInForce seats) {
    return lastMillis.getOrDefault(seats, 0L) + Referee.ROUND_MILLIS;
  }

  private void record(Roster roster) {
    long now = world.nowMillis();
    Stream.concat(
            Stream.of(now - SKEW_MILLIS),
            roster.rows().stream()
                .map(row -> row.countsFromMillis() - World.EPOCH_MILLIS)
                .filter(millis -> Math.abs(millis - now) <= SKEW_MILLIS))
        .distinct()
        .forEach(millis -> note(SeatsInForce.of(roster, millis)));
  }

  private static Roster rosterOf(SimulatedMachine machine) {
    return machine.core().roster().roster();
  }

  private void noteInForce(SimulatedMachine machine) {
    note(at(machine));
  }

  private void note(SeatsInForce seats) {
    lastMillis.put(seats, world.nowMillis());
    fewestSeats = Math.min(fewestSeats, seats.count());
  }
}
