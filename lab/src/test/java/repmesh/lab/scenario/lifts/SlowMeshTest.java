package repmesh.lab.scenario.lifts;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.isFresh;
import static repmesh.lab.scenario.ScriptedMesh.pageOfEntry;
import static repmesh.lab.scenario.ScriptedMesh.wipe;
import static repmesh.lab.scenario.Tampering.behave;
import static repmesh.lab.scenario.Tampering.withhold;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.decision.state.State;
import repmesh.core.log.Page;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.Outcome;
import repmesh.core.roster.Rules;
import repmesh.core.wire.MessageType;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.scenario.StolenLog;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.SimulatedNetwork.Way;
import repmesh.lab.sim.world.Timeline;

/**
 * The promises on slow links, and with seats that are paused. Of 26 seats, five can lie, and a
 * quorum takes six.
 */
class SlowMeshTest {
  private static final int SEATS = 26;
  private static final Prefix ATTACKER = Prefix.parse("198.51.100.0/24");
  private static final Entry ACCUSATION = new Entry(Kind.ATTACK, ATTACKER, Category.SCAN, 100);
  private static final Entry CLEAR = new Entry(Kind.CLEAR, ATTACKER, Category.SCAN, 100);
  private static final Entry OTHER =
      new Entry(Kind.ATTACK, Prefix.parse("203.0.113.7/32"), Category.SCAN, 10);

  private ScriptedMesh mesh = ScriptedMesh.of(SEATS);

  @ParameterizedTest
  @ValueSource(ints = {1700, 2000})
  void toppedUpClearsLiftNothingWhileTheAccusersArePaused(int pauseMillis) {
    start(Rules.DEFAULT, 30);
    blockThenClearOnceThenAccuseAgain();
    acknowledged(liars().subList(1, 5), CLEAR);
    Page last = takeOver(liars().getFirst());
    acknowledged(accusers(), OTHER);

    accusers().forEach(SimulatedMachine::pause);
    show(last, mesh.seats(0, 21));
    int awakeMillis = 250;
    Timeline timeline = mesh.world().timeline();
    timeline.after(pauseMillis, () -> accusers().forEach(SimulatedMachine::resume));
    timeline.after(pauseMillis + awakeMillis, () -> accusers().forEach(SimulatedMachine::pause));
    timeline.after(
        2L * pauseMillis + awakeMillis, () -> accusers().forEach(SimulatedMachine::resume));

    assertNoLift();
  }

  /** The accusers have no fault. They write on for seconds before the last clear reaches them. */
  @ParameterizedTest
  @CsvSource({"20, 0", "20, 700", "6, 700"})
  void norWhileTheAccusersAreSlowToHearThem(int firstToHear, int slowerMillis) {
    start(Rules.DEFAULT, 30);
    blockThenClearOnceThenAccuseAgain();
    acknowledged(liars().subList(1, 5), CLEAR);
    Page last = takeOver(liars().getFirst());
    slowDown(slowerMillis);

    show(last, mesh.seats(firstToHear, 21));
    mesh.after(9_000, () -> show(last, mesh.seats(0, firstToHear)));

    assertNoLift();
  }

  @Test
  void norAfterAnEarlierLiftAndARestartOfTheAccusers() {
    start(Rules.DEFAULT, 30);
    blockThenClearOnceThenAccuseAgain();
    acknowledged(liars(), CLEAR);
    mesh.pass(10_000);
    acknowledged(mesh.seats(7, 13), CLEAR);
    mesh.pass(Rules.DEFAULT.memoryMillis() + 10_000);
    accusers().forEach(SimulatedMachine::kill);
    accusers().forEach(SimulatedMachine::start);
    mesh.pass(20_000);

    topUpAtOneNodeFirst();

    assertNoLift();
  }

