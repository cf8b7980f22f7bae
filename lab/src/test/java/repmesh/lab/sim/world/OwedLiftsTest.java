package repmesh.lab.sim.world;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.sim.world.DirectedMesh.PROMISED_MILLIS;
import static repmesh.lab.sim.world.DirectedMesh.blocking;
import static repmesh.lab.sim.world.DirectedMesh.post;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.custody.Outcome;
import repmesh.core.decision.Quorums;
import repmesh.core.log.Header;
import repmesh.core.log.Kind;
import repmesh.core.log.Prefix;
import repmesh.core.wire.Message;
import repmesh.core.wire.Message.Stretch;

/** A block is cleared while some seats are away. They return as most of the others leave. */
class OwedLiftsTest {
  private static final Prefix PREFIX = Prefix.parse("192.0.2.0/24");
  private static final long OUTAGE_MILLIS = 720_000;

  private DirectedMesh mesh = DirectedMesh.of(11);

  /** Nobody lies. Of 11 seats, 0 and 1 stay, and are no more than can be liars. */
  @ParameterizedTest
  @CsvSource({"0, 5", "1, 6", "2, 5"})
  void thoseWhoReturnLiftThoughMostOfTheOthersHaveLeft(int firstToClear, int endOfThose) {
    blockAndLoseFiveSeats();
    acknowledge(mesh.seats(firstToClear, endOfThose), Kind.CLEAR);
    mesh.pass(OUTAGE_MILLIS);
    mesh.seats(2, 6).forEach(Machine::kill);

    mesh.start(mesh.seats(6, 11));
    mesh.pass(PROMISED_MILLIS);

    assertThat(blocking(mesh.seats(6, 11), PREFIX)).isEmpty();
    assertThat(mesh.seats(6, 11)).allMatch(DirectedMesh::isFresh);
  }

  /** Only the two that stay have its row, and the others cannot be sure of its clears. */
  @Test
  void aBlockThatBeganAndWasLiftedMeanwhileKeepsNobodyStale() {
    mesh.start(mesh.seats(0, 11));
    mesh.pass(20_000);
    mesh.seats(6, 11).forEach(Machine::kill);
    mesh.pass(5_000);
    acknowledge(mesh.seats(2, 6), Kind.ATTACK);
    acknowledge(mesh.seats(1, 4), Kind.CLEAR);
    mesh.pass(OUTAGE_MILLIS);
    mesh.seats(2, 6).forEach(Machine::kill);

    mesh.start(mesh.seats(6, 11));
    mesh.pass(PROMISED_MILLIS);

    assertThat(blocking(mesh.seats(6, 11), PREFIX)).isEmpty();
    assertThat(mesh.seats(6, 11)).allMatch(DirectedMesh::isFresh);
  }

  /** Seats 0 and 1 lie. Their stamps would be the same if they had dated their clears back. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void clearsThatNeedTheLiarsLiftNothingHoweverLongTheyLed(int endOfThoseWhoClear) {
    blockAndLoseFiveSeats();
    acknowledge(mesh.seats(0, endOfThoseWhoClear), Kind.CLEAR);
    mesh.pass(60_000);

    accuseAgainAndReturnToLiarsWhoHideThat();

    assertThat(blocking(mesh.seats(6, 11), PREFIX)).hasSize(5).noneMatch(DirectedMesh::isFresh);
  }

  /** The others see the same if nobody has accused, and the six stop 5 s after the clears. */
  @Test
  void norDoHonestClearsThatWereOutdoneBeforeTheirLiftWasOwed() {
    blockAndLoseFiveSeats();
    acknowledge(mesh.seats(2, 6), Kind.CLEAR);

    accuseAgainAndReturnToLiarsWhoHideThat();

    assertThat(blocking(mesh.seats(6, 11), PREFIX)).hasSize(5).noneMatch(DirectedMesh::isFresh);
  }

  @Test
  void norDoesAnOwedLiftCarryATopUpAgainstALaterBlock() {
    blockAndLoseFiveSeats();
    acknowledge(mesh.seats(2, 6), Kind.CLEAR);
    mesh.pass(20_000);
    acknowledge(mesh.seats(2, 6), Kind.ATTACK);
    acknowledge(mesh.seats(0, 3), Kind.CLEAR);
    mesh.pass(20_000);

    accuseAgainAndReturnToLiarsWhoHideThat();

    assertThat(blocking(mesh.seats(6, 11), PREFIX)).hasSize(5).noneMatch(DirectedMesh::isFresh);
  }

  @Test
  void aNewBlockThatLiarsHideAfterAnOwedLiftComesWithOneHolder() {
    blockAndLoseFiveSeats();
    acknowledge(mesh.seats(2, 6), Kind.CLEAR);
    mesh.pass(20_000);
    accuseAgainAndReturnToLiarsWhoHideThat();

    mesh.start(mesh.seats(5, 6));
    mesh.pass(PROMISED_MILLIS);

    assertThat(blocking(mesh.seats(5, 11), PREFIX)).hasSize(6).allMatch(DirectedMesh::isFresh);
  }

