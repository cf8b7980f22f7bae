package repmesh.lab.sim.world;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.sim.world.DirectedMesh.PROMISED_MILLIS;
import static repmesh.lab.sim.world.DirectedMesh.blocking;
import static repmesh.lab.sim.world.DirectedMesh.post;

import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.log.Kind;
import repmesh.core.log.Prefix;

/** Twelve seats decide a year ahead. Nine are put back from older disks, and the time with them. */
class DecisionsFromAheadTest {
  private static final Prefix PREFIX = Prefix.parse("192.0.2.0/24");
  private static final long YEAR_MILLIS = 365 * 86_400_000L;

  private final DirectedMesh mesh = DirectedMesh.started(16);
  private final List<Machine> all = mesh.seats(0, 16);

  @Test
  void aBlockThatWasLiftedThenDoesNotComeBack() {
    blockAndLiftAheadAndReturn();

    assertThat(all).allMatch(DirectedMesh::isFresh);
    assertThat(blocking(all, PREFIX)).isEmpty();
  }

  private void blockAndLiftAheadAndReturn() {
    all.forEach(Machine::kill);
    List<Runnable> restores = mesh.seats(3, 12).stream().map(it -> it.disk().backUp()).toList();
    start(mesh.seats(0, 12), YEAR_MILLIS);
    for (Kind kind : List.of(Kind.ATTACK, Kind.CLEAR)) {
      post(mesh.seats(0, 12), kind, PREFIX, 100);
      mesh.pass(PROMISED_MILLIS);
    }
    all.forEach(Machine::kill);
    restores.forEach(Runnable::run);
    start(mesh.seats(3, 16), 0);
    start(mesh.seats(0, 3), 0);
  }

  private void start(List<Machine> machines, long clockErrorMillis) {
    machines.forEach(it -> it.setClockError(clockErrorMillis));
    machines.forEach(Machine::start);
    mesh.pass(20_000);
  }
}
