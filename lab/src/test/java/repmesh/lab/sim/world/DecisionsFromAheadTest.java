package repmesh.lab.sim.world;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.evidence.Stance.NEVER;
import static repmesh.lab.sim.world.DirectedMesh.PROMISED_MILLIS;
import static repmesh.lab.sim.world.DirectedMesh.blocking;
import static repmesh.lab.sim.world.DirectedMesh.post;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import repmesh.core.custody.Outcome;
import repmesh.core.decision.Quorums;
import repmesh.core.log.Header;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Prefix;
import repmesh.core.log.WentBack;
import repmesh.core.quorum.Rules;
import repmesh.core.wire.Message;
import repmesh.core.wire.Message.Changes;
import repmesh.core.wire.Message.Hold;
import repmesh.testing.KnownBug;

/** Twelve seats decide a year ahead. Nine are put back from older disks, and the time with them. */
class DecisionsFromAheadTest {
  private static final Prefix PREFIX = Prefix.parse("192.0.2.0/24");
  private static final long YEAR_MILLIS = 365 * 86_400_000L;

  private final DirectedMesh mesh = DirectedMesh.started(16);
  private final List<Machine> all = mesh.seats(0, 16);

  @Test
  void aBlockThatWasLiftedThenDoesNotComeBack() {
    blockAndLiftAheadAndGoBack(YEAR_MILLIS);
    start(mesh.seats(0, 3), 0);

    assertThat(all).allMatch(DirectedMesh::isFresh);
    assertThat(blocking(all, PREFIX)).isEmpty();
  }

  /**
   * Two are down until that time has come, so their rows are not ahead. Three liars second them.
   */
  @Test
  void norDoesTheLiftEndALaterBlock() {
    blockAgainWithoutTwo(250_000);
    secondTheLift();
    start(mesh.seats(0, 2), 0);
    mesh.pass(30_000);

    assertThat(DirectedMesh.freshWithout(mesh.seats(0, 13), PREFIX)).isEmpty();
    assertThat(mesh.seats(0, 13)).allMatch(DirectedMesh::isFresh);
  }

  /** Their last stamps are then so recent that they read their disks before they ask anyone. */
  @Test
  void norIfTheyReturnJustAfterThatTime() {
    blockAgainWithoutTwo(180_000);
    secondTheLift();
    start(mesh.seats(0, 2), 0);
    mesh.pass(30_000);

    assertThat(blocking(mesh.seats(0, 13), PREFIX)).hasSize(13);
  }

  /** The two never set their own logs back, though their clears are of the time that was ahead. */
  @Test
  void norDoTheirOwnClearsIfLiarsTopThemUp() {
    blockAgainWithoutTwo(250_000);
    post(mesh.seats(13, 16), Kind.CLEAR, PREFIX, 100);
    start(mesh.seats(0, 2), 0);
    mesh.pass(30_000);

    assertThat(DirectedMesh.freshWithout(mesh.seats(0, 13), PREFIX)).isEmpty();
  }

  /** A quarter of the seats, so their clears need no liars. */
  @Test
  void norDoTheClearsOfFourThatReturnSoLate() {
    goBackWithoutFour();
    blockAgainUntilTheFourReturn();
  }

  /** Only the four hold the pages that are ahead. The others have just their last seals. */
  @Test
  void norIfTooFewLogsWereSetBack() {
    blockAndLiftAheadAndGoBack(200_000, 4);
    blockAgainUntilTheFourReturn();
  }

  /**
   * Three of the eight are liars who keep quiet. Liars of any weight can be as many as the rest.
   */
  @Test
  @KnownBug("G3-few")
  void norIfOnlyFiveSeatsKnowThatTheTimeWentBack() {
    for (Machine liar : mesh.seats(9, 12)) {
      liar.tamper((_, message) ->
          message instanceof Message.Papers it && !it.wentBack().isEmpty() ? null : message);
    }
    blockAndLiftAheadAndGoBack(200_000, 4);
    post(mesh.seats(12, 16), Kind.ATTACK, PREFIX, 100);
    mesh.pass(250_000);
    start(mesh.seats(0, 4), 0);
    mesh.pass(30_000);

    assertThat(blocking(mesh.seats(0, 9), PREFIX)).hasSize(9);
  }

  /** The eight that said so cannot write until the four are back. Nobody has forked by then. */
  @Test
  void norAfterARestartOfThoseWhoKnow() {
    Prefix other = Prefix.parse("198.51.100.0/24");
    blockAndLiftAheadAndGoBack(200_000, 4);
    post(mesh.seats(12, 16), Kind.ATTACK, PREFIX, 100);
    mesh.pass(250_000);
    mesh.seats(4, 16).forEach(Machine::kill);
    start(all, 0);
    assertThat(blocking(all, PREFIX)).isEqualTo(all);

    List<Outcome> outcomes = post(mesh.seats(2, 6), Kind.ATTACK, other, 100);
    mesh.pass(PROMISED_MILLIS);

    assertThat(outcomes).hasSize(4).allMatch(Outcome.Acknowledged.class::isInstance);
    assertThat(blocking(all, other)).isEqualTo(all);
  }

