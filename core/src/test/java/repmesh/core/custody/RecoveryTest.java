package repmesh.core.custody;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.gossip.Follower;
import repmesh.core.log.Draft;
import repmesh.core.log.Page;
import repmesh.core.log.Pages;
import repmesh.core.log.SealedHeader;
import repmesh.core.quorum.ExactOdds;
import repmesh.core.quorum.Sample;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Profile;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Seats;
import repmesh.core.wire.Message.AskRoster;
import repmesh.core.wire.Message.Tail;

class RecoveryTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 100, 300})
  void aNodeWithAnOldRosterWaitsForTheSeatsThatWereAddedSince(int seats) {
    var node = new Follower(Seats.roster(seats));
    var recovery = new Recovery(node.self, 0);
    Roster next = node.self.roster();
    for (int added = seats; added < 2 * seats; added++) {
      next = next.add(Seats.applicant(added, "new"), 1);
    }
    var answer = new Tail(recovery.incarnation(), next.version(), null, null, null);

    IntStream.range(0, seats).forEach(peer -> recovery.tell(peer, answer));
    assertThat(endsWithinAMinute(recovery, node)).isFalse();
    node.self.know(node.self.directory().with(next));
    assertThat(endsWithinAMinute(recovery, node)).isFalse();
    IntStream.range(seats, 2 * seats).forEach(peer -> recovery.tell(peer, answer));
    assertThat(recovery.advance()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 100})
  void liarsWhoClaimANewerRosterAreAskedForItInTurnAndHoldNobodyUp(int seats) {
    var node = new Follower(Seats.roster(seats));
    var recovery = new Recovery(node.self, 0);
    for (int peer = 0; peer < seats; peer++) {
      long version = peer >= seats - node.self.roster().liarsAtMost() ? 99 : 1;
      recovery.tell(peer, new Tail(recovery.incarnation(), version, null, null, null));
    }

    recovery.advance();
    assertThat(node.sent(AskRoster.class)).hasSize(1);
    assertThat(endsWithinAMinute(recovery, node)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void silentWitnessesHoldUpANodeWhateverItsDiskAndItsLinksLookLike(
      boolean isWiped, boolean areLinked) {
    var node = new Follower(Seats.roster(100));
    SealedHeader last =
        Pages.of(node.self.roster(), 0, 1, Follower.START_MILLIS, 0).getFirst().sealed();
    var recovery = recoveryAfter(last, node);
    Cells cells = node.self.directory().cells();
    List<Integer> witnesses =
        IntStream.range(0, cells.count()).mapToObj(cell -> cells.witness(cell, 0)).toList();
    node.unlinked.addAll(areLinked ? List.of() : witnesses);

    IntStream.range(0, 100)
        .filter(peer -> !witnesses.contains(peer))
        .forEach(peer ->
            recovery.tell(
                peer,
                new Tail(
                    recovery.incarnation(), 1, null, peer == 0 && isWiped ? null : last, null)));

    assertThat(endsWithinAMinute(recovery, node)).isFalse();
    witnesses.forEach(
        peer -> recovery.tell(peer, new Tail(recovery.incarnation(), 1, null, last, null)));
    assertThat(endsWithinAMinute(recovery, node)).isTrue();
  }

  /** At these sizes a quarter of the witnesses are as many as there can be liars, or more. */
  @ParameterizedTest
  @ValueSource(ints = {17, 20, 25})
  void noChoiceOfSilentLiarsHoldsUpAWipedNode(int seats) {
    Roster roster = Seats.roster(seats);
    SealedHeader last = Pages.of(roster, 0, 1, Follower.START_MILLIS, 0).getFirst().sealed();
    Cells cells = new Follower(roster).self.directory().cells();
    List<Integer> heaviest =
        IntStream.range(1, cells.count())
            .boxed()
            .sorted(Comparator.comparingInt(cell -> -cells.members(cell).size()))
            .limit(roster.liarsAtMost())
            .map(cell -> cells.witness(cell, 0))
            .toList();
    var node = new Follower(roster);
    var recovery = recoveryAfter(last, node);

    IntStream.range(0, seats)
        .filter(peer -> !heaviest.contains(peer))
        .forEach(
            peer -> recovery.tell(peer, new Tail(recovery.incarnation(), 1, null, last, null)));

    assertThat(endsWithinAMinute(recovery, node)).isTrue();
  }

  @Test
  void aCopyOfADraftMakesANodeWaitForThePageBeforeIt() {
    var node = new Follower(Seats.roster(6));
    List<Page> pages = Pages.of(node.self.roster(), 0, 2, Follower.START_MILLIS, 0);
    var recovery = recoveryAfter(pages.getFirst().sealed(), node);
    Draft copy = Draft.sign(pages.getLast(), 1, 1, node.self.roster().meshId(), Seats.signer(0));
    long asked = recovery.incarnation();

    IntStream.range(0, 5)
        .forEach(
            peer -> recovery.tell(peer, new Tail(asked, 1, null, null, peer == 1 ? copy : null)));
    assertThat(endsWithinAMinute(recovery, node)).isFalse();
    recovery.tell(5, new Tail(asked, 1, null, pages.getFirst().sealed(), null));
    assertThat(endsWithinAMinute(recovery, node)).isTrue();
    assertThat(recovery.unsettled()).isEqualTo(copy.page());
  }

  /** The record is an old copy, so only the draft shows that there is such a page. */
  @Test
  void soItDoesThoughItsRecordKnowsOfNoPage() {
    var node = new Follower(Seats.roster(6));
    List<Page> pages = Pages.of(node.self.roster(), 0, 2, Follower.START_MILLIS, 0);
    var recovery = new Recovery(node.self, 0);
    Draft copy = Draft.sign(pages.getLast(), 1, 1, node.self.roster().meshId(), Seats.signer(0));
    long asked = recovery.incarnation();

    IntStream.range(0, 5)
        .forEach(
            peer -> recovery.tell(peer, new Tail(asked, 1, null, null, peer == 1 ? copy : null)));

    assertThat(endsWithinAMinute(recovery, node)).isFalse();
  }

  @Test
  void aPageWhoseSealIsLostIsFoundByTheDraftAfterIt() {
    var node = new Follower(Seats.roster(3));
    List<Page> pages = Pages.of(node.self.roster(), 0, 2, Follower.START_MILLIS, 0);
    var recovery = recoveryAfter(pages.getFirst().sealed(), node);
    List<Draft> drafts =
        pages.stream()
            .map(page -> Draft.sign(page, 1, 1, node.self.roster().meshId(), Seats.signer(0)))
            .toList();

    recovery.tell(0, new Tail(recovery.incarnation(), 1, null, null, drafts.getLast()));
    recovery.tell(1, new Tail(recovery.incarnation(), 1, null, null, drafts.getFirst()));
    recovery.tell(2, new Tail(recovery.incarnation(), 1, null, null, null));

    assertThat(endsWithinAMinute(recovery, node)).isTrue();
    assertThat(recovery.lastFromDraft()).usingRecursiveComparison().isEqualTo(pages.getFirst());
    assertThat(recovery.unsettled()).isEqualTo(drafts.getLast().page());
  }

  /** The README gives these numbers. */
  @ParameterizedTest
  @CsvSource({
    "3, 3", "4, 3", "5, 4", "6, 5", "7, 6", "8, 6", "9, 7", "10, 7", "11, 9", "16, 12", "20, 14",
    "100, 70"
  })
  void aStartingNodeNeedsThisManySeatsUpWithItself(int seats, int up) {
    var node = new Follower(Seats.roster(seats));
    var recovery = new Recovery(node.self, 0);
    var answer = new Tail(recovery.incarnation(), 1, null, null, null);

    IntStream.range(0, up - 1).forEach(peer -> recovery.tell(peer, answer));
    assertThat(endsWithinAMinute(recovery, node)).isFalse();
    assertThat(recovery.waitsFor()).startsWith("too few of the seats have answered");
    recovery.tell(up - 1, answer);
    assertThat(endsWithinAMinute(recovery, node)).isTrue();
  }

  @Test
  void aNodeOfALargeMeshAsksOnlyItsWitnessesAndItsSample() {
    var node = new Follower(Seats.roster(3_000));
    var recovery = new Recovery(node.self, 0);
    var answer = new Tail(recovery.incarnation(), 1, null, null, null);
    recovery.advance();
    List<Integer> asked = List.copyOf(node.addressees);
    assertThat(asked.size()).isBetween(128, 128 + 40);

    List<Integer> silent =
        node.self.sample().seats().stream()
            .filter(seat -> !witnesses(node, seat))
            .limit(15)
            .toList();
    recovery.tell(0, answer);
    asked.stream()
        .filter(seat -> !silent.contains(seat))
        .forEach(seat -> recovery.tell(seat, answer));
    assertThat(endsWithinAMinute(recovery, node)).isFalse();
    recovery.tell(silent.getFirst(), answer);
    assertThat(endsWithinAMinute(recovery, node)).isTrue();
  }

  @Test
  void everySeatIsAskedOnceTheSampleHasHadItsTime() {
    var node = new Follower(Seats.roster(3_000));
    var recovery = new Recovery(node.self, 0);
    for (; node.uptimeMillis < 28_000; node.uptimeMillis += 50) {
      recovery.advance();
    }
    assertThat(Set.copyOf(node.addressees).size()).isLessThanOrEqualTo(128 + 40);

    endsWithinAMinute(recovery, node);
    assertThat(Set.copyOf(node.addressees).size()).isEqualTo(2_999);
  }

  /** An earlier life drew another sample from the earlier roster, and left its copies there. */
  @Test
  void theSampleDoesNotSpeakForARosterThatHasChanged() {
    var node = new Follower(Seats.roster(3_000).add(Seats.applicant(3_000, "new"), 1));
    var recovery = new Recovery(node.self, 0);
    var answer = new Tail(recovery.incarnation(), 1, null, null, null);
    recovery.advance();
    assertThat(Set.copyOf(node.addressees).size()).isEqualTo(3_000);

    IntStream.rangeClosed(0, 3_000)
        .filter(
            seat -> seat == 0 || witnesses(node, seat) || node.self.sample().seats().contains(seat))
        .forEach(seat -> recovery.tell(seat, answer));
    assertThat(endsWithinAMinute(recovery, node)).isFalse();
  }

  /** With the liars, such an island is most of the mesh, so it may have sealed on stand-ins. */
  @Test
  void anIslandThatStopsTheCountOfAllSeatsSlipsPastTheSampleUnderOnceInAMillion() {
    var node = new Follower(Seats.roster(3_000));
    Sample sample = node.self.sample();
    Roster roster = node.self.roster();
    int island = 3_000 - RecoveryQuorum.answersNeeded(3_000);
    int silent = 0;
    while (RecoveryQuorum.speakForAll(
        sample,
        roster,
        SealingRoster.of(roster),
        sample.seats().subList(silent + 1, sample.size())::contains)) {
      silent++;
    }

    assertThat(1 - ExactOdds.ofExceeding(silent, sample.size(), 2_999, island)).isLessThan(1e-6);
  }

  /** The sample follows from all the seats, and the time of the newest does not tell those. */
  @Test
  void norDoesItSpeakForASeatThatWasAddedWithTheSameTimeAsTheLast() {
    Roster before = Seats.roster(3_000).add(Seats.applicant(3_000, "new"), 1);
    Roster after = before.add(Seats.applicant(3_001, "newer"), 1);
    Sample sample = new Follower(after).self.sample();

    assertThat(RecoveryQuorum.speakForAll(sample, after, SealingRoster.of(after), _ -> true))
        .isTrue();
    assertThat(RecoveryQuorum.speakForAll(sample, after, SealingRoster.of(before), _ -> true))
        .isFalse();
  }

  @Test
  void aMeshThatSealsByMostSeatsCountsThemAllAtAStart() {
    IntStream.rangeClosed(3, 3_000)
        .filter(Profile.STANDARD::sealsByMostSeats)
        .forEach(seats ->
            assertThat(new Follower(Seats.roster(seats)).self.sample().isEverySeat()).isTrue());
  }

  @Test
  void aWipedNodeAsksTheKeepersOfItsLastLife() {
    var before = new Follower(Seats.roster(3_000));
    before.self.random().nextLong();
    List<Integer> keepers = new Holders(before.self).keepers().seats();

    var after = new Follower(Seats.roster(3_000));
    new Recovery(after.self, 0).advance();
    assertThat(keepers).hasSize(18).isSubsetOf(after.addressees);
  }

  @Test
  void enoughCopiesAndEnoughAnswersAlwaysMeet() {
    var node = new Follower(Seats.roster(3_000));
    Sample sample = node.self.sample();
    Roster roster = node.self.roster();
    for (int cut = 0; cut <= sample.size(); cut++) {
      IntList holders = sample.seats().subList(0, cut);
      IntPredicate holds = holders::contains;
      assertThat(
              RecoveryQuorum.wouldFind(sample, holds)
                  && RecoveryQuorum.speakForAll(
                      sample, roster, SealingRoster.of(roster), holds.negate()))
          .isFalse();
    }
  }

  private static Recovery recoveryAfter(SealedHeader last, Follower node) {
    new LastSeal(last).save(node.self, () -> {});
    return new Recovery(node.self, 0);
  }

  private static boolean witnesses(Follower node, int seat) {
    Cells groups = node.self.directory().witnessGroups();
    return IntStream.range(0, groups.count()).anyMatch(cell -> groups.witness(cell, 0) == seat);
  }

  private static boolean endsWithinAMinute(Recovery recovery, Follower node) {
    recovery.advance();
    node.uptimeMillis += 60_000;
    return recovery.advance();
  }
}
