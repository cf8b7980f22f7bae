package repmesh.lab.sim.world;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.sim.world.DirectedMesh.blocking;
import static repmesh.lab.sim.world.DirectedMesh.post;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.Category;
import repmesh.core.log.ContestAnswer;
import repmesh.core.log.ContestAnswer.Scope;
import repmesh.core.log.Entry;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Profile;
import repmesh.testing.KnownBug;

/**
 * Of 25 seats four lie, and a log has seven witnesses. Two honest seats have cleared a block, five
 * have accused since, and one more is dead. A quorum takes six, so the lift hangs on its last page.
 */
class LyingWitnessesTest {
  private static final int SEATS = 25;
  private static final int LIARS = 4;
  private static final Prefix PREFIX = Prefix.parse("198.51.100.0/24");
  private static final Entry ACCUSATION = new Entry(Kind.ATTACK, PREFIX, Category.SCAN, 100);
  private static final Entry CLEAR = new Entry(Kind.CLEAR, PREFIX, Category.SCAN, 100);
  private static final Entry OTHER =
      new Entry(Kind.ATTACK, Prefix.parse("203.0.113.0/24"), Category.SCAN, 1);

  private final World world =
      new World(
          IntStream.range(0, SEATS).map(seat -> seat % 7).boxed().toList(),
          Rules.DEFAULT.with(new Profile(SEATS, 7, 7, SEATS, 0, 0, 0, 12, 1)),
          new Physics(60, 5, 5, 50, false),
          new SplittableRandom(1),
          Trace.NONE);
  private final DirectedMesh mesh = new DirectedMesh(world);
  private final ScriptedLogs logs = new ScriptedLogs(world);
  private final Machine dead = world.machine(0);
  private final List<Machine> honest = new ArrayList<>(world.members().subList(1, SEATS));
  private final List<Machine> liars = new ArrayList<>();

  /** The page is with a keeper that is paused. The honest witnesses lack it, or are paused too. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void witnessesThatSpeakForAPageThatAccusesLiftNothing(boolean onlyLiarsAnswer) {
    fiveAccuseAfterOldClears(LIARS);
    List<Machine> paused = onlyLiarsAnswer ? honestWitnesses() : List.of();
    paused.forEach(Machine::pause);
    honest.removeAll(paused);
    Machine keeper = lastPageGoesToAKeeperThatPauses(ACCUSATION);

    liarsTopUp(List.of(dead.number()), List.of());
    world.timeline().runUntil(() -> blocking(honest, PREFIX).size() < honest.size(), 15_000);
    assertThat(blocking(honest, PREFIX)).hasSameSizeAs(honest);

    keeper.resume();
    paused.forEach(Machine::resume);
    mesh.pass(15_000);
    assertThat(honest).allMatch(it -> it.saysFresh() && DirectedMesh.blocks(it, PREFIX));
  }

  /** The header of that page was only in their memory. */
  @Test
  void norIfAllWhoHeardOfItHaveRestarted() {
    fiveAccuseAfterOldClears(LIARS);
    lastPageGoesToAKeeperThatPauses(ACCUSATION);
    honest.forEach(Machine::kill);
    mesh.start(honest);
    mesh.pass(9_000);

    liarsTopUp(List.of(dead.number()), List.of());
    world.timeline().runUntil(() -> blocking(honest, PREFIX).size() < honest.size(), 15_000);

    assertThat(blocking(honest, PREFIX)).hasSameSizeAs(honest);
  }

  /** To the others, that log has simply ended. */
  @Test
  @KnownBug("J5-unheard")
  void norIfNobodyInReachHasEverHeardOfIt() {
    fiveAccuseAfterOldClears(LIARS);
    Machine keeper = otherSeats().getLast();
    honest.remove(keeper);
    keeper.pause();
    logs.append(dead, List.of(ACCUSATION), News.NONE, List.of(keeper), List.of());
    mesh.pass(2_000);

    liarsTopUp(List.of(dead.number()), List.of());
    world.timeline().runUntil(() -> blocking(honest, PREFIX).size() < honest.size(), 15_000);

    assertThat(blocking(honest, PREFIX)).hasSameSizeAs(honest);
  }

