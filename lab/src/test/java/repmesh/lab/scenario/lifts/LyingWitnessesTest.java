package repmesh.lab.scenario.lifts;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.blocking;
import static repmesh.lab.scenario.ScriptedMesh.decide;
import static repmesh.lab.scenario.ScriptedMesh.post;
import static repmesh.lab.scenario.StolenLog.give;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.Page;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Rules;
import repmesh.lab.scenario.Colluders;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.scenario.StolenLog;
import repmesh.lab.sim.world.Physics;
import repmesh.lab.sim.world.SimulatedMachine;

/**
 * Of 25 seats four lie, all witnesses of one log. Two honest seats have cleared a block, five have
 * accused since, and that log's author is dead. A quorum takes six, so the lift hangs on its last
 * page.
 */
class LyingWitnessesTest {
  private static final int SEATS = 25;
  private static final int LIARS = 4;
  private static final Prefix PREFIX = Prefix.parse("198.51.100.0/24");
  private static final Entry ACCUSATION = new Entry(Kind.ATTACK, PREFIX, Category.SCAN, 100);
  private static final Entry CLEAR = new Entry(Kind.CLEAR, PREFIX, Category.SCAN, 100);
  private static final Entry OTHER =
      new Entry(Kind.ATTACK, Prefix.parse("203.0.113.0/24"), Category.SCAN, 1);

  private final ScriptedMesh mesh = ScriptedMesh.of(SEATS, 7, Rules.DEFAULT, Physics.TYPICAL, 1);
  private final SimulatedMachine dead = mesh.seat(0);
  private final List<SimulatedMachine> honest = new ArrayList<>(mesh.seats(1, SEATS));
  private final List<SimulatedMachine> liars = new ArrayList<>();
  private final StolenLog log = StolenLog.atItsStart(mesh, dead);
  private boolean isAuthorHeard;

  /** The page is with a keeper that is paused. The honest witnesses lack it, or are paused too. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void witnessesThatHideAPageThatAccusesLiftNothing(boolean onlyLiarsAnswer) {
    fiveAccuseAfterOldClears();
    List<SimulatedMachine> paused = onlyLiarsAnswer ? honestWitnesses() : List.of();
    paused.forEach(SimulatedMachine::pause);
    honest.removeAll(paused);
    SimulatedMachine keeper = lastPageGoesToAKeeperThatPauses(ACCUSATION);

    liarsTopUp();
    mesh.await(() -> blocking(honest, PREFIX).size() < honest.size(), 15_000);
    assertThat(blocking(honest, PREFIX)).hasSameSizeAs(honest);

    keeper.resume();
    paused.forEach(SimulatedMachine::resume);
    mesh.pass(15_000);
    assertThat(honest).allMatch(it -> it.saysFresh() && ScriptedMesh.blocks(it, PREFIX));
  }

  /** The head of that page was only in their memory. */
  @Test
  void norIfAllWhoHeardOfItHaveRestarted() {
    fiveAccuseAfterOldClears();
    lastPageGoesToAKeeperThatPauses(ACCUSATION);
    honest.forEach(SimulatedMachine::kill);
    mesh.start(honest);
    mesh.pass(9_000);

    liarsTopUp();
    mesh.await(() -> blocking(honest, PREFIX).size() < honest.size(), 15_000);

    assertThat(blocking(honest, PREFIX)).hasSameSizeAs(honest);
  }

  /** To the others, that log has simply ended. */
  @Test
  void norIfNobodyInReachHasEverHeardOfIt() {
    fiveAccuseAfterOldClears();
    SimulatedMachine keeper = otherSeats().getLast();
    honest.remove(keeper);
    keeper.pause();
    append(List.of(ACCUSATION), List.of(keeper), List.of());
    mesh.pass(2_000);

    liarsTopUp();
    mesh.await(() -> blocking(honest, PREFIX).size() < honest.size(), 15_000);

    assertThat(blocking(honest, PREFIX)).hasSameSizeAs(honest);
  }

