package repmesh.core.untold;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.untold.SilentLogs.WAVE_MILLIS;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.gossip.Follower;
import repmesh.core.log.News;
import repmesh.core.log.Page;
import repmesh.core.log.Pages;
import repmesh.core.log.Prefix;

class ExcerptQueueTest {
  private static final int LOG = 1;
  private static final int HOLDER = 0;

  private final Follower node = new Follower();
  private final long startMillis = node.self.nowMillis();
  private final SilentLogs silent = new SilentLogs(_ -> true);
  private final ExcerptQueue queue =
      new ExcerptQueue(LOG, HOLDER, node.vault, silent, new AllIsWanted());

  @Test
  void aRoundOfTellingWaitsOneWaveForAReporterThatSpeaksAgain() {
    oweForALogThatSpeaks(true);

    assertThat(isReadyAfter(WAVE_MILLIS / 2, true)).isFalse();
    assertThat(isReadyAfter(WAVE_MILLIS, true)).isTrue();
  }

  @Test
  void outsideARoundItIsLeftToTheReporter() {
    oweForALogThatSpeaks(true);

    assertThat(isReadyAfter(3 * WAVE_MILLIS, false)).isFalse();
  }

  @Test
  void whatIsNotWantedIsLeftToTheReporterAlsoInARound() {
    oweForALogThatSpeaks(false);

    assertThat(isReadyAfter(3 * WAVE_MILLIS, true)).isFalse();
  }

  private void oweForALogThatSpeaks(boolean wanted) {
    Page page = Pages.of(node.self.roster(), LOG, 1, startMillis, 0).getFirst();
    node.vault.put(page);
    silent.expectEvery(2_000, 0);
    silent.heard(page.header(), News.NONE);
    queue.add(new Owed(1, BitSet.valueOf(new long[] {1}), startMillis, true, wanted), startMillis);
  }

  private boolean isReadyAfter(long millis, boolean hurries) {
    queue.advance(Integer.MAX_VALUE, IntList.of(HOLDER), hurries, 0, startMillis + millis);
    return queue.hasBacklog();
  }

  private static final class AllIsWanted implements Needs {
    @Override
    public boolean isCurrent() {
      return true;
    }

    @Override
    public boolean hasWeighedTheNews() {
      return true;
    }

    @Override
    public void setAnsweredUntil(long[] ascendingMillis) {}

    @Override
    public boolean isWanted(Prefix prefix) {
      return true;
    }

    @Override
    public boolean isNear(Prefix prefix) {
      return false;
    }

    @Override
    public boolean isBlocked(Prefix prefix) {
      return false;
    }

    @Override
    public boolean wouldAdd(Prefix prefix, int seat, int confidence, long stampMillis) {
      return true;
    }

    @Override
    public void count(int seat, long stampMillis, List<News.Item> items) {}
  }
}
