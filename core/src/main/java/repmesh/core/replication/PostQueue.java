package repmesh.core.replication;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.PageHeader;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.RequestKey;
import repmesh.core.table.Salt;

/** The requests that wait for a page, in the order in which they came. */
final class PostQueue {
  private static final int MAX_ENTRIES = TailWindow.PAGES * PageHeader.MAX_ENTRIES;

  /** Behind a backlog that is this old, a request might time out. */
  static final long BACKLOG_MILLIS = Post.TIMEOUT_MILLIS / 4;

  private record Tries(List<Entry> entries, int count) {}

  private final Deque<Post> posts = new ArrayDeque<>();
  private final Long2ObjectOpenHashMap<Tries> triesByKey = new Long2ObjectOpenHashMap<>();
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

  /** Whether a request with that key and other entries is waiting. */
  boolean hasRivalOf(Post post) {
    RequestKey key = post.key();
    Tries tries = key == null ? null : triesByKey.get(salt.mix(key.high()));
    return tries != null && !tries.entries.equals(post.entries());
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
    if (key != null) {
      Tries before = triesByKey.remove(salt.mix(key.high()));
      int count = change + (before == null ? 0 : before.count);
      if (count > 0) {
        triesByKey.put(salt.mix(key.high()), new Tries(post.entries(), count));
      }
    }
  }
}
