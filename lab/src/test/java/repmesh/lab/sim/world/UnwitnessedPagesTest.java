package repmesh.lab.sim.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.decision.State;
import repmesh.core.log.Allowance;
import repmesh.core.log.Bulletin;
import repmesh.core.log.Category;
import repmesh.core.log.Entry;
import repmesh.core.log.Header;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Prefix;
import repmesh.core.log.SealedHeader;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Profile;
import repmesh.core.roster.Roster;
import repmesh.core.wire.Message.Relay;

/** Pages that a liar has given to no witness are gone once they have left the nodes' memory. */
class UnwitnessedPagesTest {
  private static final Entry VERDICT =
      new Entry(Kind.ATTACK, Prefix.parse("203.0.113.0/24"), Category.SCAN, 100);
  private static final News VOTE = new News(List.of(News.Item.of(VERDICT)), List.of());
  private static final int SEATS = 11;

  private final World world =
      new World(
          IntStream.range(0, SEATS).map(seat -> seat % 2).boxed().toList(),
          Rules.DEFAULT.with(Profile.scaledDown(8, 2, 85)),
          Physics.TYPICAL,
          new SplittableRandom(1),
          Trace.NONE);
  private final Machine liar = world.machine(0);
  private final Machine victim = world.machine(1);
  private final List<Machine> honest = world.members().subList(1, SEATS);

  private long stampMillis;

  @BeforeEach
  void restartOneNodeOnceTheyAreGone() {
    honest.forEach(Machine::start);
    world.timeline().runFor(6_000);
    stampMillis = world.wallMillis();
    Header last = Header.origin(liar.number());
    for (int i = 0; i < 60; i++) {
      last = show(honest, last, News.NONE);
      world.timeline().runFor(2_000);
    }
    victim.kill();
    victim.start();
  }

  @Test
  void othersThatComeOneByOneInTheirPlaceDoNotKeepItFromTallying() {
    Header last = Header.origin(liar.number());
    for (int i = 0; i < 15; i++) {
      world.timeline().runFor(2_000);
      last = show(List.of(victim), last, VOTE);
    }

    assertThat(victim.node().status().forked()).isEmpty();
    assertThat(victim.node().hasWholeEvidence()).isTrue();
  }

  @Test
  void itDoesNotBlockAloneOnAnotherInTheirPlace() {
    assertThat(world.timeline().runUntil(victim.node()::hasWholeEvidence, 60_000)).isTrue();

    show(List.of(victim), Header.origin(liar.number()), VOTE);
    accuse(honest.subList(1, 3));

    assertThat(victim.node().lastPage(liar.number())).isOne();
    assertThat(victim.node().status().forked()).isEmpty();
    assertThat(honest).noneMatch(UnwitnessedPagesTest::blocks);

    accuse(honest.subList(3, 4));

    assertThat(honest).allMatch(UnwitnessedPagesTest::blocks);
  }

  private void accuse(List<Machine> accusers) {
    accusers.forEach(it -> it.call(node -> node.post(List.of(VERDICT), null, _ -> {})));
    world.timeline().runFor(10_000);
  }

  private static boolean blocks(Machine machine) {
    return machine.node().decide(VERDICT.prefix()).state() == State.BLOCK;
  }

  private Header show(List<Machine> to, Header before, News news) {
    Roster roster = world.roster().roster();
    Allowance allowance = Allowance.toWrite(roster, liar.number());
    byte[] bytes = ByteWriter.encode(news::write);
    var header =
        new Header(
            liar.number(),
            before.number() + 1,
            before.stampMillis(),
            stampMillis,
            allowance.paidUntil(before.paidUntilMillis(), stampMillis, news.size()),
            allowance.quota().usedUntil(before, stampMillis, news),
            before.nextSeq(),
            0,
            before.number() == 0 ? Hash.NONE : before.hash(),
            Hash.NONE,
            Hash.of(bytes));
    byte[] seal = SealedHeader.sign(header, roster.meshId(), liar.signer()).seal();
    var relay = new Relay(List.of(new Bulletin(header, bytes, seal)));
    to.forEach(it -> it.call(node -> node.receive(liar.number(), relay)));
    return header;
  }
}
