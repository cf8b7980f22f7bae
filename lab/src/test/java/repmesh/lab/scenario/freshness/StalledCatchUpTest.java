package repmesh.lab.scenario.freshness;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.NEVER_SAID;
import static repmesh.lab.scenario.ScriptedMesh.PROMISED_MILLIS;
import static repmesh.lab.scenario.ScriptedMesh.blocking;
import static repmesh.lab.scenario.ScriptedMesh.listing;
import static repmesh.lab.scenario.ScriptedMesh.post;
import static repmesh.lab.scenario.StolenLog.show;
import static repmesh.lab.scenario.Tampering.sendOnly;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.Page;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.wire.MessageType;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.scenario.StolenLog;
import repmesh.lab.sim.world.SimulatedMachine;

/** Three liars of 16 flood one honest node, and keep naming pages of theirs that nobody can get. */
class StalledCatchUpTest {
  private static final Prefix ATTACKER = Prefix.parse("192.0.2.0/24");

  private final ScriptedMesh mesh = ScriptedMesh.of(16);
  private final List<SimulatedMachine> liars = mesh.seats(0, 3);
  private final List<SimulatedMachine> honest = mesh.seats(3, 16);
  private boolean isNaming = true;

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aNodeThatRestartsTalliesAgain(int logs) {
    startWithHiddenLogs(logs);
    SimulatedMachine restarted = honest.getLast();

    restarted.kill();
    restarted.start();
    mesh.pass(240_000);

    assertThat(restarted.core().hasWholeEvidence()).as("%s", restarted.core().status()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void afterARollingRestartTheMeshStillBlocks(int logs) {
    startWithHiddenLogs(logs);
    for (SimulatedMachine next : honest.subList(1, honest.size())) {
      next.kill();
      next.start();
      mesh.pass(15_000);
    }
    mesh.pass(120_000);

    post(honest, Kind.ATTACK, ATTACKER, 100);
    mesh.pass(PROMISED_MILLIS);

    assertThat(blocking(honest, ATTACKER))
        .as("%s", honest.stream().map(it -> it.core().condition()).toList())
        .isEqualTo(honest);
  }

  /** The honest seats that are left are a bare majority, and most of them restart. */
  @Test
  void inAnOutageItTalliesWithinTwentySeconds() {
    startWithHiddenLogs(2);
    honest.subList(1, 5).forEach(SimulatedMachine::kill);
    List<SimulatedMachine> restarted = honest.subList(8, 13);

    restarted.forEach(SimulatedMachine::kill);
    restarted.forEach(SimulatedMachine::start);
    mesh.pass(20_000);

    assertThat(restarted).allMatch(it -> it.core().hasWholeEvidence());
  }

  /** Neither side of the cut is a majority. */
  @Test
  void afterACutNobodyWaitsAgainForALogThatItCouldNeverGet() {
    startWithHiddenLogs(1);
    mesh.pass(30_000);
    Runnable heal = mesh.cut(mesh.seats(0, 8));
    mesh.pass(20_000);
    post(honest, Kind.ATTACK, ATTACKER, 100);

    heal.run();
    mesh.pass(PROMISED_MILLIS);

    assertThat(blocking(honest, ATTACKER)).isEqualTo(honest);
  }

  /** So nobody has asked for it in vain. Then it trickles. */
  @Test
  void norForOneThatIsNamedOnlyAfterTheCut() {
    trickleAfterACut(() -> post(honest, Kind.ATTACK, ATTACKER, 100));

    assertThat(blocking(honest, ATTACKER)).isEqualTo(honest);
  }

  @ParameterizedTest
  @CsvSource({"3, false", "4, true"})
  void meanwhileABareQuorumBlocksAndNoLess(int accusers, boolean blocks) {
    trickleAfterACut(() -> post(honest.subList(13 - accusers, 13), Kind.ATTACK, ATTACKER, 100));

    assertThat(blocking(honest, ATTACKER)).isEqualTo(blocks ? honest : List.of());
  }

  @Test
  void norDoLiftsWaitForIt() {
    trickleAfterACut(
        () -> post(honest, Kind.ATTACK, ATTACKER, 100),
        () -> post(honest, Kind.CLEAR, ATTACKER, 100));

    assertThat(listing(honest, ATTACKER)).isEmpty();
  }

  private void trickleAfterACut(Runnable afterwards) {
    trickleAfterACut(() -> {}, afterwards);
  }

  private void trickleAfterACut(Runnable before, Runnable afterwards) {
    isNaming = false;
    startWithHiddenLogs(0);
    List<Page> pages = floodAndHide(liars.getFirst());
    before.run();
    mesh.pass(30_000);
    Runnable heal = mesh.cut(mesh.seats(0, 8));
    mesh.pass(20_000);

    isNaming = true;
    heal.run();
    mesh.pass(2_000);
    afterwards.run();
    for (Page page : pages.subList(0, 6)) {
      show(liars.getFirst(), honest, page);
      mesh.pass(PROMISED_MILLIS / 6 + 1);
    }
  }

  private void startWithHiddenLogs(int logs) {
    // A heartbeat counts only if its seat has the roster's proof.
    liars.forEach(
        it -> sendOnly(it, MessageType.PROBE, MessageType.ECHO, MessageType.ASK_MEMBERSHIP));
    mesh.start(mesh.seats(0, 16));
    liars
        .subList(logs, 3)
        .forEach(it -> sendOnly(it, MessageType.PROBE, MessageType.ECHO, MessageType.RELAY));
    liars.subList(0, logs).forEach(this::floodAndHide);
  }

  /** Returns the pages that it names and gives to nobody. */
  private List<Page> floodAndHide(SimulatedMachine liar) {
    sendOnly(liar, MessageType.PROBE, MessageType.ECHO);
    StolenLog log = StolenLog.atItsStart(mesh, liar);
    log.flood(honest.subList(0, 1));
    List<Page> hidden =
        IntStream.range(0, 64)
            .mapToObj(_ -> {
              mesh.pass(100);
              return log.sign(NEVER_SAID);
            })
            .toList();
    mesh.world().timeline().every(700, () -> log.announce(isNaming ? honest : List.of()));
    return hidden;
  }
}
