package repmesh.core.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import repmesh.core.log.Bulletin;
import repmesh.core.log.ForkProof;
import repmesh.core.log.Header;
import repmesh.core.log.Page;
import repmesh.core.log.Pages;
import repmesh.core.log.Sequel;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.Seats;
import repmesh.core.wire.Message.Follow;
import repmesh.core.wire.Message.Head;
import repmesh.core.wire.Message.Heads;
import repmesh.core.wire.Message.Papers;
import repmesh.core.wire.Message.Position;
import repmesh.core.wire.Message.Pull;
import repmesh.core.wire.Message.Pulled;
import repmesh.core.wire.Message.Relay;

class GossipTest {
  private static final int AUTHOR = 1;
  private static final int PEER = 2;
  private static final long OLD_MILLIS = Follower.START_MILLIS - 300_000;

  private final Follower node = new Follower();
  private final List<Bulletin> log = grow(List.of(), 40, OLD_MILLIS);

  @Test
  void oldPagesCostOneCheckForEachRun() {
    node.takes(PEER, log);

    assertThat(node.heard).isEqualTo(LongStream.rangeClosed(1, 40).boxed().toList());
    assertThat(node.checks).as("pages 16, 32 and 40").isEqualTo(3);
  }

  @Test
  void aLogIsFollowedOnlyAsFarAsItKeepsToItsQuota() {
    var large = new Follower(Seats.roster(3_000));
    // 500 IPv6 items a second are well within the rate, but three times the quota's.
    Header last = Header.origin(AUTHOR);
    for (int second = 0; second < 100; second++) {
      Page page =
          Pages.after(
                  large.self.roster(),
                  last,
                  1,
                  OLD_MILLIS + second * 1_000L,
                  500 * Pages.LONG_ITEM_BYTES)
              .getFirst();
      large.takes(PEER, List.of(page.bulletin()));
      last = page.header();
    }

    assertThat(large.heard).hasSize(74);
  }

  @Test
  void aSealThatWasNotCheckedIsNeverPassedOn() {
    var spoiled = new ArrayList<>(log);
    spoiled.set(4, withBadSeal(log.get(4)));
    node.takes(PEER, spoiled);

    assertThat(node.serves(AUTHOR, 1))
        .hasSize(40)
        .filteredOn(Bulletin::isSealed)
        .allMatch(page -> page.sealed().isGenuine(node.self.directory(), Seats.VERIFIER));
  }

  @Test
  void whatWasTakenInRunsCanBeHandedOnFromAnyPage() {
    node.takes(PEER, log);
    for (int had = 0; had < log.size(); had++) {
      var other = new Follower();
      other.takes(PEER, log.subList(0, had));
      other.takes(PEER, node.serves(AUTHOR, had + 1));

      assertThat(other.heard).isEqualTo(node.heard);
      assertThat(other.blames(PEER)).isFalse();
    }
  }

  @Test
  void nothingOfARunCountsIfItsLastSealIsForged() {
    node.takes(PEER, List.of(log.get(0), log.get(1), withBadSeal(log.get(2))));

    assertThat(node.heard).isEmpty();
    assertThat(node.blames(PEER)).isTrue();
  }

  @Test
  void aPageThatNoSealVouchesForDoesNotCount() {
    Bulletin smuggled = grow(log.subList(0, 1), 1, OLD_MILLIS + 999).getLast().unsealed();

    node.takes(PEER, List.of(log.get(0)));
    node.takes(PEER, List.of(smuggled, log.get(2)));
    node.takes(PEER, List.of(smuggled));
    node.isRelayed(PEER, new Relay(List.of(smuggled)));

    assertThat(node.heard).containsExactly(1L);
  }

  @Test
  void aRunMayNotOutgrowTheSpacingOfSeals() {
    var stripped = new ArrayList<>(log);
    stripped.set(15, log.get(15).unsealed());
    node.takes(PEER, stripped);

    assertThat(node.heard).isEmpty();
  }

