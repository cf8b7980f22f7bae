package repmesh.lab.sim.world;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.sim.world.DirectedMesh.PROMISED_MILLIS;
import static repmesh.lab.sim.world.DirectedMesh.blocking;
import static repmesh.lab.sim.world.DirectedMesh.freshWithout;
import static repmesh.lab.sim.world.DirectedMesh.post;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.custody.Outcome;
import repmesh.core.decision.Quorums;
import repmesh.core.log.Body;
import repmesh.core.log.EntryTree;
import repmesh.core.log.Header;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Page;
import repmesh.core.log.Prefix;
import repmesh.core.log.SealedHeader;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Profile;
import repmesh.core.shelf.Vault;
import repmesh.core.wire.Message;
import repmesh.core.wire.Message.AskStretch;
import repmesh.core.wire.Message.Stretch;
import repmesh.testing.KnownBug;

/** Recounts whose pages come late, or not at all. Seats 0 to 2 of 16 lie. */
class SteeredRecountTest {
  private static final Prefix PREFIX = Prefix.parse("192.0.2.0/24");
  private static final long OUTAGE_MILLIS = 720_000;

  private DirectedMesh mesh = DirectedMesh.of(16);

  @Test
  void aLiarThatHandsOutItsPagesOneByOneKeepsNobodyStale() {
    startAndCount();
    killAll();
    Machine liar = mesh.world().machine(0);
    List<Page> pages = emptyPagesAfterItsLast(liar, 1_000);
    long first = pages.getFirst().header().number();
    mesh.pass(OUTAGE_MILLIS);
    liar.tamper((_, message) -> message instanceof Message.Hold ? null : message);
    for (Machine node : mesh.seats(1, 16)) {
      node.tamper((to, message) -> {
        if (to == liar
            && message instanceof AskStretch ask
            && ask.reporter() == liar.number()
            && ask.fromPage() >= first) {
          var answer =
              new Stretch(ask.request(), List.of(pages.get((int) (ask.fromPage() - first))));
          mesh.world().timeline().after(800, () -> DirectedMesh.send(liar, node, answer));
          return null;
        }
        return message;
      });
    }

    mesh.seats(0, 16).forEach(Machine::start);
    mesh.pass(2 * PROMISED_MILLIS);

    assertThat(mesh.seats(1, 16)).allMatch(DirectedMesh::isFresh);
  }

  /** A holder drops the questions of a peer that has used its ration. No seat lies. */
  @Test
  void holdersThatAreBusyHalfTheTimeAreNotTakenToLackThePages() {
    startAndCount();
    mesh.seats(9, 16).forEach(Machine::kill);
    mesh.pass(PROMISED_MILLIS);
    acknowledge(mesh.seats(3, 7), Kind.ATTACK);
    killAll();
    mesh.pass(OUTAGE_MILLIS);
    for (Machine holder : mesh.seats(6, 9)) {
      holder.tamper((_, message) ->
          message instanceof Message.Fetched
                  || (message instanceof Stretch && mesh.meshMillis() % 2_500 > 1_200)
              ? null
              : message);
    }

    mesh.seats(6, 16).forEach(Machine::start);

    assertNobodyIsFreshWithoutTheBlock(mesh.seats(6, 16), 3 * PROMISED_MILLIS);
  }

  /** Its holders never answer. By then, all that it could have found has ended. */
  @Test
  void aRecountThatNeverGetsItsPagesEndsWithTheHold() {
    List<Integer> sites = IntStream.range(0, 5).boxed().toList();
    var rules = new Rules(0.21, 600_000, 150_000);
    mesh =
        new DirectedMesh(
            new World(sites, rules, Physics.TYPICAL, new SplittableRandom(1), Trace.NONE));
    List<Machine> all = mesh.seats(0, 5);
    mesh.start(all);
    mesh.pass(20_000);
    killAll();
    mesh.pass(700_000);
    all.forEach(it -> it.tamper((_, message) -> message instanceof Stretch ? null : message));
    for (Machine node : all) {
      all.forEach(author -> node.disk().lose(author.number(), 3));
    }

    mesh.start(all);
    mesh.pass(PROMISED_MILLIS);
    assertThat(all).as("set-up").noneMatch(DirectedMesh::isFresh);
    mesh.pass(120_000);

    assertThat(all).allMatch(DirectedMesh::isFresh);
  }