  /**
   * Seat 6 alone of those who return holds the last block, whose true lift they all withhold. The
   * others get none of its accusations, and take it once the two liars attest it too. If they had
   * an earlier block, their recount has lifted that.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBlockThatIsAdoptedAfterTheRecountIsNotFreshWhileItsLiftIsWithheld(boolean liftsFirst) {
    mesh.start(mesh.seats(0, 11));
    mesh.pass(20_000);
    if (liftsFirst) {
      acknowledge(mesh.seats(6, 10), Kind.ATTACK);
      mesh.pass(PROMISED_MILLIS);
    }
    mesh.seats(7, 11).forEach(Machine::kill);
    mesh.pass(5_000);
    if (liftsFirst) {
      acknowledge(mesh.seats(1, 6), Kind.CLEAR);
      mesh.pass(20_000);
    }
    long blockedMillis = mesh.meshMillis();
    acknowledge(mesh.seats(2, 6), Kind.ATTACK);
    post(mesh.seats(6, 7), Kind.CLEAR, PREFIX, 100);
    mesh.pass(1_000);
    mesh.world().machine(6).kill();
    acknowledge(mesh.seats(0, 2), Kind.CLEAR);
    mesh.pass(OUTAGE_MILLIS);
    assertThat(blocking(mesh.seats(0, 6), PREFIX)).as("set-up").isEmpty();
    mesh.seats(2, 6).forEach(Machine::kill);
    Predicate<Header> isLate =
        page -> page.reporter() >= 2 && page.reporter() < 6 && page.stampMillis() >= blockedMillis;
    List<Machine> holders = seats(0, 1, 6);
    holders.forEach(it -> it.tamper((_, message) -> without(isLate, message)));
    mesh.start(mesh.seats(6, 11));
    mesh.pass(2 * PROMISED_MILLIS);
    assertThat(blocking(mesh.seats(7, 11), PREFIX)).as("set-up").isEmpty();

    for (Machine liar : mesh.seats(0, 2)) {
      liar.tamper((_, message) ->
          message instanceof Message.Changes it
              ? DirectedMesh.attesting(it, PREFIX, blockedMillis)
              : without(isLate, message));
    }
    mesh.pass(PROMISED_MILLIS);

    assertThat(blocking(mesh.seats(7, 11), PREFIX)).hasSize(4).noneMatch(DirectedMesh::isFresh);
    holders.forEach(it -> it.tamper((_, message) -> message));
    mesh.start(mesh.seats(2, 6));
    mesh.pass(PROMISED_MILLIS);
    assertThat(blocking(mesh.seats(2, 11), PREFIX)).isEmpty();
    assertThat(mesh.seats(2, 11)).allMatch(DirectedMesh::isFresh);
  }

  /** Of 33 seats six lie, and stay away. With the one that accuses again they would be a quorum. */
  @Test
  void liarsWhoStayAwayFromALargerMeshHoldUpNoLiftThatWasOwed() {
    mesh = DirectedMesh.started(33);
    acknowledge(mesh.seats(26, 33), Kind.ATTACK);
    mesh.pass(15_000);
    mesh.seats(20, 33).forEach(Machine::kill);
    mesh.seats(0, 6).forEach(SteeredRecountTest::writeNothing);
    mesh.pass(40_000);
    acknowledge(mesh.seats(6, 19), Kind.CLEAR);
    mesh.pass(PROMISED_MILLIS);
    acknowledge(mesh.seats(19, 20), Kind.ATTACK);
    assertThat(blocking(mesh.seats(6, 20), PREFIX)).as("set-up").hasSize(14);
    killAll();
    mesh.pass(OUTAGE_MILLIS);

    mesh.start(mesh.seats(6, 33));
    mesh.pass(2 * PROMISED_MILLIS);

    assertThat(blocking(mesh.seats(6, 33), PREFIX)).isEmpty();
    assertThat(mesh.seats(6, 33)).allMatch(DirectedMesh::isFresh);
  }

  /** Of 35 seats, those six and the one that accuses again are 20%. No node finds that a quorum. */
  @Test
  void norOneThatTheyCouldNotHaveOutdone() {
    mesh = DirectedMesh.started(35);
    acknowledge(mesh.seats(27, 35), Kind.ATTACK);
    mesh.pass(15_000);
    mesh.seats(18, 35).forEach(Machine::kill);
    mesh.seats(0, 6).forEach(SteeredRecountTest::writeNothing);
    mesh.pass(40_000);
    acknowledge(mesh.seats(6, 14), Kind.CLEAR);
    acknowledge(mesh.seats(14, 15), Kind.ATTACK);
    assertThat(blocking(mesh.seats(6, 18), PREFIX)).as("set-up").hasSize(12);
    killAll();
    mesh.pass(OUTAGE_MILLIS);

    mesh.start(mesh.seats(6, 35));
    mesh.pass(2 * PROMISED_MILLIS);

    assertThat(blocking(mesh.seats(6, 35), PREFIX)).isEmpty();
    assertThat(mesh.seats(6, 35)).allMatch(DirectedMesh::isFresh);
  }

