package repmesh.core.custody;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import repmesh.core.log.RequestKey;

/** The requests that wait for a page. One that times out here is never logged. */
final class Outbox {
  private final List<Post> posts = new ArrayList<>();
  private int entries;

  void add(Post post) {
    posts.add(post);
    entries += post.entries().size();
  }

  /** Those that came out of a draft go before all that have come since. */
  void putBack(List<Post> earlier) {
    posts.addAll(0, earlier);
    earlier.forEach(post -> entries += post.entries().size());
  }

  int entries() {
    return entries;
  }

  boolean has(RequestKey key) {
    return posts.stream().anyMatch(post -> key.equals(post.key()));
  }

  void refuseAll(Outcome outcome) {
    removeIf(post -> {
      post.answer(outcome);
      return true;
    });
  }

  /** Removes the requests for which {@code taken} says so, asking in order of arrival. */
  void removeIf(Predicate<Post> taken) {
    var left = new ArrayList<Post>();
    for (Post post : posts) {
      if (taken.test(post)) {
        entries -= post.entries().size();
      } else {
        left.add(post);
      }
    }
    posts.clear();
    posts.addAll(left);
  }
}
