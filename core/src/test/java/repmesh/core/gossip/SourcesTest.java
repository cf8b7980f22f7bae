package repmesh.core.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.log.Bulletin;
import repmesh.core.log.Page;
import repmesh.core.log.Pages;
import repmesh.core.log.Sequel;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Seats;
import repmesh.core.wire.Message.Head;
import repmesh.core.wire.Message.Heads;
import repmesh.core.wire.Message.Pull;
import repmesh.core.wire.Message.Relay;

class SourcesTest {
  private static final Roster ROSTER = Seats.roster(64);
  private static final int PARTNER = 63;

  private final Follower node = new Follower(ROSTER);
  private final int author =
      IntStream.range(32, PARTNER).filter(log -> witnessOf(log) != 0).findFirst().orElseThrow();

  @Test
  void aLiarThatAnswersAPullJustAheadOfTheSourceDoesNotGetItPassedOver() {
    assertThat(passedOverWhenTheSourceLags(50, page -> page)).isZero();
  }

  @Test
  void aSourceThatIsLateIsPassedOver() {
    assertThat(passedOverWhenTheSourceLags(200, page -> page)).isOne();
  }

  @Test
  void aSourceCannotExcuseItselfWithAPageThatIsNotTheOne() {
    assertThat(
            passedOverWhenTheSourceLags(
                50, page -> new Bulletin(page.header(), page.news(), new byte[page.seal().length])))
        .isOne();
  }

  @Test
  void aSourceThatRepeatsAnOldPageDoesNotMakeTheNodeWaitForWithheldOnes() {
    node.gossip.tick();
    Bulletin old = Pages.of(ROSTER, author, 1, Follower.START_MILLIS, 0).getFirst().bulletin();
    node.takes(PARTNER, List.of(old));
    for (; node.uptimeMillis < 400_000; node.uptimeMillis += 250) {
      node.isRelayed(witnessOf(author), new Relay(List.of(Sequel.of(old))));
    }

    Page young = Pages.of(ROSTER, 1, 1, node.wallMillis(), 0).getFirst();
    node.takes(PARTNER, List.of(young.bulletin()));
    node.gossip.heads(PARTNER, new Heads(0, List.of(new Head(1, 2, 0)), false, 0, false));
    node.uptimeMillis += 1_000;

    assertThat(node.sent(Pull.class)).hasSize(1);
  }

  private long passedOverWhenTheSourceLags(int millis, UnaryOperator<Bulletin> relayed) {
    node.gossip.tick();
    for (Page page : Pages.of(ROSTER, author, 3, Follower.START_MILLIS, 0)) {
      node.gossip.want(PARTNER, author, page.header().number());
      node.gossip.poll();
      node.takes(PARTNER, List.of(page.bulletin()));
      node.uptimeMillis += millis;
      node.gossip.tick();
      node.isRelayed(witnessOf(author), new Relay(List.of(relayed.apply(page.bulletin()))));
      node.uptimeMillis += 100;
      node.gossip.tick();
    }
    return node.self.counts().getOrDefault("sources_passed_over", 0L);
  }

  private int witnessOf(int log) {
    return node.self.directory().cells().witness(node.self.cell(), log);
  }
}
