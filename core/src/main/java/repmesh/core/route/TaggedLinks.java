package repmesh.core.route;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import repmesh.core.host.Peers;
import repmesh.core.host.Tagging.Tagger;
import repmesh.core.host.Timing;
import repmesh.core.table.ByReporter;
import repmesh.core.time.MeshClock;

/**
 * The two ends' half of the route. Each frame has a tag and a rising stamp, so its relay can only
 * drop it.
 */
final class TaggedLinks {
  /** The last ones between this node and one other. */
  private static final class Stamps {
    long sentMillis;

    /** Questions and answers come by different relays, so each has a stamp of its own. */
    long questionMillis;

    long answerMillis;
  }

  private final Peers peers;
  private final MeshClock clock;
  private final RunKeys keys;
  private final ByReporter<Stamps> stamps = new ByReporter<>();

  /** By relay. */
  private final Int2ObjectMap<List<TaggedFrame>> unsent = new Int2ObjectLinkedOpenHashMap<>();

  TaggedLinks(Peers peers, MeshClock clock, RunKeys keys) {
    this.peers = peers;
    this.clock = clock;
    this.keys = keys;
  }

  void loadAhead(IntList nodes) {
    keys.loadTaggersAhead(nodes);
    stamps.loadAhead(nodes, it -> it.sentMillis + it.answerMillis);
  }

  /** Drops the frame if this node has yet to hear its addressee's run key. */
  void send(int relay, int to, byte[] frame) {
    Tagger tagger = keys.with(to);
    if (tagger != null) {
      Stamps last = stamps.computeIfAbsent(to, _ -> new Stamps());
      last.sentMillis = Math.max(last.sentMillis + 1, clock.nowMillis());
      unsent
          .computeIfAbsent(relay, _ -> new ArrayList<>())
          .add(TaggedFrame.of(tagger, peers.self(), to, last.sentMillis, frame));
    }
  }

  void flush(IntPredicate awaitsBundle) {
    unsent.forEach((via, frames) -> {
      if (!awaitsBundle.test(via)) {
        Forward.all(false, frames).forEach(it -> peers.send(via, it));
        frames.clear();
      }
    });
    unsent.values().removeIf(List::isEmpty);
  }

  /** Whether the frame is its sender's, recent, and newer than any before. */
  boolean take(TaggedFrame tagged, boolean isAnswer) {
    Tagger tagger = keys.with(tagged.node());
    if (tagger == null
        || Math.abs(clock.nowMillis() - tagged.stampMillis()) >= Timing.PROMISE_MILLIS) {
      return false;
    }
    Stamps last = stamps.computeIfAbsent(tagged.node(), _ -> new Stamps());
    if (tagged.stampMillis() <= (isAnswer ? last.answerMillis : last.questionMillis)
        || !tagged.isGenuine(tagger, peers.self())) {
      return false;
    }
    if (isAnswer) {
      last.answerMillis = tagged.stampMillis();
    } else {
      last.questionMillis = tagged.stampMillis();
    }
    return true;
  }
}
