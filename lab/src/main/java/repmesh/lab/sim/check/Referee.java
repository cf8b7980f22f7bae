package repmesh.lab.sim.check;

import static repmesh.lab.sim.check.Invariant.ACKNOWLEDGED_IS_NEVER_LOST_OR_ALTERED;
import static repmesh.lab.sim.check.Invariant.A_HEALED_MESH_CONVERGES;
import static repmesh.lab.sim.check.Invariant.LIARS_SINK_NOBODY;
import static repmesh.lab.sim.check.Invariant.LOST_COPIES_ARE_REPAIRED;
import static repmesh.lab.sim.check.Invariant.THE_MESH_KEEPS_ITS_WEIGHT;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import repmesh.core.credibility.Standing;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.read.Reading;
import repmesh.core.roster.Reporter;
import repmesh.core.status.Condition;
import repmesh.lab.reference.Promises;
import repmesh.lab.sim.client.Clients;
import repmesh.lab.sim.world.OpenedPage;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.World;

/** Holds a world to every invariant as it runs, and throws a {@link Violation} when one breaks. */
public final class Referee {
  static final int ROUND_MILLIS = 500;

  private static final int READERS = 3;
  private static final int REPAIR_MILLIS = 60_000;
  private static final int READ_MILLIS = 30_000;

  private static final double SPOTLESS = 0.99;

  private final World world;
  private final Reach reach;
  private final RosterHistory rosters;
  private final RosterCheck rosterCheck;
  private final VerdictReach verdictReach;
  private final WeightHistory weights = new WeightHistory();
  private final UnseenSleep sleep;
  private final Reference reference;
  private final CustodyCheck custody;
  private final RepairClaimCheck repairClaims;
  private final HoldCheck holds;
  private final BlockCheck blocks;
  private final EnforcementCheck enforcement;
  private final FreshnessCheck freshness;
  private final InterventionCheck interventions;
  private int readsUnderWay;

  public Referee(World world, Clients clients) {
    this.world = world;

    rosters = new RosterHistory(world);

    custody = new CustodyCheck(world, this::published);
    reach = new Reach(world, custody, rosters);
    rosterCheck = new RosterCheck(world, rosters, reach);
    verdictReach = new VerdictReach(world, reach);
    var lies = new Lies();
    sleep = new UnseenSleep(world);
    reference = new Reference(world, rosters, verdictReach, weights, lies, sleep);
    interventions = new InterventionCheck(world, verdictReach, weights, lies);
    clients.listen(interventions);
    repairClaims = new RepairClaimCheck(world, custody, reach);
    var lifts = new DueLifts(world, reference, reach);
    holds = new HoldCheck(world, reference, lifts, rosters, reach);
    blocks = new BlockCheck(world, reference, lifts, reach, holds);
    enforcement = new EnforcementCheck(world, reference, lifts, reach, holds);
    freshness = new FreshnessCheck(world, reach);
    var localBlocks = new LocalBlockCheck(world, holds, sleep);
    List.of(lies, custody, reach, rosterCheck, holds, blocks, enforcement, localBlocks, freshness)
        .forEach(world::watch);
    world.watch(blocks.certified());
    List.of(
            reference,
            verdictReach,
            custody,
            freshness,
            localBlocks,
            new WriteCheck(world, reach, custody, rosters))
        .forEach(clients::listen);
    world.timeline().every(ROUND_MILLIS, this::check);
  }

  /**
   * From now on the policy may end or hold back any block. So the judge of interventions says which
   * are due, and the others only that each has a quorum, and ends.
   */
  public InterventionCheck interventions() {
    reference.leaveToThePolicy();
    return interventions;
  }

  /** To be called whenever a fault begins or ends. */
  public void worldChanged() {
    rosters.measure();
    rosterCheck.measure();
    reach.measure();
    verdictReach.measure();
    sleep.measure();
  }

  /**
   * Liars are a quorum of the only roster that the node knows, and tell it of this block. It may
   * take it, but not turn fresh with it, and no other node may.
   */
  public void misled(SimulatedMachine machine, Prefix prefix) {
    holds.misled(machine, prefix);
  }

