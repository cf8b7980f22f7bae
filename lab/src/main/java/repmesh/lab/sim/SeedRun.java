package repmesh.lab.sim;

import static repmesh.lab.sim.check.Invariant.A_HEALED_MESH_CONVERGES;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import repmesh.lab.sim.check.Referee;
import repmesh.lab.sim.client.ClientRequest;
import repmesh.lab.sim.client.Clients;
import repmesh.lab.sim.client.Stories;
import repmesh.lab.sim.world.EventLog;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.World;

/** A world with its clients and its referee, and the steps that every run begins and ends with. */
record SeedRun(
    World world,
    Clients clients,
    Stories stories,
    Referee referee,
    SplittableRandom random,
    List<String> faults,
    List<Runnable> epilogues,
    Map<String, Long> figures) {
  private static final int SETTLE_MILLIS = 20_000;

  /** A node that was cut off for a few seconds still says fresh before its links are back. */
  private static final int REDIAL_MILLIS = 3_000;

  /** Past the 10 s within which the last blocks are due and nodes must agree. */
  private static final int QUIET_MILLIS = 12_000;

  static SeedRun of(Plan plan, SplittableRandom random, EventLog trace) {
    var world = new World(plan.sites(), plan.rules(), plan.physics(), random.split(), trace);
    world.note(plan.toString());
    var clients = new Clients(world, random.split());
    var stories = new Stories(world, clients, random.split());
    return new SeedRun(
        world,
        clients,
        stories,
        new Referee(world, clients),
        random,
        new ArrayList<>(),
        new ArrayList<>(),
        new TreeMap<>());
  }

  void start() {
    for (SimulatedMachine machine : world.members()) {
      world.timeline().after(random.nextInt(2_000), machine::start);
    }
    referee.demandSettled(SETTLE_MILLIS);
    figures.put("first_start_ms", world.nowMillis());
    stories.start();
    world.timeline().runFor(random.nextInt(3_000));
  }

  void inject(String name, Runnable fault) {
    world.note("fault: " + name);
    faults.add(name);
    fault.run();
    referee.worldChanged();
  }

  /** For when the last fault has just been healed. */
  void demandSettled() {
    world.timeline().runFor(REDIAL_MILLIS);
    referee.demandSettled(SETTLE_MILLIS - REDIAL_MILLIS);
  }

  /** With every fault healed: all must be fresh, write, block, agree and hold every log. */
  void converge() {
    world.note("all is healed");
    referee.worldChanged();
    demandSettled();
    stories.stop();
    clients.stopRetrying();
    int before = clients.requests().size();
    stories.attack(world.honestMembers());
    List<ClientRequest> last =
        List.copyOf(clients.requests().subList(before, clients.requests().size()));
    world.timeline().runFor(QUIET_MILLIS);
    for (ClientRequest request : last) {
      if (request.acknowledgement() == null) {
        throw A_HEALED_MESH_CONVERGES.broken(request + " was not acknowledged");
      }
    }
    referee.demandLogs();
  }
}
