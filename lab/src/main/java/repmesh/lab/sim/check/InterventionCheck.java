package repmesh.lab.sim.check;

import static repmesh.lab.sim.check.Invariant.INTERVENTIONS_DO_WHAT_THEY_SAY;
import static repmesh.lab.sim.check.RosterHistory.SKEW_MILLIS;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.policy.Interventions;
import repmesh.core.policy.PolicyChange;
import repmesh.core.status.Condition;
import repmesh.lab.reference.PolicyReference;
import repmesh.lab.reference.PolicyReference.Evidence;
import repmesh.lab.reference.PolicyReference.Lift;
import repmesh.lab.reference.PolicyReference.Pause;
import repmesh.lab.reference.PolicyReference.Promotion;
import repmesh.lab.reference.PolicyReference.Verdict;
import repmesh.lab.reference.Promises;
import repmesh.lab.sim.client.ClientRequest;
import repmesh.lab.sim.client.Clients;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.World;

/**
 * Holds each fresh node's states to the {@link PolicyReference}. Stamps, weights and liars'
 * verdicts are known only within bounds, so a state must lie between what the least and the most
 * evidence give. The seats must not change meanwhile.
 */
public final class InterventionCheck implements Clients.Listener {
  private static final long DUE_MILLIS = BlockCheck.PROMISED_MILLIS;
  private static final long FAR_MILLIS = Long.MAX_VALUE / 2;
  private static final int LIKELY = 80;
  private static final int CERTAIN = 95;

  private record Said(ClientRequest request, Entry entry) {}

  private record Bounds(State least, State most) {
    Bounds or(Bounds other) {
      return new Bounds(
          Collections.max(List.of(least, other.least)), Collections.max(List.of(most, other.most)));
    }
  }

  private final World world;
  private final VerdictReach reach;
  private final WeightHistory weights;
  private final Lies lies;
  private final Map<Prefix, List<Said>> said = new LinkedHashMap<>();
  private final Set<Prefix> spokenOf = new HashSet<>();
  private final Map<ClientRequest, Long> lastTryMillis = new HashMap<>();
  private final List<PolicyChange> changes = new ArrayList<>();
  private long beganMillis = Long.MAX_VALUE;
  private long settledMillis;
  private long sharpAnswers;

  InterventionCheck(World world, VerdictReach reach, WeightHistory weights, Lies lies) {
    this.world = world;
    this.reach = reach;
    this.weights = weights;
    this.lies = lies;
  }

  /** It judges the prefixes that are first spoken of from now on, until one is cleared. */
  public void begin() {
    beganMillis = world.nowMillis();
  }

  /** Nothing is judged until it is {@link #durable}. A renewal is not told: it changes nothing. */
  public void published(PolicyChange change) {
    changes.add(change);
    settledMillis = Long.MAX_VALUE;
  }

  public void durable() {
    settledMillis = world.nowMillis() + DUE_MILLIS;
  }

  /** How many answers it has judged that had only one right state. */
  public long sharpAnswers() {
    return sharpAnswers;
  }

  @Override
  public void posted(ClientRequest request) {
    Entry entry = request.entries().getLast();
    if (spokenOf.add(entry.prefix())
        && world.nowMillis() >= beganMillis
        && request.entries().size() == 2) {
      said.put(entry.prefix(), new ArrayList<>());
    }
    if (entry.kind() == Kind.CLEAR || entry.kind() == Kind.CONFIRM_BENIGN) {
      said.remove(entry.prefix());
    } else if (entry.kind() == Kind.ATTACK) {
      said.getOrDefault(entry.prefix(), new ArrayList<>()).add(new Said(request, entry));
    }
  }

  @Override
  public Clients.Answer reached(ClientRequest request) {
    lastTryMillis.put(request, world.nowMillis());
    return _ -> {};
  }

  void check() {
    long now = world.nowMillis();
    if (said.isEmpty()
        || now < settledMillis
        || changes.stream().anyMatch(it -> Math.abs(timeOf(it.untilMillis()) - now) < DUE_MILLIS)) {
      return;
    }
    List<SimulatedMachine> fresh =
        world.honestMembers().stream()
            .filter(it -> it.isRunning() && it.core().condition() == Condition.FRESH)
            .toList();
    if (!fresh.isEmpty()) {
      said.forEach((prefix, verdicts) -> check(prefix, verdicts, fresh));
    }
  }

  private void check(Prefix prefix, List<Said> verdicts, List<SimulatedMachine> fresh) {
    long now = world.nowMillis();
    PolicyReference policy = policyOn(prefix);
    Evidence least = least(verdicts);
    Evidence most = most(prefix, verdicts);
    Bounds pooled = bounds(policy, State.BLOCK, least, most);
    Map<Integer, Long> sites =
        world.seats().stream()
            .collect(Collectors.groupingBy(SimulatedMachine::site, Collectors.counting()));
    var early =
        new Bounds(policy.earlyStateAt(now, least, sites), policy.earlyStateAt(now, most, sites));
    for (SimulatedMachine machine : fresh) {
      Bounds right =
          pooled
              .or(ofItsSensor(machine, policy, verdicts))
              .or(new Bounds(leastEarly(machine, policy, early.least), early.most));
      State shown = machine.core().decide(prefix).state();
      State state = shown.compareTo(State.PAUSED) < 0 ? State.NONE : shown;
      sharpAnswers += right.least == right.most ? 1 : 0;
      if (state.compareTo(right.least) < 0 || state.compareTo(right.most) > 0) {
        throw INTERVENTIONS_DO_WHAT_THEY_SAY.broken(
            "%s says %s of %s, and %s is right under %s"
                .formatted(machine, shown, prefix, right, policy));
      }
    }
  }

