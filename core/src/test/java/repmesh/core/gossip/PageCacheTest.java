package repmesh.core.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Timing;
import repmesh.core.log.Page;
import repmesh.core.roster.Roster;
import repmesh.core.testing.TestMesh;

class PageCacheTest {
  private final Roster roster = new GossipMesh(3, 3, 1).roster.roster();
  private final PageCache cache = new PageCache();

  @Test
  void aFloodIsRefusedAndPushesOutNothingThatPartnersMayStillPull() {
    flood();
    cache.expire(Timing.SPREAD_MILLIS);
    assertThat(cache.has(0, 1)).isTrue();
    assertThat(cache.hasRoomFor(0)).isFalse();
    assertThat(cache.hasRoomFor(1)).isTrue();
    cache.expire(PageCache.KEEP_MILLIS);
    assertThat(cache.floor(0, Long.MAX_VALUE)).isNull();
    assertThat(cache.hasRoomFor(0)).isTrue();
  }

  /** One small page of log 1, and as many of the largest of log 0 as fit. */
  private void flood() {
    add(new PageSigner(roster, 1).next(TestMesh.START_MILLIS, 1));
    var liar = new PageSigner(roster, 0);
    byte[] content = new byte[320_000];
    for (int i = 0; i < 1_000 && cache.hasRoomFor(0); i++) {
      Page page = liar.next(TestMesh.START_MILLIS, 1);
      add(new Page(page.header(), content, page.signed()));
    }
  }

  private void add(Page page) {
    cache.add(page, ByteWriter.encode(page::write), 0);
  }
}
