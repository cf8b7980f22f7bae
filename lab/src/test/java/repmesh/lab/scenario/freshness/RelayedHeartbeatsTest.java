package repmesh.lab.scenario.freshness;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.PROMISED_MILLIS;
import static repmesh.lab.scenario.ScriptedMesh.isFresh;
import static repmesh.lab.scenario.ScriptedMesh.post;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.gossip.GossipMessage;
import repmesh.core.gossip.Item;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Page;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.wire.MessageType;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.scenario.Tampering;
import repmesh.lab.sim.world.SimulatedMachine;

/** Promise 4, for a node that only liars reach. They pass on all heartbeats and certificates. */
class RelayedHeartbeatsTest {
  private final ScriptedMesh mesh = ScriptedMesh.started(11);

  @ParameterizedTest
  @CsvSource({"1, true", "2, false", "1000, false"})
  void itStaysFreshOnlyIfTheyPassOnEveryPageToo(int oneIn, boolean staysFresh) {
    SimulatedMachine victim = mesh.seat(10);
    mesh.seats(0, 2).forEach(liar -> passOn(liar, victim, page -> page.number() % oneIn == 0));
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

  private static void passOn(
      SimulatedMachine liar, SimulatedMachine victim, Predicate<Page> passes) {
    Tampering.tamper(
        liar,
        (to, message) ->
            !to.equals(victim)
                ? message
                : switch (message) {
                  case GossipMessage.Relay it -> new GossipMessage.Relay(only(passes, it.items()));
                  case GossipMessage.Pulled it ->
                      new GossipMessage.Pulled(it.answered(), only(passes, it.items()));
                  case GossipMessage.Refilled it ->
                      new GossipMessage.Refilled(
                          it.nonce(), it.pages().stream().filter(passes).toList());
                  default -> message.type() == MessageType.PROOF ? null : message;
                });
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
