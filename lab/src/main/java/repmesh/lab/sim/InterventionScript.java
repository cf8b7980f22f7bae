package repmesh.lab.sim;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.policy.HeldPolicy;
import repmesh.core.policy.Interventions;
import repmesh.core.policy.PolicyChange;
import repmesh.core.policy.PolicyKeys;
import repmesh.core.policy.SignedChange;
import repmesh.core.roster.RefusedException;
import repmesh.core.roster.Signer;
import repmesh.core.status.Condition;
import repmesh.lab.sim.check.InterventionCheck;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.World;

/**
 * Operators pause, lift, promote and renew the policy, one change after another, while sensors
 * accuse a few prefixes again and again.
 */
final class InterventionScript {
  static final int MOST_SEATS = 16;

  private static final int PREFIXES = 10;
  private static final int LEAST_MILLIS = 150_000;
  private static final int RETRY_MILLIS = 3_000;

  /** Enough for the last change and the last verdicts to be judged. */
  private static final int QUIET_MILLIS = 15_000;

  private final SeedRun run;
  private final World world;
  private final RandomGenerator random;
  private final Operator operator;
  private final InterventionCheck check;
  private final List<Signer> signers;
  private final List<SignedChange> published = new ArrayList<>();
  private final List<Prefix> prefixes;
  private PolicyKeys keys;
  private boolean isOver;
  private boolean isPublishing;

  InterventionScript(SeedRun run, Operator operator) {
    this.run = run;
    this.operator = operator;
    world = run.world();
    random = run.random().split();
    check = run.referee().interventions();
    signers = Stream.generate(world::newKey).limit(4).toList();
    prefixes = Stream.generate(run.stories()::newPrefix).limit(PREFIXES).toList();
    keys = keysOf(signers.size(), 0);
  }

  /** {@code faults} returns once its last fault is healed. */
  void playAmong(Runnable faults) {
    operator.enrol(keys);
    world.timeline().runFor(Operator.LOOK_AGAIN_MILLIS);
    run.demandSettled();
    long beganMillis = world.nowMillis();
    check.begin();
    prefixes.forEach(this::accuseLater);
    changeLater();
    faults.run();
    world.timeline().runFor(Math.max(0, beganMillis + LEAST_MILLIS - world.nowMillis()));
    isOver = true;
    world.timeline().runUntil(() -> !isPublishing, LEAST_MILLIS);
    world.timeline().runFor(QUIET_MILLIS);
    run.figures().put("sharp_answers", check.sharpAnswers());
  }

  /** Two halves of a quorum can lie on either side of any date. */
  private void accuseLater(Prefix prefix) {
    later(
        random.nextInt(3_000, 50_000),
        () -> {
          double share = random.nextBoolean() ? 0.13 : random.nextDouble(0.25, 0.5);
          run.stories().tell(Kind.ATTACK, prefix, share, 0);
          accuseLater(prefix);
        });
  }

  private void changeLater() {
    isPublishing = false;
    later(random.nextInt(1_000, 32_000), this::change);
  }

  private void later(int millis, Runnable step) {
    world
        .timeline()
        .after(
            millis,
            () -> {
              if (!isOver) {
                step.run();
              }
            });
  }

  /** One in four is published well after its date, as when a draft goes round for signatures. */
  private void change() {
    isPublishing = true;
    int luck = random.nextInt(12);
    if (luck == 0 && keys.keys().size() > keys.needed()) {
      takeAKeyAway();
      return;
    }
    PolicyChange change =
        switch (luck) {
          case 1, 2, 3 -> draft(PolicyChange.PAUSE, "*", random.nextInt(20_000, 120_000));
          case 4 -> draft(PolicyChange.REMOVE, PolicyChange.PAUSE, PolicyChange.DAY_MILLIS);
          case 5 -> draft(PolicyChange.PROMOTE, "3 sites", random.nextInt(20_000, 120_000));
          case 6, 7 -> lift(prefixes.get(random.nextInt(PREFIXES)).toString());
          default ->
              lift(
                  Interventions.SINCE
                      + Instant.ofEpochMilli(dateMillis() - random.nextInt(40_000)));
        };
    world.note("operators draft " + change.kind() + " " + change.subject());
    world
        .timeline()
        .after(
            random.nextInt(4) == 0 ? random.nextInt(15_000) : 0,
            () -> {
              check.published(change);
              publish(
                  List.of(sign(change)),
                  () -> {
                    check.durable();
                    changeLater();
                  });
            });
  }

  /** By the manual's steps, which must change nothing that is in force. */
  private void takeAKeyAway() {
    PolicyKeys next = keysOf(keys.keys().size() - 1, dateMillis() - 1);
    List<SignedChange> renewals =
        held()
            .renewals(_ -> true, signers.getFirst().key(), world.roster().roster().version())
            .stream()
            .map(this::sign)
            .toList();
    world.note("operators renew " + renewals.size() + " changes");
    publish(
        renewals,
        () -> {
          if (held().lostUnder(next).isEmpty()) {
            keys = next;
            operator.enrol(next);
          }
          changeLater();
        });
  }

  /** Posts them at one node after another, until one says that they are durable. */
  private void publish(List<SignedChange> changes, Runnable then) {
    var isDone = new boolean[] {changes.isEmpty()};
    published.addAll(changes);
    postAgain(changes, isDone, then);
  }

  private void postAgain(List<SignedChange> changes, boolean[] isDone, Runnable then) {
    if (isDone[0] || changes.stream().allMatch(it -> it.change().untilMillis() < dateMillis())) {
      then.run();
      return;
    }
    List<SimulatedMachine> nodes =
        world.seats().stream()
            .filter(it -> it.isHonest() && it.isRunning())
            .filter(it -> it.core().condition() != Condition.SYNCING)
            .toList();
    if (!nodes.isEmpty()) {
      SimulatedMachine machine = nodes.get(random.nextInt(nodes.size()));
      machine.ask(node -> {
        try {
          node.changePolicy(changes, false, copies -> isDone[0] |= copies.isDurable());
        } catch (RefusedException e) {
          world.note(machine + " refuses the change: " + e.getMessage());
        }
      });
    }
    world.timeline().after(RETRY_MILLIS, () -> postAgain(changes, isDone, then));
  }

  private HeldPolicy held() {
    return new HeldPolicy(published, keys, dateMillis());
  }

  private PolicyChange lift(String subject) {
    return draft(PolicyChange.LIFT, subject, PolicyChange.DAY_MILLIS);
  }

  private PolicyChange draft(String kind, String subject, long forMillis) {
    long dateMillis = dateMillis();
    boolean replaces = kind.equals(PolicyChange.REMOVE) || kind.equals(PolicyChange.PROMOTE);
    return new PolicyChange(
        kind,
        subject,
        signers.getFirst().key(),
        false,
        dateMillis,
        dateMillis + forMillis,
        replaces ? dateMillis - 1 : 0,
        "",
        "");
  }

  private long dateMillis() {
    return world.wallMillis();
  }

  private SignedChange sign(PolicyChange change) {
    SignedChange signed = SignedChange.unsigned(change);
    for (Signer signer : signers.subList(0, keys.needed())) {
      signed = signed.signedBy(signer, world.roster().roster().meshId());
    }
    return signed;
  }

  private PolicyKeys keysOf(int count, long floorMillis) {
    return new PolicyKeys(
        IntStream.range(0, count)
            .mapToObj(i -> new PolicyKeys.Named("operator-" + i, signers.get(i).key(), false))
            .toList(),
        2,
        floorMillis);
  }
}
