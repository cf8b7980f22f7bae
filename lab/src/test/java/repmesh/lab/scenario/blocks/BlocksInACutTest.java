package repmesh.lab.scenario.blocks;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.PROMISED_MILLIS;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.Outcome;
import repmesh.core.replication.read.Reading;
import repmesh.core.roster.Rules;
import repmesh.core.wire.MessageType;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.scenario.Tampering;
import repmesh.lab.sim.world.Physics;
import repmesh.lab.sim.world.SimulatedMachine;

/** Every seat goes on posting through a cut, in which one side or both can acknowledge nothing. */
class BlocksInACutTest {
  private static final int MINUTE_ROUNDS = 30;
  private static final long ROUND_MILLIS = 2_000;

  private ScriptedMesh mesh = ScriptedMesh.of(12);
  private int entriesPerPost = 1;
  private int rounds;
  private final long[] busyUntilMillis = new long[24];

  @Test
  void eachHalfEnforcesItsOwnQuorumsForHalfAnHourAndAllIsAcknowledgedOnceAtTheHeal() {
    mesh.start(mesh.members());
    List<List<SimulatedMachine>> halves = List.of(mesh.seats(0, 6), mesh.seats(6, 12));
    Runnable heal = mesh.cut(halves.getFirst());
    var attackers = new ArrayList<Prefix>();
    for (int minutes : List.of(1, 14, 16)) {
      load(minutes * MINUTE_ROUNDS);
      for (List<SimulatedMachine> half : halves) {
        Prefix attacker = attacker(attackers.size());
        attackers.add(attacker);
        ScriptedMesh.accuse(half.subList(0, 3), attacker);
        load(3);
        assertThat(half).allMatch(ScriptedMesh::isStale);
        assertThat(ScriptedMesh.listing(mesh.members(), attacker)).isEqualTo(half);
      }
    }

    heal.run();
    load(10);

    assertThat(mesh.members()).allMatch(ScriptedMesh::isFresh);
    assertThat(attackers).allMatch(it -> ScriptedMesh.blocking(mesh.members(), it).size() == 12);
    assertThatAllIsLoggedOnce(mesh.seat(5));
    assertThatAllIsLoggedOnce(mesh.seat(11));
  }

  /** With the later seeds, a seat's marks used to run ahead of its refill. */
  @ParameterizedTest
  @ValueSource(longs = {1, 5, 11})
  void aBacklogThatTakesLongToFetchLeavesTheLargerSideFresh(long seed) {
    mesh = ScriptedMesh.of(12, 4, Rules.DEFAULT, Physics.TYPICAL, seed);
    mesh.start(mesh.members());
    entriesPerPost = 300;
    List<SimulatedMachine> island = mesh.seats(0, 4);
    List<SimulatedMachine> rest = mesh.allBut(island);
    Runnable heal = mesh.cut(island);
    load(MINUTE_ROUNDS);
    ScriptedMesh.accuse(island, attacker(0));
    load(2 * MINUTE_ROUNDS);
    ScriptedMesh.accuse(island, attacker(1));
    load(3);

    mesh.members().forEach(seat -> sendOldPagesSlowly(seat, island.contains(seat)));
    heal.run();
    for (int round = 0; round < MINUTE_ROUNDS; round++) {
      if (round == 5) {
        assertThat(ScriptedMesh.blocking(rest, attacker(0))).as("set-up").isEmpty();
        assertThat(ScriptedMesh.blocking(rest, attacker(1))).isEqualTo(rest);
      }
      post();
      assertThat(mesh.await(() -> !rest.stream().allMatch(ScriptedMesh::isFresh), ROUND_MILLIS))
          .as("stale in round %d", round)
          .isFalse();
    }

    mesh.members().forEach(Tampering::behave);
    mesh.pass(2 * PROMISED_MILLIS);
    assertThat(island).allMatch(ScriptedMesh::isFresh);
    assertThat(ScriptedMesh.blocking(mesh.members(), attacker(0))).hasSize(12);
    assertThatAllIsLoggedOnce(island.getLast());
  }