  /** The same for any block, for as long as the liars alone make a certificate of its roster. */
  public void atTheMercyOfLiars(SimulatedMachine machine) {
    holds.atTheMercyOfLiars(machine);
  }

  /**
   * A cut has kept the author's last true pages from those nodes. They may store a thief's pages
   * until they meet the true ones, but never give them in a read.
   */
  public void keptFrom(SimulatedMachine author, List<SimulatedMachine> nodes) {
    custody.keptFrom(author, nodes);
  }

  /** Whether every honest node runs, is fresh, can write and has the newest roster. */
  public boolean isSettled() {
    return unsettled().isEmpty();
  }

  /** Whether each page of entries is on as many honest disks as are meant to keep it. */
  public boolean isRepaired() {
    return custody.shortOfCopies().isEmpty();
  }

  /** The operator has archived the log up to that page, wherever it could be. */
  public void archived(SimulatedMachine author, long upTo) {
    custody.archived(author, upTo);
  }

  public void demandSettled(long withinMillis) {
    if (!world.timeline().runUntil(this::isSettled, withinMillis)) {
      throw A_HEALED_MESH_CONVERGES.broken(
          "after %d ms, %s".formatted(withinMillis, unsettled().orElseThrow()));
    }
  }

  public void demandCopies() {
    if (!world.timeline().runUntil(this::isRepaired, REPAIR_MILLIS)) {
      throw LOST_COPIES_ARE_REPAIRED.broken(custody.shortOfCopies().orElseThrow());
    }
  }

  /** Demands the copies back, and that every honest node says so. */
  public void demandRepair() {
    demandCopies();
    custody.reunited();
    if (!world.timeline().runUntil(() -> sayingUnrepaired().isEmpty(), REPAIR_MILLIS)) {
      throw LOST_COPIES_ARE_REPAIRED.broken(
          "%s still say they are not, the first with %s"
              .formatted(
                  sayingUnrepaired(), sayingUnrepaired().getFirst().core().status().repair()));
    }
  }

  /** Demands the repair, and then reads every honest log at several nodes. */
  public void demandLogs() {
    demandRepair();
    List<SimulatedMachine> readers = world.honestMembers();
    int turn = 0;
    for (SimulatedMachine author : custody.authors()) {
      for (int i = 0; i < READERS; i++) {
        readWhole(readers.get(turn++ % readers.size()), author);
      }
    }
    awaitReads();
  }

  public void demandLogEverywhere(SimulatedMachine author) {
    List<Entry> truth = custody.entries(author);
    for (SimulatedMachine reader : world.honestMembers()) {
      // A node that holds the log takes a single page on its holders' word, and not on its own.
      if (truth.size() > custody.archivedEntries(author)) {
        readsUnderWay++;
        read(reader, author, truth, new ArrayList<>(truth.subList(0, truth.size() - 1)));
      }
      readWhole(reader, author);
    }
    awaitReads();
  }

  private void readWhole(SimulatedMachine reader, SimulatedMachine author) {
    List<Entry> truth = custody.entries(author);
    List<Entry> archived =
        truth.subList(0, Math.min(truth.size(), custody.archivedEntries(author)));
    if (!archived.isEmpty()) {
      readsUnderWay++;
      readArchived(reader, author, archived);
    }
    readsUnderWay++;
    read(reader, author, truth, new ArrayList<>(archived));
  }

  private void awaitReads() {
    if (!world.timeline().runUntil(() -> readsUnderWay == 0, READ_MILLIS)) {
      throw A_HEALED_MESH_CONVERGES.broken(readsUnderWay + " reads of logs were never answered");
    }
  }

  private List<SimulatedMachine> sayingUnrepaired() {
    return world.honestMembers().stream()
        .filter(machine -> !machine.core().status().repair().repaired())
        .toList();
  }

  /** The read may fail, but may give nothing else. */
  private void readArchived(SimulatedMachine reader, SimulatedMachine author, List<Entry> truth) {
    reader.ask(node ->
        node.read(
            author.number(),
            1,
            truth.size(),
            false,
            reading -> {
              readsUnderWay--;
              if (reading instanceof Reading.Entries
                  && !reading.equals(new Reading.Entries(1, truth))) {
                throw ACKNOWLEDGED_IS_NEVER_LOST_OR_ALTERED.broken(
                    "%s read other entries than %s had in the archive".formatted(reader, author));
              }
            }));
  }

