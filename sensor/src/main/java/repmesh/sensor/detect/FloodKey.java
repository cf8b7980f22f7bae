package repmesh.sensor.detect;

import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.Salt;
import repmesh.core.table.Salted;
import repmesh.sensor.detect.Detection.Strength;

/** A prefix and the hash of what it sends to, with what all detectors of floods have in common. */
record FloodKey(Prefix suspect, int target) implements Salted {
  static final long WINDOW_MILLIS = 30_000;

  /** Ordinary traffic fills it. A flood's records come too often to be the ones forgotten. */
  static final int ROOM = 90_000;

  /** However many packets a sample stands for, a rate is judged from no fewer. */
  static final int LEAST_SAMPLES = 20;

  /** A shorter burst is no flood, however fast. */
  static final long LEAST_PACKETS = 10_000;

  /** Of all attacks, a flood most often has a forged source. */
  private static final int CONFIDENCE = 60;

  @Override
  public long hash(Salt salt) {
    return salt.mix(suspect.hash(salt), target);
  }

  Detection suspicion(long atMillis) {
    return Detection.attack(
        suspect, Category.DDOS, Suspicions.LEAST_CONFIDENCE, Strength.SPOOFABLE_TRACE, atMillis);
  }

  Detection alarm(long firstMillis, long atMillis) {
    return Detection.attack(suspect, Category.DDOS, CONFIDENCE, Strength.ALARM, atMillis)
        .countingFrom(Math.max(firstMillis, atMillis - WINDOW_MILLIS));
  }
}
