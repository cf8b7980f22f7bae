package repmesh.core.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.sync.Condition.FRESH;
import static repmesh.core.sync.Condition.STALE;
import static repmesh.core.sync.Condition.SYNCING;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.gossip.Follower;
import repmesh.core.log.Header;
import repmesh.core.log.Page;
import repmesh.core.log.Pages;
import repmesh.core.roster.Seats;
import repmesh.core.wire.Message;

class FreshnessTest implements QuickLearner {
  private final Follower node = new Follower(Seats.roster(1, 1, 1));
  private final Probes probes = new Probes(node.self);
  private final List<Condition> said = new ArrayList<>();
  private final Freshness freshness =
      new Freshness(node.self, node.gossip, probes, this, said::add);
  private boolean isSettled;
  private boolean isOpen;
  private long delayMillis = 2_500;

  @Test
  void aNodeThatIsBehindAfterALongCatchUpOpensItsPoolButSaysFreshOnlyOnceLevel() {
    catchUpIn(12_000);
    hearPeersFor(3_000, 0);
    assertThat(isOpen).isTrue();
    assertThat(freshness.condition()).isEqualTo(SYNCING);

    delayMillis = 100;
    hearPeersFor(1_500, 0);
    assertThat(said).containsExactly(FRESH);
  }

  @Test
  void aQuickCatchUpEndsAtOnce() {
    catchUpIn(5_000);

    assertThat(said).containsExactly(FRESH);
  }

  @Test
  void aNodeThatIsCutOffWhileItLevelsMustCatchUpAgain() {
    catchUpIn(12_000);
    for (int tick = 0; tick < 100; tick++) {
      node.uptimeMillis += 200;
      freshness.tick();
    }
    assertThat(isOpen).isFalse();
    assertThat(said).isEmpty();

    hearPeersFor(3_000, 0);
    assertThat(said).containsExactly(FRESH);
  }

  @Test
  void aNodeThatStaysFarBehindIsOverloadedUntilItHasCaughtUp() {
    catchUpIn(5_000);
    hearPeersFor(16_000, 8_000);
    assertThat(freshness.condition()).isEqualTo(STALE);
    assertThat(freshness.isOverloaded()).isFalse();
    hearPeersFor(4_000, 8_000);
    assertThat(freshness.isOverloaded()).isTrue();

    delayMillis = 100;
    hearPeersFor(3_000, 0);
    assertThat(freshness.isOverloaded()).isFalse();
    assertThat(said).containsExactly(FRESH, STALE, FRESH);
  }

  private void catchUpIn(long millis) {
    hearPeersFor(millis, 0);
    isSettled = true;
    hearPeersFor(200, 0);
  }

  private void hearPeersFor(long millis, long lateMillis) {
    for (long left = millis; left > 0; left -= 200) {
      node.uptimeMillis += 200;
      probes.tick();
      freshness.tick();
      for (int peer : List.of(1, 2)) {
        List.copyOf(node.sent).forEach(question -> answer(peer, question));
        bringAPage(peer, node.wallMillis() - lateMillis);
      }
      node.sent.clear();
    }
  }

  private void answer(int peer, Message question) {
    if (question instanceof Message.Probe probe) {
      probes.echo(peer, new Message.Echo(probe.nonce(), node.wallMillis(), 0));
    } else if (question instanceof Message.AskSnapshot ask) {
      freshness.snapshot(peer, new Message.Snapshot(ask.request(), new byte[1]));
    }
  }

  private void bringAPage(int peer, long stampMillis) {
    Header head = node.gossip.logs().head(peer);
    if (stampMillis > head.stampMillis() + 100) {
      Page page = Pages.after(node.self.roster(), head, 1, stampMillis, 0).getFirst();
      node.gossip.pulled(peer, new Message.Pulled(List.of(page.bulletin()), 1));
    }
  }

  @Override
  public int lastPart() {
    return CatchUp.FIRST_SLICE;
  }

  @Override
  public void adopt(int part, List<byte[]> snapshots, int liarsAtMost) {}

  @Override
  public boolean settle() {
    return isSettled;
  }

  @Override
  public void setFresh(boolean fresh) {
    isOpen = fresh;
  }

  @Override
  public long delayMillis() {
    return delayMillis;
  }
}
