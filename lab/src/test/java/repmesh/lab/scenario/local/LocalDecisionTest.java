package repmesh.lab.scenario.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.Outcome;
import repmesh.core.status.Condition;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;

/** What clears do to a node's own decisions. Of 12 seats, three are a quorum and two are not. */
class LocalDecisionTest {
  private static final Prefix PREFIX = Prefix.parse("198.51.100.0/24");

  private final ScriptedMesh mesh = ScriptedMesh.of(12);
  private final SimulatedMachine own = mesh.seat(0);

  @BeforeEach
  void start() {
    mesh.members().forEach(SimulatedMachine::start);
    mesh.pass(4_000);
  }

  @Test
  void aLiftLeavesNoLocalDecisionAtTheAccusers() {
    say(Kind.ATTACK, 0, 1, 2);
    assertThat(announced(own)).isEqualTo(State.BLOCK);
    say(Kind.CLEAR, 5, 6, 7);
    assertThat(mesh.members()).extracting(LocalDecisionTest::announced).containsOnly(State.WATCH);
  }

  @Test
  void aQuorumEndsALocalDecisionThatWasNeverPooledAndAMinorityDoesNot() {
    say(Kind.ATTACK, 0);
    say(Kind.CLEAR, 5, 6);
    assertThat(announced(own)).isEqualTo(State.LOCAL);
    say(Kind.CLEAR, 7);
    assertThat(announced(own)).isEqualTo(State.NONE);
  }

  @Test
  void aNewerVerdictDecidesAgainUntilAWholeNewerQuorumClearsIt() {
    say(Kind.CLEAR, 5, 6, 7);
    for (int round = 0; round < 3; round++) {
      say(Kind.ATTACK, 0);
      say(Kind.CLEAR, 8, 9);
      assertThat(announced(own)).isEqualTo(State.LOCAL);
      say(Kind.CLEAR, 10);
      assertThat(announced(own)).isEqualTo(State.NONE);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestartBringsBackOnlyADecisionThatStillStands(boolean wipes) {
    say(Kind.ATTACK, 0);
    reboot(wipes);
    mesh.pass(10_000);
    assertThat(announced(own)).isEqualTo(State.LOCAL);

    own.kill();
    say(Kind.CLEAR, 5, 6, 7);
    own.start();
    assertNeverLocalFor(10_000);
    reboot(wipes);
    assertNeverLocalFor(10_000);
    assertThat(own.core().condition()).isEqualTo(Condition.FRESH);
  }

  @Test
  void aRetryAfterACutIsAsOldAsItsFirstTry() {
    Runnable heal = mesh.cut(List.of(own));
    mesh.pass(35_000);
    assertThat(post(own, Kind.ATTACK, "once")).isInstanceOf(Outcome.NotDurable.class);
    say(Kind.CLEAR, 5, 6, 7);
    assertThat(announced(own)).isEqualTo(State.LOCAL);

    heal.run();
    mesh.pass(20_000);
    assertThat(announced(own)).isEqualTo(State.NONE);
    assertThat(post(own, Kind.ATTACK, "once")).isInstanceOf(Outcome.Acknowledged.class);
    assertNeverLocalFor(5_000);
    post(own, Kind.ATTACK, "another");
    assertThat(announced(own)).isEqualTo(State.LOCAL);
  }

  @Test
  void aRetryThatComesBeforeARestartedNodeHasReadItsLogLeavesNoDecision() {
    Outcome first = post(own, Kind.ATTACK, "once");
    mesh.pass(1_000);
    say(Kind.CLEAR, 5, 6, 7);
    reboot(true);
    assertThat(post(own, Kind.ATTACK, "once")).isEqualTo(first);
    assertNeverLocalFor(10_000);
  }

  private void reboot(boolean wipes) {
    own.losePower();
    if (wipes) {
      own.disk().damage(1);
    }
    own.start();
  }

  private void assertNeverLocalFor(int millis) {
    assertThat(mesh.await(() -> announced(own) == State.LOCAL, millis)).isFalse();
  }

  private void say(Kind kind, int... seats) {
    for (int seat : seats) {
      assertThat(post(mesh.seat(seat), kind, null)).isInstanceOf(Outcome.Acknowledged.class);
    }
    mesh.pass(6_000);
  }

  private Outcome post(SimulatedMachine author, Kind kind, @Nullable String key) {
    var outcomes = new ArrayList<Outcome>();
    List<Entry> verdict = List.of(new Entry(kind, PREFIX, Category.SCAN, 100));
    author.ask(node -> node.post(verdict, key, outcomes::add));
    mesh.await(() -> !outcomes.isEmpty(), 6_000);
    return outcomes.getFirst();
  }

  /** What the enforcers were last told. Asking for the prefix would bring it up to date first. */
  private static State announced(SimulatedMachine machine) {
    var states = new ArrayList<>(List.of(State.NONE));
    machine.core().forEachDecided(Set.of(State.values()), (_, state) -> states.add(state));
    return states.getLast();
  }
}
