package repmesh.lab.reference;

import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.traffic.Event;

/**
 * Rules on every prefix of a trace. Events are added in order of the time they count from: each
 * first as possible, and then, if it was acknowledged, as certain. Several inlets can be filled at
 * once.
 */
public final class TraceReference {
  /** The prefixes are ruled on a shard at a time, so only a few have tallies at any moment. */
  private static final int SHARDS = 251;

  private final Bar certain;
  private final Bar possible;
  private final long holdMillis;
  private final List<Inlet> inlets = new ArrayList<>();

  /** Takes the events of some sensors, from one thread. */
  public static final class Inlet {
    private final List<Additions> shards = Stream.generate(Additions::new).limit(SHARDS).toList();

    /** An event that a node may have logged, at some time from when it was due to the given one. */
    public void addPossible(Event event, long latestStampMillis) {
      add(event, false, latestStampMillis);
    }

    /** An event that was acknowledged, and that every node is to count from the given time. */
    public void addCertain(Event event, long fromMillis) {
      add(event, true, fromMillis);
    }

    /** A benign confirmation counts as a clear, but a confirmed attack is not an accusation. */
    private void add(Event event, boolean isCertain, long millis) {
      if (event.entry().kind() != Kind.CONFIRM_ATTACK) {
        int shard = Math.floorMod(event.entry().prefix().hashCode(), SHARDS);
        shards.get(shard).add(event, isCertain, millis);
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

  public Inlet newInlet() {
    inlets.add(new Inlet());
    return inlets.getLast();
  }

  /** On all that has been added so far. */
  public Map<Prefix, Ruling> rulings() {
    List<Map<Prefix, Ruling>> shards =
        IntStream.range(0, SHARDS).parallel().mapToObj(this::ruleOn).toList();
    var all =
        new Object2ObjectLinkedOpenHashMap<Prefix, Ruling>(
            shards.stream().mapToInt(Map::size).sum());
    shards.forEach(all::putAll);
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

  private Map<Prefix, Ruling> ruleOn(int shard) {
    var byPrefix = new Object2ObjectLinkedOpenHashMap<Prefix, PrefixReference>();
    Additions.replay(
        inlets.stream().map(inlet -> inlet.shards.get(shard)).toList(),
        addition -> {
          Event event = addition.event();
          PrefixReference reference = byPrefix.get(event.entry().prefix());
          if (reference == null) {
            reference = new PrefixReference(this, event.label());
            byPrefix.put(event.entry().prefix(), reference);
          }
          if (addition.isCertain()) {
            reference.addCertain(event, addition.millis());
          } else {
            reference.addPossible(event, addition.millis());
          }
        });
    var rulings = new Object2ObjectLinkedOpenHashMap<Prefix, Ruling>(byPrefix.size());
    byPrefix.forEach((prefix, reference) -> rulings.put(prefix, reference.ruling()));
    return rulings;
  }
}