  @Test
  void aBlockWhosePagesTheLiarsHidFromARecountComesWithTheirHolders() {
    startAndCount();
    stopDeciding();
    acknowledge(mesh.seats(3, 7), Kind.ATTACK);
    recountOnTheLiarsPages(List.of());
    assertThat(mesh.seats(9, 16)).as("set-up").allMatch(DirectedMesh::isFresh);

    mesh.start(mesh.seats(3, 9));
    mesh.pass(PROMISED_MILLIS);

    assertThat(blocking(mesh.seats(3, 16), PREFIX)).hasSize(13);
  }

  /** One by one, which leaves no gap, or all at once, which makes another recount. */
  @ParameterizedTest
  @ValueSource(ints = {1, 7})
  void itComesThoughTheNodesThatAwaitedThemHaveRestarted(int atOnce) {
    startAndCount();
    stopDeciding();
    acknowledge(mesh.seats(3, 7), Kind.ATTACK);
    recountOnTheLiarsPages(List.of());
    mesh.pass(30_000);
    restartThoseWhoRecounted(atOnce);
    assertThat(mesh.seats(9, 16)).as("set-up").allMatch(DirectedMesh::isFresh);

    mesh.start(mesh.seats(3, 9));
    mesh.pass(PROMISED_MILLIS);

    assertThat(blocking(mesh.seats(3, 16), PREFIX)).hasSize(13);
  }

  @Test
  void soDoesOneThatTheyLiftedByHidingItsRenewal() {
    topUpAClearAndHideTheAccusationsAfterIt();

    mesh.start(mesh.seats(3, 9));
    mesh.pass(PROMISED_MILLIS);

    assertThat(blocking(mesh.seats(3, 16), PREFIX)).hasSize(13).allMatch(DirectedMesh::isFresh);
  }

  @Test
  void liarsLiftNothingWhileAllHonestHoldersOfItsRenewalAreDown() {
    topUpAClearAndHideTheAccusationsAfterIt();

    assertThat(blocking(mesh.seats(9, 16), PREFIX)).hasSize(7);
  }

  /** The seven are connected, so they are promised to be fresh. */
  @Test
  @KnownBug("V18")
  void andTheSevenAreFreshMeanwhile() {
    topUpAClearAndHideTheAccusationsAfterIt();
    assertThat(mesh.seats(9, 16)).allMatch(DirectedMesh::isFresh);
    assertThat(blocking(mesh.seats(9, 16), PREFIX)).hasSize(7);

    mesh.start(mesh.seats(3, 9));
    mesh.pass(PROMISED_MILLIS);

    assertThat(blocking(mesh.seats(3, 16), PREFIX)).hasSize(13);
  }

  /** The clears are then young enough for the tally. */
  @Test
  void norAfterAnOutageOfAMinute() {
    topUpAClearAfterAccusations();
    killAll();
    mesh.pass(60_000);
    for (Machine liar : mesh.seats(0, 3)) {
      liar.tamper((_, message) ->
          message instanceof Stretch it
              ? new Stretch(it.request(), List.of())
              : FreshButWrongTest.withoutNewsOf(log -> log > 3 && log < 9, message));
    }

    mesh.seats(0, 3).forEach(Machine::start);
    mesh.start(mesh.seats(9, 16));
    mesh.pass(2 * PROMISED_MILLIS);
    assertThat(blocking(mesh.seats(9, 16), PREFIX)).hasSize(7);

    mesh.world().machine(8).start();
    for (long millis = 0; millis < 2 * PROMISED_MILLIS; millis += 50) {
      mesh.pass(50);
      assertThat(blocking(mesh.seats(9, 16), PREFIX)).as("after %d ms", millis).hasSize(7);
    }
    assertThat(mesh.seats(8, 16)).allMatch(DirectedMesh::isFresh);
  }

  @Test
  void trueClearsFromBeforeAShortOutageLiftOnceOneHolderIsBack() {
    startAndCount();
    acknowledge(mesh.seats(9, 13), Kind.ATTACK);
    stopDeciding();
    acknowledge(mesh.seats(3, 7), Kind.CLEAR);
    killAll();
    mesh.pass(60_000);
    mesh.seats(0, 3).forEach(liar -> liar.tamper((_, message) -> message));
    mesh.seats(0, 3).forEach(Machine::start);
    mesh.start(mesh.seats(9, 16));
    mesh.pass(PROMISED_MILLIS);
    assertThat(blocking(mesh.seats(9, 16), PREFIX)).hasSize(7).noneMatch(DirectedMesh::isFresh);

    mesh.start(mesh.seats(8, 9));
    mesh.pass(PROMISED_MILLIS);

    assertThat(blocking(mesh.seats(8, 16), PREFIX)).isEmpty();
    assertThat(mesh.seats(8, 16)).allMatch(DirectedMesh::isFresh);
  }

