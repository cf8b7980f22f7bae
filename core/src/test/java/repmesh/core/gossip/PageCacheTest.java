package repmesh.core.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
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

  @Test
  void itServesWhatAPlainMapOfTheLastSecondsWould() {
    var signer = new PageSigner(roster, 0);
    List<Page> pages =
        Stream.generate(() -> signer.next(TestMesh.START_MILLIS, 1)).limit(400).toList();
    var random = new Random(1);
    var cameMillis = new TreeMap<Long, Long>();
    for (long now = 0;
        now < 2_000_000;
        now += random.nextInt(now / 100_000 % 2 == 0 ? 50 : 4_000)) {
      long expiredMillis = now - PageCache.KEEP_MILLIS;
      cache.expire(now);
      cameMillis.values().removeIf(it -> it <= expiredMillis);
      Page page = pages.get(random.nextInt(pages.size()));
      cache.add(page, now);
      cameMillis.putIfAbsent(page.number(), now);

      long asked = random.nextLong(pages.size() + 2);
      Page floor = random.nextBoolean() ? null : cache.floor(0, asked);
      if (floor != null) {
        assertThat(floor.head())
            .isEqualTo(pages.get((int) (cameMillis.floorKey(asked) - 1)).head());
        assertThat(cache.signedAt(0, asked) != null).isEqualTo(cameMillis.containsKey(asked));
      }
      assertThat(now % 7 > 0 || cache.has(0, asked) == cameMillis.containsKey(asked)).isTrue();
    }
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
    cache.add(page, 0);
  }
}
