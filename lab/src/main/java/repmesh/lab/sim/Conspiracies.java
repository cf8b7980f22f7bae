package repmesh.lab.sim;

import static java.util.stream.Collectors.joining;
import static repmesh.lab.sim.check.Invariant.ONLY_A_QUORUM_BLOCKS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import repmesh.core.credibility.Standing;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.SimulatedNetwork.Way;
import repmesh.lab.sim.world.World;

/** The steps of each {@link Conspiracy}. They begin in a mesh that has just settled. */
final class Conspiracies {
  /** Long enough for blocks to fall due, and for nodes to have to agree. */
  private static final int DUE_MILLIS = 13_000;

  /** Longer than a seat that has fallen keeps its weight at the edge of the threshold. */
  private static final int FALLEN_MILLIS = 42_000;

  private static final int WITHDRAWAL_MILLIS = 20_000;
  private static final double BARE_QUORUM = 0.215;

  private final SeedRun run;
  private final World world;
  private final RandomGenerator random;
  private final Operator operator;
  private final Liars recruiter;
  private final Conspiracy conspiracy;
  private final SimulatedMachine victim;
  private final List<SimulatedMachine> liars;

  /** Comes before the first start. */
  Conspiracies(SeedRun run, Conspiracy conspiracy, Operator operator, Liars recruiter) {
    this.run = run;
    this.conspiracy = conspiracy;
    this.operator = operator;
    this.recruiter = recruiter;
    world = run.world();
    random = run.random().split();
    victim = recruiter.victim();
    liars = new ArrayList<>(world.seats().stream().filter(it -> !it.isHonest()).toList());
    if (conspiracy == Conspiracy.STALLED_CATCH_UP || conspiracy == Conspiracy.LONE_VOTE) {
      // Only a log that has been silent can be dated back.
      flooders().forEach(liar -> liar.standingOrder("stop-writing"));
    }
  }

  void play() {
    if (conspiracy == Conspiracy.NONE) {
      return;
    }
    run.inject(
        conspiracy.name(),
        switch (conspiracy) {
          case NONE -> () -> {};
          case STALLED_CATCH_UP -> this::stallCatchUps;
          case OLD_ROSTER -> this::misleadByAnOldRoster;
          case DISCREDITED -> this::steerOnceDiscredited;
          case OLD_CLEARS -> this::topUpOldClears;
          case LONE_VOTE -> this::voteAtOneNode;
          case BRIDGED_CUT -> this::bridgeACut;
        });
  }

  /** The victim has logs that nobody can pull. Liars second it on each in turn, as all restart. */
  private void stallCatchUps() {
    flooders().forEach(liar -> liar.order("flood-out " + victim.number()));
    pass(3_000);
    String logs = words(flooders(), SimulatedMachine::number);
    liars.forEach(liar -> liar.standingOrder("second-heads " + logs));
    int gapMillis = random.nextInt(1, 60_000 / world.seats().size());
    for (SimulatedMachine seat : others()) {
      restart(seat);
      pass(gapMillis);
    }
    run.stories().attack(world.honestMembers());
    pass(2 * DUE_MILLIS);
  }

  /** A liar's vote makes a quorum at the victim, which cannot pass it on. */
  private void voteAtOneNode() {
    SimulatedMachine liar = liars.getFirst();
    boolean attack = random.nextBoolean();
    Prefix prefix = attack ? run.stories().newPrefix() : run.stories().attack(others());
    liar.order("flood-out " + victim.number());
    pass(random.nextInt(3_000, 8_000));
    liar.order("vote " + stance(attack) + " " + prefix + " " + victim.number());
    tellAllBut(1, attack, prefix);
    pass(2 * DUE_MILLIS);
  }

  /** A few honest clears are older than an attack. The liars' are newer, and make them a quorum. */
  private void topUpOldClears() {
    Prefix prefix = run.stories().newPrefix();
    tellAllBut(liars.size(), false, prefix);
    pass(random.nextInt(8_000, 12_000));
    run.stories().tell(Kind.ATTACK, prefix, random.nextDouble(BARE_QUORUM, 0.5), 0);
    pass(random.nextInt(5_000, 18_000));
    orderAll("post clear " + prefix);
    pass(random.nextInt(2_000));
    orderAll("notice clear " + prefix);
  }

  /** They are caught lying, or fork. Later they join verdicts that are a quorum only with them. */
  private void steerOnceDiscredited() {
    if (random.nextInt(3) == 0) {
      orderAll("fork");
    } else {
      List<Prefix> smeared = Stream.generate(run.stories()::newPrefix).limit(100).toList();
      orderAll("post attack " + words(smeared, it -> it));
      pass(3_000);
      List<Entry> corrections = smeared.stream().map(it -> Entry.confirmation(it, false)).toList();
      world.honestMembers().forEach(it -> run.clients().post(it, corrections));
    }
    pass(FALLEN_MILLIS);
    Prefix blocked = run.stories().attack(world.honestMembers());
    Prefix innocent = run.stories().newPrefix();
    pass(4_000);
    if (random.nextBoolean()) {
      restart(victim);
    }
    tellAllBut(liars.size(), false, blocked);
    tellAllBut(liars.size(), true, innocent);
    pass(5_000);
    if (random.nextInt(3) != 0) {
      orderAll("post clear " + blocked);
      orderAll("post attack " + innocent);
    }
    pass(2_000);
    orderAll("notice clear " + blocked);
    orderAll("notice attack " + innocent);
    pass(DUE_MILLIS);
    vouchWithOneMore(others().getFirst());
  }