  @Test
  void aRosterTakesEffectOverLongTailsWithNoSeatToSpare() {
    mesh.start(mesh.members());
    Runnable heal = mesh.cut(mesh.seats(0, 6));
    load(5 * MINUTE_ROUNDS);
    mesh.pass(PROMISED_MILLIS);
    mesh.seats(2, 6).forEach(SimulatedMachine::kill);
    mesh.world().retire(mesh.seat(5));
    mesh.publishRosterAt(mesh.seat(0));
    mesh.pass(PROMISED_MILLIS);

    heal.run();
    mesh.pass(3 * PROMISED_MILLIS);

    assertThat(mesh.seat(0).core().rosterInForce().seatCount()).isEqualTo(11);
    assertThatAllIsLoggedOnce(mesh.seat(0));
    assertThatAllIsLoggedOnce(mesh.seat(11));
  }

  @Test
  void aRestartKeepsALongTailAndARebootSignsNothingUntilTheHeal() {
    mesh.start(mesh.members());
    Runnable heal = mesh.cut(mesh.seats(0, 6));
    load(MINUTE_ROUNDS);
    mesh.pass(PROMISED_MILLIS);
    ScriptedMesh.restart(mesh.seat(0));
    mesh.seat(1).kill();
    mesh.seat(1).disk().damage(1);
    mesh.seat(1).start();
    mesh.seat(2).losePower();
    mesh.seat(2).start();
    long signedPage = mesh.seat(2).lastSignedPage();
    mesh.pass(2 * PROMISED_MILLIS);

    ScriptedMesh.accuse(mesh.seats(0, 4), attacker(0));
    mesh.pass(PROMISED_MILLIS);

    assertThat(mesh.seat(2).lastSignedPage()).isEqualTo(signedPage);
    assertThat(ScriptedMesh.listing(mesh.seats(3, 6), attacker(0))).hasSize(3);
    heal.run();
    mesh.pass(2 * PROMISED_MILLIS);
    mesh.seats(0, 3).forEach(this::assertThatAllIsLoggedOnce);
  }

  /** As in a large mesh, they take longer than a node may lag, and not as long at each. */
  private void sendOldPagesSlowly(SimulatedMachine seat, boolean hasBacklog) {
    seat.intercept((to, frame) -> {
      MessageType type = MessageType.of(frame);
      if (type != MessageType.REFILL && !(hasBacklog && type == MessageType.STORE)) {
        return frame;
      }
      long nowMillis = mesh.world().nowMillis();
      int queue = 2 * to.number() + (type == MessageType.STORE ? 1 : 0);
      busyUntilMillis[queue] =
          Math.max(busyUntilMillis[queue], nowMillis) + frame.length * (20L + to.number()) / 700;
      mesh.after(busyUntilMillis[queue] - nowMillis, () -> to.inject(seat, frame));
      return null;
    });
  }

  private void load(int moreRounds) {
    for (int i = 0; i < moreRounds; i++) {
      post();
      mesh.pass(ROUND_MILLIS);
    }
  }

  private void post() {
    int round = rounds++;
    mesh.members()
        .forEach(seat ->
            seat.ask(it -> it.post(entries(round, seat.number()), "key-" + round, _ -> {})));
  }

  /** Every seat names the same prefixes. Half of them make a quorum on a few. */
  private List<Entry> entries(int round, int seat) {
    return IntStream.range(round * entriesPerPost, (round + 1) * entriesPerPost)
        .mapToObj(it ->
            new Entry(
                Kind.ATTACK,
                Prefix.v4((45 << 24) + it, 32),
                Category.SCAN,
                it % 100 == 0 && seat < 6 ? 99 : 10))
        .toList();
  }

  private void assertThatAllIsLoggedOnce(SimulatedMachine author) {
    var outcomes = new ArrayList<Outcome>();
    for (int first = 0; first < rounds; first += 50) {
      int end = Math.min(rounds, first + 50);
      IntStream.range(first, end)
          .forEach(round ->
              author.ask(
                  it -> it.post(entries(round, author.number()), "key-" + round, outcomes::add)));
      assertThat(mesh.await(() -> outcomes.size() == end, 6_000)).isTrue();
    }
    assertThat(outcomes).hasOnlyElementsOfType(Outcome.Acknowledged.class);
    Reading log = mesh.read(mesh.seat(8), author, 1, Integer.MAX_VALUE, false);
    assertThat(((Reading.Entries) log).entries().stream().filter(it -> it.confidence() < 100))
        .isEqualTo(
            IntStream.range(0, rounds)
                .boxed()
                .flatMap(it -> entries(it, author.number()).stream())
                .toList());
  }

  private static Prefix attacker(int number) {
    return Prefix.parse("203.0." + (113 + number) + ".0/24");
  }
}
