package repmesh.core.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.Bulletin;
import repmesh.core.log.Page;
import repmesh.core.log.Pages;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Seats;
import repmesh.core.wire.Message;
import repmesh.core.wire.Message.Follow;
import repmesh.core.wire.Message.Position;
import repmesh.core.wire.Message.Pull;
import repmesh.core.wire.Message.Pulled;
import repmesh.core.wire.Message.Relay;

class GapsTest {
  private static final Roster ROSTER = Seats.roster(16, 16, 16, 16);
  private static final int AUTHOR = 40;
  private static final int CLAIMANT = 50;
  private static final int EXPIRED = 1_000;
  private static final int PAGES = 3_000;
  private static final Pulled NOTHING = new Pulled(List.of(), 1);

  /** The first pages are older than the memory of 10 minutes. */
  private static final List<Page> LOG =
      Pages.of(ROSTER, AUTHOR, PAGES, Follower.START_MILLIS - 600_000 - 100L * EXPIRED, 100);

  private final Follower node = new Follower(ROSTER);
  private final Follower holder = new Follower(ROSTER);
  private final Cells cells = node.self.directory().cells();
  private final List<Integer> asked = new ArrayList<>();

  GapsTest() {
    LOG.forEach(holder.vault::put);
  }

  @Test
  void theWitnessOfItsOwnCellServesALogFromItsOldestLivePage() {
    node.gossip.want(CLAIMANT, AUTHOR, PAGES);
    run(1_000, (_, pull) -> fromTheVault(pull));

    assertThat(node.heard).isEqualTo(LongStream.rangeClosed(EXPIRED + 1, PAGES).boxed().toList());
    assertThat(asked).containsOnly(cells.witness(node.self.cell(), AUTHOR));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLogIsReachedThoughItsAuthorIsDeadAndOnlyStandInsHaveIt(boolean othersAreSilent) {
    List<Integer> standIns =
        IntStream.range(0, cells.count())
            .mapToObj(
                cell -> cells.firstInLine(cell, AUTHOR, it -> it != cells.witness(cell, AUTHOR)))
            .filter(seat -> seat != AUTHOR && seat != CLAIMANT)
            .toList();
    node.unlinked.add(AUTHOR);

    node.gossip.want(CLAIMANT, AUTHOR, PAGES);
    run(
        20_000,
        (peer, pull) ->
            standIns.contains(peer) ? fromTheVault(pull) : othersAreSilent ? null : NOTHING);

    assertThat(node.gossip.logs().reached(AUTHOR)).isEqualTo(PAGES);
  }

  @Test
  void aWitnessThatGivesAPageAtATimeIsPassedOver() {
    int witness = cells.witness(node.self.cell(), AUTHOR);

    node.gossip.want(CLAIMANT, AUTHOR, PAGES);
    run(
        1_000,
        (peer, pull) -> {
          List<Bulletin> pages = fromTheVault(pull).bulletins();
          return new Pulled(peer == witness ? pages.subList(0, 1) : pages, 1);
        });

    assertThat(node.gossip.logs().reached(AUTHOR)).isEqualTo(PAGES);
  }

  @Test
  void onlyAFewRequestsAreOpenAndTheLogThatIsFurthestBehindGoesFirst() {
    for (int log = 1; log < 64; log++) {
      long ageMillis = log == 33 ? 400_000 : 100_000;
      node.takes(
          CLAIMANT,
          List.of(
              Pages.of(ROSTER, log, 1, Follower.START_MILLIS - ageMillis, 0).get(0).bulletin()));
      node.gossip.want(CLAIMANT, log, 1_000);
    }
    node.uptimeMillis += 50;

    List<Pull> pulls = node.sent(Pull.class);
    assertThat(pulls).hasSizeBetween(1, Gaps.MOST_OPEN_REQUESTS);
    assertThat(pulls.getFirst().from()).containsExactly(new Position(33, 2));
  }

  @Test
  void smallGapsAreAskedForAtOnceOfEveryPeerThatClaimsThem() {
    List<Integer> peers = IntStream.rangeClosed(1, 20).boxed().toList();
    peers.forEach(peer -> node.gossip.want(peer, AUTHOR, 9));

    run(10, (_, _) -> null);

    assertThat(asked).containsExactlyInAnyOrderElementsOf(peers);
  }

  @Test
  void aFalseClaimCostsARequestASecondAndNotForLong() {
    node.gossip.want(CLAIMANT, AUTHOR, 1L << 47);
    run(10_000, (_, _) -> NOTHING);
    assertThat(asked).hasSizeBetween(5, 20);

    run(60_000, (_, _) -> NOTHING);
    asked.clear();
    run(10_000, (_, _) -> NOTHING);
    assertThat(asked).isEmpty();
  }

  @Test
  void aLogWhosePagesWaitTooLongIsShedAndFollowedAgainOnceItIsFilledIn() {
    int source = cells.witness(node.self.cell(), AUTHOR);
    node.gossip.tick();
    node.gossip.relay(source, new Relay(List.of(LOG.get(EXPIRED + 20).bulletin())));
    node.uptimeMillis += 2_000;
    node.sent.clear();

    node.gossip.poll();
    node.gossip.tick();
    assertThat(node.heard).isEmpty();
    assertThat(subscriptions()).containsExactly(false);

    run(1_000, (_, pull) -> fromTheVault(pull));
    node.gossip.tick();
    assertThat(node.gossip.logs().reached(AUTHOR)).isEqualTo(PAGES);
    assertThat(subscriptions()).endsWith(true);
  }

  @Test
  void nothingIsShedWhileItsPeersAreNoFurther() {
    int source = cells.witness(node.self.cell(), AUTHOR);
    node.gossip.tick();
    node.gossip.relay(source, new Relay(List.of(LOG.get(EXPIRED + 20).bulletin())));
    node.uptimeMillis += 2_000;
    node.self.spareTime().noteLevelWithPeers(node.uptimeMillis);

    node.gossip.poll();
    node.gossip.tick();

    assertThat(node.sent(Follow.class)).allMatch(Follow::on);
  }

  @Test
  void onlyALogsSourceCanMakeItShed() {
    node.gossip.tick();
    node.gossip.relay(CLAIMANT, new Relay(List.of(LOG.get(EXPIRED + 20).bulletin())));
    node.uptimeMillis += 2_000;

    node.gossip.poll();
    node.gossip.tick();

    assertThat(node.sent(Follow.class)).allMatch(Follow::on);
  }

  @Test
  void aShedLogIsFollowedAgainThoughNoHolderAnswers() {
    int source = cells.witness(node.self.cell(), AUTHOR);
    node.gossip.tick();
    node.gossip.relay(source, new Relay(List.of(LOG.get(EXPIRED + 20).bulletin())));
    node.uptimeMillis += 2_000;
    node.gossip.poll();
    node.gossip.tick();

    run(2_000, (_, _) -> null);
    node.gossip.tick();

    assertThat(subscriptions()).endsWith(true);
  }

  @Test
  void aNodeWhoseTicksAreAlwaysLateAsksOneHolderAtATimeAndStillGetsThere() {
    node.gossip.timeTick();
    node.gossip.tick();
    IntStream.range(1, 64).forEach(log -> node.gossip.want(CLAIMANT, log, PAGES));

    tickLate(200);
    assertThat(node.gossip.logs().reached(AUTHOR)).isGreaterThan(EXPIRED);
    tickLate(100);
    assertThat(node.gossip.logs().reached(AUTHOR)).isEqualTo(PAGES);
  }

  private void tickLate(int ticks) {
    for (int tick = 0; tick < ticks && node.gossip.logs().reached(AUTHOR) < PAGES; tick++) {
      node.uptimeMillis += 500;
      node.gossip.timeTick();
      node.gossip.tick();
      asked.clear();
      run(10, (_, pull) -> fromTheVault(pull));
      assertThat(asked).hasSizeLessThan(2);
    }
  }

  /** Whether each message about following the author's log starts or stops it. */
  private List<Boolean> subscriptions() {
    return node.sent.stream()
        .filter(it -> it instanceof Follow follow && follow.reporters().contains(AUTHOR))
        .map(it -> ((Follow) it).on())
        .toList();
  }

  private Pulled fromTheVault(Pull pull) {
    holder.uptimeMillis = node.uptimeMillis;
    holder.gossip.pull(CLAIMANT, pull);
    return (Pulled) holder.sent.getLast();
  }

  /** The peers answer each pull at once, or with null not at all. */
  private void run(long millis, BiFunction<Integer, Pull, @Nullable Pulled> peers) {
    for (long end = node.uptimeMillis + millis; node.uptimeMillis < end; node.uptimeMillis += 10) {
      node.gossip.poll();
      List<Message> sent = List.copyOf(node.sent);
      List<Integer> addressees = List.copyOf(node.addressees);
      node.sent.clear();
      node.addressees.clear();
      for (int i = 0; i < sent.size(); i++) {
        if (sent.get(i) instanceof Pull pull) {
          asked.add(addressees.get(i));
          Pulled answer = peers.apply(addressees.get(i), pull);
          if (answer != null) {
            node.gossip.pulled(addressees.get(i), answer);
          }
        }
      }
    }
  }
}
