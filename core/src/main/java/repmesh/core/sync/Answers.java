package repmesh.core.sync;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.function.BiConsumer;

/** What a sample has answered to one question. All of it is held at once, so it is kept small. */
final class Answers {
  /** What the honest answers should add up to. */
  private static final int USUAL_BYTES = 8 << 20;

  /** What the liars' answers may add up to. */
  private static final int LIARS_BYTES = 64 << 20;

  /** Well under the size at which a peer would cut its answer short. */
  private static final int MAX_ANSWER_BYTES = 2 << 20;

  /** Heads and credibility come whole, and take less than this for each row of the roster. */
  private static final int BYTES_PER_ROW = 200;

  private final Sample sample;
  private final int largestBytes;
  private final Int2ObjectMap<byte[]> byPeer = new Int2ObjectLinkedOpenHashMap<>();
  private final IntSet tooLarge = new IntOpenHashSet();

  Answers(Sample sample, int rosterRows) {
    this.sample = sample;
    this.largestBytes =
        Math.max(
            BYTES_PER_ROW * rosterRows,
            Math.min(MAX_ANSWER_BYTES, LIARS_BYTES / (sample.liarsAtMost() + 1)));
  }

  /** Tells whether the answer was kept. */
  boolean take(int peer, byte[] content) {
    if (content.length > largestBytes) {
      tooLarge.add(peer);
      return false;
    }
    return byPeer.putIfAbsent(peer, content) == null;
  }

  boolean has(int peer) {
    return byPeer.containsKey(peer);
  }

  boolean hasContent(int peer) {
    return has(peer) && byPeer.get(peer).length > 0;
  }

  int size() {
    return byPeer.size();
  }

  List<byte[]> contents() {
    return List.copyOf(byPeer.values());
  }

  void forEach(BiConsumer<Integer, byte[]> visitor) {
    byPeer.forEach(visitor);
  }

  /** Whether an honest answer had to be dropped, so that less should be asked for. */
  boolean areTooLarge() {
    return tooLarge.size() > sample.liarsAtMost();
  }

  /**
   * How many parts to ask for next, if these answers were of {@code parts}. Liars cannot lower it.
   */
  int partsThatFit(int parts) {
    long roomBytes = Math.min(largestBytes / 2, USUAL_BYTES / sample.seats().size());
    return (int) Math.max(1, roomBytes * parts / Math.max(1, honestBytes()));
  }

  /** A size that an honest answer has reached. Liars cannot raise it. */
  int honestBytes() {
    int[] sizes = byPeer.values().stream().mapToInt(content -> content.length).sorted().toArray();
    return sizes[Math.max(0, sizes.length - 1 - sample.liarsAtMost())];
  }
}
