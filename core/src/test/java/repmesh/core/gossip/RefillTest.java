package repmesh.core.gossip;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.host.Timing.NEVER;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.host.Timing;
import repmesh.core.log.Allowance;
import repmesh.core.log.Page;
import repmesh.core.log.PageHeader;
import repmesh.core.wire.MessageType;

/** A node says that it has swept only once it has what was written while it was away. */
@SuppressWarnings("UnnecessaryLambda")
class RefillTest {
  private static final IntPredicate ALL = _ -> true;
  private static final IntPredicate LIARS = seat -> seat < 3;
  private static final IntPredicate HONEST = LIARS.negate();
  private static final long FORGOTTEN_MILLIS = PageCache.KEEP_MILLIS + 2_000;

  @ParameterizedTest
  @ValueSource(ints = {16, 48})
  void aWipedNodeGetsBackThePagesOfTheLivingAndTheDead(int seats) {
    var mesh = GossipMesh.running(seats, 1);
    mesh.withhold(LIARS);
    List<Page> pages = mesh.write(5_000, HONEST, 200);
    mesh.node(7).kill();
    mesh.node(8).kill();
    mesh.run(FORGOTTEN_MILLIS);
    mesh.node(5).restartWiped();
    assertSweptOnlyWith(mesh, seat -> seat == 5, pages);
    assertThat(mesh.node(5).gossip().completeUntilMillis(7, mesh.horizonMillis))
        .isGreaterThan(pages.getFirst().stampMillis());
  }

  /** It is not fresh without its own sensor's verdicts, and needs no others for that. */
  @Test
  void aWipedNodeGetsItsOwnLogLongBeforeTheRest() {
    var mesh = GossipMesh.running(32, 1);
    List<Page> pages = mesh.write(20_000, ALL, 1_000);
    List<Page> own = pages.stream().filter(page -> page.reporter() == 5).toList();
    mesh.run(FORGOTTEN_MILLIS);
    GossipNode node = mesh.node(5);
    node.restartWiped();

    mesh.await(20_000, () -> node.hasHeard(own));

    assertThat(pages.stream().filter(page -> node.hasHeard(List.of(page))).count())
        .isLessThan(pages.size() / 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 16, 48})
  void bothSidesOfACutCatchUp(int seats) {
    var mesh = GossipMesh.running(seats, 2);
    mesh.cut(seat -> seat % 2 == 0);
    List<Page> pages = mesh.write(5_000, ALL, 5);
    mesh.run(FORGOTTEN_MILLIS);
    mesh.heal();
    long healedMillis = mesh.nowMillis();
    mesh.await(
        5_000,
        () ->
            mesh.running()
                .allMatch(node ->
                    Objects.requireNonNull(node.gossip().newest(1 - node.number % 2)).stampMillis()
                        > healedMillis));
    mesh.await(
        5_000,
        () ->
            mesh.running()
                .allMatch(node ->
                    IntStream.range(0, seats)
                        .allMatch(seat -> node.gossip().heardUntilMillis(seat) > healedMillis)));
    assertThat(mesh.running()).allMatch(node -> node.hasHeard(pages));
  }

  @Test
  void alsoThroughOneBridge() {
    var mesh = GossipMesh.running(16, 3);
    mesh.cut(seat -> seat % 2 == 0);
    List<Page> pages = mesh.write(5_000, ALL, 5);
    mesh.run(FORGOTTEN_MILLIS);
    mesh.connect((one, other) -> one % 2 == other % 2 || one + other == 1);
    mesh.awaitHeard(6_000, ALL, pages);
  }

  @ParameterizedTest
  @ValueSource(longs = {3_000, 20_000})
  void aPausedNodeWhoseFramesWereDroppedCatchesUp(long pauseMillis) {
    var mesh = GossipMesh.running(16, 4);
    mesh.node(5).pause(pauseMillis);
    mesh.tamperer = (_, to, frame) -> to == 5 ? null : frame;
    List<Page> pages = mesh.write(pauseMillis, seat -> seat > 5, 1_000);
    mesh.withhold(LIARS);
    assertSweptOnlyWith(mesh, seat -> seat == 5, pages);
  }

  @ParameterizedTest
  @ValueSource(ints = {16, 48})
  void afterAnOutageOfAllOneDiskIsEnoughForEachPage(int seats) {
    var mesh = GossipMesh.running(seats, 5);
    List<Page> pages = mesh.write(3_000, ALL, 5);
    mesh.run(100);
    mesh.running(ALL).forEach(GossipNode::kill);
    for (int i = 0; i < 5; i++) {
      pages.add(mesh.node(4).signer.next(mesh.nowMillis(), i));
      mesh.node(9 + i % 2).store(pages.getLast());
    }
    mesh.run(3 * 3_600_000);
    mesh.withhold(LIARS);
    IntStream.range(0, seats).filter(seat -> seat != 4).forEach(seat -> mesh.node(seat).start());
    mesh.awaitHeard(10_000, HONEST, pages);
  }

