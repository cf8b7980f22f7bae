package repmesh.core.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import repmesh.core.log.Bulletin;
import repmesh.core.log.Page;
import repmesh.core.log.Pages;
import repmesh.core.log.Sequel;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Seats;
import repmesh.core.wire.Message.Relay;

class RetirementsTest {
  private static final int OLD_KEY = 1;
  private static final int NEW_KEY = 6;
  private static final int PEER = 2;
  private static final int LEAVER = 3;
  private static final long ROTATED_MILLIS = Follower.START_MILLIS - 60_000;

  private final Follower node = new Follower();
  private final List<Bulletin> oldLog =
      EmptyPages.grow(OLD_KEY, List.of(), 3, ROTATED_MILLIS - 1_000);

  @BeforeEach
  void rotateAfterTwoPages() {
    node.takes(PEER, oldLog.subList(0, 2));
    rotateTo(NEW_KEY);
  }

  @Test
  void aThiefsPageIsRefusedWhateverItsStampAndWhenEverTheNewKeyBegins() {
    begin(NEW_KEY, ROTATED_MILLIS);
    rotateTo(NEW_KEY + 1);
    begin(NEW_KEY + 1, ROTATED_MILLIS + 20_000);
    node.takes(PEER, oldLog);
    node.isRelayed(PEER, new Relay(List.of(Sequel.of(oldLog.getLast()))));

    assertThat(followed()).isEqualTo(2);
  }

  @Test
  void onlyWhatIsVouchedForIsTaken() {
    node.takes(PEER, oldLog);
    assertThat(followed()).isEqualTo(2);

    node.gossip.logs().vouchFor(OLD_KEY, 3);
    node.takes(PEER, oldLog);
    assertThat(followed()).isEqualTo(3);
  }

  @Test
  void aRestartForgetsNoEndAndMovesNone() {
    node.gossip.tick();
    oldLog.forEach(
        page -> node.vault.put(new Page(page.header(), page.news(), Pages.body(), page.seal())));

    var restarted = new Follower(node.self.roster(), node.disk);
    restarted.takes(PEER, oldLog);

    assertThat(restarted.gossip.logs().reached(OLD_KEY)).isEqualTo(2);
  }

  @Test
  void aPageStampedAfterItsSeatLeftIsRefused() {
    admit(node.self.roster().retire("s" + LEAVER));
    node.uptimeMillis += 3_000;
    node.takes(PEER, EmptyPages.grow(LEAVER, List.of(), 1, node.self.nowMillis()));

    assertThat(node.gossip.logs().reached(LEAVER)).isZero();
  }

  @Test
  void aBackdatedPageIsRefusedOnceItsSeatHasLeftAlsoUnderALaterRoster() {
    admit(node.self.roster().retire("s" + LEAVER));
    rotateTo(NEW_KEY + 1);
    node.takes(PEER, EmptyPages.grow(LEAVER, List.of(), 1, Follower.START_MILLIS - 100));

    assertThat(node.gossip.logs().reached(LEAVER)).isZero();
  }

  private void rotateTo(int key) {
    admit(node.self.roster().rotate("s" + OLD_KEY, Seats.signer(key).key()));
  }

  private void admit(Roster next) {
    node.self.know(node.self.directory().with(next));
    node.gossip.directoryChanged();
  }

  private void begin(int key, long stampMillis) {
    node.takes(PEER, EmptyPages.grow(key, List.of(), 1, stampMillis));
  }

  private long followed() {
    return node.gossip.logs().head(OLD_KEY).number();
  }
}
