package repmesh.core.replication;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Timing;
import repmesh.core.log.PageHeader;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.RequestKey;
import repmesh.core.table.Salt;

/**
 * The requests that wait for a page, in the order in which they came. Confirmations are first
 * <em>held</em>, and verdicts pass them meanwhile.
 */
final class PostQueue {
  private static final int MAX_ENTRIES = TailWindow.PAGES * PageHeader.MAX_ENTRIES;

  /** Behind a backlog that is this old, a request might time out. */
  static final long BACKLOG_MILLIS = Post.TIMEOUT_MILLIS / 4;

  private record Tries(List<Entry> entries, int count) {}

  private record Held(Post post, long postedMillis) {}

  private final Deque<Held> held = new ArrayDeque<>();
  private final Deque<Post> posts = new ArrayDeque<>();
  private final Long2ObjectOpenHashMap<Tries> triesByKey = new Long2ObjectOpenHashMap<>();
  private final Salt salt;
  private int entries;
  private int heldEntries;

  PostQueue(Salt salt) {
    this.salt = salt;
  }

  int entries() {
    return entries;
  }

  int heldEntries() {
    return heldEntries;
  }

  boolean hasRoomFor(Post post) {
    boolean isBehind =
        !posts.isEmpty() && post.arrivedMillis() - posts.element().arrivedMillis() > BACKLOG_MILLIS;
    int waiting = entries + (post.confirms() ? heldEntries : 0);
    return waiting + post.entries().size() <= (isBehind ? PageHeader.MAX_ENTRIES : MAX_ENTRIES);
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

  /** {@code nowMillis} is the mesh's time. */
  void hold(Post post, long nowMillis) {
    held.add(new Held(post, nowMillis));
    heldEntries += post.entries().size();
    countTries(post, 1);
  }

  /**
   * Queues those that were posted before {@code heardMillis}, and the retries of what is signed.
   */
  void release(long heardMillis, Predicate<Post> isLogged, long uptimeMillis) {
    removeHeld(it -> it.postedMillis < heardMillis || isLogged.test(it.post))
        .forEach(post -> add(post.arrivingAt(uptimeMillis)));
  }

  /**
   * Returns those that are to be answered now. They stay for as long as a fresh node may have to
   * wait, or a late mesh could never confirm.
   */
  List<Post> timeOutHeld(long uptimeMillis) {
    var late = new ArrayList<Post>();
    for (int left = held.size(); left > 0; left--) {
      Held each = held.remove();
      if (each.post.hasTimedOut(uptimeMillis)) {
        late.add(each.post);
        each = new Held(each.post.answered(), each.postedMillis);
      }
      held.add(each);
    }
    var _ = removeHeld(it -> uptimeMillis - it.post.arrivedMillis() > Timing.PROMISE_MILLIS);
    return late;
  }

  List<Post> removeConfirmations() {
    return Stream.concat(remove(Post::confirms).stream(), removeHeld(_ -> true).stream()).toList();
  }

  private List<Post> removeHeld(Predicate<Held> test) {
    List<Post> removed = held.stream().filter(test).map(Held::post).toList();
    held.removeIf(test);
    for (Post post : removed) {
      heldEntries -= post.entries().size();
      countTries(post, -1);
    }
    return removed;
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
    countTries(post, change);
  }

  private void countTries(Post post, int change) {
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