  /** The pages of the four would otherwise seem to know of nine of the later set-backs. */
  @Test
  void norIfKeysThatAreRetiredHadGoneBackBefore() {
    World world = mesh.world();
    List<Machine> former = world.addSeats(Collections.nCopies(9, 0), YEAR_MILLIS);
    former.forEach(world::retire);
    all.getFirst().call(node -> node.enrol(world.roster(), _ -> {}));
    mesh.pass(2_000);
    for (Machine each : former) {
      WentBack word =
          WentBack.sign(
              each.number(), mesh.meshMillis(), world.roster().roster().meshId(), each.signer());
      DirectedMesh.send(all.getLast(), all.getFirst(), new Message.Papers(word));
    }
    mesh.pass(5_000);

    goBackWithoutFour();
    blockAgainUntilTheFourReturn();
  }

  /** The eight that set their logs back have said once before that the time went back. */
  @Test
  @KnownBug("LA3")
  void norIfTheSameKeysHadSaidSoBefore() {
    for (Machine each : mesh.seats(4, 12)) {
      WentBack word =
          WentBack.sign(
              each.number(),
              mesh.meshMillis(),
              mesh.world().roster().roster().meshId(),
              each.signer());
      DirectedMesh.send(each, all.getFirst(), new Message.Papers(word));
    }
    mesh.pass(5_000);

    goBackWithoutFour();
    post(mesh.seats(4, 16), Kind.ATTACK, PREFIX, 100);
    mesh.pass(250_000);
    assertThat(blocking(mesh.seats(4, 16), PREFIX)).as("set-up").hasSize(12);
    start(mesh.seats(0, 4), 0);
    mesh.pass(30_000);

    assertThat(DirectedMesh.freshWithout(all, PREFIX)).isEmpty();
  }

  /** Five can hold under 20% of the credibility, and can date their word as they like. */
  @Test
  void fiveSeatsCannotVoidTheVerdictsOfTheRest() {
    long beforeMillis = mesh.meshMillis();
    mesh.pass(15_000);
    post(mesh.seats(0, 3), Kind.ATTACK, PREFIX, 100);
    mesh.pass(2_000);
    for (Machine liar : mesh.seats(11, 16)) {
      WentBack word =
          WentBack.sign(
              liar.number(), beforeMillis, mesh.world().roster().roster().meshId(), liar.signer());
      DirectedMesh.send(liar, all.getFirst(), new Message.Papers(word));
    }
    mesh.pass(2_000);
    all.forEach(Machine::kill);
    mesh.start(all);

    post(mesh.seats(3, 4), Kind.ATTACK, PREFIX, 100);
    mesh.pass(PROMISED_MILLIS);

    assertThat(blocking(all, PREFIX)).isEqualTo(all);
  }

  private void goBackWithoutFour() {
    blockAndLiftAheadAndGoBack(200_000, 5);
    start(mesh.seats(4, 5), 0);
  }

  private void blockAgainUntilTheFourReturn() {
    post(mesh.seats(4, 16), Kind.ATTACK, PREFIX, 100);
    mesh.pass(250_000);
    assertThat(blocking(mesh.seats(4, 16), PREFIX)).as("set-up").hasSize(12);
    start(mesh.seats(0, 4), 0);
    mesh.pass(30_000);

    assertThat(blocking(all, PREFIX)).isEqualTo(all);
    assertThat(all).allMatch(DirectedMesh::isFresh);
  }

  /** They hear of the set-backs only from those who are to hold their drafts. */
  @Test
  void whatSeatsPostAsTheyReturnStillCounts() {
    Prefix other = Prefix.parse("198.51.100.0/24");
    goBackWithoutFour();
    mesh.pass(250_000);
    List<Machine> late = mesh.seats(0, 4);
    var haveDrafted = new HashSet<Machine>();
    for (Machine each : all) {
      each.tamper((to, message) -> {
        if (message instanceof Hold hold && hold.draft().header().entryCount() > 0) {
          haveDrafted.add(each);
        }
        return switch (message) {
          case Message.Echo _, Message.Tail _, Message.Held _, Message.Kept _ -> message;
          default -> late.contains(to) && !haveDrafted.contains(to) ? null : message;
        };
      });
    }
    start(late, 0);

    List<Outcome> outcomes = post(late, Kind.ATTACK, other, 100);
    mesh.pass(PROMISED_MILLIS);

    assertThat(outcomes).hasSize(4).allMatch(Outcome.Acknowledged.class::isInstance);
    assertThat(blocking(mesh.seats(4, 16), other)).hasSize(12);
  }