  @ParameterizedTest
  @ValueSource(ints = {16, 48})
  void aPageThatALiarGaveToNoDiskIsRefilledToo(int seats) {
    var mesh = GossipMesh.running(seats, 6);
    mesh.withhold(LIARS);
    Page page = mesh.node(0).signer.fork().next(mesh.nowMillis(), 1);
    mesh.slip(1, 6, page);
    mesh.run(2 * FORGOTTEN_MILLIS);
    mesh.node(5).restartWiped();
    assertSweptOnlyWith(mesh, seat -> seat == 5, List.of(page));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneBusyLogIsWaitedForWhileItsHoldersServeIt(boolean wasCutOff) {
    var mesh = GossipMesh.running(7, 15);
    mesh.cut(seat -> seat == 5);
    List<Page> pages = mesh.write(150_000, seat -> seat == 3, 4_000);
    mesh.run(FORGOTTEN_MILLIS);
    if (!wasCutOff) {
      mesh.node(5).restartWiped();
    }

    mesh.farMillis = 150;
    mesh.heal();
    long healedMillis = mesh.nowMillis();

    mesh.await(60_000, () -> mesh.node(5).gossip().sweptMillis() > healedMillis + 1_000);
    assertThat(mesh.node(5).hasHeard(pages)).isTrue();
  }

  @Test
  void alsoWhileAllItsHoldersAreTooBusyToAnswer() {
    var mesh = GossipMesh.running(7, 16);
    List<Page> pages = mesh.write(20_000, seat -> seat == 3, 1);
    mesh.run(FORGOTTEN_MILLIS);
    mesh.tamperer = (_, _, frame) -> MessageType.of(frame) == MessageType.REFILL ? null : frame;

    mesh.node(5).restartWiped();
    long startMillis = mesh.nowMillis();
    mesh.run(30_000);

    assertThat(mesh.node(5).gossip().sweptMillis()).isLessThan(startMillis);
    mesh.tamperer = (_, _, frame) -> frame;
    assertSweptOnlyWith(mesh, seat -> seat == 5, pages);
  }

  @Test
  void pagesThatOnlyLiarsMayHaveDoNotHoldUpAStart() {
    var mesh = GossipMesh.running(16, 17);
    mesh.withhold(LIARS);
    for (int liar = 0; liar < 3; liar++) {
      mesh.node(liar).signer.next(mesh.nowMillis(), 1);
      mesh.slip((liar + 1) % 3, 6, mesh.node(liar).signer.next(mesh.nowMillis(), 1));
    }
    mesh.run(FORGOTTEN_MILLIS);

    mesh.node(5).restartWiped();

    mesh.await(10_000, () -> mesh.node(5).sweepLagMillis() < Timing.SPREAD_MILLIS);
  }

  @Test
  void holdersThatAreBusyAreAskedAgain() {
    var mesh = GossipMesh.running(16, 7);
    List<Page> pages = mesh.write(20_000, seat -> seat > 9, 1_000);
    mesh.run(FORGOTTEN_MILLIS);
    mesh.tamperer =
        (_, _, frame) ->
            MessageType.of(frame) == MessageType.REFILL && mesh.random.nextBoolean() ? null : frame;
    mesh.node(5).restartWiped();
    mesh.awaitHeard(10_000, ALL, pages);
  }

  @Test
  void liarsWhoseLogsKeepGrowingHolesHoldUpNoSweep() {
    var mesh = GossipMesh.running(16, 8);
    mesh.withhold(LIARS);
    var unsent = new ArrayList<Page>();
    for (int step = 0; step < 60; step++) {
      for (int liar = 0; liar < 3; liar++) {
        unsent.add(mesh.node(liar).signer.next(mesh.nowMillis(), 1));
        mesh.slip((liar + 1) % 3, 3 + step % 13, mesh.node(liar).signer.next(mesh.nowMillis(), 1));
      }
      mesh.slip(0, 5, unsent.removeFirst());
      mesh.write(500, HONEST, 1);
      assertThat(mesh.running(HONEST))
          .allSatisfy(node -> assertThat(node.sweepLagMillis()).isLessThan(2_500));
    }
  }

  @Test
  void norDoThoseWhoAlsoDribbleThePagesOfASeatThatOnlyTheyReach() {
    var mesh = GossipMesh.running(16, 13);
    mesh.withhold(LIARS);
    mesh.cut(seat -> seat == 15);
    var hidden = new ArrayDeque<>(mesh.write(20_000, seat -> seat == 15, 1));
    for (int step = 0; step < 40; step++) {
      hidden.addAll(mesh.write(500, seat -> seat == 15, 1));
      mesh.inject(
          0, 5, List.of(Item.of(Objects.requireNonNull(mesh.node(15).gossip().newest(15)))));
      for (int liar = 0; liar < 3; liar++) {
        mesh.node(liar).signer.next(mesh.nowMillis(), 1);
        mesh.node(5)
            .receive(1, liar, new GossipMessage.Refilled(0, List.of(hidden.element())).toFrame());
      }
      hidden.remove();
      assertThat(mesh.node(5).sweepLagMillis()).isLessThan(2 * Timing.SPREAD_MILLIS);
    }
  }

  @Test
  void anAuthorWhoseLastPageHasExpiredIsHeardWithoutIt() {
    var mesh = GossipMesh.running(3, 14);
    mesh.connect((one, other) -> one == 1 || other == 1);
    Page old = mesh.node(0).signer.next(mesh.horizonMillis - 1, 1);
    mesh.node(0).kill();
    mesh.node(0).store(old);
    mesh.node(0).start();
    long startMillis = mesh.nowMillis();
    mesh.await(10_000, () -> mesh.node(2).gossip().heardUntilMillis(0) > startMillis);
  }

  @Test
  void heartbeatsWithoutTheirPagesDoNotCountAsHeard() {
    var mesh = GossipMesh.running(16, 9);
    mesh.cut(seat -> seat == 4);
    mesh.run(1_000);
    Page page = mesh.node(4).write(1);
    mesh.run(FORGOTTEN_MILLIS);
    mesh.inject(0, 5, List.of(Item.of(Objects.requireNonNull(mesh.node(4).gossip().newest(4)))));
    mesh.run(FORGOTTEN_MILLIS);
    assertThat(mesh.node(5).gossip().heardUntilMillis(4))
        .isBetween(NEVER + 1, page.stampMillis() - 1);
  }

  @Test
  void anAuthorThatHasLostPagesIsHeardButNotComplete() {
    var mesh = GossipMesh.running(5, 10);
    mesh.cut(seat -> seat == 4);
    Page lost = mesh.node(4).write(1);
    mesh.node(4).restartWiped();
    mesh.heal();
    Gossip other = mesh.node(0).gossip();
    mesh.await(10_000, () -> other.heardUntilMillis(4) > lost.stampMillis());
    Page next = mesh.node(4).write(1);
    mesh.await(2_000, () -> other.heardUntilMillis(4) > next.stampMillis());
    assertThat(other.completeUntilMillis(4, lost.stampMillis()))
        .isLessThanOrEqualTo(lost.stampMillis());
    assertThat(other.completeUntilMillis(4, lost.stampMillis() + 1))
        .isGreaterThan(next.stampMillis());
  }

  @Test
  void aRefillGoesBackToTheHorizonNewestFirst() {
    var mesh = GossipMesh.running(3, 11);
    List<Page> pages = storePast(mesh, 1_000, 1_000, 100);
    mesh.node(1).restartWiped();
    List<Page> wanted =
        pages.stream().filter(page -> page.stampMillis() >= mesh.horizonMillis).toList();
    mesh.awaitHeard(10_000, ALL, wanted);
    mesh.run(3_000);
    assertThat(pages).filteredOn(page -> mesh.node(1).heardMillis(page) != NEVER).isEqualTo(wanted);
    assertThat(wanted.reversed().stream().map(mesh.node(0)::heardMillis)).isSorted();
  }

  @Test
  void withoutAHorizonItGoesBackOnlySoFar() {
    var mesh = new GossipMesh(3, 3, 12);
    mesh.horizonMillis = NEVER;
    List<Page> pages = storePast(mesh, 3_000, 10_000, PageHeader.MAX_ENTRIES);
    mesh.run(20_000);
    long mostEntries =
        Allowance.toWrite(mesh.roster.roster(), 0).mostEntriesIn(3 * mesh.rules.memoryMillis());
    assertThat(pages.stream().filter(page -> mesh.node(1).heardMillis(page) != NEVER).count())
        .isBetween(mostEntries / 2 / PageHeader.MAX_ENTRIES, mostEntries / PageHeader.MAX_ENTRIES);
  }

  /** More pages than the bound on old ones, from the ten minutes before an outage of fifteen. */
  @Test
  void noBoundCutsPagesThatCanStillMakeABlock() {
    var mesh = new GossipMesh(3, 3, 13);
    mesh.horizonMillis = mesh.nowMillis() - 25 * 60_000;
    List<Page> pages = pastPages(mesh, 12_000, 50, mesh.horizonMillis);
    pages.forEach(mesh.node(0)::store);
    mesh.awaitHeard(60_000, ALL, pages.subList(0, 1));

    mesh.node(1).kill();
    mesh.node(1).start();

    mesh.await(60_000, () -> isComplete(mesh, 1, pages));
    assertThat(mesh.running()).allMatch(node -> node.hasHeard(pages));
  }

  @Test
  void whatTheBoundHasCutStaysCutWhenTheHorizonMoves() {
    var mesh = new GossipMesh(3, 3, 12);
    mesh.horizonMillis = NEVER;
    storePast(mesh, 3_000, 10_000, PageHeader.MAX_ENTRIES);
    mesh.run(20_000);

    mesh.horizonMillis = 1;
    mesh.run(15_000);

    assertThat(mesh.node(1).gossip().heardUntilMillis(0)).isGreaterThan(mesh.nowMillis() - 2_000);
    assertThat(mesh.node(1).count("logs_cut_short")).isPositive();
  }

  @Test
  void aLiarsOldPagesLeaveOnlySoManyGapsAndYetAllCanBeFetched() {
    var mesh = new GossipMesh(3, 3, 14);
    mesh.horizonMillis = NEVER;
    mesh.await(20_000, () -> mesh.running().allMatch(node -> node.gossip().sweptMillis() > NEVER));
    mesh.node(0).kill();
    List<Page> pages = pastPages(mesh, 6_000, 50, mesh.nowMillis() - 25 * 60_000);
    for (int i = 1; i < pages.size(); i += 2) {
      mesh.slip(2, 1, pages.get(i));
      mesh.run(2);
    }
    mesh.run(1_000);
    assertThat(pages)
        .filteredOn(page -> mesh.node(1).heardMillis(page) != NEVER)
        .hasSizeBetween(1, HeardLogs.MOST_RUNS);

    pages.forEach(mesh.node(2)::store);
    mesh.node(2).kill();
    mesh.node(2).start();

    mesh.await(120_000, () -> isComplete(mesh, 1, pages));
  }

  @Test
  void lostPagesAreGivenUpHoweverManyGapsTheyLeave() {
    var mesh = new GossipMesh(3, 3, 15);
    List<Page> pages = pastPages(mesh, 1_200, 50, mesh.nowMillis() - 120_000);
    List<Page> left = pages.stream().filter(page -> page.number() % 2 == 0).toList();
    left.forEach(mesh.node(0)::store);
    mesh.run(20_000);
    left.forEach(page -> mesh.slip(2, 1, page));
    mesh.awaitHeard(10_000, seat -> seat == 1, left);

    AwaitedPages awaited = mesh.node(1).gossip().awaited();
    awaited.followMarks(new long[] {pages.size(), 0, 0});

    assertThat(awaited.missing()).isNotEmpty();
    mesh.await(30_000, () -> awaited.missing().isEmpty());
  }

  private static boolean isComplete(GossipMesh mesh, int node, List<Page> pages) {
    return mesh.node(node).gossip().completeUntilMillis(0, pages.getFirst().stampMillis())
        >= pages.getLast().stampMillis();
  }

  private static List<Page> pastPages(GossipMesh mesh, int count, long gapMillis, long fromMillis) {
    return IntStream.range(0, count)
        .mapToObj(i -> mesh.node(0).signer.next(fromMillis + i * gapMillis, 1))
        .toList();
  }

  /** The pages say that they have so many entries, and have none that can be read. */
  private static List<Page> storePast(GossipMesh mesh, int count, long gapMillis, int entries) {
    List<Page> pages =
        IntStream.range(0, count)
            .mapToObj(i ->
                mesh.node(0)
                    .signer
                    .next(mesh.nowMillis() - (count - i) * gapMillis, entries, new byte[100]))
            .toList();
    pages.forEach(mesh.node(0)::store);
    return pages;
  }

  private static void assertSweptOnlyWith(GossipMesh mesh, IntPredicate at, List<Page> pages) {
    long writtenMillis = mesh.nowMillis() + GossipMesh.FAR_MILLIS;
    for (GossipNode node : mesh.running(at)) {
      mesh.await(10_000, () -> node.gossip().sweptMillis() > writtenMillis);
      assertThat(pages.stream().filter(page -> node.heardMillis(page) == NEVER).count())
          .as("pages missing")
          .isZero();
    }
  }
}
