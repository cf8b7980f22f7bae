package repmesh.lab.sim.world;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.sim.world.DirectedMesh.PROMISED_MILLIS;
import static repmesh.lab.sim.world.DirectedMesh.decide;
import static repmesh.lab.sim.world.DirectedMesh.post;
import static repmesh.lab.sim.world.Logbooks.SAID;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.custody.Outcome;
import repmesh.core.custody.Reading;
import repmesh.core.decision.State;
import repmesh.core.log.Bulletin;
import repmesh.core.log.Category;
import repmesh.core.log.Entry;
import repmesh.core.log.Header;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Prefix;
import repmesh.core.log.SealedHeader;
import repmesh.core.log.SetBack;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Profile;
import repmesh.core.wire.Message;

/** A log whose stamps go back, once. */
class SetBackTest {
  private static final Prefix BEFORE = Prefix.parse("192.0.2.0/26");
  private static final Prefix AHEAD = Prefix.parse("192.0.2.64/26");
  private static final Prefix AFTER = Prefix.parse("192.0.2.128/26");
  private static final long YEAR_MILLIS = 365 * 86_400_000L;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noEntryIsLostAndOnlyThoseThatWereAheadDoNotCount(boolean isLarge) {
    var logbooks =
        Logbooks.started(
            16, isLarge ? Rules.DEFAULT.with(Profile.scaledDown(15, 1, 1)) : Rules.DEFAULT);
    var mesh = new DirectedMesh(logbooks.world());
    List<Machine> all = mesh.seats(0, 16);
    Machine author = all.getFirst();
    assertThat(logbooks.post(author, accusation(BEFORE), "a")).isEqualTo(acknowledged(1));
    all.forEach(Machine::kill);
    List<Runnable> restores = mesh.seats(3, 12).stream().map(it -> it.disk().backUp()).toList();
    start(mesh, mesh.seats(0, 12), YEAR_MILLIS);
    assertThat(logbooks.post(author, accusation(AHEAD), "b")).isEqualTo(acknowledged(2));
    all.forEach(Machine::kill);
    restores.forEach(Runnable::run);
    start(mesh, mesh.seats(3, 16), 0);
    start(mesh, mesh.seats(0, 3), 0);

    assertThat(logbooks.post(author, accusation(AFTER), "c")).isEqualTo(acknowledged(3));
    Logbooks.wipe(all.getLast());
    Logbooks.wipe(author);
    mesh.pass(20_000);
    assertThat(logbooks.post(author, accusation(AHEAD), "b")).isEqualTo(acknowledged(2));
    assertThat(logbooks.read(all.getLast(), author, 1, 10, false))
        .isInstanceOfSatisfying(Reading.Entries.class, it -> assertThat(it.entries()).hasSize(3));
    List.of(BEFORE, AFTER).forEach(it -> post(mesh.seats(12, 15), Kind.ATTACK, it, 100));
    mesh.pass(PROMISED_MILLIS);

    for (Machine node : all) {
      assertThat(node.node().status().forked()).isEmpty();
      assertThat(DirectedMesh.isFresh(node)).isTrue();
      assertThat(decide(node, BEFORE).state()).isEqualTo(State.BLOCK);
      assertThat(decide(node, AFTER).state()).isEqualTo(State.BLOCK);
      assertThat(node.node().support(BEFORE)).isEqualTo(node.node().support(AFTER));
    }
    assertThat(all.getLast().node().support(AHEAD)).isZero();
  }

  @Test
  void aRecountAfterAnOutageReadsOnBeyondThePagesThatArePassedOver() {
    DirectedMesh mesh = DirectedMesh.started(16);
    List<Machine> all = mesh.seats(0, 16);
    all.forEach(Machine::kill);
    List<Runnable> restores = mesh.seats(3, 12).stream().map(it -> it.disk().backUp()).toList();
    start(mesh, mesh.seats(0, 12), YEAR_MILLIS);
    all.forEach(Machine::kill);
    restores.forEach(Runnable::run);
    start(mesh, mesh.seats(3, 16), 0);
    start(mesh, mesh.seats(0, 3), 0);

    List<Machine> away = mesh.seats(9, 16);
    away.forEach(Machine::kill);
    for (Machine liar : mesh.seats(6, 9)) {
      liar.tamper((_, message) ->
          switch (message) {
            case Message.Hold _, Message.LastPage _, Message.Changes _ -> null;
            default -> message;
          });
    }
    mesh.pass(40_000);
    List<Outcome> accused = post(mesh.seats(0, 4), Kind.ATTACK, AFTER, 100);
    mesh.pass(720_000);
    assertThat(accused).hasSize(4).allMatch(Outcome.Acknowledged.class::isInstance);
    away.forEach(Machine::start);
    mesh.pass(60_000);

    assertThat(DirectedMesh.blocking(away, AFTER)).isEqualTo(away);
  }

