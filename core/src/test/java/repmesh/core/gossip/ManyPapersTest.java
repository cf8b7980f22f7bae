package repmesh.core.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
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

  private static List<Invitation> longestInvitations(Roster roster) {
    var all = new ArrayList<Invitation>();
    for (int number = 0; number < SEATS * Reporter.GUESTS_PER_SEAT; number++) {
      all.add(Seats.invitation(roster, Reporter.FIRST_GUEST + number, "x".repeat(255)));
    }
    return all;
  }
}
