package repmesh.lab.sim.world;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.sim.world.DirectedMesh.PROMISED_MILLIS;
import static repmesh.lab.sim.world.DirectedMesh.blocking;
import static repmesh.lab.sim.world.DirectedMesh.post;

import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.decision.Quorums;
import repmesh.core.log.Kind;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.wire.Message;
import repmesh.core.wire.Message.Changes;
import repmesh.testing.KnownBug;

/**
 * A roster with a seventeenth seat is published 11 minutes after its date. In between, every honest
 * founder has accused a prefix. Three of those are down, and three liars say that they lack the
 * block.
 */
class InheritedBlocksTest {
  private static final Prefix ATTACKER = Prefix.parse("192.0.2.0/24");

  private final DirectedMesh mesh = DirectedMesh.started(16);
  private final List<Machine> honest = mesh.seats(3, 13);

  /** Its recount takes longer than a withdrawal, as it would in any large mesh. */
  @Test
  void liarsAndANewSeatCannotHaveATrueBlockWithdrawn() {
    publishLate(true);
  }

  @Test
  void norIfNoPeerAnswersItsRecount() {
    publishLate(false);
  }

  /** Four of 17 in full credit were a quorum too. */
  @Test
  void norIfOneOfItsFourAccusersHasSinceLostItsWeight() {
    Machine added = addASeatAndBlockByFour();
    mesh.catchLying(mesh.seats(15, 16), honest);

    publish(added, true);
  }

  /** One more seat takes its place, so there are 17 again. That one has yet to start. */
  @Test
  void norIfOneOfThemHasSinceBeenRetired() {
    mesh.world().addSeat(1, 0);
    Machine added = addASeatAndBlockByFour();
    mesh.world().retire(mesh.world().machine(15));

    publish(added, true);
  }

  @Test
  void norIfTheKeyOfOneHasSinceForked() {
    Machine added = addASeatAndBlockByFour();
    mesh.fork(mesh.world().machine(15), honest.getFirst());
    mesh.pass(5_000);

    publish(added, true);
  }

  @Test
  void norIfTheKeyOfOneHasSinceBeenReplaced() {
    Machine added = mesh.world().addSeat(0, 0);
    blockByFour();
    mesh.world().rotateKey(mesh.world().machine(15));

    publish(added, true);
  }

  @Test
  void norIfAllHaveRestartedSince() {
    Machine added = addASeatAndBlockByFour();
    mesh.fork(mesh.world().machine(15), honest.getFirst());
    mesh.pass(5_000);
    mesh.seats(0, 16).forEach(Machine::losePower);
    mesh.start(mesh.seats(0, 16));
    mesh.pass(PROMISED_MILLIS);

    publish(added, true);
  }

  /** Whoever is asked for the log of one accuser says that it has none of it. */
  @Test
  void norIfItsQuorumNeedsAPageThatIsOutOfReach() {
    Machine added = addASeatAndBlockByFour();
    for (Machine holder : honest) {
      holder.tamper((_, message) ->
          message instanceof Message.Stretch answer
                  && answer.pages().stream().anyMatch(it -> it.header().reporter() == 15)
              ? new Message.Stretch(answer.request(), List.of())
              : message);
    }

    publish(added, true);
  }

  /** The seven have the block on the others' word, and only three in reach saw its quorum. */
  @Test
  @KnownBug("W6-wiped")
  void norIfMostFoundersHaveSinceLostTheirDisks() {
    Machine added = addASeatAndBlockByFour();
    mesh.fork(mesh.world().machine(15), honest.getFirst());
    mesh.pass(5_000);
    wipeOneByOne(mesh.seats(6, 13));
    assertThat(blocking(honest, ATTACKER)).as("set-up").isEqualTo(honest);

    publish(added, true);
  }

