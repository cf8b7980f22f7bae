package repmesh.lab.sim.check;

import static repmesh.lab.sim.check.Invariant.A_STEADY_MAJORITY_ACKNOWLEDGES;
import static repmesh.lab.sim.check.Invariant.TOO_FEW_SEATS_ACKNOWLEDGE_NOTHING;

import java.util.List;
import repmesh.core.replication.Outcome;
import repmesh.lab.reference.Promises;
import repmesh.lab.sim.check.RosterHistory.SeatsInForce;
import repmesh.lab.sim.client.ClientRequest;
import repmesh.lab.sim.client.Clients;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.World;

/** Only acknowledged verdicts are due, so a mesh that acknowledged nothing would owe no block. */
final class WriteCheck implements Clients.Listener {
  private static final int STEADY_MILLIS = 10_000;

  /** For a signed page to reach a sound disk. */
  private static final int STORED_MILLIS = 1_000;

  private final World world;
  private final Reach reach;
  private final CustodyCheck custody;
  private final RosterHistory rosters;
  private final RoundTrips roundTrips;

  WriteCheck(World world, Reach reach, CustodyCheck custody, RosterHistory rosters) {
    this.rosters = rosters;
    roundTrips = new RoundTrips(world);
    world.watch(roundTrips);
    this.custody = custody;
    this.world = world;
    this.reach = reach;
  }

  @Override
  public Clients.Answer reached(ClientRequest request) {
    SimulatedMachine machine = request.machine();
    long triedMillis = world.nowMillis();
    boolean isWritable = machine.core().status().writable();
    return outcome -> {
      if (outcome instanceof Outcome.Acknowledged answer && !mayBeProvable(request, answer)) {
        throw TOO_FEW_SEATS_ACKNOWLEDGE_NOTHING.broken(request + " was answered " + outcome);
      }
      if (isWritable
          && outcome instanceof Outcome.NotDurable
          && !world.isRetired(machine)
          && reach.steadyMillis(machine) >= STEADY_MILLIS + world.nowMillis() - triedMillis) {
        if (!request.confirms() || machine.saysFresh()) {
          throw A_STEADY_MAJORITY_ACKNOWLEDGES.broken(request + " was answered " + outcome);
        }
        demandSigned(request);
      }
    };
  }

  /**
   * Whether honest seats alone can prove the page: W + f seats of its roster can have answered
   * since, or else W that may have it as final.
   */
  private boolean mayBeProvable(ClientRequest request, Outcome.Acknowledged answer) {
    SimulatedMachine author = request.machine();
    long sinceMillis = request.postedMillis();
    SeatsInForce own = rosters.at(author);
    List<SimulatedMachine> answered =
        own.seats().stream()
            .mapToObj(world::machine)
            .filter(seat ->
                reach.hasReached(author, seat, sinceMillis)
                    || roundTrips.hasAnswered(seat, author, sinceMillis))
            .toList();
    int wide = Promises.wideMajority(own.count());
    if (answered.size() >= wide + own.liarsAtMost() || answered.size() < wide) {
      return answered.size() >= wide;
    }
    long page = custody.pageOf(author, answer);
    // Under an earlier roster, fewer marks may have been enough.
    return rosters.since(sinceMillis).size() > 1
        || answered.stream()
                .filter(seat -> seat.equals(author) || mayHaveAsFinal(seat, request, page))
                .count()
            >= wide;
  }

  /** A liar says what it likes, and one that has stopped since cannot be asked. */
  private static boolean mayHaveAsFinal(SimulatedMachine seat, ClientRequest request, long page) {
    return !seat.isHonest()
        || !seat.isUp()
        || seat.startedMillis() > request.postedMillis()
        || seat.meshCore().finalHead(request.machine().number()).number() >= page;
  }

  /** Signing is publishing, so the outcome is unknown if the node turned stale after that. */
  private void demandSigned(ClientRequest confirmation) {
    SimulatedMachine machine = confirmation.machine();
    long lastPage = machine.lastSignedPage();
    world
        .timeline()
        .after(
            STORED_MILLIS,
            () -> {
              if (reach.steadyMillis(machine) > STEADY_MILLIS
                  && !custody.isLoggedBy(confirmation, lastPage)) {
                throw A_STEADY_MAJORITY_ACKNOWLEDGES.broken(
                    confirmation + " was not signed, yet its outcome was called unknown");
              }
            });
  }
}
