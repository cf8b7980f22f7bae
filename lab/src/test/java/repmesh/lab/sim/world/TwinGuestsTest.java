package repmesh.lab.sim.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.Hash;
import repmesh.core.log.ForkProof;
import repmesh.core.log.Header;
import repmesh.core.log.SealedHeader;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.Signer;
import repmesh.core.wire.Message.Papers;

/** A lying sponsor gives one guest's place to three keys, and the first of them forks. */
class TwinGuestsTest {
  private static final int SEATS = 8;
  private static final int TWINS = 3;

  private int papersSent;
  private final World world =
      new World(
          Collections.nCopies(SEATS, 0),
          Rules.DEFAULT,
          Physics.TYPICAL,
          new SplittableRandom(1),
          new Trace(line -> papersSent += line.endsWith(" Papers") ? 1 : 0, true));
  private final Machine liar = world.machine(0);
  private final List<Machine> honest = world.members().subList(1, SEATS);

  @Test
  void honestNodesStopSwappingPapersAndBlameOnlyTheKeyThatForked() {
    world.members().forEach(Machine::start);
    world.timeline().runFor(5_000);
    List<Signer> keys = List.of(newKey(), newKey(), newKey());
    List<Invitation> twins = keys.stream().map(this::invite).toList();
    for (Machine peer : honest) {
      var papers = new Papers(null, List.of(twins.get(peer.number() % TWINS)), List.of());
      // At one instant, or the first to be told could pass its twin on before the others are.
      peer.call(node -> node.receive(liar.number(), papers));
    }
    world.timeline().runFor(3_000);
    int guest = twins.getFirst().number();
    for (Machine peer : honest) {
      assertThat(peer.node().directory().get(guest).key())
          .isEqualTo(keys.get(peer.number() % TWINS).key());
    }
    List<Machine> absent = honest.subList(0, TWINS);
    absent.forEach(Machine::kill);

    var proof = new ForkProof(page(guest, 1, keys.getFirst()), page(guest, 2, keys.getFirst()));
    honest.forEach(peer -> send(peer, new Papers(null, List.of(), List.of(proof))));
    world.timeline().runFor(3_000);
    liar.kill();
    absent.forEach(Machine::start);

    assertThat(papersOnceSettled()).isZero();
    honest.forEach(Machine::kill);
    honest.forEach(Machine::start);
    assertThat(papersOnceSettled()).as("after a restart").isZero();

    for (Machine peer : honest) {
      boolean knowsTheForker = peer.number() % TWINS == 0;
      assertThat(peer.node().status().forked())
          .isEqualTo(knowsTheForker ? List.of(guest) : List.of());
    }
  }

  private int papersOnceSettled() {
    world.timeline().runFor(15_000);
    papersSent = 0;
    world.timeline().runFor(15_000);
    return papersSent;
  }

  private Signer newKey() {
    return world.keys().create((_, _) -> {});
  }

  private Invitation invite(Signer guest) {
    return new Directory(world.roster().roster()).invite(liar.signer(), guest.key(), "twin");
  }

  private SealedHeader page(int guest, long stampMillis, Signer key) {
    var header =
        new Header(
            guest,
            1,
            0,
            stampMillis,
            stampMillis,
            stampMillis,
            1,
            0,
            Hash.NONE,
            Hash.NONE,
            Hash.NONE);
    return SealedHeader.sign(header, world.roster().roster().meshId(), key);
  }

  private void send(Machine to, Papers papers) {
    liar.links().send(to.number(), papers);
  }
}