  /** Of 33 seats, the six that stay away are honest, and their seals have reached only liars. */
  @Test
  void butSixAbsentSeatsMayHaveRenewedTheBlock() {
    mesh = DirectedMesh.started(33);
    List<Machine> absent = seats(0, 1, 2, 3, 8, 9);
    List<Machine> liars = seats(10, 11, 16, 17, 18, 19);
    List<Machine> others = seats(4, 5, 6, 7, 12);
    List<Machine> honest = new ArrayList<>(mesh.seats(0, 33));
    honest.removeAll(absent);
    honest.removeAll(liars);
    acknowledge(mesh.seats(20, 27), Kind.ATTACK);
    mesh.pass(15_000);
    honest.stream().filter(it -> !others.contains(it)).forEach(Machine::kill);
    liars.forEach(SteeredRecountTest::writeNothing);
    mesh.pass(40_000);
    acknowledge(others.subList(0, 1), Kind.CLEAR);
    acknowledge(others.subList(1, 2), Kind.ATTACK);
    IntPredicate isAbsent = log -> absent.contains(mesh.world().machine(log));
    liars.forEach(
        it -> it.tamper((_, message) -> FreshButWrongTest.withoutNewsOf(isAbsent, message)));
    for (Machine author : absent) {
      author.tamper((to, message) ->
          !others.contains(to)
              ? message
              : switch (message) {
                case Message.Seal _, Message.Keep _ -> null;
                default -> FreshButWrongTest.withoutNewsOf(isAbsent, message);
              });
    }
    acknowledge(absent, Kind.ATTACK);
    acknowledge(liars, Kind.CLEAR);
    killAll();
    mesh.pass(OUTAGE_MILLIS);
    hide(liars, page -> isAbsent.test(page.reporter()));

    liars.forEach(Machine::start);
    mesh.start(honest);
    mesh.pass(2 * PROMISED_MILLIS);

    assertThat(blocking(honest, PREFIX)).hasSameSizeAs(honest);
  }

  private List<Machine> seats(int... numbers) {
    return IntStream.of(numbers).mapToObj(mesh.world()::machine).toList();
  }

  private void blockAndLoseFiveSeats() {
    mesh.start(mesh.seats(0, 11));
    mesh.pass(20_000);
    acknowledge(mesh.seats(6, 10), Kind.ATTACK);
    mesh.pass(PROMISED_MILLIS);
    mesh.seats(6, 11).forEach(Machine::kill);
    mesh.pass(5_000);
  }

  private void accuseAgainAndReturnToLiarsWhoHideThat() {
    long hiddenMillis = mesh.meshMillis();
    acknowledge(mesh.seats(2, 6), Kind.ATTACK);
    killAll();
    mesh.pass(OUTAGE_MILLIS);
    hide(mesh.seats(0, 2), page -> page.reporter() >= 2 && page.stampMillis() >= hiddenMillis);
    mesh.seats(0, 2).forEach(Machine::start);
    mesh.start(mesh.seats(6, 11));
    mesh.pass(2 * PROMISED_MILLIS);
  }

  private static Message without(Predicate<Header> isLeftOut, Message message) {
    return switch (message) {
      case Stretch it ->
          new Stretch(
              it.request(),
              it.pages().stream().filter(page -> !isLeftOut.test(page.header())).toList());
      case Message.Fetched it ->
          it.with(it.pages().stream().filter(page -> !isLeftOut.test(page.header())).toList());
      default -> message;
    };
  }

  private static void hide(List<Machine> liars, Predicate<Header> isHidden) {
    for (Machine liar : liars) {
      liar.tamper((_, message) ->
          switch (message) {
            case Stretch it ->
                new Stretch(
                    it.request(),
                    it.pages().stream().filter(page -> !isHidden.test(page.header())).toList());
            case Message.Fetched _, Message.Inventory _ -> null;
            case Message.Changes it ->
                new Message.Changes(it.request(), it.next(), Quorums.encode(List.of(), 0), 0, 0);
            default -> message;
          });
    }
  }

  private void acknowledge(List<Machine> reporters, Kind kind) {
    List<Outcome> outcomes = post(reporters, kind, PREFIX, 100);
    mesh.pass(5_000);
    assertThat(outcomes).hasSameSizeAs(reporters).allMatch(Outcome.Acknowledged.class::isInstance);
  }

  private void killAll() {
    mesh.world().members().stream().filter(Machine::isUp).forEach(Machine::kill);
  }
}