  /** The seven see just the same, so they cannot lift, and must not say fresh. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTrueLiftIsWithheldAtStaleNodesUntilOneHolderIsBack(boolean doTheyRestart) {
    startAndCount();
    acknowledge(mesh.seats(9, 13), Kind.ATTACK);
    stopDeciding();
    acknowledge(mesh.seats(3, 7), Kind.CLEAR);
    recountOnTheLiarsPages(List.of(3, 4, 5, 6));
    mesh.pass(30_000);
    if (doTheyRestart) {
      restartThoseWhoRecounted(1);
    }
    assertThat(blocking(mesh.seats(9, 16), PREFIX)).hasSize(7).noneMatch(DirectedMesh::isFresh);

    mesh.world().machine(8).start();
    for (long millis = 0; millis < PROMISED_MILLIS; millis += 50) {
      mesh.pass(50);
      assertThat(blocking(mesh.seats(8, 16), PREFIX)).noneMatch(DirectedMesh::isFresh);
    }

    assertThat(mesh.seats(8, 16)).allMatch(DirectedMesh::isFresh);
  }

  /** What that costs: the liars show the clears here, and the promise is a lift in 10 s. */
  @Test
  @KnownBug("V18")
  void aTrueLiftComesThoughItsHoldersStayAway() {
    startAndCount();
    acknowledge(mesh.seats(9, 13), Kind.ATTACK);
    stopDeciding();
    acknowledge(mesh.seats(3, 7), Kind.CLEAR);
    recountOnTheLiarsPages(List.of(3, 4, 5, 6));
    mesh.pass(30_000);

    assertThat(blocking(mesh.seats(9, 16), PREFIX)).isEmpty();
  }

  /** Every seat is back. The liars hide a page each, which no honest seat has acknowledged. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pagesThatOnlyLiarsHoldKeepNobodyStale(boolean doTheyAnswer) {
    startAndCount();
    acknowledge(mesh.seats(9, 13), Kind.ATTACK);
    stopDeciding();
    acknowledge(mesh.seats(3, 7), Kind.CLEAR);
    acknowledge(mesh.seats(7, 8), Kind.ATTACK);
    killAll();
    for (Machine liar : mesh.seats(0, 3)) {
      long last = new Vault(liar.disk()).highest(liar.number());
      mesh.seats(3, 16).forEach(node -> node.disk().lose(liar.number(), last - 5));
      liar.tamper((_, message) ->
          switch (message) {
            case Stretch it -> doTheyAnswer ? new Stretch(it.request(), List.of()) : null;
            case Message.Fetched _, Message.Inventory _, Message.Keep _ -> null;
            default -> message;
          });
    }
    mesh.pass(OUTAGE_MILLIS);

    mesh.start(mesh.seats(0, 16));
    mesh.pass(2 * PROMISED_MILLIS);

    assertThat(mesh.seats(3, 16)).allMatch(DirectedMesh::isFresh);
    assertThat(blocking(mesh.seats(3, 16), PREFIX)).isEmpty();
  }

  /** Of 33 seats, six lie and stay away. A page may have as few as two honest holders. */
  @Test
  @KnownBug("J3")
  void norDoLiarsWhoStayAwayFromALargerMesh() {
    mesh = DirectedMesh.started(33);
    acknowledge(mesh.seats(17, 24), Kind.ATTACK);
    mesh.pass(15_000);
    mesh.seats(17, 33).forEach(Machine::kill);
    mesh.seats(0, 6).forEach(SteeredRecountTest::writeNothing);
    mesh.pass(40_000);
    acknowledge(mesh.seats(6, 13), Kind.CLEAR);
    acknowledge(mesh.seats(13, 14), Kind.ATTACK);
    assertThat(blocking(mesh.seats(6, 17), PREFIX)).as("set-up").hasSize(11);
    killAll();
    mesh.pass(OUTAGE_MILLIS);

    mesh.start(mesh.seats(6, 33));
    mesh.pass(2 * PROMISED_MILLIS);

    assertThat(mesh.seats(6, 33)).allMatch(DirectedMesh::isFresh);
    assertThat(blocking(mesh.seats(6, 33), PREFIX)).isEmpty();
  }

