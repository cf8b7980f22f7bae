package repmesh.core.decision;

import static repmesh.core.decision.TimerQueue.NOT_DUE;

import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.Hash;
import repmesh.core.quorum.Seats;

/**
 * When seats set their logs back. Every node hears of that within seconds. So a quorum that is
 * dated later, and was held without hearing of it, may be from the time that the mesh went back
 * from.
 */
final class SetBackTimes {
  private final Map<Integer, Long> byLog = new TreeMap<>();
  private final BitSet known = new BitSet();

  /** Those that the node knew of when it was last fresh. */
  private final BitSet heeded = new BitSet();

  private long digest;

  void add(int log, long millis) {
    byLog.put(log, millis);
    known.set(log);
    digest = Hash.of(known.toByteArray()).a() & ByteReader.MAX_NUMBER & ~1L;
  }

  /** Even. It is 0 while liars may have made them all, since it holds up the lane. */
  long digest(Seats seats) {
    return byLog.size() > seats.liarsAtMost() ? digest : 0;
  }

  BitSet heeded() {
    return heeded;
  }

  void heedAll() {
    heeded.or(known);
  }

  /** By when an honest seat had made one that is not heeded, if that is certain. */
  long unheededMillis(Seats seats) {
    return byLog.entrySet().stream()
        .filter(log -> seats.has(log.getKey()) && !heeded.get(log.getKey()))
        .mapToLong(Map.Entry::getValue)
        .sorted()
        .skip(seats.liarsAtMost())
        .findFirst()
        .orElse(NOT_DUE);
  }
}
