package repmesh.core.custody;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import repmesh.core.host.Self;
import repmesh.core.log.Page;
import repmesh.core.wire.Message.Seal;

/** Sends out seals, and answers clients once enough nodes have the sealed page on disk. */
final class Acknowledgements {
  private final Self self;
  private final Holders holders;
  private final UnheardRequests unheard;
  private final Long2ObjectMap<Waiting> byPage = new Long2ObjectLinkedOpenHashMap<>();
  private Author.KeeperListener keeperListener = (_, _, onceListed) -> onceListed.run();

  private record Waiting(long number, Round round, List<Post> posts) {}

  Acknowledgements(Self self, Holders holders, UnheardRequests unheard) {
    this.unheard = unheard;
    this.self = self;
    this.holders = holders;
  }

  void await(Page sealed, List<Post> posts) {
    long number = sealed.header().number();
    Waiting waiting = byPage.get(number);
    if (waiting == null) {
      waiting =
          new Waiting(
              number,
              new Round(self, holders, new Seal(number, sealed.signature())),
              new ArrayList<>());
      byPage.put(number, waiting);
    }
    if (!posts.isEmpty()) {
      waiting.round().alsoAskKeepers(sealed);
    }
    waiting.posts().addAll(posts);
    answerIfDurable(waiting);
  }

  /** For a retry of a request that is in that page. Its answer rests on new receipts. */
  void awaitAgain(Page sealed, Post retry) {
    unheard.retried(retry);
    await(sealed, List.of(retry));
  }

  void kept(int peer, long number) {
    Waiting waiting = byPage.get(number);
    if (waiting != null) {
      waiting.round().receipt(peer);
      if (unheard.isUnderWay(number) && waiting.round().hasMajority()) {
        unheard.reachedMostSeats();
      }
      answerIfDurable(waiting);
    }
  }

  void tick() {
    for (long number : byPage.keySet().toLongArray()) {
      Waiting waiting = byPage.get(number);
      String failure = self.besideKey().keptPages().failure();
      String reason =
          failure != null && waiting.round().isDurable()
              ? "this node cannot note who keeps the page: " + failure
              : "too few nodes have stored the page";
      waiting.posts().removeIf(post -> post.expire(self.uptimeMillis(), reason));
      if (waiting.round().isOverdue()) {
        waiting.round().judge();
        answerIfDurable(waiting);
        if (waiting.posts().isEmpty()) {
          byPage.remove(number);
        } else {
          waiting.round().send();
        }
      }
    }
  }

  void onKept(Author.KeeperListener listener) {
    keeperListener = listener;
  }

  private void answerIfDurable(Waiting waiting) {
    if (!waiting.posts().isEmpty() && waiting.round().isDurable()) {
      keeperListener.keep(
          IntArrayList.toList(waiting.round().neededKeepers()),
          waiting.number(),
          () -> {
            waiting.posts().forEach(Post::acknowledge);
            waiting.posts().clear();
          });
    }
  }
}
