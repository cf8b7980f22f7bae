package repmesh.sensor.detect;

import java.util.Arrays;

/** The last few tries of one prefix: when each was, and at what. Records may come out of order. */
final class Tries extends Recent.Reusable {
  /** Evidence counts for as long as a verdict does. */
  static final long WINDOW_MILLIS = 600_000;

  /** Most prefixes never need more. */
  private static final int FIRST_SLOTS = 2;

  /** Each has a target in its low half and a second in its high half. */
  private long[] slots = new long[FIRST_SLOTS];

  private final int capacity;
  private int size;

  Tries(int capacity) {
    this.capacity = capacity;
  }

  @Override
  void reset() {
    size = 0;
  }

  /**
   * Takes the place of the target's oldest try if it has {@code perTarget}, or else of the oldest.
   *
   * @return false if the target had its share within the window already
   */
  boolean add(int target, long atMillis, int perTarget) {
    int second = second(atMillis);
    int oldest = 0;
    int oldestOfTarget = -1;
    int ofTarget = 0;
    for (int i = 0; i < size; i++) {
      oldest = distance(i, second) > distance(oldest, second) ? i : oldest;
      if ((int) slots[i] == target) {
        boolean isOlder = ofTarget++ == 0 || distance(i, second) > distance(oldestOfTarget, second);
        oldestOfTarget = isOlder ? i : oldestOfTarget;
      }
    }
    boolean isRepeat =
        ofTarget >= perTarget && distance(oldestOfTarget, second) <= WINDOW_MILLIS / 1000;
    int slot = ofTarget >= perTarget ? oldestOfTarget : size < capacity ? size++ : oldest;
    if (slot == slots.length) {
      slots = Arrays.copyOf(slots, capacity);
    }
    slots[slot] = (long) second << 32 | Integer.toUnsignedLong(target);
    return !isRepeat;
  }

  /** How many lie within the window of that time. */
  int countAt(long atMillis) {
    int second = second(atMillis);
    int count = 0;
    for (int i = 0; i < size; i++) {
      count += distance(i, second) <= WINDOW_MILLIS / 1000 ? 1 : 0;
    }
    return count;
  }

  /** The start of the second of the oldest of those. */
  long oldestMillisAt(long atMillis) {
    int second = second(atMillis);
    int mostAge = 0;
    for (int i = 0; i < size; i++) {
      int age = second - (int) (slots[i] >> 32);
      mostAge = age <= WINDOW_MILLIS / 1000 ? Math.max(mostAge, age) : mostAge;
    }
    return (atMillis / 1000 - mostAge) * 1000;
  }

  /** Seconds wrap around, and their differences do not mind. */
  private long distance(int slot, int second) {
    int difference = (int) (slots[slot] >> 32) - second;
    return Math.abs((long) difference);
  }

  private static int second(long millis) {
    return (int) (millis / 1000);
  }
}
