package repmesh.lab.sim.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.log.Body;
import repmesh.core.log.Category;
import repmesh.core.log.Entry;
import repmesh.core.log.EntryTree;
import repmesh.core.log.Header;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Page;
import repmesh.core.log.Prefix;
import repmesh.core.log.SealedHeader;
import repmesh.core.quorum.Rules;
import repmesh.core.wire.Message;
import repmesh.core.wire.Message.Keep;
import repmesh.core.wire.Message.Relay;

/** A liar leaves pages on honest disks that are too old to be followed, and that conflict. */
class TwoFacedLogTest {
  private static final int SEATS = 6;
  private static final long LONG_AGO_MILLIS = 1;

  private final World world =
      new World(
          Collections.nCopies(SEATS, 0),
          Rules.DEFAULT,
          Physics.TYPICAL,
          new SplittableRandom(1),
          Trace.NONE);
  private final Machine liar = world.machine(0);
  private final Machine victim = world.machine(1);
  private final List<Machine> honest = world.members().subList(1, SEATS);
  private final Header origin = Header.origin(liar.number());

  @BeforeEach
  void startAllButTheLiar() {
    honest.forEach(Machine::start);
    world.timeline().runFor(6_000);
  }

  @Test
  void twoOldPagesUnderOneNumberAreAFork() {
    give(victim, new Keep(page(origin, LONG_AGO_MILLIS, 1)));
    give(victim, new Keep(page(origin, LONG_AGO_MILLIS, 2)));

    assertEveryoneHasTheProof();
  }

  @Test
  void anOldPageThatDoesNotFollowTheStoredOneIsAFork() {
    give(victim, new Keep(page(origin, LONG_AGO_MILLIS, 1)));
    give(victim, new Keep(page(page(origin, LONG_AGO_MILLIS, 2).header(), LONG_AGO_MILLIS, 3)));

    assertEveryoneHasTheProof();
  }

  @Test
  void anOldPageThatTheStoredOneDoesNotFollowIsAFork() {
    give(victim, new Keep(page(page(origin, LONG_AGO_MILLIS, 2).header(), LONG_AGO_MILLIS, 3)));
    give(victim, new Keep(page(origin, LONG_AGO_MILLIS, 1)));

    assertEveryoneHasTheProof();
  }

  @Test
  void newsThatDiffersFromAStoredPageIsAForkEvenAfterARestart() {
    give(victim, new Keep(page(origin, LONG_AGO_MILLIS, 1)));
    world.timeline().runFor(200);
    victim.kill();
    victim.start();
    world.timeline().runUntil(victim::saysFresh, 10_000);

    give(victim, new Relay(List.of(page(origin, world.wallMillis(), 2).bulletin())));

    assertEveryoneHasTheProof();
  }

  @Test
  void aPageThatDiffersFromNewsLongFollowedIsAFork() {
    Header last = origin;
    for (int i = 0; i < 30; i++) {
      Page next = page(last, world.wallMillis(), i);
      give(victim, new Relay(List.of(next.bulletin())));
      last = next.header();
      world.timeline().runFor(20);
    }

    give(victim, new Keep(page(origin, LONG_AGO_MILLIS, 99)));

    assertEveryoneHasTheProof();
  }

  @Test
  void aReadFindsOutThatEachNodeHoldsAnotherPage() {
    honest.forEach(it -> give(it, new Keep(page(origin, LONG_AGO_MILLIS, it.number()))));
    world.timeline().runFor(1_000);

    victim.call(node -> node.read(liar.number(), 1, 1, false, _ -> {}));

    assertEveryoneHasTheProof();
  }

  private void assertEveryoneHasTheProof() {
    world.timeline().runFor(3_000);
    assertThat(honest).allMatch(it -> it.node().status().forked().equals(List.of(liar.number())));
  }

  private void give(Machine to, Message message) {
    to.call(node -> node.receive(liar.number(), message));
  }

  private Page page(Header before, long stampMillis, int address) {
    var entry =
        new Entry(Kind.ATTACK, Prefix.parse("192.0.2." + address + "/32"), Category.SCAN, 80);
    byte[] body = ByteWriter.encode(new Body(List.of(entry), List.of())::write);
    byte[] news = ByteWriter.encode(News.NONE::write);
    var header =
        new Header(
            liar.number(),
            before.number() + 1,
            before.stampMillis(),
            stampMillis,
            Math.max(before.paidUntilMillis(), stampMillis) + 10,
            stampMillis,
            before.nextSeq(),
            1,
            before.number() == 0 ? Hash.NONE : before.hash(),
            EntryTree.hashOf(body),
            Hash.of(news));
    Hash mesh = world.roster().roster().meshId();
    return new Page(header, news, body, SealedHeader.sign(header, mesh, liar.signer()).seal());
  }
}