  /** The seven miss four accusations in a cut of 5 s, at whose end the six others die. */
  @Test
  void liarsLiftNothingAtNodesThatWereCutOffOnlyForSeconds() {
    startAndCount();
    acknowledge(mesh.seats(9, 13), Kind.ATTACK);
    acknowledge(mesh.seats(3, 4), Kind.CLEAR);
    Runnable heal = mesh.world().network().cut(mesh.seats(9, 16), Network.Way.BOTH);
    acknowledge(mesh.seats(4, 8), Kind.ATTACK);
    mesh.seats(3, 9).forEach(Machine::kill);
    for (Machine liar : mesh.seats(0, 3)) {
      liar.tamper((_, message) ->
          message instanceof Message.Changes it
              ? new Message.Changes(it.request(), it.next(), Quorums.encode(List.of(), 0), 0, 0)
              : FreshButWrongTest.withoutNewsOf(log -> log > 3 && log < 9, message));
    }
    heal.run();
    mesh.pass(PROMISED_MILLIS);

    acknowledge(mesh.seats(0, 3), Kind.CLEAR);
    mesh.pass(PROMISED_MILLIS);

    assertThat(blocking(mesh.seats(9, 16), PREFIX)).hasSize(7);
  }

  /** Nobody can write, so no page shows how old the mesh is. */
  @Test
  void nodesThatStoppedBeforeTheyHadSavedACountDoNotTakeTheMeshForNew() {
    mesh.start(mesh.seats(0, 16));
    stopDeciding();
    acknowledge(mesh.seats(3, 7), Kind.ATTACK);
    killAll();
    mesh.pass(OUTAGE_MILLIS);

    mesh.seats(6, 16).forEach(Machine::start);

    assertNobodyIsFreshWithoutTheBlock(mesh.seats(6, 16), 2 * PROMISED_MILLIS);
  }

  /** With the liars, one such node is enough to close the gaps of all. */
  @Test
  void aCountFromATimeThatTheMeshHasNotReachedClosesNoGap() {
    startAndCount();
    stopDeciding();
    acknowledge(mesh.seats(3, 7), Kind.ATTACK);
    killAll();
    mesh.pass(OUTAGE_MILLIS);
    var record = new ByteWriter();
    record.number(mesh.meshMillis() + 86_400_000);
    List.of(16, 16, 0).forEach(record::number);
    mesh.world().machine(15).disk().save("counted", record.toBytes());
    for (Machine liar : mesh.seats(0, 3)) {
      liar.tamper((_, message) ->
          message instanceof Message.Changes it
              ? it.withAssurance(true, mesh.meshMillis(), false)
              : message);
    }

    mesh.seats(0, 16).forEach(Machine::start);

    assertNobodyIsFreshWithoutTheBlock(mesh.seats(3, 16), PROMISED_MILLIS);
  }

  /** At 3,000 seats a node reads a second's pages in about a second, and is stale until it has. */
  @Test
  void aShortStopOfAllCostsNoMoreThanTwoMinutesOfPages() {
    mesh = DirectedMesh.started(5);
    stopAllAndCountThePagesRead();
  }

  @Test
  @KnownBug("R6")
  void norInAMeshThatHoldsVerdictsBack() {
    startAMeshThatHoldsVerdictsBack();
    stopAllAndCountThePagesRead();
  }

  /** Its accusers have been quiet since, as in any busy mesh. */
  @Test
  @KnownBug("R6")
  void norIfABlockBeganInTheMissedStretch() {
    startAMeshThatHoldsVerdictsBack();
    mesh.world().timeline().after(20_000, () -> post(mesh.seats(1, 3), Kind.ATTACK, PREFIX, 100));
    stopAllAndCountThePagesRead();
  }

  private void startAMeshThatHoldsVerdictsBack() {
    List<Integer> sites = IntStream.range(0, 5).boxed().toList();
    Rules rules = Rules.DEFAULT.with(Profile.scaledDown(4, 1, 1));
    mesh =
        new DirectedMesh(
            new World(sites, rules, Physics.TYPICAL, new SplittableRandom(1), Trace.NONE));
    mesh.start(mesh.seats(0, 5));
  }

  private void stopAllAndCountThePagesRead() {
    List<Machine> all = mesh.seats(0, 5);
    mesh.pass(20_000);
    post(mesh.seats(0, 1), Kind.ATTACK, PREFIX, 50);
    mesh.pass(595_000);
    Machine node = all.getFirst();
    long pagesOfALife = all.stream().mapToLong(it -> node.node().lastPage(it.number())).sum();
    killAll();
    mesh.pass(40_000);

    mesh.start(all);

    assertThat(all.stream().map(it -> it.node().status().counts().get("pages_recounted")))
        .allMatch(pages -> pages == null || pages < pagesOfALife / 5);
  }