  @Test
  void norIfTheOneThatHoldsItCannotWrite() {
    fiveAccuseAfterOldClears();
    SimulatedMachine witness = honestWitnesses().getFirst();
    append(List.of(OTHER, ACCUSATION), List.of(witness), honest);
    mesh.pass(500);
    witness.disk().setFull(true);

    liarsTopUp();
    mesh.await(() -> blocking(honest, PREFIX).size() < honest.size(), 15_000);

    assertThat(blocking(honest, PREFIX)).hasSameSizeAs(honest);
  }

  /** Its last seconds are more than one answer holds. */
  @Test
  void aWitnessThatSaysItLacksPagesHoldsUpNoLiftIfTheyCanBeRead() {
    isAuthorHeard = true;
    fiveAccuseAfterOldClears();
    for (int page = 0; page < 300; page++) {
      append(List.of(OTHER), honestWitnesses(), honest);
      mesh.pass(10);
    }
    mesh.pass(10_000);

    liarsTopUp();
    mesh.pass(10_000);

    assertThat(honest).allMatch(it -> it.saysFresh() && !ScriptedMesh.blocks(it, PREFIX));
  }

  /** Until the keeper is back, no node can tell this from the first test. */
  @Test
  void ifThePageAccusesNothingTheLiftWaitsUntilTheyHaveReadIt() {
    isAuthorHeard = true;
    fiveAccuseAfterOldClears();
    SimulatedMachine keeper = lastPageGoesToAKeeperThatPauses(OTHER);

    liarsTopUp();
    mesh.pass(10_000);
    assertThat(honest).allMatch(it -> it.saysFresh() && ScriptedMesh.blocks(it, PREFIX));

    keeper.resume();
    mesh.pass(25_000);
    assertThat(honest).allMatch(it -> it.saysFresh() && !ScriptedMesh.blocks(it, PREFIX));
  }

  private void fiveAccuseAfterOldClears() {
    mesh.start(mesh.members());
    mesh.pass(8_000);
    liars.addAll(honestWitnesses().subList(0, LIARS));
    honest.removeAll(liars);
    dead.kill();
    mesh.world().timeline().every(700, () -> log.announce(isAuthorHeard ? honest : List.of()));
    Colluders.of(mesh, liars).hide((_, author, _) -> author == dead.number());
    post(honest, List.of(ACCUSATION));
    mesh.pass(8_000);
    post(otherSeats().subList(0, 2), List.of(CLEAR));
    mesh.pass(2_000);
    post(otherSeats().subList(2, 7), List.of(ACCUSATION));
    mesh.pass(2_000);
  }

  private SimulatedMachine lastPageGoesToAKeeperThatPauses(Entry entry) {
    SimulatedMachine keeper = otherSeats().getLast();
    honest.remove(keeper);
    keeper.pause();
    append(List.of(entry), List.of(keeper), honest);
    mesh.pass(2_000);
    return keeper;
  }

  private void liarsTopUp() {
    post(liars, List.of(CLEAR));
    assertThat(mesh.await(() -> decide(honest.getFirst(), PREFIX).clear() > 0.21, 2_000))
        .as("set-up")
        .isTrue();
  }

  private List<SimulatedMachine> honestWitnesses() {
    return honest.stream().filter(mesh.witnessesOf(dead)::contains).toList();
  }

  private List<SimulatedMachine> otherSeats() {
    return honest.stream().filter(it -> !mesh.witnessesOf(dead).contains(it)).toList();
  }

  /** The holders get the page, and the others its head. */
  private void append(
      List<Entry> entries, List<SimulatedMachine> holders, List<SimulatedMachine> others) {
    Page page = log.sign(entries, mesh.meshMillis());
    holders.forEach(it -> give(dead, it, page));
    log.announce(others);
  }
}
