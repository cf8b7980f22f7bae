package repmesh.core.credibility;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.evidence.Stance;
import repmesh.core.log.entry.Prefix;

/**
 * What a prefix was during a stretch of time, both ends included.
 *
 * @param datedMillis when that became known. Its errors fade from then on
 * @param isSigned whether policy keys say so. Otherwise a quorum of seats has confirmed it
 */
public record LateOutcome(
    Prefix prefix, Stance truth, long fromMillis, long toMillis, long datedMillis, boolean isSigned)
    implements Comparable<LateOutcome> {
  public static final long DAY_MILLIS = 86_400_000;

  /** How far back an outcome can reach, and how long it then counts. */
  public static final long LIFE_MILLIS = 30 * DAY_MILLIS;

  /**
   * Cuts outcomes so that no verdict is under two. A signed one corrects those that were signed
   * before. A quorum's names no time of its own, so it takes only what is left.
   */
  public static List<LateOutcome> withoutOverlaps(Stream<LateOutcome> outcomes) {
    var byPrefix = new TreeMap<Prefix, NavigableMap<Long, LateOutcome>>();
    List<LateOutcome> given = outcomes.sorted().toList();
    given.forEach(next -> next.addTo(byPrefix.computeIfAbsent(next.prefix, _ -> new TreeMap<>())));
    given.forEach(next -> next.cutAtEnd(Objects.requireNonNull(byPrefix.get(next.prefix))));
    return byPrefix.values().stream().flatMap(parts -> parts.values().stream()).toList();
  }

  public boolean covers(long stampMillis) {
    return fromMillis <= stampMillis && stampMillis <= toMillis;
  }

  /** Whether the quorum scored a verdict of that time at once, from the evidence. */
  public boolean wasPromptFor(long stampMillis) {
    return !isSigned && stampMillis > datedMillis - ConfirmedQuorums.PROMPT_MILLIS;
  }

  /** The minutes before it, whose verdicts cost nothing but can show that a mistake was shared. */
  public LateOutcome leadIn() {
    return new LateOutcome(
        prefix,
        truth,
        fromMillis - ConfirmedQuorums.PROMPT_MILLIS,
        fromMillis - 1,
        fromMillis - 1,
        false);
  }

  @Override
  public int compareTo(LateOutcome other) {
    int order = prefix.compareTo(other.prefix);
    order = order != 0 ? order : Boolean.compare(other.isSigned, isSigned);
    order = order != 0 ? order : Long.compare(datedMillis, other.datedMillis);
    order = order != 0 ? order : Long.compare(fromMillis, other.fromMillis);
    order = order != 0 ? order : Long.compare(toMillis, other.toMillis);
    return order != 0 ? order : truth.compareTo(other.truth);
  }

  public static LateOutcome read(ByteReader in) {
    return new LateOutcome(
        Prefix.read(in),
        in.flag() ? Stance.ATTACK : Stance.CLEAR,
        in.number(),
        in.number(),
        in.number(),
        in.flag());
  }

  public void write(ByteWriter out) {
    prefix.write(out);
    out.flag(truth == Stance.ATTACK);
    out.number(fromMillis);
    out.number(toMillis);
    out.number(datedMillis);
    out.flag(isSigned);
  }

  /** The parts are by their starts. */
  private void addTo(NavigableMap<Long, LateOutcome> parts) {
    long firstMillis = Objects.requireNonNullElse(parts.floorKey(fromMillis), fromMillis);
    long freeMillis = fromMillis;
    for (LateOutcome old : List.copyOf(parts.subMap(firstMillis, true, toMillis, true).values())) {
      if (isSigned && old.truth != truth) {
        parts.remove(old.fromMillis);
        old.putPart(old.fromMillis, Math.min(old.toMillis, fromMillis - 1), parts);
        old.putPart(toMillis + 1, old.toMillis, parts);
      } else {
        putPart(freeMillis, old.fromMillis - 1, parts);
        freeMillis = Math.max(freeMillis, old.toMillis + 1);
      }
    }
    putPart(freeMillis, toMillis, parts);
  }

  /** A part knows only a seat's earliest verdict, and the first after this outcome counts anew. */
  private void cutAtEnd(NavigableMap<Long, LateOutcome> parts) {
    Map.Entry<Long, LateOutcome> last = parts.floorEntry(toMillis);
    if (isSigned && last != null && last.getValue().toMillis > toMillis) {
      last.getValue().putPart(last.getKey(), toMillis, parts);
      last.getValue().putPart(toMillis + 1, last.getValue().toMillis, parts);
    }
  }

  private void putPart(long firstMillis, long lastMillis, Map<Long, LateOutcome> parts) {
    if (firstMillis <= lastMillis) {
      parts.put(
          firstMillis,
          new LateOutcome(prefix, truth, firstMillis, lastMillis, datedMillis, isSigned));
    }
  }
}