  @Test
  void aPageThatWasPassedOverCountsNowhereWhenItsTimeHasComeNotEvenAtAWipedNode() {
    DirectedMesh mesh = DirectedMesh.of(6);
    mesh.start(mesh.seats(0, 5));
    Machine liar = mesh.world().machine(5);
    Machine victim = mesh.world().machine(0);
    show(liar, victim, settingBack(mesh, liar, new SetBack(0, 1_000)));
    mesh.pass(Rules.DEFAULT.memoryMillis() + PROMISED_MILLIS);
    Logbooks.wipe(victim);
    mesh.pass(PROMISED_MILLIS);

    var news = new News(List.of(News.Item.of(SAID)), List.of());
    show(liar, victim, mesh.page(liar, Header.origin(5), mesh.meshMillis(), news));
    mesh.pass(1_000);

    assertThat(victim.node().lastPage(5)).isZero();
  }

  @Test
  void aLiarThatTakesBackAPageWhichSomeHaveCountedLeavesNoNodeStaleOrApart() {
    DirectedMesh mesh = DirectedMesh.of(11);
    List<Machine> honest = mesh.seats(0, 10);
    mesh.start(honest);
    Machine liar = mesh.world().machine(10);
    post(mesh.seats(0, 2), Kind.ATTACK, BEFORE, 100);
    Runnable heal = mesh.world().network().separate(mesh.seats(0, 7), mesh.seats(7, 10));
    var news = new News(List.of(News.Item.of(accusation(BEFORE))), List.of());
    show(liar, honest.getFirst(), mesh.page(liar, Header.origin(10), mesh.meshMillis(), news));
    mesh.pass(40_000);

    // It gives nobody the page itself, so its log ends at one that is passed over.
    Bulletin paper = settingBack(mesh, liar, new SetBack(0, 10));
    var papers = new Message.Papers(null, List.of(), List.of(), List.of(paper.sealed()));
    DirectedMesh.send(liar, honest.getLast(), papers);
    mesh.pass(1_000);
    heal.run();
    mesh.pass(PROMISED_MILLIS);

    assertThat(honest.getLast().node().lastPage(10)).as("set-up").isZero();
    assertThat(honest).allMatch(DirectedMesh::isFresh);
    assertThat(DirectedMesh.blocking(honest, BEFORE)).isEqualTo(honest);
    mesh.pass(PROMISED_MILLIS);
    assertThat(honest).allMatch(it -> it.node().hasWholeEvidence());
  }

  @Test
  void aSecondSetBackIsAFork() {
    DirectedMesh mesh = DirectedMesh.of(6);
    mesh.start(mesh.seats(0, 5));
    Machine liar = mesh.world().machine(5);

    show(liar, mesh.world().machine(0), settingBack(mesh, liar, new SetBack(0, 10)));
    show(liar, mesh.world().machine(1), settingBack(mesh, liar, new SetBack(10, 20)));
    mesh.pass(PROMISED_MILLIS);

    assertThat(mesh.seats(0, 5)).allMatch(it -> it.node().status().forked().equals(List.of(5)));
  }

  private static Bulletin settingBack(DirectedMesh mesh, Machine liar, SetBack setBack) {
    byte[] news = ByteWriter.encode(News.NONE::write);
    long now = mesh.meshMillis();
    var header =
        new Header(
            liar.number(),
            setBack.first(),
            0,
            now,
            now + 100,
            now,
            1,
            0,
            Hash.NONE,
            Hash.NONE,
            Hash.of(news),
            setBack);
    Hash meshId = mesh.world().roster().roster().meshId();
    return new Bulletin(header, news, SealedHeader.sign(header, meshId, liar.signer()).seal());
  }

  private static void show(Machine liar, Machine node, Bulletin page) {
    DirectedMesh.send(liar, node, new Message.Relay(List.of(page)));
  }

  private static void start(DirectedMesh mesh, List<Machine> machines, long clockErrorMillis) {
    machines.forEach(it -> it.setClockError(clockErrorMillis));
    machines.forEach(Machine::start);
    mesh.pass(20_000);
  }

  private static Entry accusation(Prefix prefix) {
    return new Entry(Kind.ATTACK, prefix, Category.SCAN, 100);
  }

  private static Outcome acknowledged(long seq) {
    return new Outcome.Acknowledged(seq, seq);
  }
}
