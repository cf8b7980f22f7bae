package repmesh.core.trust;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import repmesh.core.log.Prefix;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;

/**
 * The seats' verdicts on the prefixes that were heard last. In a large mesh, hundreds confirm one
 * prefix within a second, so they share one reading of it.
 */
final class Transcripts {
  private static final int MOST_KEPT = 256;

  /** Half of what a confirmation waits for late verdicts. */
  private static final long LONGEST_LIFE_MILLIS = 500;

  /** A small mesh thus reads afresh in every tick. */
  private static final int ROWS_PER_MILLI_OF_LIFE = 6;

  record Transcript(Roll attacks, Roll clears, long readMillis) {}

  private final Evidence evidence;
  private final SaltedMap<Prefix, Transcript> byAge;
  private int rows;
  private long verdictsRead;

  Transcripts(Evidence evidence, Salt salt) {
    this.byAge = new SaltedMap<>(salt);
    this.evidence = evidence;
  }

  void resize(int rows) {
    this.rows = rows;
    byAge.clear();
  }

  Transcript of(Prefix prefix, long nowMillis) {
    Transcript transcript = byAge.get(prefix);
    if (transcript == null || isOld(transcript, nowMillis)) {
      transcript = read(prefix, nowMillis);
      byAge.putAndMoveToLast(prefix, transcript);
    }
    if (byAge.size() > MOST_KEPT) {
      byAge.removeFirst();
    }
    return transcript;
  }

  /** Only grows: the verdicts read. */
  long work() {
    return verdictsRead;
  }

  /** Whatever is asked for next is read afresh. */
  void forget() {
    byAge.clear();
  }

  private boolean isOld(Transcript transcript, long nowMillis) {
    return Math.abs(nowMillis - transcript.readMillis())
        >= Math.min(LONGEST_LIFE_MILLIS, rows / ROWS_PER_MILLI_OF_LIFE);
  }

  private Transcript read(Prefix prefix, long nowMillis) {
    var attacks = new LongArrayList();
    var clears = new LongArrayList();
    evidence.forEachVerdict(
        prefix,
        (seat, attack, confidence, stampMillis) -> {
          verdictsRead++;
          if (seat < rows && confidence > 0) {
            (attack ? attacks : clears).add(Roll.verdict(seat, stampMillis));
          }
        });
    return new Transcript(
        new Roll(attacks.toLongArray(), rows), new Roll(clears.toLongArray(), rows), nowMillis);
  }
}