  private void read(
      SimulatedMachine reader, SimulatedMachine author, List<Entry> truth, List<Entry> soFar) {
    if (soFar.size() >= truth.size() && soFar.subList(0, truth.size()).equals(truth)) {
      readsUnderWay--;
      return;
    }
    reader.ask(node ->
        node.read(
            author.number(),
            soFar.size() + 1L,
            // What a captured seat has added since need not be anywhere.
            author.isHonest() ? 1_000 : Math.min(1_000, truth.size() - soFar.size()),
            false,
            reading -> {
              if (!(reading instanceof Reading.Entries(long firstSeq, List<Entry> entries))
                  || firstSeq != soFar.size() + 1L
                  || entries.isEmpty()) {
                throw ACKNOWLEDGED_IS_NEVER_LOST_OR_ALTERED.broken(
                    "%s read %d of the %d entries of %s, and then %s"
                        .formatted(reader, soFar.size(), truth.size(), author, reading));
              }
              soFar.addAll(entries);
              world.timeline().after(0, () -> read(reader, author, truth, soFar));
            }));
  }

  private void published(OpenedPage page) {
    reference.logged(page);
    reach.published(page);
    freshness.published(page);
  }

  private void check() {
    worldChanged();
    for (SimulatedMachine machine : world.honestMembers()) {
      if (machine.isRunning()) {
        custody.checkNobodyIsBranded(machine);
        repairClaims.check(machine);
        freshness.check(machine);
        rosterCheck.check(machine);
        List<Standing> standings = machine.core().standings();
        standings.forEach(standing -> checkNotSunk(machine, standing));
        checkKeepsItsWeight(machine, standings);
        boolean decides = machine.keepsUp() || machine.core().hasWholeEvidence();
        weights.shown(standings, decides, world.nowMillis());
      }
    }
    blocks.check();
    world.honestMembers().stream().filter(SimulatedMachine::isRunning).forEach(enforcement::check);
    interventions.check();
  }

  /** The reference goes by the weights that nodes show, so it would not see this. */
  private void checkNotSunk(SimulatedMachine judge, Standing standing) {
    Reporter reporter = standing.reporter();
    if (standing.credibility() < SPOTLESS
        && !reporter.isGuest()
        && !world.isCaptured(reporter.seat())
        && !reference.hasBlundered(reporter.seat())) {
      throw LIARS_SINK_NOBODY.broken(
          "%s gives node %d, which was never wrong, a credibility of %.3f"
              .formatted(judge, reporter.number(), standing.credibility()));
    }
  }

  /** By the node's own roster, and whoever has erred. */
  private void checkKeepsItsWeight(SimulatedMachine judge, List<Standing> standings) {
    List<Standing> seats = standings.stream().filter(each -> !each.probation()).toList();
    long under = seats.stream().filter(each -> each.credibility() < 1).count();
    int counted = rosters.at(judge).count();
    // A fork costs a key its weight even if retirements have left too many that forked.
    long forked = seats.stream().filter(each -> each.credibility() == 0).count();
    if (under > Math.max(forked, Math.max(1, Promises.mostLiars(counted)))) {
      throw THE_MESH_KEEPS_ITS_WEIGHT.broken(
          "%s has %d of %d seats under full credibility".formatted(judge, under, seats.size()));
    }
  }

  private Optional<String> unsettled() {
    for (SimulatedMachine machine : world.honestMembers()) {
      if (!machine.isRunning()) {
        return Optional.of(machine + " is not running");
      } else if (machine.core().condition() != Condition.FRESH) {
        return Optional.of(machine + " is " + machine.core().condition());
      } else if (!machine.core().status().writable()) {
        return Optional.of(machine + " cannot write " + machine.core().writeObstacles());
      } else if (machine.core().roster().roster().version() < world.roster().roster().version()) {
        return Optional.of(machine + " has an old roster");
      } else if (machine.core().rosterWaitsFor() != null) {
        return Optional.of(machine + " says: " + machine.core().rosterWaitsFor());
      }
    }
    return Optional.empty();
  }
}