  /** Their news has no count of set-backs. It takes all three and one more seat to block. */
  @Test
  void pagesOfAnEarlierVersionStillCount() {
    Prefix other = Prefix.parse("198.51.100.0/24");
    blockAndLiftAheadAndGoBack(YEAR_MILLIS);
    start(mesh.seats(0, 3), 0);
    List<Machine> earlier = mesh.seats(13, 16);
    var last = new HashMap<Machine, Header>();
    for (Machine each : earlier) {
      each.tamper((_, message) -> {
        if (message instanceof Hold hold) {
          last.put(each, hold.draft().header());
        }
        return message;
      });
    }
    post(earlier, Kind.ATTACK, Prefix.parse("203.0.113.0/24"), 100);
    mesh.pass(PROMISED_MILLIS);
    earlier.forEach(Machine::kill);

    var news = new News(List.of(new News.Item(Kind.ATTACK, other, 100)), List.of());
    for (Machine each : earlier) {
      Header before = Objects.requireNonNull(last.get(each));
      var page = mesh.page(each, before, mesh.meshMillis(), news);
      mesh.seats(0, 13)
          .forEach(to -> DirectedMesh.send(each, to, new Message.Relay(List.of(page))));
    }
    post(mesh.seats(12, 13), Kind.ATTACK, other, 100);
    mesh.pass(PROMISED_MILLIS);

    assertThat(blocking(mesh.seats(0, 13), other)).hasSize(13);
  }

  @Test
  void aBlockFromAfterTheSetBacksOutlivesARestartOfAll() {
    blockAndLiftAheadAndGoBack(YEAR_MILLIS);
    start(mesh.seats(0, 3), 0);
    post(all, Kind.ATTACK, PREFIX, 100);
    mesh.pass(PROMISED_MILLIS);
    all.forEach(Machine::losePower);
    // No news is left to make the block again.
    mesh.pass(Rules.DEFAULT.memoryMillis() + PROMISED_MILLIS);
    start(all, 0);

    assertThat(blocking(all, PREFIX)).isEqualTo(all);
  }

  /** Five that set their logs back keep running, and must not name the time that they gave up. */
  @Test
  void andARestartOfMost() {
    blockAndLiftAheadAndGoBack(YEAR_MILLIS, 5);
    start(mesh.seats(0, 5), 0);
    post(all, Kind.ATTACK, PREFIX, 100);
    mesh.pass(PROMISED_MILLIS);
    List<Machine> most = mesh.seats(5, 16);
    var named = new HashSet<Long>();
    for (Machine running : mesh.seats(0, 5)) {
      running.tamper((_, message) -> {
        if (message instanceof Message.Echo echo) {
          named.add(echo.stampMillis());
        }
        return message;
      });
    }
    most.forEach(Machine::kill);
    start(most, 0);
    mesh.pass(20_000);

    assertThat(named).isNotEmpty().allMatch(stampMillis -> stampMillis <= mesh.meshMillis());
    assertThat(blocking(all, PREFIX)).isEqualTo(all);
    assertThat(all).allMatch(DirectedMesh::isFresh);
  }

  private void blockAgainWithoutTwo(long forMillis) {
    blockAndLiftAheadAndGoBack(200_000);
    start(mesh.seats(2, 3), 0);
    post(mesh.seats(2, 16), Kind.ATTACK, PREFIX, 100);
    mesh.pass(forMillis);
    assertThat(blocking(mesh.seats(2, 16), PREFIX)).as("set-up").hasSize(14);
  }

  private void secondTheLift() {
    long now = mesh.meshMillis();
    byte[] lift = Quorums.encode(List.of(new Quorums(PREFIX, NEVER, now, NEVER)), now);
    for (Machine liar : mesh.seats(13, 16)) {
      liar.tamper((_, message) ->
          message instanceof Changes it
              ? new Changes(it.request(), it.next(), lift, 0, 0)
              : message);
    }
  }

  private void blockAndLiftAheadAndGoBack(long aheadMillis) {
    blockAndLiftAheadAndGoBack(aheadMillis, 3);
  }

  private void blockAndLiftAheadAndGoBack(long aheadMillis, int stayDown) {
    all.forEach(Machine::kill);
    List<Runnable> restores =
        mesh.seats(stayDown, 12).stream().map(it -> it.disk().backUp()).toList();
    start(mesh.seats(0, 12), aheadMillis);
    for (Kind kind : List.of(Kind.ATTACK, Kind.CLEAR)) {
      post(mesh.seats(0, 12), kind, PREFIX, 100);
      mesh.pass(PROMISED_MILLIS);
    }
    all.forEach(Machine::kill);
    restores.forEach(Runnable::run);
    start(mesh.seats(stayDown, 16), 0);
  }

  private void start(List<Machine> machines, long clockErrorMillis) {
    machines.forEach(it -> it.setClockError(clockErrorMillis));
    machines.forEach(Machine::start);
    mesh.pass(20_000);
  }
}