  /**
   * An early block has no certificate, so it takes the verdicts, and in a pause those before it.
   */
  private State leastEarly(SimulatedMachine machine, PolicyReference policy, State state) {
    long pausedMillis = policy.pausedSinceMillis(world.nowMillis());
    if (machine.core().isPartial() || !machine.meshCore().hasCaughtUp()) {
      return State.NONE;
    }
    return state == State.EARLY && machine.startedMillis() > pausedMillis ? State.PAUSED : state;
  }

  private Bounds bounds(PolicyReference policy, State enforced, Evidence least, Evidence most) {
    long now = world.nowMillis();
    return new Bounds(
        policy.stateAt(now, enforced, least, most), policy.stateAt(now, enforced, most, least));
  }

  /** A retry can count anew, and a verdict that is never logged counts until a restart. */
  private Bounds ofItsSensor(SimulatedMachine machine, PolicyReference policy, List<Said> all) {
    var least = new ArrayList<Verdict>();
    var most = new ArrayList<Verdict>();
    for (Said it : all) {
      if (it.request.machine().equals(machine) && it.entry.confidence() >= LIKELY) {
        long latestMillis =
            Math.max(latestMillis(it), lastTryMillis.getOrDefault(it.request, 0L) + SKEW_MILLIS);
        most.add(new Verdict(0, 0, 1, latestMillis, earliestMillis(it)));
        if (it.entry.confidence() >= CERTAIN && it.request.acknowledgement() != null) {
          least.add(new Verdict(0, 0, 1, earliestMillis(it), latestMillis));
        }
      }
    }
    long lifeMillis = world.rules().lifeMillis();
    return bounds(
        policy,
        State.LOCAL,
        new Evidence(least, 1, lifeMillis, lifeMillis),
        new Evidence(most, 1, lifeMillis, lifeMillis));
  }

  /** What is due, at the lowest weights. Its renewal must come in time for a certificate. */
  private Evidence least(List<Said> all) {
    List<Verdict> verdicts =
        all.stream()
            .filter(it -> it.request.machine().isHonest() && !it.request.machine().isGuest())
            .filter(it -> reach.sinceMillis(it.request) <= world.nowMillis() - DUE_MILLIS)
            .map(it ->
                verdict(
                    it,
                    weights.lowestSince(it.request.machine().number(), beganMillis - DUE_MILLIS),
                    earliestMillis(it),
                    reach.sinceMillis(it.request) + SKEW_MILLIS))
            .toList();
    return new Evidence(
        verdicts,
        world.rules().threshold() * world.seats().size() + 1e-9,
        world.rules().lifeMillis(),
        world.rules().spanMillis() - DUE_MILLIS);
  }

  /** All that was posted, at full weight, and liars' accusations at any date. */
  private Evidence most(Prefix prefix, List<Said> all) {
    var verdicts = new ArrayList<Verdict>();
    all.stream()
        .filter(it -> !it.request.machine().isGuest() && !it.request.wasRefused())
        .forEach(it -> verdicts.add(verdict(it, 1, latestMillis(it), earliestMillis(it))));
    for (SimulatedMachine seat : world.seats()) {
      double support = lies.confidence(seat.number(), prefix, true);
      if (support > 0) {
        verdicts.add(new Verdict(seat.number(), seat.site(), support, FAR_MILLIS, 0));
      }
    }
    return new Evidence(
        verdicts,
        (world.rules().threshold() - Promises.BAND) * world.seats().size() - 1e-9,
        world.rules().lifeMillis(),
        world.rules().spanMillis());
  }

  private static Verdict verdict(Said it, double weight, long stampMillis, long knownMillis) {
    SimulatedMachine seat = it.request.machine();
    double support = weight * it.entry.confidence() / Entry.CERTAIN;
    return new Verdict(seat.number(), seat.site(), support, stampMillis, knownMillis);
  }

  private static long earliestMillis(Said it) {
    return it.request.postedMillis() - SKEW_MILLIS;
  }

  private long latestMillis(Said it) {
    return Math.min(it.request.acknowledgedMillis(), world.nowMillis()) + SKEW_MILLIS;
  }

  private PolicyReference policyOn(Prefix prefix) {
    var policy = new PolicyReference(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (PolicyChange change : changes) {
      long dateMillis = timeOf(change.timeMillis());
      String subject = change.subject();
      switch (change.kind()) {
        case PolicyChange.PAUSE -> policy.pauses().add(new Pause(dateMillis, endMillis(change)));
        case PolicyChange.PROMOTE ->
            policy
                .promotions()
                .add(
                    new Promotion(
                        Integer.parseInt(subject.replace(" sites", "")),
                        dateMillis,
                        endMillis(change)));
        case PolicyChange.LIFT -> {
          Long fromMillis = fromMillis(subject, prefix);
          if (fromMillis != null) {
            policy.lifts().add(new Lift(fromMillis, dateMillis));
          }
        }
        default -> {}
      }
    }
    return policy;
  }

  private static @Nullable Long fromMillis(String subject, Prefix prefix) {
    if (subject.startsWith(Interventions.SINCE)) {
      String time = subject.substring(Interventions.SINCE.length());
      return timeOf(Instant.parse(time).toEpochMilli());
    }
    return subject.equals(prefix.toString()) ? Long.MIN_VALUE : null;
  }

  /** Its own end, or the date of what has replaced it. */
  private long endMillis(PolicyChange entry) {
    return timeOf(
        changes.stream()
            .filter(it -> it.topic().equals(entry.topic()))
            .filter(it -> it.replacesUpToMillis() >= entry.timeMillis())
            .mapToLong(PolicyChange::timeMillis)
            .reduce(entry.untilMillis(), Math::min));
  }

  private static long timeOf(long meshMillis) {
    return meshMillis - World.EPOCH_MILLIS;
  }
}
