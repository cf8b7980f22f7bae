package repmesh.core.gossip;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.Hash;
import repmesh.core.log.ForkProof;
import repmesh.core.log.Header;
import repmesh.core.log.SealedHeader;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Seats;
import repmesh.core.wire.Message.Papers;
import repmesh.core.wire.Wire;

class ManyPapersTest {
  private static final int SEATS = 3_000;
  private static final int PEER = 1;

  @Test
  void papersThatFitNoFrameStillReachANodeThatHasNone() {
    Roster roster = Seats.roster(SEATS);
    var full = new Follower(roster);
    full.registry.take(PEER, new Papers(null, longestInvitations(roster), List.of()));
    var wiped = new Follower(roster);

    for (int swap = 0; swap < 3; swap++) {
      full.uptimeMillis += 10_000;
      full.sent.clear();
      full.registry.sendAll(PEER);
      Papers sent = (Papers) full.sent.getLast();
      assertThat(Wire.encode(sent).length).isLessThanOrEqualTo(Wire.MAX_FRAME_BYTES);
      wiped.registry.take(PEER, sent);
    }

    assertThat(wiped.self.directory().invitations().size())
        .isEqualTo(SEATS * Reporter.GUESTS_PER_SEAT);
    assertThat(wiped.registry.digest()).isEqualTo(full.registry.digest());
  }

  @Test
  void noSavedValueGrowsWithTheRosterAndAllAreReadBackInOrder() {
    Roster roster = Seats.roster(5_000);
    var full = new Follower(roster);
    List<Invitation> invitations = longestInvitations(roster).reversed();
    List<ForkProof> forks = List.of(forkOf(roster, 2), forkOf(roster, 4_999));
    full.registry.take(PEER, new Papers(null, invitations, forks));

    full.registry.save();

    Papers first = (Papers) Wire.decode(requireNonNull(full.disk.load(Registry.NAME)));
    assertThat(first.invitations().size()).isEqualTo(SavedPapers.INVITATIONS_PER_VALUE);
    assertThat(first.forks()).hasSize(1);
    Papers all = (Papers) Wire.decode(requireNonNull(SavedPapers.load(full.disk)));
    assertThat(all.invitations().stream().map(Invitation::number).toList())
        .isEqualTo(invitations.stream().map(Invitation::number).toList());
    assertThat(all.forks()).extracting(ForkProof::reporter).containsExactly(2, 4_999);
  }

  private static ForkProof forkOf(Roster roster, int seat) {
    return new ForkProof(firstPage(roster, seat, 1), firstPage(roster, seat, 2));
  }

  private static SealedHeader firstPage(Roster roster, int seat, long stampMillis) {
    var header = new Header(seat, 1, 0, stampMillis, 9, 9, 1, 0, Hash.NONE, Hash.NONE, Hash.NONE);
    return SealedHeader.sign(header, roster.meshId(), Seats.signer(seat));
  }

  private static List<Invitation> longestInvitations(Roster roster) {
    var all = new ArrayList<Invitation>();
    for (int number = 0; number < roster.seatCount() * Reporter.GUESTS_PER_SEAT; number++) {
      all.add(Seats.invitation(roster, Reporter.FIRST_GUEST + number, "x".repeat(255)));
    }
    return all;
  }
}