  /** Four of 21 may be liars, and a key that had forked before adds nothing to them. */
  @Test
  void aBlockThatOnlyAnEarlierForkerWouldMakeAQuorumIsStillWithdrawn() {
    World world = mesh.world();
    mesh.fork(world.machine(15), honest.getFirst());
    world.machine(15).kill();
    mesh.pass(5_000);
    List<Machine> misled = mesh.seats(4, 9);
    List<Machine> added = world.addSeats(List.of(0, 1, 2, 3, 0), world.nowMillis());
    Runnable heal = world.network().cut(mesh.seats(0, 9), Network.Way.BOTH);
    world.machine(10).call(node -> node.enrol(world.roster(), _ -> {}));
    mesh.start(added);
    mesh.pass(15_000);
    post(mesh.seats(0, 4), Kind.ATTACK, ATTACKER, 100);
    mesh.pass(Rules.DEFAULT.memoryMillis() + PROMISED_MILLIS);
    assertThat(blocking(misled, ATTACKER)).as("set-up").isEqualTo(misled);

    heal.run();
    mesh.pass(40_000);

    assertThat(blocking(mesh.seats(4, 15), ATTACKER)).isEmpty();
    assertThat(blocking(added, ATTACKER)).isEmpty();
  }

  private void wipeOneByOne(List<Machine> machines) {
    for (Machine next : machines) {
      next.kill();
      next.disk().damage(1);
      mesh.start(List.of(next));
    }
    mesh.pass(PROMISED_MILLIS);
  }

  /** Four accusers are no quorum of 21, whatever the founders made of them. */
  @Test
  void aBlockThatWasNoQuorumOfTheSeatsThatCountedIsStillWithdrawn() {
    World world = mesh.world();
    List<Machine> added = world.addSeats(List.of(0, 1, 2, 3, 0), world.nowMillis());
    blockByFour();
    assertThat(blocking(honest, ATTACKER)).as("set-up").isEqualTo(honest);
    mesh.seats(10, 16).forEach(Machine::kill);
    denyTheBlock();

    honest.getFirst().call(node -> node.enrol(world.roster(), _ -> {}));
    added.forEach(Machine::start);
    mesh.pass(40_000);

    assertThat(blocking(mesh.seats(3, 10), ATTACKER)).isEmpty();
    assertThat(blocking(added, ATTACKER)).isEmpty();
  }

  private Machine addASeatAndBlockByFour() {
    Machine added = mesh.world().addSeat(0, 0);
    blockByFour();
    mesh.pass(Rules.DEFAULT.memoryMillis());
    return added;
  }

  private void blockByFour() {
    mesh.pass(15_000);
    post(mesh.seats(12, 16), Kind.ATTACK, ATTACKER, 100);
    mesh.pass(PROMISED_MILLIS);
  }

  private void publishLate(boolean arePagesServed) {
    Machine added = mesh.world().addSeat(0, 0);
    mesh.pass(15_000);
    post(mesh.seats(3, 16), Kind.ATTACK, ATTACKER, 100);
    mesh.pass(Rules.DEFAULT.memoryMillis() + PROMISED_MILLIS);
    publish(added, arePagesServed);
  }

  private void denyTheBlock() {
    byte[] nothing = Quorums.encode(List.of(), 0);
    for (Machine liar : mesh.seats(0, 3)) {
      liar.tamper((_, message) ->
          message instanceof Changes answer
              ? new Changes(answer.request(), answer.next(), nothing, 0, 0)
              : message);
    }
  }

  private void publish(Machine added, boolean arePagesServed) {
    World world = mesh.world();
    mesh.seats(13, 16).forEach(Machine::kill);
    denyTheBlock();
    var delayed = new HashSet<List<Object>>();
    added.tamper((to, message) -> {
      if (!(message instanceof Message.AskStretch)
          || (arePagesServed && !delayed.add(List.of(to, message)))) {
        return message;
      }
      if (arePagesServed && honest.contains(to)) {
        world.timeline().after(800, () -> DirectedMesh.send(added, to, message));
      }
      return null;
    });

    honest.getFirst().call(node -> node.enrol(world.roster(), _ -> {}));
    added.start();
    for (int step = 0; step < 300; step++) {
      mesh.pass(200);
      assertThat(blocking(honest, ATTACKER)).isEqualTo(honest);
    }

    assertThat(DirectedMesh.blocks(added, ATTACKER)).isTrue();
    assertThat(DirectedMesh.isFresh(added)).isTrue();
  }
}
