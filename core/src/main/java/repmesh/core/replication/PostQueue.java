package repmesh.core.replication;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.PageHeader;
import repmesh.core.log.entry.RequestKey;
import repmesh.core.table.Salt;

/** The requests that wait for a page, in the order in which they came. */
final class PostQueue {
  private static final int MAX_ENTRIES = Tail.MAX_UNSTORED * PageHeader.MAX_ENTRIES;

  /** Behind a backlog that is this old, a request might time out. */
  static final long BACKLOG_MILLIS = Post.TIMEOUT_MILLIS / 4;

  private final Deque<Post> posts = new ArrayDeque<>();
  private final Long2IntOpenHashMap triesByKey = new Long2IntOpenHashMap();
  private final Salt salt;
  private int entries;

  PostQueue(Salt salt) {
    this.salt = salt;
  }

  int entries() {
    return entries;
  }

  boolean hasRoomFor(Post post) {
    boolean isBehind =
        !posts.isEmpty() && post.arrivedMillis() - posts.element().arrivedMillis() > BACKLOG_MILLIS;
    return entries + post.entries().size() <= (isBehind ? PageHeader.MAX_ENTRIES : MAX_ENTRIES);
  }

  boolean hasTryOf(Post post) {
    RequestKey key = post.key();
    return key != null && triesByKey.containsKey(salt.mix(key.high()));
  }

  void add(Post post) {
    posts.add(post);
    count(post, 1);
  }

  @Nullable Post peek() {
    return posts.peek();
  }

  void removeFirst() {
    count(posts.remove(), -1);
  }

  List<Post> remove(Predicate<Post> test) {
    List<Post> removed = posts.stream().filter(test).toList();
    posts.removeIf(test);
    removed.forEach(post -> count(post, -1));
    return removed;
  }

  private void count(Post post, int change) {
    entries += change * post.entries().size();
    RequestKey key = post.key();
    if (key != null && triesByKey.addTo(salt.mix(key.high()), change) + change == 0) {
      triesByKey.remove(salt.mix(key.high()));
    }
  }
}
