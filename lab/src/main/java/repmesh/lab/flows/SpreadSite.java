package repmesh.lab.flows;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import repmesh.core.decision.state.Allowlist;
import repmesh.core.decision.state.Decision;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Rules;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.World;
import repmesh.sensor.detect.Detectors;
import repmesh.sensor.detect.Networks;
import repmesh.sensor.read.LogReader;

/**
 * A site's sensor on simulated time: the real reader of Zeek's log and the real detectors, joined
 * to the node by calls in the place of HTTP. A conversation is logged once it has ended.
 */
final class SpreadSite {
  private record Logged(long atMillis, Conversation talk) {}

  private final SimulatedMachine node;
  private final Detectors detectors;
  private final LogReader reader;
  private final SplittableRandom random;
  private final PriorityQueue<Logged> log =
      new PriorityQueue<>(Comparator.comparingLong(Logged::atMillis));
  private final Map<Prefix, Stay> stays = new TreeMap<>();
  private long records;

  SpreadSite(SimulatedMachine node, List<Stay> stays, SplittableRandom random) {
    this.node = node;
    this.random = random;
    stays.forEach(stay -> this.stays.put(stay.prefix(), stay));
    var home = new Allowlist(List.of(Prefix.v4(Behaviour.HOME, 12)));
    var none = new Allowlist(List.of());
    detectors = new Detectors(new Networks(home, none, none, 24, 48));
    reader = Vantage.TAP.format().reader(home::covers);
    reader.read(Vantage.TAP.header(), detectors::see);
  }

  long records() {
    return records;
  }

  /** Whether its node blocks or limits the prefix with no quorum, although it never comes here. */
  boolean actsUnseenOn(Prefix prefix) {
    Decision decision = node.core().decide(prefix);
    return !stays.containsKey(prefix)
        && (decision.state() == State.LIMIT || decision.state() == State.LOCAL)
        && !Rules.DEFAULT.isQuorum(decision.support());
  }

  void play(int nowMillis, Predicate<Prefix> isEarly) {
    long wallMillis = World.EPOCH_MILLIS + nowMillis;
    for (Stay stay : stays.values()) {
      if (nowMillis >= stay.place().startMillis() && nowMillis < stay.endMillis()) {
        State state = stateOf(stay.prefix());
        if (state == State.WATCH || state == State.LIMIT) {
          detectors.secondLook().watched(stay.prefix());
        }
        stay.play(
            nowMillis,
            state,
            isEarly.test(stay.prefix()),
            talk -> log.add(new Logged(wallMillis + talk.millis(), talk)));
      }
    }
  }

  /**
   * What ends in one step is read in the next, and acted on in the one after. Sites may do this at
   * the same time.
   */
  void read(long wallMillis) {
    while (!log.isEmpty() && log.element().atMillis < wallMillis) {
      Logged next = log.remove();
      reader.read(
          Objects.requireNonNull(Vantage.TAP.line(next.talk, next.atMillis, random)),
          detectors::see);
      records++;
    }
  }

  void report(long wallMillis) {
    post(detectors.conclude(), true);
    post(detectors.answerTheMesh(wallMillis), false);
    List<Prefix> suspects = detectors.suspicions().take();
    node.ask(core -> core.suspect(suspects));
  }

  private State stateOf(Prefix prefix) {
    return node.core().decide(prefix).state();
  }

  private void post(List<Entry> entries, boolean areAlarms) {
    for (Entry entry : entries) {
      Objects.requireNonNull(stays.get(entry.prefix())).accused(entry.confidence(), areAlarms);
    }
    if (!entries.isEmpty()) {
      node.ask(core -> core.post(entries, null, _ -> {}));
    }
  }
}