  @Test
  void aForkIsProvedThoughTheOtherBranchComesWithoutItsSeals() {
    node.takes(PEER, grow(log.subList(0, 2), 1, OLD_MILLIS + 999));
    node.takes(
        PEER, log.subList(3, 10).stream().map(p -> p.number() < 10 ? p.unsealed() : p).toList());

    assertThatTheForkConvincesOthers();
  }

  @Test
  void aForkIsProvedThoughThisNodeHasDroppedTheSealsOfItsOwnBranch() {
    node.takes(PEER, log.subList(0, 10));
    node.takes(PEER, grow(log.subList(0, 2), 1, OLD_MILLIS + 999));

    assertThatTheForkConvincesOthers();
  }

  @Test
  void headersThatNoSealVouchesForProveNothing() {
    Header madeUp = grow(log.subList(0, 2), 1, OLD_MILLIS + 999).getLast().header();
    var proof = new ForkProof(log.get(2).sealed(), List.of(madeUp), log.get(3).sealed());

    node.registry.take(PEER, new Papers(null, List.of(), List.of(proof)));

    assertThat(node.registry.forked()).isEmpty();
  }

  @Test
  void pagesThatALiarLeavesInTheVaultDoNotHideThoseThatWereFollowed() {
    List<Bulletin> expired = grow(List.of(), 20, OLD_MILLIS - 600_000);
    List<Bulletin> alive = grow(expired, 3, OLD_MILLIS).subList(20, 23);
    node.takes(PEER, alive);
    Bulletin future = grow(List.of(), 1, Follower.START_MILLIS + 600_000).getLast();
    node.vault.put(new Page(future.header(), future.news(), Pages.body(), future.seal()));

    node.gossip.pull(5, new Pull(List.of(new Position(AUTHOR, 1)), OLD_MILLIS - 300_000));

    assertThat(node.sent(Pulled.class).getLast().bulletins())
        .extracting(Bulletin::number)
        .containsExactly(21L, 22L, 23L);
  }

  @Test
  void aHeadThatIsAboutToAgeOutIsNotShownToANodeThatCatchesUp() {
    node.takes(PEER, log.subList(0, 1));
    assertThat(node.gossip.logs().headsThatCanBePulled()).hasSize(1);

    node.uptimeMillis += 299_000;
    assertThat(node.gossip.logs().headsThatCanBePulled()).isEmpty();
  }

  @Test
  void aFollowerRebuildsRelayedPagesAndGetsNoneThatWereCaughtUpOn() {
    node.gossip.follow(3, new Follow(List.of(AUTHOR), true));
    node.takes(PEER, log);
    Bulletin next = grow(log, 1, OLD_MILLIS + 50_000).getLast();
    node.isRelayed(PEER, new Relay(List.of(next)));
    Relay relayed = node.sent(Relay.class).getLast();

    var other = new Follower();
    other.takes(PEER, log);
    other.isRelayed(PEER, relayed);

    assertThat(relayed.pages()).singleElement().isInstanceOf(Sequel.class);
    assertThat(other.gossip.logs().head(AUTHOR)).isEqualTo(next.header());
  }

  @Test
  void aNodeThatIsBehindChecksOneSealForAllThePagesThatWait() {
    node.takes(PEER, log.subList(0, 1));
    log.stream()
        .skip(1)
        .forEach(page -> node.gossip.relay(PEER, new Relay(List.of(Sequel.of(page)))));
    node.gossip.poll();

    assertThat(node.heard).isEqualTo(LongStream.rangeClosed(1, 40).boxed().toList());
    assertThat(node.checks).as("pages 1, 16, 32 and 40").isEqualTo(4);
    assertThat(node.serves(AUTHOR, 1).stream().filter(Bulletin::isSealed)).hasSize(4);
  }

  @Test
  void aBadSealAtTheEndOfWaitingPagesLosesOnlyItsOwnPage() {
    node.takes(PEER, log.subList(0, 1));
    node.isRelayed(
        PEER,
        new Relay(
            List.of(
                Sequel.of(log.get(1)), Sequel.of(log.get(2)), Sequel.of(withBadSeal(log.get(3))))));

    assertThat(node.heard).containsExactly(1L, 2L, 3L);
  }

