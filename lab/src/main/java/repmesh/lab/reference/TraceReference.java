package repmesh.lab.reference;

import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.reference.Additions.Addition;
import repmesh.lab.traffic.Event;

/**
 * Rules on every prefix of a trace. Events are added in order of the time they count from: each
 * first as possible, and then, if it was acknowledged, as certain.
 */
public final class TraceReference {
  private static final int SHARDS = 251;

  /** In so large a batch most prefixes come again while their rulings are in the cache. */
  private static final int MOST_WAITING = 1 << 25;

  private final Bar certain;
  private final Bar possible;
  private final long holdMillis;

  private final List<Shard> shards = Stream.generate(Shard::new).limit(SHARDS).toList();
  private int waiting;

  /** The shards work on one batch while the next is added. */
  private CompletableFuture<?> working = CompletableFuture.completedFuture(null);

  /** Some of the prefixes. Rulings do not depend on each other, so shards can work at once. */
  private final class Shard {
    final Map<Prefix, Ruling> rulings = new Object2ObjectLinkedOpenHashMap<>();
    Additions filling = new Additions();
    Additions draining = new Additions();

    CompletableFuture<Void> startWork() {
      Additions batch = filling;
      filling = draining;
      draining = batch;
      return CompletableFuture.runAsync(() -> batch.drain(this::work));
    }

    private void work(Addition addition) {
      Event event = addition.event();
      Ruling ruling = rulings.get(event.entry().prefix());
      if (ruling == null) {
        ruling = new Ruling(TraceReference.this, event.label());
        rulings.put(event.entry().prefix(), ruling);
      }
      if (addition.isCertain()) {
        ruling.addCertain(event, addition.millis());
      } else {
        ruling.addPossible(event, addition.millis());
      }
    }
  }

  /**
   * @param certain a block is owed when what certainly counts reaches this
   * @param possible a block is false unless what possibly counts has reached this
   */
  public TraceReference(Bar certain, Bar possible, long holdMillis) {
    this.certain = certain;
    this.possible = possible;
    this.holdMillis = holdMillis;
  }

  /** An event that a node may have logged, at some time from when it was due to the given one. */
  public void addPossible(Event event, long latestStampMillis) {
    add(event, false, latestStampMillis);
  }

  /** An event that was acknowledged, and that every node is to count from the given time. */
  public void addCertain(Event event, long fromMillis) {
    add(event, true, fromMillis);
  }

  /** On all that has been added so far. */
  public Map<Prefix, Ruling> rulings() {
    startWork();
    working.join();
    var all =
        new Object2ObjectLinkedOpenHashMap<Prefix, Ruling>(
            shards.stream().mapToInt(shard -> shard.rulings.size()).sum());
    shards.forEach(shard -> all.putAll(shard.rulings));
    return all;
  }

  Bar certain() {
    return certain;
  }

  Bar possible() {
    return possible;
  }

  long holdMillis() {
    return holdMillis;
  }

  /** A benign confirmation counts as a clear, but a confirmed attack is not an accusation. */
  private static boolean counts(Event event) {
    return event.entry().kind() != Kind.CONFIRM_ATTACK;
  }

  private void add(Event event, boolean isCertain, long millis) {
    if (counts(event)) {
      int shard = Math.floorMod(event.entry().prefix().hashCode(), SHARDS);
      shards.get(shard).filling.add(event, isCertain, millis);
      if (++waiting == MOST_WAITING) {
        startWork();
      }
    }
  }

  private void startWork() {
    working.join();
    working =
        CompletableFuture.allOf(
            shards.stream().map(Shard::startWork).toArray(CompletableFuture[]::new));
    waiting = 0;
  }
}
