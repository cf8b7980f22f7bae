package repmesh.lab.scenario.lifts;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.PROMISED_MILLIS;
import static repmesh.lab.scenario.ScriptedMesh.blocking;
import static repmesh.lab.scenario.ScriptedMesh.listing;
import static repmesh.lab.scenario.ScriptedMesh.post;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Rules;
import repmesh.lab.scenario.ScriptedMesh;

/** Clears are followed by two cuts in a row. No seat lies. */
class LiftAfterAnOutageTest {
  private static final Prefix PREFIX = Prefix.parse("198.51.100.0/24");

  @ParameterizedTest
  @CsvSource({"76, 19", "200, 17"})
  void aLiftThatTwoCutsHeldUpComesWithinTenSecondsOfAMajority(int delay, int up) {
    var mesh = ScriptedMesh.of(28, 5, Rules.DEFAULT, ScriptedMesh.physics(delay, 12, 35, 237), 1);
    mesh.start(mesh.seats(0, 28));
    mesh.pass(20_000);
    post(mesh.seats(0, 28), Kind.ATTACK, PREFIX, 70);
    mesh.pass(20_000);
    assertThat(blocking(mesh.seats(0, 28), PREFIX)).hasSize(28);
    post(mesh.seats(0, 8), Kind.CLEAR, PREFIX, 100);
    mesh.pass(1_000);

    Runnable healFirst = mesh.cut(mesh.seats(0, 14));
    mesh.pass(5_000);
    healFirst.run();
    mesh.pass(600);
    mesh.cut(mesh.seats(up, 28));
    Runnable heal = mesh.cut(mesh.seats(0, up / 2));
    mesh.pass(20_000);
    heal.run();
    mesh.pass(PROMISED_MILLIS);

    assertThat(listing(mesh.seats(0, up), PREFIX)).isEmpty();
  }
}
