package repmesh.core;

import java.util.List;
import repmesh.core.custody.Telling;
import repmesh.core.host.Self;
import repmesh.core.log.Entry;
import repmesh.core.log.News;
import repmesh.core.pool.Pool;

/** Tells every entry, at a pace that slows as the mesh grows. */
final class FixedPace implements Telling {
  private final Self self;
  private final Pool pool;

  FixedPace(Self self, Pool pool) {
    this.self = self;
    this.pool = pool;
  }

  /** Two milliseconds a seat keep each node's signature checks near 500 a second. */
  @Override
  public long gapMillis() {
    return Math.clamp(2L * self.roster().seatCount(), 50, 750);
  }

  @Override
  public long heartbeatMillis() {
    return self.roster().seatCount() < 1_000 ? 1_000 : 2_000;
  }

  @Override
  public boolean hasNews() {
    return pool.hasNotices();
  }

  @Override
  public News tell(List<Entry> entries, int room) {
    return new News(
        entries.stream().map(News.Item::of).toList(), pool.takeNotices(room - entries.size()));
  }
}
