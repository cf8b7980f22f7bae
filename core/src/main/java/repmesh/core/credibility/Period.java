package repmesh.core.credibility;

import java.util.stream.IntStream;
import java.util.stream.Stream;

/** An hour, numbered from the epoch, or the day in UTC that begins with it. */
public record Period(int hour, boolean isDay) implements Comparable<Period> {
  static final int HOURS_PER_DAY = 24;

  private static final long HOUR_MILLIS = LateOutcome.DAY_MILLIS / HOURS_PER_DAY;

  public static Period hourOf(long millis) {
    return new Period((int) (millis / HOUR_MILLIS), false);
  }

  public Period day() {
    return new Period(hour - hour % HOURS_PER_DAY, true);
  }

  long fromMillis() {
    return hour * HOUR_MILLIS;
  }

  Stream<Period> hours() {
    return IntStream.range(hour, hour + (isDay ? HOURS_PER_DAY : 1))
        .mapToObj(each -> new Period(each, false));
  }

  @Override
  public int compareTo(Period other) {
    return hour != other.hour
        ? Integer.compare(hour, other.hour)
        : Boolean.compare(isDay, other.isDay);
  }
}