  /** The honest witness gives the page to whoever asks, but its own pages are not getting out. */
  @Test
  void norIfTheOneThatHoldsItIsSlowToTell() {
    fiveAccuseAfterOldClears(LIARS);
    Machine witness = honestWitnesses().getFirst();
    logs.append(dead, List.of(OTHER, ACCUSATION), News.NONE, List.of(witness), honest);
    mesh.pass(500);
    witness.disk().setFull(true);

    liarsTopUp(List.of(dead.number()), List.of());
    world.timeline().runUntil(() -> blocking(honest, PREFIX).size() < honest.size(), 15_000);

    assertThat(blocking(honest, PREFIX)).hasSameSizeAs(honest);
  }

  /** Its last seconds are more than one answer holds. */
  @Test
  void aWitnessThatSaysItLacksPagesHoldsUpNoLiftIfTheyCanBeRead() {
    fiveAccuseAfterOldClears(1);
    for (int page = 0; page < 300; page++) {
      logs.append(dead, List.of(OTHER), News.NONE, honestWitnesses(), honest);
      mesh.pass(10);
    }
    mesh.pass(10_000);

    liarsTopUp(List.of(), List.of(dead.number()));
    mesh.pass(10_000);

    assertThat(honest).allMatch(it -> it.saysFresh() && !DirectedMesh.blocks(it, PREFIX));
  }

  /** Until the keeper is back, no node can tell this from the first test. */
  @Test
  void ifThePageAccusesNothingNodesAreStaleUntilTheyHaveReadIt() {
    fiveAccuseAfterOldClears(LIARS);
    Machine keeper = lastPageGoesToAKeeperThatPauses(OTHER);

    liarsTopUp(List.of(dead.number()), List.of());
    mesh.pass(10_000);
    assertThat(honest).allMatch(it -> !it.saysFresh() && DirectedMesh.blocks(it, PREFIX));

    keeper.resume();
    mesh.pass(25_000);
    assertThat(honest).allMatch(it -> it.saysFresh() && !DirectedMesh.blocks(it, PREFIX));
  }

  private void fiveAccuseAfterOldClears(int lyingWitnesses) {
    mesh.start(world.members());
    mesh.pass(8_000);
    liars.addAll(world.witnessesOf(dead).subList(0, lyingWitnesses));
    liars.addAll(otherSeats().subList(0, LIARS - lyingWitnesses));
    honest.removeAll(liars);
    logs.killAndTakeOver(dead);
    liars.forEach(logs::killAndTakeOver);
    post(honest, List.of(ACCUSATION));
    mesh.pass(8_000);
    post(otherSeats().subList(0, 2), List.of(CLEAR));
    mesh.pass(2_000);
    post(otherSeats().subList(2, 7), List.of(ACCUSATION));
    mesh.pass(2_000);
  }

  private Machine lastPageGoesToAKeeperThatPauses(Entry entry) {
    Machine keeper = otherSeats().getLast();
    honest.remove(keeper);
    keeper.pause();
    logs.append(dead, List.of(entry), News.NONE, List.of(keeper), honest);
    mesh.pass(2_000);
    return keeper;
  }

  private void liarsTopUp(List<Integer> spokenFor, List<Integer> lacked) {
    News news =
        new News(List.of(News.Item.of(CLEAR)), List.of())
            .answering(
                List.of(
                    new ContestAnswer(PREFIX, Scope.OWN_LOG),
                    new ContestAnswer(PREFIX, Scope.HELD_LOGS, spokenFor, lacked)));
    liars.forEach(liar -> logs.append(liar, List.of(CLEAR), news, honest, honest));
  }

  private List<Machine> honestWitnesses() {
    return honest.stream().filter(world.witnessesOf(dead)::contains).toList();
  }

  private List<Machine> otherSeats() {
    return honest.stream().filter(it -> !world.witnessesOf(dead).contains(it)).toList();
  }
}
