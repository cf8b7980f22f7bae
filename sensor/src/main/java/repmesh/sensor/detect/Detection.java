package repmesh.sensor.detect;

import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.Salt;
import repmesh.core.table.Salted;

/**
 * An entry that the sensor's own evidence bears out, as of a record's time.
 *
 * @param endedMillis when that record's traffic ended
 * @param neededMillis the same of the oldest record that it counts
 */
public record Detection(
    Entry entry,
    Strength strength,
    long atMillis,
    long endedMillis,
    long neededMillis,
    @Nullable Cause cause) {
  public Detection(Entry entry, Strength strength, long atMillis) {
    this(entry, strength, atMillis, atMillis, atMillis, null);
  }

  /** When a finding is reported. */
  public enum Strength {
    /** Only on a second look. Forged packets could have made it. */
    SPOOFABLE_TRACE,
    /** Only on a second look. */
    TRACE,
    /** At once. */
    ALARM
  }

  /** What findings have in common when they differ only in how sure they are. */
  record Subject(Kind kind, Prefix prefix, Category category) implements Salted {
    @Override
    public long hash(Salt salt) {
      return salt.mix(prefix.hash(salt), (long) kind.ordinal() << 8 | category.ordinal());
    }
  }

  static Detection attack(
      Prefix prefix, Category category, int confidence, Strength strength, long atMillis) {
    return new Detection(new Entry(Kind.ATTACK, prefix, category, confidence), strength, atMillis);
  }

  Detection countingFrom(long millis) {
    return new Detection(entry, strength, atMillis, endedMillis, millis, cause);
  }

  Subject subject() {
    return new Subject(entry.kind(), entry.prefix(), entry.category());
  }

  /** This finding, unless {@code later} is as strong and as sure. */
  Detection orBetter(Detection later) {
    int order = strength.compareTo(later.strength);
    return order > 0 || (order == 0 && entry.confidence() > later.entry.confidence())
        ? this
        : later;
  }
}