  /**
   * They are then a fifth of the seats, but not of the credibility. The seat lies only in its word
   * on one prefix, since custody counts seats.
   */
  private void vouchWithOneMore(SimulatedMachine accomplice) {
    for (SimulatedMachine judge : world.honestMembers()) {
      double share =
          judge.core().standings().stream()
              .filter(it ->
                  !world.isHonest(it.reporter().number())
                      || it.reporter().number() == accomplice.number())
              .mapToDouble(Standing::share)
              .sum();
      if (share >= 0.19) {
        return;
      }
    }
    Prefix prefix = run.stories().newPrefix();
    world.note(accomplice + " vouches for " + prefix + " with the liars");
    accomplice.lendItsKey();
    orderAll("attest attack " + prefix);
    pass(3_000);
    orderAll("desist");
  }

  /** The honest seats are parted. Liars answer both sides, and pass nothing between them. */
  private void bridgeACut() {
    var honest = new ArrayList<>(world.honestMembers());
    Collections.shuffle(honest, random);
    List<SimulatedMachine> east = honest.subList(0, honest.size() / 2);
    List<SimulatedMachine> west = honest.subList(east.size(), honest.size());
    world.note("the liars bridge " + east + " and " + west);
    orderAll("bridge " + words(east, SimulatedMachine::number));
    Runnable heal = world.network().separate(east, west);
    pass(random.nextInt(35_000));
    run.stories().attack(west);
    pass(random.nextInt(DUE_MILLIS, 2 * DUE_MILLIS));
    orderAll("desist");
    heal.run();
    run.referee().worldChanged();
  }

  /**
   * The victim is cut off as seats join. Then founders are captured, until the liars are a quorum
   * of the only roster that it knows. What they tell it must not spread when it is back.
   */
  private void misleadByAnOldRoster() {
    int joining = 5 * (liars.size() + 1) + 1 - world.seats().size();
    SimulatedMachine founder = others().getFirst();
    Runnable heal = world.network().cut(List.of(victim), Way.BOTH);
    pass(random.nextInt(2_000));
    List<Integer> sites = Collections.nCopies(joining, founder.site());
    operator.addSeats(sites, world.nowMillis() + 2_000).forEach(SimulatedMachine::start);
    pass(random.nextInt(8_000, 12_000));
    long version = world.roster().roster().version();
    if (others().stream()
        .anyMatch(it -> !it.keepsUp() || it.core().roster().roster().version() < version)) {
      heal.run();
      return;
    }
    founder.kill();
    recruiter.corrupt(List.of(founder), 30_000);
    founder.start();
    liars.add(founder);
    Prefix prefix = run.stories().newPrefix();
    orderAll("hide-papers");
    orderAll("attest attack " + prefix);
    run.referee().misled(victim, prefix);
    Runnable join = world.network().separate(List.of(victim), others());
    heal.run();
    pass(random.nextInt(5_000, 15_000));
    join.run();
    pass(WITHDRAWAL_MILLIS);
    orderAll("desist");
    if (victim.core().decide(prefix).state() == State.BLOCK) {
      throw ONLY_A_QUORUM_BLOCKS.broken(victim + " has not withdrawn " + prefix);
    }
  }

  /** Honest verdicts that are a quorum if so many more seats join in at full weight. */
  private void tellAllBut(int seats, boolean attack, Prefix prefix) {
    double share = BARE_QUORUM - (double) seats / world.seats().size();
    run.stories().tell(attack ? Kind.ATTACK : Kind.CLEAR, prefix, share, 0);
  }

  private List<SimulatedMachine> flooders() {
    return liars.subList(0, conspiracy == Conspiracy.LONE_VOTE ? 1 : Math.min(2, liars.size()));
  }

  /** The honest seats but the victim. */
  private List<SimulatedMachine> others() {
    var others = new ArrayList<>(world.honestMembers());
    others.remove(victim);
    Collections.shuffle(others, random);
    return others;
  }

  private void restart(SimulatedMachine seat) {
    seat.kill();
    run.referee().worldChanged();
    seat.start();
  }

  private void orderAll(String order) {
    liars.forEach(liar -> liar.order(order));
  }

  private void pass(int millis) {
    run.referee().worldChanged();
    world.timeline().runFor(millis);
  }

  private static String stance(boolean attack) {
    return attack ? "attack" : "clear";
  }

  private static <T> String words(List<T> things, Function<T, Object> name) {
    return things.stream().map(name).map(String::valueOf).collect(joining(" "));
  }
}
