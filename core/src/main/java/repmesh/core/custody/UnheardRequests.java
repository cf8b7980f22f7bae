package repmesh.core.custody;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Self;
import repmesh.core.log.Header;
import repmesh.core.log.News;
import repmesh.core.log.Page;
import repmesh.core.log.RequestKey;

/**
 * Requests whose page could not be replaced, and reached the mesh only after their verdicts had
 * expired. None was acknowledged. Its retry gets the old numbers, but only once a new page has told
 * the verdicts again, so that what is acknowledged has counted.
 */
final class UnheardRequests {
  private static final String NAME = "unheard";
  private static final int MAX_KEYS = 4 * Header.MAX_ENTRIES;

  private final Self self;
  private final long lifeMillis;
  private final TreeSet<Long> keys = new TreeSet<>();
  private final List<Post> retries = new ArrayList<>();
  private boolean hasChanged;

  /** The last sealed page, until most seats have it. */
  private @Nullable Page underWay;

  UnheardRequests(Self self, long lifeMillis) {
    this.self = self;
    this.lifeMillis = lifeMillis;
    byte[] saved = self.disk().load(NAME);
    for (var in = new ByteReader(saved == null ? new byte[0] : saved); in.remaining() > 0; ) {
      keys.add(in.fixed64());
    }
  }

  /** Most seats held this page on top of the one before. */
  void sealed(Page page) {
    checkAge();
    underWay = page.header().entryCount() > 0 ? page : null;
  }

  boolean isUnderWay(long number) {
    return underWay != null && underWay.header().number() == number;
  }

  void reachedMostSeats() {
    checkAge();
    underWay = null;
  }

  /** Has a retry wait for a new page too, if it is of such a request. */
  void retried(Post post) {
    checkAge();
    RequestKey key = post.key();
    if (key != null && keys.contains(key.high()) && !post.confirms()) {
      post.awaitAnotherPage(() -> hasChanged |= keys.remove(key.high()));
      retries.add(post);
    }
  }

  boolean areWaiting() {
    return !retries.isEmpty();
  }

  /** The retries that fit a page with so much room. */
  List<Post> toTell(int room) {
    int count = 0;
    for (int left = room; count < retries.size(); count++) {
      left -= retries.get(count).entries().size();
      if (left < 0) {
        break;
      }
    }
    return List.copyOf(retries.subList(0, count));
  }

  static List<News.Item> itemsOf(List<Post> posts) {
    return posts.stream().flatMap(post -> post.entries().stream()).map(News.Item::of).toList();
  }

  void told(List<Post> posts) {
    retries.removeAll(posts);
  }

  void tick(String reason) {
    retries.removeIf(post -> post.expire(self.uptimeMillis(), reason));
    if (hasChanged) {
      hasChanged = false;
      self.disk().save(NAME, ByteWriter.encode(out -> keys.forEach(out::fixed64)));
    }
  }

  private void checkAge() {
    if (underWay != null && self.nowMillis() - underWay.header().stampMillis() >= lifeMillis) {
      if (keys.size() > MAX_KEYS) {
        keys.clear();
      }
      underWay.openBody().requests().forEach(it -> hasChanged |= keys.add(it.key().high()));
      underWay = null;
    }
  }
}
