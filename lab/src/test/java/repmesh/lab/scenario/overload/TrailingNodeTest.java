package repmesh.lab.scenario.overload;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.blocks;
import static repmesh.lab.scenario.ScriptedMesh.post;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.wire.MessageType;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.scenario.Tampering;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.Watcher;

/**
 * Nodes with too little CPU to keep up. In each second a prefix is blocked, and twenty seconds
 * later it is lifted, by clears of which most are ten seconds old.
 */
class TrailingNodeTest {
  private static final int SEATS = 16;
  private static final int QUORUM = 4;
  private static final int HELD_SECONDS = 20;

  private final ScriptedMesh mesh = ScriptedMesh.started(SEATS);
  private final SimulatedMachine late = mesh.seat(SEATS - 1);
  private final Map<Prefix, Long> accusedMillis = new TreeMap<>();
  private final Map<Prefix, Long> clearedMillis = new TreeMap<>();
  private final Map<Prefix, Long> blockedMillis = new TreeMap<>();
  private final Map<Prefix, Long> liftedMillis = new TreeMap<>();
  private final List<Prefix> begunAfterTheirLifts = new ArrayList<>();
  private final double usualLoad;
  private int seconds;

  TrailingNodeTest() {
    mesh.world().watch(new OfTheLateNode());
    double beforeMillis = late.workMillis();
    load(5);
    usualLoad = (late.workMillis() - beforeMillis) / 5_000;
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.6, 0.3})
  void aNodeThatCannotKeepUpBlocksAndLiftsWithinThreeSeconds(double shareOfItsNeed) {
    slowDown(late, shareOfItsNeed);

    load(40);

    assertThat(late.meshCore().isPartial()).as("set-up").isTrue();
    assertOnTime(3_000);
  }

  @Test
  void theHeartbeatsInItsCertificatesKeepItFreshUntilItsPagesAreHalfAMinuteOld() {
    slowDown(late, 0.3);

    for (int second = 1; second <= 25; second++) {
      load(1);
      assertThat(ScriptedMesh.isFresh(late)).as("fresh after %d s", second).isTrue();
    }
    load(15);

    assertThat(ScriptedMesh.isFresh(late)).isFalse();
  }

  @Test
  void liarsThatKeepTheirCertificatesAndTheirLinksQuietCostItLittle() {
    for (SimulatedMachine liar : mesh.seats(SEATS - 4, SEATS - 1)) {
      liar.intercept((to, frame) -> to.equals(late) ? null : frame);
    }
    slowDown(late, 0.3);

    load(40);

    assertOnTime(5_000);
  }

  @Test
  void itAsksForNoMoreAsItFallsFurtherBehindAndItsNeighboursAskForNone() {
    AtomicInteger own = Tampering.count(List.of(late), MessageType.ASK_CERTIFICATES);
    AtomicInteger others = Tampering.count(mesh.seats(0, SEATS - 1), MessageType.ASK_CERTIFICATES);
    slowDown(late, 0.3);

    load(30);

    assertThat(own.get()).isBetween(30, 2 * 30);
    assertThat(others.get()).isLessThan(SEATS);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.6, 0.4})
  void whereEveryNodeIsLateTheyAskSeldomAndStillDecideInTime(double shareOfTheirNeed) {
    AtomicInteger asked = Tampering.count(mesh.members(), MessageType.ASK_CERTIFICATES);
    mesh.members().forEach(it -> slowDown(it, shareOfTheirNeed));

    load(40);

    assertThat(asked.get()).as("one in five seconds each").isLessThan(SEATS * 40 / 5);
    assertOnTime(ScriptedMesh.PROMISED_MILLIS);
  }

  private void assertOnTime(long mostMillis) {
    assertThat(delays(accusedMillis, blockedMillis)).allMatch(millis -> millis <= mostMillis);
    assertThat(delays(clearedMillis, liftedMillis)).allMatch(millis -> millis <= mostMillis);
    assertThat(begunAfterTheirLifts).isEmpty();
  }

  /** What has not come yet counts until now. */
  private List<Long> delays(Map<Prefix, Long> dueMillis, Map<Prefix, Long> doneMillis) {
    return dueMillis.entrySet().stream()
        .map(it -> doneMillis.getOrDefault(it.getKey(), mesh.world().nowMillis()) - it.getValue())
        .toList();
  }

  private void slowDown(SimulatedMachine machine, double shareOfItsNeed) {
    machine.setSlowdown(1 / (shareOfItsNeed * usualLoad));
  }

  private void load(int more) {
    for (int end = seconds + more; seconds < end; seconds++) {
      post(mesh.seats(0, QUORUM), Kind.ATTACK, attacker(seconds), 100);
      accusedMillis.put(attacker(seconds), mesh.world().nowMillis());
      if (seconds >= HELD_SECONDS / 2) {
        post(
            mesh.seats(QUORUM, 2 * QUORUM - 1),
            Kind.CLEAR,
            attacker(seconds - HELD_SECONDS / 2),
            100);
      }
      if (seconds >= HELD_SECONDS) {
        Prefix cleared = attacker(seconds - HELD_SECONDS);
        post(mesh.seats(2 * QUORUM - 1, 2 * QUORUM), Kind.CLEAR, cleared, 100);
        clearedMillis.put(cleared, mesh.world().nowMillis());
      }
      for (int step = 0; step < 5; step++) {
        post(mesh.seats(0, SEATS - 1), Kind.ATTACK, Prefix.v4((51 << 24) + seconds, 32), 1);
        mesh.pass(200);
      }
    }
  }

  private static Prefix attacker(int number) {
    return Prefix.v4((50 << 24) + number, 32);
  }

  private final class OfTheLateNode implements Watcher {
    @Override
    public void blocked(SimulatedMachine machine, Prefix prefix) {
      foundAQuorum(machine, prefix);
      if (machine.equals(late)) {
        blockedMillis.putIfAbsent(prefix, mesh.world().nowMillis());
      }
    }

    @Override
    public void foundAQuorum(SimulatedMachine machine, Prefix prefix) {
      if (machine.equals(late)
          && clearedMillis.containsKey(prefix)
          && !blocks(mesh.seat(0), prefix)) {
        begunAfterTheirLifts.add(prefix);
      }
    }

    @Override
    public void unblocked(SimulatedMachine machine, Prefix prefix) {
      if (machine.equals(late)) {
        liftedMillis.put(prefix, mesh.world().nowMillis());
      }
    }
  }
}