  private void topUpAClearAndHideTheAccusationsAfterIt() {
    topUpAClearAfterAccusations();
    recountOnTheLiarsPages(List.of(0, 1, 2, 3));
    assertThat(mesh.seats(9, 16)).as("set-up").allMatch(it -> it.node().keepsUp());
  }

  private void topUpAClearAfterAccusations() {
    startAndCount();
    acknowledge(mesh.seats(9, 13), Kind.ATTACK);
    stopDeciding();
    acknowledge(mesh.seats(3, 4), Kind.CLEAR);
    acknowledge(mesh.seats(4, 8), Kind.ATTACK);
    mesh.seats(0, 3).forEach(liar -> liar.tamper((_, message) -> message));
    acknowledge(mesh.seats(0, 3), Kind.CLEAR);
  }

  private void restartThoseWhoRecounted(int atOnce) {
    for (int first = 9; first < 16; first += atOnce) {
      List<Machine> nodes = mesh.seats(first, first + atOnce);
      nodes.forEach(Machine::kill);
      mesh.pass(atOnce == 1 ? 0 : 40_000);
      mesh.start(nodes);
      mesh.pass(PROMISED_MILLIS);
    }
  }

  /** Those who were away return without the six honest seats that had stayed. */
  private void recountOnTheLiarsPages(List<Integer> shownLogs) {
    killAll();
    mesh.pass(OUTAGE_MILLIS);
    for (Machine liar : mesh.seats(0, 3)) {
      liar.tamper((_, message) ->
          switch (message) {
            case Stretch it ->
                new Stretch(
                    it.request(),
                    it.pages().stream()
                        .filter(page -> shownLogs.contains(page.header().reporter()))
                        .toList());
            case Message.Fetched _, Message.Inventory _ -> null;
            case Message.Changes it ->
                new Message.Changes(it.request(), it.next(), Quorums.encode(List.of(), 0), 0, 0);
            default -> message;
          });
    }
    mesh.seats(0, 3).forEach(Machine::start);
    mesh.start(mesh.seats(9, 16));
    mesh.pass(PROMISED_MILLIS);
  }

  private void assertNobodyIsFreshWithoutTheBlock(List<Machine> nodes, long forMillis) {
    for (long millis = 0; millis < forMillis; millis += 50) {
      mesh.pass(50);
      assertThat(freshWithout(nodes, PREFIX)).as("after %d ms", millis).isEmpty();
    }
    assertThat(nodes).allMatch(DirectedMesh::isFresh);
  }

  private void startAndCount() {
    mesh.start(mesh.seats(0, 16));
    mesh.pass(20_000);
  }

  /** The liars give receipts and write nothing, so nobody tallies. */
  private void stopDeciding() {
    mesh.seats(9, 16).forEach(Machine::kill);
    mesh.seats(0, 3).forEach(SteeredRecountTest::writeNothing);
    mesh.pass(40_000);
  }

  static void writeNothing(Machine liar) {
    liar.tamper((_, message) ->
        switch (message) {
          case Message.Hold _, Message.LastPage _, Message.Changes _ -> null;
          default -> message;
        });
  }

  private void acknowledge(List<Machine> reporters, Kind kind) {
    List<Outcome> outcomes = post(reporters, kind, PREFIX, 100);
    mesh.pass(5_000);
    assertThat(outcomes).hasSameSizeAs(reporters).allMatch(Outcome.Acknowledged.class::isInstance);
  }

  private void killAll() {
    mesh.world().members().stream().filter(Machine::isUp).forEach(Machine::kill);
  }

  private List<Page> emptyPagesAfterItsLast(Machine liar, int count) {
    int log = liar.number();
    var vault = new Vault(liar.disk());
    Header last = vault.pagesFrom(log, vault.highest(log), 1).getFirst().header();
    byte[] body = ByteWriter.encode(new Body(List.of(), List.of())::write);
    byte[] news = ByteWriter.encode(News.NONE::write);
    Hash meshId = mesh.world().roster().roster().meshId();
    var pages = new ArrayList<Page>();
    while (pages.size() < count) {
      long stampMillis = last.stampMillis() + 20;
      last =
          new Header(
              log,
              last.number() + 1,
              last.stampMillis(),
              stampMillis,
              Math.max(last.paidUntilMillis(), stampMillis) + 6,
              stampMillis,
              last.nextSeq(),
              0,
              last.hash(),
              EntryTree.hashOf(body),
              Hash.of(news));
      pages.add(new Page(last, news, body, SealedHeader.sign(last, meshId, liar.signer()).seal()));
    }
    return pages;
  }
}
