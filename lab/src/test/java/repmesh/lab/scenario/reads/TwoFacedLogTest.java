package repmesh.lab.scenario.reads;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.StolenLog.give;
import static repmesh.lab.scenario.StolenLog.show;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import repmesh.core.log.Page;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.read.Reading;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.scenario.StolenLog;
import repmesh.lab.sim.world.SimulatedMachine;

/** A liar leaves pages on honest disks that are too old to be followed, and that conflict. */
class TwoFacedLogTest {
  private static final int SEATS = 6;
  private static final long LONG_AGO_MILLIS = 1;

  private final ScriptedMesh mesh = ScriptedMesh.of(SEATS);
  private final SimulatedMachine liar = mesh.seat(0);
  private final SimulatedMachine victim = mesh.seat(1);
  private final List<SimulatedMachine> honest = mesh.seats(1, SEATS);

  @BeforeEach
  void startAllButTheLiar() {
    honest.forEach(SimulatedMachine::start);
    mesh.pass(6_000);
  }

  @Test
  void twoOldPagesUnderOneNumberAreAFork() {
    give(liar, victim, page(List.of(), LONG_AGO_MILLIS, 1));
    give(liar, victim, page(List.of(), LONG_AGO_MILLIS, 2));

    assertEveryoneHasTheProof();
  }

  @Test
  void anOldPageThatDoesNotFollowTheStoredOneIsAFork() {
    give(liar, victim, page(List.of(), LONG_AGO_MILLIS, 1));
    give(liar, victim, page(List.of(page(List.of(), LONG_AGO_MILLIS, 2)), LONG_AGO_MILLIS, 3));

    assertEveryoneHasTheProof();
  }

  @Test
  void anOldPageThatTheStoredOneDoesNotFollowIsAFork() {
    give(liar, victim, page(List.of(page(List.of(), LONG_AGO_MILLIS, 2)), LONG_AGO_MILLIS, 3));
    give(liar, victim, page(List.of(), LONG_AGO_MILLIS, 1));

    assertEveryoneHasTheProof();
  }

  @Test
  void newsThatDiffersFromAStoredPageIsAForkEvenAfterARestart() {
    give(liar, victim, page(List.of(), LONG_AGO_MILLIS, 1));
    mesh.pass(200);
    victim.kill();
    victim.start();
    mesh.await(victim::saysFresh, 10_000);

    show(liar, List.of(victim), page(List.of(), mesh.meshMillis(), 2));

    assertEveryoneHasTheProof();
  }

  @Test
  void aPageThatDiffersFromNewsLongFollowedIsAFork() {
    var line = new ArrayList<Page>();
    for (int i = 0; i < 30; i++) {
      Page next = page(line, mesh.meshMillis(), i);
      show(liar, List.of(victim), next);
      line.add(next);
      mesh.pass(20);
    }

    give(liar, victim, page(List.of(), LONG_AGO_MILLIS, 99));

    assertEveryoneHasTheProof();
  }

  @Test
  void ifEachNodeHoldsAnotherPageNoReadGivesOne() {
    honest.forEach(it -> give(liar, it, page(List.of(), LONG_AGO_MILLIS, it.number())));
    mesh.pass(1_000);

    assertThat(honest)
        .allMatch(it -> mesh.read(it, liar, 1, 1, false) instanceof Reading.Unavailable);
  }

  @Test
  void aReadFindsOutThatEachNodeHoldsAnotherPage() {
    honest.forEach(it -> give(liar, it, page(List.of(), LONG_AGO_MILLIS, it.number())));
    mesh.pass(1_000);

    mesh.read(victim, liar, 1, 1, false);

    assertEveryoneHasTheProof();
  }

  private void assertEveryoneHasTheProof() {
    mesh.pass(3_000);
    assertThat(honest).allMatch(it -> it.core().status().forked().equals(List.of(liar.number())));
  }

  private Page page(List<Page> before, long stampMillis, int address) {
    var entry =
        new Entry(Kind.ATTACK, Prefix.parse("192.0.2." + address + "/32"), Category.SCAN, 80);
    return StolenLog.after(mesh, liar, before).sign(List.of(entry), stampMillis);
  }
}