  @Test
  void waitingPagesReachFollowersEachWithItsSeal() {
    node.takes(PEER, log.subList(0, 1));
    node.gossip.follow(3, new Follow(List.of(AUTHOR), true));
    node.isRelayed(PEER, new Relay(List.of(Sequel.of(log.get(1)), Sequel.of(log.get(2)))));

    assertThat(node.sent(Relay.class).getLast().pages()).hasSize(2);
    assertThat(node.checks).isEqualTo(3);
  }

  @Test
  void aSequelOfAnotherBranchIsAskedForWholeAndBlamesNobody() {
    node.takes(PEER, grow(log.subList(0, 2), 1, OLD_MILLIS + 999));
    node.isRelayed(PEER, new Relay(List.of(Sequel.of(log.get(3)))));

    assertThat(node.heard).hasSize(3);
    assertThat(node.blames(PEER)).isFalse();
    assertThat(node.sent(Pull.class).getLast().from()).containsExactly(new Position(AUTHOR, 4));
  }

  @Test
  void aBriefHeadIsReadAsTheNearestPage() {
    node.takes(PEER, grow(List.of(), 126, OLD_MILLIS));

    assertThat(pullsAfterBriefHead(100)).isEmpty();
    assertThat(pullsAfterBriefHead(130 % Heads.BRIEF_MODULUS))
        .singleElement()
        .extracting(Pull::from)
        .isEqualTo(List.of(new Position(AUTHOR, 127)));
  }

  @Test
  void aReplyLeavesOutOnlyTheHeadsThatThePartnerHasJustShown() {
    assertThat(replyTo(List.of())).isEmpty();

    node.takes(PEER, log.subList(0, 2));
    assertThat(replyTo(List.of(new Head(AUTHOR, 1, 0))))
        .extracting(Head::number)
        .containsExactly(2L);

    node.takes(PEER, log.subList(2, 3));
    assertThat(replyTo(List.of(new Head(AUTHOR, 3, 0)))).isEmpty();
  }

  @Test
  void aPeerThatKnowsAGuestByAnotherKeyIsAskedForItsLogOnlyOnce() {
    Directory directory = node.self.directory();
    Invitation twin = directory.invite(Seats.signer(AUTHOR), Seats.signer(77).key(), "twin");
    node.self.know(directory.with(List.of(twin)));
    int guest = twin.number();

    node.gossip.want(PEER, guest, 3);
    assertThat(node.sent(Pull.class)).hasSize(1);
    node.takes(PEER, EmptyPages.grow(guest, List.of(), 3, OLD_MILLIS));
    node.gossip.want(PEER, guest, 4);
    assertThat(node.sent(Pull.class)).hasSize(1);

    node.gossip.want(PEER + 1, guest, 4);
    assertThat(node.sent(Pull.class)).hasSize(2);
  }

  private List<Head> replyTo(List<Head> shown) {
    node.sent.clear();
    node.gossip.heads(PEER, new Heads(0, shown, true, 0, true));
    return ((Heads) node.sent.getLast()).heads();
  }

  private List<Pull> pullsAfterBriefHead(long number) {
    node.gossip.heads(PEER, new Heads(0, List.of(new Head(AUTHOR, number, 0)), true, 0, false));
    node.uptimeMillis += 500;
    return node.sent(Pull.class);
  }

  private void assertThatTheForkConvincesOthers() {
    var other = new Follower();
    other.registry.take(PEER, node.sent(Papers.class).getLast());

    assertThat(other.registry.forked()).containsExactly(AUTHOR);
    assertThat(node.blames(PEER)).isFalse();
  }

  private static Bulletin withBadSeal(Bulletin page) {
    return new Bulletin(page.header(), page.news(), new byte[page.seal().length]);
  }

  private static List<Bulletin> grow(List<Bulletin> start, int more, long fromMillis) {
    return EmptyPages.grow(AUTHOR, start, more, fromMillis);
  }
}
