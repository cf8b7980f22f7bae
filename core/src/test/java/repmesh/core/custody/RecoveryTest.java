package repmesh.core.custody;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.gossip.Follower;
import repmesh.core.log.Pages;
import repmesh.core.log.SealedHeader;
import repmesh.core.roster.Cells;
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
  @CsvSource({"true, false, false", "true, true, true", "false, false, true"})
  void silentWitnessesHoldUpOnlyANodeThatHasLostPagesAndCannotReachThem(
      boolean isWiped, boolean areLinked, boolean ends) {
    var node = new Follower(Seats.roster(100));
    var recovery = new Recovery(node.self, 0);
    Cells cells = node.self.directory().cells();
    List<Integer> witnesses =
        IntStream.range(0, cells.count()).mapToObj(cell -> cells.witness(cell, 0)).toList();
    node.unlinked.addAll(areLinked ? List.of() : witnesses);
    SealedHeader last =
        Pages.of(node.self.roster(), 0, 1, Follower.START_MILLIS, 0).getFirst().sealed();

    IntStream.range(0, 100)
        .filter(peer -> !witnesses.contains(peer))
        .forEach(peer ->
            recovery.tell(
                peer,
                new Tail(
                    recovery.incarnation(), 1, null, peer == 0 && isWiped ? null : last, null)));

    assertThat(endsWithinAMinute(recovery, node)).isEqualTo(ends);
  }

  private static boolean endsWithinAMinute(Recovery recovery, Follower node) {
    recovery.advance();
    node.uptimeMillis += 60_000;
    return recovery.advance();
  }
}
