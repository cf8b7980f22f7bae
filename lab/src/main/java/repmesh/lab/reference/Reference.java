package repmesh.lab.reference;

import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.Collections;
import java.util.Map;
import repmesh.core.log.Kind;
import repmesh.core.log.Prefix;
import repmesh.lab.traffic.Event;

/**
 * Rules on every prefix of a trace. Events are added in order of the time they count from: each
 * first as possible, and then, if it was acknowledged, as certain.
 */
public final class Reference {
  private final Bar certain;
  private final Bar possible;
  private final long holdMillis;

  /** This map mixes hash codes. The JDK's puts all /24s into 65,536 buckets. */
  private final Map<Prefix, Ruling> rulings = new Object2ObjectLinkedOpenHashMap<>();

  /**
   * @param certain a block is owed when what certainly counts reaches this
   * @param possible a block is false unless what possibly counts has reached this
   */
  public Reference(Bar certain, Bar possible, long holdMillis) {
    this.certain = certain;
    this.possible = possible;
    this.holdMillis = holdMillis;
  }

  /** An event that a node may have logged, at some time from when it was due to the given one. */
  public void addPossible(Event event, long latestStampMillis) {
    if (counts(event)) {
      rulingOn(event).addPossible(event, latestStampMillis);
    }
  }

  /** An event that was acknowledged, and that every node is to count from the given time. */
  public void addCertain(Event event, long fromMillis) {
    if (counts(event)) {
      rulingOn(event).addCertain(event, fromMillis);
    }
  }

  public Map<Prefix, Ruling> rulings() {
    return Collections.unmodifiableMap(rulings);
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

  private Ruling rulingOn(Event event) {
    return rulings.computeIfAbsent(event.entry().prefix(), _ -> new Ruling(this, event.label()));
  }
}