  @Test
  void norIfTheAccusersDieBeforeAnOlderClearHasReachedThem() {
    start(Rules.DEFAULT, 60);
    acknowledged(mesh.seats(0, 21), ACCUSATION);
    mesh.pass(10_000);
    List<Page> clears = liars().stream().map(this::takeOver).toList();
    slowDown(150);
    SimulatedMachine clearer = mesh.seat(6);
    acknowledged(List.of(clearer), OTHER);
    Runnable heal = mesh.cut(List.of(clearer), Way.OUT);
    post(List.of(clearer), CLEAR);
    mesh.pass(1_000);
    acknowledged(accusers(), ACCUSATION);

    accusers().forEach(SimulatedMachine::kill);
    heal.run();
    clears.forEach(page -> show(page, mesh.seats(6, 21)));

    assertNoLift();
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 700})
  void aNodeThatOwesALiftForTenSecondsIsNotFresh(int slowerMillis) {
    start(Rules.DEFAULT, 60);
    slowDown(slowerMillis);
    acknowledged(mesh.seats(0, 12), ACCUSATION);
    mesh.pass(20_000);

    acknowledged(mesh.seats(6, 17), CLEAR);
    mesh.seats(0, 6).forEach(SimulatedMachine::pause);

    assertThat(millisUntilFreshNodes(false)).as("ms until no fresh node blocks").isLessThan(10_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {400})
  void aLiftComesWithinTenSecondsInASlowMeshWithSeatsAway(int slowerMillis) {
    start(Rules.DEFAULT, 60);
    slowDown(slowerMillis);
    acknowledged(mesh.seats(0, 12), ACCUSATION);
    mesh.pass(20_000);

    acknowledged(mesh.seats(6, 17), CLEAR);
    mesh.seats(0, 6).forEach(SimulatedMachine::pause);
    mesh.pass(10_000);

    assertThat(mesh.seats(6, SEATS)).noneMatch(SlowMeshTest::blocks);
  }

  @Test
  void sixClearsThatThePausedSeatsCouldOutdoLiftOrMarkTheBlockInTenSeconds() {
    start(Rules.DEFAULT, 60);
    slowDown(300);
    acknowledged(mesh.seats(0, 12), ACCUSATION);
    mesh.pass(20_000);

    acknowledged(mesh.seats(6, 12), CLEAR);
    mesh.seats(0, 6).forEach(SimulatedMachine::pause);
    mesh.pass(10_000);

    assertThat(mesh.seats(6, SEATS))
        .filteredOn(it -> isFresh(it) && !it.core().isInDoubt(ATTACKER))
        .noneMatch(SlowMeshTest::blocks);
  }

  @Test
  void aNodeThatStartsWhileALiftWaitsIsNotFreshOnItsPeersWord() {
    start(Rules.DEFAULT, 60);
    slowDown(300);
    acknowledged(mesh.seats(0, 12), ACCUSATION);
    mesh.pass(20_000);
    SimulatedMachine starting = mesh.seat(20);
    starting.kill();

    acknowledged(mesh.seats(6, 17), CLEAR);
    mesh.seats(0, 6).forEach(SimulatedMachine::pause);
    mesh.pass(4_000);
    starting.start();
    mesh.pass(6_000);

    assertThat(mesh.await(() -> isFresh(starting), 30_000)).isTrue();
    assertThat(blocks(starting)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100, 200})
  void aLiftComesWithinTenSecondsOfACutThatLeavesSeatsUnableToWrite(int slowerMillis) {
    start(Rules.DEFAULT, 60);
    slowDown(slowerMillis);
    acknowledged(mesh.seats(0, 12), ACCUSATION);
    mesh.pass(20_000);
    Runnable heal = mesh.cut(mesh.seats(0, 13));
    mesh.pass(34_000);
    mesh.seats(0, 7).forEach(it -> it.disk().setFull(true));
    mesh.pass(1_000);

    heal.run();
    post(mesh.seats(14, 20), CLEAR);
    mesh.pass(10_000);

    assertThat(mesh.members()).noneMatch(SlowMeshTest::blocks);
  }

  /** The pause alone is too short to make the node stale. */
  @Test
  void aPauseAndTheWaitOfALiftDoNotAddUp() {
    start(Rules.DEFAULT, 60);
    acknowledged(mesh.seats(0, 12), ACCUSATION);
    mesh.pass(4_000);
    acknowledged(mesh.seats(12, 18), CLEAR);
    mesh.pass(10_000);
    acknowledged(mesh.seats(0, 12), ACCUSATION);
    mesh.pass(4_000);

    acknowledged(mesh.seats(12, 18), CLEAR);
    mesh.pass(5_000);

    SimulatedMachine paused = mesh.seat(20);
    paused.pause();
    mesh.pass(6_000);

    assertThat(isFresh(paused) && blocks(paused))
        .as("its first answer is fresh, and blocks")
        .isFalse();
  }

  @Test
  void aNodeThatOwesABlockForTenSecondsIsNotFresh() {
    start(Rules.DEFAULT, 60);
    slowDown(600);
    acknowledged(mesh.seats(0, 1), ACCUSATION);
    mesh.pass(20_000);

    post(mesh.seats(6, 11), ACCUSATION);
    mesh.pass(600);
    mesh.seat(0).pause();
    BooleanSupplier allHaveTheOtherFive =
        () ->
            mesh.seats(6, SEATS).stream()
                .allMatch(it -> it.core().decide(ATTACKER).support() > 0.19);
    assertThat(mesh.await(allHaveTheOtherFive, 10_000)).isTrue();
    mesh.after(5_000, () -> mesh.seats(16, 21).forEach(SimulatedMachine::pause));

    assertThat(millisUntilFreshNodes(true)).as("ms until all fresh nodes block").isLessThan(10_000);
  }

  /** The wait ends so near the limit that any one of these runs could pass by luck. */
  @Test
  void aWaitForPausedAccusersMakesNoHealthyNodeStale() {
    IntStream.of(500, 600, 575, 550, 525).forEach(this::assertFreshWhileAccusersArePaused);
  }

  private void assertFreshWhileAccusersArePaused(int slowerMillis) {
    start(Rules.DEFAULT, 60);
    blockThenClearOnceThenAccuseAgain();
    slowDown(500);

    acknowledged(liars(), CLEAR);
    accusers().forEach(SimulatedMachine::pause);
    mesh.world().network().setSlower(slowerMillis);

    assertFreshThroughout(mesh.seats(6, 21));
    assertThat(mesh.seats(6, 21)).allMatch(SlowMeshTest::blocks);
  }

  @ParameterizedTest
  @ValueSource(ints = {150, 400})
  void aSeatWhoseDiskIsFullMakesNoHealthyNodeStale(int slowerMillis) {
    start(Rules.DEFAULT, 60);
    slowDown(slowerMillis);
    acknowledged(mesh.seats(0, 1), OTHER);

    mesh.seat(0).disk().setFull(true);
    post(mesh.seats(6, 11), ACCUSATION);

    assertFreshThroughout(mesh.seats(1, SEATS));
  }

  private void assertFreshThroughout(List<SimulatedMachine> nodes) {
    BooleanSupplier anyIsStale = () -> !nodes.stream().allMatch(SimulatedMachine::saysFresh);
    assertThat(mesh.await(anyIsStale, 20_000)).as("one is stale").isFalse();
  }

  @Test
  void toppedUpClearsMakeNoHealthyNodeStale() {
    start(Rules.DEFAULT, 60);
    blockThenClearOnceThenAccuseAgain();
    slowDown(500);

    acknowledged(liars(), CLEAR);
    accusers().forEach(SimulatedMachine::pause);
    liars().subList(1, 5).forEach(SimulatedMachine::pause);

    BooleanSupplier anyIsStale =
        () -> !mesh.seats(6, 21).stream().allMatch(SimulatedMachine::saysFresh);
    assertThat(mesh.await(anyIsStale, 15_000)).as("one is stale").isFalse();
  }

  @Test
  void aWipedNodeThatLacksItsLocalBlocksIsNotFresh() {
    start(Rules.DEFAULT, 60);
    SimulatedMachine node = mesh.seat(0);
    acknowledged(List.of(node), ACCUSATION);
    mesh.pass(10_000);
    node.kill();
    node.disk().damage(1);
    withhold(node, MessageType.ASK_REFILL, MessageType.ASK_PROOF);

    node.start();
    mesh.pass(15_000);

    assertThat(isFresh(node) && node.core().decide(ATTACKER).state() != State.LOCAL).isFalse();
    behave(node);
    mesh.pass(10_000);
    assertThat(isFresh(node)).isTrue();
    assertThat(node.core().decide(ATTACKER).state()).isEqualTo(State.LOCAL);
  }

  @Test
  void norIsOneWhoseDiskLacksOnlyItsLastPage() {
    start(Rules.DEFAULT, 60);
    SimulatedMachine node = mesh.seat(0);
    acknowledged(List.of(node), OTHER);
    Runnable putBack = node.disk().backUp();
    acknowledged(List.of(node), ACCUSATION);
    node.kill();
    putBack.run();
    withhold(node, MessageType.ASK_REFILL, MessageType.ASK_PROOF, MessageType.ASK_END);

    node.start();
    mesh.await(() -> isFresh(node), 15_000);

    assertThat(isFresh(node) && node.core().decide(ATTACKER).state() != State.LOCAL).isFalse();
    behave(node);
    mesh.pass(10_000);
    assertThat(isFresh(node)).isTrue();
    assertThat(node.core().decide(ATTACKER).state()).isEqualTo(State.LOCAL);
  }

  @Test
  void theTailServesForALastPageThatIsLost() {
    start(Rules.DEFAULT, 60);
    SimulatedMachine node = mesh.seat(0);
    acknowledged(List.of(node), ACCUSATION);
    node.kill();
    node.disk().lose(node.number(), pageOfEntry(node, 1).number());
    withhold(node, MessageType.ASK_REFILL, MessageType.ASK_PROOF, MessageType.ASK_END);

    node.start();
    mesh.await(() -> isFresh(node), 15_000);

    assertThat(isFresh(node)).isTrue();
    assertThat(node.core().decide(ATTACKER).state()).isEqualTo(State.LOCAL);
  }

  /** Too few seats answer for it to find the end of its log, though most are in reach. */
  @Test
  void aWipedNodeThatHasItsPagesBackIsFreshBeforeItMayWrite() {
    start(Rules.DEFAULT, 60);
    SimulatedMachine node = mesh.seat(0);
    acknowledged(List.of(node), ACCUSATION);
    mesh.pass(10_000);
    mesh.seats(16, SEATS).forEach(SimulatedMachine::kill);
    mesh.pass(10_000);

    wipe(node);
    mesh.pass(30_000);

    assertThat(node.core().status().writable()).as("set-up").isFalse();
    assertThat(isFresh(node)).isTrue();
    assertThat(node.core().decide(ATTACKER).state()).isEqualTo(State.LOCAL);
  }

  @ParameterizedTest
  @CsvSource({"3600000, 16", "-3600000, 26"})
  void aNodeWhoseClockIsWrongIsNotFreshWithoutItsLocalBlocks(long errorMillis, int running) {
    start(Rules.DEFAULT, 60);
    SimulatedMachine node = mesh.seat(0);
    acknowledged(List.of(node), ACCUSATION);
    mesh.pass(10_000);
    node.kill();
    mesh.seats(running, SEATS).forEach(SimulatedMachine::kill);
    mesh.pass(10_000);
    node.setClockError(errorMillis);
    withhold(node, MessageType.ASK_END);

    node.start();
    mesh.await(() -> isFresh(node), 30_000);

    assertThat(isFresh(node)).isTrue();
    assertThat(node.core().decide(ATTACKER).state()).isEqualTo(State.LOCAL);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 250, 750})
  void clearsThatAllCameAfterTheLastAccusationLift(int offsetMillis) {
    start(Rules.DEFAULT, 10);
    acknowledged(mesh.seats(6, 12), ACCUSATION);
    mesh.pass(10_000);
    acknowledged(accusers(), ACCUSATION);
    mesh.pass(250);
    acknowledged(mesh.seats(12, 17), CLEAR);
    mesh.pass(20_000 + offsetMillis);

    acknowledged(mesh.seats(17, 18), CLEAR);
    mesh.pass(60_000);

    assertThat(mesh.members()).noneMatch(SlowMeshTest::blocks);
  }

  @Test
  void aHoldOutlastsAnOutageByAllTheVerdictsThatWereAcknowledged() {
    var rules = new Rules(0.21, 120_000, 3_600_000);
    start(rules, 60);
    acknowledged(mesh.seats(6, 12), ACCUSATION);
    mesh.pass(20_000);
    long accusedMillis = mesh.meshMillis();
    acknowledged(accusers(), ACCUSATION);
    mesh.pass(40_000);

    mesh.members().forEach(SimulatedMachine::kill);
    mesh.pass(rules.memoryMillis());
    mesh.members().forEach(SimulatedMachine::start);
    mesh.pass(30_000);

    assertThat(mesh.members()).allMatch(ScriptedMesh::isFresh);
    long dueMillis = accusedMillis + rules.lifeMillis() + rules.holdMillis();
    assertThat(dueMillis - mesh.seat(0).core().blocks().getFirst().untilMillis())
        .as("ms by which the hold is short")
        .isLessThan(3_000);
  }

  @Test
  void aNodeThatIsCutOffHoldsABlockByTheVerdictsFromBeforeItsCut() {
    start(new Rules(0.21, 120_000, 20_000), 60);
    acknowledged(mesh.seats(6, 12), ACCUSATION);
    mesh.pass(20_000);
    acknowledged(accusers(), ACCUSATION);
    mesh.pass(15_000);

    mesh.cut(mesh.seats(20, 21));
    mesh.pass(112_000);

    assertThat(mesh.seats(0, 20)).allMatch(SlowMeshTest::blocks);
    assertThat(mesh.seats(20, 21)).allMatch(SlowMeshTest::blocks);
  }

  @Test
  void aLocalDecisionOutlastsARestart() {
    start(Rules.DEFAULT, 60);
    SimulatedMachine node = mesh.seat(0);
    acknowledged(List.of(node), ACCUSATION);
    mesh.pass(10_000);
    assertThat(node.core().decide(ATTACKER).state()).isEqualTo(State.LOCAL);

    node.kill();
    node.start();
    mesh.pass(30_000);

    assertThat(node.core().hasWholeEvidence()).isTrue();
    assertThat(node.core().decide(ATTACKER).state()).isEqualTo(State.LOCAL);
  }

  /** The one honest clear is older than the six accusations, so no quorum with it can win. */
  private void blockThenClearOnceThenAccuseAgain() {
    acknowledged(mesh.seats(0, 21), ACCUSATION);
    mesh.pass(10_000);
    acknowledged(mesh.seats(6, 7), CLEAR);
    mesh.pass(10_000);
    acknowledged(accusers(), ACCUSATION);
    mesh.pass(10_000);
  }

  private void topUpAtOneNodeFirst() {
    blockThenClearOnceThenAccuseAgain();
    acknowledged(liars().subList(1, 5), CLEAR);
    Page last = takeOver(liars().getFirst());
    slowDown(700);
    show(last, mesh.seats(20, 21));
    mesh.after(9_000, () -> show(last, mesh.seats(0, 20)));
  }

  private void assertNoLift() {
    long liftedMillis = 0;
    for (int step = 0; step < 1_000; step++) {
      mesh.pass(20);
      boolean isLifted =
          mesh.seats(0, 21).stream().anyMatch(it -> it.isRunning() && isFresh(it) && !blocks(it));
      liftedMillis += isLifted ? 20 : 0;
    }
    assertThat(liftedMillis).as("ms for which a fresh honest node had lifted").isZero();
    assertThat(mesh.seats(6, 21))
        .as("the clears have been heard")
        .allMatch(it -> it.core().decide(ATTACKER).clear() > 0.21);
  }

  /** When the last node that says fresh has come to block, or not to. */
  private long millisUntilFreshNodes(boolean block) {
    long lateMillis = 0;
    for (int step = 0; step < 600; step++) {
      boolean isLate =
          mesh.members().stream()
              .anyMatch(it -> it.isRunning() && isFresh(it) && blocks(it) != block);
      lateMillis = isLate ? 50L * step : lateMillis;
      mesh.pass(50);
    }
    assertThat(mesh.members().stream().filter(SimulatedMachine::isRunning))
        .as("in the end all are fresh, and right")
        .allMatch(it -> isFresh(it) && blocks(it) == block);
    return lateMillis;
  }

  private void start(Rules rules, int delayMillis) {
    mesh = ScriptedMesh.of(SEATS, 4, rules, ScriptedMesh.physics(delayMillis, 5, 5, 20), 1);
    mesh.members().forEach(SimulatedMachine::start);
    mesh.pass(20_000);
    mesh.await(() -> mesh.members().stream().allMatch(it -> isFresh(it)), 60_000);
    assertThat(mesh.members()).allMatch(ScriptedMesh::isFresh);
    mesh.pass(10_000);
  }

  private void slowDown(int millis) {
    mesh.world().network().setSlower(millis);
    mesh.pass(20_000);
  }

  private List<SimulatedMachine> accusers() {
    return mesh.seats(0, 6);
  }

  private List<SimulatedMachine> liars() {
    return mesh.seats(21, SEATS);
  }

  private void acknowledged(List<SimulatedMachine> sensors, Entry verdict) {
    var outcomes = new ArrayList<Outcome>();
    sensors.forEach(it -> it.ask(node -> node.post(List.of(verdict), null, outcomes::add)));
    mesh.await(() -> outcomes.size() == sensors.size(), 6_000);
    assertThat(outcomes).hasSameSizeAs(sensors).allMatch(Outcome.Acknowledged.class::isInstance);
  }

  private static void post(List<SimulatedMachine> sensors, Entry verdict) {
    sensors.forEach(it -> it.ask(node -> node.post(List.of(verdict), null, _ -> {})));
  }

  /** The liar stops its node, and later signs a page with its clear by hand. */
  private Page takeOver(SimulatedMachine liar) {
    liar.pause();
    mesh.pass(8_000);
    return StolenLog.atItsEnd(mesh, liar).sign(CLEAR);
  }

  private static boolean blocks(SimulatedMachine machine) {
    return machine.core().blocks().stream().anyMatch(block -> block.prefix().equals(ATTACKER));
  }

  private void show(Page page, List<SimulatedMachine> nodes) {
    StolenLog.show(mesh.seat(page.reporter()), nodes, page);
  }
}
