package repmesh.core.time;

import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import repmesh.core.evidence.Weights;

/**
 * Tells which readings may all be liars': those of at most so many seats, or of under 20% of the
 * weight.
 *
 * @param weights null if all seats weigh the same
 */
record LiarBound(int seats, @Nullable Weights weights) {
  boolean isExceededBy(TimeReadings readings) {
    return firstBeyond(readings.all()) < readings.count();
  }

  /** The highest offset that an honest seat has reached. Only if the readings exceed the bound. */
  long highest(TimeReadings readings) {
    return highest(readings, TimeReading::offset);
  }

  /** The lowest figure that an honest seat has not passed. Likewise. */
  long lowest(TimeReadings readings, ToLongFunction<TimeReading> figure) {
    return -highest(readings, reading -> -figure.applyAsLong(reading));
  }

  long highest(TimeReadings readings, ToLongFunction<TimeReading> figure) {
    List<TimeReading> falling =
        readings.all().stream().sorted(Comparator.comparingLong(figure).reversed()).toList();
    return figure.applyAsLong(falling.get(firstBeyond(falling)));
  }

  private int firstBeyond(List<TimeReading> readings) {
    long weight = 0;
    for (int index = 0; index < readings.size(); index++) {
      weight += weights == null ? 0 : weights.of(readings.get(index).seat());
      if (index >= seats && (weights == null || weights.isAFifth(weight))) {
        return index;
      }
    }
    return readings.size();
  }
}
