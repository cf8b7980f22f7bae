package repmesh.lab.scenario.freshness;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.PROMISED_MILLIS;
import static repmesh.lab.scenario.ScriptedMesh.freshWithout;
import static repmesh.lab.scenario.ScriptedMesh.isFresh;
import static repmesh.lab.scenario.ScriptedMesh.post;

import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.gossip.GossipMessage;
import repmesh.core.gossip.Item;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Page;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.Outcome;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.scenario.Tampering;
import repmesh.lab.sim.world.SimulatedMachine;

/** Promise 4, for a node that only liars reach. They pass on all heartbeats and certificates. */
class RelayedHeartbeatsTest {
  private static final Prefix SPLIT = Prefix.parse("192.0.2.0/24");

  private final ScriptedMesh mesh = ScriptedMesh.started(11);

  @ParameterizedTest
  @CsvSource({"1, true", "2, false", "1000, false"})
  void itStaysFreshOnlyIfTheyPassOnEveryPageToo(int oneIn, boolean staysFresh) {
    SimulatedMachine victim = mesh.seat(10);
    mesh.seats(0, 2)
        .forEach(liar -> passOn(liar, victim::equals, (_, page) -> page.number() % oneIn == 0));
    Runnable heal = mesh.separate(List.of(victim), mesh.seats(2, 10));

    for (int second = 1; second <= 70; second++) {
      post(mesh.seats(2, 10), Kind.ATTACK, Prefix.parse("192.0.2.0/24"), 1);
      mesh.pass(1_000);
      if (second == 20 || second >= 30) {
        assertThat(isFresh(victim)).as("after %d s", second).isEqualTo(staysFresh || second == 20);
      }
    }

    heal.run();
    assertThat(mesh.await(() -> isFresh(victim), PROMISED_MILLIS)).isTrue();
  }

  /**
   * Each side of 9 seats is a majority with the liar, and too few to acknowledge. The seats that
   * accuse nobody are idle.
   */
  @Test
  void nobodyIsFreshWithoutAQuorumOfWhichEachSideHasHalf() {
    var nine = ScriptedMesh.started(9);
    var prefix = Prefix.parse("192.0.2.0/24");
    passOn(nine.seat(0), _ -> true, (to, page) -> (page.reporter() < 5) == (to.number() < 5));
    var _ = nine.separate(nine.seats(1, 5), nine.seats(5, 9));
    List<Outcome> outcomes = post(nine.seats(4, 6), Kind.ATTACK, prefix, 100);
    nine.await(() -> outcomes.size() == 2, PROMISED_MILLIS);
    assertThat(outcomes).hasSize(2).allMatch(Outcome.NotDurable.class::isInstance);

    nine.pass(PROMISED_MILLIS);

    assertThat(freshWithout(nine.seats(1, 9), prefix)).isEmpty();
  }

  @Test
  void theyStayStaleThoughLaterPagesPassAndOneRestartsAndAllBlockAtTheHeal() {
    var nine = ScriptedMesh.started(9);
    Runnable heal = splitAQuorum(nine);

    for (int second = 1; second <= 90; second++) {
      post(nine.seats(1, 8), Kind.ATTACK, Prefix.parse("198.51.100.0/24"), 1);
      nine.pass(1_000);
      if (second == 30) {
        nine.seat(8).kill();
        nine.seat(8).start();
      }
      if (second >= 10) {
        assertThat(freshWithout(nine.seats(1, 9), SPLIT)).as("after %d s", second).isEmpty();
      }
    }

    heal.run();
    nine.pass(PROMISED_MILLIS);
    assertThat(nine.seats(1, 9)).allMatch(ScriptedMesh::isFresh);
    assertThat(freshWithout(nine.seats(1, 9), SPLIT)).isEmpty();
  }

  @Test
  void liarsWhoStatePagesThatTheyGiveNobodyKeepNobodyStale() {
    mesh.seats(0, 2)
        .forEach(liar ->
            Tampering.tamper(
                liar,
                (_, message) ->
                    message.type() == MessageType.STORE
                        ? null
                        : only(page -> page.reporter() >= 2, message)));

    for (int second = 1; second <= 40; second++) {
      post(mesh.seats(0, 11), Kind.ATTACK, SPLIT, 1);
      mesh.pass(1_000);
      assertThat(mesh.seats(2, 11)).as("after %d s", second).allMatch(ScriptedMesh::isFresh);
    }
    assertThat(mesh.seat(0).meshCore().lastPage(0).number()).isPositive();
    assertThat(mesh.seat(2).meshCore().lastPage(0).number()).isZero();
  }

  @Test
  void norIsAnyoneFreshWithoutItIfTheLiarFirstCarriesNothingForAWhile() {
    var nine = ScriptedMesh.started(9);
    var _ = splitAQuorum(nine);
    Runnable bridge = nine.separate(nine.seats(0, 1), nine.seats(1, 9));
    nine.pass(2 * PROMISED_MILLIS);

    bridge.run();
    nine.pass(2 * PROMISED_MILLIS);

    assertThat(freshWithout(nine.seats(1, 9), SPLIT)).isEmpty();
  }

  /** The liar keeps back only the first pages of the two accusers. Returns what heals the cut. */
  private static Runnable splitAQuorum(ScriptedMesh nine) {
    passOn(
        nine.seat(0),
        _ -> true,
        (to, page) -> page.number() > 1 || page.reporter() != (to.number() < 5 ? 5 : 4));
    Runnable heal = nine.separate(nine.seats(1, 5), nine.seats(5, 9));
    List<Outcome> outcomes = post(nine.seats(4, 6), Kind.ATTACK, SPLIT, 100);
    nine.await(() -> outcomes.size() == 2, PROMISED_MILLIS);
    assertThat(outcomes).hasSize(2).allMatch(Outcome.NotDurable.class::isInstance);
    return heal;
  }

  private static void passOn(
      SimulatedMachine liar,
      Predicate<SimulatedMachine> isVictim,
      BiPredicate<SimulatedMachine, Page> isShown) {
    Tampering.tamper(
        liar,
        (to, message) ->
            isVictim.test(to) ? only(page -> isShown.test(to, page), message) : message);
  }

  static @Nullable Message only(Predicate<Page> passes, Message message) {
    return switch (message) {
      case GossipMessage.Relay it -> new GossipMessage.Relay(only(passes, it.items()));
      case GossipMessage.Pulled it ->
          new GossipMessage.Pulled(it.answered(), only(passes, it.items()));
      case GossipMessage.Refilled it ->
          new GossipMessage.Refilled(it.nonce(), it.pages().stream().filter(passes).toList());
      default ->
          message.type() == MessageType.PROOF || message.type() == MessageType.FORWARD
              ? null
              : message;
    };
  }

  private static List<Item> only(Predicate<Page> passes, List<Item> items) {
    return items.stream()
        .flatMap(item ->
            item.page() == null || passes.test(item.page())
                ? Stream.of(item)
                : Stream.ofNullable(item.sections())
                    .map(it -> Item.of(new Heartbeat(item.signed(), it))))
        .toList();
  }
}
